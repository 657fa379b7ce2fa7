package checker

import (
	"bytes"
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// otherLabel stands for the label of a proposal that no recorder sent.
	otherLabel      = "other"
	governanceLabel = "governance"
	claimLabel      = "gate"
)

type idempotencyKey struct{ client, key string }

// logEntry is what the later checks need of one entry of the final log.
type logEntry struct {
	encoded []byte
	// id is a proposal ID or an action ID.
	leafHash, id, changeID   history.Digest
	manifestDigest           []byte
	key                      idempotencyKey
	resource, action, domain string
	outcome                  pb.Outcome
	epoch, height            uint64
	ledgerTimeMs             int64
	isGovernance             bool
	claim                    *pb.Claim

	// replayLog sets these. current is the configuration in force before the entry.
	current     *configuration
	isSuspended bool
	waiver      *pb.Waiver
	// restrictions holds those in force before the entry.
	restrictions restrictions
	// resumedAtHeight is the height at which the domain's latest suspension ended, or 0.
	resumedAtHeight uint64

	// checkDecision sets these.
	hasVotes, hasDissent bool
}

// decodeEntry returns an empty entry if the final log has none at that position.
func (e *logEntry) decodeEntry() *pb.Entry {
	entry := &pb.Entry{}
	_ = proto.Unmarshal(e.encoded, entry) // loadLog keeps only what decodes.
	return entry
}

// loadLog merges the recorders' copies of the final log.
func (c *checker) loadLog() {
	encodedEntries := map[uint64][]byte{}
	for _, entry := range c.history.Entries {
		if other, isKnown := encodedEntries[entry.Index]; isKnown {
			c.assertTrue(NoFork, bytes.Equal(other, entry.Encoded), "two final logs differ at index %d", entry.Index)
		}
		encodedEntries[entry.Index] = entry.Encoded
	}
	c.log = make([]logEntry, len(encodedEntries))
	runInParallel(len(c.log), func(index int) {
		encoded, entry := encodedEntries[uint64(index)], &pb.Entry{}
		isPresent := proto.Unmarshal(encoded, entry) == nil && entry.GetIndex() == uint64(index) && (entry.GetDecision() == nil) != (entry.GetGovernance() == nil && entry.GetClaim() == nil)
		if c.assertTrue(OrderedReads, isPresent, "the final log has no entry with index %d at that position", index) {
			c.log[index] = summarizeEntry(encoded, entry)
		}
	})
	for _, entry := range c.log {
		label := cmp.Or(c.labels[entry.id], otherLabel)
		if entry.isGovernance {
			label = governanceLabel
		} else if entry.claim != nil {
			label = claimLabel
		}
		c.report.Outcomes[string(label)+" "+strings.ToLower(strings.TrimPrefix(entry.outcome.String(), "OUTCOME_"))]++
	}
	c.report.LogSize = len(c.log)
}

// summarizeEntry gives a resolution the client and the resource of its proposal, as a search does.
func summarizeEntry(encoded []byte, entry *pb.Entry) logEntry {
	decision, action := entry.GetDecision(), entry.GetGovernance().GetAction()
	proposal := cmp.Or(decision.GetSignedProposal().GetProposal(), action.GetResolution().GetProposal())
	summary := logEntry{
		encoded: encoded, leafHash: HashLeaf(encoded), id: HashProposal(proposal), changeID: hashParts("change", EncodeMessage(proposal.GetChange())),
		manifestDigest: proposal.GetManifestDigest(), key: idempotencyKey{proposal.GetClient(), proposal.GetIdempotencyKey()},
		resource: proposal.GetChange().GetResource(), action: proposal.GetChange().GetAction(), domain: decision.GetDomain(), outcome: decision.GetOutcome(),
		epoch: entry.GetEpoch(), height: entry.GetHeight(), ledgerTimeMs: entry.GetLedgerTimeMs(), isGovernance: entry.GetGovernance() != nil,
	}
	if entry.GetClaim() != nil {
		summarizeClaim(&summary, entry.GetClaim())
	}
	if summary.isGovernance {
		summary.id, summary.outcome = HashAction(action), getActionOutcome(action)
	}
	return summary
}

func getActionOutcome(action *pb.Action) pb.Outcome {
	switch {
	case action.GetChange() != nil:
		return pb.Outcome_OUTCOME_CONFIGURED
	case action.GetSuspension() != nil:
		return pb.Outcome_OUTCOME_SUSPENDED
	case action.GetOutage() != nil && len(action.GetOutage().GetDomains()) == 0:
		return pb.Outcome_OUTCOME_OUTAGE_ENDED
	case action.GetOutage() != nil:
		return pb.Outcome_OUTCOME_OUTAGE
	case action.GetWaiver() != nil:
		return pb.Outcome_OUTCOME_WAIVER
	case action.GetRestriction() != nil:
		return pb.Outcome_OUTCOME_RESTRICTED
	case action.GetRestrictionRelease() != nil:
		return pb.Outcome_OUTCOME_RESTRICTION_RELEASED
	case action.GetWithdrawal() != nil:
		return pb.Outcome_OUTCOME_WITHDRAWN
	case action.GetLabel() != nil:
		return pb.Outcome_OUTCOME_LABELLED
	case action.GetResolution().GetApproved():
		return pb.Outcome_OUTCOME_RESOLVED_APPROVED
	default:
		return pb.Outcome_OUTCOME_RESOLVED_DENIED
	}
}
