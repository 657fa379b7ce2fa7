package genesis

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	maxBundleBytes = 256 << 20
	// minEvidenceTimeoutMs exceeds the delay after which a validator pulls missing evidence.
	minEvidenceTimeoutMs = int64(1000)
	// maxDurationMs keeps sums of timestamps and durations far from overflow.
	maxDurationMs = int64(365 * 24 * time.Hour / time.Millisecond)
)

// DedicatedBlockIntervalMs suits validators that each have their own host. Validators that share one keep
// the longer default, because every round costs each of them the same signature checks.
const DedicatedBlockIntervalMs = 10

// NewDefaultParameters returns the parameters for validators in one region with judges that answer within a minute.
// The judge timeout leaves such a judge time for its queue and for fetching the evidence.
func NewDefaultParameters() *pb.Parameters {
	return &pb.Parameters{
		MaxBundleBytes:         16 << 20,
		MaxProposalLifetimeMs:  120_000,
		EvidenceTimeoutMs:      10_000,
		JudgeTimeoutMs:         90_000,
		DecisionDeadlineMs:     120_000,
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

func (l *Log) validateParameters() error {
	if err := validateRanges(l.Parameters); err != nil || l.GetProtocolVersion() == 1 {
		return err
	}
	return ValidateParameterCombination(l.Parameters)
}

// validateRanges makes the checks of every protocol version.
func validateRanges(p *pb.Parameters) error {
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

// dependency is a lower bound of one parameter, as a multiple of another.
type dependency struct {
	name     string
	value    *int64
	factor   int64
	baseName string
	base     *int64
	// risk says what a lower value would cause.
	risk string
}

// listDependencies returns each dependency after those of its base.
func listDependencies(p *pb.Parameters) []dependency {
	return []dependency{
		{"leader_timeout_ms", &p.LeaderTimeoutMs, minBlocksPerLeaderTimeout, "block_interval_ms", &p.BlockIntervalMs, "a new leader could time out before it finalizes a block"},
		{"responsive_window_ms", &p.ResponsiveWindowMs, 4, "leader_timeout_ms", &p.LeaderTimeoutMs, "a leader could make a lineage count as unresponsive before it is replaced"},
		{"max_proposal_lifetime_ms", &p.MaxProposalLifetimeMs, 2, "responsive_window_ms", &p.ResponsiveWindowMs, "ledger time could lag too far to admit any signature"},
		{"evidence_timeout_ms", &p.EvidenceTimeoutMs, 1, "leader_timeout_ms", &p.LeaderTimeoutMs, "one slow round would drop every attempt"},
		{"evidence_timeout_ms", &p.EvidenceTimeoutMs, 10, "block_interval_ms", &p.BlockIntervalMs, "attempts would be dropped before their storage is ordered"},
		{"evidence_timeout_ms", &p.EvidenceTimeoutMs, 1, "the fixed minimum", new(minEvidenceTimeoutMs), "attempts would be dropped before missing evidence is pulled"},
		{"judge_timeout_ms", &p.JudgeTimeoutMs, 1, "leader_timeout_ms", &p.LeaderTimeoutMs, "one slow round would end the wait for votes"},
		{"decision_deadline_ms", &p.DecisionDeadlineMs, 1, "judge_timeout_ms", &p.JudgeTimeoutMs, "proposals would escalate while judges work"},
		{"cooldown_ms", &p.CooldownMs, 1, "decision_deadline_ms", &p.DecisionDeadlineMs, "consecutive attempts of a rejected change could evade max_attempts_per_change"},
	}
}

// RaiseDependentParameters raises each parameter to the lowest value that is safe with the others.
func RaiseDependentParameters(p *pb.Parameters) {
	for _, d := range listDependencies(p) {
		*d.value = max(*d.value, d.factor**d.base)
	}
}

// ValidateParameterCombination refuses the unsafe values that version 1 admitted.
func ValidateParameterCombination(p *pb.Parameters) error {
	for _, limit := range []struct {
		name       string
		value, max int64
		risk       string
	}{
		{"leader_timeout_ms", p.GetLeaderTimeoutMs(), 4000, "one failed leader could stop commits for 10 s"},
		{"max_attempts_per_change", int64(p.GetMaxAttemptsPerChange()), 100, "each attempt is another chance for a harmful change"},
	} {
		if limit.value > limit.max {
			return fmt.Errorf("parameter %s is %d, expected at most %d: %s", limit.name, limit.value, limit.max, limit.risk)
		}
	}
	for _, d := range listDependencies(p) {
		if minimum := d.factor * *d.base; *d.value < minimum {
			return fmt.Errorf("parameter %s is %d, expected at least %d with %s %d: %s", d.name, *d.value, minimum, d.baseName, *d.base, d.risk)
		}
	}
	return nil
}

const (
	// leaderDelayBudget is the promised 10 s, less an allowance for the changes of the term, and for a commit at budgetedBlockInterval.
	leaderDelayBudget     = 9800 * time.Millisecond
	budgetedBlockInterval = 20 * time.Millisecond
	// blocksPerFirstCommit covers the five rounds of a decision, and three in which a new leader has no ballots with it yet.
	blocksPerFirstCommit = 8
	// maxFaultyLeaderCount is the number of faulty leaders in a row that the promise covers.
	maxFaultyLeaderCount = 5
	// An established term and a new one last this many fourteenths of the leader timeout without progress.
	establishedTermFourteenths, newTermFourteenths = 34, 21
	minBlocksPerLeaderTimeout                      = 4
)

// GetLongTermBudget returns the time that one faulty leader may take, so that commits resume within 10 s
// after an established term and the other faulty leaders. It is unlimited if byzantineCount is 0.
func GetLongTermBudget(leaderTimeout, blockInterval time.Duration, byzantineCount int) time.Duration {
	if byzantineCount == 0 {
		return math.MaxInt64
	}
	return getLeaderDelayBudget(blockInterval) - leaderTimeout*time.Duration(countStallFourteenths(byzantineCount)-newTermFourteenths)/14
}

// getLeaderDelayBudget returns the time that remains for faulty leaders, because the first commit takes blocksPerFirstCommit block intervals.
func getLeaderDelayBudget(blockInterval time.Duration) time.Duration {
	return leaderDelayBudget - blocksPerFirstCommit*max(blockInterval-budgetedBlockInterval, 0)
}

func countStallFourteenths(byzantineCount int) int64 {
	return establishedTermFourteenths + newTermFourteenths*int64(min(byzantineCount, maxFaultyLeaderCount))
}

func (l *Log) getMaxLeaderTimeoutMs(blockInterval time.Duration) int64 {
	if l.ByzantineCount == 0 {
		return math.MaxInt64
	}
	return getLeaderDelayBudget(blockInterval).Milliseconds() * 14 / countStallFourteenths(l.ByzantineCount)
}

// GetBlockInterval returns block_interval_ms, lowered so that minBlocksPerLeaderTimeout intervals fit into the limit of GetLeaderTimeout.
func (l *Log) GetBlockInterval() time.Duration {
	intervalMs := l.Parameters.GetBlockIntervalMs()
	if l.ByzantineCount > 0 {
		budgetMs := (leaderDelayBudget + blocksPerFirstCommit*budgetedBlockInterval).Milliseconds()
		intervalMs = min(intervalMs, budgetMs*14/(minBlocksPerLeaderTimeout*countStallFourteenths(l.ByzantineCount)+14*blocksPerFirstCommit))
	}
	return time.Duration(intervalMs) * time.Millisecond
}

// GetLeaderTimeout returns leader_timeout_ms, lowered so that commits resume within 10 s despite f faulty leaders in a row.
func (l *Log) GetLeaderTimeout() time.Duration {
	return time.Duration(min(l.Parameters.GetLeaderTimeoutMs(), l.getMaxLeaderTimeoutMs(l.GetBlockInterval()))) * time.Millisecond
}

// CheckLeaderTimeout returns an error if f faulty leaders in a row could stop commits for more than 10 s.
// It applies to new configurations only, because earlier releases stored such timeouts.
func (l *Log) CheckLeaderTimeout() error {
	if timeoutMs, limitMs := l.Parameters.GetLeaderTimeoutMs(), l.getMaxLeaderTimeoutMs(budgetedBlockInterval); timeoutMs > limitMs {
		return fmt.Errorf("parameter leader_timeout_ms is %d, expected at most %d with byzantine_count %d: faulty leaders could stop commits for more than 10 s",
			timeoutMs, limitMs, l.ByzantineCount)
	}
	return nil
}

// checkParameterChange refuses parameters that are safe in a new log, but not with the history of l.
func (l *Log) checkParameterChange(next *Log) error {
	before, after := l.Parameters, next.Parameters
	switch {
	case !proto.Equal(before.GetArchive(), after.GetArchive()):
		return errors.New("the archive parameters cannot change after genesis")
	case after.GetMaxBundleBytes() < before.GetMaxBundleBytes():
		return fmt.Errorf("parameter max_bundle_bytes is %d, expected at least the current %d: larger stored bundles would be unreadable",
			after.GetMaxBundleBytes(), before.GetMaxBundleBytes())
	case next.GetIdempotencyWindowMs() < before.GetMaxProposalLifetimeMs():
		return fmt.Errorf("parameter max_proposal_lifetime_ms is %d, expected at least the current %d, which exceeds archive.idempotency_window_ms: "+
			"an earlier signature could be decided twice", after.GetMaxProposalLifetimeMs(), before.GetMaxProposalLifetimeMs())
	// An upgrade may have to raise a lifetime of a few seconds. Restoring a lost disk then waits that long.
	case next.GetIdempotencyWindowMs() > l.GetIdempotencyWindowMs() && !l.NeedsUpgrade():
		return fmt.Errorf("parameter max_proposal_lifetime_ms is %d, expected at most the idempotency window %d: validators may have evicted older keys",
			after.GetMaxProposalLifetimeMs(), l.GetIdempotencyWindowMs())
	default:
		return nil
	}
}

// Parameter is one timeout or limit, named as in pb.Parameters.
type Parameter struct {
	Name  string
	Value int64
}

// ListParameters returns the parameters that governance can change, in the order of the schema.
func ListParameters(p *pb.Parameters) (parameters []Parameter) {
	message := p.ProtoReflect()
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case field.Kind() == protoreflect.Int64Kind:
			parameters = append(parameters, Parameter{Name: string(field.Name()), Value: message.Get(field).Int()})
		case field.Message() == nil:
			parameters = append(parameters, Parameter{Name: string(field.Name()), Value: int64(message.Get(field).Uint())})
		}
	}
	return parameters
}

// SetParameter sets one of ListParameters to a positive integer. A name that ends in _ms also takes a duration, such as 90s.
func SetParameter(p *pb.Parameters, name, text string) error {
	var names []string
	for _, parameter := range ListParameters(p) {
		names = append(names, parameter.Name)
	}
	if !slices.Contains(names, name) {
		return fmt.Errorf("no parameter is named %q, expected one of %s", name, strings.Join(names, ", "))
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if duration, durationErr := time.ParseDuration(text); durationErr == nil && strings.HasSuffix(name, "_ms") && duration%time.Millisecond == 0 {
		value, err = duration.Milliseconds(), nil
	}
	change := &pb.Parameters{}
	if err != nil || value < 1 || prototext.Unmarshal(fmt.Appendf(nil, "%s: %d", name, value), change) != nil {
		return fmt.Errorf("parameter %s is %q, expected a positive integer within its range", name, text)
	}
	proto.Merge(p, change)
	return nil
}
