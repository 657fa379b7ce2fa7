package adversary

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// attemptEdits each turn a client's attempt into one that is not authentic.
var attemptEdits = []func(*pb.Attempt){
	func(attempt *pb.Attempt) {
		attempt.SignedProposal.Signature = flipBit(attempt.GetSignedProposal().GetSignature())
	},
	func(attempt *pb.Attempt) { attempt.SignedProposal.ExpiresAtMs-- },
	func(attempt *pb.Attempt) { attempt.SignedProposal.Proposal.IdempotencyKey += "-forged" },
	func(attempt *pb.Attempt) { attempt.SignedProposal.Proposal.Change.Resource += "-forged" },
	func(attempt *pb.Attempt) { attempt.PolicyDigest = nil },
}

// newForgedAttempts forges one attempt from each bundle that the validator pushes or receives. Peers derive their
// shards from the original's bundle, so only the signature or the domain can stop it.
func newForgedAttempts(a *Adversary) strategy {
	seen, _ := simplelru.NewLRU[signing.Digest, struct{}](maxForgeries, nil) // It fails only for a size below 1.
	forgeAttempts := func(message *pb.PeerMessage) {
		for _, push := range message.GetEvidence().GetPushBatch().GetPushes() {
			original, id := new(pb.Attempt), signing.HashEncodedAttempt(push.GetAttempt())
			if len(push.GetPacked()) == 0 || seen.Contains(id) || signing.Unmarshal(push.GetAttempt(), original) != nil || !a.isAuthentic(original) {
				continue
			}
			seen.Add(id, struct{}{})
			attempt := proto.CloneOf(original)
			if attemptEdits[a.random.IntN(len(attemptEdits))](attempt); proto.Equal(attempt, original) {
				continue
			}
			a.config.Network.Broadcast(runloop.LaneBulk, wrapPushes(&pb.Push{Attempt: signing.Marshal(attempt), Packed: push.GetPacked(), Salt: push.GetSalt(), Checker: true}))
			a.sendToLeader(wrapBallot(a.signBallot([]*pb.Attempt{attempt}, nil)))
		}
	}
	return strategy{
		dropsReceived: func(_ int, message *pb.PeerMessage) bool {
			forgeAttempts(message)
			return false
		},
		rewriteSent: func(_ int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
			forgeAttempts(message)
			return message
		},
	}
}

// isAuthentic keeps two adversaries from forging each other's forgeries without end.
func (a *Adversary) isAuthentic(attempt *pb.Attempt) bool {
	claim, err := a.config.Log.InspectAttempt(attempt)
	return err == nil && a.config.Log.Committee.Verifier.Verify(claim)[0]
}
