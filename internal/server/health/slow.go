package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protoenum"
	"github.com/pilgrim-cloud/declog/internal/server/latency"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// SlowValidator is a finding that at least half of the validators that answer, and more than f, have made.
type SlowValidator struct {
	Validator string `json:"validator"`
	Lineage   string `json:"lineage"`
	Phase     string `json:"phase"`
	// ObservedMs and ExpectedMs are medians over the ReporterCount validators.
	ObservedMs    float64 `json:"observed_ms"`
	ExpectedMs    float64 `json:"expected_ms"`
	ReporterCount int     `json:"reporter_count"`
	Description   string  `json:"description"`
}

// ValidatorLatency is a validator's own account. A value is 0 while it has too few samples.
type ValidatorLatency struct {
	JudgeMs     float64         `json:"judge_ms"`
	DiskMs      float64         `json:"disk_ms"`
	RoundTripMs float64         `json:"round_trip_ms"`
	HostDelayMs float64         `json:"host_delay_ms"`
	Decisions   DecisionLatency `json:"decisions"`
}

// DecisionLatency describes the time from a proposal's arrival at its ingress to its receipt.
type DecisionLatency struct {
	Count    uint64  `json:"count"`
	MedianMs float64 `json:"median_ms"`
	P99Ms    float64 `json:"p99_ms"`
}

var phaseSubjects = map[pb.SlowPhase]string{
	pb.SlowPhase_SLOW_PHASE_JUDGE:  "a call of its judge takes",
	pb.SlowPhase_SLOW_PHASE_DISK:   "an fsync takes",
	pb.SlowPhase_SLOW_PHASE_LINK:   "a round trip to it takes",
	pb.SlowPhase_SLOW_PHASE_HOST:   "its process is stalled, and its timers are late by",
	pb.SlowPhase_SLOW_PHASE_LEADER: "ballots wait for it for",
}

// ConvertToMilliseconds takes microseconds that a validator has reported.
func ConvertToMilliseconds(microseconds int64) float64 {
	return float64(latency.ConvertMicroseconds(microseconds)) / float64(time.Millisecond)
}

// FormatMilliseconds returns a duration with its unit, and with two or three significant digits.
func FormatMilliseconds(milliseconds float64) string {
	switch {
	case milliseconds >= 1000:
		return fmt.Sprintf("%.2f s", milliseconds/1000)
	case milliseconds >= 10:
		return fmt.Sprintf("%.0f ms", milliseconds)
	default:
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
}

func convertLatency(status *pb.LatencyStatus) ValidatorLatency {
	return ValidatorLatency{
		JudgeMs:     ConvertToMilliseconds(status.GetOwn().GetJudge().GetMedianUs()),
		DiskMs:      ConvertToMilliseconds(status.GetOwn().GetDisk().GetMedianUs()),
		RoundTripMs: ConvertToMilliseconds(status.GetRoundTripUs()),
		HostDelayMs: ConvertToMilliseconds(status.GetOwn().GetHostDelayUs()),
		Decisions: DecisionLatency{
			Count: uint64(status.GetDecisionCount()), MedianMs: ConvertToMilliseconds(status.GetDecisionMedianUs()),
			P99Ms: ConvertToMilliseconds(status.GetDecisionP99Us()),
		},
	}
}

// summarizeDecisions returns the medians of the ingresses' own percentiles, weighted by their decisions.
func (c *Cluster) summarizeDecisions() (summary DecisionLatency) {
	var ingresses []DecisionLatency
	for _, status := range c.listReady() {
		if decisions := convertLatency(status.GetLatency()).Decisions; decisions.Count > 0 {
			ingresses, summary.Count = append(ingresses, decisions), summary.Count+decisions.Count
		}
	}
	findMedian := func(getValue func(DecisionLatency) float64) float64 {
		slices.SortFunc(ingresses, func(a, b DecisionLatency) int { return cmp.Compare(getValue(a), getValue(b)) })
		var count uint64
		for _, ingress := range ingresses {
			if count += ingress.Count; 2*count > summary.Count {
				return getValue(ingress)
			}
		}
		return 0
	}
	summary.MedianMs = findMedian(func(decisions DecisionLatency) float64 { return decisions.MedianMs })
	summary.P99Ms = findMedian(func(decisions DecisionLatency) float64 { return decisions.P99Ms })
	return summary
}

// listSlowValidators returns the findings in the order of the committee, and then of the phases.
func (c *Cluster) listSlowValidators() []SlowValidator {
	type findingKey struct {
		validator string
		phase     pb.SlowPhase
	}
	findings, answerCount := map[findingKey][]*pb.SlowValidator{}, 0
	for _, endpoint := range c.Endpoints {
		if _, isMember := c.Log.FindValidatorByName(endpoint.Status.GetValidator()); !isMember {
			continue
		}
		answerCount++
		isCounted := map[findingKey]bool{}
		for _, found := range endpoint.Status.GetLatency().GetSlowValidators() {
			if key := (findingKey{found.GetValidator(), found.GetPhase()}); !isCounted[key] {
				findings[key], isCounted[key] = append(findings[key], found), true
			}
		}
	}
	slow := []SlowValidator{}
	for _, validator := range c.Log.Validators {
		for phase := pb.SlowPhase_SLOW_PHASE_JUDGE; phase <= pb.SlowPhase_SLOW_PHASE_LEADER; phase++ {
			reports := findings[findingKey{validator.GetName(), phase}]
			if len(reports) > c.Log.ByzantineCount && 2*len(reports) >= answerCount {
				slow = append(slow, c.describeSlowValidator(validator, phase, reports))
			}
		}
	}
	return slow
}

func (c *Cluster) describeSlowValidator(
	validator *pb.Validator, phase pb.SlowPhase, reports []*pb.SlowValidator,
) SlowValidator {
	slices.SortFunc(reports, func(a, b *pb.SlowValidator) int { return cmp.Compare(a.GetObservedUs(), b.GetObservedUs()) })
	median := reports[len(reports)/2]
	slow := SlowValidator{
		Validator: validator.GetName(), Lineage: validator.GetLineage(), Phase: protoenum.FormatName(phase),
		ObservedMs: ConvertToMilliseconds(median.GetObservedUs()), ExpectedMs: ConvertToMilliseconds(median.GetExpectedUs()),
		ReporterCount: len(reports),
	}
	subject, role := phaseSubjects[phase], ""
	switch leads := c.Reference.GetLeader() == slow.Validator; {
	case leads:
		role = "; it is the leader"
	case phase == pb.SlowPhase_SLOW_PHASE_LEADER:
		subject, role = "ballots waited for it for", "; another validator has replaced it"
	}
	slow.Description = fmt.Sprintf("%s (%s) is slow in phase %s: %s %s, expected %s%s", slow.Validator, slow.Lineage,
		slow.Phase, subject, FormatMilliseconds(slow.ObservedMs), FormatMilliseconds(slow.ExpectedMs), role)
	return slow
}
