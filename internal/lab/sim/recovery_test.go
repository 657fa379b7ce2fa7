package sim

import (
	"sync"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// startSteadyLoad submits a valid change per interval until the returned function or heal is called.
func (s *simulation) startSteadyLoad(interval time.Duration) (stop func()) {
	isStopped := false
	var submitNext func()
	submitNext = func() {
		if !isStopped {
			s.submit(requestOptions{})
			s.runAfter(interval, submitNext)
		}
	}
	submitNext()
	return s.trackFault(func() { isStopped = true })
}

// runUntilRepaired waits for the node's own report that it is ready and has all history. It reads nothing from its store.
func (n *node) runUntilRepaired() {
	n.runUntil(repairTimeout, pollInterval, n.findStatusError)
}

// TestCatchUpUnderLoad requires that a node regains all history while commits continue.
func TestCatchUpUnderLoad(t *testing.T) {
	t.Parallel()
	for name, loseData := range map[string]func(*node){
		"empty disk": func(n *node) {
			n.runFor(2 * time.Second)
			n.eraseDisk()
		},
		"old disk": func(n *node) {
			backup := n.disk.cloneDurableState()
			n.runFor(2 * time.Second)
			n.replaceDisk(backup)
		},
		"long outage": func(n *node) {
			n.cutPower()
			n.runFor(4 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				s.startSteadyLoad(20 * time.Millisecond)
				target := s.getLeader(s.getTerm())
				loseData(target)
				missedCount := len(s.checker.entries)
				target.blockDelay = 100 * time.Millisecond
				target.start()
				target.runUntilRepaired()
				for _, decision := range s.checker.entries[:missedCount] {
					isSealed := decision.Index < target.getArchiveStatus().GetSealedLogSize()
					if !isSealed && !target.process.hasShard(target.process.store, target.process.epoch.GetEpoch(), decision.Entry.GetDecision().GetEncoding()) {
						s.failf("%v reports a complete history without the shard of entry %d", target, decision.Index)
					}
				}
			})
		})
	}
}

func TestIsolatedValidatorServesNothingAfterARestart(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.startSteadyLoad(100 * time.Millisecond)
		for _, target := range s.nodes {
			s.runFor(time.Second)
			target.kill()
			s.runFor(time.Second)
			heal := s.partition([]*node{target})
			target.start()
			if s.runFor(time.Second); target.process.replica.GetView() != nil {
				s.failf("%v answers before it has caught up", target)
			}
			heal()
		}
	})
}

// TestReplacingEveryDiskInTurn loses every original copy of the log and of the evidence, t at a time.
func TestReplacingEveryDiskInTurn(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		s.startSteadyLoad(200 * time.Millisecond)
		for first := 0; first < len(s.nodes); first += 2 {
			s.runFor(time.Second)
			replaced := s.nodes[first:min(first+2, len(s.nodes))]
			applyFault(replaced, (*node).eraseDisk, (*node).start)()
			for _, n := range replaced {
				n.runUntilRepaired()
			}
		}
	})
}

// TestRestoredLeaderDoesNotProposeTwice restarts the leader from a recent backup while it cannot hear its peers,
// and gives it other content to propose.
func TestRestoredLeaderDoesNotProposeTwice(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.startSteadyLoad(50 * time.Millisecond)
		for range 8 {
			leader := s.getLeader(s.getTerm())
			backup := leader.disk.cloneDurableState()
			s.runFor(s.drawDuration(0, 100*time.Millisecond))
			unblock := s.blockLinks(s.nodes, []*node{leader})
			leader.replaceDisk(backup)
			leader.start()
			s.runFor(100 * time.Millisecond)
			unblock()
			s.checkCommitResumes()
		}
	})
}

// A leader broadcasts a proposal before its own sync. After a power loss in between, neither disk has a record of that view.
func TestLeaderThatLostPowerAtItsProposalDoesNotProposeTwice(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.startSteadyLoad(50 * time.Millisecond)
		term := s.getTerm()
		leader := s.getLeader(term)
		firstProcess := leader.process
		restart := sync.OnceFunc(func() {
			data, safetyFile := leader.disk.cloneDurableState(), leader.safetyDisk.cloneDurableState()
			s.runAfter(0, func() {
				leader.replaceDisk(data)
				leader.replaceSafetyDisk(safetyFile)
				leader.start()
			})
		})
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if message.GetConsensus().GetProposal() != nil {
				restart()
			}
			return message.GetConsensus().GetComplaint() != nil // The term outlasts the leader's recovery.
		}
		s.runFor(3 * time.Second)
		if status := leader.process.replica.GetConsensusStatus(); leader.process == firstProcess || !status.IsRecovered || status.Term != term {
			s.failf("%v has the status %+v, expected a restart and a recovery in term %d", leader, status, term)
		}
		s.network.dropsMessage = nil
	})
}

// startWithCorruptNode decides a few proposals, and then damages random files and every log segment of the returned node.
func (s *simulation) startWithCorruptNode() *node {
	s.startCluster(committee{validatorCount: 4})
	stopLoad := s.startSteadyLoad(50 * time.Millisecond)
	s.runFor(time.Second)
	stopLoad()
	s.runUntilAnswered()
	target := s.nodes[0]
	for range 10 {
		target.corruptFile()
	}
	for _, name := range listFiles(target.disk.files, dataDirectory+"/log") {
		for range 20 {
			target.invertBits(name, 1)
		}
	}
	return target
}

func TestCorruptRecordsAreNeverServed(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startWithCorruptNode()
		s.checkHistoryIsComplete()
	})
}

// TestScrubRepairsWithoutAReader reads entries and shards only after the scrub has had time for a cycle.
func TestScrubRepairsWithoutAReader(t *testing.T) {
	runScenario(t, func(s *simulation) {
		target := s.startWithCorruptNode()
		height := uint64(len(s.checker.finalizedIDs))
		s.runFor(time.Minute)
		if err := target.findMissingHistory(len(s.checker.entries), height); err != nil {
			s.failf("%v has not repaired itself: %v", target, err)
		}
	})
}

func TestFullDisksAcknowledgeNothing(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.trackFault(applyFault(s.nodes, (*node).fillDisk, (*node).repairDisk))
		r := s.submit(requestOptions{})
		s.runFor(time.Minute)
		if r.isStored || r.receipt != nil {
			s.failf("%v was acknowledged although all disks are full", r)
		}
		for _, n := range s.nodes {
			if n.process != nil {
				s.failf("%v runs on a full disk", n)
			}
		}
	})
}

// TestPowerLossAtEachWrite cuts the power of the whole cluster at each of the first writes of one node,
// which include those of a snapshot. Requests are pending each time.
func TestPowerLossAtEachWrite(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		for writeCount := range 80 {
			target := s.nodes[writeCount%len(s.nodes)]
			s.submit(requestOptions{})
			target.disk.writesUntilCrash, target.disk.crash = writeCount, func() {
				s.runAfter(0, applyFault(s.nodes, (*node).cutPower, (*node).start))
			}
			for target.disk.crash != nil {
				s.runFor(10 * time.Millisecond)
			}
			s.runUntilAnswered()
		}
	})
}

// TestExecutionDuringSnapshotInstallation makes saving a peer's snapshot slow, so that the old ledger meanwhile
// executes fetched blocks and takes a snapshot of its own, at a height that the store has already skipped.
func TestExecutionDuringSnapshotInstallation(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		stopLoad := s.startSteadyLoad(40 * time.Millisecond)
		s.runFor(3 * time.Second)
		stopLoad()
		target := s.nodes[0] // It saves each snapshot without a delay.
		target.diskLatency = 20 * time.Millisecond
		// The race needs a delay within about a millisecond, which the first step alone misses on some seeds.
		for _, step := range []time.Duration{2 * time.Millisecond, 500 * time.Microsecond} {
			for target.blockDelay = 0; target.blockDelay < 60*time.Millisecond; target.blockDelay += step {
				target.eraseDisk()
				target.start()
				s.runFor(300 * time.Millisecond)
			}
		}
	})
}
