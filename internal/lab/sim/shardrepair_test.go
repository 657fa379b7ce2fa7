package sim

import (
	"testing"
	"time"
)

// With one batch of 32 entries per round trip, the repair would take 20 round trips.
func TestShardRepairOverlapsRoundTrips(t *testing.T) {
	const entryCount, roundTripTime, maxRoundTrips = 640, time.Second, 12
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.stopBuckets(s.nodes) // Sealed entries need no shard repair.
		s.submitAtRate(entryCount/4, 4*time.Second, requestOptions{})
		s.runUntilAnswered()
		target := s.getLeader(s.getTerm() + 2)
		target.eraseDisk()
		target.evidenceDelay = roundTripTime
		target.start()
		s.runUntil(maxRoundTrips*roundTripTime, pollInterval, target.findStatusError)
	})
}
