package version1

import (
	"fmt"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Entry is a new leaf of the log. Its digests are those of signing.IdentifyEntry.
type Entry struct {
	Entry *pb.Entry
	// LeafHash is the RFC 6962 hash of Encoded.
	Encoded, LeafHash []byte
	ProposalID, KeyID signing.Digest
}

var rangeFactory = &compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}

// appendEntry completes an entry that has its record and its configuration, and appends it to the log.
func (l *Ledger) appendEntry(entry *pb.Entry, id, keyID signing.Digest) {
	entry.Version, entry.Index, entry.Epoch = Version, l.frontier.End(), l.log.Committee.Epoch
	entry.Height, entry.LedgerTimeMs = l.header.GetHeight(), l.timeMs
	encoded := signing.Marshal(entry)
	leafHash := rfc6962.DefaultHasher.HashLeaf(encoded)
	if err := l.frontier.Append(leafHash, nil); err != nil {
		panic(fmt.Sprintf("append entry %d to the Merkle frontier: %v", entry.GetIndex(), err))
	}
	l.entries = append(l.entries, Entry{Entry: entry, Encoded: encoded, LeafHash: leafHash, ProposalID: id, KeyID: keyID})
}

func (l *Ledger) appendDecision(p *proposal, result policy.Result) {
	decision := &pb.Decision{
		SignedProposal: p.signed, PolicyDigest: p.getPolicyDigest(), FirstHeight: p.firstPosition.Height,
		Outcome: result.Outcome, EscalationReason: result.Reason, Lineages: result.Lineages,
		Encoding: p.available.Header.GetEncoding(), StoredBy: p.available.StoredBy.Encode(), CheckedBy: p.available.CheckedBy.Encode(),
	}
	if p.isCanary {
		decision.Outcome, decision.CanaryOutcome = pb.Outcome_OUTCOME_CANARY, result.Outcome
	}
	if p.domain != nil {
		decision.Domain = p.domain.Name
	}
	if l.isCalibrated(p.domain) {
		decision.ProfileDigest = p.domain.Rule.Digest[:]
		if p.needsVotes() {
			decision.Votes = p.votes.buildMessage()
		}
	}
	l.appendEntry(&pb.Entry{Decision: decision, Configuration: p.configuration.Reference}, p.id, p.keyID)
}
