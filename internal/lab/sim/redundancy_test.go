package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementtest"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/signing"
)

// Data of the committee of 7 needs 3 shards, although the committee of 6 codes new data for 2.
func TestRedundancyUsesTheCodeOfAnEarlierCommittee(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 7, retention: longRetention}, 0)
		s.operator.changeMembership(nil, s.nodes[6:])
		s.runUntilHandedOver()
		s.nodes[6].retire()
		s.nodes[0].runUntilRedundancy(3)
		s.nodes[5].kill()
		s.nodes[0].runUntilRedundancy(2)
	})
}

// The last segment of the committee of 10 needs 4 shards, and only a quorum of 5 can upload one.
func TestSealingContinuesAfterAShrinkWithObjectStoresDown(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 10, retention: longRetention}, 0)
		s.stopBuckets(s.nodes[:2])
		s.operator.changeMembership(nil, s.nodes[7:])
		s.runUntilChanged()
		s.startSteadyLoad(archiveLoadInterval)
		s.runUntilSealed(s.nodes[3], uint64(len(s.checker.entries)))
	})
}

// The last segment of the committee of 10 needs 4 shards. It survives t = 2 losses with 6 uploads, but not with 5.
func TestValidatorKeepsAnUnarchivedShardThatAShrinkMakesIrreplaceable(t *testing.T) {
	t.Parallel()
	for name, stoppedCount := range map[string]int{"6 uploads": 1, "5 uploads": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startGrowingCluster(committee{validatorCount: 10, retention: longRetention}, 0)
				startBuckets := s.stopBuckets(s.nodes[:stoppedCount])
				s.checkCommitResumes()
				last := s.checker.entries[len(s.checker.entries)-1].Entry
				s.operator.changeMembership(nil, s.nodes[7:])
				s.runUntilChanged()
				defer s.startSteadyLoad(archiveLoadInterval)()
				s.runFor(2 * time.Minute)
				n := s.nodes[0]
				n.checkWindowIsKept()
				if hasShard := n.process.hasShard(n.process.store, last.GetEpoch(), last.GetDecision().GetEncoding()); hasShard != (stoppedCount == 2) {
					s.failf("%v has its shard of entry %d: %t; its status is {%v}", n, last.GetIndex(), hasShard, n.getArchiveStatus())
				}
				startBuckets()
				s.runUntilEvicted(s.nodes[:7])
				s.runUntil(time.Minute, pollInterval, func() error { return n.process.replica.GetIngress().CheckCapacity() })
			})
		})
	}
}

func TestRestartsOfAValidatorThatKeepsIrreplaceableShardsAddNothingToItsWindow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 10, retention: longRetention}, 0)
		startBuckets, n := s.stopBuckets(s.nodes[:2]), s.nodes[0]
		s.checkCommitResumes()
		s.operator.changeMembership(nil, s.nodes[7:])
		s.runUntilChanged()
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		for n.process.replica.GetIngress().CheckOverflow() == nil {
			s.runFor(time.Second)
		}
		restartHolders := applyFault(s.nodes[5:7], (*node).kill, (*node).start) // Without their reports, eviction is suspended.
		if s.runFor(2 * time.Second); n.process.replica.GetIngress().CheckOverflow() == nil {
			s.failf("%v follows the log again while its eviction is suspended", n)
		}
		restartHolders()
		for range 4 {
			s.runFor(10 * time.Second)
			n.kill()
			n.start()
		}
		s.runFor(10 * time.Second)
		stopLoad()
		n.checkWindowIsKept()
		startBuckets()
		s.runUntil(time.Minute, pollInterval, func() error { return n.process.replica.GetIngress().CheckCapacity() })
	})
}

// Validators 0 and 4 hold the same shard of the data of the committee of 4.
func TestRedundancyCountsARepeatedShardOnce(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.runFor(20 * time.Second)
		if status := s.nodes[0].getArchiveStatus(); status.GetLeastRedundancy() != 2 {
			s.failf("the status is {%v}, expected least_redundancy 2", status)
		}
	})
}

func TestStoredSupplementsServeHistoryAfterGrowth(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.writeSupplements(s.nodes)
		s.stopBuckets(s.nodes[1:4])
		if _, err := readHistory(s.nodes[0], func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(0) }); err != nil {
			s.failf("the read of bundle 0 failed: %v", err)
		}
	})
}

// Validators 0 and 4 store the same bytes, which are half of what a bundle needs.
func TestLeastRedundancyIsExactAtTheEndOfTheHandover(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)
		s.startNodes()
		s.checkCommitResumes()
		index := s.sealEntries(20) - 1
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.nodes[0].runUntilRedundancy(2)
		readWithout := func(lost ...*node) error {
			defer s.stopBuckets(lost)()
			_, err := readHistory(s.nodes[0], func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(index) })
			return err
		}
		if err := readWithout(s.nodes[1:4]...); !errors.Is(err, archive.ErrUnavailable) {
			s.failf("with one distinct shard, the read of bundle %d has the error %v, expected ErrUnavailable", index, err)
		}
		for position, first := range s.nodes {
			for _, second := range s.nodes[:position] {
				if err := readWithout(first, second); err != nil {
					s.failf("without the stores of %v and %v, the read of bundle %d failed: %v", first, second, index, err)
				}
				index-- // No cache has the next bundle.
			}
		}
	})
}

// writeSupplements gives the members the objects that release 0.3 built after a change of the committee's size.
func (s *simulation) writeSupplements(members []*node) {
	s.sealEntries(20) // The last segment of the earlier epoch is then sealed.
	s.checkHistoryIsComplete()
	supplementtest.WriteSupplements(s.log.ID, listBuckets(members))
}

func TestStoredSupplementsMakeAnyTPlusOneObjectStoresRecoverable(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string]struct{ before, after int }{"growth": {4, 5}, "shrink": {7, 6}} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				spares := s.startGrowingCluster(committee{validatorCount: sizes.before, retention: longRetention}, max(sizes.after-sizes.before, 0))
				sealedSize := s.sealEntries(20)
				s.operator.changeMembership(spares, s.nodes[sizes.after:])
				s.runUntilHandedOver()
				members := s.nodes[:sizes.after]
				s.writeSupplements(members)
				for _, other := range members[1:] {
					s.checkRecovery(t, listBuckets([]*node{members[0], other}), sealedSize)
				}
			})
		})
	}
}

// The objects of validator 0 are rebuilt after a redaction that those of the others predate.
func TestAnyTObjectStoresMayBeLostAfterAChangeOfSize(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string]struct{ before, after int }{"growth": {4, 5}, "shrink": {7, 6}, "shrink by t": {10, 7}} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				spares := s.startGrowingCluster(committee{validatorCount: sizes.before, retention: longRetention}, max(sizes.after-sizes.before, 0))
				leaked := s.decideLeak()
				sealedSize := s.sealEntries(20)
				s.operator.changeMembership(spares, s.nodes[sizes.after:])
				s.runUntilHandedOver()
				leaked.redactBundle()
				s.nodes[0].eraseBucket()
				s.runFor(30 * time.Second)
				for lost := range uint(1) << sizes.after {
					var remaining []*node
					for index, n := range s.nodes[:sizes.after] {
						if lost>>index&1 == 0 {
							remaining = append(remaining, n)
						}
					}
					if len(remaining) == sizes.after-signing.GetFaultTolerance(sizes.after) {
						s.checkRecovery(t, listBuckets(remaining), sealedSize)
					}
				}
			})
		})
	}
}

func TestEpochChangeDoesNotWaitForTheObjectStores(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 4}, 0)
		s.stopBuckets(s.nodes[:3])
		s.operator.changeMembership(s.nodes[:1], nil)
		s.runUntilChanged()
	})
}

// Refusals must not end a fetch before the rows of t+1 holders arrive, and a silent source must not delay it until its timeout.
func TestTPlusOneObjectStoresServeEachReadPromptlyAfterAShrink(t *testing.T) {
	t.Parallel()
	for name, isSilent := range map[string]bool{"silent departed validator": true, "slow holders": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startGrowingCluster(committee{validatorCount: 7, retention: longRetention}, 0)
				sealedSize := s.sealEntries(20)
				s.operator.changeMembership(nil, s.nodes[6:])
				s.runUntilHandedOver()
				s.writeSupplements(s.nodes[:6])
				if s.stopBuckets(s.nodes[2:]); isSilent {
					s.nodes[6].retire()
				} else {
					s.nodes[0].inboundDelay, s.nodes[1].inboundDelay = 50*time.Millisecond, 50*time.Millisecond
				}
				for index := sealedSize - 20; index < sealedSize; index++ {
					startedAt := s.now
					_, err := readHistory(s.nodes[2+index%4], func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(index) })
					if duration := s.now - startedAt; err != nil || duration > 5*time.Second {
						s.failf("the read of bundle %d took %v and returned the error %v, expected success within 5s", index, duration, err)
					}
				}
			})
		})
	}
}
