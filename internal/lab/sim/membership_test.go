package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// createGrowingCluster also creates spareCount nodes that have only genesis and are in no committee yet.
func (s *simulation) createGrowingCluster(members committee, spareCount int) (spares []*node) {
	s.changesMembership = true
	s.createCluster(members)
	for range spareCount {
		s.nodesByValidator = append(s.nodesByValidator, nil)
		spares = append(spares, s.addNode(len(s.nodesByValidator)-1))
	}
	return spares
}

func (s *simulation) startGrowingCluster(members committee, spareCount int) (spares []*node) {
	spares = s.createGrowingCluster(members, spareCount)
	s.startNodes()
	s.checkCommitResumes()
	return spares
}

// changeMembership gives each of the entering nodes, joining or not, a new key.
func (o *operator) changeMembership(entering, departing []*node) {
	var members []*pb.Member
	for _, n := range entering {
		members = append(members, o.fixture.NewMember(n.validator, genesistest.DeriveKey(fmt.Sprint(n, o.state.Log.GetEpoch()))))
	}
	var names []string
	for _, n := range departing {
		names = append(names, fmt.Sprint("validator-", n.validator))
	}
	change := require.Value(governance.EditMembership(o.state.Log, members, names))
	o.tracef("membership change: %v enter, %v depart", entering, departing)
	o.submitChange(require.Value(o.state.DraftChange("simulation", genesistest.ListMembershipOperations(o.state.Log, change)...)))
}

func (s *simulation) runUntilChanged() {
	s.runUntil(s.getSettlingTimeout(), pollInterval, func() error {
		if s.operator.pending != nil {
			return errors.New("the membership change is not in the log")
		}
		return nil
	})
	s.checkCommitResumes()
}

// runUntilHandedOver waits for a change, and then until its committee holds all shards.
func (s *simulation) runUntilHandedOver() {
	s.runUntilChanged()
	s.checkHistoryIsComplete()
}

// retire ends a node for good.
func (n *node) retire() {
	n.eraseDisk()
	n.staysDown = true
}

func (s *simulation) runUntilEpochEnds(n *node) {
	s.runUntil(commitDeadline, time.Millisecond, func() error {
		if !n.process.replica.GetStatus().GetEpochEnding() {
			return errors.New("the membership change is not ordered")
		}
		return nil
	})
}

func TestFirstEntryVerifiesAfterEveryValidatorIsReplaced(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4}, 4)
		s.startSteadyLoad(300 * time.Millisecond)
		for index, spare := range spares {
			s.submitPending(2, requestOptions{ingress: s.nodes[index]})
			s.operator.changeMembership([]*node{spare}, s.nodes[index:index+1])
			s.runUntilHandedOver()
			s.nodes[index].retire()
		}
		first := s.requests[0]
		first.receipt = nil
		requireNoError(s.checker.checkReceipt(spares[0].process, first, 0))
		if _, err := verify.New(s.log).VerifyCertificate(first.receipt); err == nil {
			s.failf("a receipt of epoch 5 verifies from genesis without the proofs of the epochs")
		}
		first.receipt.Epochs = spares[0].process.epoch.ListEpochProofs()
		require.Value(verify.New(s.log).VerifyCertificate(first.receipt))
	})
}

func TestCommitteeGrowsShrinksAndRotatesAllKeys(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4}, 3)
		s.startSteadyLoad(300 * time.Millisecond)
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.operator.changeMembership(s.nodes, nil)
		s.runUntilChanged()
		for _, departing := range [][]*node{s.nodes[:2], s.nodes[2:3]} { // The last validators move to the vacant indexes.
			s.operator.changeMembership(nil, departing)
			s.runUntilHandedOver()
			applyFault(departing, (*node).retire, nil)
		}
		s.nodes[3].eraseDisk()
		s.nodes[3].start()
	})
}

func TestValidatorThatMissedSeveralEpochsCatchesUp(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 7}, 2)
		s.nodes[6].cutPower()
		for index, spare := range spares {
			s.operator.changeMembership([]*node{spare}, s.nodes[index:index+1])
			s.runUntilChanged()
		}
		s.operator.changeMembership(nil, s.nodes[2:3]) // This changes the index of the absent validator.
		s.runUntilChanged()
	})
}

func TestDeadValidatorIsReplacedWithoutItsShards(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 7}, 1)
		s.checkHistoryIsComplete()
		s.nodes[2].retire()
		s.operator.changeMembership(spares, s.nodes[2:3])
		s.runUntilHandedOver()
	})
}

// The departing leader collects the votes on the last checkpoint, and nobody hears from it afterwards.
func TestChangeCompletesIfOnlyTheDepartingLeaderHasTheProof(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 7}, 1)
		leader := s.getLeader(s.getTerm())
		s.submitPending(3, requestOptions{})
		s.operator.changeMembership(spares, []*node{leader})
		s.runUntil(commitDeadline, 50*time.Microsecond, func() error {
			if leader.process.replica.GetView().Certificate.GetHeader().GetCheckpoint().GetEpochEnd() == nil {
				return errors.New("the leader has no certificate of the last checkpoint")
			}
			return nil
		})
		s.partition([]*node{leader})
		for _, n := range s.listOthers([]*node{leader, spares[0]}) {
			if n.process.replica.GetView().Certificate.GetHeader().GetCheckpoint().GetEpochEnd() != nil {
				s.failf("%v also has the certificate", n)
			}
		}
		s.runUntilHandedOver()
	})
}

func TestChangeSurvivesPowerLossOfAllAtAnyMoment(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 40 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				spares := s.startGrowingCluster(committee{validatorCount: 4}, 1)
				s.operator.changeMembership(spares, s.nodes[:1])
				s.runUntilEpochEnds(s.nodes[1])
				s.runFor(delay + s.drawDuration(0, 40*time.Millisecond))
				applyFault(s.nodes, (*node).cutPower, (*node).start)()
				s.runUntilChanged()
			})
		})
	}
}

// Deadlines stop while the threshold is out of reach, so only the limit on the drain lets the change proceed.
func TestChangeEscalatesProposalsThatCannotBeDecided(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 7}, 2)
		s.allowsUndrained = true
		for _, n := range s.nodes[:2] {
			n.judgeLatency = time.Minute
		}
		stuck, waiting := s.submit(requestOptions{ingress: s.nodes[3], isDetached: true}), s.submit(requestOptions{ingress: s.nodes[3]})
		s.runFor(500 * time.Millisecond)
		applyFault(s.nodes[:2], (*node).retire, nil)
		s.operator.changeMembership(spares, s.nodes[:2])
		s.runUntilHandedOver()
		s.runUntilAnswered()
		stuck.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
		waiting.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
	})
}

// runRandomMembershipFaults makes random changes, each under random faults that stay within the budget of both
// committees. As an operator must, it lets each handover finish before the next change.
func runRandomMembershipFaults(s *simulation) {
	members := drawElement(s, []committee{{validatorCount: 4}, {validatorCount: 5}, {validatorCount: 7}, {validatorCount: 7, byzantineCount: 1}})
	spares := s.createGrowingCluster(members, 3)
	s.network.baseLatency = drawElement(s, []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 20 * time.Millisecond})
	s.allowsUndrained = true
	injector := faultInjector{simulation: s, byzantine: drawSubset(s, s.nodes[:members.validatorCount], members.byzantineCount)}
	for _, n := range injector.byzantine {
		n.setBehaviors(s.drawBehaviors()...)
	}
	s.startNodes()
	for _, spare := range spares[:1+s.random.IntN(len(spares))] {
		for _, n := range injector.expendable {
			if n.clockOffset != 0 { // This change may give the budget of wrong clocks to another node.
				n.clockOffset = 0
				s.runFor(2 * time.Second)
			}
		}
		current := s.listHonestNodes()
		entering, departing := []*node{spare}, drawSubset(s, current, 1)
		switch draw := s.random.IntN(4); {
		case draw == 0:
			departing = nil
		case draw == 1:
			entering, departing = drawSubset(s, current, 1+s.random.IntN(len(current))), nil
		case draw == 2 && len(current) > max(4, 6*members.byzantineCount):
			entering = nil
		}
		if injector.expendable = nil; len(departing) == 0 && members.byzantineCount == 0 {
			injector.expendable = drawSubset(s, current, 1)
		}
		const duration = 3 * time.Second
		s.startLoad(3+s.random.IntN(8), duration)
		s.runAfter(s.drawDuration(0, duration/2), func() { s.operator.changeMembership(entering, departing) })
		kinds := injector.listKinds()
		for range s.random.IntN(8) {
			s.runAfter(s.drawDuration(0, duration), func() {
				s.runAfter(s.drawDuration(0, duration/2), s.trackFault(drawElement(s, kinds)()))
			})
		}
		s.runFor(duration)
		s.heal()
		s.runUntilHandedOver()
		applyFault(slices.DeleteFunc(departing, func(*node) bool { return s.drawChance(0.5) }), (*node).retire, nil)
	}
}

func TestMembershipSeeds(t *testing.T) { runSeeds(t, runRandomMembershipFaults, max(*seedCount/4, 1)) }

// The first entries are only in sealed segments when their validators leave, move and lose their object stores.
func TestArchiveSurvivesTheReplacementOfEveryValidator(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 5)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.listHonestNodes())
		s.operator.changeMembership(spares[4:], nil)
		s.runUntilHandedOver()
		for index, entering := range [][]*node{spares[:1], nil, spares[1:2], spares[2:3]} {
			s.operator.changeMembership(entering, s.nodes[index:index+1])
			s.runUntilHandedOver()
			s.nodes[index].retire()
			s.nodes[index].eraseBucket()
		}
		stopLoad()
		for _, n := range []*node{spares[0], spares[4]} {
			n.eraseDisk()
			n.eraseBucket()
			n.start()
			n.runUntilRepaired()
		}
	})
}

// Only the departed validator can deliver shards, and one shard is too few for a rebuild.
func TestSuccessorCopiesTheShardsOfItsPredecessor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		successor := s.startGrowingCluster(committee{validatorCount: 4}, 1)[0]
		s.checkHistoryIsComplete()
		s.trackFault(applyFault(s.nodes[1:4], func(n *node) { n.dropsPullRequests = true }, func(n *node) { n.dropsPullRequests = false }))
		s.operator.changeMembership([]*node{successor}, s.nodes[:1])
		s.runUntilChanged()
		encoding := s.checker.entries[0].Entry.GetDecision().GetEncoding()
		s.runUntil(repairTimeout, pollInterval, func() error {
			if successor.process == nil || !successor.process.hasShard(successor.process.store, 1, encoding) {
				return errors.New("the successor lacks the shard of entry 0")
			}
			return nil
		})
	})
}
