package version1

import (
	"container/list"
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
)

// markChanged schedules the proposal's evaluation in the current block.
func (l *Ledger) markChanged(p *proposal) {
	if !p.isChanged {
		p.isChanged = true
		l.changed = append(l.changed, p)
	}
}

func (l *Ledger) markAllChanged(proposals *list.List) {
	for p := range iterateList[*proposal](proposals) {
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
		if p.isInFirstStage() {
			l.widenProposal(p)
		}
	default:
		l.evaluateVotes(p)
	}
}

func (l *Ledger) evaluateVotes(p *proposal) {
	var unanswered validatorset.Set
	endorsers, rejecters := p.votes.findValidVoters()
	l.updateStage(p, endorsers)
	tally := policy.Tally{Endorsers: endorsers, Rejecters: rejecters, IsPastDeadline: l.isPastDeadline(p), Panel: p.panel, IsWidened: p.isWidened}
	if !l.isPastJudgeTimeout(p) {
		unanswered = l.awaited.Subtract(p.votes.getAnswered())
		tally.Outstanding = unanswered.Union(p.votes.rejectedBy.Subtract(tally.Rejecters))
	}
	if result := p.domain.Rule.EvaluateTally(tally); result.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		l.decideProposal(p, result)
		return
	}
	p.votes.irrelevantCount = l.countIrrelevantEndorsements(p)
	if !l.needsConfirmation(p, tally, unanswered) {
		p.confirmAtMs = 0
		p.confirmTimer.remove()
		return
	}
	if p.confirmAtMs == 0 {
		p.confirmTimer.moveTo(&l.blocked, p)
		// A panel has too few votes to come for them to be worth the delay.
		if !unanswered.IsEmpty() && !p.isInFirstStage() {
			p.confirmAtMs = l.steadyMs + confirmationDelayMs
		}
	}
	if p.confirmAtMs <= l.steadyMs {
		p.confirmAtMs = l.steadyMs + confirmationRepeatMs
	}
}

// countIrrelevantEndorsements returns how many endorsements an evaluated proposal can take before they could
// decide it, make confirmations necessary or change its stage. Any other change causes an evaluation.
func (l *Ledger) countIrrelevantEndorsements(p *proposal) int {
	threshold := p.domain.Rule.Threshold
	if p.panel != nil {
		threshold = min(threshold, p.panel.Threshold)
	}
	count := int((threshold-1)/p.domain.maxWeight) - p.votes.endorsedBy.Count()
	if p.isInFirstStage() {
		count = min(count, l.countEndorsementsWithinStage(p))
	}
	return count
}

// needsConfirmation reports whether unconfirmed citations matter to a proposal whose tally says to wait.
func (l *Ledger) needsConfirmation(p *proposal, tally policy.Tally, unanswered validatorset.Set) bool {
	rule, endorsedBy, rejectedBy := p.domain.Rule, p.votes.endorsedBy, p.votes.rejectedBy
	if tally.Endorsers == endorsedBy && tally.Rejecters == rejectedBy {
		return false
	}
	confirmed := policy.Tally{Endorsers: endorsedBy, Rejecters: rejectedBy, Outstanding: unanswered, Panel: p.panel, IsWidened: p.isWidened}
	if rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		return true
	}
	// Rejections that rule out a commit must be valid before the judge timeout stops the wait for them.
	others := validatorset.NewRange(len(l.validators)).Subtract(rejectedBy)
	return tally.Rejecters != rejectedBy && rule.EvaluateTally(policy.Tally{Endorsers: others, Rejecters: rejectedBy}).Outcome != pb.Outcome_OUTCOME_COMMITTED
}

// decideProposal appends the proposal's entry to the log.
func (l *Ledger) decideProposal(p *proposal, result policy.Result) {
	l.appendDecision(p, result)
	l.decidedKeys.addDigest(p.keyID, l.timeMs)
	if result.Outcome == pb.Outcome_OUTCOME_REFUSED || result.Reason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT {
		l.throttle.addCounts(p, 0, 1)
	}
	l.removeProposal(p, p.isCanary && p.needsVotes() || result.Outcome != pb.Outcome_OUTCOME_COMMITTED && p.votes.hasDissent())
}
