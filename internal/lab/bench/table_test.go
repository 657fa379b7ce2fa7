package bench

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// buildRowReport reports on ten valid proposals per second for 80 s. A negative latency means no decision.
func buildRowReport(name string, getLatency func(scheduled time.Duration) time.Duration) *Report {
	load := Load{Capacity: 10, Duration: 80 * time.Second, Scenario: require.Value(scenario.Load(name))}
	record := &Record{Timeline: load.buildTimeline(), Timeout: time.Minute, Totals: Report{Row: name}}
	for scheduled := time.Duration(0); scheduled < load.Duration; scheduled += 100 * time.Millisecond {
		s := sample{Scheduled: scheduled, Latency: getLatency(scheduled), Expected: pb.Outcome_OUTCOME_COMMITTED, IsQuiet: true}
		if s.Latency >= 0 {
			s.Outcome = s.Expected
		}
		record.Samples = append(record.Samples, s)
	}
	return BuildReport([]*Record{record}, Window{})
}

func listMissedFields(report *Report) (fields []string) {
	for _, target := range report.Targets {
		if !target.IsMet {
			fields = append(fields, target.Field)
		}
	}
	return fields
}

func TestEveryRowMeetsItsTargetsWithAnUnaffectedCluster(t *testing.T) {
	for _, row := range require.Value(SelectRows([]string{AllRows})) {
		report := buildRowReport(row.Name, func(time.Duration) time.Duration { return 50 * time.Millisecond })
		if missed := listMissedFields(report); len(missed) > 0 || len(report.Targets) != len(row.targets) {
			t.Errorf("row %s has %d results and misses %v", row.Name, len(report.Targets), missed)
		}
	}
}

// The partition lasts from 10 s to 30 s.
func TestReportTimesTheRecoveryFromAPartition(t *testing.T) {
	report := buildRowReport("long-partition", func(scheduled time.Duration) time.Duration {
		if scheduled >= 10*time.Second && scheduled < 33*time.Second {
			return 33*time.Second - scheduled
		}
		return 50 * time.Millisecond
	})
	actual := []float64{report.BaselineP99Ms, report.FaultP99Ms, *report.ResumeMs, *report.NormalAfterMs, *report.Goodput}
	if expected := []float64{50, 22_800, 3000, 3000, 0}; !slices.Equal(actual, expected) || !slices.Equal(listMissedFields(report), []string{"resume_ms"}) {
		t.Errorf("figures are %v and miss %v, expected %v and only resume_ms", actual, listMissedFields(report), expected)
	}

	stalled := buildRowReport("long-partition", func(scheduled time.Duration) time.Duration {
		if scheduled < 10*time.Second {
			return 21 * time.Second // Late answers about earlier decisions are no recovery.
		}
		return -1
	})
	if missed := listMissedFields(stalled); !slices.Equal(missed, []string{"resume_ms", "normal_after_ms"}) {
		t.Errorf("a cluster that never recovers misses %v", missed)
	}
}

func TestFloodIsAMultipleOfTheLowerCapacityAndSparesTheController(t *testing.T) {
	log, keys := newLogAndKeys(50)
	for name, expectedCapacity := range map[string]float64{"overload": 100, "judge-overload": 64.0 / 7} {
		load := Load{Rate: 80, Capacity: 100, Duration: 80 * time.Second, Scenario: require.Value(scenario.Load(name)), GeneratorCount: 3, HasController: true}
		load.FitToCapacity(log)
		window, countByGenerator := load.buildTimeline().Fault, make([]float64, load.GeneratorCount)
		for load.GeneratorIndex = range load.GeneratorCount {
			for arrival := range require.Value(GenerateArrivals(load, log, keys)) {
				if window.contains(arrival.Offset) {
					countByGenerator[load.GeneratorIndex]++
				} else if arrival.isFlood() {
					t.Fatalf("%s floods at %v, outside %v", name, arrival.Offset, window)
				}
			}
		}
		factor := (countByGenerator[1] + countByGenerator[2]) / (window.To - window.From).Seconds() / expectedCapacity
		if math.Abs(factor-5) > 0.25 || countByGenerator[0] > 0 {
			t.Errorf("%s sends %.2f times the capacity with counts %v, expected 5 and none from the controller", name, factor, countByGenerator)
		}
	}
}

func TestRowsHaveSeparateTimeSlotsAndSeeds(t *testing.T) {
	var previous Options
	require.NoError(t, RunTable(t.Context(), tableRows, Options{StartTime: time.Now(), Load: Load{Seed: 1}}, func(_ context.Context, options Options) error {
		if options.StartTime.Before(previous.StartTime.Add(previous.Duration+drainTime+setupTime)) || options.Seed == previous.Seed {
			t.Errorf("row %s overlaps its predecessor, or has its seed", options.Scenario.Name)
		}
		previous = options
		return nil
	}))
}
