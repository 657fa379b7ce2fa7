package rationale

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxOrderingPushBytes is the size up to which a push takes the ordering lane, on which it waits behind no evidence.
const maxOrderingPushBytes = 32 << 10

// pusher codes this validator's batches and sends each member its part.
type pusher struct {
	config Config
	holder *Holder
	// timely holds the authors of the ballots in the latest block that had a quorum of them.
	timely     validatorset.Set
	batchCount int
}

func (p *pusher) handleProposed(batch *ledger.Batch) {
	var authors validatorset.Set
	for index := range batch.Ballots { // A copy of the element would race with VerifySignatures.
		if author := batch.Ballots[index].Ballot.GetValidator(); author < uint32(p.config.Log.Committee.GetSize()) {
			authors.Add(int(author))
		}
	}
	if authors.Count() >= p.config.Log.Committee.GetQuorumSize() {
		p.timely = authors
	}
}

// chooseCheckers returns 2f+1 validators, so that liars cannot withhold the f+1 checks that the ledger needs.
// They include this one, and otherwise rotate among the timely ones.
func (p *pusher) chooseCheckers() validatorset.Set {
	validatorCount, checkerCount := p.config.Log.Committee.GetSize(), 2*p.config.Log.ByzantineCount+1
	checkers := validatorset.New(p.config.Self)
	p.batchCount++
	for offset := 0; offset < 2*validatorCount && checkers.Count() < checkerCount; offset++ {
		peer := (p.config.Self + p.batchCount*(checkerCount-1) + offset) % validatorCount
		if p.timely.Contains(peer) || offset >= validatorCount {
			checkers.Add(peer)
		}
	}
	return checkers
}

// pushBatch is called while the ballot with its result is built. The pushes leave after that ballot and its block vote.
// It sends none if isPushed, which may be nil, reports that the members have the root.
func (p *pusher) pushBatch(
	ciphertexts [][]byte, heights *pb.RationaleHeights, isPushed func(root signing.Digest) bool,
) ballot.RationaleBatch {
	packed := packBundle(ciphertexts, heights)
	encoding, shards := p.holder.coder.Encode(packed)
	if isPushed != nil && isPushed(signing.Digest(encoding.GetShardRoot())) {
		return ballot.NewRationaleBatch(encoding, heights)
	}
	self, checkers := p.config.Self, p.chooseCheckers()
	p.config.Scheduler.RunAfter(0, func() {
		p.holder.storeShard(shards[self], encoding.GetPackedSize(), true)
		for offset := 1; offset < len(shards); offset++ {
			peer := (self + offset) % len(shards)
			push := &pb.RationalePush{Encoding: encoding, Packed: packed}
			if !checkers.Contains(peer) {
				push.Packed, push.ShardData, push.ShardProof = nil, shards[peer].GetData(), shards[peer].GetProof()
			}
			lane := runloop.LaneOrdering
			if len(push.Packed)+len(push.ShardData) > maxOrderingPushBytes {
				lane = runloop.LaneBulk
			}
			message := &pb.RationaleMessage{Body: &pb.RationaleMessage_Push{Push: push}}
			p.config.Network.Send(peer, lane, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: message}})
		}
	})
	return ballot.NewRationaleBatch(encoding, heights)
}
