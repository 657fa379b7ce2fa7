package sim

import (
	"testing"
	"time"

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

// If the earlier backups were accepted, the empty blocks of the later ones would reach the watermark of the next entry.
func TestOnlyTheLastBackupOfAnIdleLogContinuesIt(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		s.startWithLocalWatermarks(nil)
		s.runFor(3 * time.Second)
		earlierBackups := cloneDisks(s.nodes)
		s.runFor(20 * time.Second)
		lastBackups := cloneDisks(s.nodes)
		s.forbidProposals(1)
		applyFault(s.nodes, func(n *node) { n.restoreBackup(earlierBackups[n]) }, (*node).start)()
		s.runFor(20 * time.Second)
		for _, n := range s.nodes {
			if n.process != nil {
				s.failf("%v still runs, expected it to refuse the earlier backups", n)
			}
		}
		s.network.dropsMessage = nil
		applyFault(s.nodes, func(n *node) { n.restoreBackup(lastBackups[n]) }, (*node).start)()
		s.checkCommitResumes()
	})
}
