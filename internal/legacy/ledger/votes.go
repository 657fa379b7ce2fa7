package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// typicalCitationCount is the number of rows up to which findValidVoters does not allocate.
const typicalCitationCount = 12

// voteTable holds the votes on one proposal. Only a validator's one final vote adds citations, which bounds its size.
type voteTable struct {
	obligationCount uint32
	byzantineCount  int
	// irrelevantCount is the number of further endorsements that cannot change the result of the last evaluation.
	// Snapshots omit it, because 0 only costs an evaluation.
	irrelevantCount int
	// excluded holds the validators that were quarantined at any time since the admission.
	excluded validatorset.Set

	endorsedBy, rejectedBy validatorset.Set
	citationTable
	abstentions []abstention
}

type abstention struct {
	reason            pb.AbstentionReason
	missingObligation uint32
	validators        validatorset.Set
}

func (a abstention) isJudgeFailure() bool {
	return a.reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE || a.reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT
}

// applyVote applies the vote and the confirmations of a statement, and reports whether they can affect the
// proposal's evaluation.
func (t *voteTable) applyVote(validator int, vote *ballot.IndexedVote, index *ballot.Index, cache *rowCache, hasFurtherObjections bool) (isChanged bool) {
	if t.excluded.Contains(validator) {
		return false
	}
	if verdict := vote.GetVerdict(); verdict != pb.Verdict_VERDICT_UNSPECIFIED && !t.endorsedBy.Contains(validator) && !t.rejectedBy.Contains(validator) {
		if verdict == pb.Verdict_VERDICT_ABSTAIN {
			isChanged = t.applyAbstention(validator, vote)
		} else if citations := index.GetCitations(vote); (hasFurtherObjections || verdict == pb.Verdict_VERDICT_ENDORSE || len(citations) == 1) &&
			t.applyVerdict(validator, verdict, citations) {
			t.addCitations(validator, citations, index, cache)
			t.irrelevantCount--
			isChanged = verdict == pb.Verdict_VERDICT_REJECT || t.irrelevantCount < 0
		}
	}
	for _, citation := range index.GetConfirmations(vote) {
		_, row := t.findRow(resolveCitation(citation, index))
		if row != nil && !row.getCitedBy().hasValidator(validator) && !row.getConfirmedBy().hasValidator(validator) {
			row.getConfirmedBy().addValidator(validator)
			isChanged = true
		}
	}
	return isChanged
}

// excludeValidators removes the votes and confirmations of validators, and ignores their later ones.
func (t *voteTable) excludeValidators(validators validatorset.Set) {
	for validator := range validators.Subtract(t.excluded).All() {
		t.excluded.Add(validator)
		t.endorsedBy.Remove(validator)
		t.rejectedBy.Remove(validator)
		t.removeAbstention(validator)
		for _, row := range t.listRows() {
			row.getCitedBy().removeValidator(validator)
			row.getConfirmedBy().removeValidator(validator)
		}
	}
}

// applyVerdict ignores an endorsement or a rejection whose form could not pass the justification check.
func (t *voteTable) applyVerdict(validator int, verdict pb.Verdict, citations []ballot.IndexedCitation) bool {
	if verdict == pb.Verdict_VERDICT_ENDORSE {
		if len(citations) != int(t.obligationCount) || slices.ContainsFunc(citations, func(c ballot.IndexedCitation) bool { return c.GetItem() == 0 }) {
			return false
		}
		t.endorsedBy.Add(validator)
	} else {
		if len(citations) == 0 || !t.hasValidObjections(citations) {
			return false
		}
		t.rejectedBy.Add(validator)
	}
	if len(t.abstentions) > 0 {
		t.removeAbstention(validator)
	}
	return true
}

// hasValidObjections reports whether the citations of a rejection have existing obligations, and distinct pairs of obligation and item.
func (t *voteTable) hasValidObjections(citations []ballot.IndexedCitation) bool {
	for index, citation := range citations {
		if citation.GetObligation() > t.obligationCount || slices.ContainsFunc(citations[:index], func(other ballot.IndexedCitation) bool {
			return other.GetObligation() == citation.GetObligation() && other.GetItem() == citation.GetItem()
		}) {
			return false
		}
	}
	return true
}

// applyAbstention keeps a validator's first abstention, except that the judge's own answer replaces a failure to get one.
// The result therefore does not depend on how often, or in which order, the validator's ballots are ordered.
func (t *voteTable) applyAbstention(validator int, vote *ballot.IndexedVote) bool {
	reason, missingObligation := vote.GetAbstention()
	if reason == pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED || pb.AbstentionReason_name[int32(reason)] == "" || missingObligation > t.obligationCount {
		return false
	}
	if index := t.findAbstention(validator); index >= 0 && (!isAwaitingJudge(t.abstentions[index].reason) || isAwaitingJudge(reason)) {
		return false
	}
	t.removeAbstention(validator)
	index := slices.IndexFunc(t.abstentions, func(a abstention) bool { return a.reason == reason && a.missingObligation == missingObligation })
	if index < 0 {
		index = len(t.abstentions)
		t.abstentions = append(t.abstentions, abstention{reason: reason, missingObligation: missingObligation})
	}
	t.abstentions[index].validators.Add(validator)
	return true
}

// isAwaitingJudge reports whether a verdict may still follow an abstention for this reason.
func isAwaitingJudge(reason pb.AbstentionReason) bool {
	return reason == pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING || reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT ||
		reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE
}

func (t *voteTable) findAbstention(validator int) int {
	return slices.IndexFunc(t.abstentions, func(a abstention) bool { return a.validators.Contains(validator) })
}

func (t *voteTable) removeAbstention(validator int) {
	if index := t.findAbstention(validator); index >= 0 {
		if t.abstentions[index].validators.Remove(validator); t.abstentions[index].validators.IsEmpty() {
			t.abstentions = slices.Delete(t.abstentions, index, index+1)
		}
	}
}

func (t *voteTable) getVerdict(validator int) pb.Verdict {
	switch {
	case t.endorsedBy.Contains(validator):
		return pb.Verdict_VERDICT_ENDORSE
	case t.rejectedBy.Contains(validator):
		return pb.Verdict_VERDICT_REJECT
	case t.findAbstention(validator) >= 0:
		return pb.Verdict_VERDICT_ABSTAIN
	default:
		return pb.Verdict_VERDICT_UNSPECIFIED
	}
}

// getAnswered returns the validators from which no further verdict is expected.
func (t *voteTable) getAnswered() validatorset.Set {
	answered := t.endorsedBy.Union(t.rejectedBy).Union(t.excluded)
	for _, row := range t.abstentions {
		if !isAwaitingJudge(row.reason) {
			answered = answered.Union(row.validators)
		}
	}
	return answered
}

// getDissenters returns the validators whose final answer is no endorsement.
func (t *voteTable) getDissenters() validatorset.Set {
	return t.getAnswered().Subtract(t.endorsedBy).Subtract(t.excluded)
}

func (t *voteTable) findValidVoters() (endorsers, rejecters validatorset.Set) {
	supports := make([]policy.CitationSupport, 0, typicalCitationCount)
	for _, row := range t.listRows() {
		supports = append(supports, policy.CitationSupport{})
		row.decodeSupport(&supports[len(supports)-1])
	}
	return policy.FindValidVoters(t.endorsedBy, t.rejectedBy, supports, int(t.obligationCount), t.byzantineCount)
}

// hasDissent reports whether a rejection is valid, or whether so many validators have answered without an endorsement
// that one of them is honest. An abstention counts, because it can keep a lineage below its minimum.
func (t *voteTable) hasDissent() bool {
	_, rejecters := t.findValidVoters()
	return !rejecters.IsEmpty() || t.getDissenters().Count() > t.byzantineCount
}
