package replica

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// tierHedgeDelay is the time after which a retrieval also asks the other tier. Either can lack a sealed bundle's shards
// and take seconds to fail: the hot one after disks were replaced, and the cold one in an outage of the object stores.
const tierHedgeDelay = 300 * time.Millisecond

// retriever restores the bundles of decisions and of rationales.
type retriever struct {
	environment   *environment.Environment
	finalized     *execution.FinalizedLedger
	evidence      *evidence.Service
	archive       *archive.Service
	getSealedSize func() uint64
	// prefersColdTier is set if the archive won the last retrieval that asked both tiers.
	prefersColdTier bool
}

// retrieval restores a sealed bundle from the tier that delivers first.
type retrieval[T any] struct {
	retriever                 *retriever
	retrieveHot, retrieveCold func(done func(T, error))
	// done is nil once it has run.
	done     func(T, error)
	isHedged bool
	// firstErr is that of the tier that failed first.
	firstErr error
}

func (r *retriever) retrieveBundle(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	isSealed, mayBeEvicted := entry.GetIndex() < r.getSealedSize(), entry.GetIndex() < r.environment.Store.GetFirstRequiredIndex()
	switch {
	case isSealed:
		started := &retrieval[*bundle.Bundle]{
			retriever: r, done: done,
			retrieveHot:  func(done func(*bundle.Bundle, error)) { r.evidence.Retrieve(entry, done) },
			retrieveCold: func(done func(*bundle.Bundle, error)) { r.retrieveCold(entry, done) },
		}
		started.askTier(mayBeEvicted || r.prefersColdTier)
	case mayBeEvicted || r.finalized.GetView() == nil:
		// A replica that lost its snapshots, with or without its low watermark, regains the catalog only as it catches up.
		r.environment.Scheduler.RunAfter(environment.MaintenanceInterval, func() { r.retrieveBundle(entry, done) })
	default:
		r.evidence.Retrieve(entry, func(restored *bundle.Bundle, err error) {
			if err != nil && entry.GetIndex() < max(r.getSealedSize(), r.archive.GetLaterSealedSize()) {
				r.retrieveCold(entry, done)
			} else {
				done(restored, err)
			}
		})
	}
}

// retrieveRationales restores the content of a durable bundle of rationales.
func (r *retriever) retrieveRationales(durable *pb.RationaleBundle, done func([]byte, error)) {
	started := &retrieval[[]byte]{
		retriever: r, done: done,
		retrieveHot: func(done func([]byte, error)) { r.evidence.RetrieveRationales(durable, done) },
		retrieveCold: func(done func([]byte, error)) {
			archive.Read(r.archive, func(reader *archive.Reader) ([]byte, error) { return reader.GetPackedRationales(durable) }, done)
		},
	}
	started.askTier(durable.GetHeight() < r.environment.Store.GetLowWatermark().Height)
}

func (r *retrieval[T]) askTier(isCold bool) {
	askOther := func() {
		if r.done != nil && !r.isHedged {
			r.isHedged = true
			r.askTier(!isCold)
		}
	}
	retrieve := r.retrieveHot
	if isCold {
		retrieve = r.retrieveCold
	}
	retrieve(func(restored T, err error) {
		done := r.done
		switch {
		case done == nil:
		case err == nil:
			if r.done = nil; r.isHedged {
				r.retriever.prefersColdTier = isCold
			}
			done(restored, nil)
		case r.firstErr == nil:
			r.firstErr = err
			askOther()
		default:
			r.done = nil
			done(restored, errors.Join(r.firstErr, err))
		}
	})
	r.retriever.environment.Scheduler.RunAfter(tierHedgeDelay, askOther)
}

// retrieveCold unpacks outside the disk pool, which commits need.
func (r *retriever) retrieveCold(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	archive.Read(r.archive, func(reader *archive.Reader) ([]byte, error) { return reader.GetPackedBundle(entry.GetIndex()) }, func(packed []byte, err error) {
		if err != nil {
			done(nil, err)
		} else {
			r.evidence.UnpackDecided(entry, packed, done)
		}
	})
}

// GetEvidenceService returns the service that restores and unpacks bundles. Most of its methods are confined to the loop.
func (r *Replica) GetEvidenceService() *evidence.Service { return r.retriever.evidence }
