package repair

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// supplementBuilder uploads this validator's supplements, one at a time. Nothing waits for it.
type supplementBuilder struct {
	env      *environment.Environment
	restorer restorer
	// pending is the rest of the current sweep, which ends at the first segment of the current epoch.
	// deferred holds the segments that are checked again at retryAt. backoff doubles with each consecutive sweep that defers one.
	pending, deferred format.NumberRange
	retryAt, backoff  time.Duration
	isNeeded, isBusy  bool
	// redactedCount is the number of redacted bundles that pending reflects.
	redactedCount uint64
	// lastBuiltNumber is the segment of the latest build. After a failed upload it is built again, which clears the writer's error.
	lastBuiltNumber uint64
}

func newSupplementBuilder(restorer restorer, progress *pb.ArchiveProgress) *supplementBuilder {
	restorer.writer = &environment.BucketWriter{Env: restorer.env}
	b, log := &supplementBuilder{env: restorer.env, restorer: restorer}, restorer.env.Log
	b.isNeeded = slices.ContainsFunc(log.Membership.GetEarlierSizes(), func(size uint32) bool {
		return format.CountExtraRows(genesis.NewShardLayout(int(size)), log.Committee.GetSize()) > 0
	})
	if b.repeatSegments(format.AllNumbers); hasSameShardsSince(b.env, progress.GetSupplementEpoch()) {
		b.pending, b.redactedCount = format.DecodeRange(progress.GetUnsupplementedSegments()), progress.GetSupplementRedactedCount()
	}
	return b
}

// hasSameShardsSince reports whether the committee's size and this validator's index have not changed since firstEpoch.
func hasSameShardsSince(e *environment.Environment, firstEpoch uint64) bool {
	if firstEpoch < genesis.Epoch || firstEpoch > e.Log.GetEpoch() || e.IsDeparted() {
		return false
	}
	for epoch := firstEpoch; epoch < e.Log.GetEpoch(); epoch++ {
		if earlier := e.Log.FindEpoch(epoch).Validators; len(earlier) != len(e.Log.Validators) || earlier[e.Self].GetName() != e.Log.Validators[e.Self].GetName() {
			return false
		}
	}
	return true
}

func (b *supplementBuilder) repeatSegments(numbers format.NumberRange) {
	if b.isNeeded {
		b.pending = b.pending.Join(numbers)
	}
}

// getUnverified returns a range that contains the segments whose supplement may be missing.
func (b *supplementBuilder) getUnverified() format.NumberRange { return b.pending.Join(b.deferred) }

func (b *supplementBuilder) countUnverified() uint64 {
	unverified := b.getUnverified().Intersect(format.NumberRange{First: 0, End: b.env.GetCatalog().GetSealedCount()})
	return max(unverified.End, unverified.First) - unverified.First
}

func (b *supplementBuilder) scrubSegment(number uint64) {
	if b.isNeeded && !b.getUnverified().Contains(number) {
		b.inspectSupplement(number, func(_ *pb.Segment, _ format.SupplementCode, err error) {
			if objectstore.IsLoss(err) {
				b.repeatSegments(format.NumberRange{First: number, End: number + 1})
			}
		})
	}
}

func (b *supplementBuilder) formatKey(segment *pb.Segment, validatorCount, validator int) string {
	return format.FormatSupplementKey(b.env.Log.ID, segment.GetNumber(), format.GetHeaderRoot(segment), validatorCount, validator)
}

// inspectSupplement passes done a nil error if the supplement is intact and current, or not needed.
func (b *supplementBuilder) inspectSupplement(number uint64, done func(*pb.Segment, format.SupplementCode, error)) {
	read.Run(b.restorer.readers, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(number) }, func(segment *pb.Segment, err error) {
		var code format.SupplementCode
		if err == nil {
			code, err = b.env.GetSupplementCode(segment, b.env.Log.Committee.GetSize())
		}
		if err != nil || code.RowCount == 0 {
			done(segment, code, err)
			return
		}
		retryRead(b.env, func() error {
			isInSegment := func(withheld *pb.WithheldBundle) bool {
				return format.NumberRange{First: segment.GetFirstIndex(), End: segment.GetEndIndex()}.Contains(withheld.GetBundle().GetEntryIndex())
			}
			stored, err := b.env.Bucket.Get(b.formatKey(segment, b.env.Log.Committee.GetSize(), b.env.Self))
			if err == nil && (!format.HasValidChecksum(stored) || b.env.PredatesRedaction(stored, isInSegment)) {
				err = objectstore.ErrCorruptObject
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
		b.repeatSegments(format.NumberRange{First: redacted[0].GetFirst().GetSegmentNumber(), End: math.MaxUint64})
	}
	catalog := b.env.GetCatalog()
	firstNumber, _ := catalog.GetFirstRetained()
	if b.lastBuiltNumber < firstNumber { // Retention has deleted the segment.
		b.restorer.writer.LastError = nil
	}
	isIdle := func() bool { return b.pending.IsEmpty() || b.pending.First >= catalog.GetSealedCount() }
	if isIdle() && b.env.Scheduler.GetElapsed() >= b.retryAt {
		if b.backoff = min(max(2*b.backoff, environment.RetryDelay), maxRefillBackoff); b.deferred.IsEmpty() {
			b.backoff = 0
		}
		b.pending, b.deferred = b.getUnverified(), format.NumberRange{}
	}
	if b.pending.First = max(b.pending.First, firstNumber); isIdle() {
		return
	}
	b.isBusy = true
	started := b.pending
	finish := func(err error) {
		delay := environment.CheckPause
		if err != nil && !errors.Is(err, format.ErrPruned) {
			delay = environment.RetryDelay
			b.deferred, b.retryAt = b.deferred.Join(format.NumberRange{First: started.First, End: started.First + 1}), b.env.Scheduler.GetElapsed()+b.backoff
		}
		if b.pending == started {
			b.pending.First++
		}
		b.env.Scheduler.RunAfter(delay, func() {
			b.isBusy = false
			b.buildNextSupplement()
		})
	}
	b.inspectSupplement(started.First, func(segment *pb.Segment, code format.SupplementCode, err error) {
		if b.pending == started && segment.GetEpoch() == b.env.Log.GetEpoch() {
			b.pending = format.NumberRange{}
		}
		// An upload can fail after it has stored the object.
		if objectstore.IsLoss(err) || err == nil && b.restorer.writer.LastError != nil && started.First == b.lastBuiltNumber {
			b.buildSupplement(segment, code, finish)
		} else {
			finish(err)
		}
	})
}

// buildSupplement reads the whole segment, because only its contents can be verified. All validators do so at once,
// so they share one repair rate.
func (b *supplementBuilder) buildSupplement(segment *pb.Segment, code format.SupplementCode, done func(error)) {
	var redactionsEnd uint64
	for _, withheld := range b.env.Store.GetRedactions().ListBundles() {
		redactionsEnd = max(redactionsEnd, withheld.GetBundle().GetRedactionIndex()+1)
	}
	b.restorer.readSegment(segment, done, func(r *restoration) {
		b.lastBuiltNumber = segment.GetNumber()
		_, covered := code.LocateRange(format.NumberRange{First: 0, End: r.layout.GetRowsSize(segment)})
		extraRows := slices.Collect(slices.Chunk(make([]byte, int(covered.End)*code.RowCount), int(covered.End)))
		r.needsContents, r.bytesPerSecond = true, max(b.env.RepairRate/uint64(b.env.Log.Committee.GetSize()), 1)
		r.consumeRun = func(offset uint64, decoded *format.DecodedRun) {
			code.FillExtraRows(extraRows, offset, decoded.Contents)
		}
		r.putResult = func(format.EvidenceRows) error {
			supplement, err := code.EncodeSupplement(extraRows, b.env.Self, redactionsEnd)
			if err != nil {
				return err
			}
			return b.ReplaceSupplement(segment, supplement)
		}
	})
}

// ReplaceSupplement also deletes this validator's supplements for the committees of other sizes.
func (b *supplementBuilder) ReplaceSupplement(segment *pb.Segment, supplement []byte) error {
	log := b.env.Log
	err := b.env.PutRetained(segment.GetNumber(), b.formatKey(segment, log.Committee.GetSize(), b.env.Self), supplement)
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
