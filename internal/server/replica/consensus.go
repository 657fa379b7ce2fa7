package replica

import (
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// This file connects the consensus core to the other parts.

func wrapConsensusMessage(message *pb.ConsensusMessage) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: message}}
}

// Tick lets the consensus core act on its timers and on new work, and schedules its next tick.
func (r *Replica) Tick() {
	r.publishView() // Clients need not wait while Tick executes the next block.
	now := r.environment.GetElapsed()
	next := r.core.Tick(now)
	r.voter.UpdateParticipation(now)
	r.publishView()
	if r.tickAt != 0 && r.tickAt <= next {
		return
	}
	r.tickAt = next
	r.config.Scheduler.RunAfter(next-now, func() {
		if r.tickAt == next {
			r.tickAt = 0
			r.Tick()
		}
	})
}

// GetLeader implements mempool.Consensus.
func (r *Replica) GetLeader() int { return r.leader }

// GetTerm implements mempool.Consensus.
func (r *Replica) GetTerm() uint64 { return r.core.GetStatus().Term }

// SuspectLeader implements mempool.Consensus.
func (r *Replica) SuspectLeader() { r.core.SuspectLeader(r.environment.GetElapsed()) }

// HasUnfinalizedContent implements mempool.Consensus.
func (r *Replica) HasUnfinalizedContent() bool {
	return r.executor.GetContentHeight() > r.finalized.GetHeight()
}

// Send implements consensus.Host.
func (r *Replica) Send(peer int, message *pb.ConsensusMessage) {
	r.config.Network.Send(peer, runloop.LaneOrdering, wrapConsensusMessage(message))
}

// Broadcast implements consensus.Host.
func (r *Replica) Broadcast(message *pb.ConsensusMessage) {
	r.config.Network.Broadcast(runloop.LaneOrdering, wrapConsensusMessage(message))
}

// SendBlocks implements consensus.Host.
func (r *Replica) SendBlocks(peer int, firstHeight uint64, build func([]*pb.Block) *pb.ConsensusMessage) {
	r.transfer.ReadBlocks(peer, firstHeight, func(blocks []*pb.Block) {
		r.config.Network.Send(peer, runloop.LaneBulk, wrapConsensusMessage(build(blocks)))
	})
}

// StoreBlock implements consensus.Host.
func (r *Replica) StoreBlock(id signing.Digest, block *pb.Block) {
	r.config.Store.AppendBlock(id, block)
	r.executor.AddProposed(id, block)
}

// PrefetchBlocks implements consensus.Host.
func (r *Replica) PrefetchBlocks(blocks []*pb.Block) { r.executor.PrefetchBlocks(blocks) }

// Persist implements consensus.Host.
func (r *Replica) Persist(state *pb.SafetyState, token uint64) {
	r.config.Store.AppendSafety(state)
	startedAt := r.environment.GetElapsed()
	r.snapshots.RunWhenDurable(func() {
		r.prober.recordSync()
		r.mempool.RecordSync(r.environment.GetElapsed() - startedAt)
		r.voter.RunAfterVerdicts(func() {
			// The ballot precedes the block vote, so that the leader has it before it can build the next block.
			r.outbox.SendBallot()
			r.core.HandlePersisted(r.environment.GetElapsed(), token)
			r.Tick()
		})
	})
	for _, block := range r.executor.DecodeProposed() {
		if r.IsParticipating() {
			r.voter.HandleProposed(block)
		}
	}
}

// HasWork implements consensus.Host. It includes content in the last finalized block, because followers learn of its
// finality from the next proposal.
func (r *Replica) HasWork() bool {
	return r.speculative.IsEpochEnding() || r.mempool.HasContent() || r.executor.GetContentHeight() >= r.finalized.GetHeight()
}

// BuildPayload implements consensus.Host.
func (r *Replica) BuildPayload() []byte { return r.mempool.BuildPayload() }

// Certify implements consensus.Host.
func (r *Replica) Certify(certificate *pb.QuorumCertificate) {
	if certificate.GetHeader().GetCheckpoint().GetEpochEnd() != nil && r.finalized.GetCertificate().GetHeader().GetCheckpoint().GetEpochEnd() == nil {
		r.endEpoch(certificate)
	}
	r.executor.SetCertificate(certificate)
}

// EnterTerm implements consensus.Host.
func (r *Replica) EnterTerm(term uint64, leader int) {
	r.leader = leader
	r.executor.DropUndecoded()
	r.voter.EnterTerm()
	r.mempool.EnterTerm(term)
}

// RequestSnapshot implements consensus.Host.
func (r *Replica) RequestSnapshot(checkpoint *pb.Checkpoint) {
	r.snapshots.DownloadSnapshot(checkpoint)
}
