package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestLiarsCannotIncriminateAnHonestLeader has liars hide their overdue ballots from the leader, offer them before anyone
// else, and ignore the requests.
func TestLiarsCannotIncriminateAnHonestLeader(t *testing.T) {
	for _, latency := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
				term, leader := s.getTerm(), s.getLeader(s.getTerm())
				followers := s.listOthers([]*node{leader})
				liars, honest := followers[:2], followers[2:]
				s.network.baseLatency = latency
				s.startSteadyLoad(100 * time.Millisecond)
				requestCount := 0
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if message.GetBallotRequest() != nil {
						requestCount++
					}
					return false
				}
				for step := range uint64(10) {
					sequence := (step + 1) << 20
					offer := &pb.BallotOffer{Ballots: []*pb.BallotReference{{Author: uint32(liars[0].validator), Sequence: sequence + 100}}}
					for _, liar := range liars {
						liar.process.Send(leader.validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_BallotOffer{BallotOffer: offer}})
					}
					for receivers := range slices.Chunk(honest, 2) {
						sequence++
						liars[0].sendOverdueBallot(receivers, sequence, 100)
					}
					s.runFor(900 * time.Millisecond)
				}
				if s.getTerm() != term || requestCount < 20 {
					s.failf("the term went from %d to %d with %d requests, expected no change and at least 20", term, s.getTerm(), requestCount)
				}
			})
		})
	}
}
