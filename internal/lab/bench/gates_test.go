package bench

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestClaimsOfSeveralGeneratorsAreMerged(t *testing.T) {
	const second, millisecond = time.Second, time.Millisecond
	var paths []string
	for index, claims := range [][]claimSample{
		{{Latency: 10 * millisecond, Result: claimGranted}, {Result: claimRefused, IsSecond: true}, {Scheduled: 2 * second, Latency: millisecond}},
		{
			{Start: 480 * millisecond, Latency: 30 * millisecond, Result: claimGranted},
			{Scheduled: 2 * second, Latency: 20 * millisecond, Result: claimRefused},
			{Scheduled: 3 * second, Result: claimGranted},
			{Scheduled: 3 * second, Result: claimGranted, IsSecond: true},
		},
	} {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(index)))
		require.NoError(t, WriteRecords(paths[index], []*Record{{
			GeneratorIndex: index, GeneratorCount: 2, Claims: claims, Timeout: second, LogGrowth: 12, Totals: Report{CPUMsPerDecision: 10},
		}}))
	}
	for _, test := range []struct {
		window     Window
		expected   ClaimReport
		passesGate bool
	}{
		{Window{To: second}, ClaimReport{Granted: 2, GrantedPerSecond: 2, P50Ms: 10, P99Ms: 30, SecondClaims: 1}, true},
		{Window{From: 2 * second, To: 3 * second}, ClaimReport{Refused: 1, Unanswered: 1, P50Ms: 20, P99Ms: 1000}, false},
		{Window{From: 3 * second}, ClaimReport{Granted: 1, SecondClaims: 1, SecondGranted: 1}, false},
	} {
		report := require.Value(MergeRecords(paths, test.window))[0]
		if *report.Claims != test.expected || report.PassesGate != test.passesGate || report.CPUMsPerDecision != 20 {
			t.Errorf("window %v has claims %+v, PassesGate %t and %v CPU-ms per decision; expected %+v, %t and 20",
				test.window, *report.Claims, report.PassesGate, report.CPUMsPerDecision, test.expected, test.passesGate)
		}
	}
}
