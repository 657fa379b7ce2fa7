package checker

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkDraws checks that a change takes no votes once it has used up its attempts in the cooldown.
// Only a proposal that could withdraw an authorization of the resource, or one that is pending, may, and it must not commit.
func (c *checker) checkDraws() {
	parameters := c.configurations[0].source.GetParameters()
	dissentTimesMs, authorizationIndexes, appliedHeights := map[history.Digest][]int64{}, map[string][]uint64{}, map[uint64]uint64{}
	for index, entry := range c.log {
		if entry.outcome == pb.Outcome_OUTCOME_COMMITTED || entry.outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED {
			resource := getResource(entry.decodeEntry())
			authorizationIndexes[resource] = append(authorizationIndexes[resource], uint64(index))
		}
		for _, claimedIndex := range entry.claim.GetEntryIndexes() {
			if entry.outcome == pb.Outcome_OUTCOME_APPLIED && appliedHeights[claimedIndex] == 0 {
				appliedHeights[claimedIndex] = entry.height
			}
		}
		if !entry.hasVotes {
			continue
		}
		timesMs := dissentTimesMs[entry.changeID]
		expiredCount, _ := slices.BinarySearch(timesMs, entry.ledgerTimeMs-parameters.GetCooldownMs()+1)
		isPermitted := len(timesMs)-expiredCount < int(parameters.GetMaxAttemptsPerChange()) ||
			entry.outcome != pb.Outcome_OUTCOME_COMMITTED && slices.ContainsFunc(authorizationIndexes[getResource(entry.decodeEntry())], func(authorizationIndex uint64) bool {
				return c.mayWithdraw(entry.decodeEntry().GetDecision(), &c.log[authorizationIndex], appliedHeights[authorizationIndex])
			}) || entry.outcome != pb.Outcome_OUTCOME_COMMITTED && c.mayWithdrawPending(index)
		c.assertTrue(NoSecondDraw, isPermitted, "entry %d has votes on a change that drew %d dissents in the cooldown", index, len(timesMs)-expiredCount)
		if entry.hasDissent && entry.outcome != pb.Outcome_OUTCOME_COMMITTED {
			dissentTimesMs[entry.changeID] = append(timesMs, entry.ledgerTimeMs)
		}
	}
}

// mayWithdrawPending reports whether another proposal of the resource, with older evidence, was pending at the admission of the entry at index.
func (c *checker) mayWithdrawPending(index int) bool {
	entry := c.log[index].decodeEntry()
	for otherIndex := len(c.log) - 1; otherIndex >= 0 && c.log[otherIndex].height >= entry.GetDecision().GetFirstHeight(); otherIndex-- {
		if other := &c.log[otherIndex]; otherIndex != index && other.hasVotes && other.outcome != pb.Outcome_OUTCOME_CANARY && other.outcome != pb.Outcome_OUTCOME_OBSERVED {
			pending := other.decodeEntry()
			if getResource(pending) == getResource(entry) && pending.GetDecision().GetFirstHeight() <= entry.GetDecision().GetFirstHeight() &&
				hasNewerEvidence(entry.GetDecision(), pending.GetDecision(), math.MaxInt64) {
				return true
			}
		}
	}
	return false
}

// getResource returns the resource of the change that entry decides or resolves.
func getResource(entry *pb.Entry) string {
	return cmp.Or(entry.GetDecision().GetSignedProposal().GetProposal(), entry.GetGovernance().GetAction().GetResolution().GetProposal()).GetChange().GetResource()
}

// mayWithdraw reports whether authorization existed and was not applied at the admission of decision, and has older evidence.
// appliedHeight is 0 if it is not applied. Expiry is not checked: it follows the steady clock, which entries do not record.
func (c *checker) mayWithdraw(decision *pb.Decision, authorization *logEntry, appliedHeight uint64) bool {
	if authorization.height > decision.GetFirstHeight() || appliedHeight != 0 && appliedHeight < decision.GetFirstHeight() {
		return false
	}
	decided := authorization.decodeEntry()
	if resolution := decided.GetGovernance().GetAction().GetResolution(); resolution != nil && resolution.GetEscalationIndex() < uint64(len(c.log)) {
		decided = c.log[resolution.GetEscalationIndex()].decodeEntry()
	}
	maxTimeMs := decided.GetLedgerTimeMs() + authorization.current.source.GetParameters().GetMaxProposalLifetimeMs()
	return hasNewerEvidence(decision, decided.GetDecision(), maxTimeMs)
}

// hasNewerEvidence reports whether an objection to an item of decision would withdraw other, whose times count up to maxTimeMs.
func hasNewerEvidence(decision, other *pb.Decision, maxTimeMs int64) bool {
	authorizedItems := listBoundItems(other)
	isSameChange := proto.Equal(decision.GetSignedProposal().GetProposal().GetChange(), other.GetSignedProposal().GetProposal().GetChange())
	return slices.ContainsFunc(listBoundItems(decision), func(item *pb.ItemSummary) bool {
		if !isSameChange && (item.GetSingleUse() || item.GetResultDigest() != nil) {
			return false
		}
		isNewest := isSameChange // Only a newer item of the same source withdraws another change.
		for _, authorized := range authorizedItems {
			if item.GetIssuedAtMs() <= min(authorized.GetIssuedAtMs(), maxTimeMs) {
				isNewest = false
			} else if item.GetSourceChecksum() == authorized.GetSourceChecksum() {
				return true
			}
		}
		return isNewest
	})
}

// listBoundItems returns the items that are attested for the resource of the decision's change.
func listBoundItems(decision *pb.Decision) []*pb.ItemSummary {
	summary := &pb.EvidenceSummary{}
	_ = proto.Unmarshal(decision.GetEvidenceSummary(), summary) // The ledger also reads a malformed summary up to its defect.
	return slices.DeleteFunc(summary.GetItems(), func(item *pb.ItemSummary) bool { return !item.GetIsBound() })
}
