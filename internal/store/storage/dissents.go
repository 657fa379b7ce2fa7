package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// dissentSet is indexed by the proposal ID. Each manifest has a copy, and the log has the later additions.
type dissentSet map[signing.Digest]*pb.Dissent

func (d dissentSet) encodeDissents() (encoded [][]byte) {
	for _, dissent := range d {
		encoded = append(encoded, signing.Marshal(dissent))
	}
	slices.SortFunc(encoded, bytes.Compare)
	return encoded
}

func (d dissentSet) addEncoded(records ...[]byte) error {
	for _, encoded := range records {
		dissent := &pb.Dissent{}
		decodingErr := signing.Unmarshal(encoded, dissent)
		proposalID, proposalErr := signing.DecodeDigest(dissent.GetProposalId())
		_, keyErr := signing.DecodeDigest(dissent.GetKeyId())
		if err := errors.Join(decodingErr, proposalErr, keyErr); err != nil {
			return fmt.Errorf("decode dissent: %w", err)
		}
		d[proposalID] = dissent
	}
	return nil
}

// AppendDissent buffers a dissent, which replaces any earlier one of its proposal. The caller must not modify it afterwards.
func (s *Store) AppendDissent(dissent *pb.Dissent) {
	encoded := signing.Marshal(dissent)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dissents[signing.Digest(dissent.GetProposalId())] = dissent
	s.appendBytes(kindDissent, nil, encoded)
}

// FindDissent returns the proposal's dissent, or nil. It does no I/O.
func (s *Store) FindDissent(proposalID signing.Digest) *pb.Dissent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.dissents[proposalID]
}

// ListDissents returns all dissents in the order of their proposal IDs. It does no I/O.
func (s *Store) ListDissents() []*pb.Dissent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.dissents), func(a, b *pb.Dissent) int { return bytes.Compare(a.GetProposalId(), b.GetProposalId()) })
}

// DeleteDissents is not durable: Open can return the deleted dissents until a later snapshot is saved. isObsolete must not call the Store.
func (s *Store) DeleteDissents(isObsolete func(*pb.Dissent) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.dissents, func(_ signing.Digest, dissent *pb.Dissent) bool { return isObsolete(dissent) })
}
