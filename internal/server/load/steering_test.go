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
		_, spare := steering.SelectIngresses(Sample{Interval: time.Second}, NewReports(self, validatorCount), avoided, 0)
		if slices.Contains(spare, self) == avoided.Contains(self) {
			t.Errorf("the spare ingresses are %d, and validator %d is avoided: %t", spare, self, avoided.Contains(self))
		}
	}
}
