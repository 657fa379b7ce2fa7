package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A ballot from before a restart is ordered late, in a block that precedes a configuration change.
func TestBallotFromBeforeARestartDoesNotCompleteTheReadBarrier(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		leader, target := s.getLeader(s.getTerm()), s.getLeader(s.getTerm()+3)
		leader.isByzantine = true
		var withheld *pb.PeerMessage
		firstProcess := target.process
		leader.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetBallot() == nil || sender != target.validator {
				return message
			}
			if target.process == firstProcess {
				withheld = message
			}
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
		// The operator's random choice may be the target. Its retry could come after the target has stalled long enough to refuse any barrier.
		s.operator.changeConfiguration()
		for s.operator.submitAction(leader.process, s.operator.pending); s.operator.pending != nil; {
			s.runFor(10 * time.Millisecond)
		}
		s.runFor(50 * time.Millisecond) // The receipt precedes the proposal that carries its certificate.
		if !slices.ContainsFunc(delayed, func(message *pb.PeerMessage) bool { return containsBallot(message, withheld.GetBallot()) }) {
			s.failf("none of the %d delayed proposals has the ballot from before the restart", len(delayed))
		}
		errPending := errors.New("the barrier is pending")
		result := errPending
		target.process.replica.RunReadBarrier(func(err error) { result = err })
		for _, message := range delayed {
			target.process.replica.HandleMessage(leader.validator, message)
			if s.runFor(25 * time.Millisecond); !errors.Is(result, errPending) {
				break
			}
		}
		switch sequence, expected := target.process.replica.GetGovernance().Log.Sequence, s.operator.state.Log.Sequence; {
		case sequence == expected:
		case result == nil:
			s.failf("the read barrier completed under configuration %d, expected %d", sequence, expected)
		default:
			s.failf("%v has configuration %d and the result %q, expected a pending barrier until configuration %d", target, sequence, result, expected)
		}
	})
}

func containsBallot(proposal *pb.PeerMessage, signed *pb.SignedBallot) bool {
	for _, included := range ledger.DecodeBatch(proposal.GetConsensus().GetProposal().GetBlock().GetPayload()).Ballots {
		if bytes.Equal(included.Signed.GetBody(), signed.GetBody()) {
			return true
		}
	}
	return false
}
