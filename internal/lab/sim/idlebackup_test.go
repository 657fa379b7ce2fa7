package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The backups of a quorum have all entries, but lack later empty blocks or terms, which only the absent validator has.
func TestRestoredQuorumWaitsForVotesWithoutEntries(t *testing.T) {
	for name, dropsProposal := range map[string]func(round uint64) bool{
		"empty blocks":                 func(uint64) bool { return false },
		"terms that end after round 1": func(round uint64) bool { return round > 1 },
		"terms that end after round 2": func(round uint64) bool { return round > 2 },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4})
				s.startWithLocalWatermarks(nil)
				s.runFor(3 * time.Second)
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					return dropsProposal(message.GetConsensus().GetProposal().GetBlock().GetHeader().GetRound())
				}
				s.runFor(5 * time.Second)
				restored := s.nodes[:3]
				backups := cloneDisks(restored)
				s.runFor(10 * time.Second)
				applyFault(s.nodes, (*node).kill, nil)
				s.forbidProposals(1)
				for _, n := range restored {
					n.restoreBackup(backups[n])
					n.start()
				}
				s.runFor(20 * time.Second)
				s.network.dropsMessage = nil
				s.nodes[3].start()
				for _, n := range s.nodes { // The failed terms have finalized blocks without certifying their checkpoints.
					n.process.observation.minHeight = min(n.process.observation.minHeight, s.checker.checkpoint.GetHeader().GetCheckpoint().GetHeight())
				}
				s.checkCommitResumes()
			})
		})
	}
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
		for range 5 {
			s.runAfter(3*time.Second, s.partition([]*node{s.getLeader(s.getTerm())}))
			s.runFor(10 * time.Second)
		}
		laterBackups, lastTerm := cloneDisks(s.nodes), s.getTerm()
		for _, n := range s.nodes {
			n.isByzantine = true // The checker would end the run at the first replaced empty block.
		}
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if header := message.GetConsensus().GetProposal().GetBlock().GetHeader(); header != nil && header.GetTerm() <= lastTerm {
				s.failf("a block is proposed in term %d, expected a term after %d", header.GetTerm(), lastTerm)
			}
			return false
		}
		restoreCluster(earlierBackups)
		s.runFor(5 * time.Second)
		logSize := s.nodes[0].process.replica.GetStatus().GetLogSize()
		s.submit(requestOptions{ingress: s.nodes[0]})
		s.runFor(2 * time.Second)
		if status := s.nodes[0].process.replica.GetStatus(); !status.GetReady() || status.GetLogSize() != logSize+1 {
			s.failf("the status is {%v}, expected a ready validator with %d entries", status, logSize+1)
		}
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
