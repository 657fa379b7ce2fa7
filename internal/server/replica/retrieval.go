package replica

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// tierHedgeDelay is the time after which a retrieval also asks the other tier. Either can lack a sealed bundle's shards
// and take seconds to fail: the hot one after disks were replaced, and the cold one in an outage of the object stores.
const tierHedgeDelay = 300 * time.Millisecond

// retrieval restores a sealed bundle from the tier that delivers first.
type retrieval struct {
	*Replica
	entry *pb.Entry
	// done is nil once it has run.
	done     func(*bundle.Bundle, error)
	isHedged bool
	// firstErr is that of the tier that failed first.
	firstErr error
}

// RetrieveBundle restores the evidence of a decision from the shards in either tier, and runs done on the loop.
func (r *Replica) RetrieveBundle(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	isSealed, isBelowFloor := entry.GetIndex() < r.archiver.getSealedSize(), entry.GetIndex() < r.config.Store.GetFloor().Index
	switch {
	case isSealed:
		started := &retrieval{Replica: r, entry: entry, done: done}
		started.askTier(isBelowFloor || r.archiver.prefersColdTier)
	case isBelowFloor || r.GetView() == nil:
		// A replica that lost its snapshots, with or without its floor, regains the catalog only as it catches up.
		r.config.Scheduler.RunAfter(maintenanceInterval, func() { r.RetrieveBundle(entry, done) })
	default:
		r.retrieveHot(entry, func(restored *bundle.Bundle, err error) {
			if err != nil && entry.GetIndex() < r.archiver.getSealedSize() {
				r.retrieveCold(entry, done)
			} else {
				done(restored, err)
			}
		})
	}
}

func (r *retrieval) askTier(isCold bool) {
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
	retrieve(r.entry, func(restored *bundle.Bundle, err error) {
		done := r.done
		switch {
		case done == nil:
		case err == nil:
			if r.done = nil; r.isHedged {
				r.archiver.prefersColdTier = isCold
			}
			done(restored, nil)
		case r.firstErr == nil:
			r.firstErr = err
			askOther()
		default:
			r.done = nil
			done(nil, errors.Join(r.firstErr, err))
		}
	})
	r.config.Scheduler.RunAfter(tierHedgeDelay, askOther)
}

func getManifestDigest(entry *pb.Entry) []byte {
	return entry.GetDecision().GetSignedProposal().GetProposal().GetManifestDigest()
}

func (r *Replica) retrieveHot(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	r.evidence.Retrieve(entry.GetEpoch(), entry.GetDecision().GetEncoding(), getManifestDigest(entry), done)
}

func (r *Replica) retrieveCold(entry *pb.Entry, done func(*bundle.Bundle, error)) {
	archive.Read(r.archiver.service, func(reader *archive.Reader) (*bundle.Bundle, error) {
		packed, err := reader.GetPackedBundle(entry.GetIndex())
		if err != nil {
			return nil, err
		}
		return r.evidence.Unpack(packed, getManifestDigest(entry))
	}, done)
}
