package voting

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The ledger defers a vote whose text is in a batch until that batch is durable. A decision must not depend on the
// batch, which needs the author's own links to a quorum. So the vote is repeated with its text inline if the batch is
// late or lost. The ledger extends a deadline for that long.

// storeRationale stores the vote of result with its text, and returns the vote that gets the digest.
func (v *Voter) storeRationale(t *task, result *callResult) *pb.Vote {
	judged := result.judgment.Vote
	vote := &pb.Vote{
		Verdict: judged.GetVerdict(), Citations: judged.GetCitations(),
		AbstentionReason: judged.GetAbstentionReason(), MissingObligation: judged.GetMissingObligation(),
	}
	if t.section, t.rationaleText = nil, ""; result.rationale != nil {
		t.section, t.rationaleText = v.config.Author.AddText(result.rationale, vote, t.id, t.admitted.GetDraw().KeyID)
	}
	return vote
}

// restoreVote reports whether a stored vote of an earlier run or attempt determines the task's vote, and casts it.
// A further judge call could contradict a deferred verdict, which would then never count.
func (v *Voter) restoreVote(t *task) bool {
	if t.isBundleRead || !t.isCounted() {
		return false
	}
	cast, isFound := v.config.Author.FindVote(t.admitted.ProposalID)
	if !isFound || !v.config.IsParticipating() {
		return false
	}
	isDeferred := t.admitted.IsVoteDeferred(v.config.Self)
	if !v.needsJudgment(t) || !isDeferred && !bytes.Equal(cast.GetAttemptId(), t.id[:]) {
		return false
	}
	v.withdrawQueuedCall(t)
	t.isJudgeStarted, t.isBundleRead, t.section = true, true, cast.Section
	t.needsInlineText = isDeferred && !cast.Section.AwaitsBatch()
	v.setVote(t, cast.GetVote())
	return true
}

// startSelection moves the votes that await a batch to the unsent tasks, if the next ballot takes texts.
func (v *Voter) startSelection() rationale.Selection {
	selection := v.config.Author.StartSelection(v.hasUrgentText)
	if selection.TakesTexts() {
		for _, t := range v.uncut {
			if t.isUncut = false; !t.isUnsent {
				t.isUnsent, v.unsent = true, append(v.unsent, t)
			}
		}
		clear(v.uncut)
		v.uncut, v.hasUrgentText = v.uncut[:0], false
	}
	return selection
}

// markUncut queues the task's vote for the next ballot that takes texts.
func (v *Voter) markUncut(t *task) {
	if v.hasUrgentText = v.hasUrgentText || t.needsInlineText; !t.isUncut {
		t.isUncut, v.uncut = true, append(v.uncut, t)
	}
}
