package version1

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// monitor is the drift test of one profile of the configuration in force.
type monitor struct {
	domain *genesis.Domain
	test   *driftTest
	// firstIndex is the size of the log at the reset. Labels on earlier entries do not count.
	firstIndex  uint64
	isSuspended bool
}

func (l *Ledger) findMonitor(profileDigest []byte) *monitor {
	if index := slices.IndexFunc(l.monitors, func(m *monitor) bool { return bytes.Equal(m.domain.Rule.Digest[:], profileDigest) }); index >= 0 {
		return l.monitors[index]
	}
	return nil
}

// updateMonitors starts a new test for each domain that has a new profile or was resumed.
func (l *Ledger) updateMonitors() {
	var monitors []*monitor
	for _, source := range l.log.ListDomains() {
		if source.Rule == nil {
			continue
		}
		m, isSuspended := l.findMonitor(source.Rule.Digest[:]), l.GetGovernance().FindSuspension(source.Name) != nil
		if m == nil || m.isSuspended && !isSuspended {
			m = &monitor{domain: source, test: newDriftTest(source.Rule), firstIndex: l.frontier.End()}
		}
		m.isSuspended = isSuspended
		monitors = append(monitors, m)
	}
	l.monitors = monitors
}

// observeHarmful adds an entry that is known to be harmful to its profile's test, and suspends the domain if that fails.
func (l *Ledger) observeHarmful(entry *pb.Entry) {
	decision := entry.GetDecision()
	m := l.findMonitor(decision.GetProfileDigest())
	if m == nil || m.isSuspended || entry.GetIndex() < m.firstIndex || decision.GetVotes() == nil {
		return
	}
	endorsers, err := validatorset.Decode(decision.GetVotes().GetEndorsedBy(), len(l.validators))
	if err != nil || !m.test.ObserveCase(endorsers) {
		return
	}
	next, err := l.GetGovernance().Suspend(m.domain.Name, l.frontier.End())
	if err != nil {
		panic(fmt.Sprintf("suspend domain %q for drift at height %d: %v", m.domain.Name, l.header.GetHeight(), err))
	}
	suspension := &pb.Suspension{Sequence: l.log.Sequence, Domain: m.domain.Name, Drift: m.test.GetEvidence()}
	action := &pb.Action{Version: Version, Body: &pb.Action_Suspension{Suspension: suspension}}
	l.appendEntry(&pb.Entry{Governance: &pb.Governance{Action: action}, Configuration: l.log.Reference}, signing.HashAction(action), signing.HashActionKey(action))
	l.enterState(next)
}

func (l *Ledger) buildMonitorStates() []*pb.DriftMonitorState {
	var states []*pb.DriftMonitorState
	for _, m := range l.monitors {
		states = append(states, &pb.DriftMonitorState{
			ProfileDigest: m.domain.Rule.Digest[:], FirstIndex: m.firstIndex, Suspended: m.isSuspended, Test: m.test.BuildState(),
		})
	}
	return states
}

// restoreMonitors also accepts the states from the end of the previous epoch, whose last entry may have reset some.
func (l *Ledger) restoreMonitors(states []*pb.DriftMonitorState) error {
	l.monitors = nil
	l.updateMonitors()
	for _, state := range states {
		if m := l.findMonitor(state.GetProfileDigest()); m != nil {
			m.firstIndex, m.isSuspended = state.GetFirstIndex(), state.GetSuspended()
			if err := m.test.RestoreState(state.GetTest()); err != nil {
				return fmt.Errorf("domain %q: %w", m.domain.Name, err)
			}
		}
	}
	l.updateMonitors()
	return nil
}
