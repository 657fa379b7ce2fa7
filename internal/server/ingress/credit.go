package ingress

import (
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// TakeCredit returns the credit for this validator's next ballot, or nil.
func (in *Ingress) TakeCredit() *pb.Credit {
	return in.monitor.credits.TakeUnsent(in.config.GetElapsed())
}

// computeCredit returns max_pending of pb.Credit. It assumes that this validator judges every further proposal.
func (m *loadMonitor) computeCredit(interval time.Duration) uint32 {
	freeCount := min(
		m.config.Voter.CountFreeSlots(),
		m.backlog.CountFreeSlots(m.config.Voter.TakeMissingEvidence(), interval),
	)
	return uint32(min(max(len(m.pending.attempts)+freeCount, 0), math.MaxInt32))
}

// evaluateCredits returns the number of pending proposals up to which validators with capacity can commit in every
// domain.
func (m *loadMonitor) evaluateCredits() int {
	limit, log := math.MaxInt32, m.config.Speculative.GetGovernance().Log
	excluded := validatorset.NewRange(len(log.Validators)).
		Subtract(m.config.Speculative.GetResponsive()).
		Union(m.config.Speculative.GetUnusable()).
		Union(log.Quarantined)
	for _, domain := range log.ListDomains() {
		if domain.Rule == nil && !domain.IsObserved {
			continue
		}
		waivedLineage := m.config.Speculative.GetWaivedLineage(domain)
		canCommit := func(voters, others validatorset.Set) bool {
			if domain.IsObserved {
				return voters.Count() >= log.Committee.GetQuorumSize()
			}
			return domain.Rule.EvaluateTally(
				policy.Tally{Endorsers: voters, Outstanding: others, WaivedLineage: waivedLineage},
			).Outcome == pb.Outcome_OUTCOME_COMMITTED
		}
		limit = min(limit, m.credits.GetMaxPending(log.ByzantineCount, excluded, canCommit))
	}
	return limit
}
