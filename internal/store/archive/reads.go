package archive

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

// GetLaterSealedSize returns the number of sealed entries in the anchor of LoadLaterAnchor, or 0 if that has no later segment.
func (s *Service) GetLaterSealedSize() uint64 {
	if later := s.env.LaterAnchor.Catalog.Load(); later != nil {
		return later.GetEnd().Index
	}
	return 0
}

// LoadLaterAnchor makes a read-only replica with logSize entries apply the redactions and deletions that its object store records,
// or those of more than f peers. It reports whether the replica may serve. Otherwise the first call's onLoad runs then:
// once its own anchor is read and all peers have answered or peerAnchorTimeout has passed, and at most after FetchTimeout. Later answers still apply.
func (s *Service) LoadLaterAnchor(logSize uint64, onLoad func()) bool {
	later := &s.env.LaterAnchor
	if !later.IsLoadStarted {
		later.IsLoadStarted = true
		read.StartAnchorLoad(s.fetcher, s.retention, logSize, onLoad)
	}
	return later.IsLoadFinished
}

// ListPeerRedactions returns the redactions of each peer that has answered LoadLaterAnchor. It is safe for concurrent use.
func (s *Service) ListPeerRedactions() []*storage.Redactions {
	if lists := s.env.LaterAnchor.PeerRedactions.Load(); lists != nil {
		return *lists
	}
	return nil
}

// FindOldRationale searches this validator's parts of the segments. It blocks, and is safe for concurrent use.
func (s *Service) FindOldRationale(segmentNumbers []uint64, digest signing.Digest) ([]byte, error) {
	var firstErr error
	for _, number := range segmentNumbers {
		texts, err := s.server.oldRationales.ReadParts(number)
		if firstErr = cmp.Or(firstErr, err); texts[digest] != nil {
			return texts[digest], nil
		}
	}
	return nil, cmp.Or(firstErr, storage.ErrNotFound)
}

// AwaitsConversion reports whether this validator may have rationales of the entry at index that it has not yet queued.
func (s *Service) AwaitsConversion(index uint64) bool {
	return s.converter.AwaitsConversion(index)
}

// GetRationaleIndex returns the index of the durable rationales in both tiers. Its methods are called on the loop.
func (s *Service) GetRationaleIndex() read.RationaleIndex {
	return read.RationaleIndex{
		GetUnsealed: func() format.RationaleList { return s.sealer.UnsealedRationales },
		RunRead: func(operation func(*read.Reader) error, done func(error)) {
			Read(s, func(r *read.Reader) (struct{}, error) { return struct{}{}, operation(r) }, func(_ struct{}, err error) { done(err) })
		},
	}
}

// NewReader returns a Reader that has fetched nothing. It is safe for concurrent use.
func (s *Service) NewReader() *read.Reader { return s.readers.NewReader() }

// Read runs operation in a job, and again after fetching what it lacked, until it returns another result than
// ErrNotFetched. Then it runs done on the loop.
func Read[T any](s *Service, operation func(*read.Reader) (T, error), done func(T, error)) {
	read.Run(s.readers, operation, done)
}
