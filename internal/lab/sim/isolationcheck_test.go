package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
)

func TestValidatorThatFinalizesDelayedBlocksFailsTheIsolationCheck(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7})
		lagging := s.nodes[6]
		defer s.startSteadyLoad(300 * time.Millisecond)()
		checkWithLatency := func(latency time.Duration, expected error) {
			for _, n := range s.nodes[:6] {
				s.network.links[n.index][lagging.index].latency = latency
			}
			s.runFor(30 * time.Second)
			actual := errors.New("the check has not ended")
			lagging.process.replica.RunIsolationCheck(func(err error) { actual = err })
			if s.runFor(15 * time.Second); !errors.Is(actual, expected) {
				s.failf("with an inbound latency of %v, RunIsolationCheck returned error %v, expected %v", latency, actual, expected)
			}
		}
		checkWithLatency(20*time.Second, ingress.ErrUnavailable)
		checkWithLatency(0, nil)
	})
}

func TestResumedValidatorPassesTheIsolationCheckOnlyWithAllRedactions(t *testing.T) {
	var violation error
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		paused, leaked := s.listOthers([]*node{s.getLeader(s.getTerm())})[0], s.decideLeak()
		paused.setPaused(true)
		s.runFor(5 * time.Second)
		leaked.redactBundle()
		s.runFor(5 * time.Second)
		paused.setPaused(false)
		for deadline := s.now + time.Second; s.now < deadline; s.runFor(100 * time.Microsecond) {
			paused.process.replica.RunIsolationCheck(func(err error) {
				if err == nil && len(paused.process.store.GetRedactions().ListBundles()) == 0 {
					violation = errors.New("the isolation check has passed before the execution of the redaction")
				}
			})
		}
	})
	require.NoError(t, violation)
}
