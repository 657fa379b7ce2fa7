package rationale

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
)

func TestAuthorCutsWithEveryBlockOnlyIfAQuorumIsDistant(t *testing.T) {
	t.Parallel()
	r := newScriptedReplica(t)
	var height uint64
	for _, step := range []struct {
		distantCount int
		roundTrip    time.Duration
		carrier      string
	}{
		{21, 80 * time.Millisecond, "nothing"},
		{22, 80 * time.Millisecond, "batch"},
		{63, 30 * time.Millisecond, "nothing"},
	} {
		r.author.config.GetRoundTrip = func(peer int) time.Duration {
			if peer < step.distantCount {
				return step.roundTrip
			}
			return time.Millisecond
		}
		r.now, height = r.now+distanceLifetime, height+10
		for offset, carrier := range []string{"batch", step.carrier} {
			r.author.HandleProposed(height+uint64(offset), &ledger.Batch{})
			r.requireCarrier(r.buildBallot(false, r.addSection()), carrier)
		}
	}
}
