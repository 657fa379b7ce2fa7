package adversary

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// falseDistance is how far ahead of the chain a false claim lies.
const falseDistance = 1 << 60

// maxForgeries is at least the number of attempts in one batch of pushes.
const maxForgeries = 64

// forgery is an encoded attempt with its shards.
type forgery struct {
	attempt []byte
	shards  []*pb.Shard
}

func newWithheldShards(*Adversary) strategy {
	return strategy{dropsReceived: func(_ int, message *pb.PeerMessage) bool { return message.GetEvidence().GetPullRequest() != nil }}
}

func isBundleRequest(_ int, message *pb.PeerMessage) bool {
	return message.GetEvidence().GetPullRequest().GetAttemptId() != nil
}

func newDroppedEvidence(*Adversary) strategy {
	return strategy{dropsReceived: isBundleRequest, rewriteSent: func(_ int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if message.GetEvidence().GetPushBatch() != nil {
			return nil
		}
		return message
	}}
}

// newInconsistentShards replaces each attempt by one whose shards all have valid proofs, but restore other bytes than
// the bundle that comes with them. Nobody gets the evidence of the replica's own attempt.
func newInconsistentShards(a *Adversary) strategy {
	coder := a.newCoder()
	forgeries, _ := simplelru.NewLRU[string, forgery](maxForgeries, nil) // It fails only for a size below 1.
	ensureForgery := func(original []byte) forgery {
		forged, isFound := forgeries.Get(string(original))
		if !isFound {
			attempt := new(pb.Attempt)
			_ = signing.Unmarshal(original, attempt) // The own replica encoded it.
			attempt.Encoding, forged.shards = coder.Encode(a.generateBytes(int(attempt.GetEncoding().GetPackedSize())))
			forged.attempt = signing.Marshal(attempt)
			forgeries.Add(string(original), forged)
			a.sendToLeader(wrapBallot(a.signBallot([]*pb.Attempt{attempt}, nil)))
		}
		return forged
	}
	return strategy{dropsReceived: isBundleRequest, rewriteSent: func(peer int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		batch := message.GetEvidence().GetPushBatch()
		if batch == nil {
			return message
		}
		var pushes []*pb.Push
		for _, push := range batch.GetPushes() {
			forged := ensureForgery(push.GetAttempt())
			shard := forged.shards[peer]
			pushes = append(pushes, &pb.Push{Attempt: forged.attempt, ShardData: shard.GetData(), ShardProof: shard.GetProof(), Packed: push.GetPacked(), Salt: push.GetSalt(), Checker: push.GetChecker()})
		}
		return wrapPushes(pushes...)
	}}
}

func (a *Adversary) newCoder() *erasure.Coder {
	committee := a.config.Log.Committee
	coder, _ := erasure.NewCoder(committee.GetSize(), committee.GetFaultTolerance()+1) // Genesis admits only sizes that have a code.
	return coder
}

// newFalseHeights turns each progress report into a false one, or into a certificate with a false header.
func newFalseHeights(a *Adversary) strategy {
	return strategy{rewriteSent: func(_ int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if message.GetConsensus().GetProgress() == nil || a.block == nil {
			return message
		}
		if a.random.IntN(2) == 0 {
			return buildProgressReport(falseDistance)
		}
		certificate := proto.CloneOf(a.block.GetParentCertificate())
		certificate.Header = &pb.BlockHeader{
			Version: certificate.GetHeader().GetVersion(), Epoch: certificate.GetHeader().GetEpoch(), Term: a.block.GetHeader().GetTerm(),
			Round: falseDistance, Height: falseDistance,
			Checkpoint: &pb.Checkpoint{Height: falseDistance, LogSize: falseDistance, SnapshotHeight: falseDistance},
		}
		update := &pb.CertificateUpdate{Certificates: &pb.CertificateSet{HighestCertificate: certificate}}
		return wrapConsensus(&pb.ConsensusMessage{Body: &pb.ConsensusMessage_Update{Update: update}})
	}}
}

func buildProgressReport(term uint64) *pb.PeerMessage {
	report := &pb.ProgressReport{Term: term, CertifiedView: &pb.ConsensusView{Term: term, Round: term}}
	return wrapConsensus(&pb.ConsensusMessage{Body: &pb.ConsensusMessage_Progress{Progress: report}})
}

// newCorruptTransfer corrupts one element of each list in a response, so that a valid prefix may precede the damage.
func newCorruptTransfer(a *Adversary) strategy {
	return strategy{rewriteSent: func(_ int, _ runloop.Lane, message *pb.PeerMessage) *pb.PeerMessage {
		if message.GetSyncResponse() == nil && message.GetConsensus().GetBlockResponse() == nil && message.GetEvidence().GetPullResponse() == nil {
			return message
		}
		corrupt := proto.CloneOf(message)
		a.corruptElement(corrupt.GetSyncResponse().GetSnapshotParts())
		a.corruptElement(corrupt.GetSyncResponse().GetEntries().GetEntries())
		a.corruptBlock(corrupt.GetSyncResponse().GetBlocks())
		a.corruptBlock(corrupt.GetConsensus().GetBlockResponse().GetBlocks())
		if pulled := corrupt.GetEvidence().GetPullResponse(); pulled != nil {
			pulled.Packed = flipBit(pulled.GetPacked())
			if pulled.GetShard() != nil {
				pulled.Shard.Data = flipBit(pulled.GetShard().GetData())
			}
		}
		return corrupt
	}}
}

func (a *Adversary) corruptElement(elements [][]byte) {
	if len(elements) > 0 {
		index := a.random.IntN(len(elements))
		elements[index] = flipBit(elements[index])
	}
}

// corruptBlock alters a part of one block that its ID covers, or one that it does not.
func (a *Adversary) corruptBlock(blocks []*pb.Block) {
	if len(blocks) == 0 {
		return
	}
	switch block, part := blocks[a.random.IntN(len(blocks))], a.random.IntN(3); {
	case part == 0:
		block.Header.Height += falseDistance
	case part == 1 && block.GetParentCertificate() != nil:
		block.ParentCertificate.Signatures = flipBit(block.GetParentCertificate().GetSignatures())
	default:
		block.Payload = append(block.Payload, 0)
	}
}
