package bench

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// buildRecord returns a record of ten valid proposals per second for 100 s, which editSample may change.
func buildRecord(editSample func(*sample)) *Record {
	record := &Record{GeneratorCount: 1, Timeout: time.Minute, StartTime: time.Unix(1_800_000_000, 0)}
	for index := range 1000 {
		s := sample{
			Scheduled: time.Duration(index) * 100 * time.Millisecond, Latency: 200 * time.Millisecond,
			Expected: pb.Outcome_OUTCOME_COMMITTED, Outcome: pb.Outcome_OUTCOME_COMMITTED,
			Entry: entryReference{uint64(index), uint64(index) + 1},
		}
		editSample(&s)
		record.Samples = append(record.Samples, s)
	}
	return record
}

// A pause delays the proposals from 10 s until 22 s. The quorum is lost from 50 s to 60 s, and commits resume at 72 s.
func TestReportTimesEachExternalFault(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, WriteRecords(path, []*Record{buildRecord(func(s *sample) {
		for _, stall := range []Window{{10 * time.Second, 22 * time.Second}, {50 * time.Second, 72 * time.Second}} {
			if stall.contains(s.Scheduled) {
				s.Latency = stall.To - s.Scheduled + time.Millisecond
			}
		}
	})}))
	report := require.Value(MergeRecords([]string{path}, Window{}, "power=1800000050-1800000060.0", "pause=10s"))[0]
	pause, power := report.Faults[0], report.Faults[1]
	actual := []float64{
		pause.StartSeconds, *pause.RecoveredAfterMs, pause.LaterP99Ms, power.NoQuorumSeconds, *power.RecoveredAfterMs,
	}
	if expected := []float64{10, 12_000, 200, 10, 12_000}; !slices.Equal(actual, expected) {
		t.Errorf("figures are %v, expected %v", actual, expected)
	}
	// The 200 proposals from 50 s to 70 s are left out, and the first 21 of the pause are late.
	expected := 779.0 / 800
	if report.TimelyFraction != expected || len(report.Seconds) != 100 || report.Seconds[10].TimelyCount != 0 {
		t.Errorf("timely fraction is %v with seconds %v, expected %v", report.TimelyFraction, report.Seconds, expected)
	}
	for _, text := range []string{"pause", "=10s", "pause=20s-10s", "pause=10", "pause=soon"} {
		_, err := MergeRecords([]string{path}, Window{}, text)
		if err == nil || !strings.Contains(err.Error(), "NAME=START") {
			t.Errorf("error for %q is %v", text, err)
		}
	}
}

func TestReportSeparatesPromptDecisionsFromRefusals(t *testing.T) {
	t.Parallel()
	report := BuildReport([]*Record{buildRecord(func(s *sample) {
		switch s.Entry.Index % 10 {
		case 0, 1, 2:
			s.Outcome, s.Entry, s.Refusal = pb.Outcome_OUTCOME_UNSPECIFIED, entryReference{}, 30*time.Millisecond
		case 3:
			s.Latency, s.Refusal = 4*time.Second, 3*time.Second
		case 4:
			s.Latency = 3 * time.Second
		}
	})}, Window{})
	overload := report.Overload
	overload.PromptPerSecond = math.Round(overload.PromptPerSecond)
	if expected := (OverloadReport{5, 400, 30, 3000, 200}); overload != expected {
		t.Errorf("overload is %+v, expected %+v", overload, expected)
	}
}

func TestTwoEntriesAtOneIndexFailTheGate(t *testing.T) {
	t.Parallel()
	record := buildRecord(func(*sample) {})
	record.ReadEntries = []entryReference{{7, 8}}
	if report := BuildReport([]*Record{record}, Window{}); !report.PassesGate {
		t.Errorf("a read that agrees with the writer gives %d conflicts", report.ConflictingDecisions)
	}
	other := &Record{ReadEntries: []entryReference{{7, 9}}}
	if report := BuildReport([]*Record{record, other}, Window{}); report.PassesGate || report.ConflictingDecisions != 1 {
		t.Errorf("a read that contradicts the writer gives %d conflicts, expected 1", report.ConflictingDecisions)
	}
}

func TestBusiestClientHasTheShareOfTheScenario(t *testing.T) {
	t.Parallel()
	log, keys := newLogAndKeys(10) // The Zipf distribution would give the first 37%.
	load := Load{Rate: 200, Duration: 300 * time.Second, Seed: 1, Scenario: require.Value(scenario.Load("peak"))}
	singleCount, busiestCount := 0.0, 0.0
	for arrival := range require.Value(GenerateArrivals(load, log, keys)) {
		if arrival.groupSize == 1 {
			if singleCount++; arrival.isBusiest {
				busiestCount++
			}
		}
	}
	if share := busiestCount / singleCount; math.Abs(share-0.2) > 0.01 {
		t.Errorf("the busiest client has a share of %.3f, expected 0.2", share)
	}
}

func TestSplitClientsGiveAllGeneratorsTheSameRate(t *testing.T) {
	t.Parallel()
	log, keys := newLogAndKeys(50) // The first client has 26% of the load.
	healthy := require.Value(scenario.Load(scenario.DefaultName))
	load := Load{Rate: 400, Duration: 100 * time.Second, Seed: 1, Scenario: healthy}
	load.GeneratorCount, load.SplitsBusyClients = 8, true
	var counts []int
	totalCount := 0
	for load.GeneratorIndex = range load.GeneratorCount {
		count := len(slices.Collect(require.Value(GenerateArrivals(load, log, keys))))
		counts, totalCount = append(counts, count), totalCount+count
	}
	if totalCount != 40_000 || slices.Max(counts) > 6500 {
		t.Errorf("the generators send %v proposals, expected about 5,000 each and 40,000 in all", counts)
	}
}
