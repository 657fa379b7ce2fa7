package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	pageHedgeDelay = pollTime + baseHedgeDelay
	slowPageTime   = pageHedgeDelay / 2
	// confirmationTimeout is the time after which ReadLog accepts an end that may be stale, so that a stopped cluster stays readable.
	confirmationTimeout = 5 * time.Second
	// sourceRotationTime bounds how long a reader stays with one validator, which might delay entries on purpose.
	sourceRotationTime = 5 * time.Second
	// entriesPerTask is the number of entries that one goroutine decodes and verifies.
	entriesPerTask = 256
	// headPageCount bounds a page that is read mainly for its checkpoint, so that a backlog goes to readBacklog.
	headPageCount = 256
	// A follower's page grows up to maxFollowerPageCount, because each page takes some blocks and a certificate.
	maxFollowerPageCount = 4096
	// A backlog is read in chunks of entriesPerChunk, of which up to maxPendingChunks are ahead of the consumer.
	entriesPerChunk  = 1024
	maxPendingChunks = 8
)

// ReadLog yields the verified entries of all kinds from firstIndex to the end of the log, without a gap. The end is the largest
// log size among more validators than may lie, and includes every entry that the client has verified. It may be stale if they
// do not confirm within seconds that they are up to date. An error ends the sequence. The decisions have no Certificate.
func (c *Client) ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return c.readToEnd(ctx, firstIndex, func() (uint64, error) {
		return findAvailableEnd(ctx, confirmationTimeout, func() {}, func(ctx context.Context, requiresCurrent bool) (uint64, error) {
			return c.findLogSize(ctx, pageRequest{requiresCurrent: requiresCurrent})
		})
	})
}

// ReadAvailableLog is ReadLog that waits at most maxWait for the confirmation, and calls onStaleEnd if it accepts an end without one.
// If too few validators answer within another half of maxWait, that end comes from those that have.
func (c *Client) ReadAvailableLog(ctx context.Context, firstIndex uint64, maxWait time.Duration, onStaleEnd func()) iter.Seq2[*verify.Decision, error] {
	return c.readToEnd(ctx, firstIndex, func() (uint64, error) {
		return findAvailableEnd(ctx, maxWait, onStaleEnd, func(ctx context.Context, requiresCurrent bool) (uint64, error) {
			if requiresCurrent {
				return c.findLogSize(ctx, pageRequest{requiresCurrent: true})
			}
			return c.findReachableLogSize(ctx, maxWait/2)
		})
	})
}

// ReadCurrentLog is ReadLog for a caller that relies on the absence of further entries. It includes every entry that the log had
// when the call began, or ends with an error, as it does on a cluster that has stopped.
func (c *Client) ReadCurrentLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return c.readToEnd(ctx, firstIndex, func() (uint64, error) { return c.findLogSize(ctx, pageRequest{requiresCurrent: true}) })
}

func (c *Client) readToEnd(ctx context.Context, firstIndex uint64, findEnd func() (uint64, error)) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := &logReader{client: c, yield: yield, position: logPosition{nextIndex: firstIndex}}
		knownSize := c.knownLogSize.Load()
		if !reader.readPage(ctx, headPageCount, 0) || !reader.readBacklog(ctx) {
			return
		}
		logSize, err := findEnd()
		latest := logPage{checkpoint: reader.position.checkpoint}
		if logSize = max(logSize, knownSize); err == nil && logSize > latest.checkpoint.GetLogSize() {
			latest, err = c.fetchPage(ctx, pageRequest{position: reader.position, maxCount: headPageCount, minLogSize: logSize})
		}
		if reader.position.checkpoint = latest.checkpoint; reader.yieldPage(latest, err) {
			reader.readBacklog(ctx)
		}
	}
}

// FollowLog is like ReadLog, but waits for new entries until ctx ends.
func (c *Client) FollowLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		reader := &logReader{client: c, yield: yield, position: logPosition{nextIndex: firstIndex}}
		for pageCount := uint64(headPageCount); ; {
			previousIndex, startedAt, nextPoll := reader.position.nextIndex, time.Now(), time.After(minPollInterval)
			if !reader.readPage(ctx, pageCount, pollTime) || !reader.readBacklog(ctx) {
				return
			}
			pageCount = computeFollowerPageCount(reader.position.nextIndex-previousIndex, time.Since(startedAt))
			if reader.position.nextIndex == previousIndex {
				reader.source = nil
				<-nextPoll
			}
		}
	}
}

// computeFollowerPageCount returns the entries that a follower reads in slowPageTime, if it reads entryCount in
// duration. So one page covers the growth of a busy log, and pages stay small on a slow link.
func computeFollowerPageCount(entryCount uint64, duration time.Duration) uint64 {
	count := float64(entryCount) * float64(slowPageTime) / float64(max(duration, 1))
	return uint64(min(max(count, headPageCount), maxFollowerPageCount))
}

// GetLogSize returns the largest verified log size among more validators than may lie.
// It may be stale, but it includes every entry that the client has verified.
func (c *Client) GetLogSize(ctx context.Context) (logSize uint64, err error) {
	if logSize, err = c.findLogSize(ctx, pageRequest{}); err != nil {
		return 0, err
	}
	return max(logSize, c.knownLogSize.Load()), nil
}

// findLogSize returns the largest log size among more validators than may lie. Each must prove that its log extends the checkpoint of request, unless that is nil.
func (c *Client) findLogSize(ctx context.Context, request pageRequest) (uint64, error) {
	return c.collectLogSizes(ctx, request, &answerSet[uint64]{}, c.pool.getAgreementCount)
}

// collectLogSizes returns the largest of sizes, once that holds the answers of getCount validators.
func (c *Client) collectLogSizes(ctx context.Context, request pageRequest, sizes *answerSet[uint64], getCount func() int) (uint64, error) {
	request.position.nextIndex = math.MaxInt64
	err := collectAnswers(ctx, c.pool, sizes, getCount, pageHedgeDelay, func(ctx context.Context, target *endpoint) (uint64, error) {
		page, err := c.requestPage(ctx, target, request)
		return page.checkpoint.GetLogSize(), err
	})
	if err != nil {
		return 0, err
	}
	return slices.Max(sizes.listValues()), nil
}

// isVouchedFor reports whether more than f current validators prove that their logs extend checkpoint, however few the endpoints are.
func (c *Client) isVouchedFor(ctx context.Context, checkpoint *pb.Checkpoint) bool {
	request := pageRequest{position: logPosition{nextIndex: math.MaxInt64, checkpoint: checkpoint}, acceptsRetired: true}
	getCount := func() int { return countWitnesses(c.GetLatestEpoch()) }
	return len(c.pool.listEndpoints()) >= getCount() &&
		collectAnswers(ctx, c.pool, &answerSet[logPage]{}, getCount, pageHedgeDelay, func(ctx context.Context, target *endpoint) (logPage, error) {
			return c.requestPage(ctx, target, request)
		}) == nil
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
	// source, if not nil, is asked first, and has served every page from sourceSince on.
	source      *endpoint
	sourceSince time.Time
}

// readPage yields the next page or an error, and reports whether the sequence continues.
func (r *logReader) readPage(ctx context.Context, maxCount uint64, wait time.Duration) bool {
	request := pageRequest{position: r.position, maxCount: maxCount, wait: wait, source: r.selectSource()}
	page, err := r.client.fetchPage(ctx, request)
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
	var pending []chan chunkPage
	next, endIndex, maxPendingCount := r.position, r.position.checkpoint.GetLogSize(), 1
	for ; r.position.nextIndex < endIndex; pending = pending[1:] {
		for next.nextIndex < endIndex && len(pending) < maxPendingCount {
			// Smaller chunks keep the entries coming on a slow link.
			request := pageRequest{position: next, maxCount: min(uint64(maxPendingCount)*headPageCount, entriesPerChunk, endIndex-next.nextIndex), source: r.selectSource()}
			pages := make(chan chunkPage, request.maxCount)
			go r.client.fetchChunk(ctx, request, pages)
			pending, next.nextIndex = append(pending, pages), next.nextIndex+request.maxCount
		}
		maxPendingCount = min(maxPendingCount+1, maxPendingChunks)
		for received := range pending[0] {
			if !r.yieldPage(received.page, received.err) {
				return false
			}
			if received.duration > slowPageTime { // Concurrent pages would each take longer than the hedge delay.
				maxPendingCount = max(maxPendingCount/2, 1)
			}
		}
	}
	return true
}

// selectSource replaces the source after sourceRotationTime. It ranks the previous one last, because other calls
// share the pool's rotation, which can therefore return to the same validator each time.
func (r *logReader) selectSource() *endpoint {
	if previous := r.source; previous != nil && time.Since(r.sourceSince) > sourceRotationTime {
		r.source, r.sourceSince = r.client.pool.selectEndpoint(func(candidate *endpoint) int {
			if candidate == previous {
				return 1
			}
			return 0
		}), time.Now()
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
	source *endpoint
	// minLogSize is the size below which a validator's checkpoint counts as a failure.
	minLogSize      uint64
	requiresCurrent bool
	// acceptsRetired is set if the answer counts only as that of its TLS key.
	acceptsRetired bool
}

type chunkPage struct {
	page     logPage
	err      error
	duration time.Duration
}

// fetchChunk sends the pages with request.maxCount entries, all of which the position's checkpoint must cover, or those up to
// the first error. Then it closes pages. It leaves a validator after slowPageTime, because that may send few entries on purpose.
func (c *Client) fetchChunk(ctx context.Context, request pageRequest, pages chan<- chunkPage) {
	defer close(pages)
	for sourceSince := time.Now(); request.maxCount > 0; {
		startedAt := time.Now()
		page, err := c.fetchPage(ctx, request)
		count := min(uint64(len(page.decisions)), request.maxCount)
		if page.decisions = page.decisions[:count]; time.Since(sourceSince) > slowPageTime {
			page.source, sourceSince = nil, time.Now()
		}
		if pages <- (chunkPage{page, err, time.Since(startedAt)}); err != nil {
			return
		}
		request.source, request.maxCount = page.source, request.maxCount-count
		request.position.nextIndex += count
	}
}

func (c *Client) fetchPage(ctx context.Context, request pageRequest) (logPage, error) {
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (logPage, error) {
		return c.requestPage(ctx, target, request)
	}
	return execute(ctx, c.pool, operation[logPage]{send: send, hedgeDelay: pageHedgeDelay, first: request.source})
}

func (c *Client) requestPage(ctx context.Context, target *endpoint, request pageRequest) (logPage, error) {
	position := request.position
	response, err := target.getService().ReadLog(ctx, &pb.ReadLogRequest{
		FirstIndex: position.nextIndex, KnownLogSize: position.checkpoint.GetLogSize(),
		MaxCount: uint32(request.maxCount), WaitMs: uint32(request.wait.Milliseconds()), RequireCurrent: request.requiresCurrent,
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
	checkpoint := response.GetCheckpoint().GetHeader().GetCheckpoint()
	// Retired keys can sign anything, but a stale validator or a backup has no other checkpoint. Current keys must vouch for it.
	if retiredErr := c.verifier.CheckCommittee(&pb.Certificate{Checkpoint: response.GetCheckpoint()}); retiredErr != nil && !request.acceptsRetired {
		if !c.isVouchedFor(ctx, checkpoint) {
			return logPage{}, retiredErr
		}
	}
	if checkpoint.GetLogSize() < request.minLogSize {
		return logPage{}, fmt.Errorf("validator's log has %d entries, and the client has verified %d", checkpoint.GetLogSize(), request.minLogSize)
	}
	if len(decisions) > 0 {
		c.raiseKnownLogSize(position.nextIndex + uint64(len(decisions)))
	}
	return logPage{source: target, checkpoint: checkpoint, decisions: decisions}, nil
}

func (c *Client) verifyPage(ctx context.Context, source *endpoint, position logPosition, response *pb.ReadLogResponse) ([]*verify.Decision, error) {
	if err := c.verifier.VerifyCheckpoint(response.GetCheckpoint()); err != nil {
		return nil, err
	}
	checkpoint := response.GetCheckpoint().GetHeader().GetCheckpoint()
	if known := position.checkpoint; known.GetLogSize() > 0 {
		if err := verify.VerifyConsistency(known, checkpoint, &pb.ProveConsistencyResponse{FirstRoot: known.GetLogRoot(), Hashes: response.GetConsistencyProof()}); err != nil {
			return nil, err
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
