package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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
	for proposals := range slices.Chunk(due, preloadCount) {
		l.preloadProposals(proposals)
		for _, p := range proposals {
			l.evaluateProposal(p)
		}
	}
	clear(due)
	l.changed = due[:0]
}

// preloadProposals is blockStatements.preloadAttempts for evaluateProposal.
func (l *Ledger) preloadProposals(proposals []*proposal) {
	var sum uint64
	for _, p := range proposals {
		sum += p.votes.preloadVerdicts() + uint64(p.confirmationDeadlineMs+p.graceEndMs) + uint64(p.keyID[0]) +
			p.firstAttempt.StoredBy[0]
	}
	for _, p := range proposals {
		sum += p.votes.preloadRows()
	}
	l.statements.preloadedSum = sum
}

func (l *Ledger) evaluateProposal(p *proposal) {
	l.preserveProposal(p)
	switch {
	case p.isObservation():
		l.evaluateObservation(p)
	case !l.isCalibrated(p.domain) && !l.isObserved(p.domain):
		l.decideProposal(p, policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED})
	case p.hasObjectionCheck() && !l.isObjectionCheckComplete(p) && !l.isPastJudgeTimeout(p):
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
		tally.IsPastDeadline = l.isPastDeadline(p) && !l.isInBacklog(p, tally) && !l.awaitsDeferredVotes(p, tally)
	}
	return tally
}

func (l *Ledger) evaluateVotes(p *proposal) {
	if len(l.listAwaitedLineages(p.domain)) > 0 || l.isPastDeadline(p) && !l.isVoteClockRunning(p.domain) {
		// After errors, a validator awaits one trial call of its agent before it sends the backlog.
		p.graceEndMs = p.domain.voteMs + outageGraceMs + 2*l.log.Parameters.GetJudgeTimeoutMs()
	}
	tally := l.buildTally(p)
	if result := p.domain.Rule.EvaluateTally(tally); result.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		if l.awaitConfirmations(p, tally, result) {
			if l.awaitsRedactedEvidence(p) {
				l.decideProposal(p, policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_REVOKED})
				return
			}
			// A later stage has higher rejection budgets, so it may commit whatever the confirmations.
			p.votes.irrelevantCount = min(l.updateStage(p, tally), 0)
			return
		}
		if result.Outcome == pb.Outcome_OUTCOME_COMMITTED && p.hasUnrecordedDissent(tally) {
			result = policy.Result{
				Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT,
			}
		}
		if result.Outcome == pb.Outcome_OUTCOME_COMMITTED && l.hasLostProfile(p) {
			p.abortReason = pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
			result = policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: p.abortReason}
		}
		if result.Outcome == pb.Outcome_OUTCOME_COMMITTED && l.omitsCitedItem(p) {
			result = policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED}
		}
		if result.Outcome == pb.Outcome_OUTCOME_COMMITTED && l.isAtVariantLimit(p.domain, p.signed.GetProposal(), p.mayHaveStandingApproval()) {
			result = policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT}
		}
		if result.Outcome == pb.Outcome_OUTCOME_COMMITTED {
			l.result.Panels.recordCommit(p, tally.Endorsers)
		}
		l.decideProposal(p, result)
		return
	}
	p.votes.irrelevantCount = min(l.updateStage(p, tally), p.countEndorsementsBelowThreshold())
	if l.isPastJudgeTimeout(p) { // Its deadline can pass without an evaluation, and then any vote may decide it.
		p.votes.irrelevantCount = 0
	}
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

// countEndorsementsBelowThreshold returns how many further endorsements reach the threshold of no stage,
// and so neither decide the proposal nor make confirmations necessary. Other answers count, because they can make an escalation certain.
func (p *proposal) countEndorsementsBelowThreshold() int {
	threshold := p.domain.Rule.Threshold
	for _, stage := range p.domain.Rule.ListStages(p.panel) {
		threshold = min(threshold, stage.Threshold)
	}
	return int((threshold-1)/p.domain.maxWeight) - p.votes.getAnswered().Count()
}

// decideProposal appends the proposal's entry to the log, unless the proposal is forged.
func (l *Ledger) decideProposal(p *proposal, result policy.Result) (isLogged bool) {
	l.preserveProposal(p)
	if !l.confirmSignature(p) {
		return false
	}
	result = l.applyRestrictions(p, l.applyAttemptLimit(p, result))
	isPenalized := p.isCanary && p.needsVotes() || result.Outcome != pb.Outcome_OUTCOME_COMMITTED && l.hasUsedDraw(p) ||
		p.isAborted() && l.hasUsedInterruptedDraw(p) || l.hasUsedIncompleteDraw(p, result.Reason)
	l.settleInterruptedDraw(p, result.Outcome == pb.Outcome_OUTCOME_COMMITTED, isPenalized)
	p.votes.discardDeferred()
	logged := l.markOmission(p, result)
	l.appendDecision(p, logged)
	l.trackDecision(p)
	l.recordDecidedKey(p)
	if p.isObservation() {
		l.removeProposal(p, false)
		return true
	}
	l.outage.scoreBlocking(l.result.Entries[len(l.result.Entries)-1].Entry.GetDecision())
	if result.Outcome == pb.Outcome_OUTCOME_REFUSED {
		l.observeRefusal(p)
		l.recordCitedItems(p)
	}
	l.countDecision(p, logged)
	l.removeProposal(p, isPenalized)
	return true
}

// hasUsedDraw reports whether a proposal that ends without a commit starts a cooldown of its change.
func (l *Ledger) hasUsedDraw(p *proposal) bool {
	return p.votes.hasDissent() || l.hasJudgeDissent(p)
}
