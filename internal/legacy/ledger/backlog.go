package ledger

import (
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// MaxDeadlineFactor is the multiple of decision_deadline_ms for which a proposal can wait in the validators' backlogs.
const MaxDeadlineFactor = 10

// outageGraceMs is the time that an outage may take to be logged, and a returning lineage to become responsive.
const outageGraceMs = 10_000

// isInBacklog reports whether the proposal would commit with the endorsements of responsive validators whose judges have
// not seen it yet. Its deadline would then escalate it for an overload, and not for its content.
// Outside the grace period there must be more than f of them, so that liars cannot postpone a decision.
func (l *Ledger) isInBacklog(p *proposal, tally policy.Tally) bool {
	if p.domain.voteMs-p.availableAtMs >= MaxDeadlineFactor*l.log.Parameters.GetDecisionDeadlineMs() {
		return false
	}
	behind := l.findValidatorsBehind(p, p.isInGracePeriod())
	return l.extendsDeadline(behind, p.isInGracePeriod()) && l.wouldCommitWith(p, tally, behind)
}

func (l *Ledger) extendsDeadline(behind validatorset.Set, isInGracePeriod bool) bool {
	return behind.Count() > l.log.ByzantineCount || isInGracePeriod && !behind.IsEmpty()
}

// findValidatorsBehind returns the validators that still owe a verdict on the proposal.
func (l *Ledger) findValidatorsBehind(p *proposal, isInGracePeriod bool) validatorset.Set {
	responsive := l.findRecentlyResponsive()
	if isInGracePeriod {
		responsive = validatorset.NewRange(len(l.validators))
	}
	behind := responsive.Subtract(p.votes.getVoters())
	// A judge's failure stays in the table while the repeated call is queued.
	repeating := l.findRepeatingValidators(p)
	for _, row := range p.votes.abstentions {
		if row.isJudgeFailure() {
			behind = behind.Union(row.validators.Intersect(responsive).Intersect(repeating))
		} else if row.reason == pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING {
			behind = behind.Union(row.validators.Intersect(responsive))
		}
	}
	return behind
}

func (l *Ledger) wouldCommitWith(p *proposal, tally policy.Tally, furtherEndorsers validatorset.Set) bool {
	if l.getRules().ExtendsBacklogs { // Confirmations are requested only once they would decide the proposal.
		tally.Endorsers = p.votes.endorsedBy
	}
	tally.Endorsers = tally.Endorsers.Union(furtherEndorsers)
	return p.domain.Rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED
}

// isInGracePeriod reports whether validators may still be returning from an outage or a partition.
func (p *proposal) isInGracePeriod() bool { return p.domain.voteMs < p.graceEndMs }

// findRecentlyResponsive includes the validators whose outage may not be logged yet.
func (l *Ledger) findRecentlyResponsive() validatorset.Set {
	responsive, oldestMs := l.responsive, l.steadyMs-l.log.Parameters.GetResponsiveWindowMs()-outageGraceMs
	if !l.getRules().ExtendsBacklogs {
		return responsive
	}
	for index := range validatorset.NewRange(len(l.validators)).Subtract(responsive).All() {
		if validator := &l.validators[index]; validator.sequence > 0 && validator.orderedAtSteadyMs >= oldestMs {
			responsive.Add(index)
		}
	}
	return responsive
}
