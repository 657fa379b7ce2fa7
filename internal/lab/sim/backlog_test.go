package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// The judges take longer than the settlement of a partition, and their backlog has over half of the hot window.
func TestBacklogKeepsTheDiskWithinTheHotWindow(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				const hotBytes = 8 * tinyHotBytes // The blocks with the backlog's votes would fill a smaller window.
				s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 0)
				applyFault(s.nodes, func(n *node) { n.hotBytes = hotBytes }, nil)
				s.startUntilCommit()
				restoreJudges := applyFault(s.nodes, func(n *node) { n.judgeLatency = time.Minute }, func(n *node) { n.judgeLatency = 0 })
				defer restoreJudges()
				n := s.nodes[0]
				s.bundleShape = workload.Incompressible
				for n.getArchiveStatus().GetHotBytes() < hotBytes*3/4 {
					s.submit(requestOptions{})
					s.runFor(20 * time.Millisecond)
				}
				if isRestarted {
					n.kill()
					n.start()
				}
				for range 40 {
					if s.runFor(2 * time.Second); n.measureDisk() > hotBytes*9/8 {
						s.failf("%v uses %d bytes of disk for a window of %d", n, n.measureDisk(), hotBytes)
					}
				}
				s.runUntilAnswered()
				require.NoError(t, n.process.replica.GetIngress().CheckCapacity())
			})
		})
	}
}
