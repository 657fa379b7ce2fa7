package oldrationales

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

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

// Departures converts the texts that only the disks of departed validators in this validator's custody have.
// A departed validator cannot do that itself, because it has no ledger and may read no evidence. So its custodian asks it for each text.
type Departures struct {
	env        *environment.Environment
	departures []*departure
}

type departure struct {
	name      string
	converter *Converter
	// isFinished is set once the converted texts are in durable bundles.
	isFinished bool
}

func NewDepartures(old *Store, losses *repair.LossDetector, progress *pb.ArchiveProgress) *Departures {
	d := &Departures{env: old.env}
	for peer, validator := range old.env.Log.ListPeers() {
		if name := validator.GetName(); peer >= old.env.Log.Committee.GetSize() && old.custodians[name] == old.env.Self {
			converter := NewConverter(old, losses, nil)
			converter.departedPeer = &peer
			d.departures = append(d.departures, &departure{name, converter, slices.Contains(progress.GetConvertedDepartures(), name)})
		}
	}
	return d
}

func (d *Departures) ConvertEntries(history ledger.OldHistory) {
	for _, departed := range d.departures {
		if !departed.isFinished {
			departed.converter.ConvertEntries(history)
			departed.isFinished = history.IsFinal && departed.converter.CountUnconverted() == 0 && (history.LogSize == 0 || !d.hasQueuedConversion())
		}
	}
}

func (d *Departures) hasQueuedConversion() bool {
	queued, _ := d.env.Store.PeekRationales(math.MaxInt)
	return slices.ContainsFunc(queued, func(text storage.QueuedRationale) bool { return text.IsConverted })
}

// ListNames returns the departed validators in this validator's custody whose conversion is, or is not, finished.
func (d *Departures) ListNames(isFinished bool) (names []string) {
	for _, departed := range d.departures {
		if departed.isFinished == isFinished {
			names = append(names, departed.name)
		}
	}
	return names
}

// fetchDepartedTexts asks the departed validator for the texts of step. It fails unless that has answered for each.
func (c *Converter) fetchDepartedTexts(step *conversionStep, done func(error)) {
	var firstErr error
	var departedRange format.NumberRange
	outstandingCount := 1
	finishRequest := func() {
		if outstandingCount--; outstandingCount > 0 {
			return
		}
		if departedRange.First == 0 && departedRange.End >= step.converted.End { // It converted its texts before it departed.
			step.converted, step.decisions, firstErr = departedRange, nil, nil
		}
		done(firstErr)
	}
	for _, decision := range step.decisions {
		for _, missing := range decision.archived {
			outstandingCount++
			request := &pb.SegmentReadRequest{Number: missing.segmentNumber, OldRationaleDigest: missing.digest[:]}
			c.fetcher.QueryPeer(*c.departedPeer, request, func(response *pb.SegmentReadResponse) {
				if response.GetConvertedEntries() != nil {
					departedRange = format.DecodeRange(response.GetConvertedEntries())
				}
				if sha256.Sum256(response.GetData()) == missing.digest {
					decision.texts = append(decision.texts, response.GetData())
				} else if !response.GetIsPartAbsent() {
					firstErr = cmp.Or(firstErr, fmt.Errorf("%w: peer %d has not answered for the rationale %s", read.ErrUnavailable, *c.departedPeer, missing.digest))
				}
				finishRequest()
			})
		}
	}
	finishRequest()
}

// TextServer answers the requests of a departed validator's custodian.
type TextServer struct {
	old *Store
	// converted is what this validator had converted at its last snapshot.
	converted *pb.IndexRange
	markerID  []byte
	// mutex guards the texts of the segment that was read last. Jobs use them.
	mutex         sync.Mutex
	segmentNumber uint64
	segmentTexts  TextsByDigest
}

func NewTextServer(old *Store, progress *pb.ArchiveProgress) *TextServer {
	return &TextServer{old: old, converted: progress.GetConvertedEntries(), markerID: progress.GetConversionMarker()}
}

// MayServe reports whether this validator has departed, and peer is its custodian.
func (s *TextServer) MayServe(peer int) bool {
	return s.old.env.IsDeparted() && s.old.custodians[s.old.getOwnName()] == peer
}

// ServeText fills in response. After a read error it has neither a text nor is_part_absent.
func (s *TextServer) ServeText(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	s.old.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if len(s.markerID) > 0 && s.old.compareMarker(s.markerID) == nil {
			response.ConvertedEntries = s.converted
		}
		text, err := s.readText(request)
		response.Data, response.IsPartAbsent = text, text == nil && err == nil
	}, done)
}

// checkBucketIsMounted fails if the object store has nothing of the log, although this validator has evicted entries. It blocks.
func (s *TextServer) checkBucketIsMounted() error {
	env := s.old.env
	if env.Store.GetLowWatermark().Index == 0 {
		return nil
	}
	keys, err := env.Bucket.List(format.FormatLogKey(env.Log.ID))
	if err == nil && len(keys) == 0 {
		return errors.New("the object store is empty")
	}
	return err
}

// readText returns nil and no error if this validator does not have the text. It blocks.
func (s *TextServer) readText(request *pb.SegmentReadRequest) ([]byte, error) {
	digest, err := signing.DecodeDigest(request.GetOldRationaleDigest())
	if err != nil {
		return nil, err
	}
	store := s.old.env.Store
	isReindexing := store.IsReindexing()
	if text, err := store.GetRationale(digest); isReindexing || !environment.IsAbsentFromStore(err) {
		return text, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.segmentTexts == nil || s.segmentNumber != request.GetNumber() {
		texts, err := s.old.ReadParts(request.GetNumber())
		if err = cmp.Or(err, s.checkBucketIsMounted()); err != nil {
			return texts[digest], err
		}
		s.segmentNumber, s.segmentTexts = request.GetNumber(), texts
	}
	return s.segmentTexts[digest], nil
}
