package voting

import (
	"bytes"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A leader can read a ballot and withhold it. If the validator then restarted and called its judge again, a rejection or
// an abstention could become an endorsement within one counted attempt. So each such vote is durable before it is sent,
// and stays so until a finalized block has it, or for as long as another epoch may resume the vote.
// A lost endorsement needs no record: a second call cannot improve on it.
// An error that the judge attributes to the case is stored too. The ledger takes it as no answer, so it stays until the proposal ends or the ledger counts a repetition.

// storeDissent shares the fsync that precedes every ballot. It needs its own only while no ballot can be sent, as without a quorum.
func (v *Voter) storeDissent(t *task, vote *pb.Vote) {
	if vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE {
		return
	}
	draw := t.admitted.GetDraw()
	v.config.Store.AppendDissent(&pb.Dissent{
		ProposalId: draw.ProposalID[:], KeyId: draw.KeyID[:], Height: v.config.Finalized.GetHeight(),
		PolicyDigest: t.header.GetPolicyDigest(), JudgeVersion: t.judged.JudgeVersion, Vote: vote,
	})
	t.voteSyncNumber = v.config.Syncer.GetNextSyncNumber()
	v.config.Syncer.RunAfterSharedSync(func() {})
}

// repeatDissent reports whether a stored dissent determines the task's vote, and casts it with its stored rationale.
func (v *Voter) repeatDissent(t *task) bool {
	dissent := v.config.Store.FindDissent(t.proposalID)
	if dissent.GetVote() == nil || !t.hasJudgeAndPolicy(dissent.GetJudgeVersion(), dissent.GetPolicyDigest()) {
		return false
	}
	v.repeatVote(t, dissent.GetVote(), "")
	return true
}

// revokeDissent appends a record without a vote, because a deletion is not durable.
func (v *Voter) revokeDissent(dissent *pb.Dissent) {
	v.config.Store.AppendDissent(&pb.Dissent{ProposalId: dissent.GetProposalId(), KeyId: dissent.GetKeyId()})
	v.config.Syncer.RunAfterSharedSync(func() {})
}

func (t *task) hasJudgeAndPolicy(judgeVersion string, policyDigest []byte) bool {
	return t.judged.JudgeVersion == judgeVersion && bytes.Equal(t.header.GetPolicyDigest(), policyDigest)
}

// pruneDissents must be called while the speculative ledger is at the finalized block.
// A restarted validator executes earlier blocks again, which may precede the admission of a dissent's proposal.
func (v *Voter) pruneDissents() {
	v.config.Store.DeleteDissents(func(dissent *pb.Dissent) bool {
		proposalID := signing.Digest(dissent.GetProposalId())
		return v.config.Finalized.GetHeight() > dissent.GetHeight() && !v.config.Speculative.MayResumeDraw(proposalID) &&
			!v.config.Speculative.LacksAnswerOf(proposalID, signing.Digest(dissent.GetKeyId()), v.config.Self)
	})
}
