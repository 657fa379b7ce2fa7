package sim

import (
	"fmt"
	"testing"
	"time"
)

// TestMinorityRejoinsPromptly cuts off validators without which the others order blocks but cannot commit.
// The outage lengths cover the phases of the timer for overdue ballots.
func TestMinorityRejoinsPromptly(t *testing.T) {
	t.Parallel()
	const maxRecoveryTime = 500 * time.Millisecond
	for outage := 6 * time.Second; outage < 7500*time.Millisecond; outage += 500 * time.Millisecond {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7})
				s.startSteadyLoad(20 * time.Millisecond)
				s.runFor(200 * time.Millisecond)
				heal := s.partition(s.nodes[5:])
				s.runFor(outage)
				heal()
				healedAt := s.now
				s.runUntil(maxRecoveryTime, 5*time.Millisecond, func() error {
					if names := s.nodes[0].process.replica.GetStatus().GetUnresponsiveValidators(); len(names) > 0 {
						return fmt.Errorf("validators %v are still unresponsive", names)
					}
					return nil
				})
				t.Logf("heal to responsive: %v", s.now-healedAt)
			})
		})
	}
}
