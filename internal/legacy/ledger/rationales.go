package ledger

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/legacy/schema"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// MaxRationaleBundleBytes bounds the packed size of a bundle of rationales.
	MaxRationaleBundleBytes = 2 << 20
	// MaxSegmentRationaleBundles bundles of one author end a segment. It is part of the archive's format.
	MaxSegmentRationaleBundles = 256
	// maxUnsealedRationaleBundles per author lets dispersal continue while segments await their seals.
	maxUnsealedRationaleBundles, maxUnsealedVersion4Bundles = 8 * MaxSegmentRationaleBundles, 2 * MaxSegmentRationaleBundles
	// MaxRationaleAcknowledgementBytes bounds an encoded pb.RationaleAcknowledgements.
	MaxRationaleAcknowledgementBytes = maxAcknowledgementBytes
	// firstAcknowledgementField is the lowest field number of pb.RationaleAcknowledgements.
	firstAcknowledgementField = 100
)

// rationaleState accounts for the bundles in which validators disperse their rationales. It appends no entry.
//
//	State      Begins                                               Ends
//	candidate  with a validator's acknowledgement                   when it is durable, has no holder left, or the epoch ends
//	durable    once a quorum has stored it and over f have checked  with the seal of the segment that has its block
//
// An author has at most one candidate per validator, and maxUnsealedRationaleBundles durable bundles.
type rationaleState struct {
	authors map[string]*rationaleAuthor
	// unsealed is in ascending order of height. Its elements are never modified.
	unsealed []*pb.RationaleBundle
	// firstHeight is the first block with HasRationaleBundles, or 0.
	firstHeight uint64
	old         OldHistory
	// convertedNames is sorted.
	convertedNames []string
}

type rationaleAuthor struct {
	lastDurable   *pb.RationaleBundle
	unsealedCount int
	candidates    []*rationaleCandidate
}

type rationaleCandidate struct {
	bundle              *pb.RationaleBundle
	storedBy, checkedBy validatorset.Set
}

func (c *rationaleCandidate) hasRoot(root []byte) bool {
	return bytes.Equal(c.bundle.GetEncoding().GetShardRoot(), root)
}

// OldHistory describes the entries that can have votes from before protocol version 4, whose rationales are in no bundle.
type OldHistory struct {
	LogSize uint64
	// IsFinal means that LogSize no longer grows.
	IsFinal bool
}

// GetNextRationaleNumber returns the number that an acknowledgement of the author's next bundle must have, and whether one would count.
func (l *Ledger) GetNextRationaleNumber(author string) (number uint64, hasCapacity bool) {
	state := l.archive.rationales.getAuthor(author)
	if state.lastDurable != nil {
		number = state.lastDurable.GetNumber() + 1
	}
	if !l.getRules().HasFrequentRationaleBundles {
		return number, state.unsealedCount < maxUnsealedVersion4Bundles
	}
	return number, state.unsealedCount < maxUnsealedRationaleBundles
}

// ListPendingRationaleRoots returns the shard roots of the candidates that count on the validator's shard.
func (l *Ledger) ListPendingRationaleRoots(validator int) (roots []signing.Digest) {
	authors := l.archive.rationales.authors
	for _, name := range slices.Sorted(maps.Keys(authors)) {
		for _, c := range authors[name].candidates {
			if c.storedBy.Contains(validator) {
				roots = append(roots, signing.Digest(c.bundle.GetEncoding().GetShardRoot()))
			}
		}
	}
	return roots
}

// IsValidRationaleEncoding reports whether a bundle of rationales may have the encoding.
func IsValidRationaleEncoding(encoding *pb.Encoding) bool {
	return len(encoding.GetShardRoot()) == len(signing.Digest{}) && encoding.GetPackedSize() > 0 && encoding.GetPackedSize() <= MaxRationaleBundleBytes
}

func (s *rationaleState) getAuthor(name string) rationaleAuthor {
	if author := s.authors[name]; author != nil {
		return *author
	}
	return rationaleAuthor{}
}

func (s *rationaleState) ensureAuthor(name string) *rationaleAuthor {
	if s.authors == nil {
		s.authors = map[string]*rationaleAuthor{}
	}
	if s.authors[name] == nil {
		s.authors[name] = &rationaleAuthor{}
	}
	return s.authors[name]
}

// isRationaleAcknowledgement distinguishes the two kinds of Ballot.segment.
func (l *Ledger) isRationaleAcknowledgement(encoded []byte) bool {
	field, _, _ := protowire.ConsumeTag(encoded)
	return l.getRules().HasRationaleBundles && field >= firstAcknowledgementField
}

func (l *Ledger) applyRationaleAcknowledgements(batch *Batch) {
	if !l.getRules().HasRationaleBundles {
		return
	}
	l.trackOldHistory()
	listPeers := sync.OnceValue(l.log.ListPeers)
	for _, record := range batch.Ballots {
		encoded := record.Ballot.GetSegment()
		if !record.IsValid || !l.isRationaleAcknowledgement(encoded) || len(encoded) > MaxRationaleAcknowledgementBytes {
			continue
		}
		// A leader could otherwise withhold ballots until their authors have evicted the shards.
		isStale := record.Ballot.GetTimestampMs() < l.validators[record.Ballot.GetValidator()].timestampMs-l.log.Parameters.GetEvidenceTimeoutMs()
		acknowledged := &pb.RationaleAcknowledgements{}
		if isStale || schema.Unmarshal(encoded, acknowledged) != nil {
			continue
		}
		validator := int(record.Ballot.GetValidator())
		if acknowledged.HasConverted != nil {
			l.setConverted(validator, acknowledged.GetHasConverted())
		}
		for _, bundle := range acknowledged.GetChecked() {
			if IsValidRationaleEncoding(bundle.GetEncoding()) && slices.ContainsFunc(listPeers(), func(peer *pb.Validator) bool { return peer.GetName() == bundle.GetAuthor() }) {
				l.addRationaleHolder(validator, bundle.GetAuthor(), bundle.GetNumber(), bundle.GetEncoding().GetShardRoot(), bundle)
			}
		}
		for stored, remaining, isFound := cutStoredAcknowledgement(acknowledged.GetStored()); isFound; stored, remaining, isFound = cutStoredAcknowledgement(remaining) {
			if peers := listPeers(); stored.peer < uint64(len(peers)) {
				l.addRationaleHolder(validator, peers[stored.peer].GetName(), stored.number, stored.shardRoot, nil)
			}
		}
	}
	if l.successor != nil { // The next committee has other indexes, and may have another erasure code.
		maps.DeleteFunc(l.archive.rationales.authors, func(name string, author *rationaleAuthor) bool {
			author.candidates = nil
			_, isMember := l.log.FindValidatorByName(name)
			return !isMember && author.unsealedCount == 0
		})
	}
}

// addRationaleHolder moves the validator from its previous candidate of the same author to bundle.
// A leader can order an old ballot again, so the number keeps a bundle from becoming durable twice.
// checked is nil unless the validator is a checker. Over f checkers must agree on it, while holders need only the same root.
func (l *Ledger) addRationaleHolder(validator int, name string, number uint64, root []byte, checked *pb.RationaleBundle) {
	if nextNumber, hasCapacity := l.GetNextRationaleNumber(name); number != nextNumber || !hasCapacity {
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
		*author = rationaleAuthor{lastDurable: durable, unsealedCount: author.unsealedCount + 1}
		s.unsealed = append(s.unsealed, durable)
	}
}

// trackOldHistory must follow the entries of the block.
func (l *Ledger) trackOldHistory() {
	s := &l.archive.rationales
	if s.old.IsFinal {
		return
	}
	if s.firstHeight == 0 {
		s.firstHeight, s.old.LogSize = l.header.GetHeight(), l.frontier.End()-uint64(len(l.result.Entries))
	}
	for _, appended := range l.result.Entries {
		if decision := appended.Entry.GetDecision(); decision != nil && decision.GetFirstHeight() < s.firstHeight {
			s.old.LogSize = appended.Entry.GetIndex() + 1
		}
	}
	for _, p := range l.proposals {
		if p.firstPosition.Height < s.firstHeight {
			return
		}
	}
	s.old.IsFinal = true
}

// removeSealed drops the bundles that became durable below endHeight.
func (s *rationaleState) removeSealed(endHeight uint64) {
	for ; len(s.unsealed) > 0 && s.unsealed[0].GetHeight() < endHeight; s.unsealed = s.unsealed[1:] {
		s.authors[s.unsealed[0].GetAuthor()].unsealedCount--
	}
}

func (s *rationaleState) buildState() *pb.RationaleState {
	if s.firstHeight == 0 {
		return nil
	}
	state := &pb.RationaleState{Unsealed: s.unsealed, FirstHeight: s.firstHeight, OldLogSize: s.old.LogSize, HasOldProposals: !s.old.IsFinal, ConvertedValidators: s.convertedNames}
	for _, name := range slices.Sorted(maps.Keys(s.authors)) {
		author := &pb.RationaleAuthor{Name: name, LastDurable: s.authors[name].lastDurable}
		for _, c := range s.authors[name].candidates {
			author.Candidates = append(author.Candidates, &pb.RationaleCandidate{Bundle: c.bundle, StoredBy: c.storedBy.Encode(), CheckedBy: c.checkedBy.Encode()})
		}
		state.Authors = append(state.Authors, author)
	}
	return state
}

func restoreRationaleState(state *pb.RationaleState, bitmaps *bitmapDecoder) rationaleState {
	s := rationaleState{
		unsealed: slices.Clip(state.GetUnsealed()), firstHeight: state.GetFirstHeight(), convertedNames: state.GetConvertedValidators(),
		old: OldHistory{LogSize: state.GetOldLogSize(), IsFinal: state != nil && !state.GetHasOldProposals()},
	}
	for _, saved := range state.GetAuthors() {
		author := s.ensureAuthor(saved.GetName())
		author.lastDurable = saved.GetLastDurable()
		for _, c := range saved.GetCandidates() {
			author.candidates = append(author.candidates, &rationaleCandidate{c.GetBundle(), bitmaps.decodeSet(c.GetStoredBy()), bitmaps.decodeSet(c.GetCheckedBy())})
		}
	}
	for _, durable := range s.unsealed {
		s.ensureAuthor(durable.GetAuthor()).unsealedCount++
	}
	return s
}
