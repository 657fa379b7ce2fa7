package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestRewordingGivesNoDrawBeyondTheAttemptLimit(t *testing.T) {
	h := startHarness(t, newFixture(4, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate = "value.ok"
			}
		}
	}))
	decideVariant := func(number uint32, vote *pb.Vote) pb.Outcome {
		proposal := newProposal(fmt.Sprint(number), "edge")
		proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", fmt.Sprint(number), 1)
		id := h.admitAttempt(0, h.newAttempt(proposal, 60_000))
		h.queueEvidence(id)
		h.queueVote(h.online, id, vote)
		return h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome()
	}
	limit := h.Log.Parameters.GetMaxAttemptsPerChange()
	for number := range limit {
		requireEqual(t, "outcome", decideVariant(number, newRejection("/0")), refused)
	}
	var violation error
	if decideVariant(limit, newEndorsement("")) == committed {
		violation = fmt.Errorf("a change with another reason commits after %d refusals", limit)
	}
	knownbug.ExpectFailure(t, "V4-17", violation, "commits after")
}

func TestProposalThatAnEpochDropsKeepsItsAttempts(t *testing.T) {
	h := newHarness(t)
	decideEarlier := h.orderParameters(&pb.Parameters{CooldownMs: dayMs})
	changeID := h.requirePending(h.startVoting("pending", "a")).GetDraw().ChangeID
	h.enterNextEpoch(decideEarlier())
	var violation error
	if count := h.ledger.cooldown.getCount(changeID); count > 0 {
		violation = fmt.Errorf("the dropped proposal has used %d attempts without a dissent", count)
	}
	knownbug.ExpectFailure(t, "L30", violation, "has used 1 attempts")
}

func TestDenialOfAnInheritedApprovalNamesNoUnrelatedSuspension(t *testing.T) {
	h, source := newClaimHarnessInVersion(t, version2), newProposal("key", "network")
	source.Change.Content = `{"direction":"egress"}`
	h.queueEvidence(h.admitAttempt(0, h.newAttempt(source, 60_000)))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	approval := h.approveEscalation(0)
	h.blockVersion = signing.ProtocolVersion
	h.applyAction(h.draftSuspension("access"))
	h.queueClaims(2, h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, approval))
	var violation error
	if denial := h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial(); denial != precedesUpgrade {
		violation = fmt.Errorf("the denial is %v, expected %v", denial, precedesUpgrade)
	}
	knownbug.ExpectFailure(t, "V4-62", violation, "is CLAIM_DENIAL_SUSPENDED")
}

func TestWriteHistoryStaysWithinItsKeyLimit(t *testing.T) {
	require.SkipIfShort(t)
	const maxKeyCount, writeCount = 400_000, 3 * keyShardCount * journalBucketRecords
	var c conflictState
	var forgottenMs int64
	var peakCount int
	for nowMs := int64(1); nowMs <= writeCount; nowMs++ {
		forgottenMs = c.setWrite(keyRecord{key: bundle.ComputeFingerprint(fmt.Append(nil, nowMs)), value: nowMs}, forgottenMs, nowMs, maxKeyCount)
		peakCount = max(peakCount, c.history.pageRecordCount)
	}
	var violation error
	if peakCount > maxKeyCount+journalBucketRecords {
		violation = fmt.Errorf("the history grows to %d keys, the limit is %d", peakCount, maxKeyCount)
	}
	knownbug.ExpectFailure(t, "L27", violation, "the history grows to")
}
