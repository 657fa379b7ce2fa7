package replica

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

type rationaleParts struct {
	// disperser is nil in a read-only replica.
	disperser *rationale.Disperser
	holder    *rationale.Holder
	finder    *rationale.Finder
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
		IsParticipating: r.IsParticipating, RepairShard: r.evidence.RepairRationaleShard,
	})
	r.rationales.finder = rationale.NewFinder(r.config.Log, r.archive.ListRationaleCandidates, func(durable *pb.RationaleBundle, done func([]byte, error)) {
		r.retriever.retrieveRationales(durable, done)
	}, r.RetrieveBundle)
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
	case message.GetOffer() != nil:
		r.rationales.holder.HandleOffer(peer, message.GetOffer())
	case message.GetReply() != nil:
		r.rationales.disperser.HandleReply(peer, message.GetReply())
	}
}

func (r *Replica) hasRationaleShards() bool {
	return r.config.IsReadOnly || r.rationales.holder.IsComplete()
}

// queueOldRationales implements archive.Config.QueueOldRationales.
func (r *Replica) queueOldRationales(entry *pb.Entry, texts [][]byte, done func(error)) {
	r.retriever.retrieveBundle(entry, func(evidence *bundle.Bundle, err error) {
		if err != nil {
			done(err)
			return
		}
		var converted []storage.QueuedRationale
		r.config.Scheduler.RunJob(runloop.PoolEvidence, func() {
			key := rationale.DeriveKey(evidence)
			for _, text := range texts {
				converted = append(converted, key.EncryptText(text, entry.GetHeight()))
			}
		}, func() {
			for _, queued := range converted {
				queued.IsConverted = true
				r.config.Store.QueueRationale(queued)
			}
			done(nil)
		})
	})
}

// hasDurableRationale implements archive.Config.HasDurableRationale.
func (r *Replica) hasDurableRationale(entry *pb.Entry, voter int, digest signing.Digest, done func(bool, error)) {
	r.FindRationale(rationale.Query{Entry: entry, Voter: voter, Digest: digest, NeedsSalt: true}, func(_ rationale.Text, err error) {
		if errors.Is(err, rationale.ErrNotDurable) {
			done(false, nil)
		} else {
			done(err == nil, err)
		}
	})
}

// FindRationale reads a text from the durable bundles in either tier, and runs done on the loop.
func (r *Replica) FindRationale(query rationale.Query, done func(rationale.Text, error)) {
	r.rationales.finder.FindText(query, done)
}

// MayHaveOldRationales reports whether a release before protocol version 4 may have stored rationales of the entry at index.
func (r *Replica) MayHaveOldRationales(index uint64) bool {
	return index < r.archiver.oldHistory.LogSize || !r.archiver.oldHistory.IsFinal
}
