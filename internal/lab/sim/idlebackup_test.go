package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// requireEntryAfterRestore needs no receipt, because the checker is off for nodes that replace finalized empty blocks.
func (s *simulation) requireEntryAfterRestore() {
	s.runFor(5 * time.Second)
	logSize := s.nodes[0].process.replica.GetStatus().GetLogSize()
	s.submit(requestOptions{ingress: s.nodes[0]})
	s.runFor(2 * time.Second)
	if status := s.nodes[0].process.replica.GetStatus(); !status.GetReady() || status.GetLogSize() != logSize+1 {
		s.failf("the status is {%v}, expected a ready validator with %d entries", status, logSize+1)
	}
}

// replaceIdleLeaders ends five terms without an entry, and turns the checker off for a restore that drops them.
func (s *simulation) replaceIdleLeaders() (lastTerm uint64) {
	for range 5 {
		s.runAfter(3*time.Second, s.partition([]*node{s.getLeader(s.getTerm())}))
		s.runFor(10 * time.Second)
	}
	lastTerm = s.getTerm() // getTerm ignores Byzantine nodes.
	for _, n := range s.nodes {
		n.isByzantine = true
	}
	return lastTerm
}

func TestReturningValidatorDoesNotStopARestoredQuorum(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		s.startWithLocalWatermarks(nil)
		s.runFor(3 * time.Second)
		backups, returning := cloneDisks(s.nodes), s.nodes[3]
		s.replaceIdleLeaders()
		returning.kill()
		applyFault(s.nodes[:3], func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
		s.requireEntryAfterRestore()
		var failure error
		returning.editConfig = func(_ *process, config *replica.Config) { config.Fail = func(err error) { failure = err } }
		returning.start()
		if s.requireEntryAfterRestore(); !errors.Is(failure, consensus.ErrForked) {
			s.failf("the failure of %v is %v, expected ErrForked", returning, failure)
		}
	})
}

func TestValidatorsThatSkipTermsVouchForReinstalledOnes(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 7})
		watermarks := s.startWithLocalWatermarks(nil)
		s.runFor(3 * time.Second)
		backups := cloneDisks(s.nodes)
		s.replaceIdleLeaders()
		applyFault(s.nodes[:4], func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
		for _, n := range s.nodes[4:] {
			watermarks.reinstall(n, vfs.NewCrashableMem())
		}
		s.requireEntryAfterRestore()
	})
}

func TestUncertifiedVoteOfALostDiskDoesNotBlockAQuorum(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		s.startWithLocalWatermarks(nil)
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

// The empty blocks of the later backups exceed the height of the entry that follows the earlier ones.
func TestBackupOfDroppedEmptyBlocksIsRefusedAfterAnEntry(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		s.startWithLocalWatermarks(nil)
		restoreCluster := func(backups map[*node]*vfs.MemFS) {
			applyFault(s.nodes, func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
		}
		s.runFor(3 * time.Second)
		earlierBackups := cloneDisks(s.nodes)
		lastTerm := s.replaceIdleLeaders()
		laterBackups := cloneDisks(s.nodes)
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if header := message.GetConsensus().GetProposal().GetBlock().GetHeader(); header != nil && header.GetTerm() <= lastTerm {
				s.failf("a block is proposed in term %d, expected a term after %d", header.GetTerm(), lastTerm)
			}
			return false
		}
		restoreCluster(earlierBackups)
		s.requireEntryAfterRestore()
		s.forbidProposals(1)
		restoreCluster(laterBackups)
		s.runFor(20 * time.Second)
		for _, n := range s.nodes {
			if n.process != nil {
				s.failf("%v still runs, expected it to refuse the backups without the entry", n)
			}
		}
	})
}

// commitEntryInRepeatedTerm makes nodes 0 and 1 lose the record of the dropped terms, so laterBackups exceed both the height and the view of the entry.
func (s *simulation) commitEntryInRepeatedTerm() (watermarks localWatermarks, laterBackups map[*node]*vfs.MemFS) {
	s.createCluster(committee{validatorCount: 4})
	watermarks = s.startWithLocalWatermarks(nil)
	s.runFor(3 * time.Second)
	earlierBackups := cloneDisks(s.nodes)
	s.nodes[2].kill()
	s.replaceIdleLeaders()
	laterBackups = cloneDisks(s.nodes)
	s.nodes[3].restoreBackup(earlierBackups[s.nodes[3]])
	for _, n := range s.nodes[:2] {
		watermarks.reinstall(n, earlierBackups[n])
	}
	applyFault(s.nodes[2:], (*node).start, nil)
	s.requireEntryAfterRestore()
	return watermarks, laterBackups
}

func TestBackupOfRepeatedTermsIsRefusedBesideAValidatorWithTheEntry(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		watermarks, laterBackups := s.commitEntryInRepeatedTerm()
		holder := s.nodes[2]
		holder.kill()
		// Its store refuses a snapshot of the dropped chain, which ends the process.
		holder.editConfig = func(_ *process, config *replica.Config) { config.Fail = func(error) { s.runAfter(0, holder.kill) } }
		holder.start()
		s.runFor(3 * time.Second)
		applyFault(s.listOthers([]*node{holder}), (*node).kill, nil)
		s.runFor(time.Second)
		s.forbidProposals(1)
		s.nodes[3].restoreBackup(laterBackups[s.nodes[3]])
		s.nodes[3].start()
		for _, n := range s.nodes[:2] {
			watermarks.reinstall(n, laterBackups[n])
		}
		s.runFor(20 * time.Second)
		for _, n := range s.nodes[:2] {
			if n.process != nil && n.process.replica.GetView() != nil {
				s.failf("%v has recovered, expected it to refuse the backups without the entry", n)
			}
		}
	})
}

func TestBackupOfRepeatedTermsIsRefusedAfterAnEntry(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		_, laterBackups := s.commitEntryInRepeatedTerm()
		applyFault(s.nodes, (*node).kill, nil)
		s.forbidProposals(1)
		applyFault(s.listOthers(s.nodes[2:3]), func(n *node) { n.restoreBackup(laterBackups[n]) }, (*node).start)()
		s.runFor(20 * time.Second)
		require.ErrorContains(t, s.nodes[0].process.replica.GetIngress().CheckCapacity(), "has seen 2 entries certified")
	})
}

func TestRestoreWithoutWatermarksRepeatsNoTerm(t *testing.T) {
	runRestoreWithoutWatermarks(t, func(_ *simulation, violation error) { knownbug.ExpectFailure(t, "ME2", violation) })
}

func TestOnlyValidatorThatRecordedADroppedTermBecomesReady(t *testing.T) {
	runRestoreWithoutWatermarks(t, func(s *simulation, _ error) {
		knownbug.ExpectFailure(t, "MG2", s.nodes[3].process.replica.GetIngress().CheckCapacity())
	})
}

// runRestoreWithoutWatermarks passes checkResult an error if a term is repeated.
// Node 2 misses the dropped terms, and forms a quorum with two of their signers that have lost their watermarks.
func runRestoreWithoutWatermarks(t *testing.T, checkResult func(*simulation, error)) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		watermarks := s.startWithLocalWatermarks(nil)
		s.runFor(3 * time.Second)
		backups := cloneDisks(s.nodes)
		s.nodes[2].kill()
		lastTerm := s.replaceIdleLeaders()
		var violation error
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if header := message.GetConsensus().GetProposal().GetBlock().GetHeader(); header.GetRound() > 1 && header.GetTerm() <= lastTerm {
				violation = fmt.Errorf("a block is certified in term %d, expected a term after %d", header.GetTerm(), lastTerm)
			}
			return false
		}
		s.nodes[3].restoreBackup(backups[s.nodes[3]])
		for _, n := range s.nodes[:2] {
			watermarks.reinstall(n, backups[n])
		}
		applyFault(s.nodes[2:], (*node).start, nil)
		s.requireEntryAfterRestore()
		checkResult(s, violation)
	})
}

func TestRestoredQuorumRepeatsNoTermThatEndedWithoutACheckpoint(t *testing.T) {
	for _, lastRound := range []uint64{1, 2} {
		t.Run(fmt.Sprint("after round ", lastRound), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4})
				s.startWithLocalWatermarks(nil)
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
				for _, n := range s.nodes {
					n.kill()
					n.isByzantine = true // The checker would end the run at the first replaced empty block.
				}
				var violation error
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if header := message.GetConsensus().GetProposal().GetBlock().GetHeader(); header.GetRound() > 1 && header.GetTerm() <= certifiedTerm {
						violation = fmt.Errorf("a block is certified in term %d, expected a term after %d", header.GetTerm(), certifiedTerm)
						if header.GetTerm() < certifiedTerm || lastRound > 1 {
							s.failf("%v", violation)
						}
					}
					return false
				}
				applyFault(s.nodes[:3], func(n *node) { n.restoreBackup(backups[n]) }, (*node).start)()
				s.requireEntryAfterRestore()
				if lastRound == 1 { // The crash precedes the record of the last certified term.
					knownbug.ExpectFailure(t, "ME2", violation)
				}
			})
		})
	}
}
