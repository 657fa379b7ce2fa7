package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// judgeTimer computes the part of a commit's latency that the simulated judges account for.
type judgeTimer struct {
	log *genesis.Log
	// judges is empty if they take no time.
	judges []*simulated.Judge
}

func newJudgeTimer(log *genesis.Log, config simulated.Config) judgeTimer {
	timer := judgeTimer{log: log}
	if config.GetLatencyQuantile(0.5) > 0 {
		for index := range log.Validators {
			timer.judges = append(timer.judges, simulated.New(config, log.Validators, index))
		}
	}
	return timer
}

// measure returns the earliest time at which the commit rule would have held
// if each vote of the entry had counted as soon as its judge returned.
func (t judgeTimer) measure(proposal Proposal, decision *verify.Decision) time.Duration {
	if len(t.judges) == 0 {
		return 0
	}
	// The verifier has parsed the change and the bitmaps, and has found the domain.
	change, _ := justification.ParseChange(proposal.Change)
	domain, votes, validatorCount := t.log.MatchDomain(change), decision.Entry.GetDecision().GetVotes(), len(t.log.Validators)
	endorsers, _ := validatorset.Decode(votes.GetEndorsedBy(), validatorCount)
	rejecters, _ := validatorset.Decode(votes.GetRejectedBy(), validatorCount)
	judged := &justification.Case{Change: change, Bundle: proposal.Bundle, Policy: domain.Policy}
	latencies := make([]time.Duration, validatorCount)
	for index, judge := range t.judges {
		latencies[index] = judge.GetLatency(judged)
	}

	all := validatorset.NewRange(validatorCount)
	var finished validatorset.Set
	for _, validator := range slices.SortedFunc(all.All(), func(left, right int) int { return cmp.Compare(latencies[left], latencies[right]) }) {
		finished.Add(validator)
		tally := policy.Tally{Endorsers: endorsers.Intersect(finished), Rejecters: rejecters.Intersect(finished), Outstanding: all.Subtract(finished), Panel: decision.PinnedPanel}
		tally.WaivedLineage = decision.Entry.GetDecision().GetWaivedLineage()
		if domain.Rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED {
			return latencies[validator]
		}
	}
	return 0
}
