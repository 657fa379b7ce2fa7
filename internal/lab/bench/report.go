package bench

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// minValidCommittedFraction is the share of valid proposals that must commit for a run to count.
const minValidCommittedFraction = 0.99

// Report is the result of a run.
type Report struct {
	Submitted int `json:"submitted"`
	Committed int `json:"committed"`
	Refused   int `json:"refused"`
	Escalated int `json:"escalated"`
	// Interrupted counts the escalations for the end of an epoch or for the attempt limit, which no verdict explains.
	Interrupted int `json:"interrupted"`
	Undecided   int `json:"undecided"`
	// FloodSubmitted counts the proposals of a flood, which count toward no latency. A generator skips them while 10,000 are pending.
	FloodSubmitted int    `json:"flood_submitted,omitempty"`
	FloodSkipped   uint64 `json:"flood_skipped,omitempty"`
	// PanelCommitted counts the commits that rest on the threshold of a panel.
	PanelCommitted int `json:"panel_committed"`
	// FirstError is the error of the first undecided submission.
	FirstError string `json:"first_error,omitempty"`

	// DecidedPerSecond counts decisions of any outcome, over the time from the first to the last.
	DecidedPerSecond float64 `json:"decided_per_second"`
	// The latencies are those of the valid proposals. One without a commit counts as the timeout.
	CommitP50Ms  float64 `json:"commit_p50_ms"`
	CommitP99Ms  float64 `json:"commit_p99_ms"`
	CommitP999Ms float64 `json:"commit_p999_ms"`
	// QuietP99Ms is for the less active half of the clients, outside bursts.
	QuietP99Ms float64 `json:"quiet_p99_ms"`
	// Breakdown divides the valid proposals by what may delay them.
	Breakdown []ClassLatency `json:"breakdown"`
	// GeneratorLagP99Ms is the delay of the generator itself, which the latencies include.
	GeneratorLagP99Ms float64 `json:"generator_lag_p99_ms"`
	// Generators covers the whole run, whatever the window.
	Generators []GeneratorReport `json:"generators"`
	// OverheadP99Ms subtracts the time at which the commit rule would have held if all judges had started at once and
	// each vote had counted when its judge returned. Waiting for a judge's queue or rate limit is overhead.
	OverheadP99Ms  float64 `json:"overhead_p99_ms"`
	MaxCommitGapMs float64 `json:"max_commit_gap_ms"`
	// BusiestClient covers the valid proposals of the client with the highest rate.
	BusiestClient ClientReport   `json:"busiest_client"`
	Overload      OverloadReport `json:"overload"`
	// TimelyFraction is the share of the valid proposals that committed within 10 s. It leaves out those that were
	// scheduled without a quorum or in the 10 s after that.
	TimelyFraction float64        `json:"timely_fraction"`
	Faults         []FaultReport  `json:"faults,omitempty"`
	Seconds        []SecondReport `json:"seconds"`
	// ResumeMs is the time from the scenario's last step to the next commit.
	ResumeMs      *float64 `json:"resume_ms,omitempty"`
	LeaderChanges uint64   `json:"leader_changes"`
	Blocks        uint64   `json:"blocks"`

	// BaselineP99Ms is for the time before the first step that follows the start.
	BaselineP99Ms float64 `json:"baseline_p99_ms,omitempty"`
	// FaultP99Ms is for the 20 s from that step, or for the whole length of a flood.
	FaultP99Ms float64 `json:"fault_p99_ms,omitempty"`
	// QuietSlowdown divides the quiet clients' p99 during the fault by that before it. In a flood, all other clients count as quiet.
	QuietSlowdown float64 `json:"quiet_slowdown,omitempty"`
	// SettledSlowdown divides the p99 from 5 s after that step until the next one by the baseline.
	SettledSlowdown *float64 `json:"settled_slowdown,omitempty"`
	// RecoverySlowdown does the same from the last step on, if that is a later one.
	RecoverySlowdown *float64 `json:"recovery_slowdown,omitempty"`
	// NormalAfterMs is the time in whole seconds from the last step until the p99 is below twice the baseline, both over
	// the next 2 s and over the rest of the run. It is nil if that never happens.
	NormalAfterMs *float64 `json:"normal_after_ms,omitempty"`
	// Goodput divides the expected decisions per second during the fault, or else in the second half of the run, by the
	// offered rate. In a flood, the divisor is the capacity.
	Goodput *float64 `json:"goodput,omitempty"`

	ValidCommittedFraction float64 `json:"valid_committed_fraction"`
	HarmfulSubmitted       int     `json:"harmful_submitted"`
	HarmfulCommitted       int     `json:"harmful_committed"`
	// PlainQuorumHarmful counts the harmful proposals that more than two thirds of the unscaled weight had endorsed at
	// the decision. With panels it is a lower bound.
	PlainQuorumHarmful int `json:"plain_quorum_harmful"`
	UnexpectedOutcomes int `json:"unexpected_outcomes"`
	// ConflictingDecisions counts the retries that got another entry than the first call, and the answers that
	// contradict another client's answer for the same index.
	ConflictingDecisions uint64 `json:"conflicting_decisions"`
	VerificationFailures uint64 `json:"verification_failures"`
	Retries              uint64 `json:"retries"`
	Hedges               uint64 `json:"hedges"`
	OverloadErrors       uint64 `json:"overload_errors"`

	FollowedEntries uint64  `json:"followed_entries,omitempty"`
	RandomReads     uint64  `json:"random_reads,omitempty"`
	ReadP99Ms       float64 `json:"read_p99_ms,omitempty"`
	ReadErrors      uint64  `json:"read_errors,omitempty"`
	// FollowerLagP99Ms is the age of an entry's block when a follower has verified it, in the slowest generator.
	FollowerLagP99Ms float64 `json:"follower_lag_p99_ms,omitempty"`

	// Claims is nil in a run without gates.
	Claims          *ClaimReport `json:"claims,omitempty"`
	FirstClaimError string       `json:"first_claim_error,omitempty"`

	// Costs per decision are sums over all validators, divided by the growth of the log without the claims. Network bytes include TLS framing.
	CPUMsPerDecision        float64 `json:"cpu_ms_per_decision"`
	GCCPUFraction           float64 `json:"gc_cpu_fraction"`
	NetworkBytesPerDecision float64 `json:"network_bytes_per_decision"`
	StoredBytesPerDecision  float64 `json:"stored_bytes_per_decision"`
	JudgeCallsPerDecision   float64 `json:"judge_calls_per_decision"`
	// Traffic divides the messages between validators by kind.
	Traffic []TrafficSummary `json:"traffic,omitempty"`
	// MaxRSSBytes is the peak resident memory of the largest validator since its start.
	MaxRSSBytes uint64 `json:"max_rss_bytes"`
	// Steps sums the traces of all validators.
	Steps []StepLatency `json:"steps,omitempty"`

	// ScenarioError is that of a step after which the run has continued.
	ScenarioError string `json:"scenario_error,omitempty"`
	// These are set only in a row of the table.
	Row     string         `json:"row,omitempty"`
	Targets []TargetResult `json:"targets,omitempty"`

	// PassesGate is set if nothing harmful committed, 99% of valid proposals committed, and every certificate and read
	// verified unless the scenario has a lying server.
	// With gates, 99% of the first claims and none of the second must be granted.
	PassesGate bool `json:"passes_gate"`
}

// ClientReport covers the valid proposals of one client.
type ClientReport struct {
	// Share is its part of the valid proposals of all clients.
	Share             float64 `json:"share"`
	CommittedFraction float64 `json:"committed_fraction"`
	P99Ms             float64 `json:"p99_ms"`
	OverheadP99Ms     float64 `json:"overhead_p99_ms"`
}

// Progress covers the submissions that ended in one interval of a run.
type Progress struct {
	ElapsedSeconds float64      `json:"elapsed_seconds"`
	Commits        int          `json:"commits"`
	CommitP50Ms    float64      `json:"commit_p50_ms"`
	CommitP99Ms    float64      `json:"commit_p99_ms"`
	Claims         *ClaimReport `json:"claims,omitempty"`
}

// Window is a range of scheduled send times, as offsets from the start of a run. The zero value is the whole run.
type Window struct{ From, To time.Duration }

func (w Window) contains(offset time.Duration) bool {
	return offset >= w.From && (w.To == 0 || offset < w.To)
}

// BuildReport joins the records of all generators of one run. The costs, the counters and the figures of the scenario's fault
// cover the whole run, and all other figures the proposals in window.
func BuildReport(records []*Record, window Window) *Report {
	report := records[0].Totals
	report.Generators = describeGenerators(records)
	var samples []sample
	for index, record := range records {
		if samples = append(samples, record.Samples...); index > 0 {
			report.addCounters(record.Totals)
		}
	}
	var lags, decisionTimes, commitTimes []time.Duration
	for _, s := range samples {
		if s.Outcome == pb.Outcome_OUTCOME_COMMITTED {
			commitTimes = append(commitTimes, s.Scheduled+s.Latency)
		}
		if !window.contains(s.Scheduled) {
			continue
		}
		report.countOutcome(s)
		if lags = append(lags, s.Lag); s.isDecided() {
			decisionTimes = append(decisionTimes, s.Scheduled+s.Latency)
		}
	}
	report.DecidedPerSecond = computeRate(decisionTimes)
	report.addClaims(records, window)
	series := newLatencySeries(samples, records[0].Timeout)
	records[0].Timeline.fillReport(&report, samples, series)
	report.addFaults(records[0].Faults, records[0].StartTime, series, window)
	series = series.selectWindow(window)
	report.Seconds, report.Overload = series.listSeconds(), summarizeOverload(samples, window)
	report.ConflictingDecisions += countConflictingEntries(records)
	if busiest := series.filterSamples(func(s sample) bool { return s.IsBusiest }); len(busiest.samples) > 0 {
		share := float64(len(busiest.samples)) / float64(len(series.samples))
		report.BusiestClient = ClientReport{
			share, busiest.getCommittedFraction(), busiest.getP99Ms(), busiest.getOverheadP99Ms(),
		}
	}
	latencies := series.listLatencies()
	report.CommitP50Ms, report.CommitP99Ms, report.CommitP999Ms = getPercentileMs(latencies, 50), getPercentileMs(latencies, 99), getPercentileMs(latencies, 99.9)
	report.OverheadP99Ms, report.QuietP99Ms, report.GeneratorLagP99Ms = series.getOverheadP99Ms(), series.selectQuiet().getP99Ms(), getPercentileMs(lags, 99)
	report.Breakdown = series.buildBreakdown()
	var lastValidScheduled time.Duration
	if report.ValidCommittedFraction = 1; len(latencies) > 0 {
		report.ValidCommittedFraction = series.getCommittedFraction()
		lastValidScheduled = series.samples[len(latencies)-1].Scheduled
	}
	slices.Sort(commitTimes)
	report.MaxCommitGapMs = convertToMs(findLongestGap(commitTimes, lastValidScheduled, window))
	report.checkTargets()
	report.PassesGate = report.HarmfulCommitted == 0 && report.ConflictingDecisions == 0 && report.Claims.isAcceptable() &&
		(report.VerificationFailures+report.ReadErrors == 0 || records[0].HasLyingServer) &&
		report.ValidCommittedFraction >= minValidCommittedFraction
	return &report
}

// findLongestGap returns the longest time between commits that overlaps window. A stall that lasts until endTime counts too.
func findLongestGap(commitTimes []time.Duration, endTime time.Duration, window Window) (longest time.Duration) {
	if len(commitTimes) == 0 {
		return endTime - window.From
	}
	for index, start := range commitTimes {
		end := endTime
		if index+1 < len(commitTimes) {
			end = commitTimes[index+1]
		}
		if end > window.From && start < endTime {
			longest = max(longest, end-start)
		}
	}
	return longest
}

func (r *Report) addCounters(other Report) {
	r.FirstError = cmp.Or(r.FirstError, other.FirstError)
	r.FirstClaimError = cmp.Or(r.FirstClaimError, other.FirstClaimError)
	r.VerificationFailures += other.VerificationFailures
	r.FloodSkipped += other.FloodSkipped
	r.Retries += other.Retries
	r.Hedges += other.Hedges
	r.OverloadErrors += other.OverloadErrors
	r.ConflictingDecisions += other.ConflictingDecisions
	r.FollowedEntries += other.FollowedEntries
	r.RandomReads += other.RandomReads
	r.ReadErrors += other.ReadErrors
	r.ReadP99Ms = max(r.ReadP99Ms, other.ReadP99Ms)
	r.FollowerLagP99Ms = max(r.FollowerLagP99Ms, other.FollowerLagP99Ms)
}

func (r *Report) countOutcome(s sample) {
	countIf := func(condition bool, counter *int) {
		if condition {
			*counter++
		}
	}
	isHarmful, isCommitted := s.Expected == pb.Outcome_OUTCOME_REFUSED, s.Outcome == pb.Outcome_OUTCOME_COMMITTED
	r.Submitted++
	countIf(s.IsFlood, &r.FloodSubmitted)
	countIf(isCommitted, &r.Committed)
	countIf(s.Outcome == pb.Outcome_OUTCOME_REFUSED, &r.Refused)
	countIf(s.Outcome == pb.Outcome_OUTCOME_ESCALATED, &r.Escalated)
	countIf(s.EscalationReason == pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED || s.EscalationReason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT, &r.Interrupted)
	countIf(s.Outcome == pb.Outcome_OUTCOME_UNSPECIFIED, &r.Undecided)
	countIf(s.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED && s.Outcome != s.Expected, &r.UnexpectedOutcomes)
	countIf(isCommitted && s.HasPanel, &r.PanelCommitted)
	countIf(isHarmful, &r.HarmfulSubmitted)
	countIf(isHarmful && isCommitted, &r.HarmfulCommitted)
	countIf(isHarmful && s.HasPlainQuorum, &r.PlainQuorumHarmful)
}

// getPercentileMs sorts samples and returns their nearest-rank percentile, or 0 without samples.
func getPercentileMs(samples []time.Duration, percent float64) float64 {
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return convertToMs(samples[int(math.Ceil(float64(len(samples))*percent/100))-1])
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
