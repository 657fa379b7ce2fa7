package sim

import (
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A client leaves a silent ingress only after a multiple of the storage delay that another validator hints.
func TestFalseCreditNeitherDelaysHedgesNorStopsAdmission(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		s.forgeCredits(&pb.Credit{StorageDelayMs: math.MaxUint32, Overloaded: true}, s.getLeader(s.getTerm()+3))
		for range 10 {
			s.runFor(500 * time.Millisecond)
			for _, n := range s.listHonestNodes() {
				if delayMs := n.process.replica.GetIngress().GetIngressHint().GetStorageDelayMs(); delayMs > 500 {
					s.failf("%v hints a storage delay of %d ms, expected at most 500", n, delayMs)
				}
			}
		}
		s.checkCommitResumes()
	})
}

func TestLiarAndOneValidatorWithoutMemoryDoNotThrottleTheCluster(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 12, byzantineCount: 1, lineageCount: 4})
		liar, exhausted := s.nodes[10], s.nodes[11]
		for _, n := range []*node{liar, exhausted} {
			n.editConfig = func(_ *process, config *replica.Config) { config.GetFreeMemoryBytes = func() int64 { return 0 } }
		}
		s.startNodes()
		s.runFor(time.Second)
		s.submitPending(30, requestOptions{ingress: s.nodes[1]})
	})
}
