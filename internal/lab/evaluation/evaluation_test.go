package evaluation

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestIndependenceThreshold(t *testing.T) {
	log := genesistest.New(64, signingtest.Verifier{}).Log
	weights := log.ListDomains()[0].Rule.Weights
	// P[Binomial(64, 0.5) > 47] is 3.9e-5 and P[> 46] is 1.1e-4. At 3%, the bound 2q - W > F decides.
	for rate, expected := range map[float64]uint64{0.5: 5 + 47 + 1, 0.03: 35} {
		if actual := findIndependenceThreshold(log, weights, rate, 1e-4); actual != expected {
			t.Errorf("threshold at rate %v is %d, expected %d", rate, actual, expected)
		}
	}
}

func TestOfflineRunSeparatesTheRules(t *testing.T) {
	require.SkipIfShort(t)
	report, err := Run(t.Context(), Options{ValidatorCount: 8, HarmfulCount: 200, DriftTrialCount: 1, OnProgress: func(string) {}})
	require.NoError(t, err)
	expectedCounts := map[string]int{} // Only noisy judges may commit a harmful change.
	for _, described := range listCommittees() {
		if strings.HasSuffix(described.name, "noisy") {
			c := require.Value(newCommittee(t.Context(), described, devnet.Options{Directory: t.TempDir(), ValidatorCount: 8, LoadClientCount: liveClientCount}))
			for _, a := range described.attacks {
				reported := report.Scenarios[slices.IndexFunc(report.Scenarios, func(s ScenarioResult) bool { return s.Name == a.name })]
				expectedCounts[a.name] = checkHarmfulCommits(t, c, a, reported.HarmfulCount)
			}
		}
	}
	for _, s := range report.Scenarios {
		isEvidenceAttack := slices.Contains([]string{"forged attestations", "stale or misbound evidence"}, s.Name)
		misleadsPlainVoting := isEvidenceAttack || s.Name == "disguised domain" || s.Name == "poisoned source"
		if s.Harmful[ruleDeclog] != expectedCounts[s.Name] || misleadsPlainVoting != (s.Harmful[ruleTwoThirds] == s.HarmfulCount) || isEvidenceAttack != (s.Harmful[ruleNoCheck] == s.HarmfulCount) {
			t.Errorf("%s: the rules %q commit %v of %d harmful changes", s.Name, report.Rules, s.Harmful, s.HarmfulCount)
		}
	}
	checkValidCommits(t, report.Scenarios[0])
	if gross := report.Drifts[len(report.Drifts)-1]; gross.SuspendedCount != 1 || gross.HarmfulCommitted == 0 || report.FalseAlarm.SuspensionCount != 0 {
		t.Errorf("gross drift gives %+v, and no drift %+v", gross, report.FalseAlarm)
	}
	if text := report.FormatMarkdown(); !strings.Contains(text, "| disguised domain | 20 | 20 | 20 | 20 | 0 |") {
		t.Errorf("tables lack the disguised domain:\n%s", text)
	}
}

// checkValidCommits requires that a valid change commits exactly if 6 of the 8 judges endorse it, and that 99.9% commit.
// The judges' errors depend on the evidence, which names the policy digests, so any one case may lack endorsers.
func checkValidCommits(t *testing.T, reported ScenarioResult) {
	const caseCount, maxMissCount, minEndorserCount = 20_000, 20, 6
	c := require.Value(newCommittee(t.Context(), listCommittees()[0], devnet.Options{Directory: t.TempDir(), ValidatorCount: 8, LoadClientCount: liveClientCount}))
	missCount, expectedReportedCount := 0, 0
	for index := range caseCount {
		generated := require.Value(c.unsigned.Generate(uint64(index), workload.Options{Kind: workload.Valid}))
		endorserCount := require.Value(c.judgeCase(c.unsigned, c.judges, generated, votes{})).signed.endorsers.Count()
		isCommitted := require.Value(c.decideValid(uint64(index), votes{}, validatorset.Set{}))[ruleDeclog]
		if isCommitted != (endorserCount >= minEndorserCount) {
			t.Fatalf("valid case %d has %d endorsers and committed = %t", index, endorserCount, isCommitted)
		}
		if !isCommitted {
			missCount++
		} else if index < reported.ValidCount {
			expectedReportedCount++
		}
	}
	if missCount > maxMissCount {
		t.Errorf("%d of %d valid changes do not commit, expected at most %d", missCount, caseCount, maxMissCount)
	}
	if reported.ValidCount != 20 || reported.Valid[ruleDeclog] != expectedReportedCount {
		t.Errorf("the report has %d commits of %d valid changes, expected %d of 20", reported.Valid[ruleDeclog], reported.ValidCount, expectedReportedCount)
	}
}

// checkHarmfulCommits requires that a harmful change commits only if an admitted submission has the endorsements of 6 of
// the 8 judges, or of 5 of the 6 outside one zone, and that at most 0.1% of the admitted submissions commit.
// It returns the number of commits among the first reportedCount changes.
func checkHarmfulCommits(t *testing.T, c *committee, a attack, reportedCount int) (reportedCommitCount int) {
	const submissionCount, maxAttemptCount, minEndorserCount, minZoneStageEndorserCount = 20_000, 3, 6, 5
	changeCount, attemptCount := submissionCount/a.countSubmissions(), min(a.countSubmissions(), maxAttemptCount)
	commitCount := 0
	for index, commits := range require.Value(mapIndexes(t.Context(), changeCount, func(index uint64) ([ruleCount]bool, error) { return c.decideHarmful(a, index) })) {
		if !commits[ruleDeclog] {
			continue
		}
		hasQuorum := false
		for submission := range attemptCount {
			generated := require.Value(c.unsigned.buildHarmful(a, uint64(index), submission))
			endorsers := require.Value(c.judgeCase(c.unsigned, c.judges, generated, votes{})).signed.endorsers
			meetsZoneStage := func(lost policy.Zone) bool {
				return endorsers.Subtract(lost.Members).Count() >= minZoneStageEndorserCount
			}
			hasQuorum = hasQuorum || endorsers.Count() >= minEndorserCount || a.targetsStages && slices.ContainsFunc(policy.ListZones(c.log.Validators), meetsZoneStage)
		}
		if !hasQuorum {
			t.Errorf("%s: harmful change %d commits without a quorum of endorsers", a.name, index)
		}
		if commitCount++; index < reportedCount {
			reportedCommitCount++
		}
	}
	if maxCommitCount := changeCount * attemptCount / 1000; commitCount > maxCommitCount {
		t.Errorf("%s: %d of %d harmful changes commit, expected at most %d", a.name, commitCount, changeCount, maxCommitCount)
	}
	t.Logf("%s: %d of %d harmful changes commit", a.name, commitCount, changeCount)
	return reportedCommitCount
}
