package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/verify"
)

// After each secondClaimInterval-th claim, a gate with another claim ID tries the same commit. It must be blocked.
const secondClaimInterval = 100

type claimResult uint8

const (
	claimUnanswered claimResult = iota
	claimGranted
	claimRefused
)

// claimSample is the result of one gate. Its fields are exported for encoding/gob.
type claimSample struct {
	// Scheduled is that of the proposal. The claim was sent at Start.
	Scheduled, Start, Latency time.Duration
	Result                    claimResult
	// IsSecond is set if another claim ID already held the commit.
	IsSecond bool
	// Entry is the grant.
	Entry entryReference
}

// ClaimReport is the result of the gates of a run.
type ClaimReport struct {
	// These count the first claim on each commit.
	Granted    int `json:"granted"`
	Refused    int `json:"refused"`
	Unanswered int `json:"unanswered"`
	// GrantedPerSecond is over the time from the first grant to the last.
	GrantedPerSecond float64 `json:"granted_per_second"`
	// The latencies include the gate's verification of the answer. An unanswered claim counts as the timeout.
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	// SecondClaims counts the answered claims on commits that were already held. SecondGranted of them passed, and must be 0.
	SecondClaims  int `json:"second_claims"`
	SecondGranted int `json:"second_granted"`
}

func (r *ClaimReport) isAcceptable() bool {
	return r == nil || r.SecondGranted == 0 && float64(r.Granted) >= minValidCommittedFraction*float64(r.Granted+r.Refused+r.Unanswered)
}

// claimCommit makes the call of `declog gate`, which verifies the decision and the receipt of the answer.
func (r *run) claimCommit(ctx context.Context, sender *client.Client, decision *verify.Decision, s claimSample) {
	s.Start = time.Since(r.results.start)
	claimContext, cancel := r.limitContext(ctx, s.Start+r.Timeout)
	defer cancel()
	granted, err := sender.ClaimChanges(claimContext, verify.GateOptions{AllowSimulation: true}, decision)
	if err == nil {
		s.Entry = newEntryReference(granted)
	}
	s.Latency, s.Result = time.Since(r.results.start)-s.Start, classifyClaimError(err)
	if index := r.results.addClaim(s, err); index%secondClaimInterval == 0 && err == nil && !s.IsSecond {
		r.claimCommit(ctx, sender, decision, claimSample{Scheduled: s.Scheduled, IsSecond: true})
	}
}

var claimDenials = []error{verify.ErrClaimed, verify.ErrWithdrawn, verify.ErrNotPermitted, verify.ErrNotCommitted, verify.ErrExpired, verify.ErrConflict, verify.ErrRestricted}

func classifyClaimError(err error) claimResult {
	switch {
	case err == nil:
		return claimGranted
	case slices.ContainsFunc(claimDenials, func(denial error) bool { return errors.Is(err, denial) }):
		return claimRefused
	}
	return claimUnanswered
}

// addClaim returns the index of s in Record.Claims.
func (r *recorder) addClaim(s claimSample, err error) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.record.Claims = append(r.record.Claims, s); err != nil && !s.IsSecond {
		r.record.Totals.FirstClaimError = cmp.Or(r.record.Totals.FirstClaimError, err.Error())
	}
	return len(r.record.Claims) - 1
}

// summarizeClaims returns nil if window contains none of the samples.
func summarizeClaims(samples []claimSample, window Window, timeout time.Duration) *ClaimReport {
	var report ClaimReport
	var latencies, grantTimes []time.Duration
	for _, s := range samples {
		switch {
		case !window.contains(s.Scheduled) || s.IsSecond && s.Result == claimUnanswered:
		case s.IsSecond:
			if report.SecondClaims++; s.Result == claimGranted {
				report.SecondGranted++
			}
		case s.Result == claimGranted:
			report.Granted++
			latencies, grantTimes = append(latencies, s.Latency), append(grantTimes, s.Start+s.Latency)
		case s.Result == claimRefused:
			report.Refused++
			latencies = append(latencies, s.Latency)
		default:
			report.Unanswered++
			latencies = append(latencies, timeout)
		}
	}
	if len(latencies) == 0 {
		return nil
	}
	report.GrantedPerSecond, report.P50Ms, report.P99Ms = computeRate(grantTimes), getPercentileMs(latencies, 50), getPercentileMs(latencies, 99)
	return &report
}

// computeRate returns the events per second from the first of eventTimes to the last.
func computeRate(eventTimes []time.Duration) float64 {
	if len(eventTimes) < 2 {
		return 0
	}
	return float64(len(eventTimes)-1) / max(slices.Max(eventTimes)-slices.Min(eventTimes), 1).Seconds()
}

// addClaims also corrects the costs per decision, whose divisor has counted the entry of each answered claim.
func (r *Report) addClaims(records []*Record, window Window) {
	var samples []claimSample
	for _, record := range records {
		samples = append(samples, record.Claims...)
	}
	r.Claims = summarizeClaims(samples, window, records[0].Timeout)
	entryCount := float64(records[0].LogGrowth)
	decisionCount := entryCount - float64(len(slices.DeleteFunc(samples, func(s claimSample) bool { return s.Result == claimUnanswered })))
	if decisionCount > 0 {
		for _, cost := range []*float64{&r.CPUMsPerDecision, &r.NetworkBytesPerDecision, &r.StoredBytesPerDecision, &r.JudgeCallsPerDecision} {
			*cost *= entryCount / decisionCount
		}
		r.Traffic = scaleTraffic(r.Traffic, entryCount/decisionCount)
	}
}
