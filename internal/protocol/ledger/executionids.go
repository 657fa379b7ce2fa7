package ledger

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Proposal.execution_id binds an authorization to an execution key of its proposer. A claim of that authorization is
// foreign unless it is the exclusive claim of that key, which executions.go decides.
//
// Invariant: a foreign claim is granted only as the first grant of the key, and only while nobody has denied or
// withdrawn a proposal with the key. A gateway may submit a call again before it learns the call's state, so the
// second commit must authorize no other executor. Blocks before version 6 admit no proposal with the field.

// getProposalExecutionKey returns the zero key for a proposal without an execution ID.
func getProposalExecutionKey(source *pb.Proposal) conflictKey {
	if source.GetExecutionId() == "" {
		return conflictKey{}
	}
	return getExecutionKey(&pb.Claim{Client: source.GetClient(), ClaimId: source.GetExecutionId()})
}

// getOverrulingKey returns the key in Ledger.executions whose value is one more than the index of the last entry that
// has denied or withdrawn a proposal with executionKey.
func getOverrulingKey(executionKey conflictKey) conflictKey {
	digest := signing.Hash("execution-overruling", executionKey[:])
	return conflictKey(digest[:])
}

func (f *footprint) isForeignClaim(claim *pb.Claim) bool {
	return f.executionKey != conflictKey{} && (!claim.GetIsExclusive() || f.executionKey != getExecutionKey(claim))
}

// denyExecutionIDs returns the denial of a foreign claim, without that claim, or nil. isRetry is set for its holder.
func (l *Ledger) denyExecutionIDs(claim *pb.Claim, footprints []storedFootprint, isRetry bool) *pb.ClaimRecord {
	var claimedKeys map[conflictKey]bool
	for offset := range footprints {
		f := &footprints[offset]
		if !f.isForeignClaim(claim) {
			continue
		}
		if claimedKeys == nil { // The record of the claim's own key would make its results those of an exclusive claim.
			claimedKeys = map[conflictKey]bool{getExecutionKey(claim): true}
		}
		denial := &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_EXECUTION_ID_USED, DeniedIndex: f.entryIndex}
		last, overruling := l.findExecutionByKey(f.executionKey), l.executions.findRecord(getOverrulingKey(f.executionKey))
		switch {
		case last != nil && (!isRetry || last.authorizationBits != computeIndexBits(f.entryIndex)):
			denial.BlockingIndex = new(last.lastIndex)
			return denial
		case overruling.value != 0:
			denial.Denial = pb.ClaimDenial_CLAIM_DENIAL_EXECUTION_ID_OVERRULED
			denial.WithdrawalIndex = new(uint64(overruling.value) - 1)
			return denial
		case claimedKeys[f.executionKey]:
			return denial
		}
		claimedKeys[f.executionKey] = true
	}
	return nil
}

// consumeExecutionIDs makes the log's next entry, which grants claim, the last of each key to which it is foreign.
func (l *Ledger) consumeExecutionIDs(claim *pb.Claim, footprints []storedFootprint) {
	for offset := range footprints {
		if f := &footprints[offset]; f.isForeignClaim(claim) {
			record := keyRecord{key: f.executionKey, value: int64(l.frontier.End()) + 1}
			record.indexBits = computeIndexBits(f.entryIndex)
			l.setExecutionRecord(record, maxExecutionKeys)
		}
	}
}

// trackOverruling takes the valid action of the entry at entryIndex. Only the receipts of these kinds are verified.
func (l *Ledger) trackOverruling(signed *pb.SignedAction, entryIndex uint64) {
	action, target := signed.GetAction(), signed.GetReceipt().GetEntry()
	isDenial := action.GetResolution() != nil && !action.GetResolution().GetApproved()
	if !isDenial && action.GetWithdrawal() == nil && !action.GetLabel().GetHarmful() {
		return
	}
	source := target.GetDecision().GetSignedProposal().GetProposal()
	if source == nil {
		source = target.GetGovernance().GetAction().GetResolution().GetProposal()
	}
	if key := getProposalExecutionKey(source); key != (conflictKey{}) {
		l.setExecutionRecord(keyRecord{key: getOverrulingKey(key), value: int64(entryIndex) + 1}, maxExecutionKeys)
	}
}
