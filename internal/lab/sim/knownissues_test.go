package sim

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestSilentValidatorOfFourDoesNotBlockAReinstalledValidator(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, byzantineCount: 1})
		watermarks := s.startWithLocalWatermarks(nil)
		s.checkHistoryIsComplete()
		s.nodes[3].kill()
		watermarks.reinstall(s.nodes[0], vfs.NewCrashableMem())
		s.runFor(commitDeadline)
		knownbug.ExpectFailure(t, "C1x", s.nodes[0].process.replica.GetIngress().CheckCapacity())
	})
}
