package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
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

func TestAnyTPlusOneObjectStoresServeHistoryAfterGrowth(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.runUntilSupplemented(s.nodes)
		s.stopBuckets(s.nodes[1:4])
		if _, err := readHistory(s.nodes[0], func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(0) }); err != nil {
			s.failf("the read of bundle 0 failed: %v", err)
		}
	})
}

// Until the supplements are built, validators 0 and 4 store the same bytes, which are half of what a bundle needs.
func TestLeastRedundancyIsExactAtTheEndOfTheHandover(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 1)
		s.nodes[0].editConfig = func(_ *process, config *replica.Config) { config.ArchiveOptions.RepairRate = 1 << 10 }
		s.startNodes()
		s.checkCommitResumes()
		index := s.sealEntries(20) - 1
		s.operator.changeMembership(spares, nil)
		s.runUntilHandedOver()
		s.nodes[0].runUntilRedundancy(2)
		if s.nodes[0].getArchiveStatus().GetMissingSupplements() == 0 {
			s.failf("%v has built its supplements, expected its repair rate to delay them", s.nodes[0])
		}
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

func (s *simulation) runUntilSupplemented(nodes []*node) {
	s.runUntil(time.Minute, time.Second, func() error {
		for _, n := range nodes {
			if missingCount := n.getArchiveStatus().GetMissingSupplements(); missingCount > 0 {
				return fmt.Errorf("%v lacks %d supplements", n, missingCount)
			}
		}
		return nil
	})
}

// The supplements of validator 0 are rebuilt after a redaction that those of the others predate.
func TestAnyTPlusOneObjectStoresAreRecoverableAfterAChangeOfSize(t *testing.T) {
	for name, sizes := range map[string]struct{ before, after int }{"growth": {4, 5}, "shrink": {7, 6}} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				spares := s.startGrowingCluster(committee{validatorCount: sizes.before, retention: longRetention}, max(sizes.after-sizes.before, 0))
				leaked := s.decideLeak()
				sealedSize := s.sealEntries(20)
				s.operator.changeMembership(spares, s.nodes[sizes.after:])
				s.runUntilHandedOver()
				members := s.nodes[:sizes.after]
				s.runUntilSupplemented(members)
				leaked.redactBundle()
				members[0].eraseBucket()
				s.runFor(30 * time.Second)
				for _, other := range members[1:] {
					s.checkRecovery(t, listBuckets([]*node{members[0], other}), sealedSize)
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
	for name, isSilent := range map[string]bool{"silent departed validator": true, "slow holders": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startGrowingCluster(committee{validatorCount: 7, retention: longRetention}, 0)
				sealedSize := s.sealEntries(20)
				s.operator.changeMembership(nil, s.nodes[6:])
				s.runUntilHandedOver()
				s.runUntilSupplemented(s.nodes[:6])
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
