package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals(t *testing.T) {
	var violation error
	runScenario(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 0)
		for _, n := range s.nodes[1:] {
			n.hotBytes = 16 * tinyHotBytes
		}
		s.startNodes()
		s.checkCommitResumes()
		defer s.stopBuckets(s.nodes)()
		defer s.startSteadyLoad(archiveLoadInterval)()
		s.runFor(90 * time.Second)
		if status := s.nodes[0].getArchiveStatus(); status.GetHotBytes() > tinyHotBytes*9/8 {
			violation = fmt.Errorf("hot_bytes is %d with a window of %d", status.GetHotBytes(), status.GetHotWindowBytes())
		}
	})
	knownbug.ExpectFailure(t, "N74", violation, "hot_bytes is")
}
