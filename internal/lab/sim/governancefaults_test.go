package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestGovernanceSeeds(t *testing.T) { runSeeds(t, runGovernanceFaults, max(*seedCount/10, 1)) }

// runGovernanceFaults submits a redaction, a quarantine and its release, a waiver and a growth of the committee in a random
// order, each during random faults. Retention deletes history meanwhile, and one clock is wrong throughout.
func runGovernanceFaults(s *simulation) {
	const retention = 30 * time.Second
	members := committee{validatorCount: 10, byzantineCount: s.random.IntN(2), retention: retention}
	spares := s.createGrowingCluster(members, 1)
	s.allowsUndrained = true
	faulty := drawSubset(s, s.nodes[:members.validatorCount], members.byzantineCount+1)
	f := faultInjector{simulation: s, byzantine: faulty[1:], expendable: faulty[:1]}
	for _, n := range f.byzantine {
		n.setBehaviors(s.drawBehaviors()...)
	}
	s.startNodes()
	f.jumpClock()
	s.checkCommitResumes()
	steps := []func(){f.redactDuringFaults, f.quarantineDuringFaults, f.waiveDuringFaults, func() {
		f.submitDuringFaults(func() { s.operator.changeMembership(spares, nil) })
		s.checkHistoryIsComplete()
	}}
	for _, index := range s.random.Perm(len(steps)) {
		steps[index]()
	}
	s.runUntil(4*retention, time.Second, func() error {
		for _, n := range s.listHonestNodes() {
			if n.process == nil || n.getArchiveStatus().GetFirstRetainedIndex() == 0 {
				return fmt.Errorf("%v has deleted no expired entry", n)
			}
		}
		return nil
	})
	if !slices.ContainsFunc(s.checker.entries, hasDifferentLocations) {
		s.failf("in no commit do the judges cite different locations for one obligation")
	}
}

func hasDifferentLocations(decision *verify.Decision) bool {
	locations := map[uint32]string{}
	for _, row := range decision.Entry.GetDecision().GetVotes().GetCitations() {
		citation := row.GetCitation()
		if other, isCited := locations[citation.GetObligation()]; isCited && other != citation.GetLocation() {
			return decision.Outcome == pb.Outcome_OUTCOME_COMMITTED && decision.Rejecters.IsEmpty()
		}
		locations[citation.GetObligation()] = citation.GetLocation()
	}
	return false
}

// submitDuringFaults calls submit during random faults. It returns after the heal, once the log has the action and a new commit.
func (f faultInjector) submitDuringFaults(submit func()) {
	const duration = 4 * time.Second
	f.startSteadyLoad(200 * time.Millisecond)
	kinds := append(f.listKinds(), f.failBuckets)
	for range 1 + f.random.IntN(6) {
		f.runAfter(f.drawDuration(0, duration), func() {
			f.runAfter(f.drawDuration(0, duration/2), f.trackFault(drawElement(f.simulation, kinds)()))
		})
	}
	f.runAfter(f.drawDuration(0, duration*3/4), submit)
	f.runFor(duration)
	f.heal()
	f.runUntilChanged()
}

// requireCommit returns a new valid request once it has committed.
func (s *simulation) requireCommit() *request {
	r := s.submit(requestOptions{hedgeDelay: 500 * time.Millisecond})
	r.waitForOutcome(commitDeadline)
	r.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, 0)
	return r
}

func (f faultInjector) redactDuringFaults() {
	leaked := &leakedBundle{request: f.requireCommit()}
	f.submitDuringFaults(leaked.submitRedaction)
	f.checkHistoryIsComplete()
	pendingCount := 0
	for _, n := range f.listHonestNodes() {
		pendingCount++
		n.getRunning().replica.RetrieveBundle(leaked.receipt.GetEntry(), func(_ *bundle.Bundle, err error) {
			if pendingCount--; err == nil {
				f.failf("%v restores the redacted bundle of %v", n, leaked.request)
			}
		})
	}
	f.runUntil(repairTimeout, pollInterval, func() error {
		if pendingCount > 0 {
			return fmt.Errorf("%d retrievals of the redacted bundle have not ended", pendingCount)
		}
		return nil
	})
}

func (f faultInjector) quarantineDuringFaults() {
	index := f.random.IntN(len(f.operator.state.Log.Validators))
	name := f.operator.state.Log.Validators[index].GetName()
	for _, operation := range []*pb.Operation{{Body: &pb.Operation_Quarantine{Quarantine: name}}, {Body: &pb.Operation_Release{Release: name}}} {
		isQuarantined, configuration := operation.GetQuarantine() != "", proto.CloneOf(f.operator.state.Log.Configuration)
		configuration.Validators[index].Quarantined = isQuarantined
		operations := append([]*pb.Operation{operation}, genesistest.ListProfileOperations(configuration)...)
		draft := require.Value(f.operator.state.DraftChange("simulation", operations...))
		f.submitDuringFaults(func() { f.operator.submitChange(draft) })
		if decision := require.Value(f.checker.verifier.VerifyCertificate(f.requireCommit().receipt)); isQuarantined && decision.Rule.SumWeight(validatorset.New(index)) > 0 {
			f.failf("entry %d gives weight to the quarantined %s", decision.Index, name)
		}
	}
}

// waiveDuringFaults stops the waived lineage after the faults, and requires a commit without it.
func (f faultInjector) waiveDuringFaults() {
	waiver := &pb.Waiver{Lineage: drawElement(f.simulation, f.log.Validators).GetLineage(), ExpiresAtMs: startTimeMs + (f.now + 3*time.Minute).Milliseconds()}
	draft := require.Value(f.operator.state.DraftWaiver("simulation", waiver))
	f.submitDuringFaults(func() { f.operator.submitChange(draft) })
	var members []*node
	for _, validator := range f.operator.state.Log.Validators {
		if validator.GetLineage() == waiver.GetLineage() {
			members = append(members, f.nodes[getMemberNumber(validator)])
		}
	}
	f.checkHistoryIsComplete()
	defer applyFault(members, (*node).kill, (*node).start)()
	f.requireCommit()
}
