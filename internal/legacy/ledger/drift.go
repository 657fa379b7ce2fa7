package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// monitor is the drift test of one profile of the configuration in force.
type monitor struct {
	domain *genesis.Domain
	test   *drift.Test
	// deviation also takes refusals, which a slow lineage misses, and which would erase its score in harmfulDeviation.
	deviation, harmfulDeviation *drift.DeviationTest
	exclusion                   *drift.ExclusionTest
	// excluded is the union of exclusion.FindExcluded and excludedByPending, the latest result of findExcludedByPending.
	excluded, excludedByPending validatorset.Set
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
			m = &monitor{domain: source, test: drift.NewTest(source.Rule), deviation: drift.NewDeviationTest(source.Rule), firstIndex: l.frontier.End()}
			m.exclusion, m.harmfulDeviation = drift.NewExclusionTest(source.Rule, len(l.log.Validators)), drift.NewDeviationTest(source.Rule)
		}
		m.isSuspended = isSuspended
		monitors = append(monitors, m)
	}
	l.monitors = monitors
}

func (l *Ledger) getDriftEvidence(m *monitor) *pb.DriftEvidence {
	evidence := m.test.GetEvidence()
	if l.getRules().TestsEveryLineage {
		evidence.Lineage = m.test.FindLeadingLineage()
	}
	return evidence
}

func (l *Ledger) updateDeviation(test *drift.DeviationTest, endorsers, dissenters validatorset.Set) {
	if l.getRules().TestsEveryLineage {
		test.ObserveCase(endorsers, dissenters)
	} else {
		test.ObserveVersion4Case(endorsers, dissenters)
	}
}

// observeRefusal takes a refused proposal as harmful, so that a lineage that flips is reported without any canary.
// Clients choose these cases, so they suspend nothing. A repeated change is no independent case.
func (l *Ledger) observeRefusal(p *proposal) {
	if m := l.findMonitor(p.domain.Rule.Digest[:]); m != nil && !p.isCanary && l.cooldown.getCount(p.changeID) == 0 {
		dissenters := p.votes.getDissenters()
		if l.getRules().ObservesAbsentJudges { // Skipping an absent lineage would count only the errors of one that endorses faster than it rejects.
			dissenters = validatorset.NewRange(len(l.validators)).Subtract(p.votes.endorsedBy)
		}
		l.updateDeviation(m.deviation, p.votes.endorsedBy, dissenters)
	}
}

// observeHarmful adds an entry that is known to be harmful to its profile's test, and suspends the domain if that fails.
func (l *Ledger) observeHarmful(entry *pb.Entry) {
	decision := entry.GetDecision()
	m := l.findMonitor(decision.GetProfileDigest())
	if m == nil || m.isSuspended || entry.GetIndex() < m.firstIndex || decision.GetVotes() == nil {
		return
	}
	bitmaps := &bitmapDecoder{validatorCount: len(l.validators)}
	endorsers, dissenters := bitmaps.decodeSet(decision.GetVotes().GetEndorsedBy()), bitmaps.decodeSet(decision.GetVotes().GetRejectedBy())
	for _, row := range decision.GetVotes().GetAbstentions() {
		if !isAwaitingJudge(row.GetReason()) {
			dissenters = dissenters.Union(bitmaps.decodeSet(row.GetValidators()))
		}
	}
	if bitmaps.err != nil {
		return
	}
	if decision.GetOutcome() != pb.Outcome_OUTCOME_REFUSED { // observeRefusal has counted it.
		l.updateDeviation(m.deviation, endorsers, dissenters)
		if l.getRules().ObservesAbsentJudges {
			l.updateDeviation(m.harmfulDeviation, endorsers, dissenters)
		}
	}
	if decision.GetOutcome() == pb.Outcome_OUTCOME_CANARY || !l.getRules().ExcludesOnlyByCanaries {
		l.updateExclusions(m, endorsers, dissenters)
	}
	if l.getRules().ObservesAbsentJudges {
		m.test.AddFallbackTail()
	}
	if !m.test.ObserveCase(endorsers) {
		return
	}
	next, err := l.GetGovernance().Suspend(m.domain.Name, l.frontier.End())
	if err != nil {
		panic(fmt.Sprintf("suspend domain %q for drift at height %d: %v", m.domain.Name, l.header.GetHeight(), err))
	}
	suspension := &pb.Suspension{Sequence: l.log.Sequence, Domain: m.domain.Name, Drift: l.getDriftEvidence(m)}
	l.appendUnsignedAction(&pb.Action{Body: &pb.Action_Suspension{Suspension: suspension}})
	l.enterState(next)
}

func (l *Ledger) buildMonitorStates() []*pb.DriftMonitorState {
	var states []*pb.DriftMonitorState
	for _, m := range l.monitors {
		states = append(states, &pb.DriftMonitorState{
			ProfileDigest: m.domain.Rule.Digest[:], FirstIndex: m.firstIndex, Suspended: m.isSuspended, Test: m.test.BuildState(),
			DeviationScores: m.deviation.Scores.BuildState(), ValidatorScores: slices.Clone(m.exclusion.Scores),
			HarmfulDeviationScores: m.harmfulDeviation.Scores.BuildState(), ExcludedByPending: m.excludedByPending.Encode(),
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
			m.deviation.Scores = drift.RestoreScores(state.GetDeviationScores())
			m.harmfulDeviation.Scores = drift.RestoreScores(state.GetHarmfulDeviationScores())
			copy(m.exclusion.Scores, state.GetValidatorScores())
			excludedByPending, err := validatorset.Decode(state.GetExcludedByPending(), validatorset.MaxValidators)
			m.excludedByPending = excludedByPending.Intersect(validatorset.NewRange(len(m.exclusion.Scores)))
			m.excluded = m.exclusion.FindExcluded().Union(m.excludedByPending)
			if err := cmp.Or(err, m.test.RestoreState(state.GetTest())); err != nil {
				return fmt.Errorf("domain %q: %w", m.domain.Name, err)
			}
		}
	}
	l.updateMonitors()
	return nil
}
