package judgereport

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	validatorCount, lineageSize, threshold, entryCount = 24, 4, 18, 400
	endorse, reject                                    = pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_REJECT
)

// buildInputs returns a log with f = 1, whose entries are commits with just the threshold.
func buildInputs() *inputs {
	in := &inputs{
		Options: NewDefaultOptions(), log: &genesis.Log{ByzantineCount: 1},
		decisions: map[uint64]*verify.Decision{}, statements: map[string]*pb.GetJudgeReportResponse{},
	}
	for index := range validatorCount {
		in.log.Validators = append(in.log.Validators, &pb.Validator{Name: fmt.Sprint(index), Lineage: fmt.Sprint("lineage-", index/lineageSize), Weight: 1, JudgeVersion: "current"})
	}
	for range entryCount {
		in.appendDecision(pb.Outcome_OUTCOME_COMMITTED, validatorset.NewRange(threshold), validatorset.Set{})
	}
	return in
}

func (in *inputs) appendDecision(outcome pb.Outcome, endorsers, rejecters validatorset.Set) *verify.Decision {
	decision := &verify.Decision{
		Index: uint64(len(in.window)), Outcome: outcome, Configuration: in.log, Endorsers: endorsers, Rejecters: rejecters,
		Entry: &pb.Entry{Decision: &pb.Decision{Domain: "dns", Votes: &pb.VoteTable{EndorsedBy: endorsers.Encode(), RejectedBy: rejecters.Encode()}}},
	}
	if outcome != pb.Outcome_OUTCOME_OBSERVED {
		decision.Rule = assembleProvisionalRule(require.Value(policy.NewWeights(in.log.Validators, 1, policy.Billion)), threshold)
	}
	in.window, in.decisions[decision.Index] = append(in.window, decision), decision
	return decision
}

// verdictFunc returns VERDICT_UNSPECIFIED for an entry that the validator has skipped.
type verdictFunc func(index uint64) pb.Verdict

// assessVerdicts takes the statements of the first members of lineage-0. The others are silent.
func (in *inputs) assessVerdicts(members ...verdictFunc) *Candidate {
	for member, getVerdict := range members {
		statement := &pb.ShadowResults{JudgeVersion: "next"}
		for index := range uint64(len(in.window) + 10) { // The last entries do not exist.
			if verdict := getVerdict(index); verdict != pb.Verdict_VERDICT_UNSPECIFIED {
				result := &pb.ShadowResult{Index: index, Verdict: verdict, LatencyUs: 1000}
				statement.Results = append(statement.Results, result, result)
			}
		}
		in.statements[fmt.Sprint(member)] = &pb.GetJudgeReportResponse{Shadow: statement}
	}
	in.candidates = in.groupCandidates(0, uint64(len(in.window)))
	report := in.computeReport()
	require.Value(json.Marshal([]any{report, report.ListSections()}))
	return report.Unverified.Candidates[0]
}

func endorseAll(uint64) pb.Verdict { return endorse }
func rejectAll(uint64) pb.Verdict  { return reject }
func skipAll(uint64) pb.Verdict    { return pb.Verdict_VERDICT_UNSPECIFIED }

func answerPeriodically(period uint64, verdict pb.Verdict) verdictFunc {
	return func(index uint64) pb.Verdict {
		if index%period == 0 {
			return verdict
		}
		return endorse
	}
}

func TestCandidateStateWithLyingAndSilentMembers(t *testing.T) {
	strict, failing, rare := answerPeriodically(10, reject), answerPeriodically(10, pb.Verdict_VERDICT_ABSTAIN), answerPeriodically(200, reject)
	sparse := answerPeriodically(2, pb.Verdict_VERDICT_UNSPECIFIED)
	for name, test := range map[string]struct {
		members                 []verdictFunc
		expected                State
		expectedRegressionCount int
	}{
		"good":                                {[]verdictFunc{endorseAll, endorseAll, endorseAll, endorseAll}, StatePassed, 0},
		"good, a liar and a silent member":    {[]verdictFunc{rejectAll, endorseAll, endorseAll}, StatePassed, 0},
		"good, a liar and one honest member":  {[]verdictFunc{rejectAll, endorseAll}, StateInconclusive, 0},
		"good, small sample":                  {[]verdictFunc{endorseAll, sparse, sparse, sparse}, StateInconclusive, 0},
		"strict":                              {[]verdictFunc{strict, strict, strict, strict}, StateFlagged, 40},
		"strict, a liar and a silent member":  {[]verdictFunc{endorseAll, strict, strict}, StateFlagged, 40},
		"strict, a liar and an honest member": {[]verdictFunc{endorseAll, strict}, StateInconclusive, 0},
		"rate just below the limit":           {[]verdictFunc{rare, rare, rare}, StateInconclusive, 2},
		"abstentions without a minimum":       {[]verdictFunc{failing, failing, failing}, StatePassed, 0},
		"invented candidate":                  {[]verdictFunc{rejectAll}, StateInconclusive, 0},
		"invented sample":                     {[]verdictFunc{rejectAll, skipAll, skipAll}, StateInconclusive, 0},
	} {
		if actual := buildInputs().assessVerdicts(test.members...); actual.State != test.expected || actual.Regressions.Count != test.expectedRegressionCount {
			t.Errorf("%s: the candidate is %s (%s), expected %s with %d regressions", name, actual.State, actual.Reason, test.expected, test.expectedRegressionCount)
		}
	}
}

func TestCandidateRemovesOnlyEscalationsThatItsLineageCaused(t *testing.T) {
	in, all, lineage := buildInputs(), validatorset.NewRange(validatorCount), validatorset.NewRange(lineageSize)
	dissent := in.appendDecision(pb.Outcome_OUTCOME_ESCALATED, all.Subtract(lineage), lineage)
	in.appendDecision(pb.Outcome_OUTCOME_ESCALATED, validatorset.NewRange(10), validatorset.Set{}) // The others were silent.
	refusal := in.appendDecision(pb.Outcome_OUTCOME_REFUSED, validatorset.Set{}, validatorset.NewRange(validatorCount-threshold+1))
	actual := in.assessVerdicts(endorseAll, endorseAll, endorseAll)
	if actual.CurrentEscalations.Count != 2 || actual.PredictedEscalations.Count != 1 || actual.Regressions.Count != 0 ||
		!slices.Equal(actual.NewCommits.ExampleIndexes, []uint64{dissent.Index}) || !slices.Equal(actual.EndorsedRefusals.ExampleIndexes, []uint64{refusal.Index}) {
		t.Errorf("the candidate is %+v, expected that entry %d commits and that the refusal stays", actual, dissent.Index)
	}
	if lineages := in.measureDisagreement(); lineages[0].RejectsAlone.Count != 1 || lineages[1].RejectsAlone.Count+lineages[1].EndorsesAlone.Count != 0 {
		t.Errorf("the lineages have %+v and %+v, expected one lone rejection by the first", lineages[0], lineages[1])
	}
}

func TestObservationsArePredictedAtBothEndsOfTheThresholdRange(t *testing.T) {
	in, domain, predictor := buildInputs(), &Domain{}, newPredictor()
	for _, rejecters := range []validatorset.Set{{}, validatorset.New(0), validatorset.NewRange(lineageSize), validatorset.NewRange(validatorCount)} {
		domain.addDecision(in.appendDecision(pb.Outcome_OUTCOME_OBSERVED, validatorset.NewRange(validatorCount).Subtract(rejecters), rejecters), predictor)
	}
	domain.addDecision(in.appendDecision(pb.Outcome_OUTCOME_OBSERVED, validatorset.NewRange(20), validatorset.Set{}), predictor)
	lowest, highest := domain.AtLowestThreshold, domain.AtHighestThreshold
	if lowest.Threshold != 17 || !slices.Equal(lowest.Escalations.ExampleIndexes, []uint64{entryCount + 2}) || lowest.Refusals.Count != 1 ||
		highest.Threshold != 23 || !slices.Equal(highest.Escalations.ExampleIndexes, []uint64{entryCount + 4}) || highest.Refusals.Count != 2 {
		t.Errorf("the predictions are %+v and %+v, expected that the lineage's dissent escalates at 17, and the missing votes at 23", lowest, highest)
	}
}

func TestOneLiarDoesNotChangeTheUsage(t *testing.T) {
	const huge = math.MaxUint64
	for _, lie := range []*pb.JudgeUsage{nil, {DecisionCount: huge, AnsweredCount: 1}, {DecisionCount: 1, CallCount: huge, AnsweredCount: huge, InputTokens: huge, MedianLatencyUs: huge}} {
		in := buildInputs()
		require.NoError(t, in.Prices.Set("current=1,10"))
		for _, validator := range in.log.Validators {
			in.statements[validator.GetName()] = &pb.GetJudgeReportResponse{Usage: &pb.JudgeUsage{
				DecisionCount: 100, CallCount: 50, AnsweredCount: 40, MeteredCount: 40, InputTokens: 400_000, OutputTokens: 4000, MedianLatencyUs: 2000,
			}}
		}
		in.statements["0"].Usage = lie
		judges, total := in.summarizeJudges()
		if *total.Calls != 12 || *total.InputTokens != 120_000 || math.Abs(*total.Cost-0.132) > 1e-9 || *judges[0].MedianLatencyMs != 2 || !judges[0].ToleratesLiars {
			t.Errorf("with the lie %v, the usage is %s, expected 12 calls that cost 0.132", lie, require.Value(json.Marshal([]any{total, judges[0]})))
		}
		delete(in.statements, "1")
		delete(in.statements, "2")
		if judges, _ = in.summarizeJudges(); judges[0].ToleratesLiars {
			t.Error("two statements are said to tolerate a liar")
		}
	}
}

// V6-7.
func TestSlowMinorityDeterminesTheTailOfItsLineage(t *testing.T) {
	in := buildInputs()
	for _, validator := range in.log.Validators {
		usage := &pb.JudgeUsage{
			DecisionCount: 180, CallCount: 100, AnsweredCount: 100, MedianLatencyUs: 300_000, P99LatencyUs: 409_000,
		}
		in.statements[validator.GetName()] = &pb.GetJudgeReportResponse{Usage: usage}
	}
	in.statements["1"].Usage.P99LatencyUs = 4_000_000
	// The decisions cancel each call of a judge that is slower still.
	in.statements["2"].Usage = &pb.JudgeUsage{DecisionCount: 180, CallCount: 100}
	report := &Report{}
	report.Unverified.Judges, _ = in.summarizeJudges()
	rows := report.formatUsage().Rows
	for index, expected := range []string{"[{300 []} {4000 (1) []} {100% (2) []}]", "[{300 []} {409 (4) []} {0% []}]"} {
		if actual := fmt.Sprint(rows[index][4:7]); actual != expected {
			t.Errorf("the p50, p99 and unanswered share of lineage %d are %s, expected %s", index, actual, expected)
		}
	}
}

func TestInvalidPricesAreRefused(t *testing.T) {
	for _, text := range []string{"", "a", "=1,2", "1,2", "a=1", "a=1,2,3", "a=-1,2", "a=NaN,1", "a=1,Inf", "a=$1,$2"} {
		if (Prices{}).Set(text) == nil {
			t.Errorf("the price %q is accepted", text)
		}
	}
}

func TestCandidateThatEndorsesTheRefusalsDoesNotPass(t *testing.T) {
	detectHarm := func(index uint64) pb.Verdict {
		return map[bool]pb.Verdict{true: endorse, false: reject}[index < entryCount]
	}
	for refusalCount, expected := range map[int]State{1: StateInconclusive, 20: StateInconclusive} {
		in := buildInputs()
		for range refusalCount {
			in.appendDecision(pb.Outcome_OUTCOME_REFUSED, validatorset.Set{}, validatorset.NewRange(validatorCount))
		}
		if actual := in.assessVerdicts(endorseAll, endorseAll, endorseAll); actual.State != expected {
			t.Errorf("with %d refusals, the candidate is %s (%s), expected %s", refusalCount, actual.State, actual.Reason, expected)
		}
		if actual := in.assessVerdicts(detectHarm, detectHarm, detectHarm); actual.State != StatePassed {
			t.Errorf("a candidate that rejects the refusals is %s (%s)", actual.State, actual.Reason)
		}
	}
}

func TestVerdictsUnderAnEarlierPolicyPassNoCandidate(t *testing.T) {
	in := buildInputs()
	validators := in.log.Validators
	in.log = genesistest.New(4, signingtest.Verifier{}).Log
	in.log.Validators, in.log.ByzantineCount = validators, 1
	for digest, expected := range map[string]State{string(in.log.FindDomain("access").GetPolicyDigest()): StatePassed, "earlier": StateInconclusive} {
		for _, decision := range in.window {
			decision.Entry.Decision.Domain, decision.Entry.Decision.PolicyDigest = "access", []byte(digest)
		}
		if actual := in.assessVerdicts(endorseAll, endorseAll, endorseAll); actual.State != expected {
			t.Errorf("the candidate is %s (%s), expected %s", actual.State, actual.Reason, expected)
		}
	}
}
