package adversary

import (
	"math"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	ballotsPerBurst = 4
	// burstsPerOverdueBallot lets each overdue ballot be finalized before the next, so that the peers time all.
	burstsPerOverdueBallot = 5
	pushedBundleBytes      = 64 << 10
	viewsPerBurst          = 4
	// replayedBlockCount is the distance from the tip at which a flood requests blocks.
	replayedBlockCount = 256
)

func newRequestFlood(a *Adversary) strategy {
	var latest ledger.BatchAttempt
	return strategy{
		handleBlock: func(block *pb.Block) {
			if attempts := ledger.DecodeBatch(block.GetPayload()).Attempts; len(attempts) > 0 {
				latest = attempts[0]
			}
		},
		sendBurst: func() {
			checkpoint := a.block.GetParentCertificate().GetHeader().GetCheckpoint()
			attemptID, firstHeight := latest.ID, max(checkpoint.GetHeight(), replayedBlockCount+1)-replayedBlockCount
			for _, request := range []*pb.ConsensusMessage{
				{Body: &pb.ConsensusMessage_BlockRequest{BlockRequest: &pb.BlockRequest{FirstHeight: firstHeight}}},
				{Body: &pb.ConsensusMessage_RecoveryRequest{RecoveryRequest: &pb.RecoveryRequest{Nonce: a.generateBytes(len(signing.Digest{}))}}},
			} {
				a.config.Network.Broadcast(runloop.LaneOrdering, wrapConsensus(request))
			}
			for _, request := range []*pb.PullRequest{
				{Target: &pb.PullRequest_AttemptId{AttemptId: attemptID[:]}},
				{Target: &pb.PullRequest_ShardRoot{ShardRoot: latest.Attempt.GetEncoding().GetShardRoot()}},
			} {
				a.config.Network.Broadcast(runloop.LaneBulk, wrapEvidence(&pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{PullRequest: request}}))
			}
			requests := []*pb.SyncRequest{
				{Body: &pb.SyncRequest_Blocks{Blocks: &pb.BlockRangeRequest{LastHeight: checkpoint.GetHeight(), Count: math.MaxUint64}}},
				{Body: &pb.SyncRequest_Entries{Entries: &pb.EntryRangeRequest{Count: checkpoint.GetLogSize(), LogSize: checkpoint.GetLogSize()}}},
				{Body: &pb.SyncRequest_SnapshotParts{SnapshotParts: &pb.SnapshotPartsRequest{SnapshotHeight: checkpoint.GetSnapshotHeight()}}},
			}
			request := requests[a.random.IntN(len(requests))]
			a.config.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
		},
	}
}

func newBallotFlood(a *Adversary) strategy {
	burstCount := 0
	return strategy{sendBurst: func() {
		for range ballotsPerBurst {
			a.sendToLeader(wrapBallot(a.signMalformedBallot(a.config.Self, a.sequence)))
		}
		if burstCount++; burstCount%burstsPerOverdueBallot == 0 {
			// The sequence must be above that of the replica, which may have sent one ballot per block since the last burst.
			a.sequence += replayedBlockCount
			overdue := &pb.PeerMessage_OverdueBallot{OverdueBallot: a.signMalformedBallot(a.config.Self, a.sequence)}
			a.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: overdue})
		}
	}}
}

func newPushFlood(a *Adversary) strategy {
	coder := a.newCoder()
	return strategy{sendBurst: func() {
		packed := a.generateBytes(pushedBundleBytes)
		encoding, shards := coder.Encode(packed)
		proposal := &pb.Proposal{Version: signing.FormatVersion, ManifestDigest: a.generateBytes(len(signing.Digest{}))}
		attempt := signing.Marshal(&pb.Attempt{SignedProposal: &pb.SignedProposal{Proposal: proposal}, Encoding: encoding})
		for _, peer := range a.listPeers() {
			// Without a bundle, nothing shows the receiver that the shard belongs to no proposal.
			push := &pb.Push{Attempt: attempt, ShardData: shards[peer].GetData(), ShardProof: shards[peer].GetProof()}
			if a.random.IntN(2) == 0 {
				push.Packed = packed
			}
			a.config.Network.Send(peer, runloop.LaneBulk, wrapPushes(push))
		}
	}}
}

// newViewFlood sends a provably invalid proposal only now and then, because peers ignore its sender for a while.
func newViewFlood(a *Adversary) strategy {
	const burstsPerProposal = 200
	committee, leaders := a.config.Log.Committee, a.config.Log.Leaders
	return strategy{sendBurst: func() {
		broadcast := func(message *pb.PeerMessage) { a.config.Network.Broadcast(runloop.LaneOrdering, message) }
		term := a.block.GetHeader().GetTerm()
		if a.getLeader(term) != a.config.Self { // A leader's complaint is its resignation.
			broadcast(wrapConsensus(consensus.SignComplaint(committee, a.config.Signer, term)))
		}
		for range viewsPerBurst {
			futureTerm := term + 1 + a.random.Uint64N(falseDistance)
			broadcast(wrapConsensus(consensus.SignComplaint(committee, a.config.Signer, futureTerm)))
			broadcast(wrapConsensus(consensus.SignVote(committee, a.config.Signer, signing.Digest(a.generateBytes(len(signing.Digest{}))))))
			broadcast(buildProgressReport(futureTerm))
		}
		if a.random.IntN(burstsPerProposal) == 0 {
			ownTerm := term + uint64(len(leaders))
			for a.getLeader(ownTerm) != a.config.Self {
				ownTerm++
			}
			payloadDigest := signing.HashPayload(nil)
			broadcast(wrapProposal(&pb.BlockProposal{Block: &pb.Block{Header: &pb.BlockHeader{
				Version: signing.ProtocolVersion, Epoch: committee.Epoch, Term: ownTerm, Round: 1, Height: 1,
				ParentId: committee.LogID[:], PayloadDigest: payloadDigest[:], Checkpoint: &pb.Checkpoint{},
			}}}))
		}
	}}
}
