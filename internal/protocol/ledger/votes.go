package ledger

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// voteTable holds the votes on one proposal. Only a validator's one final vote adds citations, which bounds its size.
type voteTable struct {
	obligationCount uint32
	byzantineCount  int
	// irrelevantCount is the number of further endorsements that cannot change the result of the last evaluation.
	// Snapshots omit it, because 0 only costs an evaluation.
	irrelevantCount int
	// excluded holds the validators that were quarantined at any time since the admission.
	excluded validatorset.Set

	// verdicts holds the votes that count. The citations also include those of deferred votes.
	verdicts
	citationTable
	deferred deferredVotes
	// repeatedBy is that of pb.VoteTable.
	repeatedBy validatorset.Set
}

// moveFrom takes over the memory of source, which must not be used afterwards.
func (t *voteTable) moveFrom(source *voteTable) {
	*t = *source
	if d := &t.deferred; len(d.attachments) <= len(d.firstAttachment) {
		d.attachments = append(d.firstAttachment[:0], source.deferred.attachments...)
	}
}

func (t *voteTable) cloneFrom(source *voteTable) {
	*t = *source
	t.rows = append(make([]byte, 0, max(len(t.rows), typicalRowsBytes)), t.rows...)
	t.abstentions, t.deferred.abstentions = slices.Clone(t.abstentions), slices.Clone(t.deferred.abstentions)
	t.deferred.attachments = append(t.deferred.firstAttachment[:0], source.deferred.attachments...)
}

// verdicts holds at most one vote of each validator, without its citations.
type verdicts struct {
	endorsedBy, rejectedBy validatorset.Set
	abstentions            []abstention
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
func (t *voteTable) applyVote(vote *columnVote, index *ballot.Index, cache *rowCache) (isChanged bool) {
	validator := int(vote.validator)
	if t.excluded.Contains(validator) {
		return false
	}
	switch verdict := vote.GetVerdict(); {
	case verdict == pb.Verdict_VERDICT_UNSPECIFIED:
	case t.hasFinalVerdict(validator) || t.deferred.hasFinalVerdict(validator):
		isChanged = verdict == t.getOrderedVerdict(validator) && t.repeatVote(validator, vote.ordinal)
	case verdict == pb.Verdict_VERDICT_ABSTAIN:
		isChanged = t.applyAbstention(vote)
	default:
		citations := index.GetCitations(&vote.IndexedVote)
		if t.hasValidForm(verdict, citations) {
			t.addCitations(validator, citations, index, cache)
			isChanged = t.applyVerdict(validator, verdict, vote.ordinal)
		}
	}
	for _, citation := range index.GetConfirmations(&vote.IndexedVote) {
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
		t.deferred.removeVote(validator)
		t.repeatedBy.Remove(validator)
		for _, row := range t.listRows() {
			row.getCitedBy().removeValidator(validator)
			row.getConfirmedBy().removeValidator(validator)
		}
	}
}

// hasValidForm is false for an endorsement or a rejection whose form could not pass the justification check.
func (t *voteTable) hasValidForm(verdict pb.Verdict, citations []ballot.IndexedCitation) bool {
	if verdict == pb.Verdict_VERDICT_ENDORSE {
		lacksItem := func(citation ballot.IndexedCitation) bool { return citation.GetItem() == 0 }
		return len(citations) == int(t.obligationCount) && !slices.ContainsFunc(citations, lacksItem)
	}
	return len(citations) > 0 && t.hasValidObjections(citations)
}

// applyVerdict records a validator's first endorsement or rejection. Its result is that of applyVote.
func (t *voteTable) applyVerdict(validator int, verdict pb.Verdict, ordinal uint16) (isChanged bool) {
	// A deferred abstention is a dissent, which the evaluation reads.
	if isChanged = len(t.deferred.abstentions) > 0 && t.deferred.findAbstention(validator) >= 0; isChanged {
		t.deferred.removeVote(validator)
	}
	if ordinal != 0 {
		t.deferred.addFinalVerdict(validator, verdict)
		t.deferred.attachVote(validator, ordinal)
	} else {
		t.addFinalVerdict(validator, verdict)
		t.irrelevantCount--
		isChanged = isChanged || t.irrelevantCount < 0
	}
	return isChanged || verdict == pb.Verdict_VERDICT_REJECT
}

func (v *verdicts) hasFinalVerdict(validator int) bool {
	return v.endorsedBy.Contains(validator) || v.rejectedBy.Contains(validator)
}

func (v *verdicts) addFinalVerdict(validator int, verdict pb.Verdict) {
	if verdict == pb.Verdict_VERDICT_ENDORSE {
		v.endorsedBy.Add(validator)
	} else {
		v.rejectedBy.Add(validator)
	}
	if len(v.abstentions) > 0 {
		v.removeAbstention(validator)
	}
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
func (t *voteTable) applyAbstention(vote *columnVote) (isChanged bool) {
	validator, latest := int(vote.validator), &t.verdicts
	reason, missingObligation := vote.GetAbstention()
	if reason == pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED || pb.AbstentionReason_name[int32(reason)] == "" || missingObligation > t.obligationCount {
		return false
	}
	if t.deferred.findAbstention(validator) >= 0 {
		latest = &t.deferred.verdicts
	}
	if index := latest.findAbstention(validator); index >= 0 {
		if first := &latest.abstentions[index]; !isAwaitingJudge(first.reason) || isAwaitingJudge(reason) {
			return first.reason == reason && first.missingObligation == missingObligation &&
				t.repeatVote(validator, vote.ordinal)
		}
	}
	if t.deferred.removeVote(validator); vote.ordinal != 0 {
		t.deferred.setAbstention(validator, reason, missingObligation)
		t.deferred.attachVote(validator, vote.ordinal)
	} else {
		t.setAbstention(validator, reason, missingObligation)
	}
	return true
}

func (v *verdicts) setAbstention(validator int, reason pb.AbstentionReason, missingObligation uint32) {
	v.removeAbstention(validator)
	index := slices.IndexFunc(v.abstentions, func(a abstention) bool {
		return a.reason == reason && a.missingObligation == missingObligation
	})
	if index < 0 {
		index = len(v.abstentions)
		v.abstentions = append(v.abstentions, abstention{reason: reason, missingObligation: missingObligation})
	}
	v.abstentions[index].validators.Add(validator)
}

// isAwaitingJudge reports whether a verdict may still follow an abstention for this reason.
func isAwaitingJudge(reason pb.AbstentionReason) bool {
	return reason == pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING || reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT ||
		reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE
}

func (v *verdicts) findAbstention(validator int) int {
	return slices.IndexFunc(v.abstentions, func(a abstention) bool { return a.validators.Contains(validator) })
}

func (v *verdicts) removeAbstention(validator int) {
	if index := v.findAbstention(validator); index >= 0 {
		if v.abstentions[index].validators.Remove(validator); v.abstentions[index].validators.IsEmpty() {
			v.abstentions = slices.Delete(v.abstentions, index, index+1)
		}
	}
}

func (v *verdicts) getVerdict(validator int) pb.Verdict {
	switch {
	case v.endorsedBy.Contains(validator):
		return pb.Verdict_VERDICT_ENDORSE
	case v.rejectedBy.Contains(validator):
		return pb.Verdict_VERDICT_REJECT
	case v.findAbstention(validator) >= 0:
		return pb.Verdict_VERDICT_ABSTAIN
	default:
		return pb.Verdict_VERDICT_UNSPECIFIED
	}
}

// getAnswered returns the validators from which no further verdict is expected. A deferred vote is no answer yet.
func (t *voteTable) getAnswered() validatorset.Set {
	return t.getDissenters().Union(t.endorsedBy).Union(t.excluded)
}

// getDissenters returns the validators whose final answer is no endorsement.
func (v *verdicts) getDissenters() validatorset.Set {
	dissenters := v.rejectedBy
	for index := range v.abstentions {
		if row := &v.abstentions[index]; !isAwaitingJudge(row.reason) {
			dissenters.AddAll(&row.validators)
		}
	}
	return dissenters
}

// findValidVoters disregards the deferred votes, so the entry's table gives the same result.
func (t *voteTable) findValidVoters() (endorsers, rejecters validatorset.Set) {
	return t.findValidVotersWithout(t.deferred.getFinalVoters())
}

// findValidVotersWithout equals policy.FindValidVoters, because applyVote takes only endorsements with one citation per
// obligation.
// It decodes a row only if that makes an endorser invalid or a rejecter valid, which few rows do.
func (t *voteTable) findValidVotersWithout(omitted validatorset.Set) (endorsers, rejecters validatorset.Set) {
	endorsers = t.endorsedBy.Union(t.deferred.endorsedBy)
	for start := 0; start < len(t.rows); {
		row := t.getRow(start)
		start += len(row)
		isConfirmed := row.countSupporters(&omitted) > t.byzantineCount
		isRejection := row.getKey().getVerdict() == pb.Verdict_VERDICT_REJECT
		if isConfirmed != isRejection {
			continue
		}
		var citedBy validatorset.Set
		if row.getCitedBy().decodeSet(&citedBy); isRejection {
			rejecters.AddAll(&citedBy)
		} else {
			endorsers = endorsers.Subtract(citedBy)
		}
	}
	return endorsers.Subtract(omitted), rejecters.Subtract(omitted)
}

// hasDissent reports whether an ordered rejection is valid, or whether so many validators have answered without an
// endorsement that one of them is honest. An abstention counts, because it can keep a lineage below its minimum.
func (t *voteTable) hasDissent() bool {
	_, rejecters := t.findValidVotersWithout(validatorset.Set{})
	return !rejecters.IsEmpty() || t.getOrderedDissenters().Count() > t.byzantineCount
}

func (t *voteTable) listUnconfirmed(validator int) []ballot.Confirmation {
	var unconfirmed []ballot.Confirmation
	for _, row := range t.listRows() {
		var support policy.CitationSupport
		row.decodeSupport(&support)
		isSupporter := support.CitedBy.Union(support.ConfirmedBy).Contains(validator)
		support.CitedBy = support.CitedBy.Intersect(t.endorsedBy.Union(t.rejectedBy))
		if !isSupporter && !support.IsConfirmed(t.byzantineCount) {
			unconfirmed = append(unconfirmed, row.buildConfirmation())
		}
	}
	// VERDICT_REJECT is the greater value. A voter confirms only a prefix at a time, and a commit waits for rejections.
	slices.SortStableFunc(unconfirmed, func(a, b ballot.Confirmation) int { return cmp.Compare(b.Verdict, a.Verdict) })
	return unconfirmed
}
