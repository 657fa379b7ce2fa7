package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// rationaleRestorer decodes the parts in this validator's custody from the holders' shards, after it has lost its
// object store or its progress, or has become the successor of another validator.
type rationaleRestorer struct {
	env     *environment
	readers *readerFactory
	fetcher *fetcher
	// custodians is the result of mapCustodians. It maps custodyCount names to this validator.
	custodians   map[string]int
	custodyCount uint32
	// pending is the rest of the current sweep. An end of math.MaxUint64 stands for the segments that are sealed at its start.
	// deferred holds the segments that need a silent holder, and isRetry is set while pending came from there.
	pending, deferred numberRange
	isRetry, isBusy   bool
	retryAt           time.Duration
	// isStalled is set if too few validators answered the latest restoration.
	isStalled bool
}

func newRationaleRestorer(readers *readerFactory, fetcher *fetcher, progress *pb.ArchiveProgress) *rationaleRestorer {
	r := &rationaleRestorer{env: readers.env, readers: readers, fetcher: fetcher, custodians: mapCustodians(readers.env.Log), pending: allNumbers}
	if r.custodyCount = r.countCustody(r.env.Self); r.custodyCount == progress.GetCustodyCount() {
		r.pending = decodeRange(progress.GetUnrestoredSegments())
	}
	return r
}

func (r *rationaleRestorer) countCustody(validator int) (count uint32) {
	for _, custodian := range r.custodians {
		if custodian == validator {
			count++
		}
	}
	return count
}

func (r *rationaleRestorer) addPending(numbers numberRange) {
	if r.isRetry {
		r.pending, r.deferred, r.isRetry = numberRange{}, r.deferred.join(r.pending), false
	}
	r.pending = r.pending.join(numbers)
}

func (r *rationaleRestorer) repeatAllSegments() { r.pending, r.isRetry = allNumbers, false }

func (r *rationaleRestorer) repeatSegment(number uint64) {
	r.deferred = r.deferred.join(numberRange{number, number + 1})
}

func (r *rationaleRestorer) isComplete() bool {
	return r.isRetry || r.pending.isEmpty() || len(r.env.getCatalog()) == 0
}

// isPending excludes a deferred segment, whose holders may be waiting for a part that this validator still has.
func (r *rationaleRestorer) isPending(number uint64) bool {
	return !r.isRetry && r.pending.contains(number)
}

func (r *rationaleRestorer) restoreNextSegment() {
	if r.isBusy {
		return
	}
	if r.pending.isEmpty() && r.env.Scheduler.GetElapsed() >= r.retryAt {
		r.pending, r.deferred, r.isRetry = r.deferred, numberRange{}, true
	}
	catalog := r.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	if r.pending = r.pending.intersect(numberRange{firstNumber, catalog.getSealedCount()}); r.pending.isEmpty() {
		return
	}
	r.isBusy = true
	started := r.pending
	r.restoreSegment(started.first, r.env.Self, func(err error) {
		delay := checkPause
		switch {
		case errors.Is(err, errSilentHolder):
			r.deferred, r.retryAt = r.deferred.join(numberRange{started.first, started.first + 1}), r.env.Scheduler.GetElapsed()+maxProbeInterval
			err = nil
		case err != nil:
			delay = retryDelay
		}
		if err == nil && r.pending == started {
			r.pending.first++
		}
		r.env.Scheduler.RunAfter(delay, func() {
			r.isBusy = false
			r.restoreNextSegment()
		})
	})
}

// restoreSegment stores the parts of custodian if that is this validator, and otherwise this validator's shards of them.
func (r *rationaleRestorer) restoreSegment(number uint64, custodian int, done func(error)) {
	restoration := &rationaleRestoration{rationaleRestorer: r, custodian: custodian, parts: map[string]*heldPart{}, done: func(err error) {
		r.isStalled = errors.Is(err, ErrUnavailable)
		done(err)
	}}
	runRead(r.readers, func(reader *Reader) (*pb.Segment, error) { return reader.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		if restoration.segment = segment; err != nil {
			restoration.done(err)
		} else {
			restoration.requestPage(0)
		}
	})
}

var errSilentHolder = errors.New("a part needs the shard of a validator that has not answered")

// rationaleRestoration restores the parts of one segment. Holders may have the shards of a part on different pages.
type rationaleRestoration struct {
	*rationaleRestorer
	custodian int
	segment   *pb.Segment
	// parts has the key of the shard root and the shard count.
	parts map[string]*heldPart
	// packedBytes is the size of the parts of which each holder has sent a shard.
	packedBytes     [validatorset.MaxValidators]uint64
	hasSilentHolder bool
	done            func(error)
}

type heldPart struct {
	encoding   *pb.Encoding
	shardCount uint32
	// shards are verified, and have the key of their index.
	shards    map[uint32]*pb.Shard
	holders   validatorset.Set
	isDecoded bool
	// redactionsEnds has the highest redactions_end_index of each holder.
	redactionsEnds map[int]uint64
}

// getConfirmedRedactionsEnd returns the highest redactions_end_index that a correct holder is certain to have reached.
// A higher value could expose a redacted text, and a lower one makes isShardWithheld true for the derived shard.
func (r *rationaleRestoration) getConfirmedRedactionsEnd(part *heldPart) uint64 {
	endIndex, sorted := part.redactionsEnds[r.env.Self], slices.Sorted(maps.Values(part.redactionsEnds))
	if rank := len(sorted) - 1 - r.env.Log.ByzantineCount; rank >= 0 {
		return max(endIndex, sorted[rank])
	}
	return endIndex
}

// isDisputed reports whether more answers could raise the redactions_end_index of the shard that is derived from part.
func (r *rationaleRestoration) isDisputed(part *heldPart) bool {
	return r.custodian != r.env.Self && !part.isDecoded && slices.Max(slices.Collect(maps.Values(part.redactionsEnds))) > r.getConfirmedRedactionsEnd(part)
}

// isConfirmed reports whether a correct validator has received the part from a custodian.
func (r *rationaleRestoration) isConfirmed(part *heldPart) bool {
	return part.holders.Count() > r.env.Log.ByzantineCount || part.holders.Contains(r.env.Self)
}

func (r *rationaleRestoration) lacksShards(part *heldPart) bool {
	return !part.isDecoded && (!r.isConfirmed(part) || len(part.shards) < genesis.NewShardLayout(int(part.shardCount)).DataCount)
}

func (r *rationaleRestoration) listParts() (parts []*heldPart) {
	for _, root := range slices.Sorted(maps.Keys(r.parts)) {
		parts = append(parts, r.parts[root])
	}
	return parts
}

// requestPage needs the answers of all but t validators. It waits for the others only while a part lacks shards or is disputed,
// or the next page is unconfirmed.
func (r *rationaleRestoration) requestPage(pageNumber uint64) {
	request := &pb.SegmentReadRequest{RequestId: r.fetcher.allocateRequestID(), Number: r.segment.GetNumber(), RationaleSet: pb.RationaleSet_RATIONALE_SET_HELD, Offset: pageNumber}
	if r.custodian != r.env.Self {
		request.Custodian = proto.Uint32(uint32(r.custodian))
	}
	var holders []int
	for holder := range r.env.Log.Committee.GetSize() {
		holders = append(holders, holder)
	}
	minAnswerCount, answerCount, nextPageCount, byteCount := len(holders)-r.env.Log.Committee.GetFaultTolerance(), 0, 0, uint64(0)
	endRequest := func() { r.fetcher.queries.EndRequest(request.GetRequestId()) }
	needsAnswers := func() bool {
		return nextPageCount > 0 && nextPageCount <= r.env.Log.ByzantineCount || slices.ContainsFunc(r.listParts(), r.lacksShards)
	}
	r.fetcher.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: holders, MissingCount: len(holders),
		Verify: func(holder int, response *pb.SegmentReadResponse, report func(bool)) {
			if response.GetRationalePage() != nil {
				byteCount += r.addShards(holder, response.GetRationalePage().GetShards())
				if answerCount++; response.GetHasNextPart() {
					nextPageCount++
				}
				if answerCount == minAnswerCount {
					r.env.Scheduler.RunAfter(retryDelay, endRequest)
				}
			}
			// report can call Done, whose job then owns parts.
			isSettled := answerCount >= minAnswerCount && !needsAnswers() && !slices.ContainsFunc(r.listParts(), r.isDisputed)
			if report(true); isSettled {
				endRequest()
			}
		},
		Done: func(bool) {
			if r.hasSilentHolder = r.hasSilentHolder || answerCount < len(holders); answerCount < minAnswerCount {
				r.done(ErrUnavailable)
				return
			}
			var err error
			r.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = r.storeParts(pageNumber) }, func() {
				switch {
				case err == nil && nextPageCount > r.env.Log.ByzantineCount && pageNumber+1 < maxCustodianParts:
					r.env.Scheduler.RunAfter(getTransferTime(byteCount, r.env.RepairRate), func() { r.requestPage(pageNumber + 1) })
				case err == nil && r.hasSilentHolder && needsAnswers():
					r.done(errSilentHolder)
				default:
					r.done(err)
				}
			})
		},
	})
}

// addShards ignores what exceeds the limits of extendPage, and returns the size of the rest.
func (r *rationaleRestoration) addShards(holder int, shards []*pb.RationaleShard) (byteCount uint64) {
	maxShardCount := 2 * int(r.countCustody(r.custodian))
	for _, shard := range shards[:min(len(shards), maxShardCount)] {
		if r.packedBytes[holder] > uint64(maxShardCount)*(maxCustodianBytes+maxPackedPartBytes) || !r.env.isValidRationaleShard(r.segment, shard) {
			continue
		}
		shardCount := getRationaleShardCount(r.segment, shard)
		key := fmt.Sprintf("%x-%d", shard.GetEncoding().GetShardRoot(), shardCount)
		if r.parts[key] == nil {
			r.parts[key] = &heldPart{shardCount: shardCount, encoding: copyEncoding(shard.GetEncoding()), shards: map[uint32]*pb.Shard{}, redactionsEnds: map[int]uint64{}}
		}
		r.parts[key].redactionsEnds[holder] = max(r.parts[key].redactionsEnds[holder], shard.GetRedactionsEndIndex())
		r.parts[key].holders.Add(holder)
		r.parts[key].shards[shard.GetShard().GetIndex()] = shard.GetShard()
		r.packedBytes[holder] += shard.GetEncoding().GetPackedSize()
		byteCount += uint64(len(shard.GetShard().GetData()))
	}
	return byteCount
}

// storeParts runs in a job. It skips a part whose shards are no codeword, which only a lying custodian can cause.
func (r *rationaleRestoration) storeParts(pageNumber uint64) error {
	for _, part := range r.listParts() {
		if part.isDecoded || r.lacksShards(part) {
			continue
		}
		coder, err := r.env.getCommitteeCoder(int(part.shardCount))
		if err != nil {
			return err
		}
		packed, shard, err := coder.Decode(part.encoding, slices.Collect(maps.Values(part.shards)), getShardIndex(r.env.Self, part.shardCount))
		clear(part.shards)
		if part.isDecoded = true; err != nil {
			continue
		}
		if r.custodian == r.env.Self {
			err = r.env.putRestoredPart(r.segment.GetNumber(), packed)
		} else {
			err = r.env.extendPage(r.segment, pageNumber, []*pb.RationaleShard{{
				Custodian: r.env.Log.Validators[r.custodian].GetName(), Encoding: part.encoding, Shard: shard, RedactionsEndIndex: r.getConfirmedRedactionsEnd(part), ShardCount: part.shardCount,
				FirstAttemptHeight: findFirstAttemptHeight(packed),
			}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
