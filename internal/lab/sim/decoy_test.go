package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// proposeDecoys makes the leader send the victims a conflicting block in each round, with attempts that it never orders.
// If shiftsPositions is set, they precede the real attempts, so that no position in that block is right.
// The filters at the victims rewrite only what the leader sends.
func (leader *node) proposeDecoys(victims []*node, shiftsPositions bool) {
	leader.isByzantine = true
	p, template := leader.process, leader.capturePush()
	var decoys []*pb.Attempt
	var pushDecoy func()
	pushDecoy = func() {
		attempt, push := forgeAttempt(template, int(leader.now))
		decoys = append(decoys[max(len(decoys)-1, 0):], attempt)
		for _, n := range victims {
			p.Send(n.validator, runloop.LaneBulk, wrapPushes(push))
		}
		leader.runAfter(2*time.Second, pushDecoy)
	}
	pushDecoy()
	conflicts := map[*pb.PeerMessage]*pb.PeerMessage{}
	for _, n := range victims {
		n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			proposal := message.GetConsensus().GetProposal()
			if sender != leader.validator || proposal == nil {
				return message
			}
			if conflicts[message] == nil {
				conflicting := proto.CloneOf(proposal)
				decoyBallot := ballot.Sign(p.epoch.Committee.Scope, p, &pb.Ballot{Validator: uint32(p.self), Attempts: decoys}, nil)
				ballots := append(require.Value(ballot.DecodePayload(signing.ProtocolVersion, proposal.GetBlock().GetPayload())), decoyBallot)
				if shiftsPositions {
					slices.Reverse(ballots)
				}
				conflicting.Block.Payload = ballot.EncodePayload(ballots)
				digest := signing.HashPayload(conflicting.Block.Payload)
				conflicting.Block.Header.PayloadDigest = digest[:]
				conflicts[message] = wrapProposal(conflicting)
				leader.checker.observeMessage(p, conflicts[message])
			}
			return conflicts[message]
		})
	}
}

// TestVictimsOfDecoyBlocksAreCounted deceives t validators, too few to end the term and too many to commit without.
func TestVictimsOfDecoyBlocksAreCounted(t *testing.T) {
	t.Parallel()
	for name, shiftsPositions := range map[string]bool{"appended decoys": false, "shifted positions": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
				leader := s.getLeader(s.getTerm())
				followers := s.listOthers([]*node{leader})
				victims, ingress := followers[:s.log.Committee.GetFaultTolerance()], followers[len(followers)-1]
				leader.proposeDecoys(victims, shiftsPositions)
				// The leader's own statements are missing too, so even the storage quorum needs a victim.
				leader.setBehaviors(adversary.BadJustifications)
				leader.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
					if message.GetEvidence() != nil {
						return nil
					}
					return message
				})
				for range 10 {
					s.runFor(130 * time.Millisecond)
					if r := s.submit(requestOptions{ingress: ingress}); r.waitForOutcome(250*time.Millisecond) != pb.Outcome_OUTCOME_COMMITTED {
						s.failf("%v has no commit after 250 ms", r)
					}
				}
				leader.kill()
			})
		})
	}
}
