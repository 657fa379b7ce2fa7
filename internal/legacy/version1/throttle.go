package version1

import (
	"maps"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// refusalAllowance is the number of recent refusals that a client gets beyond half of its recent proposals.
	refusalAllowance = 64
	// activityHalfLifeMs is the time by the steady clock after which all counters are halved.
	activityHalfLifeMs = 600_000
)

// throttle recognizes a client of which most proposals are refused. It counts a proposal at its admission,
// so that the refusals of a burst, which are decided first, are compared with the whole burst.
type throttle struct {
	halvedAtMs int64
	clients    map[string]clientActivity
}

type clientActivity struct{ admittedCount, refusedCount uint64 }

func (t *throttle) isThrottled(client string) bool {
	activity := t.clients[client]
	return activity.refusedCount >= refusalAllowance+activity.admittedCount/2
}

// isCounted is false for a canary, and for a proposal that escalates whatever its client does.
func (p *proposal) isCounted() bool {
	return !p.isCanary && (p.needsVotes() || p.bypassReason == pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
}

func (t *throttle) addCounts(p *proposal, admittedCount, refusedCount uint64) {
	if p.isCounted() {
		name := p.signed.GetProposal().GetClient()
		activity := t.clients[name]
		t.clients[name] = clientActivity{activity.admittedCount + admittedCount, activity.refusedCount + refusedCount}
	}
}

// undoAdmission is called for a forged proposal, before the counts are next halved.
func (t *throttle) undoAdmission(p *proposal) {
	name := p.signed.GetProposal().GetClient()
	if activity := t.clients[name]; p.isCounted() {
		t.clients[name] = clientActivity{activity.admittedCount - 1, activity.refusedCount}
	}
}

func (t *throttle) isDecayDue(steadyMs int64) bool {
	return steadyMs-t.halvedAtMs >= activityHalfLifeMs
}

func (t *throttle) decayCounts(steadyMs int64) {
	t.halvedAtMs = steadyMs
	for name, activity := range t.clients {
		t.clients[name] = clientActivity{activity.admittedCount / 2, activity.refusedCount / 2}
	}
	maps.DeleteFunc(t.clients, func(_ string, activity clientActivity) bool { return activity == clientActivity{} })
}

func (t *throttle) buildState() *pb.ThrottleState {
	state := &pb.ThrottleState{HalvedAtSteadyClockMs: t.halvedAtMs}
	for _, name := range slices.Sorted(maps.Keys(t.clients)) {
		state.Clients = append(state.Clients, &pb.ClientActivity{Client: name, AdmittedCount: t.clients[name].admittedCount, RefusedCount: t.clients[name].refusedCount})
	}
	return state
}

// restoreThrottle returns an empty throttle for nil.
func restoreThrottle(state *pb.ThrottleState) throttle {
	t := throttle{halvedAtMs: state.GetHalvedAtSteadyClockMs(), clients: map[string]clientActivity{}}
	for _, activity := range state.GetClients() {
		t.clients[activity.GetClient()] = clientActivity{activity.GetAdmittedCount(), activity.GetRefusedCount()}
	}
	return t
}
