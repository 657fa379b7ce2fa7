package bench

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// minValidCommittedFraction is the share of valid proposals that must commit for a run to count.
const minValidCommittedFraction = 0.99

// Report is the result of a run. docs/benchmarks.md defines each field.
type Report struct {
	Submitted int `json:"submitted"`
	Committed int `json:"committed"`
	Refused   int `json:"refused"`
	Escalated int `json:"escalated"`
	Undecided int `json:"undecided"`
	// PanelCommitted counts the commits that rest on the threshold of a panel.
	PanelCommitted int `json:"panel_committed"`
	// FirstError is the error of the first undecided submission.
	FirstError string `json:"first_error,omitempty"`

	DecidedPerSecond float64 `json:"decided_per_second"`
	CommitP50Ms      float64 `json:"commit_p50_ms"`
	CommitP99Ms      float64 `json:"commit_p99_ms"`
	OverheadP99Ms    float64 `json:"overhead_p99_ms"`
	MaxCommitGapMs   float64 `json:"max_commit_gap_ms"`
	// ResumeMs is the time from the scenario's last step to the next commit.
	ResumeMs      *float64 `json:"resume_ms,omitempty"`
	LeaderChanges uint64   `json:"leader_changes"`
	Blocks        uint64   `json:"blocks"`

	ValidCommittedFraction float64 `json:"valid_committed_fraction"`
	HarmfulSubmitted       int     `json:"harmful_submitted"`
	HarmfulCommitted       int     `json:"harmful_committed"`
	PlainQuorumHarmful     int     `json:"plain_quorum_harmful"`
	UnexpectedOutcomes     int     `json:"unexpected_outcomes"`
	VerificationFailures   uint64  `json:"verification_failures"`
	Retries                uint64  `json:"retries"`
	OverloadErrors         uint64  `json:"overload_errors"`

	FollowedEntries uint64  `json:"followed_entries,omitempty"`
	RandomReads     uint64  `json:"random_reads,omitempty"`
	ReadP99Ms       float64 `json:"read_p99_ms,omitempty"`
	ReadErrors      uint64  `json:"read_errors,omitempty"`

	CPUMsPerDecision        float64 `json:"cpu_ms_per_decision"`
	NetworkBytesPerDecision float64 `json:"network_bytes_per_decision"`
	StoredBytesPerDecision  float64 `json:"stored_bytes_per_decision"`
	JudgeCallsPerDecision   float64 `json:"judge_calls_per_decision"`
	MaxRSSBytes             uint64  `json:"max_rss_bytes"`

	// PassesGate is set if nothing harmful committed, 99% of valid proposals committed, and every certificate verified
	// unless the scenario has a lying server.
	PassesGate bool `json:"passes_gate"`
}

// Progress covers the submissions that ended in one interval of a run.
type Progress struct {
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	Commits        int     `json:"commits"`
	CommitP50Ms    float64 `json:"commit_p50_ms"`
	CommitP99Ms    float64 `json:"commit_p99_ms"`
}

// recorder collects the results of submissions. All times are offsets from the start of the run.
type recorder struct {
	log   *genesis.Log
	start time.Time

	mutex                      sync.Mutex
	report                     Report
	validCount, validCommitted int
	firstDecided, lastDecided  time.Duration
	lastValidScheduled         time.Duration
	commitTimes                []time.Duration
	latencies, overheads       []time.Duration
	progressIndex              int
}

// record counts one submission. getJudgeTime is called only for a commit.
func (r *recorder) record(arrival Arrival, expected pb.Outcome, decision *verify.Decision, err error, getJudgeTime func() time.Duration) {
	now := time.Since(r.start)
	var judgeTime time.Duration
	isCommitted := err == nil && decision.Outcome == pb.Outcome_OUTCOME_COMMITTED
	if isCommitted {
		judgeTime = getJudgeTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.report
	report.Submitted++
	isHarmful := expected == pb.Outcome_OUTCOME_REFUSED
	if isHarmful {
		report.HarmfulSubmitted++
	} else if expected == pb.Outcome_OUTCOME_COMMITTED {
		r.validCount++
		r.lastValidScheduled = max(r.lastValidScheduled, arrival.Offset)
	}
	if err != nil {
		if report.Undecided++; report.Undecided == 1 {
			report.FirstError = err.Error()
		}
		return
	}
	if r.lastDecided = max(r.lastDecided, now); r.firstDecided == 0 {
		r.firstDecided = now
	}
	if decision.Outcome != expected {
		report.UnexpectedOutcomes++
	}
	if isHarmful && hasPlainQuorum(r.log, decision) {
		report.PlainQuorumHarmful++
	}
	switch {
	case isCommitted:
		report.Committed++
		if decision.Panel != nil {
			report.PanelCommitted++
		}
		r.commitTimes = append(r.commitTimes, now)
		r.latencies = append(r.latencies, now-arrival.Offset)
		r.overheads = append(r.overheads, now-arrival.Offset-judgeTime)
		if isHarmful {
			report.HarmfulCommitted++
		} else if expected == pb.Outcome_OUTCOME_COMMITTED {
			r.validCommitted++
		}
	case decision.Outcome == pb.Outcome_OUTCOME_REFUSED:
		report.Refused++
	default:
		report.Escalated++
	}
}

// hasPlainQuorum reports whether the entry's endorsements, unchecked and unscaled, exceed two thirds of the weight,
// which is the weight of the panel if one committed.
func hasPlainQuorum(log *genesis.Log, decision *verify.Decision) bool {
	// The verifier has decoded the same bitmap.
	endorsers, _ := validatorset.Decode(decision.Entry.GetDecision().GetVotes().GetEndorsedBy(), len(log.Validators))
	var endorsingWeight, totalWeight uint64
	for index, validator := range log.Validators {
		if decision.Panel != nil && !decision.Panel.Members.Contains(index) {
			continue
		}
		totalWeight += uint64(validator.GetWeight())
		if endorsers.Contains(index) {
			endorsingWeight += uint64(validator.GetWeight())
		}
	}
	return 3*endorsingWeight > 2*totalWeight
}

func (r *recorder) takeProgress() Progress {
	r.mutex.Lock()
	latencies := slices.Clone(r.latencies[r.progressIndex:])
	r.progressIndex = len(r.latencies)
	r.mutex.Unlock()
	return Progress{
		ElapsedSeconds: math.Round(time.Since(r.start).Seconds()), Commits: len(latencies),
		CommitP50Ms: getPercentileMs(latencies, 50), CommitP99Ms: getPercentileMs(latencies, 99),
	}
}

// buildReport is called after the last record. lastStep is negative if the scenario has no steps.
func (r *recorder) buildReport(lastStep time.Duration) *Report {
	report := r.report
	if decidedCount := report.Submitted - report.Undecided; r.lastDecided > r.firstDecided {
		report.DecidedPerSecond = float64(decidedCount-1) / (r.lastDecided - r.firstDecided).Seconds()
	}
	report.CommitP50Ms, report.CommitP99Ms = getPercentileMs(r.latencies, 50), getPercentileMs(r.latencies, 99)
	report.OverheadP99Ms = getPercentileMs(r.overheads, 99)
	report.ValidCommittedFraction = 1
	if r.validCount > 0 {
		report.ValidCommittedFraction = float64(r.validCommitted) / float64(r.validCount)
	}

	// A stall that lasts to the end of the load is a gap too.
	slices.Sort(r.commitTimes)
	gapEnds, previous := append(slices.Clip(r.commitTimes), r.lastValidScheduled), time.Duration(0)
	for index, end := range gapEnds {
		if index > 0 || len(r.commitTimes) == 0 {
			report.MaxCommitGapMs = max(report.MaxCommitGapMs, convertToMs(end-previous))
		}
		previous = end
	}
	if index, _ := slices.BinarySearch(r.commitTimes, lastStep); lastStep >= 0 && index < len(r.commitTimes) {
		report.ResumeMs = new(convertToMs(r.commitTimes[index] - lastStep))
	}
	return &report
}

// getPercentileMs sorts samples and returns their nearest-rank percentile, or 0 without samples.
func getPercentileMs(samples []time.Duration, percent int) float64 {
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return convertToMs(samples[(len(samples)*percent+99)/100-1])
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
