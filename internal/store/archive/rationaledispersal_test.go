package archive

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestDispersalWithoutAQuorumIsAwaitedUntilTheHandoverTimeout(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	dispersal := v.services[0].dispersal
	v.silentPeers = validatorset.New(1, 2)
	dispersal.addSegment(0, true)
	for _, expected := range []bool{true, true, false} {
		if dispersal.pollHolders(); dispersal.isAwaited != expected {
			t.Fatalf("isAwaited is %t at %v", !expected, v.now)
		}
		v.runFor(handoverTimeout/2 + time.Second)
	}
}
