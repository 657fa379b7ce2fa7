package archive

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The upload of a page waits for the shards of further custodians for maxPageDelay, and for catchUpPageDelay once a
// later segment is sealed, so that a slow custodian cannot cause a growing backlog.
const (
	maxPageDelay     = 3 * time.Second
	catchUpPageDelay = 200 * time.Millisecond
)

// custodianTimeout is the time without a part from a custodian after which lost shards are derived from other holders'.
const custodianTimeout = 2 * time.Second

// rationaleCollector stores this validator's shard of each peer's rationales of each sealed segment.
// Each peer has its own cursor and nothing waits for one, because that peer may be faulty.
type rationaleCollector struct {
	env      *environment
	readers  *readerFactory
	fetcher  *fetcher
	restorer *rationaleRestorer
	cursors  []*collectorCursor
	// backlogEndNumber is the number of sealed segments at the start, or at the latest loss of the object store.
	backlogEndNumber uint64
	backlogStartedAt time.Duration
	// The segments of the first redactedCount redacted bundles have been passed to repeatSegment.
	redactedCount uint64
	// unsearched holds the segments whose pages may have withheld shards that are not due for replacement.
	unsearched                                       numberRange
	isListing, isSearching, isUploading, isRepairing bool
}

// collectorCursor is the progress with one custodian.
type collectorCursor struct {
	peer int
	// The segments from nextNumber on remain to be collected, and those in repeatedNumbers.
	nextNumber      uint64
	repeatedNumbers []uint64
	// counter has the stored parts of segment number.
	number  uint64
	counter partCounter
	isBusy  bool
	// backoff doubles with each consecutive refusal.
	backoff time.Duration
	// isReset means that the request in progress must not advance the cursor.
	isReset bool
	// received is nil, or the shard that awaits its upload.
	received    *pb.RationaleShard
	receivedAt  time.Duration
	hasNextPart bool
	// unrepaired holds the segments whose shards this validator may have lost. advancedAt is the time of the latest part.
	unrepaired numberRange
	advancedAt time.Duration
	// outdated holds the segments whose shards predate a change of the committee's size, or have a late vote on a redacted entry.
	outdated   numberRange
	isCaughtUp bool
	// revised holds the segments that remain to be collected for revisionID of the custodian's rationaleDispersal.
	revised    numberRange
	revisionID uint64
	// These two describe the past turns, for getDueNumber.
	wasLastSegmentNew   bool
	earlierSegmentCount int
}

// newRationaleCollector starts a successor's cursor no later than that of the validator that has departed.
func newRationaleCollector(restorer *rationaleRestorer, progress *pb.ArchiveProgress) *rationaleCollector {
	env, saved := restorer.env, progress.GetRationaleCursors()
	c := &rationaleCollector{
		env: env, readers: restorer.readers, fetcher: restorer.fetcher, restorer: restorer, backlogEndNumber: math.MaxUint64, redactedCount: progress.GetCollectedRedactedCount(),
		unsearched: decodeRange(progress.GetUnsearchedSegments()),
	}
	if progress.GetCollectorIndex() != uint32(env.Self) {
		saved = nil
	}
	for peer := range env.Log.Committee.GetSize() {
		cursor := &collectorCursor{peer: peer}
		var nextNumbers []uint64
		for _, other := range saved {
			if restorer.custodians[other.GetCustodian()] == peer {
				nextNumbers, cursor.repeatedNumbers = append(nextNumbers, other.GetNextSegment()), append(cursor.repeatedNumbers, other.GetRepeatedSegments()...)
				cursor.unrepaired = cursor.unrepaired.join(decodeRange(other.GetUnrepairedSegments()))
				cursor.outdated = cursor.outdated.join(decodeRange(other.GetOutdatedSegments()))
			}
		}
		if len(nextNumbers) > 0 {
			cursor.nextNumber = slices.Min(nextNumbers)
		}
		// With a next_segment of 0, the sealer uploads each object again before a probe can detect a lost object store.
		if len(nextNumbers) == 0 || progress.GetNextSegment() == 0 {
			cursor.unrepaired = allNumbers
		}
		if previous := env.Log.FindEpoch(progress.GetSupplementEpoch()); previous != nil && len(previous.Validators) != len(env.Log.Validators) {
			cursor.outdated = numberRange{0, cursor.nextNumber}
		}
		if peer != env.Self {
			c.cursors = append(c.cursors, cursor)
		}
	}
	return c
}

func (c *rationaleCollector) saveProgress(progress *pb.ArchiveProgress) {
	progress.CollectorIndex, progress.CollectedRedactedCount = uint32(c.env.Self), c.redactedCount
	progress.UnsearchedSegments = c.unsearched.encode()
	for _, cursor := range c.cursors {
		progress.RationaleCursors = append(progress.RationaleCursors, &pb.RationaleCursor{
			Custodian: c.env.Log.Validators[cursor.peer].GetName(), NextSegment: cursor.nextNumber, RepeatedSegments: slices.Clone(cursor.repeatedNumbers),
			UnrepairedSegments: cursor.unrepaired.encode(), OutdatedSegments: cursor.outdated.encode(),
		})
	}
}

// isComplete reports whether the backlog of all but t custodians is collected, and the lost shards of the others are repaired.
func (c *rationaleCollector) isComplete() bool {
	laggingCount, endNumber := 0, min(c.backlogEndNumber, c.env.getCatalog().getSealedCount())
	for _, cursor := range c.cursors {
		if !cursor.unrepaired.intersect(numberRange{cursor.nextNumber, c.env.getCatalog().getSealedCount()}).isEmpty() {
			return false
		}
		if cursor.nextNumber < endNumber {
			laggingCount++
		}
	}
	return laggingCount <= c.env.Log.Committee.GetFaultTolerance()
}

// isStalled reports whether all that isComplete awaits depends on peers that do not answer.
func (c *rationaleCollector) isStalled() bool {
	endNumber := min(c.backlogEndNumber, c.env.getCatalog().getSealedCount())
	return !slices.ContainsFunc(c.cursors, func(cursor *collectorCursor) bool {
		isAdvancing := c.env.Scheduler.GetElapsed()-max(cursor.advancedAt, c.backlogStartedAt) < fetchTimeout
		return cursor.nextNumber < endNumber && isAdvancing || !cursor.unrepaired.isEmpty() && !c.restorer.isStalled
	}) && c.backlogEndNumber != math.MaxUint64
}

// countOutdated returns the number of segments with outdated shards, apart from those of t custodians.
func (c *rationaleCollector) countOutdated() uint64 {
	counts := []uint64{0} // This validator has no cursor.
	for _, cursor := range c.cursors {
		counts = append(counts, max(cursor.outdated.end, cursor.outdated.first)-cursor.outdated.first)
	}
	slices.Sort(counts)
	return counts[len(counts)-1-c.env.Log.Committee.GetFaultTolerance()]
}

func (c *rationaleCollector) repeatAllSegments() {
	c.backlogEndNumber = math.MaxUint64
	for _, cursor := range c.cursors {
		cursor.nextNumber, cursor.repeatedNumbers, cursor.outdated, cursor.isReset = 0, nil, numberRange{}, true
	}
	c.addUnrepaired(allNumbers)
}

func (c *rationaleCollector) addUnrepaired(numbers numberRange) {
	for _, cursor := range c.cursors {
		if cursor.unrepaired.isEmpty() {
			cursor.advancedAt = c.env.Scheduler.GetElapsed()
		}
		cursor.unrepaired = cursor.unrepaired.join(numbers)
	}
}

// repairShards derives the lost shards of one segment of a custodian that does not answer.
// The cursor does not advance, because the custodian may have parts of which no validator holds a shard.
func (c *rationaleCollector) repairShards() {
	catalog := c.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	for _, cursor := range c.cursors {
		cursor.unrepaired = cursor.unrepaired.intersect(numberRange{max(firstNumber, cursor.nextNumber), catalog.getSealedCount()})
		started := cursor.unrepaired
		if c.isRepairing || started.isEmpty() || cursor.received != nil || c.env.Scheduler.GetElapsed()-cursor.advancedAt < custodianTimeout {
			continue
		}
		c.isRepairing = true
		c.restorer.restoreSegment(started.first, cursor.peer, func(err error) {
			delay := checkPause
			if err != nil && !errors.Is(err, errSilentHolder) {
				delay = retryDelay
			} else if cursor.unrepaired == started {
				cursor.unrepaired.first++
			}
			c.env.Scheduler.RunAfter(delay, func() {
				c.isRepairing = false
				c.repairShards()
			})
		})
	}
}

func (c *rationaleCollector) repeatSegment(number uint64) {
	for _, cursor := range c.cursors {
		if cursor.isReset = cursor.isReset || cursor.number == number; number < cursor.nextNumber && !slices.Contains(cursor.repeatedNumbers, number) {
			cursor.repeatedNumbers = append(cursor.repeatedNumbers, number)
		}
	}
}

func (c *rationaleCollector) collectShards() {
	if c.backlogEndNumber == math.MaxUint64 {
		c.backlogStartedAt = c.env.Scheduler.GetElapsed()
	}
	c.backlogEndNumber = min(c.backlogEndNumber, c.env.getCatalog().getSealedCount())
	c.repeatRedactedSegments()
	c.searchWithheldShards()
	c.repairShards()
	for _, cursor := range c.cursors {
		c.requestShard(cursor)
	}
	c.uploadPage()
}

// getDueNumber gives new segments every second turn, and the kinds of earlier ones the others in rotation, so that no backlog starves another.
func (c *collectorCursor) getDueNumber() uint64 {
	var earlierNumbers []uint64
	if len(c.repeatedNumbers) > 0 {
		earlierNumbers = append(earlierNumbers, c.repeatedNumbers[0])
	}
	for _, numbers := range []numberRange{c.revised, c.outdated} {
		if !numbers.isEmpty() && numbers.first < c.nextNumber {
			earlierNumbers = append(earlierNumbers, numbers.first)
		}
	}
	if len(earlierNumbers) == 0 || !c.isCaughtUp && !c.wasLastSegmentNew {
		return c.nextNumber
	}
	return earlierNumbers[c.earlierSegmentCount%len(earlierNumbers)]
}

// endTurn follows a finished or refused segment.
func (c *collectorCursor) endTurn() {
	if c.wasLastSegmentNew = c.number == c.nextNumber; !c.wasLastSegmentNew {
		c.earlierSegmentCount++
	}
}

// selectSegment leaves a partly collected segment only after a reset, because each seal could otherwise restart it.
func (c *collectorCursor) selectSegment() {
	if c.isReset || c.counter.partCount == 0 {
		c.number, c.counter, c.isReset = c.getDueNumber(), partCounter{}, false
	}
}

func (c *collectorCursor) hasSamePage(other *collectorCursor) bool {
	return c.number == other.number && c.counter.partCount == other.counter.partCount
}

func (c *rationaleCollector) requestShard(cursor *collectorCursor) {
	if cursor.isBusy {
		return
	}
	catalog := c.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	cursor.nextNumber, cursor.revised.first = max(cursor.nextNumber, firstNumber), max(cursor.revised.first, firstNumber)
	cursor.outdated.first, cursor.isCaughtUp = max(cursor.outdated.first, firstNumber), cursor.nextNumber >= catalog.getSealedCount()
	cursor.repeatedNumbers = slices.DeleteFunc(cursor.repeatedNumbers, func(number uint64) bool { return number < firstNumber })
	cursor.isReset = cursor.isReset || cursor.number < firstNumber
	if cursor.selectSegment(); cursor.number >= catalog.getSealedCount() {
		cursor.wasLastSegmentNew = false // No earlier segment has waited for its turn.
		return
	}
	cursor.isBusy = true
	request := &pb.SegmentReadRequest{
		Number: cursor.number, RationaleSet: pb.RationaleSet_RATIONALE_SET_ENCODED, Offset: cursor.counter.partCount, RedactedCount: uint64(c.env.countRedactedBundles()),
	}
	c.fetcher.queryPeer(cursor.peer, request, func(response *pb.SegmentReadResponse) {
		switch shards := response.GetRationalePage().GetShards(); {
		case response.GetRationalePage() == nil || len(shards) > 0 && len(shards[0].GetShard().GetData()) > maxPackedPartBytes:
			cursor.endTurn()
			cursor.backoff = min(max(2*cursor.backoff, hedgeDelay), retryDelay)
			c.resumeAfter(cursor, cursor.backoff)
		case len(shards) == 0:
			cursor.hasNextPart = false
			c.finishPart(cursor)
		default:
			cursor.received = copyRationaleShard(shards[0], c.env.Log.Validators[cursor.peer].GetName())
			cursor.receivedAt, cursor.hasNextPart = c.env.Scheduler.GetElapsed(), response.GetHasNextPart()
		}
		c.uploadPage()
	})
}

// copyRationaleShard omits unknown fields, with which a liar could exceed its limits.
func copyRationaleShard(received *pb.RationaleShard, custodian string) *pb.RationaleShard {
	shard := received.GetShard()
	return &pb.RationaleShard{
		Custodian: custodian, RedactionsEndIndex: received.GetRedactionsEndIndex(), ShardCount: received.GetShardCount(),
		Encoding: copyEncoding(received.GetEncoding()), FirstAttemptHeight: received.GetFirstAttemptHeight(),
		Shard: &pb.Shard{ShardRoot: shard.GetShardRoot(), Index: shard.GetIndex(), Data: shard.GetData(), Proof: shard.GetProof()},
	}
}

func copyEncoding(encoding *pb.Encoding) *pb.Encoding {
	return &pb.Encoding{ShardRoot: encoding.GetShardRoot(), PackedSize: encoding.GetPackedSize()}
}

func (c *rationaleCollector) resumeAfter(cursor *collectorCursor, delay time.Duration) {
	cursor.received = nil
	c.env.Scheduler.RunAfter(delay, func() {
		cursor.isBusy = false
		c.requestShard(cursor)
	})
}

func (c *rationaleCollector) finishPart(cursor *collectorCursor) {
	cursor.backoff, cursor.advancedAt = 0, c.env.Scheduler.GetElapsed()
	cursor.counter.addPart(cursor.received.GetEncoding().GetPackedSize())
	if !cursor.isReset && (!cursor.hasNextPart || cursor.counter.isFull()) {
		cursor.repeatedNumbers = slices.DeleteFunc(cursor.repeatedNumbers, func(number uint64) bool { return number == cursor.number })
		if cursor.endTurn(); cursor.wasLastSegmentNew {
			cursor.nextNumber++
		}
		if cursor.number == cursor.outdated.first && !cursor.outdated.isEmpty() {
			cursor.outdated.first++
		}
		if cursor.number == cursor.revised.first && !cursor.revised.isEmpty() {
			cursor.revised.first++
		}
		cursor.counter = partCounter{}
	}
	cursor.selectSegment()
	c.resumeAfter(cursor, checkPause+getTransferTime(uint64(len(cursor.received.GetShard().GetData())*len(c.cursors)), c.env.RepairRate))
}

// selectBatch returns the cursors of the page that is ready and has the oldest shard.
func (c *rationaleCollector) selectBatch() (batch []*collectorCursor) {
	var oldest *collectorCursor
	for _, cursor := range c.cursors {
		delay := maxPageDelay
		if cursor.number+1 < c.env.getCatalog().getSealedCount() {
			delay = catchUpPageDelay
		}
		isAwaited := func(other *collectorCursor) bool { return other.received == nil && other.hasSamePage(cursor) }
		if cursor.received != nil && (oldest == nil || cursor.receivedAt < oldest.receivedAt) &&
			(c.env.Scheduler.GetElapsed()-cursor.receivedAt >= delay || !slices.ContainsFunc(c.cursors, isAwaited)) {
			oldest = cursor
		}
	}
	for _, cursor := range c.cursors {
		if cursor.received != nil && oldest != nil && cursor.hasSamePage(oldest) {
			batch = append(batch, cursor)
		}
	}
	return batch
}

func (c *rationaleCollector) uploadPage() {
	if c.isUploading {
		return
	}
	batch := c.selectBatch()
	if c.isUploading = len(batch) > 0; !c.isUploading {
		return
	}
	number, pageNumber := batch[0].number, batch[0].counter.partCount
	var shards []*pb.RationaleShard
	for _, cursor := range batch {
		shards = append(shards, cursor.received)
	}
	runRead(c.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		c.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			if err == nil {
				err = c.env.extendPage(segment, pageNumber, shards)
			}
		}, func() {
			if err != nil && !errors.Is(err, ErrPruned) {
				c.env.Scheduler.RunAfter(maxWriteBackoff, func() { c.isUploading = false })
				return
			}
			for _, cursor := range batch {
				c.finishPart(cursor)
			}
			c.isUploading = false
			c.uploadPage()
		})
	})
}
