package ledger

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Entry is a new leaf of the log. Its digests are those of signing.IdentifyEntry.
type Entry struct {
	// Entry lacks the citation rows of a decision's vote table. Only Encoded has them.
	Entry *pb.Entry
	// LeafHash is the RFC 6962 hash of Encoded.
	Encoded, LeafHash []byte
	ProposalID, KeyID signing.Digest
	// ClaimTime is the estimated time of the execution of a claim of several entries, and otherwise 0.
	ClaimTime time.Duration
}

var rangeFactory = &compact.RangeFactory{Hash: hashChildren}

// hashChildren is that of rfc6962.DefaultHasher, without the allocation of a hash state.
func hashChildren(left, right []byte) []byte {
	digest := sha256.Sum256(append(append(append(make([]byte, 0, 1+2*sha256.Size), rfc6962.RFC6962NodeHashPrefix), left...), right...))
	return digest[:]
}

// appendGovernance completes an entry that has its record and its configuration, and appends it to the log.
func (l *Ledger) appendGovernance(entry *pb.Entry, id, keyID signing.Digest) {
	l.completeEntry(entry)
	l.appendLeaf(entry, append([]byte{rfc6962.RFC6962LeafHashPrefix}, signing.Marshal(entry)...), id, keyID)
}

// appendClaim gives the entry the IDs of signing.IdentifyClaimRecord. The field numbers are those of log.proto.
func (l *Ledger) appendClaim(entry *pb.Entry, claim *InspectedClaim) {
	switch w := &l.writer; {
	case entry.GetClaim().GetDenial() != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED:
		l.appendGovernance(entry, claim.RequestID, claim.RequestID)
	case entry.GetConfiguration() != nil:
		l.appendGovernance(entry, claim.acceptedID, claim.RequestID)
	default: // The record has only the claim.
		l.beginLeaf(entry)
		start := w.BeginMessage(40)
		w.WriteBytes(1, claim.encodedClaim)
		w.EndMessage(start)
		l.appendLeaf(entry, l.cloneBytes(w.Encoded), claim.acceptedID, claim.RequestID)
	}
	l.result.Entries[len(l.result.Entries)-1].ClaimTime = l.conflicts.estimateClaimTime(entry.GetClaim())
}

// beginLeaf completes entry, and starts l.writer with the fields that all entries have.
func (l *Ledger) beginLeaf(entry *pb.Entry) {
	l.completeEntry(entry)
	w := &l.writer
	w.Encoded = append(w.Encoded[:0], rfc6962.RFC6962LeafHashPrefix)
	w.WriteUint64(1, uint64(entry.GetVersion()))
	w.WriteUint64(2, entry.GetIndex())
	w.WriteUint64(3, entry.GetEpoch())
	w.WriteUint64(4, entry.GetHeight())
	w.WriteUint64(5, uint64(entry.GetLedgerTimeMs()))
}

func (l *Ledger) appendDecision(p *proposal, result policy.Result) {
	entry := l.buildDecision(p, result)
	l.beginLeaf(entry)
	writeDecisionEntry(&l.writer, entry, p)
	l.appendLeaf(entry, l.cloneBytes(l.writer.Encoded), p.id, p.keyID)
}

func (l *Ledger) completeEntry(entry *pb.Entry) {
	entry.Version, entry.Index, entry.Epoch = policy.Version, l.frontier.End(), l.log.Committee.Epoch
	entry.Height, entry.LedgerTimeMs = l.header.GetHeight(), l.timeMs
}

// appendLeaf takes the encoded entry behind the one-byte prefix of a leaf.
func (l *Ledger) appendLeaf(entry *pb.Entry, leaf []byte, id, keyID signing.Digest) {
	digest := sha256.Sum256(leaf)
	leafHash := l.cloneBytes(digest[:])
	if err := l.frontier.Append(leafHash, nil); err != nil {
		panic(fmt.Sprintf("append entry %d to the Merkle frontier: %v", entry.GetIndex(), err))
	}
	l.result.Entries = append(l.result.Entries, Entry{Entry: entry, Encoded: leaf[1:], LeafHash: leafHash, ProposalID: id, KeyID: keyID})
}

// decisionMessages holds the value of Entry.Entry in one allocation, apart from abstentions.
type decisionMessages struct {
	entry    pb.Entry
	decision pb.Decision
	votes    pb.VoteTable
	bitmaps  [validatorset.MaxValidators / 8]byte
}

func (l *Ledger) buildDecision(p *proposal, result policy.Result) *pb.Entry {
	messages := l.spareEntries.takeValue()
	bitmaps := messages.bitmaps[:0]
	encodeSet := func(set *validatorset.Set) []byte {
		start := len(bitmaps)
		bitmaps = set.AppendEncoded(bitmaps)
		return bitmaps[start:len(bitmaps):len(bitmaps)]
	}
	entry, decision := &messages.entry, &messages.decision
	entry.Decision, entry.Configuration = decision, p.configuration.Reference
	decision.SignedProposal, decision.PolicyDigest, decision.FirstHeight = p.signed, p.getPolicyDigest(), p.firstPosition.Height
	decision.Outcome, decision.EscalationReason, decision.Lineages = result.Outcome, result.Reason, result.Lineages
	decision.Encoding, decision.StoredBy, decision.CheckedBy = p.available.Header.GetEncoding(), encodeSet(&p.available.StoredBy), encodeSet(&p.available.CheckedBy)
	decision.EvidenceSummary = p.available.Header.GetEvidenceSummary()
	if result.Reason == pb.EscalationReason_ESCALATION_REASON_RESTRICTED {
		decision.RestrictionIndex = new(l.findRestriction(p).GetEntryIndex())
	}
	if p.isCanary {
		decision.Outcome, decision.CanaryOutcome = pb.Outcome_OUTCOME_CANARY, result.Outcome
	}
	if p.domain != nil {
		decision.Domain = p.domain.Name
	}
	if l.isCalibrated(p.domain) {
		decision.ProfileDigest = p.domain.Rule.Digest[:]
	} else if !p.isObservation() {
		return entry
	}
	if p.needsVotes() && result.Reason != pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED {
		decision.Votes, decision.Panel = &messages.votes, p.panel.GetNumber()
		decision.RaisedMinimums = !p.isObservation() && p.domain.Rule.RaisesMinimums()
		// A waiver can name a lineage that the proposal's configuration has quarantined or removed.
		if waived := l.findWaivedLineage(p.domain); !p.isObservation() && p.domain.Rule.HasLineage(waived) {
			decision.WaivedLineage = waived
		}
		if decision.GetWaivedLineage() != "" && decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
			decision.Waiver = l.outage.waiverProof.record
		}
		decision.Votes.EndorsedBy, decision.Votes.RejectedBy = encodeSet(&p.votes.endorsedBy), encodeSet(&p.votes.rejectedBy)
		if !p.votes.repeatedBy.IsEmpty() {
			decision.Votes.RepeatedBy = p.votes.repeatedBy.Encode()
		}
		for _, row := range p.votes.abstentions {
			decision.Votes.Abstentions = append(decision.Votes.Abstentions,
				&pb.AbstentionRow{Reason: row.reason, MissingObligation: row.missingObligation, Validators: row.validators.Encode()})
		}
	}
	return entry
}

// writeDecisionEntry follows beginLeaf, and encodes the result of buildDecision with the citations of p. The numbers are those of log.proto.
func writeDecisionEntry(w *wire.Writer, entry *pb.Entry, p *proposal) {

	decision, start := entry.GetDecision(), w.BeginMessage(6)
	w.WriteBytes(1, p.encodedSigned)
	w.WriteUint64(2, uint64(decision.GetOutcome()))
	w.WriteUint64(3, uint64(decision.GetEscalationReason()))
	for _, lineage := range decision.GetLineages() {
		w.WriteString(4, lineage)
	}
	w.WriteString(5, decision.GetDomain())
	w.WriteBytes(6, decision.GetPolicyDigest())
	w.WriteBytes(7, decision.GetProfileDigest())
	w.WriteUint64(8, decision.GetFirstHeight())
	writeEncoding(w, 9, decision.GetEncoding())
	w.WriteBytes(10, decision.GetStoredBy())
	w.WriteBytes(11, decision.GetCheckedBy())
	if decision.GetVotes() != nil {
		p.votes.writeMessage(w, 12)
	}
	w.WriteUint64(13, uint64(decision.GetPanel()))
	w.WriteString(14, decision.GetWaivedLineage())
	w.WriteBytes(15, decision.GetEvidenceSummary())
	if decision.RestrictionIndex != nil { // An optional field is written even if it is 0.
		w.Encoded = protowire.AppendVarint(protowire.AppendTag(w.Encoded, 16, protowire.VarintType), decision.GetRestrictionIndex())
	}
	if decision.GetWaiver() != nil {
		w.WriteBytes(17, signing.Marshal(decision.GetWaiver()))
	}
	w.WriteUint64(30, protowire.EncodeBool(decision.GetRaisedMinimums()))
	w.WriteUint64(40, uint64(decision.GetCanaryOutcome()))
	w.EndMessage(start)

	if reference := entry.GetConfiguration(); reference != nil {
		start := w.BeginMessage(8)
		w.WriteUint64(1, reference.GetSequence())
		w.WriteUint64(2, reference.GetEntryIndex())
		w.WriteBytes(3, reference.GetDigest())
		w.EndMessage(start)
	}
}

func writeEncoding(w *wire.Writer, field protowire.Number, encoding *pb.Encoding) {
	start := w.BeginMessage(field)
	w.WriteBytes(1, encoding.GetShardRoot())
	w.WriteUint64(2, encoding.GetPackedSize())
	w.EndMessage(start)
}
