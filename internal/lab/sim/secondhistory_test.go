package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// runSecondHistory rolls all nodes but the last back with all their files, after runFirstHistory. The last one then returns.
func (s *simulation) runSecondHistory(runFirstHistory func()) (holder *node, restored []*node) {
	s.startUntilCommit()
	holder, restored = s.nodes[len(s.nodes)-1], s.nodes[:len(s.nodes)-1]
	backups, safetyBackups := cloneDisks(s.nodes), map[*node]safetyDisk{}
	for _, n := range restored {
		safetyBackups[n] = n.safetyDisk.cloneDurableState()
	}
	s.checkCommitResumes()
	s.replaceIdleLeaders()
	runFirstHistory()
	for _, n := range s.nodes {
		n.kill()
		n.isByzantine = true // The checker would end the run at the second history.
		n.editConfig = func(_ *process, config *replica.Config) {
			config.Fail = func(err error) {
				if n.kill(); !errors.Is(err, consensus.ErrForked) {
					s.failf("%v failed with %q, expected %q", n, err, consensus.ErrForked)
				}
			}
		}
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
	for _, n := range restored { // pollEpochs asks no node with isByzantine.
		if epoch := holder.process.epoch; epoch.GetEpoch() > n.process.epoch.GetEpoch() {
			n.process.enterEpoch(epoch)
		}
	}
	s.runFor(commitDeadline)
	return holder, restored
}

// The holder has later views and more blocks.
func TestHolderThatIsAheadOfTheSecondHistoryReportsTheFork(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, snapshotInterval: 512})
		// Only the comparison of the blocks remains.
		s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetConsensus().GetMissedView() != nil }
		s.runSecondHistory(func() {})
		for _, n := range s.nodes {
			require.ErrorIs(t, n.process.replica.GetIngress().CheckCapacity(), consensus.ErrForked)
		}
	})
}

// With a consistency proof, the restored validators exit at the holder's snapshot. Without one, they remain behind.
func TestHolderWithoutItsOldBlocksReportsTheFork(t *testing.T) {
	t.Parallel()
	for _, hasProof := range []bool{false, true} {
		t.Run(fmt.Sprint("hasProof=", hasProof), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4, retention: longRetention})
				holder, restored := s.runSecondHistory(func() {
					// The store deletes hashes in units that a simulated log never fills.
					s.network.dropsMessage = func(message *pb.PeerMessage) bool {
						return !hasProof && message.GetSyncRequest().GetConsistency() != nil
					}
					stopLoad := s.startSteadyLoad(archiveLoadInterval)
					s.runUntilEvicted(s.nodes)
					s.runFor(30 * time.Second)
					stopLoad()
					s.runUntilAnswered()
				})
				require.ErrorIs(t, holder.process.replica.GetIngress().CheckCapacity(), consensus.ErrForked)
				for _, n := range restored {
					if hasExited := n.process == nil; hasExited != hasProof {
						s.failf("%v has exited: %t, expected %t", n, hasExited, hasProof)
					} else if !hasExited {
						require.ErrorIs(t, n.process.replica.GetIngress().CheckCapacity(), consensus.ErrForked)
					}
				}
			})
		})
	}
}

// The restored validators follow the holder into its epoch, in which they have no votes to compare.
func TestForkIsReportedIfTheFirstHistoryHasChangedTheEpoch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retention     time.Duration
		dropsProofs   bool
		expectedCause string
	}{
		"with a proof":        {retention: longRetention, expectedCause: consensus.ErrForked.Error()},
		"without a proof":     {retention: longRetention, dropsProofs: true, expectedCause: "the log has a second history, or"},
		"with deleted hashes": {retention: offlineRetention, dropsProofs: true, expectedCause: "the log has a second history, or"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createGrowingCluster(committee{validatorCount: 4, retention: test.retention}, 0)
				holder, restored := s.runSecondHistory(func() {
					s.network.dropsMessage = func(message *pb.PeerMessage) bool {
						return test.dropsProofs && message.GetSyncRequest().GetConsistency() != nil
					}
					s.operator.changeMembership(s.nodes[3:], nil)
					s.runUntilHandedOver()
					stopLoad := s.startSteadyLoad(archiveLoadInterval)
					if s.runFor(5 * time.Second); test.retention == offlineRetention {
						s.runFor(2 * offlineRetention)
					}
					stopLoad()
					s.runUntilAnswered()
				})
				require.ErrorContains(t, holder.process.replica.GetIngress().CheckCapacity(), test.expectedCause)
				for _, n := range restored {
					if hasExited := n.process == nil; hasExited != (test.expectedCause == consensus.ErrForked.Error()) {
						s.failf("%v has exited: %t, expected an exit only after a proof", n, hasExited)
					} else if !hasExited {
						require.ErrorContains(t, n.process.replica.GetIngress().CheckCapacity(), test.expectedCause)
					}
				}
			})
		})
	}
}
