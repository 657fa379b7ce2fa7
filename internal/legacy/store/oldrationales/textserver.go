package oldrationales

import (
	"cmp"
	"errors"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// TextServer answers the requests of a departed validator's custodian.
type TextServer struct {
	old *Store
	// converted is what this validator had converted at its last snapshot.
	converted  *pb.IndexRange
	isFinished bool
	markerID   []byte
	// mutex guards the other fields, which jobs use.
	mutex sync.Mutex
	// segmentTexts are those of the segment that was read last.
	segmentNumber uint64
	segmentTexts  TextsByDigest
}

func NewTextServer(old *Store, progress *pb.ArchiveProgress) *TextServer {
	return &TextServer{old: old, converted: progress.GetConvertedEntries(), isFinished: progress.GetIsConversionFinished(), markerID: progress.GetConversionMarker()}
}

// MayServe reports whether this validator has departed, and peer is its custodian.
func (s *TextServer) MayServe(peer int) bool {
	return s.old.env.IsDeparted() && s.old.custodians[s.old.getOwnName()] == peer
}

// ServeText fills in response. After a read error, and unless the members confirm the request, it has neither a text nor is_part_absent.
func (s *TextServer) ServeText(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	s.old.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if len(s.markerID) > 0 && s.old.compareMarker(s.markerID) == nil {
			if response.ConvertedEntries = s.converted; s.isFinished { // An honest successor needs no text.
				return
			}
		}
		text, err := s.readText(request)
		response.Data, response.IsPartAbsent = text, text == nil && err == nil
	}, func() {
		if response.Data == nil {
			done()
			return
		}
		s.requestConfirmations(request, func(isConfirmed bool) {
			if !isConfirmed {
				response.Data = nil
			}
			done()
		})
	})
}

// requestConfirmations asks a quorum, because the custodian may lie, and some members may have missed a redaction.
func (s *TextServer) requestConfirmations(request *pb.SegmentReadRequest, done func(isConfirmed bool)) {
	fetcher := s.old.fetcher
	members := fetcher.ListOtherMembers()
	fetcher.StartQuery(&pb.SegmentReadRequest{
		RequestId: fetcher.AllocateRequestID(), ConfirmsOldRationale: true,
		OldRationaleDigest: request.GetOldRationaleDigest(), OldRationaleEntryIndex: request.GetOldRationaleEntryIndex(),
	}, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: members, MissingCount: s.old.env.CountQuorum(), SpareCount: len(members), Done: done,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) { report(response.GetIsConfirmed()) },
	})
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	store := s.old.env.Store
	isReindexing := store.IsReindexing()
	if text, err := store.GetRationale(digest); isReindexing || !environment.IsAbsentFromStore(err) {
		return text, err
	}
	if s.segmentTexts == nil || s.segmentNumber != request.GetNumber() {
		texts, err := s.old.ReadParts(request.GetNumber())
		if err = cmp.Or(err, s.checkBucketIsMounted()); err != nil {
			return texts[digest], err
		}
		s.segmentNumber, s.segmentTexts = request.GetNumber(), texts
	}
	return s.segmentTexts[digest], nil
}
