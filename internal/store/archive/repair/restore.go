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
)

var errUploadsFail = errors.New("the latest upload has failed")

// restorer starts restorations, unless their upload would probably fail.
type restorer struct {
	env *environment.Environment
	// readers use only objects, and repairReaders also the hot tiers.
	readers, repairReaders *read.Factory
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
func (s *restorer) clearObsoleteError(unverified format.NumberSet) {
	isNeeded := unverified.Contains(s.uploadedNumber) || slices.Contains(s.losses.zeroFilledSegments, s.uploadedNumber)
	if !isNeeded && errors.Is(s.writer.LastError, s.uploadError) {
		s.writer.LastError, s.uploadError = nil, nil
	}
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

// restoreStep copies some rows into the object, and returns their total size.
type restoreStep func(*read.Reader) (uint64, error)

func (s *restorer) RestoreObject(segment *pb.Segment, done func(error)) {
	if s.writer.LastError != nil && s.env.Scheduler.GetElapsed() < s.restoreAt {
		done(errUploadsFail)
		return
	}
	read.Run(s.repairReaders, func(r *read.Reader) (*pb.SegmentHeader, error) { return r.LoadHeader(segment) }, func(header *pb.SegmentHeader, err error) {
		r := &restoration{restorer: s, segment: segment, evidenceRows: format.EvidenceRows{}, done: done}
		if err == nil {
			r.layout, err = s.env.GetLayout(segment)
		}
		if err != nil {
			done(err)
			return
		}
		r.rows = make([]byte, r.layout.GetRowsSize(segment))
		steps := []restoreStep{r.makeUnitStep(segment.GetHeader()), r.makeUnitStep(header.GetFilters())}
		for _, stripe := range header.GetBlockStripes() {
			steps = append(steps, r.makeUnitStep(stripe.GetBlocks()))
		}
		for _, stripe := range header.GetEntryStripes() {
			steps = append(steps, r.makeEntryStep(stripe))
		}
		r.runSteps(append(steps, r.makeRationaleSteps(header)...), restoreBatchSize)
	})
}

func (r *restoration) copyRun(reader *read.Reader, source format.Run) (*format.DecodedRun, error) {
	decoded, err := reader.LoadRun(source)
	if err == nil {
		copy(r.rows[source.Offset:], decoded.Row)
	}
	return decoded, err
}

func (r *restoration) makeUnitStep(extent *pb.Extent) restoreStep {
	return func(reader *read.Reader) (uint64, error) {
		_, err := r.copyRun(reader, format.MakeUnitRun(r.segment, extent))
		return r.layout.GetUnitRowSize(extent), err
	}
}

func (r *restoration) makeEntryStep(stripe *pb.EntryStripe) restoreStep {
	return func(reader *read.Reader) (uint64, error) {
		decoded, err := r.copyRun(reader, format.MakeUnitRun(r.segment, stripe.GetEntries()))
		if err != nil {
			return 0, err
		}
		var content format.EntryStripe
		if err := format.DecodeEntryStripe(decoded.Contents[0], &content); err != nil {
			return 0, err
		}
		r.evidenceRows.AddStripe(r.layout, content.Entries, stripe.GetEvidenceOffset())
		first := content.FirstIndex
		for end := first; end <= stripe.GetEndIndex(); end++ {
			if end < stripe.GetEndIndex() && !r.env.IsRedacted(content.Entries[end-content.FirstIndex]) {
				continue
			}
			if evidence := r.layout.MakeEvidenceRun(r.segment, stripe, &content, first, end); len(evidence.Encodings) > 0 {
				_, runErr := r.copyRun(reader, evidence)
				err = cmp.Or(err, runErr)
			}
			first = end + 1
		}
		return stripe.GetEntries().GetOffset() - stripe.GetEvidenceOffset() + uint64(len(decoded.Row)), err
	}
}

// runSteps runs batchSize steps and then the others in batches, at the repair rate, and uploads the object.
func (r *restoration) runSteps(steps []restoreStep, batchSize int) {
	if len(steps) == 0 {
		r.uploadObject()
		return
	}
	batch, startedAt := steps[:min(len(steps), batchSize)], r.env.Scheduler.GetElapsed()
	readers, number := r.readers, r.segment.GetNumber()
	if batchSize == 1 || !r.areReadable(format.NumberRange{First: number, End: number + 1}) {
		readers = r.repairReaders
	}
	read.Run(readers, func(reader *read.Reader) (totalSize uint64, firstErr error) {
		for _, step := range batch {
			size, err := step(reader)
			totalSize, firstErr = totalSize+size, cmp.Or(firstErr, err)
		}
		return totalSize, firstErr
	}, func(size uint64, err error) {
		if errors.Is(err, read.ErrUnavailable) && batchSize > 1 {
			// The peers' read quotas may be exhausted. A restart of the object would exhaust them again.
			r.env.Scheduler.RunAfter(readquota.BurstTime, func() { r.runSteps(steps, 1) })
			return
		}
		if err != nil {
			r.done(err)
			return
		}
		nextAt := startedAt + environment.GetTransferTime(size*uint64(r.layout.GetDataShardCount()), r.env.RepairRate)
		r.env.Scheduler.RunAfter(max(nextAt-r.env.Scheduler.GetElapsed(), 0), func() { r.runSteps(steps[len(batch):], restoreBatchSize) })
	})
}

func (r *restoration) uploadObject() {
	lostRows := r.losses.SelectLostRows(r.evidenceRows)
	r.writer.RunWrite(func() error {
		return r.env.PutObject(r.segment, r.layout.FinishObject([][]byte{r.rows}, r.env.Log.ID, r.segment), r.evidenceRows, lostRows)
	}, func(err error) {
		if r.uploadError, r.uploadedNumber = err, r.segment.GetNumber(); err == nil {
			r.restoreBackoff = 0
		} else {
			r.restoreBackoff = min(max(2*r.restoreBackoff, environment.RetryDelay), maxRestoreBackoff)
		}
		r.restoreAt = r.env.Scheduler.GetElapsed() + r.restoreBackoff
		r.done(err)
	})
}

// makeRationaleSteps joins the rows of consecutive bundles into runs of about MaxEvidenceRunBytes.
func (r *restoration) makeRationaleSteps(header *pb.SegmentHeader) (steps []restoreStep) {
	for rows := r.layout.ListRationaleRuns(r.segment, header); len(rows) > 0; {
		joined := format.Run{Segment: r.segment, Offset: rows[0].Offset}
		for ; len(rows) > 0 && rows[0].Offset-joined.Offset < format.MaxEvidenceRunBytes; rows = rows[1:] {
			joined.Encodings, joined.Bundles = append(joined.Encodings, rows[0].Encodings...), append(joined.Bundles, rows[0].Bundles...)
			r.evidenceRows[rows[0].Offset] = format.EvidenceRow{ShardRoot: string(rows[0].Encodings[0].GetShardRoot()), Size: r.layout.GetRunSize(rows[0])}
		}
		steps = append(steps, func(reader *read.Reader) (uint64, error) {
			_, err := r.copyRun(reader, joined)
			return r.layout.GetRunSize(joined), err
		})
	}
	return steps
}
