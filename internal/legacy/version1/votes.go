package version1

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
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

	endorsedBy, rejectedBy validatorset.Set
	// citations and supports are parallel, and in order of first use.
	citations   []citationKey
	supports    []policy.CitationSupport
	abstentions []abstention
}

type citationKey struct {
	verdict          pb.Verdict
	obligation, item uint32
	location         string
}

func newCitationKey(reader *ballot.Reader, citation *ballot.Citation) citationKey {
	return citationKey{verdict: citation.Verdict, obligation: citation.Obligation, item: citation.Item, location: string(reader.GetLocation(citation))}
}

func (t *voteTable) addCitation(key citationKey) int {
	t.citations, t.supports = append(t.citations, key), append(t.supports, policy.CitationSupport{Verdict: key.verdict, Obligation: key.obligation})
	return len(t.citations) - 1
}

type abstention struct {
	reason            pb.AbstentionReason
	missingObligation uint32
	validators        validatorset.Set
}

// applyRecord applies the vote and the confirmations of a statement, and reports whether they can affect the
// proposal's evaluation.
func (t *voteTable) applyRecord(validator int, reader *ballot.Reader, record *ballot.Record) (isChanged bool) {
	if t.excluded.Contains(validator) {
		return false
	}
	if record.Verdict != pb.Verdict_VERDICT_UNSPECIFIED && !t.endorsedBy.Contains(validator) && !t.rejectedBy.Contains(validator) {
		if record.Verdict == pb.Verdict_VERDICT_ABSTAIN {
			isChanged = t.applyAbstention(validator, record)
		} else {
			t.irrelevantCount--
			isChanged = t.applyFinalVote(validator, reader, record) && (record.Verdict == pb.Verdict_VERDICT_REJECT || t.irrelevantCount < 0)
		}
	}
	for _, citation := range reader.GetConfirmations(record) {
		if index := slices.Index(t.citations, newCitationKey(reader, &citation)); index >= 0 {
			if support := &t.supports[index]; !support.CitedBy.Contains(validator) && !support.ConfirmedBy.Contains(validator) {
				support.ConfirmedBy.Add(validator)
				isChanged = true
			}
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
		for index := range t.supports {
			t.supports[index].CitedBy.Remove(validator)
			t.supports[index].ConfirmedBy.Remove(validator)
		}
	}
}

// applyFinalVote ignores an endorsement or a rejection whose form could not pass the justification check.
func (t *voteTable) applyFinalVote(validator int, reader *ballot.Reader, record *ballot.Record) bool {
	citations := reader.GetCitations(record)
	if record.Verdict == pb.Verdict_VERDICT_ENDORSE {
		if len(citations) != int(t.obligationCount) || slices.ContainsFunc(citations, func(c ballot.Citation) bool { return c.Item == 0 }) {
			return false
		}
		t.endorsedBy.Add(validator)
	} else {
		if len(citations) != 1 || citations[0].Obligation > t.obligationCount {
			return false
		}
		t.rejectedBy.Add(validator)
	}
	if len(t.abstentions) > 0 {
		t.removeAbstention(validator)
	}
	for index := range citations {
		key := newCitationKey(reader, &citations[index])
		row := slices.Index(t.citations, key)
		if row < 0 {
			row = t.addCitation(key)
		}
		t.supports[row].CitedBy.Add(validator)
	}
	return true
}

// applyAbstention keeps a validator's first abstention, except that the judge's own answer replaces a failure to get one.
// The result therefore does not depend on how often, or in which order, the validator's ballots are ordered.
func (t *voteTable) applyAbstention(validator int, record *ballot.Record) bool {
	reason := record.AbstentionReason
	if reason < 1 || reason > maxAbstentionReason || record.MissingObligation > t.obligationCount {
		return false
	}
	if index := t.findAbstention(validator); index >= 0 && (!isAwaitingJudge(t.abstentions[index].reason) || isAwaitingJudge(reason)) {
		return false
	}
	t.removeAbstention(validator)
	index := slices.IndexFunc(t.abstentions, func(a abstention) bool { return a.reason == reason && a.missingObligation == record.MissingObligation })
	if index < 0 {
		index = len(t.abstentions)
		t.abstentions = append(t.abstentions, abstention{reason: reason, missingObligation: record.MissingObligation})
	}
	t.abstentions[index].validators.Add(validator)
	return true
}

// isAwaitingJudge reports whether a verdict may still follow an abstention for this reason.
func isAwaitingJudge(reason pb.AbstentionReason) bool {
	return reason == pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING || reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT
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

func (t *voteTable) findValidVoters() (endorsers, rejecters validatorset.Set) {
	return policy.FindValidVoters(t.endorsedBy, t.rejectedBy, t.supports, int(t.obligationCount), t.byzantineCount)
}

// hasDissent reports whether a rejection is valid, or whether so many validators reject that one of them is honest.
func (t *voteTable) hasDissent() bool {
	_, rejecters := t.findValidVoters()
	return !rejecters.IsEmpty() || t.rejectedBy.Count() > t.byzantineCount
}
