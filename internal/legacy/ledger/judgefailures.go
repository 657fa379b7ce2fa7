package ledger

import (
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A judge's error or timeout says nothing about a case until its validator sends a failure notice: the judge works, and yet fails on it.
// Without that notice the validator still owes its verdict. With it, the validator has dissented. See journal/decisions/provider-failures.md.

// getWorkingJudges returns the validators that keep a vote clock running.
func (l *Ledger) getWorkingJudges() validatorset.Set {
	if !l.getRules().RequiresFailureNotices {
		return l.responsive
	}
	return l.responsive.Subtract(l.outage.unusable)
}

// findRepeatingValidators returns the validators that owe a verdict although their judges have failed.
func (l *Ledger) findRepeatingValidators(p *proposal) validatorset.Set {
	if !l.getRules().RequiresFailureNotices {
		return l.findRepeatingInVersion3(p)
	}
	if l.findWaivedLineage(p.domain) != "" { // The operators have chosen not to wait for failed judges.
		return l.getUsable().Subtract(p.failureNotices)
	}
	return validatorset.NewRange(len(l.validators)).Subtract(p.failureNotices)
}

// hasJudgeDissent is hasDissent including the judges that fail on the case, which an agent can do instead of rejecting it.
func (l *Ledger) hasJudgeDissent(p *proposal) bool {
	if !l.getRules().RequiresFailureNotices {
		return l.getRules().CountsJudgeErrors && p.votes.hasJudgeErrors()
	}
	return p.failureNotices.Subtract(p.votes.getAnswered()).Union(p.votes.getDissenters()).Count() > l.log.ByzantineCount
}

// applyNotices counts another attempt of the change once more than f validators ask to repeat a call that timed out on a working judge.
// It ignores those requests while the change has no attempt left.
func (l *Ledger) applyNotices(p *proposal, retryNotices, failureNotices *validatorset.Set) {
	p.failureNotices.AddAll(failureNotices)
	switch {
	case retryNotices.IsEmpty():
	case !l.getRules().RequiresFailureNotices || l.hasRepeatedDraw(p):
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
