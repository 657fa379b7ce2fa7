package client

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"time"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/sync/errgroup"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// sourceRotationTime bounds how long a reader stays with one validator, which might delay entries on purpose.
	sourceRotationTime = 5 * time.Second
	// entriesPerTask is the number of entries that one goroutine decodes and verifies.
	entriesPerTask = 256
)

// ReadLog yields the verified decisions from firstIndex to the end of the log, without a gap. The end is the largest
// log that more validators than may lie know of when the reader gets there; it may be stale. An error ends the
// sequence. The decisions have no Certificate.
func (c *Client) ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return c.iterateLog(ctx, firstIndex, false)
}

// FollowLog is like ReadLog, but waits for new entries until ctx ends.
func (c *Client) FollowLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return c.iterateLog(ctx, firstIndex, true)
}

// logPage is a verified answer to ReadLog.
type logPage struct {
	source     *endpoint
	checkpoint *pb.Checkpoint
	decisions  []*verify.Decision
}

// logReader is a position in the log, with the checkpoint that every later one must extend.
type logReader struct {
	client     *Client
	follow     bool
	nextIndex  uint64
	checkpoint *pb.Checkpoint
}

func (c *Client) iterateLog(ctx context.Context, firstIndex uint64, follow bool) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := logReader{client: c, follow: follow, nextIndex: firstIndex}
		var source *endpoint
		var sourceSince time.Time
		// Without follow, the reader stops at the largest of the first checkpoints of claimQuorum validators.
		witnesses, endIndex := map[*endpoint]bool{}, uint64(0)
		for follow || len(witnesses) < c.pool.claimQuorum || reader.nextIndex < endIndex {
			nextPoll := time.After(minPollInterval)
			page, err := execute(ctx, c.pool, operation[logPage]{send: reader.send, hedgeDelay: pollTime + baseHedgeDelay, first: source})
			if err != nil {
				yield(nil, err)
				return
			}
			reader.checkpoint = page.checkpoint
			for _, decision := range page.decisions {
				if !yield(decision, nil) {
					return
				}
			}
			reader.nextIndex += uint64(len(page.decisions))
			isNewWitness := len(witnesses) < c.pool.claimQuorum && !witnesses[page.source]
			if isNewWitness {
				witnesses[page.source], endIndex = true, page.checkpoint.GetLogSize()
			}
			if page.source != source {
				source, sourceSince = page.source, time.Now()
			}
			if len(page.decisions) == 0 || len(witnesses) < c.pool.claimQuorum || time.Since(sourceSince) > sourceRotationTime {
				source = nil
			}
			if len(page.decisions) == 0 && !isNewWitness {
				select {
				case <-nextPoll:
				case <-ctx.Done():
				}
			}
		}
	}
}

// send has a value receiver, so that a request that lost a hedge keeps the position for which it was made.
func (r logReader) send(ctx context.Context, target *endpoint, _ []*endpoint) (logPage, error) {
	request := &pb.ReadLogRequest{FirstIndex: r.nextIndex, KnownLogSize: r.checkpoint.GetLogSize()}
	if r.follow {
		request.WaitMs = uint32(pollTime.Milliseconds())
	}
	response, err := target.service.ReadLog(ctx, request)
	if err != nil {
		return logPage{}, err
	}
	decisions, err := r.verifyResponse(response)
	if err != nil {
		return logPage{}, newVerificationError("log from index %d: %w", r.nextIndex, err)
	}
	return logPage{source: target, checkpoint: response.GetCheckpoint().GetHeader().GetCheckpoint(), decisions: decisions}, nil
}

func (r logReader) verifyResponse(response *pb.ReadLogResponse) ([]*verify.Decision, error) {
	if err := r.client.verifier.VerifyCheckpoint(response.GetCheckpoint()); err != nil {
		return nil, err
	}
	checkpoint := response.GetCheckpoint().GetHeader().GetCheckpoint()
	if knownSize := r.checkpoint.GetLogSize(); knownSize > 0 {
		err := proof.VerifyConsistency(rfc6962.DefaultHasher, knownSize, checkpoint.GetLogSize(),
			response.GetConsistencyProof(), r.checkpoint.GetLogRoot(), checkpoint.GetLogRoot())
		if err != nil {
			return nil, fmt.Errorf("checkpoint of size %d does not extend that of size %d: %w", checkpoint.GetLogSize(), knownSize, err)
		}
	}
	if r.nextIndex >= checkpoint.GetLogSize() {
		return nil, nil
	}
	entryRange := response.GetRange()
	if len(entryRange.GetEntries()) == 0 || entryRange.GetFirstIndex() != r.nextIndex {
		return nil, fmt.Errorf("received %d entries from index %d of a log of size %d",
			len(entryRange.GetEntries()), entryRange.GetFirstIndex(), checkpoint.GetLogSize())
	}
	if err := verify.VerifyEntryRange(entryRange, checkpoint.GetLogSize(), checkpoint.GetLogRoot()); err != nil {
		return nil, err
	}

	entries := entryRange.GetEntries()
	decisions := make([]*verify.Decision, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(entries); start += entriesPerTask {
		group.Go(func() (err error) {
			for offset := start; offset < min(start+entriesPerTask, len(entries)) && err == nil; offset++ {
				decisions[offset], err = r.verifyEntry(entries[offset], r.nextIndex+uint64(offset))
			}
			return err
		})
	}
	return decisions, group.Wait()
}

func (r logReader) verifyEntry(encoded []byte, index uint64) (*verify.Decision, error) {
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encoded, entry); err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	if entry.GetIndex() != index {
		return nil, fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), index)
	}
	return r.client.verifier.VerifyEntry(entry)
}
