package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

// Three of four validators are rolled back with all their files. The fourth returns with later views and more blocks.
func TestHolderThatIsAheadOfTheSecondHistoryReportsTheFork(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, snapshotInterval: 512})
		s.startUntilCommit()
		holder, restored, backups, safetyBackups := s.nodes[3], s.nodes[:3], cloneDisks(s.nodes), map[*node]safetyDisk{}
		for _, n := range restored {
			safetyBackups[n] = n.safetyDisk.cloneDurableState()
		}
		s.checkCommitResumes()
		s.replaceIdleLeaders()
		for _, n := range s.nodes {
			n.kill()
			n.isByzantine = true // The checker would end the run at the second history.
			n.editConfig = func(_ *process, config *replica.Config) { config.Fail = func(error) {} }
		}
		for _, n := range restored {
			n.replaceDisk(backups[n])
			n.replaceSafetyDisk(safetyBackups[n])
			n.eraseBucket()
			n.start()
		}
		s.submit(requestOptions{})
		s.runFor(5 * time.Second)
		holder.start()
		s.runFor(commitDeadline)
		for _, n := range s.nodes {
			require.ErrorIs(t, n.process.replica.GetIngress().CheckCapacity(), consensus.ErrForked)
		}
	})
}

func TestCopiedBlankFilesBeginALogOnlyWithAllValidators(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		for _, n := range s.nodes {
			n.eraseSafetyFile()
			n.editConfig = func(_ *process, config *replica.Config) { config.MayBeNew = true }
		}
		s.startUntilCommit()
		applyFault(s.nodes, (*node).kill, nil)
		s.forbidProposals(1)
		for _, n := range s.nodes[:3] {
			n.reinstallHost(vfs.NewCrashableMem())
		}
		s.runFor(20 * time.Second)
		require.ErrorContains(t, s.nodes[0].process.replica.GetIngress().CheckCapacity(), "needs all 4 validators")
		s.nodes[3].start()
		s.runFor(20 * time.Second)
		require.ErrorContains(t, s.nodes[0].process.replica.GetIngress().CheckCapacity(), "1 validators with a safety file")
	})
}
