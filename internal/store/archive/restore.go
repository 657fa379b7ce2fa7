package archive

import (
	"cmp"
	"errors"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// restoreBatchSize stripes are fetched at once, each with at most a few megabytes of evidence.
	restoreBatchSize  = 4
	maxRestoreBackoff = time.Minute
)

// restoration rebuilds this validator's object of one segment from the objects of the others.
// Every row is derived from content that was verified against a root in the sealed header or in an entry.
type restoration struct {
	*keeper
	segment *pb.Segment
	layout  layout
	rows    []byte
	done    func(error)
}

// restoreStep copies some rows into the object, and returns their total size.
type restoreStep func(*Reader) (uint64, error)

func (k *keeper) restoreObject(segment *pb.Segment, done func(error)) {
	if k.writeError != nil && k.config.Scheduler.GetElapsed() < k.restoreAt {
		done(k.writeError)
		return
	}
	Read(k.Service, func(r *Reader) (*pb.SegmentHeader, error) { return r.loadHeader(segment) }, func(header *pb.SegmentHeader, err error) {
		r := &restoration{keeper: k, segment: segment, done: done}
		if err == nil {
			r.layout, err = k.getLayout(segment)
		}
		if err != nil {
			done(err)
			return
		}
		r.rows = make([]byte, r.layout.getRowsSize(segment))
		steps := []restoreStep{r.makeUnitStep(segment.GetHeader()), r.makeUnitStep(header.GetFilters())}
		for _, stripe := range header.GetBlockStripes() {
			steps = append(steps, r.makeUnitStep(stripe.GetBlocks()))
		}
		for _, stripe := range header.GetEntryStripes() {
			steps = append(steps, r.makeEntryStep(stripe))
		}
		r.runSteps(steps, restoreBatchSize)
	})
}

func (r *restoration) copyRun(reader *Reader, source run) (*decodedRun, error) {
	decoded, err := reader.loadRun(source)
	if err == nil {
		copy(r.rows[source.offset:], decoded.row)
	}
	return decoded, err
}

func (r *restoration) makeUnitStep(extent *pb.Extent) restoreStep {
	return func(reader *Reader) (uint64, error) {
		_, err := r.copyRun(reader, makeUnitRun(r.segment, extent))
		return r.layout.getUnitRowSize(extent), err
	}
}

func (r *restoration) makeEntryStep(stripe *pb.EntryStripe) restoreStep {
	return func(reader *Reader) (uint64, error) {
		decoded, err := r.copyRun(reader, makeUnitRun(r.segment, stripe.GetEntries()))
		if err != nil {
			return 0, err
		}
		var content entryStripe
		if err := decodeEntryStripe(decoded.contents[0], &content); err != nil {
			return 0, err
		}
		evidence := r.layout.makeEvidenceRun(r.segment, stripe, &content, content.firstIndex, stripe.GetEndIndex())
		if len(evidence.encodings) > 0 {
			_, err = r.copyRun(reader, evidence)
		}
		return stripe.GetEntries().GetOffset() - stripe.GetEvidenceOffset() + uint64(len(decoded.row)), err
	}
}

// runSteps runs batchSize steps and then the others in batches, at the repair rate, and uploads the object.
func (r *restoration) runSteps(steps []restoreStep, batchSize int) {
	if len(steps) == 0 {
		r.runBucketWrite(func() error {
			return putReadable(r.config.Bucket, r.formatOwnKey(r.segment), r.layout.finishObject([][]byte{r.rows}, r.config.Log.ID, r.segment))
		}, r.finishUpload)
		return
	}
	batch, startedAt := steps[:min(len(steps), batchSize)], r.config.Scheduler.GetElapsed()
	Read(r.Service, func(reader *Reader) (totalSize uint64, firstErr error) {
		for _, step := range batch {
			size, err := step(reader)
			totalSize, firstErr = totalSize+size, cmp.Or(firstErr, err)
		}
		return totalSize, firstErr
	}, func(size uint64, err error) {
		if errors.Is(err, ErrUnavailable) && batchSize > 1 {
			// The peers' read quotas may be exhausted. A restart of the object would exhaust them again.
			r.config.Scheduler.RunAfter(readBurstTime, func() { r.runSteps(steps, 1) })
			return
		}
		if err != nil {
			r.done(err)
			return
		}
		nextAt := startedAt + getTransferTime(size*uint64(r.layout.GetDataShardCount()), r.config.RepairRate)
		r.config.Scheduler.RunAfter(max(nextAt-r.config.Scheduler.GetElapsed(), 0), func() { r.runSteps(steps[len(batch):], restoreBatchSize) })
	})
}

func (r *restoration) finishUpload(err error) {
	if err == nil {
		r.restoreBackoff = 0
	} else {
		r.restoreBackoff = min(max(2*r.restoreBackoff, retryDelay), maxRestoreBackoff)
	}
	r.restoreAt = r.config.Scheduler.GetElapsed() + r.restoreBackoff
	r.done(err)
}
