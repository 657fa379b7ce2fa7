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
	// refusalAllowance is the number of recent refusals that a client gets beyond half of its recent proposals.
	refusalAllowance = 64
	// unjudgedAllowance is the number of recent escalations without votes that a client gets. It holds a large plan.
	unjudgedAllowance = 1024
	// gatewayAllowance is unjudgedAllowance for all callers of one gateway together. It also bounds the number of their counters.
	gatewayAllowance = 16 * unjudgedAllowance
	// activityHalfLifeMs is the time by the steady clock after which all counters are halved.
	activityHalfLifeMs = 600_000
)

// throttle limits each client's escalations that no vote caused, so that one client cannot flood the operators.
// With ThrottlesRefusals, it also stops a client of which most proposals are refused. It then counts a proposal at its admission,
// so that the refusals of a burst, which are decided first, are compared with the whole burst.
type throttle struct {
	halvedAtMs int64
	clients    map[string]clientActivity
}

type clientActivity struct{ admittedCount, refusedCount, unjudgedCount uint64 }

func (t *throttle) checkClient(name string) error {
	if activity := t.clients[name]; activity.refusedCount >= refusalAllowance+activity.admittedCount/2 {
		return fmt.Errorf("%w: %d of the %d recent proposals of %q were refused; both counts halve every %d s",
			ErrThrottled, activity.refusedCount, activity.admittedCount, name, activityHalfLifeMs/1000)
	}
	return nil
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
	if source.GetCaller() != "" && t.clients[getGatewayCounterName(source)].unjudgedCount >= gatewayAllowance {
		return getGatewayCounterName(source), true
	}
	name = getProposerName(source)
	return name, t.clients[name].unjudgedCount >= unjudgedAllowance
}

func (t *throttle) countUnjudged(name string) {
	activity := t.clients[name]
	activity.unjudgedCount++
	t.clients[name] = activity
}

// checkThrottle refuses only a proposal that may be another such escalation, unless the rules have ThrottlesRefusals.
func (l *Ledger) checkThrottle(source *pb.Proposal, matchDomain domainMatcher) error {
	if name, isExhausted := l.throttle.findExhaustedCounter(source); isExhausted {
		count := l.throttle.clients[name].unjudgedCount
		d, err := matchDomain()
		if err == nil && l.findBypassReason(d) != pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED {
			return fmt.Errorf("%w: this change has no calibrated, active domain, like %d recent proposals of %q; that count halves every %d s",
				ErrThrottled, count, name, activityHalfLifeMs/1000)
		}
		hasFailedVariants := err == nil && (l.hasUsedVariantAttempts(d, source, true) || l.hasUsedVariantAttempts(d, source, false))
		if hasFailedVariants || !l.getRules().ThrottlesRefusals && l.cooldown.getCount(signing.HashChange(source.GetChange())) > 0 {
			return fmt.Errorf("%w: this change is in its cooldown, and %d recent proposals of %q escalated whatever the votes; that count halves every %d s",
				ErrThrottled, count, name, activityHalfLifeMs/1000)
		}
	}
	if l.getRules().ThrottlesRefusals {
		return l.throttle.checkClient(source.GetClient())
	}
	return l.checkVariantLimit(source)
}

// countDecision is called at each decision, when the proposal is known to be authentic.
func (l *Ledger) countDecision(p *proposal, result policy.Result) {
	isUnjudged := !p.needsVotes() || result.Reason == pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED ||
		p.isBeyondAttemptLimit && result.Outcome == pb.Outcome_OUTCOME_ESCALATED
	if l.getRules().ThrottlesRefusals {
		isUnjudged = !p.isCounted()
		if result.Outcome == pb.Outcome_OUTCOME_REFUSED || result.Reason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT {
			l.throttle.addCounts(p, 0, 1)
		}
	}
	if isUnjudged && !p.isCanary {
		source := p.signed.GetProposal()
		l.throttle.countUnjudged(getProposerName(source))
		if source.GetCaller() != "" {
			l.throttle.countUnjudged(getGatewayCounterName(source))
		}
	}
}

// isCounted is false for a canary, and for a proposal that escalates whatever its client does.
func (p *proposal) isCounted() bool {
	return !p.isCanary && (p.needsVotes() || p.bypassReason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
}

func (t *throttle) addCounts(p *proposal, admittedCount, refusedCount uint64) {
	if p.isCounted() {
		name := p.signed.GetProposal().GetClient()
		activity := t.clients[name]
		t.clients[name] = clientActivity{activity.admittedCount + admittedCount, activity.refusedCount + refusedCount, activity.unjudgedCount}
	}
}

// undoAdmission is called for a forged proposal. With at most f liars, that is before the counts are next halved.
func (t *throttle) undoAdmission(p *proposal) {
	name := p.signed.GetProposal().GetClient()
	if activity := t.clients[name]; p.isCounted() && activity.admittedCount > 0 {
		t.clients[name] = clientActivity{activity.admittedCount - 1, activity.refusedCount, activity.unjudgedCount}
	}
}

func (t *throttle) isDecayDue(steadyMs int64) bool {
	return steadyMs-t.halvedAtMs >= activityHalfLifeMs
}

func (t *throttle) decayCounts(steadyMs int64) {
	t.halvedAtMs = steadyMs
	for name, activity := range t.clients {
		t.clients[name] = clientActivity{activity.admittedCount / 2, activity.refusedCount / 2, activity.unjudgedCount / 2}
	}
	maps.DeleteFunc(t.clients, func(_ string, activity clientActivity) bool { return activity == clientActivity{} })
}

func (t *throttle) buildState() *pb.ThrottleState {
	state := &pb.ThrottleState{HalvedAtSteadyClockMs: t.halvedAtMs}
	for _, name := range slices.Sorted(maps.Keys(t.clients)) {
		state.Clients = append(state.Clients, &pb.ClientActivity{
			Client: name, AdmittedCount: t.clients[name].admittedCount, RefusedCount: t.clients[name].refusedCount, UnjudgedCount: t.clients[name].unjudgedCount,
		})
	}
	return state
}

// restoreThrottle returns an empty throttle for nil.
func restoreThrottle(state *pb.ThrottleState) throttle {
	t := throttle{halvedAtMs: state.GetHalvedAtSteadyClockMs(), clients: map[string]clientActivity{}}
	for _, activity := range state.GetClients() {
		t.clients[activity.GetClient()] = clientActivity{activity.GetAdmittedCount(), activity.GetRefusedCount(), activity.GetUnjudgedCount()}
	}
	return t
}
