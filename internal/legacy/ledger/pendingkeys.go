package ledger

import "github.com/pilgrim-cloud/declog/signing"

// IsKeyPending reports whether an undecided proposal has the idempotency key keyID. A proposal counts once more than f validators
// have checked it, so a lying ingress cannot make a key pending.
func (l *Ledger) IsKeyPending(keyID signing.Digest) bool {
	p := l.proposals[keyID]
	return p != nil && l.IsPending(p.id) && l.hasAuthenticAttempts(p)
}
