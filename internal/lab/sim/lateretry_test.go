package sim

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
)

func TestRetryAfterTheIdempotencyWindowGetsTheFirstDecision(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		admitter, result := s.nodes[0].process.replica.GetIngress(), errors.New("the retry has no answer")
		message := s.requests[0].buildMessage()
		message.UndecidedAtMs = 0
		admitter.Submit(require.Value(admitter.Prepare(message)), ingress.Waiter{OnDone: func(index uint64, err error) {
			if result = err; index != 0 {
				s.failf("the retry is decided at index %d, expected 0", index)
			}
		}})
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
	})
}
