package version1

import (
	"github.com/pilgrim-cloud/declog/policy"
)

// decideCanaries decides each domain's canaries once their votes are in, and in order of admission.
// An earlier decision would hide endorsements from the drift test, and an order that depends on the votes
// would let Byzantine validators present the worst cases in a row.
func (l *Ledger) decideCanaries() {
	for _, d := range l.domains {
		for p := range iterateList[*proposal](&d.canaries) {
			if len(p.attempts) == 0 {
				continue
			}
			if p.available == nil || !l.isCalibrated(d) || p.isAborted() || !l.hasEnoughVotes(p) {
				break
			}
			l.decideCanary(p)
		}
	}
}

// hasEnoughVotes gives up on the last f validators after half the judge timeout, because they may never vote.
func (l *Ledger) hasEnoughVotes(p *proposal) bool {
	missingCount, waitedMs := l.awaited.Subtract(p.votes.getAnswered()).Count(), p.domain.voteMs-p.availableAtMs
	return missingCount == 0 || l.isPastJudgeTimeout(p) || missingCount <= l.log.ByzantineCount && 2*waitedMs >= l.log.Parameters.GetJudgeTimeoutMs()
}

func (l *Ledger) decideCanary(p *proposal) {
	tally := policy.Tally{IsPastDeadline: true, Panel: p.panel, IsWidened: p.isWidened}
	tally.Endorsers, tally.Rejecters = p.votes.findValidVoters()
	// A repeated change is no independent case.
	isRepeated := l.cooldown.getCount(p.changeID) > 0
	l.decideProposal(p, p.domain.Rule.EvaluateTally(tally))
	if !isRepeated {
		l.observeHarmful(l.entries[len(l.entries)-1].Entry)
	}
}
