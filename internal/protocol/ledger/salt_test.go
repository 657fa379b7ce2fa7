package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const saltedLifetimeMs = 30_000

// newSaltedAttempt returns an attempt of one proposal. An empty salt gives no salt_digest.
func (h *harness) newSaltedAttempt(salt string) *pb.Attempt {
	attempt := h.newAttempt(newProposal("key", "network"), saltedLifetimeMs)
	if signed := attempt.GetSignedProposal(); salt != "" {
		attempt.SignedProposal = signing.SignSaltedProposal(
			h.Log.ID, h.Client, signed.GetProposal(), []byte(salt), signed.GetExpiresAtMs())
	}
	return attempt
}

func TestAttemptWithAnotherSaltIsIgnoredUntilTheProposalExpires(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.admitAttempt(0, h.newSaltedAttempt("first"))
	h.requireIgnored(1, h.newSaltedAttempt("second"), ErrTooManyPending)
	h.requireIgnored(1, h.newSaltedAttempt(""), ErrTooManyPending)
	h.runFor(1000)
	h.admitAttempt(1, h.newSaltedAttempt("first"))
	h.runFor(saltedLifetimeMs + 1000)
	h.admitAttempt(1, h.newSaltedAttempt("second"))
}

func TestIngressCannotReplaceTheSaltDigest(t *testing.T) {
	t.Parallel()
	for _, forgedDigest := range [][]byte{nil, signing.HashSalt([]byte("forged"))} {
		h := newHarness(t)
		authentic, forged := h.newSaltedAttempt("secret"), h.newSaltedAttempt("secret")
		forged.SignedProposal.SaltDigest = forgedDigest
		h.admitAttempt(0, forged)
		h.admitAttempt(1, authentic)
		h.requireIgnored(2, forged, errClientSignature)
	}
}
