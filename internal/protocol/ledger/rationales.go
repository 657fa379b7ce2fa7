package ledger

import (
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
	// unsealedCounts counts the elements of unsealed by author.
	unsealedCounts map[string]int
	// unsealed is in ascending order of height. Its elements are never modified.
	unsealed []*pb.RationaleBundle
	// buckets holds the encodings of unsealed and of some bundles below sealedEndHeight.
	buckets         []*rationaleBucket
	sealedEndHeight uint64
	// firstHeight is the first block of version 4 or later, or 0.
	firstHeight uint64
	old         OldHistory
	// convertedNames is sorted.
	convertedNames []string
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
	return l.archive.rationales.unsealedCounts[author]
}

// ListPendingRationaleRoots returns the shard roots of the pending batches, and of the bundles that a legacy block
// can still make durable with the validator's shard.
func (l *Ledger) ListPendingRationaleRoots(validator int) (roots []signing.Digest) {
	for pending := range l.ListPendingRationales() {
		roots = append(roots, pending.ShardRoot)
	}
	if l.legacy != nil {
		return l.legacy.ListPendingRationaleRoots(validator)
	}
	return roots
}

// IsValidRationaleEncoding reports whether a bundle of rationales may have the encoding.
func IsValidRationaleEncoding(encoding *pb.Encoding) bool {
	return len(encoding.GetShardRoot()) == len(signing.Digest{}) && encoding.GetPackedSize() > 0 && encoding.GetPackedSize() <= MaxRationaleBundleBytes
}

// isRationaleAcknowledgement distinguishes the two kinds of Ballot.segment.
func isRationaleAcknowledgement(encoded []byte) bool {
	field, _, _ := protowire.ConsumeTag(encoded)
	return field >= firstAcknowledgementField
}

func (l *Ledger) applyRationaleAcknowledgements(batch *Batch) {
	l.trackOldHistory()
	for _, record := range batch.Ballots {
		encoded := record.Ballot.GetSegment()
		if !record.IsValid || !isRationaleAcknowledgement(encoded) || len(encoded) > maxAcknowledgementBytes {
			continue
		}
		// A leader could otherwise withhold ballots until their authors have evicted the shards.
		isStale := record.Ballot.GetTimestampMs() < l.validators[record.Ballot.GetValidator()].timestampMs-l.log.Parameters.GetEvidenceTimeoutMs()
		acknowledged := &pb.RationaleAcknowledgements{}
		if isStale || l.decodeOrdered(encoded, acknowledged) != nil {
			continue
		}
		validator := int(record.Ballot.GetValidator())
		if acknowledged.HasConverted != nil {
			l.setConverted(validator, acknowledged.GetHasConverted())
		}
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

func (s *rationaleState) buildState() *pb.RationaleState {
	if s.firstHeight == 0 {
		return nil
	}
	return &pb.RationaleState{
		FirstHeight: s.firstHeight, OldLogSize: s.old.LogSize, HasOldProposals: !s.old.IsFinal,
		ConvertedValidators: s.convertedNames, SealedEndHeight: s.sealedEndHeight,
	}
}

// restoreRationaleState precedes restoreBucket. Only a legacy state has the field unsealed.
func restoreRationaleState(state *pb.RationaleState) rationaleState {
	s := rationaleState{
		firstHeight: state.GetFirstHeight(), convertedNames: state.GetConvertedValidators(),
		sealedEndHeight: state.GetSealedEndHeight(),
		old:             OldHistory{LogSize: state.GetOldLogSize(), IsFinal: state != nil && !state.GetHasOldProposals()},
	}
	for _, durable := range state.GetUnsealed() {
		s.listUnsealed(durable)
	}
	return s
}
