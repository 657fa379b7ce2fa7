package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// This file connects the consensus core to the other parts.

func wrapConsensusMessage(message *pb.ConsensusMessage) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: message}}
}

func (r *Replica) handleConsensusMessage(peer int, message *pb.ConsensusMessage) {
	isEarlyCertificate := peer == r.leader && message.GetUpdate() != nil
	if isEarlyCertificate {
		r.mempool.SendAttempts()
	}
	startedAt := r.environment.GetElapsed()
	r.core.HandleMessage(startedAt, peer, message)
	if r.Tick(); message.GetProposal() != nil {
		r.environment.RecordStepSince(trace.VoterProposal, startedAt)
	} else if isEarlyCertificate {
		r.environment.RecordStepSince(trace.VoterCertificate, startedAt)
	}
}

// Tick lets the consensus core act on its timers and on new work, and schedules its next tick.
func (r *Replica) Tick() {
	if r.rounds.isCollecting() {
		r.rounds.recordCertificate(r.core.GetStatus().CertifiedID, r.mempool.HasContent() || r.HasUnfinalizedContent())
	}
	r.applyEffects()
	var now, next time.Duration
	for isDue := true; isDue; isDue = r.applyEffects() {
		now = r.environment.GetElapsed()
		r.mempool.Tick(now)
		next = r.core.Tick(now, consensus.Demand{
			HasWork: r.hasWork(), HasRecords: r.mempool.HasContent(), ExpectsBlock: r.HasUnfinalizedContent(),
			LacksDeciders: r.mempool.LacksDeciders, IsCongested: r.mempool.IsCongested(),
		})
	}
	next = min(next, r.mempool.GetNextTick())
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

// GetConsensusStatus implements mempool.Consensus.
func (r *Replica) GetConsensusStatus() consensus.Status { return r.core.GetStatus() }

// SuspectLeader implements mempool.Consensus.
func (r *Replica) SuspectLeader() { r.core.SuspectLeader(r.environment.GetElapsed()) }

// MeasureQuorumDelay implements mempool.Consensus.
func (r *Replica) MeasureQuorumDelay() { r.core.MeasureQuorumDelay(r.environment.GetElapsed()) }

// HasUnfinalizedContent implements mempool.Consensus.
func (r *Replica) HasUnfinalizedContent() bool {
	return r.executor.GetContentHeight() > r.finalized.GetHeight()
}

// applyEffects reports whether it has executed a block, which can make further steps of the core possible.
func (r *Replica) applyEffects() (hasExecuted bool) {
	for effect := range r.core.TakeEffects() {
		switch effect := effect.(type) {
		case consensus.Send:
			r.config.Network.Send(effect.Peer, runloop.LaneOrdering, wrapConsensusMessage(effect.Message))
		case consensus.Broadcast:
			r.config.Network.Broadcast(runloop.LaneOrdering, wrapConsensusMessage(effect.Message))
		case consensus.SendBlocks:
			r.sendBlocks(effect.Peer, effect.Request)
		case consensus.StoreBlock:
			r.config.Store.AppendBlock(effect.ID, effect.Block)
			r.executor.AddProposed(effect.ID, effect.Block)
			r.environment.Timelines.RecordBlock(effect.Block.GetHeader().GetHeight(), r.environment.GetElapsed())
		case consensus.Persist:
			r.persistState(effect)
		case consensus.PrepareSafetyFile:
			r.safetyWriter.saveState(r.config.SafetyFile, effect.FileState, func() {})
		case consensus.BuildPayload:
			r.rounds.recordProposal(r.environment.GetElapsed(), r.core.Propose(r.mempool.BuildPayload(effect.Round)))
		case consensus.Execute:
			if r.GetView() != nil {
				r.publishView() // Clients need not wait for the execution of the next block.
			}
			startedAt := r.environment.GetElapsed()
			r.core.HandleExecuted(effect.ID, r.executeBlock(effect.ID, effect.Block))
			r.environment.RecordStepSince(trace.VoterExecution, startedAt)
			hasExecuted = true
		case consensus.Finalize:
			startedAt := r.environment.GetElapsed()
			r.finalizeBlock(effect.ID, effect.Block)
			r.environment.RecordStepSince(trace.VoterFinalization, startedAt)
		case consensus.RollBack:
			r.executor.RollBack(r.snapshots.GetLatest, r.finishRollback)
		case consensus.Certify:
			r.setCertificate(effect.Certificate)
		case consensus.EnterTerm:
			r.enterTerm(effect.Term, effect.Leader)
		case consensus.PrefetchBlocks:
			r.executor.PrefetchBlocks(effect.Blocks)
		case consensus.RequestSnapshot:
			r.snapshots.DownloadSnapshot(effect.Checkpoint)
		case consensus.Halt:
			r.halt(addHaltRemedy(effect.Cause))
		}
	}
	return hasExecuted
}

func addHaltRemedy(cause error) error {
	if errors.Is(cause, consensus.ErrForked) {
		return fmt.Errorf("%w; keep its data directory, which may have entries that the others have lost, and check them with 'declog audit --receipt' (docs/operations/backup.md)", cause)
	}
	return fmt.Errorf("%w; restart the validator to execute the blocks again, and if that fails, start the release of its peers with an empty data directory", cause)
}

func (r *Replica) sendBlocks(peer int, request *pb.BlockRequest) {
	r.transfer.ReadBlocks(peer, request, func(blocks []*pb.Block) {
		r.config.Network.Send(peer, runloop.LaneBulk, wrapConsensusMessage(r.core.BuildBlockResponse(request, blocks)))
	})
}

func (r *Replica) persistState(effect consensus.Persist) {
	r.storeState(effect.State)
	r.mempool.RecordProposal()
	startedAt := r.environment.GetElapsed()
	r.runWhenPersisted(effect, func() {
		r.prober.recordSync()
		r.mempool.RecordSync(r.environment.GetElapsed() - startedAt)
		r.executor.RunAfterDecoding(func() {
			r.environment.RecordStepSince(trace.VoterVote, startedAt)
			r.sendVote(effect.Token)
		})
	})
	r.decodeProposed()
}

func (r *Replica) sendVote(token uint64) {
	startedAt := r.environment.GetElapsed()
	// The ballot precedes the block vote, so that the leader has it before it can build the next block.
	r.outbox.SendBallot(func(ballotDigest signing.Digest) *pb.BlockVote {
		return r.core.HandlePersisted(r.environment.GetElapsed(), token, ballotDigest)
	})
	r.environment.RecordStepSince(trace.VoterBallot, startedAt)
	r.mempool.RecordVote()
	r.Tick()
	r.executor.PrepareProposed()
}

// hasWork includes content in the last finalized block, because followers learn of its
// finality from the next proposal.
func (r *Replica) hasWork() bool {
	return r.speculative.IsEpochEnding() || r.mempool.HasContent() || r.executor.GetContentHeight() >= r.finalized.GetHeight()
}

func (r *Replica) setCertificate(certificate *pb.QuorumCertificate) {
	if certificate.GetHeader().GetCheckpoint().GetEpochEnd() != nil && r.finalized.GetCertificate().GetHeader().GetCheckpoint().GetEpochEnd() == nil {
		r.endEpoch(certificate)
	}
	r.executor.SetCertificate(certificate)
	r.holdCertificate(certificate)
}

func (r *Replica) enterTerm(term uint64, leader int) {
	r.leader, r.rounds = leader, roundTracer{environment: r.environment}
	r.executor.DropUndecoded()
	r.executor.DropLookahead()
	r.slowHost.EnterTerm()
	r.voter.EnterTerm()
	r.rationales.author.EnterTerm()
	r.mempool.EnterTerm(term)
}
