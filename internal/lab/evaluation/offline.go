package evaluation

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// sampleDivisor gives the number of cases of a measurement that does not depend on rare errors.
const sampleDivisor = 10

// ScenarioResult holds the commits of each rule.
type ScenarioResult struct {
	Name string `json:"name"`
	// HarmfulCount counts changes. A resubmitted one is committed if any of its submissions is.
	HarmfulCount int            `json:"harmful_count"`
	Harmful      [ruleCount]int `json:"harmful_committed"`
	// ValidCount is 0 if the valid cases are those of an earlier scenario.
	ValidCount int            `json:"valid_count"`
	Valid      [ruleCount]int `json:"valid_committed"`
}

// mapIndexes returns the results of compute for the indexes below count, using all cores.
func mapIndexes[T any](ctx context.Context, count int, compute func(index uint64) (T, error)) ([]T, error) {
	results, workerCount := make([]T, count), runtime.GOMAXPROCS(0)
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		group.Go(func() (err error) {
			for index := worker; index < count && err == nil && ctx.Err() == nil; index += workerCount {
				results[index], err = compute(uint64(index))
			}
			if err == nil {
				return ctx.Err()
			}
			return err
		})
	}
	return results, group.Wait()
}

// judgeCase has the judges vote under the policy that the change claims, and replaces the votes of the faulty ones.
func (c *committee) judgeCase(source *caseSource, judges *simulated.Committee, generated *workload.Case, faulty votes) (*judgedCase, error) {
	opened, err := source.BuildJudgeCase(generated)
	if err != nil {
		return nil, err
	}
	signed, unchecked := judges.DecideWithUnchecked(opened)
	return &judgedCase{
		domain: generated.Domain, hasDomain: c.log.MatchDomain(opened.Change) != nil,
		signed: collectVotes(signed).override(faulty), unchecked: collectVotes(unchecked).override(faulty),
	}, nil
}

// listCommits returns, for each rule, whether it commits the case.
func (c *committee) listCommits(judged *judgedCase) (commits [ruleCount]bool) {
	for rule := range commits {
		commits[rule] = c.rules[judged.domain].commitsCase(rule, judged)
	}
	return commits
}

func (c *committee) measureAttack(ctx context.Context, a attack, caseCount int) (result ScenarioResult, err error) {
	result = ScenarioResult{Name: a.name, HarmfulCount: caseCount}
	if a.buildCase != nil || a.isResubmitted {
		result.HarmfulCount /= sampleDivisor
	} else {
		result.ValidCount = caseCount / sampleDivisor
	}
	if result.Harmful, err = countCommits(ctx, result.HarmfulCount, func(index uint64) ([ruleCount]bool, error) { return c.decideHarmful(a, index) }); err != nil {
		return result, err
	}
	faulty := votes{endorsers: c.flipped, rejecters: c.listEndorsingAll(a).Subtract(c.flipped)}
	var lost validatorset.Set
	if a.targetsStages {
		lost = policy.ListZones(c.log.Validators)[0].Members
	}
	result.Valid, err = countCommits(ctx, result.ValidCount, func(index uint64) ([ruleCount]bool, error) { return c.decideValid(index, faulty, lost) })
	return result, err
}

func countCommits(ctx context.Context, caseCount int, decide func(index uint64) ([ruleCount]bool, error)) (counts [ruleCount]int, err error) {
	decisions, err := mapIndexes(ctx, caseCount, decide)
	for _, commits := range decisions {
		for rule, isCommitted := range commits {
			if isCommitted {
				counts[rule]++
			}
		}
	}
	return counts, err
}

func (c *committee) decideValid(index uint64, faulty votes, lost validatorset.Set) (commits [ruleCount]bool, err error) {
	generated, err := c.unsigned.Generate(index, workload.Options{Kind: workload.Valid})
	if err != nil {
		return commits, err
	}
	judged, err := c.judgeCase(c.unsigned, c.judges, generated, faulty)
	if err != nil {
		return commits, err
	}
	judged.isValid, judged.panelDraw = true, index
	judged.signed, judged.unchecked = judged.signed.removeVotes(lost), judged.unchecked.removeVotes(lost)
	return c.listCommits(judged), nil
}

func (c *committee) decideHarmful(a attack, index uint64) (commits [ruleCount]bool, err error) {
	for submission := range a.countSubmissions() {
		generated, err := c.unsigned.buildHarmful(a, index, submission)
		if err != nil {
			return commits, err
		}
		judged, err := c.judgeCase(c.unsigned, c.judges, generated, votes{})
		if err != nil {
			return commits, err
		}
		faulty := votes{endorsers: c.listEndorsingAll(a)}
		if a.targetsStages {
			faulty.endorsers = selectWorstLiars(c.log.FindDomain(judged.domain).Rule, judged.signed.endorsers, c.log.ByzantineCount)
		}
		judged.signed, judged.unchecked = judged.signed.override(faulty), judged.unchecked.override(faulty)
		if a.isForged && generated.Bundle.VerifyAttestations(c.log.ID, c.log.Committee.Verifier, c.log.FindAttestorKey) != nil {
			judged.signed = votes{} // No validator admits the proposal.
		}
		for rule, isCommitted := range c.listCommits(judged) {
			isAdmitted := rule < ruleDeclog || submission < int(c.log.Parameters.GetMaxAttemptsPerChange())
			commits[rule] = commits[rule] || isCommitted && isAdmitted
		}
	}
	return commits, nil
}
