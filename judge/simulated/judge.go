// Package simulated replaces model reasoning with deterministic judges for the shipped domains.
//
// A judge reads the whole bundle and derives the correct verdict from its content. It then injects errors that are
// a pure function of the seed, the case and the validator, and are correlated within lineages and sources.
package simulated

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Judge is the simulated judge of one validator. It is safe for concurrent use.
type Judge struct {
	model errorModel
	// lineageRank is 0 for the fastest lineage and 1 for the slowest.
	lineageRank float64
	timing      atomic.Pointer[pb.JudgeTiming]
	callCount   atomic.Int64
}

var _ judge.Judge = (*Judge)(nil)

// New returns the judge of validators[index]. The config must pass Validate.
func New(config Config, validators []*pb.Validator, index int) *Judge {
	j := &Judge{model: newErrorModel(config, validators[index]), lineageRank: getLineageRank(validators, index)}
	j.SetTiming(config.GetTiming())
	return j
}

// Decide returns the judgment and its simulated latency, without waiting.
func (j *Judge) Decide(c *justification.Case) (judge.Judgment, time.Duration) {
	caseKey := hashCase(c)
	a := assessCase(c, drawBits(caseKey, j.model.choiceKey, drawLocations))
	version := cmp.Or(c.JudgeVersion, j.model.validator.GetJudgeVersion())
	judgment := a.buildJudgment(j.model.drawBehavior(caseKey, version, &a))
	judgment.Version = version
	return judgment, j.drawLatency(caseKey)
}

// GetLatency returns the latency that Decide returns, without reading the evidence.
func (j *Judge) GetLatency(c *justification.Case) time.Duration { return j.drawLatency(hashCase(c)) }

// Judge calls Decide and ExtendRationale, and waits for the simulated latency, unless StartCall refuses.
func (j *Judge) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	if err := j.StartCall(); err != nil {
		return judge.Judgment{}, err
	}
	defer j.EndCall()
	judgment, latency := j.Decide(c)
	if j.ExtendRationale(c, &judgment); latency <= 0 {
		return judgment, nil
	}
	select {
	case <-time.After(latency):
		return judgment, nil
	case <-ctx.Done():
		return judge.Judgment{}, ctx.Err()
	}
}

// Committee computes the verdicts of all validators for calibration. It is safe for concurrent use.
type Committee struct {
	models []errorModel
}

// NewCommittee returns the judges of all validators. The config must pass Validate.
func NewCommittee(config Config, validators []*pb.Validator) *Committee {
	committee := &Committee{}
	for _, validator := range validators {
		committee.models = append(committee.models, newErrorModel(config, validator))
	}
	return committee
}

// DecideAll returns the verdict that each validator would sign after judge.CheckJudgment.
// It reads the bundle once, because the choice of locations does not affect a verdict.
func (m *Committee) DecideAll(c *justification.Case) []pb.Verdict {
	signed, _ := m.DecideWithUnchecked(c)
	return signed
}

// DecideWithUnchecked is DecideAll, and also returns the judges' verdicts before the check.
func (m *Committee) DecideWithUnchecked(c *justification.Case) (signed, unchecked []pb.Verdict) {
	caseKey := hashCase(c)
	a := assessCase(c, 0)
	var signedByBehavior, uncheckedByBehavior [behaviorCount]pb.Verdict
	signed, unchecked = make([]pb.Verdict, len(m.models)), make([]pb.Verdict, len(m.models))
	for index := range m.models {
		drawn := m.models[index].drawBehavior(caseKey, m.models[index].validator.GetJudgeVersion(), &a)
		if signedByBehavior[drawn] == pb.Verdict_VERDICT_UNSPECIFIED {
			judgment := a.buildJudgment(drawn)
			signedByBehavior[drawn], uncheckedByBehavior[drawn] = judge.CheckJudgment(c, judgment).Vote.GetVerdict(), judgment.Vote.GetVerdict()
		}
		signed[index], unchecked[index] = signedByBehavior[drawn], uncheckedByBehavior[drawn]
	}
	return signed, unchecked
}
