package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSilentValidatorDoesNotBlockReinstalledValidators(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{7, 16} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: validatorCount, byzantineCount: 1})
				s.checkHistoryIsComplete()
				s.nodes[validatorCount-1].kill()
				for _, n := range s.nodes[:s.log.Committee.GetFaultTolerance()] {
					n.reinstallHost(vfs.NewCrashableMem())
				}
				s.runUntil(commitDeadline, pollInterval, s.nodes[0].process.replica.GetIngress().CheckCapacity)
			})
		})
	}
}

// The four founders are cut off after a growth to 13 validators. One has missed the growth, and three are reinstalled.
// A false witness gives them the files and messages of a run without the growth, in which they must continue.
func TestEndedEpochContinuesOnlyWithMoreThanFFalseWitnesses(t *testing.T) {
	t.Parallel()
	for falseWitnessCount := range 2 {
		t.Run(fmt.Sprint(falseWitnessCount), func(t *testing.T) {
			hasProposed := false
			runWithoutHeal(t, func(s *simulation) {
				spares := s.createGrowingCluster(committee{validatorCount: 4}, 9)
				s.startUntilCommit()
				founders := s.nodes[:4]
				founders[3].kill()
				for _, entering := range [][]*node{spares[:3], spares[3:]} {
					s.operator.changeMembership(entering, nil)
					s.runUntilChanged()
					s.runFor(5 * time.Second)
				}
				s.partition(founders)
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					isSecondHistory := message.GetConsensus().GetProposal().GetBlock().GetHeader().GetEpoch() == 1
					hasProposed = hasProposed || isSecondHistory
					return isSecondHistory // The checker would end the run at its certificate.
				}
				for _, n := range founders[:3] {
					n.reinstallHost(vfs.NewCrashableMem())
					n.kill()
				}
				applyFault(founders[:falseWitnessCount], (*node).formatSafetyFile, nil)
				for _, n := range founders {
					n.isByzantine = true // The checker would end the run at the first vote.
					n.start()
				}
				if s.runFor(15 * time.Second); hasProposed != (falseWitnessCount > 0) {
					s.failf("a founder has proposed a block in epoch 1 after its end: %t, expected %t", hasProposed, !hasProposed)
				}
			})
		})
	}
}

// Two of six founders, more than t, keep running in epoch 1. Two others are restored from backups and reach only those.
func TestCorruptSafetyFilesDoNotContinueAnEndedEpoch(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 6}, 1)
		s.startUntilCommit()
		restored, disks := s.nodes[2:4], map[*node]*vfs.MemFS{}
		for _, n := range restored {
			disks[n] = n.disk.cloneDurableState()
		}
		healPartition := s.partition(s.nodes[4:6])
		s.operator.changeMembership(spares, nil)
		s.runUntil(s.getSettlingTimeout(), pollInterval, func() error {
			if p := s.nodes[0].process; p == nil || p.epoch.GetEpoch() != 2 {
				return errors.New("node 0 has not entered epoch 2")
			}
			return nil
		})
		applyFault(restored, (*node).kill, nil)
		healPartition()
		s.partition(s.nodes[2:6])
		s.forbidProposals(1)
		for _, n := range restored {
			n.replaceDisk(disks[n])
			n.eraseBucket()
			n.corruptSafetyFile()
			n.start()
		}
		s.runFor(30 * time.Second)
	})
}

// With t stopped validators, those may be the only honest signers of a later block or of the epoch's end. With one fewer, they cannot.
func TestValidatorWithoutSafetyFileWaitsOnlyWhileTOthersAreStopped(t *testing.T) {
	t.Parallel()
	for _, members := range []committee{{validatorCount: 4}, {validatorCount: 4, byzantineCount: 1}, {validatorCount: 7, byzantineCount: 1}} {
		for name, loseFile := range map[string]func(*node){
			"reinstalled": func(n *node) { n.reinstallHost(vfs.NewCrashableMem()) },
			"corrupt":     (*node).corruptSafetyFile,
			"corrupt, and all restart": func(n *node) {
				applyFault(n.nodes, (*node).kill, nil)
				n.corruptSafetyFile()
			},
		} {
			t.Run(fmt.Sprintf("N=%d,f=%d,%s", members.validatorCount, members.byzantineCount, name), func(t *testing.T) {
				runScenario(t, func(s *simulation) {
					s.startCluster(members)
					s.checkHistoryIsComplete()
					damaged, quorumSize := s.nodes[0], s.log.Committee.GetQuorumSize()
					applyFault(s.nodes[quorumSize:], (*node).kill, nil)
					loseFile(damaged)
					applyFault(s.nodes[:quorumSize], (*node).start, nil)
					s.runFor(commitDeadline)
					require.ErrorIs(t, damaged.process.replica.GetIngress().CheckCapacity(), consensus.ErrNoSafetyFile)
					s.nodes[quorumSize].start()
					s.runUntil(commitDeadline, pollInterval, damaged.process.replica.GetIngress().CheckCapacity)
				})
			})
		}
	}
}

func TestDamagedSectorsDoNotBlockARestartedQuorum(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, byzantineCount: 1})
		s.checkCommitResumes()
		applyFault(s.nodes, (*node).kill, nil)
		applyFault(s.nodes[:3], func(n *node) { n.damageSafetyFile(1) }, (*node).start)()
		s.checkCommitResumes()
	})
}

// Node 3 has missed an entry, and only node 2 still has a safety file that covers it.
func TestCorruptSafetyFileIsNoWitnessForAReinstalledValidator(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		s.startUntilCommit()
		backups := map[*node]*vfs.MemFS{}
		s.runFor(time.Second)
		s.nodes[3].kill()
		for _, n := range s.nodes[:3] {
			backups[n] = n.disk.cloneDurableState()
		}
		s.submit(requestOptions{ingress: s.nodes[0]})
		s.runUntilAnswered()
		applyFault(s.nodes[:3], (*node).kill, nil)
		s.runFor(time.Second)
		s.forbidProposals(1)
		s.nodes[0].replaceDisk(backups[s.nodes[0]])
		s.nodes[0].eraseBucket()
		s.nodes[0].corruptSafetyFile()
		s.nodes[1].reinstallHost(backups[s.nodes[1]])
		s.nodes[2].replaceDisk(backups[s.nodes[2]])
		for _, n := range s.listOthers(s.nodes[1:2]) {
			n.start()
		}
		s.runFor(5 * time.Second)
	})
}

func TestNewMembersRecoverWhileAFounderIsAbsent(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 4}, 2)
		s.startUntilCommit()
		s.nodes[3].kill()
		s.operator.changeMembership(spares, nil)
		s.runUntilChanged()
		s.runFor(commitDeadline)
		for _, n := range spares {
			require.NoError(t, n.process.replica.GetIngress().CheckCapacity())
		}
	})
}
