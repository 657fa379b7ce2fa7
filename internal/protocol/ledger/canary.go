package ledger

import (
	"iter"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// driftLookaheadIntervalMs is the steady clock's time between two examinations of the undecided canaries.
const driftLookaheadIntervalMs = 500

// decideCanaries decides each domain's canaries once their votes are in, and in order of admission.
// An earlier decision would hide endorsements from the drift test, and an order that depends on the votes
// would let Byzantine validators present the worst cases in a row.
func (l *Ledger) decideCanaries() {
	for _, d := range l.domains {
		// The canaries behind one that waits for confirmations request theirs meanwhile, so that the waits do not add up.
		var isBlocked bool
		for p := range d.canaries.listValues() {
			if len(p.attempts) == 0 {
				continue
			}
			if p.available == nil || !l.isCalibrated(d) || p.isAborted() || !l.hasEnoughVotes(p) {
				break
			}
			tally := l.buildTally(p)
			tally.IsPastDeadline = true
			result := d.Rule.EvaluateTally(tally)
			if isBlocked = l.awaitConfirmations(p, tally, result) || isBlocked; !isBlocked {
				l.decideCanary(p, result)
			}
		}
	}
}

// hasEnoughVotes stops waiting for the last f validators after half the judge timeout, because they may never vote.
func (l *Ledger) hasEnoughVotes(p *proposal) bool {
	missingCount, waitedMs, timeoutMs := l.countMissingVotes(p), p.domain.voteMs-p.availableAtMs+p.extraWaitMs, l.log.Parameters.GetJudgeTimeoutMs()
	return missingCount == 0 || waitedMs >= timeoutMs || missingCount <= l.log.ByzantineCount && 2*waitedMs >= timeoutMs
}

// countMissingVotes leaves out the unusable validators if the domain commits without them.
func (l *Ledger) countMissingVotes(p *proposal) int {
	missing := l.awaited.Subtract(p.votes.getAnswered())
	if l.canCommit(p.domain) {
		missing = missing.Subtract(l.outage.unusable)
	}
	return missing.Count()
}

// canCommit is true in more states than isVoteClockRunning, which allows for liars among the responsive validators.
func (l *Ledger) canCommit(d *domain) bool {
	return l.hasResponsiveQuorum() && (!l.isCalibrated(d) || d.Rule.GetPanelMargin(l.responsive, nil) >= 0) && len(l.listAwaitedLineages(d)) == 0
}

func (l *Ledger) decideCanary(p *proposal, result policy.Result) {
	// A repeated change is no independent case.
	isRepeated := l.cooldown.getCount(p.changeID) > 0
	if isRepeated {
		result = policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT}
	}
	if l.decideProposal(p, result) && !isRepeated {
		l.observeHarmful(l.result.Entries[len(l.result.Entries)-1].Entry)
	}
}

// advanceCanaries follows a step of the steady clock. A canary's wait must elapse whenever its domain can commit.
func (l *Ledger) advanceCanaries(d *domain, stepMs int64) {
	if d.IsObserved || !l.canCommit(d) {
		return
	}
	if !l.isVoteClockRunning(d) {
		for p := range d.canaries.listValues() {
			if p.available != nil {
				l.preserveProposal(p)
				p.extraWaitMs += stepMs
			}
		}
	}
	if l.isLookaheadDue(stepMs) {
		l.expediteCanaries(d)
	}
}

func (l *Ledger) isLookaheadDue(stepMs int64) bool {
	return l.steadyMs%driftLookaheadIntervalMs < stepMs
}

// listAvailableCanaries iterates over the domain's pending canaries up to the first unavailable one.
// The second value is false for a repeated change, which is no independent case.
func (l *Ledger) listAvailableCanaries(d *domain) iter.Seq2[*proposal, bool] {
	return func(yield func(*proposal, bool) bool) {
		isRepeated := map[signing.Digest]bool{}
		for p := range d.canaries.listValues() {
			if len(p.attempts) == 0 {
				continue
			}
			if p.available == nil || !yield(p, !isRepeated[p.changeID] && l.cooldown.getCount(p.changeID) == 0) {
				return
			}
			isRepeated[p.changeID] = true
		}
	}
}

// expediteCanaries ends the wait for the last f votes on the oldest canaries, if their other votes already refute the profile.
// A further vote could only add evidence, so withheld votes delay no suspension, and late ones are lost only if there is one.
func (l *Ledger) expediteCanaries(d *domain) {
	m := l.findMonitor(d.Rule.Digest[:])
	if m == nil || m.isSuspended {
		return
	}
	var independent []*proposal
	var cases []validatorset.Set
	for p, isIndependent := range l.listAvailableCanaries(d) {
		if l.countMissingVotes(p) > l.log.ByzantineCount && !l.hasEnoughVotes(p) {
			break
		}
		if isIndependent {
			independent, cases = append(independent, p), append(cases, p.votes.endorsedBy)
		}
	}
	m.test.AddFallbackTail()
	index := m.test.FindRefutingCase(cases)
	if index < 0 {
		return
	}
	for p := range d.canaries.listValues() {
		if p.available != nil {
			l.preserveProposal(p)
			p.extraWaitMs = l.log.Parameters.GetJudgeTimeoutMs()
		}
		if p == independent[index] {
			return
		}
	}
}
