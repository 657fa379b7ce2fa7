package archive

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// lagSampleCount calls of Advance pass before the builder reads what was finalized, so that late shards can arrive.
	lagSampleCount = 8
	// The backlog of samples that accrues while a segment awaits its seal shrinks by 1/catchUpDivisor and one sample per call,
	// because all validators resume at the same block. Above maxBacklogSamples the builder runs at full speed.
	catchUpDivisor    = 16
	maxBacklogSamples = 32
	// stepPause keeps a builder that is behind from occupying a core.
	stepPause = time.Millisecond
	// uploadStaggerRate, in bytes per second, spreads the uploads of one segment by all validators over time.
	uploadStaggerRate = 400 << 20
	maxUploadDelay    = 3 * time.Second
	// maxShardRepairs is the number of missing shards above which rebuilding a whole sealed object is cheaper.
	maxShardRepairs = 1024
)

// sealer builds one segment after another from local data, uploads this validator's object and offers the
// acknowledgement. A segment that a quorum has sealed first is built all the same, or left to the reconciler.
type sealer struct {
	env     *environment
	readers *readerFactory
	writer  *bucketWriter
	losses  *lossDetector
	// requestRestore takes the sealed segments that local data does not suffice for.
	requestRestore func(numberRange)
	onUpload       func()

	nextNumber uint64
	// archived is the history before segment nextNumber, once that is known.
	archived storage.Position
	// samples holds the finalized positions at the latest calls of sealFinalized.
	samples []storage.Position
	// certificate is the latest that the replica serves.
	certificate *pb.QuorumCertificate
	// unsealedRationales belongs to the same ledger as the catalog.
	unsealedRationales rationaleList
	isBusy             bool
	// skipCount doubles with each consecutive segment that cannot be built, so that an empty disk skips history quickly.
	skipCount uint64
	// isSkipping is set from a segment that was left until the next upload. Peers need not keep the shards of sealed
	// segments, so meanwhile none is repaired: each attempt could take the whole timeout of a pull.
	isSkipping bool

	builder     *builder
	repairCount int
	failure     failureTracker
	// object is finished and awaits its upload; isUploaded then replaces it.
	object     []byte
	isUploaded bool
}

func (s *sealer) getAcknowledgement() *pb.Segment {
	if s.isUploaded && s.nextNumber == s.env.getCatalog().getSealedCount() {
		return s.builder.segment
	}
	return nil
}

func (s *sealer) getFirstUnstored() uint64 {
	if s.isUploaded {
		return s.nextNumber + 1
	}
	return s.nextNumber
}

func (s *sealer) isSealed() bool { return s.nextNumber < s.env.getCatalog().getSealedCount() }

func (s *sealer) sealFinalized(state State) {
	s.samples, s.certificate = append(s.samples, state.Finalized), state.Certificate
	backlogCount := max(len(s.samples)-lagSampleCount, 0)
	droppedCount := max(backlogCount-maxBacklogSamples, 0)
	if !s.isBusy && !s.isUploaded {
		droppedCount = min(backlogCount, 2+backlogCount/catchUpDivisor)
	}
	s.samples = s.samples[droppedCount:]
	s.runStep()
}

func (s *sealer) runStep() {
	if s.isBusy || s.nextNumber > s.env.getCatalog().getSealedCount() {
		return
	}
	s.isBusy = true
	switch {
	case s.builder == nil:
		s.startSegment()
	case s.isUploaded:
		s.awaitSeal()
	case s.object != nil:
		s.uploadObject()
	case s.builder.isComplete:
		s.finishSegment()
	case s.isSealed() && s.builder.rationales.endHeight != allHeights:
		s.loadSealedRationales()
	default:
		s.extendSegment()
	}
}

func (s *sealer) resumeAfter(delay time.Duration) {
	s.env.Scheduler.RunAfter(delay, func() {
		s.isBusy = false
		s.runStep()
	})
}

func (s *sealer) retryStep(cause error) {
	wasReported := s.failure.describeLasting() != ""
	if s.failure.recordResult(s.env.Scheduler.GetElapsed(), cause); !wasReported && s.failure.describeLasting() != "" {
		s.env.Logger.Warn("the next segment cannot be built", "segment", s.nextNumber, "error", cause)
	}
	s.resumeAfter(retryDelay)
}

func (s *sealer) startSegment() {
	start := func(b *builder) {
		b.rationales = rationaleList{} // The ledger or the sealed header supplies them.
		s.builder, s.archived, s.repairCount = b, storage.Position{Index: b.segment.GetFirstIndex(), Height: b.segment.GetFirstHeight()}, 0
		s.resumeAfter(0)
	}
	catalog := s.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	if s.nextNumber = max(s.nextNumber, firstNumber); !s.isSealed() {
		start(newBuilder(s.env, s.nextNumber, catalog.GetEnd(), catalog.getLast().GetEndTimeMs()))
		return
	}
	s.readSealedRecord(func(sealed *pb.Segment) { start(newSealedBuilder(s.env, sealed)) })
}

func (s *sealer) readSealedRecord(next func(*pb.Segment)) {
	number := s.nextNumber
	readSealed(s, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByNumber(number) }, next)
}

// readSealed passes the result of operation to next, or ends the step.
func readSealed[T any](s *sealer, operation func(*Reader) (T, error), next func(T)) {
	runRead(s.readers, operation, func(result T, err error) {
		switch {
		case errors.Is(err, ErrPruned):
			s.leaveSegments(1)
		case err != nil:
			s.retryStep(err)
		default:
			s.failure = failureTracker{}
			next(result)
		}
	})
}

// loadSealedRationales completes the builder's list, because the ledger drops the bundles of a segment at its seal.
func (s *sealer) loadSealedRationales() {
	number, known := s.nextNumber, s.builder.rationales
	readSealed(s, func(r *Reader) ([]*pb.RationaleBundle, error) {
		sealed, err := r.findSegmentByNumber(number)
		if err != nil || len(known.selectHeights(sealed.GetFirstHeight(), sealed.GetEndHeight())) == int(sealed.GetRationaleBundleCount()) {
			return known.bundles, err
		}
		header, err := r.loadHeader(sealed)
		return header.GetRationaleBundles(), err
	}, func(bundles []*pb.RationaleBundle) {
		s.builder.rationales = rationaleList{bundles, allHeights}
		s.resumeAfter(0)
	})
}

func (s *sealer) extendSegment() {
	if !s.isSealed() {
		s.builder.rationales = s.unsealedRationales
	}
	builder, limit := s.builder, s.samples[0]
	var hasMore bool
	var err error
	s.env.Scheduler.RunJob(runloop.PoolDisk, func() { hasMore, err = builder.addItems(limit) }, func() {
		if err == nil {
			s.failure = failureTracker{}
		}
		missing, lacksShards := errors.AsType[*missingShardsError](err)
		switch {
		case lacksShards && (s.repairCount < maxShardRepairs && !s.isSkipping || !s.isSealed()):
			s.repairShards(missing.bundles)
		case err != nil:
			s.handleBuildFailure(err)
		case hasMore:
			s.resumeAfter(stepPause)
		default:
			s.isBusy = false
		}
	})
}

func (s *sealer) repairShards(bundles []archivedBundle) {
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
				s.failure = failureTracker{}
				s.resumeAfter(stepPause)
			} else {
				s.handleBuildFailure(lastErr)
			}
		})
	}
}

// repairShard gives up a bundle whose loss is confirmed, because it would otherwise stop sealing for good.
func (s *sealer) repairShard(missing archivedBundle, done func(error)) {
	s.env.repairShard(missing, func(err error) {
		if err == nil || s.isSealed() {
			done(err)
			return
		}
		row := run{segment: s.builder.segment, encodings: []*pb.Encoding{missing.getEncoding()}, bundles: []archivedBundle{missing}}
		s.losses.confirmLoss(row, func(isLost bool) {
			if isLost {
				s.builder.lostRoots[string(missing.getEncoding().GetShardRoot())], err = true, nil
			}
			done(err)
		})
	})
}

// handleBuildFailure waits for the repair of local data, unless the segment can be rebuilt from other validators' objects.
func (s *sealer) handleBuildFailure(cause error) {
	if !s.isSealed() {
		s.retryStep(cause)
		return
	}
	s.env.Logger.Debug("local data does not suffice for a sealed segment", "segment", s.nextNumber, "error", cause)
	s.leaveSegments(min(s.skipCount, s.env.getCatalog().getSealedCount()-s.nextNumber))
	s.skipCount = min(2*s.skipCount, s.nextNumber)
}

// leaveSegments hands count segments to the reconciler and goes on after them.
func (s *sealer) leaveSegments(count uint64) {
	s.requestRestore(numberRange{s.nextNumber, s.nextNumber + count})
	s.isSkipping = true
	s.moveTo(s.nextNumber + count)
}

func (s *sealer) moveTo(number uint64) {
	s.nextNumber, s.builder, s.object, s.isUploaded = number, nil, nil, false
	s.failure = failureTracker{}
	s.resumeAfter(0)
}

func (s *sealer) finishSegment() {
	builder, number := s.builder, s.nextNumber
	readSealed(s, func(r *Reader) ([]*pb.Segment, error) {
		if r.catalog.getSealedCount() == number {
			return r.catalog.listChildren(s.env.Log.GetRetentionMarginMs()), nil
		}
		sealed, err := r.findSegmentByNumber(number)
		if err != nil || sealed.GetSubtreeFirstNumber() == number {
			return nil, err
		}
		header, err := r.loadHeader(sealed)
		return header.GetChildren(), err
	}, func(children []*pb.Segment) {
		var object []byte
		s.env.Scheduler.RunAfter(s.getUploadDelay(), func() {
			s.env.Scheduler.RunJob(runloop.PoolDisk, func() {
				object = builder.finish(children)
				s.env.storeHeaderInputs(builder.segment, children, builder.header.GetRationaleBundles())
			}, func() {
				s.object = object
				s.resumeAfter(0)
			})
		})
	})
}

// getUploadDelay rotates with the segment, so that the same validators are not always too late for the quorum.
func (s *sealer) getUploadDelay() time.Duration {
	if s.isSealed() {
		return 0
	}
	validatorCount := uint64(s.env.Log.Committee.GetSize())
	period := min(time.Duration(s.builder.rowBytes*validatorCount)*time.Second/uploadStaggerRate, maxUploadDelay)
	return period * time.Duration((uint64(s.env.Self)+s.nextNumber)%validatorCount) / time.Duration(validatorCount)
}

func (s *sealer) uploadObject() {
	segment, object, rows, certificate := s.builder.segment, s.object, s.builder.evidenceRows, s.certificate
	catalog := s.env.getCatalog()
	needsAnchor := catalog.getSealedCount() == segment.GetNumber()
	if needsAnchor && getCertifiedSize(certificate) < segment.GetEndIndex() {
		s.isBusy = false
		return
	}
	lostRows := s.losses.selectLostRows(rows)
	s.writer.runWrite(func() error {
		if needsAnchor {
			if err := s.env.putAnchor(append(slices.Clip(catalog), segment), certificate); err != nil {
				return err
			}
		}
		return s.env.putObject(segment, object, rows, lostRows)
	}, func(err error) {
		if err != nil {
			s.resumeAfter(s.writer.backoff)
			return
		}
		s.object, s.isUploaded, s.skipCount, s.isSkipping = nil, true, 1, false
		s.onUpload()
		s.resumeAfter(0)
	})
}

func (s *sealer) awaitSeal() {
	if !s.isSealed() {
		s.isBusy = false
		return
	}
	s.readSealedRecord(func(sealed *pb.Segment) {
		if bytes.Equal(getHeaderRoot(sealed), getHeaderRoot(s.builder.segment)) {
			s.moveTo(s.nextNumber + 1)
			return
		}
		s.env.Logger.Error("the sealed segment differs from this validator's build, and will be restored from peers", "segment", s.nextNumber)
		s.leaveSegments(1)
	})
}
