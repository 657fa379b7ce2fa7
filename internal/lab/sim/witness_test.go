package sim

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSilentValidatorDoesNotBlockReinstalledValidators(t *testing.T) {
	for _, validatorCount := range []int{7, 16} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: validatorCount, byzantineCount: 1})
				watermarks := s.startWithLocalWatermarks(nil)
				s.checkHistoryIsComplete()
				s.nodes[validatorCount-1].kill()
				for _, n := range s.nodes[:s.log.Committee.GetFaultTolerance()] {
					watermarks.reinstall(n, vfs.NewCrashableMem())
				}
				s.runUntil(commitDeadline, pollInterval, s.nodes[0].process.replica.GetIngress().CheckCapacity)
			})
		})
	}
}

func TestCorruptLocalWatermarkNeedsMoreThanTRecoveredPeers(t *testing.T) {
	for _, members := range []committee{{validatorCount: 4}, {validatorCount: 7, byzantineCount: 1}} {
		for _, names := range corruptionCases {
			t.Run(fmt.Sprint(members.validatorCount, names), func(t *testing.T) {
				runScenario(t, func(s *simulation) {
					s.createCluster(members)
					watermarks, damaged := s.startWithLocalWatermarks(nil), s.nodes[0]
					applyFault(s.nodes[:s.log.Committee.GetFaultTolerance()+1], (*node).kill, nil)
					watermarks.corruptRecords(damaged, names...)
					damaged.start()
					s.runUntil(commitDeadline, pollInterval, damaged.process.replica.GetIngress().CheckCapacity)
				})
			})
		}
	}
}

// The four founders are cut off after a growth to 13 validators. One has missed the growth, and three are reinstalled.
func TestFalseWitnessesDoNotContinueAnEndedEpoch(t *testing.T) {
	for name, makeFalseWitness := range map[string]func(*simulation, localWatermarks){
		"repeated first start": func(s *simulation, watermarks localWatermarks) {
			requireNoError(archive.CreateWatermark(watermarks.openBucket(s.nodes[0]), s.log.ID, s.nodes[0].getWatermarkOwner()))
		},
		"more liars than the earlier f": func(s *simulation, _ localWatermarks) {
			s.nodes[0].editConfig = nil // Without a WatermarkBucket, a replica reports itself as a witness.
		},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			runWithoutHeal(t, func(s *simulation) {
				spares := s.createGrowingCluster(committee{validatorCount: 4}, 9)
				watermarks := s.startWithLocalWatermarks(nil)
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
					if isSecondHistory {
						violation = errors.New("a founder proposed a block in epoch 1 after its end")
					}
					return isSecondHistory // The checker would end the run at its certificate.
				}
				for _, n := range founders[:3] {
					watermarks.reinstall(n, vfs.NewCrashableMem())
					n.kill()
				}
				makeFalseWitness(s, watermarks)
				for _, n := range founders {
					n.isByzantine = true // The checker would end the run at the first vote.
					n.start()
				}
				s.runFor(15 * time.Second)
			})
			knownbug.ExpectFailure(t, "N3", violation)
		})
	}
}

// corruptionCases lists the names of the local records that a test corrupts.
var corruptionCases = [][]string{{"watermark"}, {"watermark", "watermark.epoch"}, {"watermark.epoch"}}

const corruptRecord = "bad checksum"

func (localWatermarks) getRecordKey(n *node, name string) string {
	return path.Join(path.Dir(archive.FormatLocalWatermarkKey(n.log.ID, n.getWatermarkOwner())), name)
}

func (w localWatermarks) corruptRecords(n *node, names ...string) {
	for _, name := range names {
		requireNoError(w.openBucket(n).Put(w.getRecordKey(n, name), []byte(corruptRecord)))
	}
}

// Two of six founders, more than t, keep running in epoch 1. Two others are restored from backups and reach only those.
func TestCorruptWatermarksDoNotContinueAnEndedEpoch(t *testing.T) {
	for _, names := range corruptionCases {
		t.Run(fmt.Sprint(names), func(t *testing.T) { checkCorruptRecordsContinueNoEndedEpoch(t, names) })
	}
}

func checkCorruptRecordsContinueNoEndedEpoch(t *testing.T, names []string) {
	runWithoutHeal(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 6}, 1)
		watermarks := s.startWithLocalWatermarks(nil)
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
			watermarks.corruptRecords(n, names...)
			n.start()
		}
		s.runFor(30 * time.Second)
	})
}

func TestSilentValidatorOfFourDoesNotBlockACorruptWatermark(t *testing.T) {
	var violation error
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, byzantineCount: 1})
		watermarks, damaged := s.startWithLocalWatermarks(nil), s.nodes[0]
		applyFault(s.nodes[:2], (*node).kill, nil)
		watermarks.corruptRecords(damaged, "watermark")
		damaged.start()
		s.runFor(commitDeadline)
		violation = damaged.process.replica.GetIngress().CheckCapacity()
		s.nodes[1].start()
		s.runUntil(commitDeadline, pollInterval, damaged.process.replica.GetIngress().CheckCapacity)
	})
	knownbug.ExpectFailure(t, "C2x", violation)
}

// Without both records, the validator is in the state of a reinstalled one.
func TestSilentValidatorOfFourDoesNotBlockTwoCorruptRecords(t *testing.T) {
	var violation error
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, byzantineCount: 1})
		watermarks, damaged := s.startWithLocalWatermarks(nil), s.nodes[0]
		applyFault(s.nodes[:2], (*node).kill, nil)
		watermarks.corruptRecords(damaged, "watermark", "watermark.epoch")
		damaged.start()
		s.runFor(commitDeadline)
		violation = damaged.process.replica.GetIngress().CheckCapacity()
		s.nodes[1].start()
		s.runUntil(commitDeadline, pollInterval, damaged.process.replica.GetIngress().CheckCapacity)
	})
	knownbug.ExpectFailure(t, "C1x", violation)
}

func TestCorruptWatermarkDoesNotBlockARestartedQuorum(t *testing.T) {
	for _, members := range []committee{{validatorCount: 4}, {validatorCount: 4, byzantineCount: 1}, {validatorCount: 7, byzantineCount: 1}} {
		t.Run(fmt.Sprint(members.validatorCount, members.byzantineCount), func(t *testing.T) {
			var violation error
			runScenario(t, func(s *simulation) {
				s.createCluster(members)
				watermarks, damaged := s.startWithLocalWatermarks(nil), s.nodes[0]
				s.runFor(time.Second)
				applyFault(s.nodes, (*node).kill, nil)
				watermarks.corruptRecords(damaged, "watermark")
				for _, n := range s.nodes[:s.log.Committee.GetQuorumSize()] {
					n.start()
				}
				if members.byzantineCount == s.log.Committee.GetFaultTolerance() { // The running peers need not include an honest signer.
					s.runFor(commitDeadline)
					violation = damaged.process.replica.GetIngress().CheckCapacity()
					s.startNodes()
				}
				s.runUntil(commitDeadline, pollInterval, damaged.process.replica.GetIngress().CheckCapacity)
			})
			knownbug.ExpectFailure(t, "MB1", violation)
		})
	}
}

// Node 3 has missed an entry, and only node 2 still has a watermark that covers it.
func TestCorruptWatermarkIsNoWitnessForAReinstalledValidator(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		watermarks, backups := s.startWithLocalWatermarks(nil), map[*node]*vfs.MemFS{}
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
		watermarks.corruptRecords(s.nodes[0], "watermark")
		watermarks.reinstall(s.nodes[1], backups[s.nodes[1]])
		s.nodes[2].replaceDisk(backups[s.nodes[2]])
		for _, n := range s.listOthers(s.nodes[1:2]) {
			n.start()
		}
		s.runFor(5 * time.Second)
	})
}
