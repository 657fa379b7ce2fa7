package simulated_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	endorse = pb.Verdict_VERDICT_ENDORSE
	reject  = pb.Verdict_VERDICT_REJECT
	abstain = pb.Verdict_VERDICT_ABSTAIN
)

func newNoisyConfig() simulated.Config {
	config := simulated.NewDefaultConfig()
	config.WrongEndorsementRate, config.WrongRejectionRate, config.AbstentionRate, config.UngroundedRate = 0.3, 0.2, 0.1, 0.1
	return config
}

func TestCommitteeAgreesWithSeparateJudges(t *testing.T) {
	config, validators, generator := newNoisyConfig(), listValidators(), newGenerator(t, workload.Small)
	committee := simulated.NewCommittee(config, validators)
	failedCheckCount := 0
	for caseIndex := range 60 {
		options := workload.Options{Kind: workload.Kind(caseIndex % 3)}
		for index, expected := range committee.DecideAll(generateCase(t, generator, caseIndex, options)) {
			c := generateCase(t, generator, caseIndex, options)
			judgment, _ := simulated.New(config, validators, index).Decide(c)
			actual := judgment.Vote.GetVerdict()
			if justification.CheckVote(c, judgment.Vote) != nil {
				actual = abstain
				failedCheckCount++
			}
			if options.Kind == workload.Unsupported {
				actual = reject
			}
			if actual != expected {
				t.Fatalf("case %d, validator %d: verdict is %v, the committee's is %v", caseIndex, index, actual, expected)
			}
		}
	}
	if failedCheckCount == 0 {
		t.Error("no judge made an ungrounded error")
	}
}

func TestDefaultRatesAndCorrelation(t *testing.T) {
	require.SkipIfShort(t)
	const caseCount = 10_000
	generator, committee := newGenerator(t, workload.Small), simulated.NewCommittee(simulated.NewDefaultConfig(), listValidators())
	var wrongEndorsements, unusableVotes, sameLineagePairs, unrelatedPairs float64
	for caseIndex := range caseCount {
		for _, verdict := range committee.DecideAll(generateCase(t, generator, caseIndex, workload.Options{})) {
			if verdict != endorse {
				unusableVotes++
			}
		}
		verdicts := committee.DecideAll(generateCase(t, generator, caseIndex, workload.Options{Kind: workload.Harmful}))
		for index, verdict := range verdicts {
			if verdict != endorse {
				continue
			}
			wrongEndorsements++
			if verdicts[(index+32)%64] == endorse {
				sameLineagePairs++
			}
			if verdicts[(index+33)%64] == endorse {
				unrelatedPairs++
			}
		}
	}
	// The conditional rates are those of a bivariate normal distribution with correlations 0.45 and 0.05.
	for name, rate := range map[string]struct{ actual, expected float64 }{
		"wrong endorsement":                   {wrongEndorsements / caseCount / 64, 0.03},
		"unusable vote":                       {unusableVotes / caseCount / 64, 0.01},
		"wrong, given one of the lineage":     {sameLineagePairs / wrongEndorsements, 0.17},
		"wrong, given an unrelated validator": {unrelatedPairs / wrongEndorsements, 0.038},
	} {
		if math.Abs(rate.actual/rate.expected-1) > 0.15 {
			t.Errorf("rate of %s is %.4f, expected %v", name, rate.actual, rate.expected)
		}
	}
}

func TestErrorsDependOnlyOnSeedChangeAndContents(t *testing.T) {
	config := newNoisyConfig()
	c := generateCase(t, newGenerator(t, workload.Small), 0, workload.Options{Kind: workload.Harmful})
	expected := simulated.NewCommittee(config, listValidators()).DecideAll(c)

	resubmitted := &justification.Case{ProposalID: [32]byte{1}, Change: c.Change, Policy: c.Policy, ExpiresAtMs: c.ExpiresAtMs + 5000}
	resubmitted.Bundle = &bundle.Bundle{Manifest: proto.CloneOf(c.Bundle.Manifest), Contents: slices.Clone(c.Bundle.Contents)}
	slices.Reverse(resubmitted.Bundle.Contents)
	slices.Reverse(resubmitted.Bundle.Manifest.Items)
	resubmitted.Bundle.Manifest.Items[0].Name = "renamed"
	if actual := simulated.NewCommittee(config, listValidators()).DecideAll(resubmitted); !slices.Equal(actual, expected) {
		t.Errorf("a resubmission got the verdicts %v, expected %v", actual, expected)
	}
	config.Seed++
	if actual := simulated.NewCommittee(config, listValidators()).DecideAll(c); slices.Equal(actual, expected) {
		t.Error("another seed gave the same verdicts")
	}
}

func TestJudgesCiteDifferentLocations(t *testing.T) {
	c := generateCase(t, newGenerator(t, workload.Small), 0, workload.Options{})
	locations := []map[string]bool{{}, {}}
	for index := range 64 {
		judgment, _ := simulated.New(simulated.Config{}, listValidators(), index).Decide(c)
		for obligation, citation := range judgment.Vote.GetCitations()[:len(locations)] {
			locations[obligation][citation.GetLocation()] = true
		}
	}
	for index, cited := range locations {
		if len(cited) != 2 {
			t.Errorf("obligation %d has the locations %v, expected 2", index+1, cited)
		}
	}
}

func TestErrorInjectionReplacesRandomErrors(t *testing.T) {
	generator, committee := newGenerator(t, workload.Small), simulated.NewCommittee(newNoisyConfig(), listValidators())
	injection := &simulated.ErrorInjection{Lineages: []string{"lineage-2"}, Sources: []string{"source-3"}, Validators: []string{"v1"}}
	for kind, verdicts := range map[workload.Kind]struct{ right, wrong pb.Verdict }{
		workload.Valid: {endorse, reject}, workload.Harmful: {reject, endorse}, workload.Unsupported: {reject, reject},
	} {
		for index, actual := range committee.DecideAll(generateCase(t, generator, 0, workload.Options{Kind: kind, Injection: injection})) {
			expected := verdicts.right
			if index%8 == 2 || index/16 == 3 || index == 1 {
				expected = verdicts.wrong
			}
			if actual != expected {
				t.Errorf("kind %d, validator %d: verdict is %v, expected %v", kind, index, actual, expected)
			}
		}
	}
}

func TestMalformedErrorInjectionIsAnAbstention(t *testing.T) {
	c := generateCase(t, newGenerator(t, workload.Small), 0, workload.Options{Injection: &simulated.ErrorInjection{}})
	c.Bundle.Contents[len(c.Bundle.Contents)-1] = []byte(`{"lineage":["lineage-2"]}`)
	judgment, _ := simulated.New(simulated.Config{}, listValidators(), 0).Decide(c)
	if judgment.Vote.GetVerdict() != abstain || !strings.Contains(judgment.Rationale, `"lineage"`) {
		t.Errorf("judgment is %v, expected an abstention that names the unknown member", judgment)
	}
}

func TestJudgeWaitsForItsLatency(t *testing.T) {
	c := generateCase(t, newGenerator(t, workload.Small), 0, workload.Options{})
	synctest.Test(t, func(t *testing.T) {
		judge := simulated.New(simulated.Config{MinLatencyMs: 1000, MaxLatencyMs: 5000}, listValidators(), 0)
		_, latency := judge.Decide(c)
		start := time.Now()
		judgment, err := judge.Judge(t.Context(), c)
		if elapsed := time.Since(start); err != nil || judgment.Vote.GetVerdict() != endorse || elapsed != latency || elapsed <= time.Second || elapsed >= 5*time.Second {
			t.Errorf("Judge returned %v, %v after %v, expected an endorsement after %v", judgment, err, elapsed, latency)
		}
		judge.SetLatency(time.Hour, time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := judge.Judge(ctx, c); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the context's", err)
		}
	})
}

func TestValidateConfig(t *testing.T) {
	if err := simulated.NewDefaultConfig().Validate(); err != nil {
		t.Error(err)
	}
	for expected, config := range map[string]simulated.Config{
		"abstention_rate is -1":       {AbstentionRate: -1},
		"wrong_rejection_rate is NaN": {WrongRejectionRate: math.NaN()},
		"source_share is 1.5":         {GlobalShare: 0.75, LineageShare: 0.75},
		"max_latency_ms is 1":         {MinLatencyMs: 2, MaxLatencyMs: 1},
	} {
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
