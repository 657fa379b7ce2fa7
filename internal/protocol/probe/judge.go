package probe

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxFailureCount is the number of consecutive failed probes, without any verdict between them, at which a judge has failed.
	maxFailureCount = 3
	// DefaultIdleInterval is the time without a verdict after which a judge is probed. A probe costs one call of its model.
	DefaultIdleInterval = 2 * time.Second
	// baselineIntervalTicks separates the probes of a judge that has never assessed the probe case.
	baselineIntervalTicks = int(30 * time.Second / TickInterval)
)

// ErrUnsupported accompanies an error on the probe case from a judge that has just assessed a reference case.
var ErrUnsupported = errors.New("the agent assesses cases, but not the probe case")

// JudgeDetector decides when a validator probes its own judge, and whether that has failed. A live case can trigger
// a probe and can show that the judge works. Only the probe case can show that it has failed, because clients choose the others.
// The zero value is ready to use.
type JudgeDetector struct {
	// quietTicks counts the ticks since the last verdict or probe.
	quietTicks int
	// baselineTicks is the time until the next probe of a judge that has yet to assess the probe case, however busy it is.
	baselineTicks int
	failureCount  int
	// isSuspected is set by a failed live call. wasInconclusive is set if the last probe neither confirmed nor refuted one.
	isSuspected, wasInconclusive bool
	isProbing                    bool
	hasAssessedProbe             bool
	// hasProbeFailed is set until TakeRecovery reports it. isWorking is set by a verdict, until a probe gets none.
	hasProbeFailed, isWorking bool
	// refusesProbe is set if the judge has never assessed the probe case, and has attributed its last error to that case.
	refusesProbe bool
	// isProbeUnsupported is set if the last probe has ended with ErrUnsupported, which overrules a Baseline.
	isProbeUnsupported bool
	// hasResponded is set by the first verdict, or probe that did not fail.
	hasResponded bool
	// initialErrorCount is the number of errors on live cases before the first verdict, or -1 after that.
	initialErrorCount int
}

type callResult int

const (
	resultAssessed callResult = iota
	resultRateLimited
	// resultCaseError is an error that the judge attributes to the case.
	resultCaseError
	resultFailed
)

func classifyCall(judgment judge.Judgment, err error) callResult {
	switch reason := judgment.Vote.GetAbstentionReason(); {
	case judge.IsRateLimit(err):
		return resultRateLimited
	case err != nil || reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT || reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH:
		return resultFailed
	case reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE:
		return resultCaseError
	default:
		return resultAssessed
	}
}

// Tick advances time.
func (d *JudgeDetector) Tick() { d.quietTicks, d.baselineTicks = d.quietTicks+1, d.baselineTicks-1 }

// StartProbe reports whether a probe is due. The caller must then pass its result to HandleProbeResult.
func (d *JudgeDetector) StartProbe(idleInterval time.Duration) bool {
	delayTicks := int(idleInterval / TickInterval)
	switch {
	case d.HasFailed() || d.wasInconclusive:
		delayTicks = repeatTicks
	case d.failureCount > 0 || d.isSuspected:
		delayTicks = 1
	case !d.hasAssessedProbe:
		delayTicks = baselineIntervalTicks
	}
	if d.isProbing || d.quietTicks < delayTicks && (d.hasAssessedProbe || d.baselineTicks > 0) {
		return false
	}
	d.isProbing = true
	return true
}

// HandleLiveResult records the end of a call on a proposal.
func (d *JudgeDetector) HandleLiveResult(judgment judge.Judgment, err error) {
	switch classifyCall(judgment, err) {
	case resultAssessed:
		*d = JudgeDetector{
			isProbing: d.isProbing, hasAssessedProbe: d.hasAssessedProbe, baselineTicks: d.baselineTicks, hasProbeFailed: d.hasProbeFailed,
			isWorking: true, hasResponded: true, initialErrorCount: -1,
		}
	case resultCaseError, resultFailed:
		// The abstention accompanies an error if the agent has failed on the probe case too.
		isAgentError := judgment.Vote.GetAbstentionReason() == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE
		if d.isSuspected = true; isAgentError && d.initialErrorCount >= 0 {
			d.initialErrorCount++
		}
	}
}

// HandleProbeResult records the end of a call on the probe case.
func (d *JudgeDetector) HandleProbeResult(judgment judge.Judgment, err error) {
	isUnsupported := errors.Is(err, ErrUnsupported)
	if isUnsupported {
		d.hasAssessedProbe, d.initialErrorCount, d.isSuspected, err = false, -1, false, nil
	}
	result := classifyCall(judgment, err)
	next := JudgeDetector{
		hasAssessedProbe: d.hasAssessedProbe, baselineTicks: baselineIntervalTicks, hasProbeFailed: d.hasProbeFailed || result == resultFailed || result == resultCaseError,
		initialErrorCount: d.initialErrorCount, isProbeUnsupported: isUnsupported,
	}
	switch {
	case result == resultAssessed:
		next.hasAssessedProbe, next.isWorking = true, true
	// A judge that has never assessed the probe case may be unable to, and yet work. It has failed if it assesses no other case either.
	case result == resultFailed || result == resultCaseError && (d.hasAssessedProbe || d.initialErrorCount >= maxFailureCount):
		next.failureCount = d.failureCount + 1
	default:
		next.wasInconclusive, next.refusesProbe = d.isSuspected, result == resultCaseError
	}
	next.hasResponded = d.hasResponded || next.failureCount == 0
	*d = next
}

// IsRecoveryPending reports whether TakeRecovery returns true as soon as the judge works.
func (d *JudgeDetector) IsRecoveryPending() bool { return d.hasProbeFailed && d.hasAssessedProbe }

// TakeRecovery reports, once, that a judge that can assess the probe case has failed on it and works again.
func (d *JudgeDetector) TakeRecovery() bool {
	hasRecovered := d.IsRecoveryPending() && d.isWorking
	d.hasProbeFailed = d.hasProbeFailed && !hasRecovered
	return hasRecovered
}

// HasFailed reports whether the judge fails on the probe case.
func (d *JudgeDetector) HasFailed() bool { return d.failureCount >= maxFailureCount }

// HasResponded reports whether any call has ruled out that a failure from before the detector's creation continues.
func (d *JudgeDetector) HasResponded() bool { return d.hasResponded }

// IsHealthy reports whether a verdict has followed the judge's last error, and TakeRecovery has nothing to report.
func (d *JudgeDetector) IsHealthy() bool {
	return d.isWorking && !d.isSuspected && (!d.hasProbeFailed || !d.hasAssessedProbe)
}

// RefusesProbe reports whether a judge that has never assessed the probe case has refused it since its last error. It reports no recovery.
func (d *JudgeDetector) RefusesProbe() bool { return d.refusesProbe && !d.isSuspected }
