package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrThrottled is retryable: the client's counters decay.
var ErrThrottled = errors.New("client is throttled")

const (
	// unjudgedAllowance is the number of recent escalations without votes that a client gets. It holds a large plan.
	unjudgedAllowance = 1024
	// gatewayAllowance is unjudgedAllowance for all callers of one gateway together. It also bounds the number of their counters.
	gatewayAllowance = 16 * unjudgedAllowance
	// activityHalfLifeMs is the time by the steady clock after which all counters are halved.
	activityHalfLifeMs = 600_000
)

// throttle limits each client's escalations that no vote caused, so that one client cannot flood the operators.
type throttle struct {
	halvedAtMs int64
	// unjudgedCounts has no zero value.
	unjudgedCounts map[string]uint64
}

// getProposerName returns the client, followed by a space and the caller if there is one. No client's name has a space.
func getProposerName(source *pb.Proposal) string {
	if source.GetCaller() == "" {
		return source.GetClient()
	}
	return getGatewayCounterName(source) + source.GetCaller()
}

func getGatewayCounterName(source *pb.Proposal) string { return source.GetClient() + " " }

// findExhaustedCounter returns the name of a counter of source that has reached its allowance.
func (t *throttle) findExhaustedCounter(source *pb.Proposal) (name string, isExhausted bool) {
	if source.GetCaller() != "" && t.unjudgedCounts[getGatewayCounterName(source)] >= gatewayAllowance {
		return getGatewayCounterName(source), true
	}
	name = getProposerName(source)
	return name, t.unjudgedCounts[name] >= unjudgedAllowance
}

// checkThrottle refuses only a proposal that may be another such escalation.
func (l *Ledger) checkThrottle(source *pb.Proposal, matchDomain domainMatcher) error {
	if name, isExhausted := l.throttle.findExhaustedCounter(source); isExhausted {
		count := l.throttle.unjudgedCounts[name]
		d, err := matchDomain()
		if err == nil && l.findBypassReason(d) != pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED {
			return fmt.Errorf("%w: this change has no calibrated, active domain, like %d recent proposals of %q; that count halves every %d s",
				ErrThrottled, count, name, activityHalfLifeMs/1000)
		}
		hasFailedVariants := err == nil && (l.hasUsedVariantAttempts(d, source, true) || l.hasUsedVariantAttempts(d, source, false))
		if hasFailedVariants || l.cooldown.getCount(signing.HashChange(source.GetChange())) > 0 {
			return fmt.Errorf("%w: this change is in its cooldown, and %d recent proposals of %q escalated whatever the votes; that count halves every %d s",
				ErrThrottled, count, name, activityHalfLifeMs/1000)
		}
	}
	return l.checkVariantLimit(source)
}

// countDecision is called at each decision, when the proposal is known to be authentic.
func (l *Ledger) countDecision(p *proposal, result policy.Result) {
	isUnjudged := !p.needsVotes() || result.Reason == pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED ||
		p.isBeyondAttemptLimit && result.Outcome == pb.Outcome_OUTCOME_ESCALATED
	if isUnjudged && !p.isCanary {
		source := p.signed.GetProposal()
		l.throttle.unjudgedCounts[getProposerName(source)]++
		if source.GetCaller() != "" {
			l.throttle.unjudgedCounts[getGatewayCounterName(source)]++
		}
	}
}

func (t *throttle) isDecayDue(steadyMs int64) bool {
	return steadyMs-t.halvedAtMs >= activityHalfLifeMs
}

func (t *throttle) decayCounts(steadyMs int64) {
	t.halvedAtMs = steadyMs
	for name := range t.unjudgedCounts {
		if t.unjudgedCounts[name] /= 2; t.unjudgedCounts[name] == 0 {
			delete(t.unjudgedCounts, name)
		}
	}
}

func (t *throttle) buildState() *pb.ThrottleState {
	state := &pb.ThrottleState{HalvedAtSteadyClockMs: t.halvedAtMs}
	for _, name := range slices.Sorted(maps.Keys(t.unjudgedCounts)) {
		state.Clients = append(state.Clients, &pb.ClientActivity{Client: name, UnjudgedCount: t.unjudgedCounts[name]})
	}
	return state
}

// restoreThrottle returns an empty throttle for nil.
func restoreThrottle(state *pb.ThrottleState) throttle {
	t := throttle{halvedAtMs: state.GetHalvedAtSteadyClockMs(), unjudgedCounts: map[string]uint64{}}
	for _, activity := range state.GetClients() {
		if count := activity.GetUnjudgedCount(); count > 0 {
			t.unjudgedCounts[activity.GetClient()] = count
		}
	}
	return t
}
