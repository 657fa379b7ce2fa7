package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestDecisionsInThreeRegionsTakeFewRoundTrips expects four rounds and the wait for the first, and from another region
// than the leader's one more round trip. A batch of rationales adds one round.
func TestDecisionsInThreeRegionsTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	t.Run("without texts", func(t *testing.T) { checkRoundTripsInThreeRegions(t, removeRationales, 7) })
	t.Run("with texts", func(t *testing.T) { checkRoundTripsInThreeRegions(t, nil, 8) })
}

func checkRoundTripsInThreeRegions(t *testing.T, editConfig func(*process, *replica.Config), roundTripCount time.Duration) {
	const regionCount, roundTrip = 3, 80 * time.Millisecond
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 10, byzantineCount: 1})
		applyFault(s.nodes, func(n *node) { n.editConfig = editConfig }, nil)
		s.startNodes()
		s.checkCommitResumes()
		term, leader := s.getTerm(), s.getLeader(s.getTerm())
		var regions [regionCount][]*node
		for _, sender := range s.nodes {
			regions[sender.index%regionCount] = append(regions[sender.index%regionCount], sender)
			for _, receiver := range s.nodes {
				if sender.index%regionCount != receiver.index%regionCount {
					s.network.links[sender.index][receiver.index].latency = roundTrip / 2
				}
			}
		}
		s.measureLatencies(s.nodes, 100*time.Millisecond, time.Second)
		for _, ingresses := range regions {
			maxMedian := roundTrip * roundTripCount
			if slices.Contains(ingresses, leader) {
				maxMedian -= roundTrip * 3 / 4
			}
			latencies := s.measureLatencies(ingresses, 37*time.Millisecond, 2*time.Second)
			median := latencies[len(latencies)/2]
			if t.Logf("median %v, maximum %v", median, slices.Max(latencies)); median > maxMedian || s.getTerm() != term {
				s.failf("the median decision took %v in term %d, expected at most %v in term %d", median, s.getTerm(), maxMedian, term)
			}
		}
	})
}

// TestLossOfPayloadPartsCostsNoDecision repeats its burst until minLossCount parts are lost, because the size of the
// blocks, and so the number of parts in one burst, depends on the admission's window.
func TestLossOfPayloadPartsCostsNoDecision(t *testing.T) {
	const lossInterval, minLossCount, maxBurstCount = 8, 2, 4
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		term, partCount := s.getTerm(), 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if message.GetPayloadPart() == nil {
				return false
			}
			partCount++
			return partCount%lossInterval == 0
		}
		for burstCount := 0; burstCount < maxBurstCount && partCount < minLossCount*lossInterval; burstCount++ {
			s.measureLatencies(s.nodes, 100*time.Microsecond, 45*time.Millisecond)
			t.Logf("%d parts after burst %d", partCount, burstCount+1)
		}
		if partCount < minLossCount*lossInterval || s.getTerm() != term {
			s.failf("%d parts were sent up to term %d, expected at least %d in term %d",
				partCount, s.getTerm(), minLossCount*lossInterval, term)
		}
	})
}
