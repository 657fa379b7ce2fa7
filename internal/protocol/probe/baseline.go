package probe

import "sync"

// AgentState is what the earlier calls of an agent show about its errors on the probe case.
type AgentState int

const (
	// AgentUnknown may be unable to assess the probe case, and yet work.
	AgentUnknown AgentState = iota
	// AgentFailsAllCases has failed on the probe case and on its first live ones. A verdict ends that state.
	AgentFailsAllCases
	// AgentAssessesProbe ends only with ErrUnsupported.
	AgentAssessesProbe
)

// Baseline holds the state of each judge version's agent. It outlasts an epoch, unlike a JudgeDetector.
// The zero value is ready, and safe for concurrent use.
type Baseline struct {
	// OnChange, if not nil, is called after each change of a version's state. It must not block.
	OnChange func(judgeVersion string)
	states   sync.Map
}

// GetState returns the last argument of SetState for the judge version.
func (b *Baseline) GetState(judgeVersion string) AgentState {
	value, _ := b.states.Load(judgeVersion)
	state, _ := value.(AgentState)
	return state
}

// SetState records the state of the judge version's agent.
func (b *Baseline) SetState(judgeVersion string, state AgentState) {
	if b.GetState(judgeVersion) == state {
		return
	}
	if b.states.Store(judgeVersion, state); b.OnChange != nil {
		b.OnChange(judgeVersion)
	}
}

// SyncBaseline records the agent's state in baseline, which may be nil, or takes it from there.
func (d *JudgeDetector) SyncBaseline(baseline *Baseline, judgeVersion string) {
	if baseline == nil {
		return
	}
	switch recorded := baseline.GetState(judgeVersion); {
	case d.hasAssessedProbe:
		baseline.SetState(judgeVersion, AgentAssessesProbe)
	case recorded == AgentAssessesProbe && !d.isProbeUnsupported:
		d.hasAssessedProbe, d.isSuspected = true, true // An outage may have begun in the previous epoch.
	case d.initialErrorCount < 0:
		baseline.SetState(judgeVersion, AgentUnknown)
	case d.initialErrorCount >= maxFailureCount:
		baseline.SetState(judgeVersion, AgentFailsAllCases)
	case recorded == AgentFailsAllCases:
		d.initialErrorCount, d.isSuspected = maxFailureCount, true
	}
}
