package ledger

import (
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A judge's error or timeout says nothing about a case until its validator sends a failure notice: the judge works, and yet fails on it.
// Without that notice the validator still owes its verdict. With it, the validator has dissented. See journal/decisions/provider-failures.md.

// getWorkingJudges returns the validators that keep a vote clock running.
func (l *Ledger) getWorkingJudges() validatorset.Set {
	return l.responsive.Subtract(l.outage.unusable)
}

// findRepeatingValidators returns the validators that owe a verdict although their judges have failed.
func (l *Ledger) findRepeatingValidators(p *proposal) validatorset.Set {
	if l.findWaivedLineage(p.domain) != "" { // The operators have chosen not to wait for failed judges.
		return l.getUsable().Subtract(p.failureNotices)
	}
	return validatorset.NewRange(len(l.validators)).Subtract(p.failureNotices)
}

// hasJudgeDissent is hasDissent including the judges that fail on the case, which an agent can do instead of rejecting it.
func (l *Ledger) hasJudgeDissent(p *proposal) bool {
	return p.failureNotices.Subtract(p.votes.getAnswered()).Subtract(p.votes.deferred.endorsedBy).
		Union(p.votes.getOrderedDissenters()).Count() > l.log.ByzantineCount
}

// applyNotices counts another attempt of the change once more than f validators ask to repeat a call that timed out on a working judge.
// It ignores those requests while the change has no attempt left.
func (l *Ledger) applyNotices(p *proposal, retryNotices, failureNotices *validatorset.Set) {
	p.failureNotices.AddAll(failureNotices)
	switch {
	case retryNotices.IsEmpty():
	case l.hasRepeatedDraw(p):
		p.retryNotices.AddAll(retryNotices)
	case l.hasAttemptLeft(p):
		if p.retryNotices.AddAll(retryNotices); l.hasRepeatedDraw(p) && !p.isObservation() {
			l.cooldown.exact.addDigest(p.changeID, l.getMonotonicTimeMs())
		}
	}
}

func (l *Ledger) hasRepeatedDraw(p *proposal) bool {
	return p.retryNotices.Count() > l.log.ByzantineCount
}

func (l *Ledger) hasAttemptLeft(p *proposal) bool {
	return l.cooldown.getCount(p.changeID)+l.drawsByChange[p.changeID] < l.log.Parameters.GetMaxAttemptsPerChange()
}

// IsRepeatedDrawCounted reports whether the ledger has the validator's retry notice, and has counted the repetition as an attempt of the change.
func (l *Ledger) IsRepeatedDrawCounted(attemptID signing.Digest, validator int) bool {
	attempt := l.FindAttempt(attemptID)
	return attempt != nil && attempt.proposal.retryNotices.Contains(validator) && l.hasRepeatedDraw(attempt.proposal)
}

// MayRepeatDraw reports whether max_attempts_per_change permits the repetition of a call on the attempt that has timed out.
func (l *Ledger) MayRepeatDraw(attemptID signing.Digest) bool {
	attempt := l.FindAttempt(attemptID)
	return attempt != nil && (l.hasRepeatedDraw(attempt.proposal) || l.hasAttemptLeft(attempt.proposal))
}

// FindMissingNotices reports whether the attempt lacks the validator's retry notice, and whether it is past its deadline
// with neither the validator's answer nor its failure notice.
func (l *Ledger) FindMissingNotices(attemptID signing.Digest, validator int) (lacksRetryNotice, lacksFailureNotice bool) {
	attempt := l.FindAttempt(attemptID)
	if attempt == nil || !attempt.NeedsVotes() {
		return false, false
	}
	p := attempt.proposal
	return !p.retryNotices.Contains(validator), p.available != nil && l.isPastDeadline(p) && !p.failureNotices.Union(p.votes.getAnswered()).Contains(validator)
}
