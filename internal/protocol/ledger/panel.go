package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// stage says which validators are asked to judge a proposal.
type stage struct {
	// panel is that of the first ordered attempt. It is nil if all validators are asked from the start.
	panel *policy.Panel
	// stageIndex is the index in panel.Stages of the validators that are asked.
	stageIndex int
	// widenedAtMs is the evidence clock's time of the last widening, or 0.
	widenedAtMs int64
	// widenAtMs is the steady clock's time at which they may be late, or 0 if the proposal is not in wideningTimers.
	widenAtMs     int64
	wideningTimer timerNumber
}

// newStage returns the first stage of a proposal. The union bound covers every stage, so an ingress may ask for any.
func newStage(panel *policy.Panel, attempt *pb.Attempt) stage {
	if panel == nil {
		return stage{}
	}
	return stage{panel: panel, stageIndex: int(min(attempt.GetStageIndex(), uint32(len(panel.Stages)-1)))}
}

// PanelActivity describes what one block shows about the validators' health.
type PanelActivity struct {
	// CommitCount counts the commits in domains with panels.
	CommitCount int
	// Endorsers validly endorsed at least one of them, and Dissenters gave another answer to one.
	Endorsers, Dissenters validatorset.Set
	// Missing has, for each that was widened, the members of its first stage that did not.
	Missing []validatorset.Set

	// Acknowledgers have stored any of the newest attempts that the previous block made available.
	// A leader need not wait for more than a quorum, so a delay of one block is normal.
	Acknowledgers validatorset.Set
}

func (s *stage) canWiden() bool { return s.panel != nil && s.stageIndex < len(s.panel.Stages)-1 }

func (s *stage) asksValidator(validator int, skipped *validatorset.Set) bool {
	return s.panel == nil ||
		s.panel.Stages[s.stageIndex].Members.Contains(validator) && !s.listSkipped(skipped).Contains(validator)
}

// listSkipped returns the validators that an attempt's ingress has left out of the stage. That only withholds votes,
// which completes no commit, and it ends as soon as the other members cannot decide the proposal or are late.
func (s *stage) listSkipped(skipped *validatorset.Set) validatorset.Set {
	if s.widenedAtMs != 0 || !s.canWiden() {
		return validatorset.Set{}
	}
	return *skipped
}

// DecodeSkippedMembers returns the attempt's skipped_members, or the empty set if that is malformed.
func DecodeSkippedMembers(attempt *pb.Attempt) validatorset.Set {
	skipped, _ := validatorset.Decode(attempt.GetSkippedMembers(), validatorset.MaxValidators)
	return skipped
}

// listAsked returns the validators that judge an available proposal with a panel.
func (p *proposal) listAsked() validatorset.Set {
	return p.panel.Stages[p.stageIndex].Members.Subtract(p.listSkipped(&p.available.skipped))
}

// GetPanel returns the panel of the attempt's proposal, or nil.
func (a *Attempt) GetPanel() *policy.Panel { return a.proposal.panel }

// IsAskedOf reports whether the validator must obtain the bundle. The votes of the others count all the same.
func (a *Attempt) IsAskedOf(validator int) bool {
	return a.proposal.asksValidator(validator, &a.skipped) || a.proposal.hasObjectionCheck()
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
	rule, votes, rejecters := p.domain.Rule, &p.votes, p.votes.getOrderedRejecters()
	voters := votes.getVoters().Union(rejecters)
	valid := policy.Tally{Endorsers: tally.Endorsers, Rejecters: rejecters, WaivedLineage: tally.WaivedLineage}
	expected := valid
	expected.Endorsers, expected.Outstanding = votes.endorsedBy, l.awaited.Subtract(l.outage.unusable).Subtract(voters)
	afterOutage := expected
	afterOutage.Outstanding = validatorset.NewRange(len(l.validators)).Subtract(voters)
	if p.widenAtMs != 0 && p.widenAtMs <= l.steadyMs {
		expected = l.excludeSilentZone(rule, expected)
	}

	for p.canWiden() {
		current, later := p.panel.Stages[p.stageIndex], rule.ListStages(p.panel)[p.stageIndex+1:]
		mayCommit := func(stage *policy.Stage) bool { return rule.MayCommit(stage, expected) }
		isReached, asked := rule.MayCommit(current, valid), p.listAsked()
		isExpected := rule.MayCommit(current, limitOutstanding(expected, asked))
		switch isDue := p.widenAtMs != 0 && p.widenAtMs <= l.steadyMs; {
		case l.isPastJudgeTimeout(p):
			l.widenProposal(p, len(p.panel.Stages)-1)
		case isReached && !p.mayCommitWithoutSilentMembers(tally),
			!isExpected && !slices.ContainsFunc(later, mayCommit) && rejecters.Count() <= votes.endorsedBy.Count() &&
				rule.MayCommit(current, limitOutstanding(afterOutage, asked)):
			// Every later stage would wait for the same validators: a slow lineage without a minimum, or unresponsive ones.
			l.setWideningTimer(p, 0)
			return 0
		case isReached && !p.commitsWithMembers(tally, asked):
			// The commit awaits the dissent of validators that nobody has asked, so they cannot be late.
			index := slices.IndexFunc(later, func(stage *policy.Stage) bool {
				return p.commitsWithMembers(tally, stage.Members)
			})
			l.widenProposal(p, min(p.stageIndex+1+max(index, 0), len(p.panel.Stages)-1))
		case (isExpected || p.mayBeDecided(expected)) && (!isDue || !l.admitLateWidening(p, expected)):
			return l.scheduleWidening(p, asked.Intersect(expected.Outstanding))
		default:
			l.widenProposal(p, p.findNextStage(expected, isDue))
		}
	}
	return validatorset.MaxValidators
}

func limitOutstanding(tally policy.Tally, asked validatorset.Set) policy.Tally {
	tally.Outstanding = tally.Outstanding.Intersect(asked)
	return tally
}

// mayCommitWithoutSilentMembers reports whether endorsements from outside the proposal's stage would end the wait for the dissent of its members.
func (p *proposal) mayCommitWithoutSilentMembers(tally policy.Tally) bool {
	tally.Endorsers = tally.Endorsers.Union(tally.Outstanding.Subtract(p.listAsked()))
	return p.domain.Rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED
}

// commitsWithMembers reports whether the endorsements of the outstanding members would commit the proposal.
func (p *proposal) commitsWithMembers(tally policy.Tally, members validatorset.Set) bool {
	tally.Endorsers = tally.Endorsers.Union(tally.Outstanding.Intersect(members))
	return p.domain.Rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED
}

// findNextStage returns the index of the first later stage that can commit without the validators that have not stored
// the attempt and, if isLate, without the silent members of the current one. If there is none, it returns the last.
func (p *proposal) findNextStage(expected policy.Tally, isLate bool) int {
	if expected.Outstanding = expected.Outstanding.Intersect(p.available.StoredBy); isLate {
		expected.Outstanding = expected.Outstanding.Subtract(p.listAsked())
	}
	index := p.stageIndex + 1
	for index < len(p.panel.Stages)-1 && !p.domain.Rule.MayCommit(p.panel.Stages[index], expected) {
		index++
	}
	return index
}

// mayBeDecided reports whether the outstanding members of the proposal's stage can complete a commit, or a likely refusal.
func (p *proposal) mayBeDecided(expected policy.Tally) bool {
	rule, current, rejectedBy := p.domain.Rule, p.panel.Stages[p.stageIndex], p.votes.getOrderedRejecters()
	expected = limitOutstanding(expected, p.listAsked())
	return rule.MayCommit(current, expected) || rejectedBy.Count() > p.votes.endorsedBy.Count() &&
		rule.SumWeight(rejectedBy.Union(expected.Outstanding)) > rule.TotalWeight-rule.Threshold
}

// widenProposal restarts the judge timeout and the deadline, so that a slow lineage is heard in the new stage too.
func (l *Ledger) widenProposal(p *proposal, stageIndex int) {
	p.stageIndex, p.widenedAtMs = stageIndex, max(l.evidenceMs, 1)
	l.setWideningTimer(p, 0)
	p.availableAtMs = p.domain.voteMs
	p.voteTimer.moveTo(&p.domain.judgeTimers, p)
	l.result.Widened = append(l.result.Widened, p.available.ID)
}

// newestAvailable holds the newest attempts that a block made available, and their acknowledgers in that block.
// It affects only PanelActivity, so snapshots omit it.
type newestAvailable struct {
	attemptIDs    []signing.Digest
	acknowledgers validatorset.Set
}

// recordAcknowledgers runs after the block's statements, while the attempts that they made available are pending.
func (l *Ledger) recordAcknowledgers() {
	newest := &l.newestAvailable
	for _, id := range newest.attemptIDs {
		if attempt := l.attempts[id]; attempt != nil {
			newest.acknowledgers = newest.acknowledgers.Union(attempt.StoredBy)
		}
	}
	l.result.Panels.Acknowledgers, *newest = newest.acknowledgers, newestAvailable{attemptIDs: newest.attemptIDs[:0]}
	var newestHeight uint64
	for _, id := range l.result.Available {
		attempt := l.attempts[id]
		if attempt.Position.Height > newestHeight {
			*newest, newestHeight = newestAvailable{attemptIDs: newest.attemptIDs[:0]}, attempt.Position.Height
		}
		if attempt.Position.Height == newestHeight {
			newest.attemptIDs, newest.acknowledgers = append(newest.attemptIDs, id), newest.acknowledgers.Union(attempt.StoredBy)
		}
	}
}

// recordCommit adds a committed proposal to the block's PanelActivity.
func (a *PanelActivity) recordCommit(p *proposal, validEndorsers validatorset.Set) {
	if p.panel == nil {
		return
	}
	a.CommitCount++
	a.Endorsers, a.Dissenters = a.Endorsers.Union(validEndorsers), a.Dissenters.Union(p.votes.getVoters().Subtract(validEndorsers))
	if p.widenedAtMs != 0 {
		first := newStage(p.panel, p.available.Header)
		a.Missing = append(a.Missing, p.panel.Stages[first.stageIndex].Members.Subtract(validEndorsers))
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
