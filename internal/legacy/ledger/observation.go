package ledger

import (
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// An observation is a proposal that takes votes in a domain without a commit rule. Its entry uses up its idempotency key, so its votes
// can never decide anything, and it starts no cooldown. One that ends without an entry counts like any other draw,
// because its client could submit it again after a calibration. See journal/decisions/observation.md.

// isObserved reports whether new proposals of the domain, which may be nil, are observations.
func (l *Ledger) isObserved(d *domain) bool {
	return d != nil && d.IsObserved && l.getRules().HasObservedDomains
}

// isObservation depends on the pinned configuration, so it also holds after the domain gets a profile.
func (p *proposal) isObservation() bool { return p.needsVotes() && p.domain.IsObserved }

// evaluateObservation waits for every working judge, because calibration must take a missing vote for a wrong one.
// It waits for the last f of them until the judge timeout, and for more until the deadline.
func (l *Ledger) evaluateObservation(p *proposal) {
	missingCount := l.awaited.Subtract(l.outage.unusable).Subtract(p.votes.getAnswered()).Count()
	if missingCount == 0 || p.isAborted() || l.isPastDeadline(p) || missingCount <= l.log.ByzantineCount && l.isPastJudgeTimeout(p) {
		l.decideProposal(p, policy.Result{Outcome: pb.Outcome_OUTCOME_OBSERVED})
	}
}
