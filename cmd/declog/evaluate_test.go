//go:build integration

package main

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/evaluation"
)

// TestEvaluateOnClusters takes over two minutes, because one scenario waits for the decision deadline.
func TestEvaluateOnClusters(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "declog", "evaluate", "--json",
		"--validators", "8", "--harmful", "10", "--drift-trials", "1", "--live", "200", "--rate", "100").Output()
	const offlineScenarioCount = 4 // "f Byzantine in one lineage" and the three with zones have no live run.
	var report evaluation.Report
	if err != nil || json.Unmarshal(output, &report) != nil || len(report.Live) != len(report.Scenarios)-offlineScenarioCount || len(report.LiveDrifts) == 0 {
		t.Fatalf("declog evaluate printed %s with error %v", output, err)
	}
	for _, profile := range report.Profiles {
		if profile.Committee == "noisy" && profile.ThresholdShare < 0.75 {
			t.Errorf("%+v: expected a threshold of at least 6 of the 8 validators", profile)
		}
	}
	// Live evidence has the current time, so each run draws new errors of the judges, which cause a harmful commit in about 1 run of 25.
	const maxPredictedCommits = 2
	predictedCommits := 0
	for _, result := range report.Live {
		predictedCommits += result.PredictedCommits
		if result.Harmful["committed"] > result.PredictedCommits || result.Valid["throttled"] > 0 || result.Harmful["throttled"] > 0 ||
			(result.Harmful["escalated (attempt_limit)"] > 0) != (result.Name == "resubmission") {
			t.Errorf("%+v: expected no harmful commit beyond the predicted ones, no throttling, and only the resubmitting client at the attempt limit", result)
		}
	}
	if predictedCommits > maxPredictedCommits {
		t.Errorf("%+v: expected at most %d harmful commits in all scenarios", report.Live, maxPredictedCommits)
	}
	for _, drift := range report.LiveDrifts {
		if !drift.IsSuspended {
			t.Errorf("%+v: canaries did not suspend the domain", drift)
		}
	}
}
