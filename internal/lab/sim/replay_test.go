package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
)

func TestRestartTrustsOnlyTheBlocksAfterTheLastForgedBallot(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		target := s.getLeader(s.getTerm() + 3)
		s.getLeader(s.getTerm()).setBehaviors(adversary.ForgingLeader)
		s.startLoad(10, time.Second)
		s.runFor(5 * time.Second)
		var forgedHeight uint64
		for index, id := range s.checker.finalizedIDs {
			batch := ledger.DecodeBatch(s.checker.blocks[id].GetPayload())
			if batch.VerifySignatures(s.log); !batch.AreBallotsValid() {
				forgedHeight = uint64(index + 1)
			}
		}
		_, recovered := s.checker.recoverDurableState(target.process)
		first, end := recovered.Safety.GetFirstVerifiedHeight(), recovered.Safety.GetEndVerifiedHeight()
		if forgedHeight == 0 || first != forgedHeight+1 || end <= first {
			s.failf("the verified heights are [%d, %d), expected those after block %d", first, end, forgedHeight)
		}
		target.kill()
		target.start()
	})
}
