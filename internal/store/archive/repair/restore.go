package repair

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// restoreBatchSize stripes are fetched at once, each with at most a few megabytes of evidence.
	restoreBatchSize  = 4
	maxRestoreBackoff = time.Minute
	maxActiveRebuilds = 16
	// A span has at most maxSpanRowBytes from one peer and maxSpanBytes from all, unless it is a single step.
	maxSpanRowBytes = 1 << 20
	maxSpanBytes    = 16 << 20
)

var errUploadsFail = errors.New("the latest upload has failed")

// restorer starts restorations, unless their upload would probably fail.
type restorer struct {
	env *environment.Environment
	// readers use only objects, and repairReaders also the hot tiers.
	readers, repairReaders *read.Factory
	fetcher                *read.Fetcher
	throttle               *throttle
	areReadable            func(segments format.NumberRange) bool
	writer                 *environment.BucketWriter
	losses                 *LossDetector
	// After a failed upload, no object is rebuilt before restoreAt, unless another write has succeeded.
	restoreAt, restoreBackoff time.Duration
	// uploadError is the result of the latest upload, which belongs to segment uploadedNumber.
	uploadError    error
	uploadedNumber uint64
}

// clearObsoleteError clears the writer's error if that is of an object that needs no further upload,
// because the failed one stored it or retention has dropped it.
func (s *restorer) clearObsoleteError(missing format.NumberSet) {
	isNeeded := missing.Contains(s.uploadedNumber) || s.losses.zeroFilledSegments.Contains(s.uploadedNumber)
	if !isNeeded && errors.Is(s.writer.LastError, s.uploadError) {
		s.writer.LastError, s.uploadError = nil, nil
	}
}

// getMaxActiveCount allows one rebuild at a time while uploads fail, and none during their backoff.
func (s *restorer) getMaxActiveCount() int {
	switch {
	case s.writer.LastError == nil:
		return maxActiveRebuilds
	case s.env.Scheduler.GetElapsed() < s.restoreAt:
		return 0
	}
	return 1
}

// restoration builds this validator's object of one segment from the objects of the others, or from the hot tiers.
// Every row is derived from content that was verified against a root in the sealed header or in an entry.
type restoration struct {
	*restorer
	evidenceRows format.EvidenceRows
	segment      *pb.Segment
	layout       format.Layout
	rows         []byte
	done         func(error)
}

// runLoader is a read.Reader or a read.Span.
type runLoader interface {
	LoadRun(format.Run) (*format.DecodedRun, error)
}

// restoreStep restores byteRange of the object. copyRows runs in a job, and can be repeated.
type restoreStep struct {
	byteRange format.NumberRange
	copyRows  func(runLoader) error
}

func (s *restorer) RestoreObject(segment *pb.Segment, done func(error)) {
	layout, err := s.env.GetLayout(segment)
	if err != nil || s.getMaxActiveCount() == 0 {
		done(cmp.Or(err, errUploadsFail))
		return
	}
	read.Run(s.repairReaders, func(r *read.Reader) (*pb.SegmentHeader, error) { return r.LoadHeader(segment) }, func(header *pb.SegmentHeader, err error) {
		if err != nil {
			done(err)
			return
		}
		s.throttle.memory.acquireWeight(layout.GetRowsSize(segment), func(release func()) {
			r := &restoration{restorer: s, segment: segment, layout: layout, evidenceRows: format.EvidenceRows{}, rows: make([]byte, layout.GetRowsSize(segment))}
			r.done = func(err error) {
				release()
				done(err)
			}
			r.runSteps(r.listSteps(header))
		})
	})
}

// listSteps returns them in ascending order of offset.
func (r *restoration) listSteps(header *pb.SegmentHeader) []restoreStep {
	steps := append(r.makeRationaleSteps(header), r.makeUnitStep(r.segment.GetHeader()), r.makeUnitStep(header.GetFilters()))
	for _, stripe := range header.GetBlockStripes() {
		steps = append(steps, r.makeUnitStep(stripe.GetBlocks()))
	}
	for _, stripe := range header.GetEntryStripes() {
		steps = append(steps, r.makeEntryStep(stripe))
	}
	slices.SortFunc(steps, func(a, b restoreStep) int { return cmp.Compare(a.byteRange.First, b.byteRange.First) })
	return steps
}

func (r *restoration) copyRun(loader runLoader, source format.Run) (*format.DecodedRun, error) {
	decoded, err := loader.LoadRun(source)
	if err == nil {
		copy(r.rows[source.Offset:], decoded.Row)
	}
	return decoded, err
}

func (r *restoration) makeRunStep(source format.Run) restoreStep {
	return restoreStep{format.NumberRange{First: source.Offset, End: source.Offset + r.layout.GetRunSize(source)}, func(loader runLoader) error {
		_, err := r.copyRun(loader, source)
		return err
	}}
}

func (r *restoration) makeUnitStep(extent *pb.Extent) restoreStep {
	return r.makeRunStep(format.MakeUnitRun(r.segment, extent))
}

func (r *restoration) makeEntryStep(stripe *pb.EntryStripe) restoreStep {
	return restoreStep{format.NumberRange{First: stripe.GetEvidenceOffset(), End: r.layout.LocateUnitRow(stripe.GetEntries()).End}, func(loader runLoader) error {
		decoded, err := r.copyRun(loader, format.MakeUnitRun(r.segment, stripe.GetEntries()))
		if err != nil {
			return err
		}
		var content format.EntryStripe
		if err := format.DecodeEntryStripe(decoded.Contents[0], &content); err != nil {
			return err
		}
		r.evidenceRows.AddStripe(r.layout, content.Entries, stripe.GetEvidenceOffset())
		first := content.FirstIndex
		for end := first; end <= stripe.GetEndIndex(); end++ {
			if end < stripe.GetEndIndex() && !r.env.IsRedacted(content.Entries[end-content.FirstIndex]) {
				continue
			}
			if evidence := r.layout.MakeEvidenceRun(r.segment, stripe, &content, first, end); len(evidence.Encodings) > 0 {
				_, runErr := r.copyRun(loader, evidence)
				err = cmp.Or(err, runErr)
			}
			first = end + 1
		}
		return err
	}}
}

// runSteps fetches the first steps as one span, continues with the others, and then uploads the object.
func (r *restoration) runSteps(steps []restoreStep) {
	if len(steps) == 0 {
		r.uploadObject()
		return
	}
	byteRange, stepCount, rowCount := steps[0].byteRange, 1, uint64(r.layout.GetDataShardCount())
	for ; stepCount < len(steps) && steps[stepCount].byteRange.End-byteRange.First <= min(maxSpanRowBytes, maxSpanBytes/rowCount); stepCount++ {
		byteRange.End = steps[stepCount].byteRange.End
	}
	byteCount := (byteRange.End - byteRange.First) * rowCount
	r.throttle.admitSpan(byteCount, func(release func()) {
		startedAt := r.env.Scheduler.GetElapsed()
		r.fetcher.FetchSpan(r.segment, r.layout, byteRange, func(span *read.Span) {
			r.throttle.resizeWindow(byteCount, r.env.Scheduler.GetElapsed()-startedAt)
			r.decodeSpan(span, steps[:stepCount], func(remaining []restoreStep) {
				release()
				r.runFallback(remaining, func() { r.runSteps(steps[stepCount:]) })
			})
		})
	})
}

// decodeSpan takes a span, or nil. It passes done the steps from the first one that fails.
func (r *restoration) decodeSpan(span *read.Span, steps []restoreStep, done func(remaining []restoreStep)) {
	if span == nil || len(steps) == 0 {
		done(steps)
		return
	}
	var err error
	r.throttle.runDecoding(func() { err = steps[0].copyRows(span) }, func() {
		if err != nil {
			done(steps)
		} else {
			r.decodeSpan(span, steps[1:], done)
		}
	})
}

// runFallback fetches each run of steps by itself, which exposes liars, omits redacted bundles and can use the hot tiers.
// It calls next, or ends the restoration.
func (r *restoration) runFallback(steps []restoreStep, next func()) {
	if len(steps) == 0 {
		next()
		return
	}
	r.throttle.fallback.acquireWeight(1, func(release func()) {
		r.runBatches(steps, restoreBatchSize, func(err error) {
			if release(); err != nil {
				r.done(err)
			} else {
				next()
			}
		})
	})
}

// runBatches runs batchSize steps at once, and then the others.
func (r *restoration) runBatches(steps []restoreStep, batchSize int, done func(error)) {
	batch, readers := steps[:min(len(steps), batchSize)], r.readers
	if batchSize == 1 || !r.areReadable(format.MakeRangeOf(r.segment.GetNumber())) {
		readers = r.repairReaders
	}
	read.Run(readers, func(reader *read.Reader) (_ struct{}, firstErr error) {
		for _, step := range batch {
			firstErr = cmp.Or(firstErr, step.copyRows(reader))
		}
		return struct{}{}, firstErr
	}, func(_ struct{}, err error) {
		switch {
		case errors.Is(err, read.ErrUnavailable) && batchSize > 1:
			// The peers' read quotas may be exhausted. A restart of the object would exhaust them again.
			r.env.Scheduler.RunAfter(readquota.BurstTime, func() { r.runBatches(steps, 1, done) })
		case err != nil || len(batch) == len(steps):
			done(err)
		default:
			r.runBatches(steps[len(batch):], restoreBatchSize, done)
		}
	})
}

func (r *restoration) uploadObject() {
	lostRows := r.losses.SelectLostRows(r.evidenceRows)
	r.writer.RunWrite(func() error {
		object := r.layout.FinishObject([][]byte{r.rows}, r.env.Log.ID, r.segment)
		return r.env.PutRebuiltObject(r.segment, object, r.evidenceRows, lostRows)
	}, func(err error) {
		r.uploadError, r.uploadedNumber = err, r.segment.GetNumber()
		if now := r.env.Scheduler.GetElapsed(); err == nil {
			r.restoreAt, r.restoreBackoff = now, 0
		} else if now >= r.restoreAt { // Concurrent failures count once.
			r.restoreBackoff = min(max(2*r.restoreBackoff, environment.RetryDelay), maxRestoreBackoff)
			r.restoreAt = now + r.restoreBackoff
		}
		r.done(err)
	})
}

// makeRationaleSteps returns a step for each stripe, and for about MaxEvidenceRunBytes of the header's own bundles.
func (r *restoration) makeRationaleSteps(header *pb.SegmentHeader) (steps []restoreStep) {
	for rows := r.layout.ListRationaleRuns(r.segment, header.GetRationaleOffset(), header.GetRationaleBundles()); len(rows) > 0; {
		count := 1
		for count < len(rows) && rows[count].Offset-rows[0].Offset < format.MaxEvidenceRunBytes {
			count++
		}
		steps, rows = append(steps, r.makeRunStep(r.joinRationaleRows(rows[:count]))), rows[count:]
	}
	for _, stripe := range header.GetRationaleStripes() {
		steps = append(steps, r.makeRationaleStripeStep(stripe))
	}
	return steps
}

func (r *restoration) makeRationaleStripeStep(stripe *pb.RationaleStripe) restoreStep {
	byteRange := format.NumberRange{First: stripe.GetShardsOffset(), End: r.layout.LocateUnitRow(stripe.GetBundles()).End}
	return restoreStep{byteRange, func(loader runLoader) error {
		decoded, err := r.copyRun(loader, format.MakeUnitRun(r.segment, stripe.GetBundles()))
		if err != nil {
			return err
		}
		var list pb.RationaleBundleList
		if err := format.UnpackMessage(decoded.Contents[0], &list); err != nil {
			return err
		}
		_, err = r.copyRun(loader, r.joinRationaleRows(r.layout.ListRationaleRuns(r.segment, byteRange.First, list.GetBundles())))
		return err
	}}
}

// joinRationaleRows returns one run for consecutive rows, and adds them to evidenceRows.
func (r *restoration) joinRationaleRows(rows []format.Run) format.Run {
	joined := format.Run{Segment: r.segment, Offset: rows[0].Offset}
	for _, row := range rows {
		joined.Encodings, joined.Bundles = append(joined.Encodings, row.Encodings...), append(joined.Bundles, row.Bundles...)
		r.evidenceRows[row.Offset] = format.EvidenceRow{ShardRoot: string(row.Encodings[0].GetShardRoot()), Size: r.layout.GetRunSize(row)}
	}
	return joined
}
