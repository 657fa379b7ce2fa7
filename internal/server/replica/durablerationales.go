package replica

import (
	"errors"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// durableRationales holds the parts that keep the texts of the log's votes readable.
type durableRationales struct {
	finder     *rationale.Finder
	repairer   *rationale.ShardRepairer
	conversion *rationale.ConversionReporter
	handover   *rationale.HandoverReceiver
}

func newHandoverConfig(config Config) rationale.HandoverConfig {
	return rationale.HandoverConfig{
		Log: config.Log, Self: config.Self, Store: config.Store, Scheduler: config.Scheduler, Network: config.Network,
	}
}

// newDurableRationales needs the outbox, the evidence service and the archive.
func (r *Replica) newDurableRationales() *durableRationales {
	retrieve := func(durable *pb.RationaleBundle, done func([]byte, error)) {
		r.retriever.retrieveRationales(durable, done)
	}
	return &durableRationales{
		finder: rationale.NewFinder(r.config.Log, r.archive.GetRationaleIndex(), retrieve, r.RetrieveBundle),
		repairer: rationale.NewShardRepairer(rationale.ShardRepairerConfig{
			GetElapsed: r.environment.GetElapsed, RunAfterSync: r.syncer.RunAfterSharedSync,
			HasRecentShard: r.config.Store.HasRecentShard, RepairShard: r.evidence.RepairRationaleShard,
		}),
		conversion: rationale.NewConversionReporter(rationale.ConversionReporterConfig{
			IsRecorded: func() bool {
				return r.speculative.HasConverted(r.config.Log.Validators[r.config.Self].GetName())
			},
			IsSettled:     r.outbox.IsSettled,
			RequestBallot: r.outbox.RequestBallot,
			RunAfterSync:  r.syncer.RunAfterSync,
		}),
		handover: rationale.NewHandoverReceiver(newHandoverConfig(r.config)),
	}
}

func (r *Replica) handleRationaleHandover(peer int, handover *pb.RationaleHandover) {
	r.archiver.config.Rationales.handover.HandleHandover(
		peer,
		handover,
		r.archiver.oldHistory.LogSize,
		r.IsParticipating(),
	)
}

func (r *Replica) hasRationaleShards() bool {
	parts := r.archiver.config.Rationales
	return r.config.IsReadOnly || parts.repairer.IsComplete() && parts.handover.IsComplete()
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
	r.FindRationale(
		[]rationale.Query{{Entry: entry, Voter: voter, Digest: digest}},
		func(_ rationale.Text, err error) {
			if errors.Is(err, rationale.ErrNotDurable) {
				done(false, nil)
			} else {
				done(err == nil, err)
			}
		},
	)
}

// FindRationale reads from either tier the text of the first of queries that has one, and runs done on the loop.
func (r *Replica) FindRationale(queries []rationale.Query, done func(rationale.Text, error)) {
	r.archiver.config.Rationales.finder.FindAnyText(queries, done)
}

// MayHaveOldRationales reports whether a release before protocol version 4 may have stored rationales of the entry at
// index.
func (r *Replica) MayHaveOldRationales(index uint64) bool {
	return index < r.archiver.oldHistory.LogSize || !r.archiver.oldHistory.IsFinal
}

// AwaitsRationaleConversion reports whether this validator may have texts of the entry at index that it has not queued.
// It asks the ledger first, because the converter of a read-only replica never learns which entries are old.
func (r *Replica) AwaitsRationaleConversion(index uint64) bool {
	return r.MayHaveOldRationales(index) && r.archive.AwaitsConversion(index)
}
