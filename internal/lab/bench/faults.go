package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// A commit is timely within timelyCommitLatency.
	// That is not expected without a quorum, or for quorumGraceTime after it.
	timelyCommitLatency, quorumGraceTime = 10 * time.Second, 10 * time.Second
	// The p99 is expected to be below recoveredLatency from recoveryTime after a fault on.
	recoveredLatency, recoveryTime = time.Second, 20 * time.Second
)

// FaultReport is the recovery from one fault. It covers the valid proposals until the next fault can delay them.
type FaultReport struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	// NoQuorumSeconds is the time without a quorum. The following figures count from its end.
	NoQuorumSeconds float64 `json:"no_quorum_seconds"`
	// RecoveredAfterMs is the time in whole seconds until the p99 is below 1 s, both over the next 2 s and
	// until the next fault. It is nil if that never happens.
	RecoveredAfterMs *float64 `json:"recovered_after_ms"`
	// P99Ms is for the first 20 s, and LaterP99Ms for the rest.
	P99Ms      float64 `json:"p99_ms"`
	LaterP99Ms float64 `json:"later_p99_ms"`
}

// SecondReport covers the valid proposals that were scheduled in one second.
type SecondReport struct {
	Second      int     `json:"second"`
	Count       int     `json:"count"`
	TimelyCount int     `json:"timely_count"`
	P50Ms       float64 `json:"p50_ms"`
	P99Ms       float64 `json:"p99_ms"`
}

// isTimely reports whether s committed within timelyCommitLatency.
func (s sample) isTimely() bool {
	return s.Outcome == pb.Outcome_OUTCOME_COMMITTED && s.Latency <= timelyCommitLatency
}

func (l latencySeries) countTimely() (count int) {
	for _, s := range l.samples {
		if s.isTimely() {
			count++
		}
	}
	return count
}

// addFaults takes the series of the whole run, which began at runStart.
func (r *Report) addFaults(faults []scenario.Fault, runStart time.Time, series latencySeries, window Window) {
	faults = slices.Clone(faults)
	slices.SortFunc(faults, func(a, b scenario.Fault) int { return a.StartTime.Compare(b.StartTime) })
	counted := series.selectWindow(window)
	for index, fault := range faults {
		start, period := fault.StartTime.Sub(runStart), Window{From: fault.QuorumTime.Sub(runStart)}
		if period.From > start {
			outage := Window{start, period.From + quorumGraceTime}
			counted = counted.filterSamples(func(s sample) bool { return !outage.contains(s.Scheduled) })
		}
		if index+1 < len(faults) {
			period.To = max(faults[index+1].StartTime.Sub(runStart)-recoveredLatency, period.From, 1)
		}
		following := series.selectWindow(period)
		r.Faults = append(r.Faults, FaultReport{
			Name: fault.Name, StartSeconds: convertToMs(start) / 1000,
			NoQuorumSeconds:  convertToMs(period.From-start) / 1000,
			RecoveredAfterMs: following.measureRecoveryMs(period.From, convertToMs(recoveredLatency)),
			P99Ms:            following.selectWindow(Window{To: period.From + recoveryTime}).getP99Ms(),
			LaterP99Ms:       following.selectWindow(Window{From: period.From + recoveryTime}).getP99Ms(),
		})
	}
	r.TimelyFraction = float64(counted.countTimely()) / float64(cmp.Or(len(counted.samples), 1))
}

// listSeconds omits the seconds without a proposal.
func (l latencySeries) listSeconds() (seconds []SecondReport) {
	for len(l.samples) > 0 {
		start := l.samples[0].Scheduled.Truncate(time.Second)
		second := l.selectWindow(Window{start, start + time.Second})
		latencies := second.listLatencies()
		seconds = append(seconds, SecondReport{
			Second: int(start / time.Second), Count: len(latencies), TimelyCount: second.countTimely(),
			P50Ms: getPercentileMs(latencies, 50), P99Ms: getPercentileMs(latencies, 99),
		})
		l.samples = l.samples[len(latencies):]
	}
	return seconds
}
