package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ResumeDeadline is the promised time from a heal to the next commit.
const ResumeDeadline = 10 * time.Second

const (
	resumeDeadlineMs = int64(ResumeDeadline / time.Millisecond)
	minReportedGapMs = 1000
)

// Gap is a period in which no client received a new commit.
type Gap struct {
	StartMs  int64 `json:"start_ms"`
	LengthMs int64 `json:"length_ms"`
}

// FaultSummary describes the time from one fault to the next.
type FaultSummary struct {
	history.Fault
	// ResumeMs is the time from the heal to the receipt of a commit that was decided after it; -1 if there was none.
	ResumeMs     int64 `json:"resume_ms"`
	LongestGapMs int64 `json:"longest_gap_ms"`
	// LeaderChanges is the increase of the highest term that an honest validator reported.
	LeaderChanges uint64 `json:"leader_changes"`
	// SettledP99Ms is the commit latency of the proposals sent at least ResumeDeadline after the heal; 0 if there were none.
	SettledP99Ms int64 `json:"settled_p99_ms,omitempty"`
}

// commit is the first receipt of a committed entry.
type commit struct{ sentMs, decidedMs, receivedMs int64 }

// listCommits returns the commits in the order of their receipt.
func (c *checker) listCommits() []commit {
	byIndex := make([]commit, len(c.log))
	for _, submission := range c.history.Submissions {
		if submission.Receipt == nil || submission.Receipt.Index >= uint64(len(c.log)) {
			continue
		}
		entry, first := c.log[submission.Receipt.Index], &byIndex[submission.Receipt.Index]
		if entry.outcome == pb.Outcome_OUTCOME_COMMITTED && (first.receivedMs == 0 || submission.EndedMs < first.receivedMs) {
			*first = commit{sentMs: submission.SentMs, decidedMs: entry.ledgerTimeMs, receivedMs: submission.EndedMs}
		}
	}
	commits := slices.DeleteFunc(byIndex, func(candidate commit) bool { return candidate.receivedMs == 0 })
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.receivedMs, b.receivedMs) })
	return commits
}

// checkProgress checks that no period of ResumeDeadline under load has neither a fault nor a commit.
func (c *checker) checkProgress() {
	startMs, endMs := c.history.Runs[0].StartMs, c.history.Runs[0].EndMs
	for _, run := range c.history.Runs {
		startMs, endMs = min(startMs, run.StartMs), max(endMs, run.EndMs)
	}
	commits := c.listCommits()
	c.assertTrue(CommitsResume, len(commits) > 0, "no client received a commit")
	faults := slices.SortedFunc(slices.Values(c.history.Faults), func(a, b *history.Fault) int { return cmp.Compare(a.StartMs, b.StartMs) })

	outages := slices.DeleteFunc(slices.Clone(faults), func(fault *history.Fault) bool { return fault.IsTolerated })

	gaps := listGaps(commits, startMs, endMs)
	for _, gap := range gaps {
		if c.report.LongestGapMs = max(c.report.LongestGapMs, gap.LengthMs); gap.LengthMs <= minReportedGapMs {
			continue
		}
		c.report.Gaps = append(c.report.Gaps, gap)
		// Without a record of an outage, only the end of the load is known to follow a heal.
		if len(outages) > 0 || gap.StartMs+gap.LengthMs == endMs {
			lengthMs := findLongestFaultFreeMs(gap, outages)
			c.assertTrue(CommitsResume, lengthMs <= resumeDeadlineMs, "%d ms without a fault or a commit after %d", lengthMs, gap.StartMs)
		}
	}
	gapsOutsideFaults := slices.DeleteFunc(slices.Clone(gaps), func(gap Gap) bool { return findLongestFaultFreeMs(gap, outages) < gap.LengthMs })
	for position, fault := range faults {
		if fault.Error != "" {
			c.assertTrue(CommitsResume, false, "fault %s at %d did not complete: %s", fault.Name, fault.StartMs, fault.Error)
		}
		nextFaultMs := endMs
		if offset := slices.IndexFunc(faults[position+1:], func(next *history.Fault) bool { return !next.IsTolerated }); offset >= 0 {
			nextFaultMs = faults[position+1+offset].StartMs
		}
		if fault.IsTolerated { // It permits no gap, and may end during an outage.
			c.report.Faults = append(c.report.Faults, c.summarizeFault(fault, min(nextFaultMs, fault.HealMs), commits, gapsOutsideFaults))
			continue
		}
		summary := c.summarizeFault(fault, nextFaultMs, commits, gaps)
		c.report.Faults = append(c.report.Faults, summary)
		if hasResumed := summary.ResumeMs >= 0 && summary.ResumeMs <= resumeDeadlineMs; hasResumed || nextFaultMs-fault.HealMs >= resumeDeadlineMs {
			c.assertTrue(CommitsResume, hasResumed, "no commit within %v after the heal of %s at %d", ResumeDeadline, fault.Name, fault.HealMs)
		}
	}
	c.summarizeStatuses()
}

func (c *checker) summarizeStatuses() {
	// Under load each validator lacks a recent shard at times, so one report after the load suffices.
	complete := map[int]bool{}
	for _, status := range c.history.Statuses {
		c.report.MaxRSSBytes = max(c.report.MaxRSSBytes, status.MaxRSSBytes)
		if status.IsComplete && status.TimeMs >= c.history.Runs[0].EndMs {
			complete[status.Validator] = true
		}
	}
	c.report.CompleteCount = len(complete)
}

// listGaps divides the time from startMs to endMs at each commit.
func listGaps(commits []commit, startMs, endMs int64) (gaps []Gap) {
	for _, next := range commits {
		if next.receivedMs > startMs && next.receivedMs < endMs {
			gaps = append(gaps, Gap{StartMs: startMs, LengthMs: next.receivedMs - startMs})
			startMs = next.receivedMs
		}
	}
	return append(gaps, Gap{StartMs: startMs, LengthMs: endMs - startMs})
}

// findLongestFaultFreeMs returns the length of the longest part of gap that none of the sorted faults covers.
func findLongestFaultFreeMs(gap Gap, faults []*history.Fault) (longestMs int64) {
	healedMs, endMs := gap.StartMs, gap.StartMs+gap.LengthMs
	for _, fault := range faults {
		longestMs = max(longestMs, min(fault.StartMs, endMs)-healedMs)
		healedMs = max(healedMs, fault.HealMs)
	}
	return max(longestMs, endMs-healedMs)
}

func (c *checker) summarizeFault(fault *history.Fault, nextFaultMs int64, commits []commit, gaps []Gap) FaultSummary {
	summary := FaultSummary{
		Fault: *fault, ResumeMs: -1, LeaderChanges: c.countTerms(max(nextFaultMs, fault.StartMs)) - c.countTerms(fault.StartMs),
	}
	var latencies []int64
	for _, next := range commits {
		if summary.ResumeMs < 0 && min(next.decidedMs, next.receivedMs) >= fault.HealMs {
			summary.ResumeMs = next.receivedMs - fault.HealMs
		}
		if next.sentMs >= fault.HealMs+resumeDeadlineMs && next.receivedMs < nextFaultMs {
			latencies = append(latencies, next.receivedMs-next.sentMs)
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		summary.SettledP99Ms = latencies[len(latencies)*99/100]
	}
	for _, gap := range gaps {
		// A gap that the next fault extends counts for that fault.
		if gapEndMs := gap.StartMs + gap.LengthMs; gapEndMs > fault.StartMs && (gapEndMs <= nextFaultMs || gap.StartMs < fault.HealMs) {
			summary.LongestGapMs = max(summary.LongestGapMs, gap.LengthMs)
		}
	}
	return summary
}

// countTerms sums the highest term of each epoch. It always counts the first sample, because a fault may start before the recorder does.
func (c *checker) countTerms(untilMs int64) (count uint64) {
	highestTerms := map[uint64]uint64{}
	for position, status := range c.history.Statuses {
		if position == 0 || status.TimeMs <= untilMs {
			highestTerms[status.Epoch] = max(highestTerms[status.Epoch], status.Term)
		}
	}
	for _, term := range highestTerms {
		count += term
	}
	return count
}
