package sim

import (
	"errors"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A ballot from before a restart is ordered late, in a block that precedes a configuration change.
func TestBallotFromBeforeARestartDoesNotCompleteTheReadBarrier(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		leader, target := s.getLeader(s.getTerm()), s.getLeader(s.getTerm()+3)
		leader.isByzantine = true
		var withheld *pb.PeerMessage
		leader.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetBallot() == nil || sender != target.validator {
				return message
			}
			withheld = message
			return nil
		})
		stopLoad := s.startSteadyLoad(20 * time.Millisecond)
		s.runFor(250 * time.Millisecond) // No ballot becomes overdue.
		stopLoad()
		target.kill()
		target.start()
		for target.process.replica.GetView() == nil {
			s.runFor(10 * time.Millisecond)
		}
		var delayed []*pb.PeerMessage
		target.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetConsensus().GetProposal() != nil {
				delayed = append(delayed, message)
			}
			return nil
		})
		leader.process.replica.HandleMessage(target.validator, withheld)
		s.runFor(2100 * time.Millisecond)
		for s.operator.changeConfiguration(); s.operator.pending != nil; {
			s.runFor(10 * time.Millisecond)
		}
		result := errors.New("the barrier has not completed")
		target.process.replica.RunReadBarrier(func(err error) { result = err })
		for _, message := range delayed {
			target.process.replica.HandleMessage(leader.validator, message)
			if s.runFor(25 * time.Millisecond); result == nil {
				break
			}
		}
		if sequence := target.process.replica.GetGovernance().Log.Sequence; result == nil && sequence != s.operator.state.Log.Sequence {
			s.failf("the read barrier completed under configuration %d, expected %d", sequence, s.operator.state.Log.Sequence)
		}
	})
}
