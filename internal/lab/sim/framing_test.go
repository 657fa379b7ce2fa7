package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestLiarsCannotIncriminateAnHonestLeader has liars hide their overdue ballots from the leader, offer them before anyone
// else, and ignore the requests.
func TestLiarsCannotIncriminateAnHonestLeader(t *testing.T) {
	t.Parallel()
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

// The followers hold small overdue ballots, which no full block excuses. The leader gets large ones with the same sequences, which take turns.
func TestOverdueBallotsOfTwoSizesDoNotIncriminateAnHonestLeader(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
		term, leaders := s.getTerm(), []*node{s.getLeader(s.getTerm())}
		followers, liarCount := s.listOthers(leaders), s.log.Committee.GetFaultTolerance()
		s.network.baseLatency = 70 * time.Millisecond
		s.startSteadyLoad(100 * time.Millisecond)
		for step := range uint64(10) {
			for _, liar := range followers[:liarCount] {
				liar.sendOverdueBallot(leaders, (step+1)<<20, 200<<10)
				liar.sendOverdueBallot(followers[liarCount:], (step+1)<<20, 100)
			}
			s.runFor(600 * time.Millisecond)
		}
		if s.getTerm() != term {
			s.failf("the term is %d, expected %d", s.getTerm(), term)
		}
	})
}
