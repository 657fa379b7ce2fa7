package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestOnlyTheFloodOverloadsLimitedJudges(t *testing.T) {
	const idleCallCount = 49 // Calls take 7 s, and half of the capacity is in use.
	load := Load{Rate: 7, Capacity: 14, Duration: 120 * time.Second, Scenario: require.Value(scenario.Load("judge-overload"))}
	for seed := range uint64(10) {
		floodCount, otherCount := 0, 0
		for group := range scheduleGroups(rand.New(rand.NewPCG(seed, 0)), load, 1000) {
			if group.floodEnd > 0 {
				floodCount += group.size
			} else if otherCount += group.size; group.size > idleCallCount {
				t.Errorf("seed %d has a burst of %d, expected at most %d", seed, group.size, idleCallCount)
			}
		}
		if floodCount != 63*60 || otherCount != 7*120 {
			t.Errorf("seed %d has %d proposals in the flood and %d others, expected %d and %d", seed, floodCount, otherCount, 63*60, 7*120)
		}
	}
}
