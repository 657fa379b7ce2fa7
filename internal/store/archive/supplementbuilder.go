package archive

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// supplementBuilder uploads this validator's supplements, one at a time. Nothing waits for it.
type supplementBuilder struct {
	env      *environment
	restorer restorer
	// pending is the rest of the current sweep, which ends at the first segment of the current epoch.
	// deferred holds the segments that are checked again at retryAt. backoff doubles with each consecutive sweep that defers one.
	pending, deferred numberRange
	retryAt, backoff  time.Duration
	isNeeded, isBusy  bool
	// redactedCount is the number of redacted bundles that pending reflects.
	redactedCount uint64
	// lastBuiltNumber is the segment of the latest build. After a failed upload it is built again, which clears the writer's error.
	lastBuiltNumber uint64
}

func newSupplementBuilder(restorer restorer, progress *pb.ArchiveProgress) *supplementBuilder {
	restorer.writer = &bucketWriter{env: restorer.env}
	b, log := &supplementBuilder{env: restorer.env, restorer: restorer}, restorer.env.Log
	b.isNeeded = slices.ContainsFunc(log.Membership.GetEarlierSizes(), func(size uint32) bool {
		return countExtraRows(genesis.NewShardLayout(int(size)), log.Committee.GetSize()) > 0
	})
	if b.repeatSegments(allNumbers); b.env.hasSameShardsSince(progress.GetSupplementEpoch()) {
		b.pending, b.redactedCount = decodeRange(progress.GetUnsupplementedSegments()), progress.GetSupplementRedactedCount()
	}
	return b
}

// hasSameShardsSince reports whether the committee's size and this validator's index have not changed since firstEpoch.
func (e *environment) hasSameShardsSince(firstEpoch uint64) bool {
	if firstEpoch < genesis.Epoch || firstEpoch > e.Log.GetEpoch() || e.isDeparted() {
		return false
	}
	for epoch := firstEpoch; epoch < e.Log.GetEpoch(); epoch++ {
		if earlier := e.Log.FindEpoch(epoch).Validators; len(earlier) != len(e.Log.Validators) || earlier[e.Self].GetName() != e.Log.Validators[e.Self].GetName() {
			return false
		}
	}
	return true
}

func (b *supplementBuilder) repeatSegments(numbers numberRange) {
	if b.isNeeded {
		b.pending = b.pending.join(numbers)
	}
}

// getUnverified returns a range that contains the segments whose supplement may be missing.
func (b *supplementBuilder) getUnverified() numberRange { return b.pending.join(b.deferred) }

func (b *supplementBuilder) countUnverified() uint64 {
	unverified := b.getUnverified().intersect(numberRange{0, b.env.getCatalog().getSealedCount()})
	return max(unverified.end, unverified.first) - unverified.first
}

func (b *supplementBuilder) scrubSegment(number uint64) {
	if b.isNeeded && !b.getUnverified().contains(number) {
		b.inspectSupplement(number, func(_ *pb.Segment, _ supplementCode, err error) {
			if isLoss(err) {
				b.repeatSegments(numberRange{number, number + 1})
			}
		})
	}
}

func (b *supplementBuilder) formatKey(segment *pb.Segment, validatorCount, validator int) string {
	return formatSupplementKey(b.env.Log.ID, segment.GetNumber(), getHeaderRoot(segment), validatorCount, validator)
}

// inspectSupplement passes done a nil error if the supplement is intact and current, or not needed.
func (b *supplementBuilder) inspectSupplement(number uint64, done func(*pb.Segment, supplementCode, error)) {
	runRead(b.restorer.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		var code supplementCode
		if err == nil {
			code, err = b.env.getSupplementCode(segment, b.env.Log.Committee.GetSize())
		}
		if err != nil || code.rowCount == 0 {
			done(segment, code, err)
			return
		}
		b.env.retryRead(func() error {
			isInSegment := func(withheld *pb.WithheldBundle) bool {
				return numberRange{segment.GetFirstIndex(), segment.GetEndIndex()}.contains(withheld.GetBundle().GetEntryIndex())
			}
			stored, err := b.env.Bucket.Get(b.formatKey(segment, b.env.Log.Committee.GetSize(), b.env.Self))
			if err == nil && (!hasValidChecksum(stored) || b.env.predatesRedaction(stored, isInSegment)) {
				err = errCorruptObject
			}
			return err
		}, func(err error) { done(segment, code, err) })
	})
}

func (b *supplementBuilder) buildNextSupplement() {
	if b.isBusy {
		return
	}
	if redacted := b.env.Store.GetRedactions().ListBundles(); uint64(len(redacted)) > b.redactedCount {
		b.redactedCount = uint64(len(redacted))
		b.repeatSegments(numberRange{redacted[0].GetFirst().GetSegmentNumber(), math.MaxUint64})
	}
	catalog := b.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	if b.lastBuiltNumber < firstNumber { // Retention has deleted the segment.
		b.restorer.writer.lastError = nil
	}
	isIdle := func() bool { return b.pending.isEmpty() || b.pending.first >= catalog.getSealedCount() }
	if isIdle() && b.env.Scheduler.GetElapsed() >= b.retryAt {
		if b.backoff = min(max(2*b.backoff, retryDelay), maxRefillBackoff); b.deferred.isEmpty() {
			b.backoff = 0
		}
		b.pending, b.deferred = b.getUnverified(), numberRange{}
	}
	if b.pending.first = max(b.pending.first, firstNumber); isIdle() {
		return
	}
	b.isBusy = true
	started := b.pending
	finish := func(err error) {
		delay := checkPause
		if err != nil && !errors.Is(err, ErrPruned) {
			delay = retryDelay
			b.deferred, b.retryAt = b.deferred.join(numberRange{started.first, started.first + 1}), b.env.Scheduler.GetElapsed()+b.backoff
		}
		if b.pending == started {
			b.pending.first++
		}
		b.env.Scheduler.RunAfter(delay, func() {
			b.isBusy = false
			b.buildNextSupplement()
		})
	}
	b.inspectSupplement(started.first, func(segment *pb.Segment, code supplementCode, err error) {
		if b.pending == started && segment.GetEpoch() == b.env.Log.GetEpoch() {
			b.pending = numberRange{}
		}
		// An upload can fail after it has stored the object.
		if isLoss(err) || err == nil && b.restorer.writer.lastError != nil && started.first == b.lastBuiltNumber {
			b.buildSupplement(segment, code, finish)
		} else {
			finish(err)
		}
	})
}

// buildSupplement reads the whole segment, because only its contents can be verified. All validators do so at once,
// so they share one repair rate.
func (b *supplementBuilder) buildSupplement(segment *pb.Segment, code supplementCode, done func(error)) {
	var redactionsEnd uint64
	for _, withheld := range b.env.Store.GetRedactions().ListBundles() {
		redactionsEnd = max(redactionsEnd, withheld.GetBundle().GetRedactionIndex()+1)
	}
	b.restorer.readSegment(segment, done, func(r *restoration) {
		b.lastBuiltNumber = segment.GetNumber()
		_, covered := code.locateRange(numberRange{0, r.layout.getRowsSize(segment)})
		extraRows := slices.Collect(slices.Chunk(make([]byte, int(covered.end)*code.rowCount), int(covered.end)))
		r.needsContents, r.bytesPerSecond = true, max(b.env.RepairRate/uint64(b.env.Log.Committee.GetSize()), 1)
		r.consumeRun = func(offset uint64, decoded *decodedRun) { code.fillExtraRows(extraRows, offset, decoded.contents) }
		r.putResult = func(evidenceRows) error {
			supplement, err := code.encodeSupplement(extraRows, b.env.Self, redactionsEnd)
			if err != nil {
				return err
			}
			return b.replaceSupplement(segment, supplement)
		}
	})
}

// replaceSupplement also deletes this validator's supplements for the committees of other sizes.
func (b *supplementBuilder) replaceSupplement(segment *pb.Segment, supplement []byte) error {
	log := b.env.Log
	err := b.env.putRetained(segment.GetNumber(), b.formatKey(segment, log.Committee.GetSize(), b.env.Self), supplement)
	for epoch := segment.GetEpoch() + 1; epoch < log.GetEpoch() && err == nil; epoch++ {
		earlier := log.FindEpoch(epoch)
		if index, wasMember := earlier.FindValidatorByName(log.Validators[b.env.Self].GetName()); wasMember && len(earlier.Validators) != len(log.Validators) {
			if err = b.env.Bucket.Delete(b.formatKey(segment, len(earlier.Validators), index)); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return err
}
