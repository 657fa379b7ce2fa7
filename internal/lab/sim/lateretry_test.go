package sim

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestRetryAfterTheIdempotencyWindowGetsTheFirstDecision(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes)
		stopLoad()
		admitter, result := s.nodes[0].process.replica.GetIngress(), errors.New("the retry has no answer")
		message := s.requests[0].buildMessage()
		message.UndecidedAtMs, message.UndecidedSignature = 0, nil
		admitter.Submit(require.Value(admitter.Prepare(message)), ingress.Waiter{OnDone: func(index uint64, err error) {
			if result = err; index != 0 {
				s.failf("the retry is decided at index %d, expected 0", index)
			}
		}})
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
	})
}

func TestLyingIngressCannotHaveALateRetryDecidedAgain(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		liar, recorded := s.getLeader(s.getTerm()+3), (*pb.Push)(nil)
		liar.isByzantine = true
		liar.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			if pushes := message.GetEvidence().GetPushBatch().GetPushes(); recorded == nil && len(pushes) > 0 {
				recorded = proto.CloneOf(pushes[0])
			}
			return message
		})
		retried := s.submit(requestOptions{ingress: s.getLeader(s.getTerm())})
		s.runUntilAnswered()
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntil(settlingTimeout, pollInterval, func() error {
			for _, n := range s.nodes {
				if index, err := n.process.store.FindKey(signing.HashIdempotencyKey(retried.proposal)); err == nil {
					return fmt.Errorf("%v still has the key of entry %d", n, index)
				}
			}
			return nil
		})
		stopLoad()
		for _, forgedTimeMs := range []int64{0, liar.process.GetWallClockMs()} {
			attempt, message := &pb.Attempt{}, retried.buildMessage()
			requireNoError(signing.Unmarshal(recorded.GetAttempt(), attempt))
			if attempt.SignedProposal, attempt.UndecidedAtMs = message.GetSignedProposal(), forgedTimeMs; forgedTimeMs == 0 {
				attempt.UndecidedSignature = nil
			}
			batch := &pb.PushBatch{Pushes: []*pb.Push{{Attempt: signing.Marshal(attempt), Packed: recorded.GetPacked(), Checker: true}}}
			liar.process.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: batch}}}})
			signed := ballot.Sign(s.log.Committee.Scope, liar.process, &pb.Ballot{Validator: uint32(liar.validator), Attempts: []*pb.Attempt{attempt}}, nil)
			liar.process.Send(s.getLeader(s.getTerm()).validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
			// The checker of the log fails on a second entry with the key.
			retried.endorsedBy = validatorset.Set{}
			if s.runFor(commitDeadline); retried.endorsedBy.IsEmpty() {
				s.failf("no validator has judged the attempt with undecided_at_ms %d", forgedTimeMs)
			}
		}
	})
}
