package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/signing"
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
	// panel is that of the first ordered attempt. It is nil if all validators are asked from the start.
	panel *policy.Panel
	// stageIndex is the index in panel.Stages of the validators that are asked.
	stageIndex int
	// widenAtMs is the steady clock's time at which they are late, or 0 if none is scheduled.
	widenAtMs  int64
	widenTimer link
}

// PanelActivity describes the commits of one block in domains with panels.
type PanelActivity struct {
	CommitCount int
	// Endorsers validly endorsed at least one of them.
	Endorsers validatorset.Set
	// Missing has, for each that was widened, the members of its panel that did not.
	Missing []validatorset.Set
}

func (s *stage) canWiden() bool { return s.panel != nil && s.stageIndex < len(s.panel.Stages)-1 }

func (s *stage) cancelWidening() {
	s.widenAtMs = 0
	s.widenTimer.remove()
}

// GetPanel returns the panel of the attempt's proposal, or nil.
func (a *Attempt) GetPanel() *policy.Panel { return a.proposal.panel }

// IsAskedOf reports whether the validator must obtain the bundle. The votes of the others count all the same.
func (a *Attempt) IsAskedOf(validator int) bool {
	p := a.proposal
	return p.panel == nil || p.panel.Stages[p.stageIndex].Members.Contains(validator)
}

// FindPinnedPanel returns the panel number that a new attempt with this idempotency key inherits, if there is one.
func (l *Ledger) FindPinnedPanel(keyID signing.Digest) (number uint32, isPinned bool) {
	if p := l.proposals[keyID]; p != nil && l.hasAuthenticAttempts(p) {
		return p.panel.GetNumber(), true
	}
	return 0, false
}

// GetWaivedLineage returns the lineage whose minimum does not apply in a domain of the configuration in force, or "".
func (l *Ledger) GetWaivedLineage(source *genesis.Domain) string {
	return l.findWaivedLineage(l.current.findDomain(source))
}

// updateStage widens an undecided proposal if the validators that are asked can no longer decide it, or are late.
// It returns how many further endorsements would give it nothing to do.
func (l *Ledger) updateStage(p *proposal, tally policy.Tally) (irrelevantCount int) {
	rule, votes, voters := p.domain.Rule, &p.votes, p.votes.getVoters()
	valid := policy.Tally{Endorsers: tally.Endorsers, Rejecters: votes.rejectedBy, WaivedLineage: tally.WaivedLineage}
	expected := valid
	expected.Endorsers, expected.Outstanding = votes.endorsedBy, l.awaited.Subtract(l.outage.unusable).Subtract(voters)
	afterOutage := expected
	afterOutage.Outstanding = validatorset.NewRange(len(l.validators)).Subtract(voters)

	for p.canWiden() {
		current, later := p.panel.Stages[p.stageIndex], p.panel.Stages[p.stageIndex+1:]
		silent, mayCommit := current.Members.Intersect(expected.Outstanding), rule.MayCommit(current, expected)
		mayRefuse := votes.rejectedBy.Count() > votes.endorsedBy.Count() && rule.SumWeight(votes.rejectedBy.Union(silent)) > rule.TotalWeight-rule.Threshold
		skippedCount := slices.IndexFunc(later, func(stage *policy.Stage) bool { return rule.MayCommit(stage, expected) })
		switch isLate := p.widenAtMs != 0 && p.widenAtMs <= l.steadyMs; {
		case l.isPastJudgeTimeout(p):
			l.widenProposal(p, p.stageIndex+len(later))
		case rule.MayCommit(current, valid), !mayCommit && skippedCount < 0 && votes.rejectedBy.Count() <= votes.endorsedBy.Count() && rule.MayCommit(current, afterOutage):
			// Every later stage would wait for the same validators: a slow lineage without a minimum, or unresponsive ones.
			p.cancelWidening()
			return 0
		case !isLate && (mayCommit || mayRefuse):
			return l.scheduleWidening(p, silent)
		case skippedCount < 0:
			l.widenProposal(p, p.stageIndex+len(later))
		default:
			l.widenProposal(p, p.stageIndex+1+skippedCount)
		}
	}
	return validatorset.MaxValidators
}

// scheduleWidening starts the timer once half of the validators that the stage added have voted. Its result is that of updateStage.
func (l *Ledger) scheduleWidening(p *proposal, silent validatorset.Set) (irrelevantCount int) {
	added := p.panel.Stages[p.stageIndex].Members
	if p.stageIndex > 0 {
		added = added.Subtract(p.panel.Stages[p.stageIndex-1].Members)
	}
	missingCount := silent.Intersect(added).Count() - max(added.Count()/2, l.log.ByzantineCount)
	if p.widenAtMs == 0 && missingCount <= 0 {
		// The second half gets 1.5 times as long as the proposal has taken, which adapts to slow judges and to queues.
		p.widenAtMs = l.steadyMs + panelGraceMs + l.GetBacklogDelayMs() + (l.evidenceMs-p.available.admittedAtMs)*3/2
		p.widenTimer.moveTo(&l.awaitingPanel, p)
	}
	switch {
	case p.votes.rejectedBy.Count() > p.votes.endorsedBy.Count():
		return 0
	case p.widenAtMs == 0:
		return missingCount - 1
	default:
		return validatorset.MaxValidators
	}
}

// GetBacklogDelayMs returns the time by which the fallbacks for late votes, checks and pushes are postponed.
// Each multiplies the work of a proposal, so with fixed delays they would turn a backlog into a collapse.
func (l *Ledger) GetBacklogDelayMs() int64 {
	availableCount := 0
	for _, d := range l.domains {
		availableCount += d.judgeTimers.Len()
	}
	return min(int64(availableCount/backlogProposalsPerMs), maxBacklogDelayMs)
}

// widenProposal restarts the judge timeout and the deadline, so that a slow lineage is heard in the new stage too.
func (l *Ledger) widenProposal(p *proposal, stageIndex int) {
	p.stageIndex = stageIndex
	p.cancelWidening()
	p.availableAtMs = p.domain.voteMs
	p.voteTimer.moveTo(&p.domain.judgeTimers, p)
	l.result.Widened = append(l.result.Widened, p.available.ID)
}

func (l *Ledger) markLatePanels() {
	for p := range iterateList[*proposal](&l.awaitingPanel) {
		if p.widenAtMs <= l.steadyMs {
			l.markChanged(p)
		}
	}
}

// recordCommit adds a committed proposal to the block's PanelActivity.
func (a *PanelActivity) recordCommit(p *proposal, validEndorsers validatorset.Set) {
	if p.panel == nil {
		return
	}
	a.CommitCount++
	a.Endorsers = a.Endorsers.Union(validEndorsers)
	if p.stageIndex > 0 {
		a.Missing = append(a.Missing, p.panel.Members.Subtract(validEndorsers))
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
