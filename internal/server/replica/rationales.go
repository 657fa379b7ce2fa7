package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type rationaleParts struct {
	// disperser is nil in a read-only replica.
	disperser *rationale.Disperser
	holder    *rationale.Holder
}

func (p *rationaleParts) setConnected(peer int, isConnected bool) {
	if p.disperser != nil {
		p.disperser.SetConnected(peer, isConnected)
	}
}

func (p *rationaleParts) enterTerm() {
	if p.disperser != nil {
		p.disperser.EnterTerm()
	}
}

func sendRationaleMessage(network runloop.Network, peer int, message *pb.RationaleMessage) {
	network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: message}})
}

// newDisperserConfig lacks the fields that only a member has.
func newDisperserConfig(config Config, runAfterSync func(func()), send rationale.SendFunc) rationale.DisperserConfig {
	return rationale.DisperserConfig{Log: config.Log, Self: config.Self, Store: config.Store, Scheduler: config.Scheduler, Send: send, RunAfterSync: runAfterSync}
}

// HasBudget implements voting.Dispersal.
func (p *rationaleParts) HasBudget() bool { return p.holder.HasOwnBudget() }

// IsBlocked implements voting.Dispersal.
func (p *rationaleParts) IsBlocked() bool {
	return p.disperser == nil || p.disperser.IsStalled() || p.disperser.IsRecovering() || !p.holder.HasOwnCapacity()
}

// GetOrderingTime implements voting.Dispersal.
func (p *rationaleParts) GetOrderingTime() time.Duration { return p.disperser.GetOrderingTime() }

// RequestBundle implements voting.Dispersal.
func (p *rationaleParts) RequestBundle() { p.disperser.RequestBundle() }

func (r *Replica) handleDispersalChange() {
	if r.rationales.disperser.IsRefused() {
		r.rationales.holder.ExhaustOwnBudget()
	}
	r.voter.ReleaseVotes()
}

// connectRationales needs the outbox, the evidence service and the archive.
func (r *Replica) connectRationales() {
	send := func(peer int, message *pb.RationaleMessage) {
		if peer == r.config.Self {
			r.config.Scheduler.RunAfter(0, func() { r.handleRationaleMessage(peer, message) })
		} else {
			sendRationaleMessage(r.config.Network, peer, message)
		}
	}
	r.rationales.holder = rationale.NewHolder(rationale.HolderConfig{
		Environment: r.environment, Speculative: r.speculative, Finalized: r.finalized, Syncer: r.syncer, Outbox: r.outbox, Send: send,
		IsParticipating: r.IsParticipating,
	})
	if !r.config.IsReadOnly {
		config := newDisperserConfig(r.config, r.syncer.RunAfterSync, send)
		config.GetProgress, config.FlushTexts, config.HandleChange = r.rationales.holder.GetOwnProgress, r.voter.FlushTexts, r.handleDispersalChange
		config.RequestBlock = func() {
			if r.IsParticipating() && !r.finalized.IsCutOff() && !r.HasUnfinalizedContent() {
				r.outbox.RequestHeartbeat()
			}
		}
		r.rationales.disperser = rationale.StartDisperser(config)
	}
}

func (r *Replica) handleRationaleMessage(peer int, message *pb.RationaleMessage) {
	switch {
	case r.config.IsReadOnly:
	case message.GetHandover() != nil:
		r.handleRationaleHandover(peer, message.GetHandover())
	case message.GetOffer() != nil:
		r.rationales.holder.HandleOffer(peer, message.GetOffer())
	case message.GetReply() != nil:
		r.rationales.disperser.HandleReply(peer, message.GetReply())
	}
}
