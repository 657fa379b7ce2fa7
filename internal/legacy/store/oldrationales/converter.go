package oldrationales

import (
	"cmp"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxConversionQueueUsage leaves the rest of the store's queue to the rationales of new votes.
	maxConversionQueueUsage = 0.25
	// maxConvertedAtOnce entries have their evidence retrieved at the same time.
	maxConvertedAtOnce = 16
	// cachedOldSegments covers the entries whose votes are on both sides of the end of a segment.
	cachedOldSegments = 4
)

// Converter queues the rationales in this validator's custody that a release before protocol version 4 stored,
// so that they are dispersed like new ones. It takes the newest entries first, because only the hot window has their texts.
//
// converted is saved with a snapshot, which syncs the queue. Its loss, a new predecessor or another object store repeats the conversion.
type Converter struct {
	*Store
	losses  *repair.LossDetector
	votes   oldVoteFinder
	history ledger.OldHistory
	// converted grows upward to history.LogSize, and then downward to 0.
	converted format.NumberRange
	// firstHotHeight is the first block whose rationales may be only in the hot window.
	firstHotHeight uint64
	// hasLeftHotWindow is set once the entries below converted do not depend on the hot window.
	hasLeftHotWindow, isBusy bool
	segments                 *lru.Cache[uint64, *oldSegment]
	failure                  environment.FailureTracker
	// departedPeer, if not nil, is the only source of texts.
	departedPeer *int
	// isDepartedSilent is set if departedPeer has not answered its latest request.
	isDepartedSilent bool
	// markerID is nil until the object store has the marker of this conversion. markerDueAt is the time of its next check.
	markerID    []byte
	markerDueAt time.Duration
	// expectsParts is the negation of has_read_old_parts in pb.ArchiveProgress, which also has the other two.
	expectsParts, hasFoundPart, hasMissedText bool
}

// oldSegment holds the texts of one segment. isRestored is set once they include those of the holders' pages.
type oldSegment struct {
	texts      TextsByDigest
	isRestored bool
}

// oldDecision is a decision with the texts that were found for it so far.
type oldDecision struct {
	entry *pb.Entry
	texts [][]byte
	// archived lists the other texts whose votes are sealed, or that a departed validator may have.
	archived []archivedText
}

type archivedText struct {
	segmentNumber uint64
	oldVote
}

// conversionStep is the result of the scan of some entries.
type conversionStep struct {
	converted        format.NumberRange
	hasLeftHotWindow bool
	// wasOldMember is set if this validator has run a release before 0.4, and so may have parts.
	wasOldMember bool
	decisions    []*oldDecision
}

func NewConverter(old *Store, losses *repair.LossDetector, progress *pb.ArchiveProgress) *Converter {
	c := &Converter{Store: old, losses: losses, votes: newOldVoteFinder(old, old.env.Self), firstHotHeight: progress.GetRationaleHeight()}
	c.segments, _ = lru.New[uint64, *oldSegment](cachedOldSegments) // It fails only if the size is not positive.
	if progress.GetCustodyCount() == c.countCustody() {
		c.converted, c.markerID = format.DecodeRange(progress.GetConvertedEntries()), progress.GetConversionMarker()
		c.hasFoundPart, c.hasMissedText = progress.GetHasFoundOldPart(), progress.GetHasMissedOldText()
	}
	c.expectsParts = !progress.GetHasReadOldParts()
	return c
}

// IsFinished is false on a log that has nothing to convert.
func (c *Converter) IsFinished() bool {
	return c.history.IsFinal && c.history.LogSize > 0 && c.CountUnconverted() == 0 && !c.awaitsOldBucket()
}

func (c *Converter) FillProgress(progress *pb.ArchiveProgress) {
	progress.CustodyCount, progress.RationaleHeight = c.countCustody(), c.firstHotHeight
	progress.ConvertedEntries, progress.ConversionMarker = c.converted.Encode(), c.markerID
	progress.IsConversionFinished = c.IsFinished()
	progress.HasReadOldParts, progress.HasFoundOldPart, progress.HasMissedOldText = !c.expectsParts, c.hasFoundPart, c.hasMissedText
}

func (c *Converter) countCustody() (count uint32) {
	for _, custodian := range c.custodians {
		if custodian == c.env.Self {
			count++
		}
	}
	return count
}

func (c *Converter) CountUnconverted() uint64 {
	return max(c.history.LogSize, c.converted.End) - (c.converted.End - c.converted.First)
}

// NeedsHotWindow reports whether an eviction could delete the only copy of a text.
func (c *Converter) NeedsHotWindow() bool {
	return !c.history.IsFinal || c.converted.End < c.history.LogSize || c.converted.First > 0 && !c.hasLeftHotWindow
}

func (c *Converter) AwaitsConversion(index uint64) bool {
	return (index < c.history.LogSize || c.history == ledger.OldHistory{}) && !c.converted.Contains(index)
}

func (c *Converter) ConvertEntries(history ledger.OldHistory) {
	if c.history = history; c.isBusy {
		return
	}
	if c.departedPeer == nil && history.LogSize > 0 && c.env.Scheduler.GetElapsed() >= c.markerDueAt {
		c.isBusy = true
		c.checkMarker()
		return
	}
	if c.CountUnconverted() == 0 || c.env.Store.GetRationaleQueueUsage() >= maxConversionQueueUsage {
		return
	}
	if c.isBusy = true; c.converted.IsEmpty() {
		c.converted = format.NumberRange{First: history.LogSize, End: history.LogSize}
	}
	step := &conversionStep{converted: c.converted, hasLeftHotWindow: c.hasLeftHotWindow}
	finishStep := func(err error) { c.finishStep(step, err) }
	maxScanned := c.converted.End - c.converted.First + environment.MaxStepItems
	read.Run(c.readers, func(r *read.Reader) (struct{}, error) {
		return struct{}{}, c.scanEntries(r, step, history.LogSize, maxScanned)
	}, func(_ struct{}, err error) {
		if err != nil {
			finishStep(err)
			return
		}
		queueTexts := func(err error) {
			if err != nil {
				finishStep(err)
			} else {
				c.queueDecisions(step.decisions, func() { finishStep(nil) })
			}
		}
		if c.departedPeer != nil {
			c.fetchDepartedTexts(step, queueTexts)
		} else {
			c.findArchivedTexts(step, queueTexts)
		}
	})
}

func (c *Converter) finishStep(step *conversionStep, err error) {
	wasReported, delay := c.failure.DescribeLasting() != "", environment.RetryDelay
	if c.failure.RecordResult(c.env.Scheduler.GetElapsed(), err); !wasReported && c.failure.DescribeLasting() != "" {
		c.env.Logger.Warn("the rationales of an earlier release cannot be converted yet", "error", err, "from_departed_validator", c.departedPeer != nil)
	}
	if err == nil {
		c.converted, c.hasLeftHotWindow, delay = step.converted, step.hasLeftHotWindow, environment.StepPause
	}
	if c.CountUnconverted() == 0 {
		if c.expectsParts = c.awaitsOldBucket(); c.expectsParts {
			c.env.Logger.Error("the object store has none of the rationales that an earlier release stored; mount the earlier one, " +
				"or else this validator's removal and each redaction need --abandon-rationales")
		}
		c.votes.blocks.Purge()
		c.segments.Purge()
	}
	c.env.Scheduler.RunAfter(delay, func() {
		c.isBusy = false
		c.ConvertEntries(c.history)
	})
}

// scanEntries extends step until step.converted has maxCount entries. A failed call can be repeated.
func (c *Converter) scanEntries(r *read.Reader, step *conversionStep, logSize, maxCount uint64) error {
	if last, err := r.GetEntry(logSize - 1); err == nil {
		_, step.wasOldMember = c.env.Log.FindEpoch(last.GetEpoch()).FindValidatorByName(c.getOwnName())
	} else if !errors.Is(err, format.ErrPruned) {
		return err
	}
	for len(step.decisions) < maxConvertedAtOnce && step.converted.End-step.converted.First < maxCount && (step.converted.First > 0 || step.converted.End < logSize) {
		index, isDescending := step.converted.End, step.converted.End >= logSize
		if isDescending {
			index = step.converted.First - 1
		}
		entry, err := r.GetEntry(index)
		if errors.Is(err, format.ErrPruned) {
			step.converted = step.converted.Join(format.NumberRange{First: 0, End: index + 1})
			continue
		}
		if err == nil && entry.GetDecision() != nil {
			err = c.scanDecision(r, step, entry)
		}
		if err != nil {
			return err
		}
		if isDescending && !step.hasLeftHotWindow {
			_, hotErr := c.env.Store.GetEntries(index, 1, 0)
			step.hasLeftHotWindow = entry.GetHeight() < c.firstHotHeight || errors.Is(hotErr, storage.ErrArchived)
		}
		step.converted = step.converted.Join(format.NumberRange{First: index, End: index + 1})
	}
	return nil
}

func (c *Converter) scanDecision(r *read.Reader, step *conversionStep, entry *pb.Entry) error {
	votes, err := c.votes.listVotes(r, entry)
	if err != nil || len(votes) == 0 || c.env.IsRedacted(signing.Marshal(entry)) {
		return err
	}
	decision, isReindexing := &oldDecision{entry: entry}, c.departedPeer == nil && c.env.Store.IsReindexing()
	for _, vote := range votes {
		var text []byte
		err := storage.ErrNotFound
		if c.departedPeer == nil {
			text, err = c.env.Store.GetRationale(vote.digest)
		}
		switch {
		case err == nil:
			decision.texts = append(decision.texts, text)
		case isReindexing || !environment.IsAbsentFromStore(err):
			return err
		case vote.height < r.Catalog.GetEnd().Height:
			segment, err := r.FindSegmentByHeight(vote.height)
			if err == nil {
				decision.archived = append(decision.archived, archivedText{segment.GetNumber(), vote})
			} else if !errors.Is(err, format.ErrPruned) {
				return err
			}
		case c.departedPeer != nil:
			decision.archived = append(decision.archived, archivedText{r.Catalog.GetSealedCount(), vote})
		}
	}
	step.decisions = append(step.decisions, decision)
	return nil
}

// findArchivedTexts takes each archived text from this validator's parts, or else from the holders' pages. It drops one that neither has.
func (c *Converter) findArchivedTexts(step *conversionStep, done func(error)) {
	for _, decision := range step.decisions {
		for ; len(decision.archived) > 0; decision.archived = decision.archived[1:] {
			number, digest := decision.archived[0].segmentNumber, decision.archived[0].digest
			segment, isCached := c.segments.Get(number)
			var hasBucketPart bool
			resumeSearch := func(err error) {
				if err != nil {
					done(err)
					return
				}
				segment.isRestored, c.hasFoundPart = isCached, c.hasFoundPart || hasBucketPart
				c.segments.Add(number, segment)
				c.findArchivedTexts(step, done)
			}
			switch {
			case !isCached:
				var err error
				segment = &oldSegment{}
				c.env.Scheduler.RunJob(runloop.PoolArchive, func() {
					segment.texts, hasBucketPart, err = c.readParts(number)
					err = cmp.Or(err, c.compareMarker(c.markerID)) // markerID changes only between steps.
				}, func() { resumeSearch(err) })
				return
			case segment.texts[digest] != nil:
				decision.texts = append(decision.texts, segment.texts[digest])
			case !segment.isRestored:
				c.RestoreParts(number, segment.texts, resumeSearch)
				return
			case step.wasOldMember && c.expectsParts && !c.hasFoundPart && !c.hasMissedText:
				c.checkNeeded(decision.entry, decision.archived[0], func(isNeeded bool) {
					c.hasMissedText, decision.archived = isNeeded, decision.archived[1:]
					c.findArchivedTexts(step, done)
				})
				return
			}
		}
	}
	done(nil)
}
