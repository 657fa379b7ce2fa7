package load

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestHintListsItsSenderUnlessThatIsAvoided(t *testing.T) {
	const validatorCount, self = 64, 0
	steering := NewSteering(slices.Collect(validatorset.NewRange(validatorCount).All()))
	for _, avoided := range []validatorset.Set{{}, validatorset.New(self)} {
		_, spare := steering.SelectIngresses(Sample{Interval: time.Second}, NewCredits(self, validatorCount), avoided, 0)
		if slices.Contains(spare, self) == avoided.Contains(self) {
			t.Errorf("the spare ingresses are %d, and validator %d is avoided: %t", spare, self, avoided.Contains(self))
		}
	}
}

func TestHintNamesOnlyTheSendersRegionUnlessThatIsTooSmall(t *testing.T) {
	const validatorCount = 64
	for nearCount, expected := range map[int][]uint32{16: {15, 14, 13, 12, 11}, 2: {63, 62, 61, 60, 59}} {
		steering := NewSteering(slices.Collect(validatorset.NewRange(validatorCount).All()))
		steering.UpdateDistances(func(validator int) time.Duration { return time.Duration(1+80*(validator/nearCount)) * time.Millisecond })
		preferred, spare := steering.SelectIngresses(Sample{Interval: time.Second}, NewCredits(0, validatorCount), validatorset.Set{}, 20)
		if !slices.Equal(preferred[:5], expected) || nearCount == 16 && len(preferred)+len(spare) != nearCount {
			t.Errorf("with %d near validators the hint has %d and %d, expected it to begin with %d", nearCount, preferred, spare, expected)
		}
	}
}

func TestIngressOfALargerCommitteeGetsFewerProposals(t *testing.T) {
	t.Parallel()
	for validatorCount, expectedCount := range map[int]int{32: 25, 64: 25, 128: 50, 256: 100} {
		steering := NewSteering(slices.Collect(validatorset.NewRange(validatorCount).All()))
		var preferred []uint32
		for range 30 {
			sample := Sample{Interval: time.Second, ClusterStoredCount: 2000}
			preferred, _ = steering.SelectIngresses(sample, NewCredits(0, validatorCount), validatorset.Set{}, 0)
		}
		if len(preferred) != expectedCount {
			t.Errorf("%d validators prefer %d ingresses, expected %d", validatorCount, len(preferred), expectedCount)
		}
	}
}
