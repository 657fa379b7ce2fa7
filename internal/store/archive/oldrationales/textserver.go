package oldrationales

import (
	"cmp"
	"errors"
	"sync"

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
	// redacted is nil until it holds the digests of the texts on redacted entries. A departed validator learns of no further redaction.
	redacted map[signing.Digest]bool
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

// ServeText fills in response. After a read error it has neither a text nor is_part_absent.
func (s *TextServer) ServeText(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	s.old.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if len(s.markerID) > 0 && s.old.compareMarker(s.markerID) == nil {
			if response.ConvertedEntries = s.converted; s.isFinished { // An honest successor needs no text.
				return
			}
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

// loadRedacted skips an entry that has left the hot window, because a departed validator cannot read the archive. It requires s.mutex, and blocks.
func (s *TextServer) loadRedacted() error {
	if s.redacted != nil {
		return nil
	}
	reader, finder, redacted := s.old.readers.NewReader(), newOldVoteFinder(s.old), map[signing.Digest]bool{}
	for _, withheld := range s.old.env.Store.GetRedactions().ListBundles() {
		var votes []oldVote
		entry, err := reader.GetEntry(withheld.GetBundle().GetEntryIndex())
		if err == nil {
			votes, err = finder.listVotes(reader, entry)
		}
		if err != nil && !environment.IsAbsentFromStore(err) {
			return err
		}
		for _, vote := range votes {
			redacted[vote.digest] = true
		}
	}
	s.redacted = redacted
	return nil
}

// readText returns nil and no error if this validator does not have the text, or withholds it. It blocks.
func (s *TextServer) readText(request *pb.SegmentReadRequest) ([]byte, error) {
	digest, err := signing.DecodeDigest(request.GetOldRationaleDigest())
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadRedacted(); err != nil || s.redacted[digest] {
		return nil, err
	}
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
