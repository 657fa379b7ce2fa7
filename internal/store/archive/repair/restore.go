package repair

import (
	"cmp"
	"errors"
	"maps"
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
	// maxLaneCount helpers work on one segment. Each reads its header, so more would cost more requests.
	maxLaneCount = 8
)

var errUploadsFail = errors.New("the latest upload has failed")

// restorer starts restorations, unless their upload would probably fail.
type restorer struct {
	env *environment.Environment
	// readers use only objects, and repairReaders also the hot tiers.
	readers, repairReaders *read.Factory
	helpers                *helperPool
	throttle               *throttle
	availability           *shardAvailability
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

// restoration builds this validator's object of one segment. Its parts come from helpers, or else from single runs of
// the other objects or the hot tiers.
//
// Invariant: each row has a proof for, or was derived from content with, a root in the sealed header or in a unit that
// the header commits to. So a helper can cost time, but cannot alter the object.
type restoration struct {
	*restorer
	segment *pb.Segment
	layout  format.Layout
	parts   []objectPart
	// results has the rows of each finished part.
	results []*partRows
	// Each lane takes the part at nextPosition until none remains or err is set.
	nextPosition, laneCount int
	err                     error
	done                    func(error)
}

func (s *restorer) RestoreObject(segment *pb.Segment, done func(error)) {
	layout, err := s.env.GetLayout(segment)
	if err != nil || s.getMaxActiveCount() == 0 {
		done(cmp.Or(err, errUploadsFail))
		return
	}
	read.Run(s.repairReaders, func(reader *read.Reader) ([]objectPart, error) {
		return loadParts(reader, segment, layout)
	}, func(parts []objectPart, err error) {
		if err != nil {
			done(err)
			return
		}
		s.throttle.memory.acquireWeight(layout.GetRowsSize(segment), func(release func()) {
			r := &restoration{
				restorer: s, segment: segment, layout: layout, parts: parts, results: make([]*partRows, len(parts)),
				laneCount: min(len(parts), maxLaneCount),
			}
			r.done = func(err error) {
				release()
				r.results = nil // The timers of the requests must not keep them alive.
				done(err)
			}
			for range r.laneCount {
				r.continueLane(noHelper)
			}
		})
	})
}

// continueLane prefers the helper of its previous part, which has the header in its cache.
func (r *restoration) continueLane(previousHelper int) {
	if r.err != nil || r.nextPosition == len(r.parts) {
		if r.laneCount--; r.laneCount == 0 {
			r.uploadObject()
		}
		return
	}
	position, part := r.nextPosition, r.parts[r.nextPosition]
	r.nextPosition++
	r.requestPart(part, previousHelper, func(rows *partRows, helper int) {
		if rows != nil {
			r.results[position] = rows
			r.continueLane(helper)
			return
		}
		r.runFallback(part, func(rows *partRows, err error) {
			r.results[position], r.err = rows, cmp.Or(r.err, err)
			r.continueLane(noHelper)
		})
	})
}

// requestPart passes done nil unless a helper returns rows with valid proofs.
func (r *restoration) requestPart(part objectPart, preferredHelper int, done func(rows *partRows, helper int)) {
	number, root, size := r.segment.GetNumber(), format.GetHeaderRoot(r.segment), part.getSize()
	if r.env.IsWithheld(&pb.SegmentReadRequest{
		Number: number, HeaderRoot: root, Offset: part.byteRange.First, Length: size,
	}) {
		done(nil, noHelper)
		return
	}
	request := &partRequest{
		message: &pb.SegmentReadRequest{
			Number: number, HeaderRoot: root, RebuiltPart: part.byteRange.Encode(), IsRepair: true,
		},
		preferredHelper: preferredHelper, done: done,
		verify: func(data []byte, report func(*partRows, error)) {
			rows := newPartRows(r.env, r.segment, r.layout, part)
			var err error
			r.throttle.runDecoding(func() { err = verifyPart(rows, part, data) }, func() { report(rows, err) })
		},
	}
	if holders := r.availability.listOtherHolders(number); len(holders) >= r.layout.GetDataShardCount() {
		request.peers = holders
	}
	r.throttle.admitTransfer(size+part.listingBytes, func() { r.helpers.askNextHelper(request) })
}

// runFallback fetches each run of part by itself, which exposes liars, omits redacted bundles and can use the hot
// tiers.
func (r *restoration) runFallback(part objectPart, done func(*partRows, error)) {
	r.throttle.fallback.acquireWeight(1, func(release func()) {
		rows := newPartRows(r.env, r.segment, r.layout, part)
		finish := func(err error) {
			release()
			done(rows, err)
		}
		if r.err != nil {
			r.env.Scheduler.RunAfter(0, func() { finish(r.err) })
		} else {
			r.runBatches(rows, part.steps, restoreBatchSize, finish)
		}
	})
}

// runBatches runs batchSize steps at once, and then the others.
func (r *restoration) runBatches(rows *partRows, steps []restoreStep, batchSize int, done func(error)) {
	batch, readers := steps[:min(len(steps), batchSize)], r.readers
	if batchSize == 1 || !r.availability.AreReadable(format.MakeRangeOf(r.segment.GetNumber())) {
		readers = r.repairReaders
	}
	read.Run(readers, func(reader *read.Reader) (_ struct{}, firstErr error) {
		rows.loadRun = func(run format.Run, _ bool) (*format.DecodedRun, error) { return reader.LoadRun(run) }
		for _, step := range batch {
			firstErr = cmp.Or(firstErr, step.copyRows(rows))
		}
		rows.loadRun = nil // The reader has the contents of the runs.
		return struct{}{}, firstErr
	}, func(_ struct{}, err error) {
		switch {
		case errors.Is(err, read.ErrUnavailable) && batchSize > 1:
			// The peers' read quotas may be exhausted. A restart of the object would exhaust them again.
			r.env.Scheduler.RunAfter(readquota.BurstTime, func() { r.runBatches(rows, steps, 1, done) })
		case err != nil || len(batch) == len(steps):
			done(err)
		default:
			r.runBatches(rows, steps[len(batch):], restoreBatchSize, done)
		}
	})
}

func (r *restoration) uploadObject() {
	if r.err != nil {
		r.done(r.err)
		return
	}
	results, lostRows := r.results, format.EvidenceRows{}
	for _, result := range results {
		maps.Copy(lostRows, r.losses.SelectLostRows(result.evidenceRows))
	}
	r.writer.RunWrite(func() error {
		var rows [][]byte
		evidenceRows := format.EvidenceRows{}
		for _, result := range results {
			rows, result.data = append(rows, result.data), nil
			maps.Copy(evidenceRows, result.evidenceRows)
		}
		object := r.layout.FinishObject(rows, r.env.Log.ID, r.segment)
		return r.env.PutRebuiltObject(r.segment, object, evidenceRows, lostRows)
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
