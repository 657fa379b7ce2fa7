package bench

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// faultWindowLength is the time from a fault's onset that its p99 covers.
	faultWindowLength = 20 * time.Second
	// settlingTime after its onset, a lasting fault must have become the normal state.
	settlingTime = 5 * time.Second
	// Latency is normal once its p99 is at most normalLatencyFactor times that before the fault,
	// both over normalWindowLength and over the rest of the run.
	normalLatencyFactor = 2
	normalWindowLength  = 2 * time.Second
)

// Timeline divides a run by its scenario's steps.
type Timeline struct {
	// Baseline and Fault are zero if no step follows the start.
	Baseline, Fault Window
	// Settled begins settlingTime after the onset, and ends at the next step or with the run.
	Settled Window
	// Recovery ends at the last step, and begins at the latest earlier one.
	Recovery Window
	HasSteps bool
	// Goodput is measured on the decisions that arrive in this window, against Capacity per second.
	Goodput  Window
	Capacity float64
}

func (l Load) buildTimeline() Timeline {
	steps := l.Scenario.Steps
	t := Timeline{HasSteps: len(steps) > 0, Goodput: Window{l.Duration / 2, l.Duration}, Capacity: cmp.Or(l.goodputCapacity, l.Capacity)}
	for _, step := range steps {
		if offset := step.GetOffset(l.Duration); offset > t.Recovery.To {
			t.Recovery = Window{t.Recovery.To, offset}
		}
	}
	if index := slices.IndexFunc(steps, func(step scenario.Step) bool { return step.At > 0 }); index >= 0 {
		onset := steps[index].GetOffset(l.Duration)
		// The baseline omits the clients' first connections, and the proposals that are in progress at the onset.
		t.Baseline, t.Fault = Window{onset / 4, onset * 3 / 4}, Window{onset, min(onset+faultWindowLength, l.Duration)}
		t.Settled = Window{onset + settlingTime, l.Duration}
		if next := slices.IndexFunc(steps, func(step scenario.Step) bool { return step.At > steps[index].At }); next >= 0 {
			t.Settled.To = steps[next].GetOffset(l.Duration)
		}
		if floods := l.listFloods(); len(floods) > 0 {
			t.Fault = floods[0].Window
		}
		t.Goodput = Window{t.Fault.From + l.Scenario.Judge.GetLatencyQuantile(0.5), t.Fault.To}
	}
	return t
}

// latencySeries is the valid proposals of a run outside floods, in the order of their scheduled times.
type latencySeries struct {
	samples []sample
	timeout time.Duration
}

func newLatencySeries(samples []sample, timeout time.Duration) latencySeries {
	series := latencySeries{samples, timeout}.filterSamples(func(s sample) bool { return s.Expected == pb.Outcome_OUTCOME_COMMITTED && !s.IsFlood })
	slices.SortFunc(series.samples, func(left, right sample) int { return cmp.Compare(left.Scheduled, right.Scheduled) })
	return series
}

func (l latencySeries) filterSamples(isIncluded func(sample) bool) latencySeries {
	return latencySeries{slices.DeleteFunc(slices.Clone(l.samples), func(s sample) bool { return !isIncluded(s) }), l.timeout}
}

func (l latencySeries) selectWindow(window Window) latencySeries {
	samples := l.samples
	samples = samples[sort.Search(len(samples), func(i int) bool { return samples[i].Scheduled >= window.From }):]
	samples = samples[:sort.Search(len(samples), func(i int) bool { return !window.contains(samples[i].Scheduled) })]
	return latencySeries{samples, l.timeout}
}

func (l latencySeries) selectQuiet() latencySeries {
	return l.filterSamples(func(s sample) bool { return s.IsQuiet })
}

// listLatencies gives a proposal without a commit the timeout.
func (l latencySeries) listLatencies() []time.Duration {
	latencies := make([]time.Duration, len(l.samples))
	for index, s := range l.samples {
		if latencies[index] = l.timeout; s.Outcome == pb.Outcome_OUTCOME_COMMITTED {
			latencies[index] = s.Latency
		}
	}
	return latencies
}

func (l latencySeries) getP99Ms() float64 { return getPercentileMs(l.listLatencies(), 99) }

// getCommittedFraction needs at least one sample.
func (l latencySeries) getCommittedFraction() float64 {
	committed := l.filterSamples(func(s sample) bool { return s.Outcome == pb.Outcome_OUTCOME_COMMITTED })
	return float64(len(committed.samples)) / float64(len(l.samples))
}

func (l latencySeries) getOverheadP99Ms() float64 {
	overheads := l.listLatencies()
	for index, s := range l.samples {
		overheads[index] -= s.JudgeTime
	}
	return getPercentileMs(overheads, 99)
}

// fillReport sets the figures that describe a fault and the recovery from it.
func (t Timeline) fillReport(report *Report, samples []sample, series latencySeries) {
	correctCount := 0
	var resumeTimes []time.Duration
	for _, s := range samples {
		endTime := s.Scheduled + s.Latency
		if s.Outcome == s.Expected && t.Goodput.contains(endTime) {
			correctCount++
		}
		// An earlier proposal may have been decided before the fault, and only its answer delayed.
		if s.Outcome == pb.Outcome_OUTCOME_COMMITTED && s.Scheduled >= min(t.Recovery.From+time.Second, t.Recovery.To) && endTime >= t.Recovery.To {
			resumeTimes = append(resumeTimes, endTime-t.Recovery.To)
		}
	}
	if expectedCount := t.Capacity * (t.Goodput.To - t.Goodput.From).Seconds(); expectedCount > 0 {
		report.Goodput = new(float64(correctCount) / expectedCount)
	}
	if t.HasSteps && len(resumeTimes) > 0 {
		report.ResumeMs = new(convertToMs(slices.Min(resumeTimes)))
	}
	if t.Fault == (Window{}) {
		return
	}
	baseline, fault := series.selectWindow(t.Baseline), series.selectWindow(t.Fault)
	report.BaselineP99Ms, report.FaultP99Ms = baseline.getP99Ms(), fault.getP99Ms()
	if beforeMs := baseline.selectQuiet().getP99Ms(); beforeMs > 0 {
		report.QuietSlowdown = fault.selectQuiet().getP99Ms() / beforeMs
	}
	measureSlowdown := func(window Window) *float64 {
		if selected := series.selectWindow(window); report.BaselineP99Ms > 0 && report.BaselineP99Ms < convertToMs(series.timeout) && len(selected.samples) > 0 {
			return new(selected.getP99Ms() / report.BaselineP99Ms)
		}
		return nil
	}
	if report.SettledSlowdown = measureSlowdown(t.Settled); t.Recovery.From > 0 {
		report.RecoverySlowdown = measureSlowdown(Window{From: t.Recovery.To})
	}
	report.NormalAfterMs = series.measureRecoveryMs(t.Recovery.To, normalLatencyFactor*report.BaselineP99Ms)
}

// measureRecoveryMs returns the time in whole seconds from origin until the p99 is below limitMs and the timeout,
// both over normalWindowLength and over the rest of the series. It returns nil if that never happens.
func (l latencySeries) measureRecoveryMs(origin time.Duration, limitMs float64) *float64 {
	limitMs = min(limitMs, convertToMs(l.timeout))
	for start := origin; ; start += time.Second {
		if l = l.selectWindow(Window{From: start}); len(l.samples) == 0 {
			return nil
		}
		if l.selectWindow(Window{start, start + normalWindowLength}).getP99Ms() < limitMs && l.getP99Ms() < limitMs {
			return new(convertToMs(start - origin))
		}
	}
}
