package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The checks of f+1 liars make a forged attempt available. No validator judges it, and the ledger removes it without an entry.
func TestRetryReplacesAnAvailableForgedAttempt(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 10, byzantineCount: 1})
		s.runUntilAnswered()
		s.exceedsByzantineCount = true
		leader := s.getLeader(s.getTerm())
		followers := s.listOthers([]*node{leader})
		firstIngress, forger, recorded := followers[0], followers[1], (*pb.Push)(nil)
		for _, liar := range followers[1:3] {
			liar.setBehaviors(adversary.FalseConfirmations)
		}
		dropsBallots := true
		for _, n := range s.nodes {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if sender != firstIngress.validator {
					return message
				}
				for _, push := range message.GetEvidence().GetPushBatch().GetPushes() {
					if len(push.GetPacked()) > 0 {
						recorded = proto.CloneOf(push)
					}
				}
				if message.GetBallot() != nil && dropsBallots {
					return nil
				}
				return message
			})
		}
		retried := s.submit(requestOptions{ingress: firstIngress, hedgeDelay: time.Hour})
		s.runFor(100 * time.Millisecond)
		firstIngress.kill()

		attempt := &pb.Attempt{}
		requireNoError(signing.Unmarshal(recorded.GetAttempt(), attempt))
		attempt.SignedProposal.ExpiresAtMs--
		forger.process.Broadcast(runloop.LaneBulk, wrapPushes(&pb.Push{Attempt: signing.Marshal(attempt), Packed: recorded.GetPacked(), Salt: recorded.GetSalt(), Checker: true}))
		signed := ballot.Sign(s.log.Committee.Scope, forger.process, &pb.Ballot{Validator: uint32(forger.validator), Attempts: []*pb.Attempt{attempt}}, nil)
		forger.process.Send(leader.validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
		s.runUntil(commitDeadline, pollInterval, func() error {
			if !leader.process.replica.IsAvailable(retried.proposalID) {
				return errors.New("the forged attempt is not available")
			}
			return nil
		})

		retried.ingress, dropsBallots = leader, false
		retried.sendAttempt()
		s.runUntil(commitDeadline, pollInterval, s.findUnansweredRequest)
	})
}
