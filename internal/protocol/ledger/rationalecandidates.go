package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// This file executes blocks of versions 4 and 5, in which holders described a bundle of rationales in their
// acknowledgements.
// A bundle is a candidate from the first of those until it is durable, has no holder left, or the epoch or the version
// ends.
// An author has at most one candidate per validator.

const (
	// maxUnsealedRationaleBundles per author lets dispersal continue while segments await their seals.
	maxUnsealedRationaleBundles = 8 * MaxSegmentRationaleBundles
	maxUnsealedVersion4Bundles  = 2 * MaxSegmentRationaleBundles
)

type rationaleCandidate struct {
	bundle              *pb.RationaleBundle
	storedBy, checkedBy validatorset.Set
}

func (c *rationaleCandidate) hasRoot(root []byte) bool {
	return bytes.Equal(c.bundle.GetEncoding().GetShardRoot(), root)
}

// storedAcknowledgement is an element of pb.RationaleAcknowledgements.stored.
// Each validator sends one per author and second, so it has only what the ledger cannot learn from the checkers, and is
// decoded without an allocation.
type storedAcknowledgement struct {
	peer, number uint64
	shardRoot    []byte
}

func cutStoredAcknowledgement(encoded []byte) (first storedAcknowledgement, remaining []byte, isFound bool) {
	peer, peerSize := binary.Uvarint(encoded)
	number, numberSize := binary.Uvarint(encoded[max(peerSize, 0):])
	end := peerSize + numberSize + len(signing.Digest{})
	if peerSize <= 0 || numberSize <= 0 || end > len(encoded) {
		return first, nil, false
	}
	return storedAcknowledgement{peer, number, encoded[peerSize+numberSize : end]}, encoded[end:], true
}

// getNextRationaleNumber returns the number that an acknowledgement of the author's next bundle must have, and whether
// one would count.
func (l *Ledger) getNextRationaleNumber(author string) (number uint64, hasCapacity bool) {
	state := l.archive.rationales.getAuthor(author)
	if state.lastDurable != nil {
		number = state.lastDurable.GetNumber() + 1
	}
	if !l.getRules().HasFrequentRationaleBundles {
		return number, state.unsealedCount < maxUnsealedVersion4Bundles
	}
	return number, state.unsealedCount < maxUnsealedRationaleBundles
}

func (l *Ledger) addRationaleHolders(validator int, acknowledged *pb.RationaleAcknowledgements, peers []*pb.Validator) {
	for _, bundle := range acknowledged.GetChecked() {
		if IsValidRationaleEncoding(bundle.GetEncoding()) && slices.ContainsFunc(peers, func(peer *pb.Validator) bool {
			return peer.GetName() == bundle.GetAuthor()
		}) {
			l.addRationaleHolder(validator, bundle.GetAuthor(), bundle.GetNumber(), bundle.GetEncoding().GetShardRoot(), bundle)
		}
	}
	for stored, remaining, isFound := cutStoredAcknowledgement(acknowledged.GetStored()); isFound; stored, remaining, isFound = cutStoredAcknowledgement(remaining) {
		if stored.peer < uint64(len(peers)) {
			l.addRationaleHolder(validator, peers[stored.peer].GetName(), stored.number, stored.shardRoot, nil)
		}
	}
}

// addRationaleHolder moves the validator from its previous candidate of the same author to bundle.
// A leader can order an old ballot again, so the number keeps a bundle from becoming durable twice.
// checked is nil unless the validator is a checker. Over f checkers must agree on it, while holders need only the same root.
func (l *Ledger) addRationaleHolder(validator int, name string, number uint64, root []byte, checked *pb.RationaleBundle) {
	if nextNumber, hasCapacity := l.getNextRationaleNumber(name); number != nextNumber || !hasCapacity {
		return
	}
	s := &l.archive.rationales
	author := s.ensureAuthor(name)
	position := slices.IndexFunc(author.candidates, func(c *rationaleCandidate) bool {
		if checked == nil {
			return c.hasRoot(root) && c.checkedBy.IsEmpty()
		}
		return proto.Equal(c.bundle, checked)
	})
	if position < 0 {
		added := &rationaleCandidate{bundle: checked}
		if checked == nil {
			added.bundle = &pb.RationaleBundle{Encoding: &pb.Encoding{ShardRoot: bytes.Clone(root)}}
		}
		position, author.candidates = len(author.candidates), append(author.candidates, added)
	}
	chosen := author.candidates[position]
	if chosen.storedBy.Add(validator); checked != nil {
		chosen.checkedBy.Add(validator)
	}
	var holders validatorset.Set
	author.candidates = slices.DeleteFunc(author.candidates, func(c *rationaleCandidate) bool {
		if c != chosen {
			c.storedBy.Remove(validator)
			c.checkedBy.Remove(validator)
		}
		if c.hasRoot(root) {
			holders = holders.Union(c.storedBy)
		}
		return c.storedBy.IsEmpty()
	})
	if position = slices.IndexFunc(author.candidates, func(c *rationaleCandidate) bool {
		return c.hasRoot(root) && l.hasDurableEvidence(&holders, &c.checkedBy)
	}); position >= 0 {
		durable := proto.CloneOf(author.candidates[position].bundle)
		durable.Author, durable.Number = name, number
		durable.Epoch, durable.Height = l.log.GetEpoch(), l.header.GetHeight()
		*author = rationaleAuthor{lastDurable: durable, unsealedCount: author.unsealedCount}
		s.addUnsealed(durable, false)
	}
}
