package sim

import (
	"testing"
	"time"
)

// The returning validator's gap begins with entries that its peers have evicted, and the object stores cannot supply those.
func TestReturningValidatorGetsTheUnsealedEntriesWithoutTheSealedOnes(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongIdempotency: true})
		returning, others := s.nodes[3], s.nodes[:3]
		returning.kill()
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(others)
		s.runFor(10 * time.Second)
		defer s.stopBuckets(s.nodes)()
		s.runFor(2 * time.Second)
		stopLoad()
		s.runFor(10 * time.Second)
		returning.start()
		sealedSize := others[0].getArchiveStatus().GetSealedLogSize()
		s.runUntil(commitDeadline, pollInterval, func() error {
			_, err := returning.process.store.GetEntries(sealedSize, 1, 0)
			return err
		})
	})
}
