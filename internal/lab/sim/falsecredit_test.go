package sim

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// forgeCredits makes each ballot that one of the liars sends to a leader carry credit, under the liar's own signature.
func (s *simulation) forgeCredits(credit *pb.Credit, liars ...*node) {
	for _, liar := range liars {
		liar.isByzantine = true
		for _, n := range s.listOthers(liars) {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if sender != liar.validator || message.GetBallot() == nil {
					return message
				}
				body := require.Value(ballot.Decode(message.GetBallot()))
				body.Credit = credit
				forged := ballot.SignBody(s.log.Committee.Scope, liar.process, signing.Marshal(body))
				return &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: forged}}
			})
		}
	}
}
