package ingress

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

type pendingAttempt struct {
	client, domain string
	proposalID     signing.Digest
	storedAt       time.Duration
	// bundleBytes is the packed size, or the uncompressed size if that is known and larger. Readers hold the latter
	// until they vote.
	bundleBytes int64
	// diskBytes is what the attempt takes of the hot window until it is decided.
	diskBytes int64
	// isOwn means that the attempt counts toward this validator's max_pending_per_ingress.
	isOwn bool
}

// pendingAttempts holds the cluster's available attempts. No faulty ingress can add one without a client's signature
// and evidence.
type pendingAttempts struct {
	attempts    map[signing.Digest]pendingAttempt
	diskBacklog load.DiskBacklog
	// changes holds those since the last call of takeChanges.
	changes []load.PendingChange
}

func (p *pendingAttempts) addAttempt(id signing.Digest, attempt pendingAttempt) {
	p.attempts[id] = attempt
	p.countAttempt(attempt, 1)
}

func (p *pendingAttempts) removeAttempt(id signing.Digest) (removed pendingAttempt, wasPending bool) {
	if removed, wasPending = p.attempts[id]; wasPending {
		p.countAttempt(removed, -1)
		delete(p.attempts, id)
	}
	return removed, wasPending
}

func (p *pendingAttempts) countAttempt(attempt pendingAttempt, count int) {
	p.diskBacklog.AddBytes(attempt.domain, attempt.client, int64(count)*attempt.diskBytes)
	p.changes = append(p.changes, load.PendingChange{
		Client: attempt.client, BundleBytes: attempt.bundleBytes, IsOwn: attempt.isOwn, Count: count,
	})
}

// takeChanges returns a slice that is valid until the next change.
func (p *pendingAttempts) takeChanges() []load.PendingChange {
	changes := p.changes
	p.changes = changes[:0]
	return changes
}

// updateSize replaces the packed size of an attempt whose bundle has arrived after its storage.
func (p *pendingAttempts) updateSize(id signing.Digest, contentSize uint64) {
	if attempt, isPending := p.attempts[id]; isPending && int64(contentSize) > attempt.bundleBytes {
		p.removeAttempt(id)
		attempt.bundleBytes = int64(contentSize)
		p.addAttempt(id, attempt)
	}
}
