// Package seal builds segments from local data, and uploads this validator's objects and anchors.
package seal

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// sealedReadTimeout bounds the retries for the record or the header of a sealed segment. If it is lost, the later segments must still be sealed.
	sealedReadTimeout = time.Minute
	// lagSampleCount calls of Advance pass before the builder reads what was finalized, so that late shards can arrive.
	lagSampleCount = 8
	// The backlog of samples that accrues while a segment awaits its seal shrinks by 1/catchUpDivisor and one sample per call,
	// because all validators resume at the same block. Above maxBacklogSamples the builder runs at full speed.
	catchUpDivisor    = 16
	maxBacklogSamples = 32
	// uploadStaggerRate, in bytes per second, spreads the uploads of one segment by all validators over time.
	uploadStaggerRate = 400 << 20
	maxUploadDelay    = 3 * time.Second
	// maxShardRepairs is the number of missing shards above which rebuilding a whole sealed object is cheaper.
	maxShardRepairs = 1024
)

// LossDetector decides which bundles can never be restored, so that the rest of their segment can be sealed.
type LossDetector interface {
	ConfirmLoss(row format.Run, done func(isLost bool))
	SelectLostRows(rows format.EvidenceRows) format.EvidenceRows
}

// Sealer builds one segment after another from local data, uploads this validator's object and offers the
// acknowledgement. A segment that a quorum has sealed first is built all the same, or left to the reconciler.
//
// Invariants:
//
//  1. isBusy is set from the start of a step to its end, so steps never overlap, and a job has builder to itself.
//  2. A step starts only if all segments before NextNumber are sealed.
//  3. Each segment that the Sealer has passed was uploaded with the sealed header root, was given to requestRestore, or has expired.
//  4. GetAcknowledgement offers a segment only after the upload of its object and of an anchor whose certificate covers it.
//
// States:
//
//	State     First matching condition  Step                                   Next state
//	idle      builder == nil            startSegment                           building
//	uploaded  IsUploaded                awaitSeal                              idle, at the next segment
//	finished  object != nil             uploadObject                           uploaded
//	complete  builder.IsComplete        finishSegment                          finished
//	building  otherwise                 loadSealedRationales or extendSegment  complete
//
// A failed step is repeated. If local data does not suffice for a sealed segment, or its header stays unreadable, leaveSegments instead returns to idle at a later one.
type Sealer struct {
	env     *environment.Environment
	readers *read.Factory
	writer  *environment.BucketWriter
	losses  LossDetector
	// requestRestore takes the sealed segments that local data does not suffice for.
	requestRestore func(format.NumberRange)
	OnUpload       func()

	NextNumber uint64
	// Archived is the history before segment NextNumber, once that is known.
	Archived storage.Position
	// samples holds the finalized positions at the latest calls of SealFinalized.
	samples []storage.Position
	// certificate is the latest that the replica serves.
	certificate *pb.QuorumCertificate
	// UnsealedRationales belongs to the same ledger as the catalog.
	UnsealedRationales format.RationaleList
	isBusy             bool
	// skipCount doubles with each consecutive segment that cannot be built, so that an empty disk skips history quickly.
	skipCount uint64
	// isSkipping is set from a segment that was left until the next upload. Peers need not keep the shards of sealed
	// segments, so meanwhile none is repaired: each attempt could take the whole timeout of a pull.
	isSkipping bool

	builder     *Builder
	repairCount int
	Failure     environment.FailureTracker
	// object is finished and awaits its upload; IsUploaded then replaces it.
	object     []byte
	IsUploaded bool
}

// NewSealer starts at segment nextNumber. requestRestore takes the sealed segments that local data does not suffice for.
func NewSealer(readers *read.Factory, writer *environment.BucketWriter, losses LossDetector, requestRestore func(format.NumberRange), nextNumber uint64) *Sealer {
	return &Sealer{
		env: readers.Env, readers: readers, writer: writer, losses: losses, requestRestore: requestRestore,
		NextNumber: nextNumber, skipCount: 1, OnUpload: func() {}, UnsealedRationales: format.RationaleList{EndHeight: format.AllHeights},
	}
}

func (s *Sealer) GetAcknowledgement() *pb.Segment {
	if s.IsUploaded && s.NextNumber == s.env.GetCatalog().GetSealedCount() {
		return s.builder.Segment
	}
	return nil
}

func (s *Sealer) GetFirstUnstored() uint64 {
	if s.IsUploaded {
		return s.NextNumber + 1
	}
	return s.NextNumber
}

func (s *Sealer) isSealed() bool { return s.NextNumber < s.env.GetCatalog().GetSealedCount() }

func (s *Sealer) SealFinalized(finalized storage.Position, certificate *pb.QuorumCertificate) {
	s.samples, s.certificate = append(s.samples, finalized), certificate
	backlogCount := max(len(s.samples)-lagSampleCount, 0)
	droppedCount := max(backlogCount-maxBacklogSamples, 0)
	if !s.isBusy && !s.IsUploaded {
		droppedCount = min(backlogCount, 2+backlogCount/catchUpDivisor)
	}
	s.samples = s.samples[droppedCount:]
	s.RunStep()
}

func (s *Sealer) RunStep() {
	if s.isBusy || s.NextNumber > s.env.GetCatalog().GetSealedCount() {
		return
	}
	s.isBusy = true
	switch {
	case s.builder == nil:
		s.startSegment()
	case s.IsUploaded:
		s.awaitSeal()
	case s.object != nil:
		s.uploadObject()
	case s.builder.IsComplete:
		s.finishSegment()
	case s.isSealed() && s.builder.Rationales.EndHeight != format.AllHeights:
		s.loadSealedRationales()
	default:
		s.extendSegment()
	}
}

func (s *Sealer) resumeAfter(delay time.Duration) {
	s.env.Scheduler.RunAfter(delay, func() {
		s.isBusy = false
		s.RunStep()
	})
}

func (s *Sealer) retryStep(cause error) {
	wasReported := s.Failure.DescribeLasting() != ""
	if s.Failure.RecordResult(s.env.Scheduler.GetElapsed(), cause); !wasReported && s.Failure.DescribeLasting() != "" {
		s.env.Logger.Warn("the next segment cannot be built", "segment", s.NextNumber, "error", cause)
	}
	s.resumeAfter(environment.RetryDelay)
}

func (s *Sealer) startSegment() {
	start := func(b *Builder) {
		b.Rationales = format.RationaleList{} // The ledger or the sealed header supplies them.
		s.builder, s.Archived, s.repairCount = b, storage.Position{Index: b.Segment.GetFirstIndex(), Height: b.Segment.GetFirstHeight()}, 0
		s.resumeAfter(0)
	}
	catalog := s.env.GetCatalog()
	firstNumber, _ := catalog.GetFirstRetained()
	if s.NextNumber = max(s.NextNumber, firstNumber); !s.isSealed() {
		start(NewBuilder(s.env, s.NextNumber, catalog.GetEnd(), catalog.GetLast().GetEndTimeMs()))
		return
	}
	s.readSealedRecord(func(sealed *pb.Segment) { start(NewSealedBuilder(s.env, sealed)) })
}

func (s *Sealer) readSealedRecord(next func(*pb.Segment)) {
	number := s.NextNumber
	readSealed(s, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(number) }, next)
}

// readSealed passes the result of operation to next, or ends the step.
func readSealed[T any](s *Sealer, operation func(*read.Reader) (T, error), next func(T)) {
	read.Run(s.readers, operation, func(result T, err error) {
		switch {
		case errors.Is(err, format.ErrPruned):
			s.leaveSegments(1)
		case err != nil && s.isSealed() && s.Failure.GetDuration() >= sealedReadTimeout:
			s.handleBuildFailure(err)
		case err != nil:
			s.retryStep(err)
		default:
			s.Failure = environment.FailureTracker{}
			next(result)
		}
	})
}

// loadSealedRationales completes the builder's list, because the ledger drops the bundles of a segment at its seal.
func (s *Sealer) loadSealedRationales() {
	number, known := s.NextNumber, s.builder.Rationales
	readSealed(s, func(r *read.Reader) ([]*pb.RationaleBundle, error) {
		sealed, err := r.FindSegmentByNumber(number)
		if err != nil || len(known.SelectHeights(sealed.GetFirstHeight(), sealed.GetEndHeight())) == int(sealed.GetRationaleBundleCount()) {
			return known.Bundles, err
		}
		return r.ListRationaleBundles(sealed)
	}, func(bundles []*pb.RationaleBundle) {
		s.builder.Rationales = format.RationaleList{Bundles: bundles, EndHeight: format.AllHeights}
		s.resumeAfter(0)
	})
}

func (s *Sealer) extendSegment() {
	if !s.isSealed() {
		s.builder.Rationales = s.UnsealedRationales
	}
	builder, limit := s.builder, s.samples[0]
	var hasMore bool
	var err error
	s.env.Scheduler.RunJob(runloop.PoolDisk, func() { hasMore, err = builder.AddItems(limit) }, func() {
		if err == nil {
			s.Failure = environment.FailureTracker{}
		}
		missing, lacksShards := errors.AsType[*missingShardsError](err)
		switch {
		case lacksShards && (!s.isSealed() || s.prefersShardRepair()):
			s.repairShards(missing.bundles)
		case err != nil:
			s.handleBuildFailure(err)
		case hasMore:
			s.resumeAfter(environment.StepPause)
		default:
			s.isBusy = false
		}
	})
}

// prefersShardRepair applies to a sealed segment. Its rebuild from the others' objects adds nothing to the hot window.
func (s *Sealer) prefersShardRepair() bool {
	return s.repairCount < maxShardRepairs && !s.isSkipping && !s.env.Store.GetWindowUsage().IsFull
}

func (s *Sealer) repairShards(bundles []format.ArchivedBundle) {
	s.repairCount += len(bundles)
	outstandingCount := len(bundles)
	var lastErr error
	for _, missing := range bundles {
		s.repairShard(missing, func(err error) {
			if err != nil {
				lastErr = err
			}
			if outstandingCount--; outstandingCount > 0 {
				return
			}
			if lastErr == nil {
				s.Failure = environment.FailureTracker{}
				s.resumeAfter(environment.StepPause)
			} else {
				s.handleBuildFailure(lastErr)
			}
		})
	}
}

// repairShard gives up a bundle whose loss is confirmed, because it would otherwise stop sealing for good.
func (s *Sealer) repairShard(missing format.ArchivedBundle, done func(error)) {
	s.env.RepairBundleShard(missing, func(err error) {
		if err == nil || s.isSealed() {
			done(err)
			return
		}
		row := format.Run{Segment: s.builder.Segment, Encodings: []*pb.Encoding{missing.GetEncoding()}, Bundles: []format.ArchivedBundle{missing}}
		s.losses.ConfirmLoss(row, func(isLost bool) {
			if isLost {
				s.builder.lostRoots[string(missing.GetEncoding().GetShardRoot())], err = true, nil
			}
			done(err)
		})
	})
}

// handleBuildFailure waits for the repair of local data, unless the segment can be rebuilt from other validators' objects.
func (s *Sealer) handleBuildFailure(cause error) {
	if !s.isSealed() {
		s.retryStep(cause)
		return
	}
	s.env.Logger.Debug("local data does not suffice for a sealed segment", "segment", s.NextNumber, "error", cause)
	s.leaveSegments(min(s.skipCount, s.env.GetCatalog().GetSealedCount()-s.NextNumber))
	s.skipCount = min(2*s.skipCount, s.NextNumber)
}

// leaveSegments hands count segments to the reconciler and goes on after them.
func (s *Sealer) leaveSegments(count uint64) {
	s.requestRestore(format.NumberRange{First: s.NextNumber, End: s.NextNumber + count})
	s.isSkipping = true
	s.moveTo(s.NextNumber + count)
}

func (s *Sealer) moveTo(number uint64) {
	s.NextNumber, s.builder, s.object, s.IsUploaded = number, nil, nil, false
	s.Failure = environment.FailureTracker{}
	s.resumeAfter(0)
}

func (s *Sealer) finishSegment() {
	builder, number := s.builder, s.NextNumber
	readSealed(s, func(r *read.Reader) ([]*pb.Segment, error) {
		if r.Catalog.GetSealedCount() == number {
			return r.Catalog.ListChildren(s.env.Log.GetRetentionMarginMs()), nil
		}
		sealed, err := r.FindSegmentByNumber(number)
		if err != nil || sealed.GetSubtreeFirstNumber() == number {
			return nil, err
		}
		header, err := r.LoadHeader(sealed)
		return header.GetChildren(), err
	}, func(children []*pb.Segment) {
		var object []byte
		s.env.Scheduler.RunAfter(s.getUploadDelay(), func() {
			s.env.Scheduler.RunJob(runloop.PoolDisk, func() {
				object = builder.Finish(children)
				StoreHeaderInputs(s.env, builder.Segment, children, builder.ListRationaleBundles())
			}, func() {
				s.object = object
				s.resumeAfter(0)
			})
		})
	})
}

// getUploadDelay rotates with the segment, so that the same validators are not always too late for the quorum.
func (s *Sealer) getUploadDelay() time.Duration {
	if s.isSealed() {
		return 0
	}
	validatorCount := uint64(s.env.Log.Committee.GetSize())
	period := min(time.Duration(s.builder.rowBytes*validatorCount)*time.Second/uploadStaggerRate, maxUploadDelay)
	return period * time.Duration((uint64(s.env.Self)+s.NextNumber)%validatorCount) / time.Duration(validatorCount)
}

func (s *Sealer) uploadObject() {
	segment, object, rows, certificate := s.builder.Segment, s.object, s.builder.evidenceRows, s.certificate
	catalog := s.env.GetCatalog()
	needsAnchor := catalog.GetSealedCount() == segment.GetNumber()
	if needsAnchor && format.GetCertifiedSize(certificate) < segment.GetEndIndex() {
		s.isBusy = false
		return
	}
	lostRows := s.losses.SelectLostRows(rows)
	s.writer.RunWrite(func() error {
		if needsAnchor {
			if err := PutAnchor(s.env, append(slices.Clip(catalog), segment), certificate); err != nil {
				return err
			}
		}
		return s.env.PutObject(segment, object, rows, lostRows)
	}, func(err error) {
		if err != nil {
			s.resumeAfter(s.writer.Backoff)
			return
		}
		s.object, s.IsUploaded, s.skipCount, s.isSkipping = nil, true, 1, false
		s.OnUpload()
		s.resumeAfter(0)
	})
}

func (s *Sealer) awaitSeal() {
	if !s.isSealed() {
		s.isBusy = false
		return
	}
	s.readSealedRecord(func(sealed *pb.Segment) {
		if bytes.Equal(format.GetHeaderRoot(sealed), format.GetHeaderRoot(s.builder.Segment)) {
			s.moveTo(s.NextNumber + 1)
			return
		}
		s.env.Logger.Error("the sealed segment differs from this validator's build, and will be restored from peers", "segment", s.NextNumber)
		s.leaveSegments(1)
	})
}
