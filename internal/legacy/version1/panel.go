package version1

import (
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// panelGraceMs is the least time that the second half of a panel gets to vote, or to have its votes confirmed.
	panelGraceMs = 200
	// The backlog delay is 1 ms for each backlogProposalsPerMs available proposals, up to maxBacklogDelayMs.
	backlogProposalsPerMs = 2
	maxBacklogDelayMs     = 1000
)

// stage says which validators are asked to judge a proposal.
type stage struct {
	// panel is nil if the domain's profile has no panels.
	panel *policy.Panel
	// isWidened is set once the validators outside the panel are asked too.
	isWidened bool
	// widenAtMs is the steady clock's time at which the panel is late, or 0 if none is scheduled.
	widenAtMs  int64
	widenTimer link
}

func (s *stage) isInFirstStage() bool { return s.panel != nil && !s.isWidened }

func (s *stage) cancelWidening() {
	s.widenAtMs = 0
	s.widenTimer.remove()
}

// updateStage widens an available proposal if its panel can no longer decide it, or is late.
func (l *Ledger) updateStage(p *proposal, validEndorsers validatorset.Set) {
	if !p.isInFirstStage() {
		return
	}
	rule, votes := p.domain.Rule, &p.votes
	if rule.MeetsPanel(p.panel, validEndorsers, votes.rejectedBy) {
		// At most a slow lineage is still to be heard, for which all validators together would wait too.
		p.cancelWidening()
		return
	}
	silent := l.findSilentMembers(p)
	mayCommit := rule.MeetsPanel(p.panel, votes.endorsedBy.Union(silent), votes.rejectedBy)
	mayRefuse := votes.rejectedBy.Count() > votes.endorsedBy.Count() && rule.SumWeight(votes.rejectedBy.Union(silent)) > rule.TotalWeight-rule.Threshold
	switch isLate := l.isPastJudgeTimeout(p) || p.widenAtMs != 0 && p.widenAtMs <= l.steadyMs; {
	case isLate || !mayCommit && !mayRefuse:
		l.widenProposal(p)
	case p.widenAtMs == 0 && silent.Count() <= l.getSecondHalfSize(p.panel):
		// The second half gets 1.5 times as long as the first took, which adapts to slow judges and to queues.
		p.widenAtMs = l.steadyMs + panelGraceMs + l.getBacklogDelayMs() + (l.evidenceMs-p.available.admittedAtMs)*3/2
		p.widenTimer.moveTo(&l.awaitingPanel, p)
	}
}

// getBacklogDelayMs returns the time by which the fallbacks for late votes, checks and pushes are postponed.
// Each multiplies the work of a proposal, so with fixed delays they would turn a backlog into a collapse.
func (l *Ledger) getBacklogDelayMs() int64 {
	availableCount := 0
	for _, d := range l.domains {
		availableCount += d.judgeTimers.Len()
	}
	return min(int64(availableCount/backlogProposalsPerMs), maxBacklogDelayMs)
}

func (l *Ledger) findSilentMembers(p *proposal) validatorset.Set {
	return p.panel.Members.Intersect(l.awaited).Subtract(p.votes.getVoters())
}

func (l *Ledger) getSecondHalfSize(panel *policy.Panel) int {
	return max(panel.Members.Count()/2, l.log.ByzantineCount)
}

// countEndorsementsWithinStage returns how many endorsements below the panel's threshold give updateStage nothing to do.
func (l *Ledger) countEndorsementsWithinStage(p *proposal) int {
	switch {
	case p.votes.rejectedBy.Count() > p.votes.endorsedBy.Count():
		return 0
	case p.widenAtMs == 0:
		return l.findSilentMembers(p).Count() - l.getSecondHalfSize(p.panel) - 1
	default:
		return validatorset.MaxValidators
	}
}

// widenProposal restarts the judge timeout and the deadline, so that a slow lineage is heard in the second stage too.
func (l *Ledger) widenProposal(p *proposal) {
	p.isWidened = true
	p.cancelWidening()
	p.availableAtMs = p.domain.voteMs
	p.voteTimer.moveTo(&p.domain.judgeTimers, p)
}

func (l *Ledger) markLatePanels() {
	for p := range iterateList[*proposal](&l.awaitingPanel) {
		if p.widenAtMs <= l.steadyMs {
			l.markChanged(p)
		}
	}
}

// getVoters returns the validators that have any verdict, or are excluded.
func (t *voteTable) getVoters() validatorset.Set {
	voters := t.getAnswered()
	for _, row := range t.abstentions {
		voters = voters.Union(row.validators)
	}
	return voters
}
