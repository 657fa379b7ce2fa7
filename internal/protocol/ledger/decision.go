package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// confirmationDelayMs gives the votes that are still to come time to make a confirmation request unnecessary.
	confirmationDelayMs = 100
	// confirmationRepeatMs is the interval between requests for one proposal.
	confirmationRepeatMs = 1000
	// urgentConfirmationRepeatMs replaces it before a confirmation deadline. A validator answers a request with a limited number of confirmations.
	urgentConfirmationRepeatMs = 100
)

// markChanged schedules the proposal's evaluation in the current block.
func (l *Ledger) markChanged(p *proposal) {
	if !p.isChanged {
		p.isChanged = true
		l.changed = append(l.changed, p)
	}
}

func (l *Ledger) markAllChanged(proposals *linkedList[proposal]) {
	for p := range proposals.listValues() {
		l.markChanged(p)
	}
}

// evaluateChanged evaluates the marked proposals in header order. Evaluating any other proposal would have no effect.
func (l *Ledger) evaluateChanged() {
	due := slices.DeleteFunc(l.changed, func(p *proposal) bool {
		p.isChanged = false
		return p.available == nil
	})
	slices.SortFunc(due, compareProposals)
	l.result.Entries, l.result.Closed = slices.Grow(l.result.Entries, len(due)), slices.Grow(l.result.Closed, len(due))
	for _, p := range due {
		l.evaluateProposal(p)
	}
	clear(due)
	l.changed = due[:0]
}

func (l *Ledger) evaluateProposal(p *proposal) {
	switch {
	case !l.isCalibrated(p.domain):
		l.decideProposal(p, policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED})
	case !p.needsVotes():
		l.decideProposal(p, policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: p.bypassReason})
	case p.isAborted():
		l.decideProposal(p, policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: p.abortReason})
	case p.isCanary:
		// A panel has too few members of each lineage for the drift test. decideCanaries takes over.
		if p.canWiden() {
			l.widenProposal(p, len(p.panel.Stages)-1)
		}
	default:
		l.evaluateVotes(p)
	}
}

// buildTally returns the state of the vote on an available proposal. While its domain waits for a lineage,
// the absence of a vote decides nothing.
func (l *Ledger) buildTally(p *proposal) policy.Tally {
	tally, answered := policy.Tally{Panel: p.panel, WaivedLineage: l.findWaivedLineage(p.domain)}, p.votes.getAnswered()
	tally.Endorsers, tally.Rejecters = p.votes.findValidVoters()
	if !l.isPastJudgeTimeout(p) {
		tally.Outstanding = l.awaited.Subtract(answered).Union(p.votes.rejectedBy.Subtract(tally.Rejecters))
	}
	if len(l.listAwaitedLineages(p.domain)) == 0 {
		tally.Abstainers = answered.Subtract(p.votes.endorsedBy).Subtract(tally.Rejecters).Subtract(tally.Outstanding)
		tally.IsPastDeadline = l.isPastDeadline(p) && !l.isInBacklog(p, tally)
	}
	return tally
}

func (l *Ledger) evaluateVotes(p *proposal) {
	tally := l.buildTally(p)
	if result := p.domain.Rule.EvaluateTally(tally); result.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		if l.awaitConfirmations(p, tally, result) {
			// A later stage has higher rejection budgets, so it may commit whatever the confirmations.
			p.votes.irrelevantCount = min(l.updateStage(p, tally), 0)
			return
		}
		if result.Outcome == pb.Outcome_OUTCOME_COMMITTED {
			l.result.Panels.recordCommit(p, tally.Endorsers)
		}
		l.decideProposal(p, result)
		return
	}
	p.votes.irrelevantCount = min(l.updateStage(p, tally), p.countEndorsementsBelowThreshold())
	if !l.needsConfirmation(p, tally) {
		l.setConfirmationTimer(p, 0)
		return
	}
	// A panel has too few votes to come for them to be worth the delay.
	if p.confirmAtMs == 0 && !tally.Outstanding.Subtract(p.votes.rejectedBy).IsEmpty() && !p.canWiden() {
		l.setConfirmationTimer(p, l.steadyMs+confirmationDelayMs)
	}
	if p.confirmAtMs <= l.steadyMs {
		l.setConfirmationTimer(p, l.steadyMs+confirmationRepeatMs)
		l.result.NeedConfirmation = append(l.result.NeedConfirmation, p.available.ID)
	}
}

// awaitConfirmations reports whether the tally's result must wait, because the confirmation of ordered votes would change it,
// and then requests confirmations. Liars can cast votes that nobody confirms, so a proposal waits only once, for responsive_window_ms.
func (l *Ledger) awaitConfirmations(p *proposal, tally policy.Tally, result policy.Result) (isWaiting bool) {
	if !l.hasVersion3Rules() || !p.dependsOnConfirmations(tally, result) {
		return false
	}
	isFirstRequest := p.confirmationDeadlineMs == 0
	if isFirstRequest {
		p.confirmationDeadlineMs = l.steadyMs + l.log.Parameters.GetResponsiveWindowMs()
	}
	if l.steadyMs >= p.confirmationDeadlineMs {
		return false
	}
	if isFirstRequest || p.confirmAtMs <= l.steadyMs {
		l.setConfirmationTimer(p, min(l.steadyMs+urgentConfirmationRepeatMs, p.confirmationDeadlineMs))
		l.result.NeedConfirmation = append(l.result.NeedConfirmation, p.available.ID)
	}
	return true
}

// dependsOnConfirmations reports whether the tally has another outcome or reason once all endorsements, or all rejections, are valid.
func (p *proposal) dependsOnConfirmations(tally policy.Tally, result policy.Result) bool {
	endorsed, rejected, rejectedBy := tally, tally, p.votes.rejectedBy
	endorsed.Endorsers = p.votes.endorsedBy
	rejected.Rejecters, rejected.Outstanding, rejected.Abstainers = rejectedBy, tally.Outstanding.Subtract(rejectedBy), tally.Abstainers.Subtract(rejectedBy)
	// Another reason alone does not justify a wait for confirmations that were requested before.
	ignoresReason := p.confirmAtMs != 0 && p.confirmationDeadlineMs == 0
	changesResult := func(confirmed policy.Tally) bool {
		other := p.domain.Rule.EvaluateTally(confirmed)
		return other.Outcome != result.Outcome || other.Reason != result.Reason && !ignoresReason
	}
	return endorsed.Endorsers != tally.Endorsers && changesResult(endorsed) || rejected.Rejecters != tally.Rejecters && changesResult(rejected)
}

// setConfirmationTimer replaces the proposal's timer. A confirmAtMs of 0 cancels it.
func (l *Ledger) setConfirmationTimer(p *proposal, confirmAtMs int64) {
	p.confirmAtMs = confirmAtMs
	l.confirmationTimers.setTimer(p, &p.confirmationTimer, confirmAtMs)
}

// countEndorsementsBelowThreshold returns how many further endorsements reach the threshold of no stage,
// and so neither decide the proposal nor make confirmations necessary. Other answers count, because they can make an escalation certain.
func (p *proposal) countEndorsementsBelowThreshold() int {
	threshold := p.domain.Rule.Threshold
	for _, stage := range p.domain.Rule.ListStages(p.panel) {
		threshold = min(threshold, stage.Threshold)
	}
	return int((threshold-1)/p.domain.maxWeight) - p.votes.getAnswered().Count()
}

// needsConfirmation reports whether unconfirmed citations matter to a proposal whose tally says to wait.
func (l *Ledger) needsConfirmation(p *proposal, tally policy.Tally) bool {
	rule, endorsedBy, rejectedBy := p.domain.Rule, p.votes.endorsedBy, p.votes.rejectedBy
	if tally.Endorsers == endorsedBy && tally.Rejecters == rejectedBy {
		return false
	}
	confirmed := tally
	confirmed.Endorsers = endorsedBy
	if rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		return true
	}
	confirmed.Rejecters, confirmed.Outstanding = rejectedBy, tally.Outstanding.Subtract(rejectedBy)
	if rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		return true
	}
	// Rejections that rule out a commit count only if they are valid before the endorsements suffice.
	confirmed.Endorsers, confirmed.Outstanding = validatorset.NewRange(len(l.validators)).Subtract(rejectedBy), validatorset.Set{}
	return tally.Rejecters != rejectedBy && rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_COMMITTED
}

// decideProposal appends the proposal's entry to the log, unless the proposal is forged.
func (l *Ledger) decideProposal(p *proposal, result policy.Result) (isLogged bool) {
	if !l.confirmSignature(p) {
		return false
	}
	l.appendDecision(p, result)
	l.rememberKey(p)
	l.outage.scoreBlocking(l.result.Entries[len(l.result.Entries)-1].Entry.GetDecision())
	if result.Outcome == pb.Outcome_OUTCOME_REFUSED {
		l.observeRefusal(p)
	}
	if result.Outcome == pb.Outcome_OUTCOME_REFUSED || result.Reason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT {
		l.throttle.addCounts(p, 0, 1)
	}
	l.throttle.recordUnjudged(p)
	l.removeProposal(p, p.isCanary && p.needsVotes() || result.Outcome != pb.Outcome_OUTCOME_COMMITTED && (p.votes.hasDissent() || l.hasVersion3Rules() && p.votes.hasJudgeErrors()))
	return true
}
