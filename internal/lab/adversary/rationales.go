package adversary

import (
	"bytes"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Behaviors of an author, a holder and a leader towards batches of rationales.
const (
	// EquivocatedRationales gives a random half of the validators another batch, which a second ballot announces.
	EquivocatedRationales Behavior = "equivocated-rationales"
	// WithheldRationales pushes each batch to nobody, to one validator less than a quorum, or to a bare quorum.
	WithheldRationales Behavior = "withheld-rationales"
	// MiscodedRationales announces a root whose shards have valid proofs but are no codeword, and claims to check it.
	MiscodedRationales Behavior = "miscoded-rationales"
	// FalseAcknowledgements acknowledges and checks every batch on sight, and stores none.
	FalseAcknowledgements Behavior = "false-acknowledgements"
	// IgnoredRationales neither stores nor acknowledges the batches of others.
	IgnoredRationales Behavior = "ignored-rationales"
	// CensoredRationales, as the leader, omits every ballot that announces a batch or carries texts.
	CensoredRationales Behavior = "censored-rationales"
)

// rationaleFormatByte begins every batch that passes a check.
const rationaleFormatByte = 0x80

// forgedBatch replaces a batch of the replica.
type forgedBatch struct {
	encoding *pb.Encoding
	packed   []byte
	shards   []*pb.Shard
	// recipients get it.
	recipients validatorset.Set
}

func isRationalePush(_ int, message *pb.PeerMessage) bool {
	return message.GetRationale().GetPush() != nil
}

func wrapRationalePush(push *pb.RationalePush) *pb.PeerMessage {
	message := &pb.RationaleMessage{Body: &pb.RationaleMessage_Push{Push: push}}
	return &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: message}}
}

// newBatchForger returns a function that gives the same forgery for each recent encoding.
// It calls edit on each new one.
func (a *Adversary) newBatchForger(edit func(*forgedBatch)) func(*pb.Encoding) *forgedBatch {
	coder := a.newCoder()
	forgeries, _ := simplelru.NewLRU[string, *forgedBatch](maxForgeries, nil) // It fails only for a size below 1.
	return func(original *pb.Encoding) *forgedBatch {
		forged, isFound := forgeries.Get(string(original.GetShardRoot()))
		if !isFound {
			forged = &forgedBatch{
				packed: append([]byte{rationaleFormatByte}, a.generateBytes(int(original.GetPackedSize()))...),
			}
			forged.encoding, forged.shards = coder.Encode(forged.packed)
			edit(forged)
			forgeries.Add(string(original.GetShardRoot()), forged)
		}
		return forged
	}
}

func (f *forgedBatch) buildPush(peer int, isChecker bool) *pb.PeerMessage {
	if isChecker {
		return wrapRationalePush(&pb.RationalePush{Encoding: f.encoding, Packed: f.packed})
	}
	return wrapRationalePush(
		&pb.RationalePush{
			Encoding:   f.encoding,
			ShardData:  f.shards[peer].GetData(),
			ShardProof: f.shards[peer].GetProof(),
		},
	)
}

// replaceBatch returns a copy of a ballot message that announces the forgery of its batch, or nil if it announces none.
// The copy keeps the block vote.
func (a *Adversary) replaceBatch(message *pb.PeerMessage, forge func(*pb.Encoding) *forgedBatch) *pb.PeerMessage {
	body := decodeBallot(message)
	batch, err := ballot.DecodeRationaleBatch(body.GetRationaleBatch())
	if err != nil {
		return nil
	}
	body.RationaleBatch = ballot.NewRationaleBatch(forge(batch.BuildEncoding()).encoding, batch.BuildHeights()).Encode()
	signed := &pb.SignedBallot{Body: signing.Marshal(body), VotedBlockId: getSignedBallot(message).GetVotedBlockId()}
	claim, _ := ballot.BuildClaim(a.config.Log.Committee, signed, body) // The replica has named itself.
	if signed.Signature = a.config.Signer.Sign(claim.Message); message.GetBallot() == nil {
		return &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}}
	}
	return wrapBallot(signed)
}

func newEquivocatedRationales(a *Adversary) strategy {
	forge := a.newBatchForger(
		func(forged *forgedBatch) { forged.recipients = a.selectPeers(a.config.Log.Committee.GetSize() / 2) },
	)
	return strategy{rewriteSent: func(peer int, lane runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if conflicting := a.replaceBatch(message, forge); conflicting != nil {
			if a.random.IntN(2) == 0 {
				message, conflicting = conflicting, message
			}
			a.config.Network.Send(peer, lane, conflicting)
		}
		if push := message.GetRationale().
			GetPush(); push != nil &&
			forge(push.GetEncoding()).recipients.Contains(peer) {
			return forge(push.GetEncoding()).buildPush(peer, len(push.GetPacked()) > 0)
		}
		return message
	}}
}

func newWithheldRationales(a *Adversary) strategy {
	var latestRoot []byte
	var recipients validatorset.Set
	return strategy{rewriteSent: func(peer int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		push := message.GetRationale().GetPush()
		if push == nil {
			return message
		}
		if root, quorumSize := push.GetEncoding().
			GetShardRoot(),
			a.config.Log.Committee.GetQuorumSize(); !bytes.Equal(
			root,
			latestRoot,
		) {
			latestRoot, recipients = root, a.selectPeers([]int{0, quorumSize - 2, quorumSize - 1}[a.random.IntN(3)])
		}
		if !recipients.Contains(peer) {
			return nil
		}
		return message
	}}
}

// newMiscodedRationales gives each checker the content, which fails the check, and then its shard.
func newMiscodedRationales(a *Adversary) strategy {
	forge := a.newBatchForger(func(forged *forgedBatch) {
		for _, shard := range forged.shards {
			shard.Data = a.generateBytes(len(shard.GetData()))
		}
		forged.encoding = erasure.CommitShards(forged.encoding.GetPackedSize(), forged.shards)
	})
	return strategy{
		handleBlock: a.forgeAcknowledgements(func(author int) bool { return author == a.config.Self }),
		rewriteSent: func(peer int, lane runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
			if replaced := a.replaceBatch(message, forge); replaced != nil {
				return replaced
			}
			push := message.GetRationale().GetPush()
			if push == nil {
				return message
			}
			if len(push.GetPacked()) > 0 {
				a.config.Network.Send(peer, lane, forge(push.GetEncoding()).buildPush(peer, true))
			}
			return forge(push.GetEncoding()).buildPush(peer, false)
		},
	}
}

// forgeAcknowledgements returns a handleBlock function that acknowledges and checks the batches of the selected
// authors.
func (a *Adversary) forgeAcknowledgements(isSelected func(author int) bool) func(*pb.Block) {
	return func(block *pb.Block) {
		var acknowledgements []ballot.RationaleAcknowledgement
		batch := ledger.DecodeBatch(block.GetPayload())
		for offset, announced := range batch.Rationales {
			if isSelected(announced.Author) {
				acknowledgements = append(acknowledgements, ballot.RationaleAcknowledgement{
					Position:   ballot.Position{Height: block.GetHeader().GetHeight(), Offset: uint32(offset)},
					ListDigest: batch.RationalesDigest, IsChecked: true,
				})
			}
		}
		if len(acknowledgements) > 0 {
			a.sendToLeader(wrapBallot(ballot.Sign(a.config.Log.Committee.Scope, a.config.Signer, &pb.Ballot{
				Validator: uint32(
					a.config.Self,
				),
				Sequence:                  a.sequence,
				TimestampMs:               a.config.Scheduler.GetWallClockMs(),
				RationaleAcknowledgements: ballot.EncodeRationaleAcknowledgements(acknowledgements),
			}, nil)))
		}
	}
}

func newFalseAcknowledgements(a *Adversary) strategy {
	return strategy{
		dropsReceived: isRationalePush,
		handleBlock:   a.forgeAcknowledgements(func(int) bool { return true }),
	}
}

func newIgnoredRationales(*Adversary) strategy { return strategy{dropsReceived: isRationalePush} }

// newCensoredRationales passes on the block vote of no such ballot, because it has only one signature.
func newCensoredRationales(*Adversary) strategy {
	return strategy{dropsReceived: func(_ int, message *pb.PeerMessage) bool {
		received := decodeBallot(message)
		return len(received.GetRationaleBatch())+len(received.GetRationaleCiphertexts()) > 0
	}}
}
