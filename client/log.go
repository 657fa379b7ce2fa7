package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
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

// ReadLog yields the verified entries of all kinds from firstIndex to the end of the log, without a gap. The end is the largest
// log size among more validators than may lie, or among all that are reachable; it may be stale. An error ends the
// sequence. The decisions have no Certificate.
func (c *Client) ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := &logReader{client: c, yield: yield, position: logPosition{nextIndex: firstIndex}}
		var witnesses []*endpoint
		for len(witnesses) < c.pool.getClaimQuorum() {
			reader.source = nil
			if !reader.readPage(ctx, 0, witnesses) {
				return
			}
			if slices.Contains(witnesses, reader.source) { // No other validator answers.
				break
			}
			witnesses = append(witnesses, reader.source)
		}
		for endIndex := reader.position.checkpoint.GetLogSize(); reader.position.nextIndex < endIndex; {
			if !reader.readPage(ctx, 0, nil) {
				return
			}
		}
	}
}

// FollowLog is like ReadLog, but waits for new entries until ctx ends.
func (c *Client) FollowLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := &logReader{client: c, yield: yield, position: logPosition{nextIndex: firstIndex}}
		for {
			previousIndex, nextPoll := reader.position.nextIndex, time.After(minPollInterval)
			if !reader.readPage(ctx, pollTime, nil) {
				return
			}
			if reader.position.nextIndex == previousIndex {
				reader.source = nil
				<-nextPoll
			}
		}
	}
}

// logPosition is the next index to read, with the checkpoint that every later one must extend.
type logPosition struct {
	nextIndex  uint64
	checkpoint *pb.Checkpoint
}

// logPage is a verified answer to ReadLog.
type logPage struct {
	source     *endpoint
	checkpoint *pb.Checkpoint
	decisions  []*verify.Decision
}

type logReader struct {
	client   *Client
	yield    func(*verify.Decision, error) bool
	position logPosition
	// source, if not nil, has served every page from sourceSince on.
	source      *endpoint
	sourceSince time.Time
}

// readPage yields the next page or an error, and reports whether the sequence continues.
func (r *logReader) readPage(ctx context.Context, wait time.Duration, avoided []*endpoint) bool {
	if time.Since(r.sourceSince) > sourceRotationTime {
		r.source = nil
	}
	position := r.position // A request that loses a hedge may outlive this call.
	send := func(ctx context.Context, target *endpoint, _ []*endpoint) (logPage, error) {
		response, err := target.service.ReadLog(ctx, &pb.ReadLogRequest{
			FirstIndex: position.nextIndex, KnownLogSize: position.checkpoint.GetLogSize(), WaitMs: uint32(wait.Milliseconds()),
		})
		if err != nil {
			return logPage{}, err
		}
		decisions, err := r.client.verifyPage(ctx, target, position, response)
		if failure, isFetch := errors.AsType[*fetchError](err); isFetch {
			return logPage{}, failure.error
		}
		if err != nil {
			return logPage{}, newVerificationError("log from index %d: %w", position.nextIndex, err)
		}
		return logPage{source: target, checkpoint: response.GetCheckpoint().GetHeader().GetCheckpoint(), decisions: decisions}, nil
	}
	page, err := execute(ctx, r.client.pool, operation[logPage]{send: send, hedgeDelay: pollTime + baseHedgeDelay, first: r.source, avoided: avoided})
	if err != nil {
		r.yield(nil, err)
		return false
	}
	if page.source != r.source {
		r.source, r.sourceSince = page.source, time.Now()
	}
	r.position = logPosition{nextIndex: position.nextIndex + uint64(len(page.decisions)), checkpoint: page.checkpoint}
	for _, decision := range page.decisions {
		if !r.yield(decision, nil) {
			return false
		}
	}
	return true
}

func (c *Client) verifyPage(ctx context.Context, source *endpoint, position logPosition, response *pb.ReadLogResponse) ([]*verify.Decision, error) {
	if err := c.verifier.VerifyCheckpoint(response.GetCheckpoint()); err != nil {
		return nil, err
	}
	checkpoint := response.GetCheckpoint().GetHeader().GetCheckpoint()
	for _, hash := range response.GetConsistencyProof() { // The Merkle library accepts hashes of any length.
		if _, err := signing.DecodeDigest(hash); err != nil {
			return nil, fmt.Errorf("consistency proof: %w", err)
		}
	}
	if knownSize := position.checkpoint.GetLogSize(); knownSize > 0 {
		err := proof.VerifyConsistency(rfc6962.DefaultHasher, knownSize, checkpoint.GetLogSize(),
			response.GetConsistencyProof(), position.checkpoint.GetLogRoot(), checkpoint.GetLogRoot())
		if err != nil {
			return nil, fmt.Errorf("checkpoint of size %d does not extend that of size %d: %w", checkpoint.GetLogSize(), knownSize, err)
		}
	}
	if position.nextIndex >= checkpoint.GetLogSize() {
		return nil, nil
	}
	entryRange := response.GetRange()
	if len(entryRange.GetEntries()) == 0 || entryRange.GetFirstIndex() != position.nextIndex {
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
				decisions[offset], err = c.verifyEntry(ctx, source, entries[offset], position.nextIndex+uint64(offset))
			}
			return err
		})
	}
	return decisions, group.Wait()
}

func (c *Client) verifyEntry(ctx context.Context, source *endpoint, encoded []byte, index uint64) (*verify.Decision, error) {
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encoded, entry); err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	if entry.GetIndex() != index {
		return nil, fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), index)
	}
	return c.verifyEntryFrom(ctx, source, entry)
}
