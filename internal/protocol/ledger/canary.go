package ledger

// decideCanaries decides each domain's canaries once their votes are in, and in order of admission.
// An earlier decision would hide endorsements from the drift test, and an order that depends on the votes
// would let Byzantine validators present the worst cases in a row.
func (l *Ledger) decideCanaries() {
	for _, d := range l.domains {
		for p := range d.canaries.listValues() {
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

// hasEnoughVotes stops waiting for the last f validators after half the judge timeout, because they may never vote.
func (l *Ledger) hasEnoughVotes(p *proposal) bool {
	missingCount, waitedMs := l.awaited.Subtract(p.votes.getAnswered()).Count(), p.domain.voteMs-p.availableAtMs
	return missingCount == 0 || l.isPastJudgeTimeout(p) || missingCount <= l.log.ByzantineCount && 2*waitedMs >= l.log.Parameters.GetJudgeTimeoutMs()
}

func (l *Ledger) decideCanary(p *proposal) {
	tally := l.buildTally(p)
	tally.IsPastDeadline = true
	// A repeated change is no independent case.
	isRepeated := l.cooldown.getCount(p.changeID) > 0
	if l.decideProposal(p, p.domain.Rule.EvaluateTally(tally)) && !isRepeated {
		l.observeHarmful(l.result.Entries[len(l.result.Entries)-1].Entry)
	}
}
