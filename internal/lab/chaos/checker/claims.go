package checker

import (
	"math"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// summarizeClaim completes the summary of a claim entry.
func summarizeClaim(summary *logEntry, record *pb.ClaimRecord) {
	summary.claim, summary.key.client = record.GetClaim(), record.GetClaim().GetClient()
	switch record.GetDenial() {
	case pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED:
		summary.outcome = acceptedOutcomes[record.GetClaim().GetKind()]
	case pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED:
		summary.outcome = pb.Outcome_OUTCOME_ALREADY_CLAIMED
	default:
		summary.outcome = pb.Outcome_OUTCOME_CLAIM_DENIED
	}
}

var acceptedOutcomes = map[pb.ClaimKind]pb.Outcome{
	pb.ClaimKind_CLAIM_KIND_ACQUIRE: pb.Outcome_OUTCOME_CLAIMED,
	pb.ClaimKind_CLAIM_KIND_APPLIED: pb.Outcome_OUTCOME_APPLIED,
	pb.ClaimKind_CLAIM_KIND_FAILED:  pb.Outcome_OUTCOME_FAILED,
}

// checkClaims checks that the log grants each authorization once and before its withdrawal, and that gates agree with the log.
func (c *checker) checkClaims() {
	var actions []*pb.Entry
	holders := map[uint64]string{}
	for position := range c.log {
		summary := &c.log[position]
		if summary.isGovernance {
			actions = append(actions, summary.decodeEntry())
		}
		if summary.outcome != pb.Outcome_OUTCOME_CLAIMED {
			continue
		}
		for _, index := range summary.claim.GetEntryIndexes() {
			isAuthorization := index < uint64(position) && (c.log[index].outcome == pb.Outcome_OUTCOME_COMMITTED || c.log[index].outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED)
			if c.assertTrue(ClaimedOnce, isAuthorization && holders[index] == "", "entry %d grants entry %d, which is no unclaimed authorization", position, index) {
				c.assertTrue(ClaimedOnce, c.findWithdrawal(actions, index) > uint64(position), "entry %d grants entry %d after its withdrawal", position, index)
				holders[index] = summary.claim.GetClaimId()
			}
		}
	}
	for _, claim := range c.history.Claims {
		switch holder := holders[claim.Index]; {
		case claim.Error != "":
			c.assertTrue(ClaimedOnce, !claim.IsAlreadyClaimed || holder != "" && holder != claim.ClaimID,
				"claim ID %q was told that another holds entry %d, whose holder is %q", claim.ClaimID, claim.Index, holder)
		case c.assertTrue(ClaimedOnce, holder != "" && holder == claim.ClaimID, "claim ID %q passed for entry %d, whose holder is %q", claim.ClaimID, claim.Index, holder):
			c.assertTrue(ClaimedOnce, c.findWithdrawal(actions, claim.Index) >= claim.ConfirmedSize, "claim ID %q passed for entry %d after its withdrawal", claim.ClaimID, claim.Index)
		}
	}
}

// findWithdrawal returns the index of the first later action that suspends the entry's domain, revokes its client, withdraws it or labels it harmful.
func (c *checker) findWithdrawal(actions []*pb.Entry, index uint64) uint64 {
	target := &c.log[index]
	for _, entry := range actions {
		action := entry.GetGovernance().GetAction()
		revokesClient := func(operation *pb.Operation) bool { return operation.GetRevokeClient() == target.key.client }
		if entry.GetIndex() > index && (action.GetSuspension() != nil && action.GetSuspension().GetDomain() == target.domain ||
			action.GetWithdrawal() != nil && action.GetWithdrawal().GetEntryIndex() == index ||
			action.GetLabel().GetHarmful() && action.GetLabel().GetEntryIndex() == index || slices.ContainsFunc(action.GetChange().GetOperations(), revokesClient)) {
			return entry.GetIndex()
		}
	}
	return math.MaxUint64
}
