package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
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
	// headPageCount bounds a page that is read mainly for its checkpoint, so that a backlog goes to readBacklog.
	headPageCount = 256
	// A backlog is read in chunks of entriesPerChunk, of which up to maxPendingChunks are ahead of the consumer.
	entriesPerChunk  = 1024
	maxPendingChunks = 8
)

// ReadLog yields the verified entries of all kinds from firstIndex to the end of the log, without a gap. The end is the largest
// log size among more validators than may lie, or among all that are reachable; it may be stale. While it lacks an entry
// that the client has verified, further validators are asked. An error ends the sequence. The decisions have no Certificate.
func (c *Client) ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := &logReader{client: c, yield: yield, position: logPosition{nextIndex: firstIndex}}
		knownSize := c.knownLogSize.Load()
		if !reader.readPage(ctx, 0) {
			return
		}
		latest, err := c.findLatestCheckpoint(ctx, logPage{source: reader.source, checkpoint: reader.position.checkpoint}, knownSize)
		if reader.position.checkpoint = latest.checkpoint; reader.yieldPage(latest, err) {
			reader.readBacklog(ctx)
		}
	}
}

// FollowLog is like ReadLog, but waits for new entries until ctx ends.
func (c *Client) FollowLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := &logReader{client: c, yield: yield, position: logPosition{nextIndex: firstIndex}}
		for {
			previousIndex, nextPoll := reader.position.nextIndex, time.After(minPollInterval)
			if !reader.readPage(ctx, pollTime) || !reader.readBacklog(ctx) {
				return
			}
			if reader.position.nextIndex == previousIndex {
				reader.source = nil
				<-nextPoll
			}
		}
	}
}

// GetLogSize returns the largest verified log size among more validators than may lie, or among all that are reachable.
func (c *Client) GetLogSize(ctx context.Context) (logSize uint64, err error) {
	latest, err := c.findLatestCheckpoint(ctx, logPage{}, 0)
	return latest.checkpoint.GetLogSize(), err
}

// findLatestCheckpoint returns the largest extension of latest's checkpoint among more validators than may lie, whom it asks
// in parallel. While that is below minLogSize, it asks further ones. latest.source, unless nil, counts as having answered.
func (c *Client) findLatestCheckpoint(ctx context.Context, latest logPage, minLogSize uint64) (logPage, error) {
	witnesses := map[*endpoint]bool{}
	if latest.source != nil {
		witnesses[latest.source] = true
	}
	for len(witnesses) < c.pool.getClaimQuorum() || latest.checkpoint.GetLogSize() < minLogSize {
		request := pageRequest{position: logPosition{nextIndex: math.MaxInt64, checkpoint: latest.checkpoint}, avoided: slices.Collect(maps.Keys(witnesses))}
		pages := make([]logPage, max(c.pool.getClaimQuorum()-len(witnesses), 1))
		group, groupCtx := errgroup.WithContext(ctx)
		for index := range pages {
			group.Go(func() (err error) {
				pages[index], err = c.fetchPage(groupCtx, request)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return logPage{}, err
		}
		for _, page := range pages {
			if witnesses[page.source] = true; page.checkpoint.GetLogSize() > latest.checkpoint.GetLogSize() {
				latest = page
			}
		}
		if len(witnesses) == len(request.avoided) { // No other validator answers.
			break
		}
	}
	return latest, nil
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
func (r *logReader) readPage(ctx context.Context, wait time.Duration) bool {
	page, err := r.client.fetchPage(ctx, pageRequest{position: r.position, maxCount: headPageCount, wait: wait, source: r.selectSource()})
	if err == nil {
		r.position.checkpoint = page.checkpoint
	}
	return r.yieldPage(page, err)
}

// readBacklog yields the entries that the reader's checkpoint covers, and reports whether the sequence continues.
// It reads several chunks at once, so that transfer, verification and the consumer overlap.
func (r *logReader) readBacklog(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		page logPage
		err  error
	}
	var pending []chan result
	next, endIndex := r.position, r.position.checkpoint.GetLogSize()
	for ; r.position.nextIndex < endIndex; pending = pending[1:] {
		for next.nextIndex < endIndex && len(pending) < maxPendingChunks {
			request := pageRequest{position: next, maxCount: min(entriesPerChunk, endIndex-next.nextIndex), source: r.selectSource()}
			done := make(chan result, 1)
			go func() {
				page, err := r.client.fetchChunk(ctx, request)
				done <- result{page, err}
			}()
			pending, next.nextIndex = append(pending, done), next.nextIndex+request.maxCount
		}
		if chunk := <-pending[0]; !r.yieldPage(chunk.page, chunk.err) {
			return false
		}
	}
	return true
}

func (r *logReader) selectSource() *endpoint {
	if time.Since(r.sourceSince) > sourceRotationTime {
		r.source = nil
	}
	return r.source
}

// yieldPage yields the page's entries and then err, if that is not nil. It reports whether the sequence continues.
func (r *logReader) yieldPage(page logPage, err error) bool {
	if page.source != r.source {
		r.source, r.sourceSince = page.source, time.Now()
	}
	r.position.nextIndex += uint64(len(page.decisions))
	for _, decision := range page.decisions {
		if !r.yield(decision, nil) {
			return false
		}
	}
	if err != nil {
		r.yield(nil, err)
	}
	return err == nil
}

// pageRequest selects entries and the validators to ask.
type pageRequest struct {
	position logPosition
	maxCount uint64
	wait     time.Duration
	// source, if not nil, is asked first.
	source  *endpoint
	avoided []*endpoint
}

// fetchChunk returns request.maxCount entries, all of which the position's checkpoint must cover,
// or those before the first error.
func (c *Client) fetchChunk(ctx context.Context, request pageRequest) (chunk logPage, err error) {
	for request.maxCount > 0 {
		page, err := c.fetchPage(ctx, request)
		if err != nil {
			return chunk, err
		}
		count := min(uint64(len(page.decisions)), request.maxCount)
		chunk.source, chunk.decisions = page.source, append(chunk.decisions, page.decisions[:count]...)
		request.source, request.maxCount = page.source, request.maxCount-count
		request.position.nextIndex += count
	}
	return chunk, nil
}

func (c *Client) fetchPage(ctx context.Context, request pageRequest) (logPage, error) {
	position := request.position
	send := func(ctx context.Context, target *endpoint, _ []*endpoint) (logPage, error) {
		response, err := target.getService().ReadLog(ctx, &pb.ReadLogRequest{
			FirstIndex: position.nextIndex, KnownLogSize: position.checkpoint.GetLogSize(),
			MaxCount: uint32(request.maxCount), WaitMs: uint32(request.wait.Milliseconds()),
		})
		if err != nil {
			return logPage{}, err
		}
		decisions, err := c.verifyPage(ctx, target, position, response)
		if failure, isFetch := errors.AsType[*fetchError](err); isFetch {
			return logPage{}, failure.error
		}
		if err != nil {
			return logPage{}, newVerificationError("log from index %d: %w", position.nextIndex, err)
		}
		if len(decisions) > 0 {
			c.raiseKnownLogSize(position.nextIndex + uint64(len(decisions)))
		}
		return logPage{source: target, checkpoint: response.GetCheckpoint().GetHeader().GetCheckpoint(), decisions: decisions}, nil
	}
	return execute(ctx, c.pool, operation[logPage]{send: send, hedgeDelay: pollTime + baseHedgeDelay, first: request.source, avoided: request.avoided})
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
