package genesis

import (
	"fmt"
	"math"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	maxBundleBytes = 256 << 20
	// maxDurationMs keeps sums of timestamps and durations far from overflow.
	maxDurationMs = int64(365 * 24 * time.Hour / time.Millisecond)
)

// DedicatedBlockIntervalMs suits validators that each have their own host. Validators that share one keep
// the longer default, because every round costs each of them the same signature checks.
const DedicatedBlockIntervalMs = 10

// NewDefaultParameters returns the parameters for validators in one region with judges that answer within seconds.
func NewDefaultParameters() *pb.Parameters {
	return &pb.Parameters{
		MaxBundleBytes:         16 << 20,
		MaxProposalLifetimeMs:  120_000,
		EvidenceTimeoutMs:      10_000,
		JudgeTimeoutMs:         10_000,
		DecisionDeadlineMs:     30_000,
		ResponsiveWindowMs:     3_000,
		MaxAttemptsPerChange:   3,
		CooldownMs:             3_600_000,
		MaxPendingPerIngress:   4096,
		SnapshotIntervalBlocks: 512,
		BlockIntervalMs:        20,
		LeaderTimeoutMs:        700,
		ExecutionWindowMs:      3_600_000,
	}
}

func validateParameters(p *pb.Parameters) error {
	for _, field := range []struct {
		name       string
		value, max int64
	}{
		{"max_bundle_bytes", int64(p.GetMaxBundleBytes()), maxBundleBytes},
		{"max_proposal_lifetime_ms", p.GetMaxProposalLifetimeMs(), maxDurationMs},
		{"evidence_timeout_ms", p.GetEvidenceTimeoutMs(), maxDurationMs},
		{"judge_timeout_ms", p.GetJudgeTimeoutMs(), maxDurationMs},
		{"decision_deadline_ms", p.GetDecisionDeadlineMs(), maxDurationMs},
		{"responsive_window_ms", p.GetResponsiveWindowMs(), maxDurationMs},
		{"max_attempts_per_change", int64(p.GetMaxAttemptsPerChange()), math.MaxInt32},
		{"cooldown_ms", p.GetCooldownMs(), maxDurationMs},
		{"max_pending_per_ingress", int64(p.GetMaxPendingPerIngress()), math.MaxInt32},
		{"snapshot_interval_blocks", int64(p.GetSnapshotIntervalBlocks()), math.MaxInt32},
		{"block_interval_ms", p.GetBlockIntervalMs(), maxDurationMs},
		{"leader_timeout_ms", p.GetLeaderTimeoutMs(), maxDurationMs},
		{"execution_window_ms", p.GetExecutionWindowMs(), maxDurationMs},
	} {
		if field.value < 1 || field.value > field.max {
			return fmt.Errorf("parameter %s is %d, expected 1 to %d", field.name, field.value, field.max)
		}
	}
	if p.GetDecisionDeadlineMs() < p.GetJudgeTimeoutMs() {
		return fmt.Errorf("parameter decision_deadline_ms is %d, expected at least judge_timeout_ms %d",
			p.GetDecisionDeadlineMs(), p.GetJudgeTimeoutMs())
	}
	if min(p.GetLeaderTimeoutMs(), p.GetResponsiveWindowMs()) <= p.GetBlockIntervalMs() {
		return fmt.Errorf("parameters leader_timeout_ms and responsive_window_ms are %d and %d, expected more than block_interval_ms %d",
			p.GetLeaderTimeoutMs(), p.GetResponsiveWindowMs(), p.GetBlockIntervalMs())
	}
	return nil
}
