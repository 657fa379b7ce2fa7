package leadermonitor

import "time"

const (
	// minLostShare is the share of its time from which a leader's host lengthens the rounds by about a third.
	minLostShare = 0.1
	// LossReportInterval is the time between a follower's reports, and lossReportLifetime the time for which one
	// counts.
	LossReportInterval, lossReportLifetime = time.Second, 3 * time.Second
	// minTermAge lets the first reports of a term reach its leader.
	minTermAge = 600 * time.Millisecond
	// minHandoverInterval bounds the changes of the leader that one validator causes.
	minHandoverInterval = time.Minute
)

// Handover decides whether a leader resigns because its host loses time, to its neighbors or to a quota of CPU time.
// No follower can tell that from a slow network, and none has a reason to complain while the leader meets its timeouts.
//
// The leader resigns only if most validators lose less than half as much. So a cluster whose hosts are all slow keeps
// its leader, and a minority can neither cause nor prevent a handover of which the others' reports leave no doubt.
type Handover struct {
	// reports is indexed by validator.
	reports []lossReport
	// allowedAt is the earliest time of a resignation, as far as earlier ones matter. termStartedAt is that of
	// EnterTerm.
	allowedAt, termStartedAt time.Duration
}

type lossReport struct {
	share     float64
	expiresAt time.Duration
}

// NewHandover returns a Handover without reports.
func NewHandover(validatorCount int) *Handover {
	return &Handover{reports: make([]lossReport, validatorCount)}
}

// IsLossReportable reports whether a follower must tell the leader about lostShare. A healthy one sends nothing.
func IsLossReportable(lostShare float64) bool { return lostShare >= minLostShare/2 }

// RecordReport takes the share of its time that a follower has recently lost.
func (h *Handover) RecordReport(now time.Duration, peer int, lostShare float64) {
	h.reports[peer] = lossReport{share: lostShare, expiresAt: now + lossReportLifetime}
}

// EnterTerm lets the followers' reports reach a new leader before it decides.
func (h *Handover) EnterTerm(now time.Duration) { h.termStartedAt = now }

// ShouldResign takes the leader's own share. The caller must resign if the result is true.
func (h *Handover) ShouldResign(now time.Duration, lostShare float64) bool {
	if lostShare < minLostShare || now < max(h.allowedAt, h.termStartedAt+minTermAge) {
		return false
	}
	slowCount := 1
	for _, report := range h.reports {
		if now < report.expiresAt && report.share >= lostShare/2 {
			slowCount++
		}
	}
	if 2*slowCount >= len(h.reports) {
		return false
	}
	h.allowedAt = now + minHandoverInterval
	return true
}
