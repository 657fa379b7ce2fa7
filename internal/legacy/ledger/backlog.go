package ledger

import (
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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

// IsVoteDue reports whether the deadline that the ledger applies to the attempt's proposal can end within marginMs without the validator's vote.
// The votes of others can end a backlog in any block. So outside the grace period, a vote without which no commit is possible is due in a backlog too.
func (l *Ledger) IsVoteDue(attemptID signing.Digest, validator int, marginMs int64) bool {
	attempt := l.FindAttempt(attemptID)
	if attempt == nil || !attempt.NeedsVotes() || attempt.proposal.available == nil {
		return false
	}
	p, deadlineMs := attempt.proposal, l.log.Parameters.GetDecisionDeadlineMs()
	votingTimeMs := p.domain.voteMs - p.availableAtMs + marginMs
	switch {
	case votingTimeMs < deadlineMs:
		return false
	case p.isObservation() || p.isCanary || p.domain.Rule == nil || votingTimeMs >= MaxDeadlineFactor*deadlineMs:
		return true
	case len(l.listAwaitedLineages(p.domain)) > 0:
		return false
	}
	isInGracePeriod := p.domain.voteMs+marginMs < p.graceEndMs
	behind, tally := l.findValidatorsBehind(p, isInGracePeriod), l.buildTally(p)
	if !l.extendsDeadline(behind, isInGracePeriod) {
		return true
	}
	if !isInGracePeriod && l.log.ByzantineCount > 0 {
		behind.Remove(validator)
	}
	tally.Outstanding, tally.IsPastDeadline = validatorset.Set{}, false // As in isInBacklog at the deadline.
	return !l.wouldCommitWith(p, tally, behind)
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
