package ledger

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxRationaleBundleBytes bounds the packed size of a bundle of rationales.
	MaxRationaleBundleBytes = 2 << 20
	// MaxSegmentRationaleBundles bundles of one author end a segment before version 6.
	// It is part of the archive's format.
	MaxSegmentRationaleBundles = 256
	// firstAcknowledgementField is the lowest field number of pb.RationaleAcknowledgements.
	firstAcknowledgementField = 100
)

// rationaleState lists the durable bundles of rationales until a segment has sealed them, and tracks the conversion of
// older texts.
type rationaleState struct {
	authors map[string]*rationaleAuthor
	// unsealed is in ascending order of height. Its elements are never modified.
	unsealed []*pb.RationaleBundle
	// buckets holds, from version 6 on, the encodings of unsealed and of some bundles below sealedEndHeight.
	buckets         []*rationaleBucket
	sealedEndHeight uint64
	// firstHeight is the first block with HasRationaleBundles, or 0.
	firstHeight uint64
	old         OldHistory
	// convertedNames is sorted.
	convertedNames []string
}

type rationaleAuthor struct {
	unsealedCount int
	// lastDurable and candidates exist only in versions 4 and 5.
	lastDurable *pb.RationaleBundle
	candidates  []*rationaleCandidate
}

// OldHistory describes the entries that can have votes from before protocol version 4, whose rationales are in no bundle.
type OldHistory struct {
	LogSize uint64
	// IsFinal means that LogSize no longer grows.
	IsFinal bool
}

// GetOldHistory returns the zero value until a block of version 4 is executed.
func (l *Ledger) GetOldHistory() OldHistory { return l.archive.rationales.old }

// ListUnsealedRationaleBundles returns the durable bundles that no sealed segment has, in ascending order of height.
func (l *Ledger) ListUnsealedRationaleBundles() []*pb.RationaleBundle {
	return l.archive.rationales.unsealed
}

// CountUnsealedRationaleBundles returns the number of the author's durable bundles that no sealed segment has.
func (l *Ledger) CountUnsealedRationaleBundles(author string) int {
	return l.archive.rationales.getAuthor(author).unsealedCount
}

// ListPendingRationaleRoots returns the shard roots of the pending batches, and of the candidates that count on the
// validator's shard.
func (l *Ledger) ListPendingRationaleRoots(validator int) (roots []signing.Digest) {
	for pending := range l.ListPendingRationales() {
		roots = append(roots, pending.ShardRoot)
	}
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
		if !record.IsValid || !l.isRationaleAcknowledgement(encoded) || len(encoded) > maxAcknowledgementBytes {
			continue
		}
		// A leader could otherwise withhold ballots until their authors have evicted the shards.
		isStale := record.Ballot.GetTimestampMs() < l.validators[record.Ballot.GetValidator()].timestampMs-l.log.Parameters.GetEvidenceTimeoutMs()
		acknowledged := &pb.RationaleAcknowledgements{}
		if isStale || signing.Unmarshal(encoded, acknowledged) != nil {
			continue
		}
		validator := int(record.Ballot.GetValidator())
		if acknowledged.HasConverted != nil {
			l.setConverted(validator, acknowledged.GetHasConverted())
		}
		if !l.getRules().IsVersion6 {
			l.addRationaleHolders(validator, acknowledged, listPeers())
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

func (s *rationaleState) buildState(hasBuckets bool) *pb.RationaleState {
	if s.firstHeight == 0 {
		return nil
	}
	state := &pb.RationaleState{Unsealed: s.unsealed, FirstHeight: s.firstHeight, OldLogSize: s.old.LogSize, HasOldProposals: !s.old.IsFinal, ConvertedValidators: s.convertedNames}
	if hasBuckets {
		state.Unsealed, state.SealedEndHeight = nil, s.sealedEndHeight
		return state
	}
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
		sealedEndHeight: state.GetSealedEndHeight(),
		old: OldHistory{
			LogSize: state.GetOldLogSize(), IsFinal: state != nil && !state.GetHasOldProposals(),
		},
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
