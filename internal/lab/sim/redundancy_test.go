package sim

import "testing"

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
