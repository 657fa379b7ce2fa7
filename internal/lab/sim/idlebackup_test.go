package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// No restore drops a certified block, even an empty one. So these tests run with the checker, which fails at a view that is signed twice.

// replaceIdleLeaders ends five terms without an entry.
func (s *simulation) replaceIdleLeaders() {
	for range 5 {
		s.runAfter(3*time.Second, s.partition([]*node{s.getLeader(s.getTerm())}))
		s.runFor(10 * time.Second)
	}
}

// checkOnlyHolderContinuesLog requires that nothing is proposed until holder starts, and that all running nodes are then ready.
func (s *simulation) checkOnlyHolderContinuesLog(holder *node) {
	s.forbidProposals(1)
	s.runFor(20 * time.Second)
	s.network.dropsMessage = nil
	holder.start()
	s.checkCommitResumes()
	for _, n := range s.nodes {
		s.runUntil(commitDeadline, pollInterval, n.process.replica.GetIngress().CheckCapacity)
	}
}

func TestIdleBackupsWaitForTheValidatorWithTheEmptyBlocks(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(3 * time.Second)
		backups := cloneDisks(s.nodes)
		s.replaceIdleLeaders()
		s.nodes[3].kill()
		applyFault(s.nodes[:3], func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
		s.runFor(time.Second)
		require.ErrorContains(t, s.nodes[0].process.replica.GetIngress().CheckCapacity(), "its safety file has the certificate of block")
		s.checkOnlyHolderContinuesLog(s.nodes[3])
	})
}

func TestRestoredValidatorsAreWitnessesForReinstalledOnes(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7})
		s.runFor(3 * time.Second)
		backups := cloneDisks(s.nodes)
		s.replaceIdleLeaders()
		s.nodes[3].kill()
		applyFault(s.nodes[:3], func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
		for _, n := range s.nodes[4:] {
			n.reinstallHost(vfs.NewCrashableMem())
		}
		s.checkOnlyHolderContinuesLog(s.nodes[3])
	})
}

func TestUncertifiedVoteOfALostDiskDoesNotBlockAQuorum(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(3 * time.Second)
		followers := s.listOthers([]*node{s.getLeader(s.getTerm())})
		applyFault(followers[:2], (*node).kill, nil)
		s.runFor(3 * time.Second)
		applyFault(s.nodes, (*node).kill, nil)
		followers[2].eraseDisk()
		applyFault(followers, (*node).start, nil)
		s.checkCommitResumes()
	})
}

// Node 2 misses some terms, and is a quorum with two of their signers that have lost their safety files. Only that of node 3 has the terms.
func TestOneSafetyFileProvesTheTermsThatAllBackupsLack(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(3 * time.Second)
		backups, witness := cloneDisks(s.nodes), s.nodes[3]
		s.nodes[2].kill()
		s.replaceIdleLeaders()
		lastTerm, currentData := s.getTerm(), witness.disk.cloneDurableState()
		witness.restoreBackup(backups[witness])
		for _, n := range s.nodes[:2] {
			n.reinstallHost(backups[n])
		}
		s.forbidProposals(1)
		applyFault(s.nodes[2:], (*node).start, nil)
		s.runFor(20 * time.Second)
		for _, n := range s.nodes {
			if term := n.process.replica.GetStatus().GetTerm(); term < lastTerm {
				s.failf("%v is in term %d, expected at least %d", n, term, lastTerm)
			}
		}
		witness.replaceDisk(currentData)
		s.checkOnlyHolderContinuesLog(witness)
	})
}

func TestRestoredQuorumRepeatsNoTermThatEndedWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	for _, lastRound := range []uint64{1, 2} {
		t.Run(fmt.Sprint("after round ", lastRound), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				s.runFor(3 * time.Second)
				backups, backupTerm := cloneDisks(s.nodes), s.getTerm()
				var certifiedTerm uint64
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					block := message.GetConsensus().GetProposal().GetBlock()
					certifiedTerm = max(certifiedTerm, block.GetParentCertificate().GetHeader().GetTerm())
					return block.GetHeader().GetRound() > lastRound
				}
				if s.runFor(15 * time.Second); certifiedTerm < backupTerm+5 {
					s.failf("the last certified term is %d, expected at least %d", certifiedTerm, backupTerm+5)
				}
				s.nodes[3].kill()
				applyFault(s.nodes[:3], func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
				s.forbidProposals(1)
				s.runFor(20 * time.Second)
			})
		})
	}
}
