package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// startUntilCommit starts the created nodes.
func (s *simulation) startUntilCommit() {
	s.startNodes()
	s.checkCommitResumes()
}

// forbidProposals fails the run at a proposal of the given epoch.
func (s *simulation) forbidProposals(epoch uint64) {
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		if header := message.GetConsensus().GetProposal().GetBlock().GetHeader(); header.GetEpoch() == epoch {
			s.failf("a second history begins in epoch %d at height %d", epoch, header.GetHeight())
		}
		return false
	}
}

// At most t of the grown committee lose their hosts, and cannot reach the others.
func TestReinstalledFoundersSignNoSecondHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		reinstalledCount              int
		hasBackups, hasLaggingFounder bool
	}{
		"a quorum with empty disks":      {reinstalledCount: 3},
		"a quorum with backups":          {reinstalledCount: 3, hasBackups: true},
		"all with empty disks":           {reinstalledCount: 4},
		"all with backups":               {reinstalledCount: 4, hasBackups: true},
		"two and a lagging founder":      {reinstalledCount: 2, hasLaggingFounder: true},
		"a quorum and a lagging founder": {reinstalledCount: 3, hasLaggingFounder: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				spares := s.createGrowingCluster(committee{validatorCount: 4}, 9)
				s.startUntilCommit()
				reinstalled := s.nodes[:test.reinstalledCount:test.reinstalledCount]
				isolated, disks := reinstalled, map[*node]*vfs.MemFS{}
				for _, n := range reinstalled {
					if disks[n] = vfs.NewCrashableMem(); test.hasBackups {
						disks[n] = n.disk.cloneDurableState()
					}
				}
				if test.hasLaggingFounder {
					s.nodes[3].kill()
					isolated = append(isolated, s.nodes[3])
				}
				for _, entering := range [][]*node{spares[:3], spares[3:]} {
					s.operator.changeMembership(entering, nil)
					s.runUntilChanged()
					s.runFor(5 * time.Second)
				}
				s.trackFault(s.partition(isolated))
				s.forbidProposals(1)
				for _, n := range reinstalled {
					n.reinstallHost(disks[n])
				}
				s.nodes[3].start()
				s.runFor(15 * time.Second)
			})
		})
	}
}

func TestReinstalledValidatorsRejoinThroughWitnesses(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ reinstalledCount, stoppedCount int }{{1, 1}, {2, 0}, {3, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				s.checkHistoryIsComplete()
				applyFault(s.nodes[len(s.nodes)-test.stoppedCount:], (*node).kill, nil)
				for _, n := range s.nodes[:test.reinstalledCount] {
					n.reinstallHost(vfs.NewCrashableMem())
				}
				s.runUntil(commitDeadline, pollInterval, s.nodes[0].process.replica.GetIngress().CheckCapacity)
			})
		})
	}
}

// blockedArchiveScheduler models a pool whose workers all wait for a hanging object store.
type blockedArchiveScheduler struct {
	runloop.Scheduler
	isBlocked *bool
}

func (s blockedArchiveScheduler) RunJob(pool runloop.Pool, work, done func()) {
	if pool != runloop.PoolArchive || !*s.isBlocked {
		s.Scheduler.RunJob(pool, work, done)
	}
}

// The power fails at the first receipt that the backups do not cover. Any quorum must then refuse them.
func TestSafetyFilesCoverEveryReceipt(t *testing.T) {
	t.Parallel()
	for _, isArchiveBlocked := range []bool{false, true} {
		for absentIndex := range 4 {
			t.Run(fmt.Sprintf("archive blocked %t, node %d absent", isArchiveBlocked, absentIndex), func(t *testing.T) {
				runWithoutHeal(t, func(s *simulation) {
					s.createCluster(committee{validatorCount: 4})
					isBlocked := false
					for _, n := range s.nodes {
						n.editConfig = func(_ *process, config *replica.Config) {
							config.Scheduler = blockedArchiveScheduler{config.Scheduler, &isBlocked}
						}
					}
					s.startUntilCommit()
					isBlocked = isArchiveBlocked
					s.checkCommitResumes()
					backups := map[*node]*vfs.MemFS{}
					for _, n := range s.nodes {
						backups[n] = n.disk.cloneDurableState()
					}
					for last := s.submit(requestOptions{}); last.receipt == nil; {
						s.runFor(10 * time.Microsecond)
					}
					if isArchiveBlocked {
						s.runFor(10 * time.Second)
					}
					for _, n := range s.nodes {
						n.replaceDisk(backups[n])
						n.eraseBucket()
						n.tearSafetyFile()
					}
					isBlocked = false
					s.forbidProposals(1)
					applyFault(s.listOthers(s.nodes[absentIndex:absentIndex+1]), (*node).start, nil)
					s.runFor(15 * time.Second)
				})
			})
		}
	}
}

// A safety file can be one block ahead of all disks but the lost one.
func TestSafetyFilesAdmitOneLostDiskAfterAnyPowerLoss(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		for range 20 {
			stopLoad := s.startSteadyLoad(10 * time.Millisecond)
			s.runFor(s.drawDuration(100*time.Millisecond, 200*time.Millisecond))
			stopLoad()
			leader := s.getLeader(s.getTerm())
			leader.eraseDisk()
			applyFault(s.nodes, (*node).cutPower, (*node).start)()
			s.checkCommitResumes()
			s.runUntil(commitDeadline, pollInterval, leader.process.replica.GetIngress().CheckCapacity)
			s.runUntilAnswered()
			s.checkHistoryIsComplete()
		}
	})
}

// With images of whole machines, all files are in a state from which the log once had to continue. Only an object store can differ.
func TestOnlyObjectStoresRevealTheRestoreOfAllMachines(t *testing.T) {
	t.Parallel()
	for _, hasObjectStores := range []bool{false, true} {
		t.Run(fmt.Sprint("object stores ", hasObjectStores), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				restoreImages := s.takeImages()
				s.runFor(6 * time.Second)
				s.checkCommitResumes()
				s.runFor(6 * time.Second)
				if restoreImages(); !hasObjectStores {
					for _, n := range s.nodes {
						n.eraseBucket()
						n.isByzantine = true // The checker would end the run at the second history.
					}
				}
				s.startNodes()
				s.runFor(commitDeadline)
				if err := s.nodes[0].process.replica.GetIngress().CheckCapacity(); hasObjectStores {
					require.ErrorContains(t, err, "its watermark has block")
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

// takeImages copies the data and the safety file of each node, and returns the function that stops the nodes and restores both.
func (s *simulation) takeImages() (restoreImages func()) {
	backups, safetyBackups := cloneDisks(s.nodes), map[*node]safetyDisk{}
	return applyFault(s.nodes, func(n *node) { safetyBackups[n] = n.safetyDisk.cloneDurableState() }, func(n *node) {
		n.replaceDisk(backups[n])
		n.replaceSafetyDisk(safetyBackups[n])
	})
}

func TestFoundersWithEmptyDisksWaitForTheLaterEpochs(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 4}, 9)
		s.startUntilCommit()
		for _, entering := range [][]*node{spares[:3], spares[3:]} {
			s.operator.changeMembership(entering, nil)
			s.runUntilHandedOver()
		}
		founders := s.nodes[:4]
		s.runAfter(2*time.Second, s.partition(founders))
		applyFault(founders, (*node).eraseDisk, (*node).start)()
		s.runFor(commitDeadline)
		for _, n := range founders {
			if n.process == nil {
				s.failf("%v has exited although only t disks were lost", n)
			}
		}
	})
}

func TestRestoredFoundersWaitForALaterMember(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) { n.restoreBackup(vfs.NewCrashableMem()) }, (*node).start)()
		s.forbidProposals(1)
		s.runFor(time.Minute)
		for _, n := range s.nodes {
			if n.process == nil {
				s.failf("%v has exited, expected it to wait", n)
			}
			require.ErrorContains(t, n.process.replica.GetIngress().CheckCapacity(), "it waits for a validator that has the rest")
		}
	})
}

func TestReinstalledValidatorIsUnreadyUntilItsFirstVote(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(3 * time.Second)
		reinstalled, hasVoted := s.getLeader(s.getTerm()+1), false
		reinstalled.kill()
		s.runFor(time.Second)
		s.getLeader(s.getTerm()).filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			hasVoted = hasVoted || sender == reinstalled.validator && message.GetConsensus().GetVote() != nil
			return message
		})
		reinstalled.reinstallHost(reinstalled.disk.cloneDurableState())
		var lastCause string
		for deadline := s.now + commitDeadline; !hasVoted && s.now < deadline; s.runFor(time.Millisecond) {
			if cause := reinstalled.process.replica.GetStatus().GetUnreadyCause(); cause != "" {
				lastCause = cause
			}
		}
		if !strings.Contains(lastCause, "until it has voted") || !reinstalled.process.replica.GetStatus().GetReady() {
			s.failf("the last unready cause is %q, expected a ready validator that has waited for its first vote", lastCause)
		}
	})
}
