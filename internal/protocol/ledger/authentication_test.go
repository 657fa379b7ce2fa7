package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var forgedSignature = make([]byte, signing.SignatureSize)

func forgeAttempt(attempt *pb.Attempt) *pb.Attempt {
	attempt.SignedProposal.Signature = forgedSignature
	return attempt
}

func isForged(attempt *pb.Attempt) bool {
	return bytes.Equal(attempt.GetSignedProposal().GetSignature(), forgedSignature)
}

// requireInvalid requires that the ledger charges the ingress at once or after authenticationDelayMs.
func (h *harness) requireInvalid(attempt *pb.Attempt) {
	h.t.Helper()
	id := h.queueAttempt(3, attempt)
	ignored := slices.Concat(h.executeBlock(0).Ignored, h.executeBlock(authenticationDelayMs).Ignored)
	if len(ignored) != 1 || ignored[0].AttemptID != id || ignored[0].Ingress != 3 {
		h.t.Fatalf("ignored attempts are %v, expected %s of validator 3", ignored, id)
	}
	require.ErrorIs(h.t, ignored[0].Err, ErrInvalidAttempt)
}

func TestForgedAttemptReservesNoKey(t *testing.T) {
	h := newHarness(t)
	forged := h.admitAttempt(3, forgeAttempt(h.newAttempt(newProposal("key", "forged"), 60_000)))
	genuine := h.newAttempt(newProposal("key", "network"), 60_000)
	require.ErrorIs(t, h.checkAdmission(genuine), nil)
	id := h.queueAttempt(0, genuine)
	result := h.executeBlock(0)
	requireIDs(t, "admitted", result.Admitted, id)
	requireIDs(t, "closed", result.Closed, forged)
	h.requireIgnored(1, h.newAttempt(newProposal("key", "other"), 60_000), ErrKeyConflict)
}

func TestForgedAttemptChangesNeitherVotesNorExpiryOfAProposal(t *testing.T) {
	h := newHarness(t)
	h.queueVote(everyone, h.admitAttempt(3, forgeAttempt(h.newAttempt(newProposal("key", "network"), 1_000))), newRejection("/stale"))
	genuine := h.newAttempt(newProposal("key", "network"), 60_000)
	id := h.admitAttempt(0, genuine)
	h.requireIgnored(3, forgeAttempt(h.newAttempt(newProposal("key", "network"), 2_000)), ErrInvalidAttempt)
	h.queueEvidence(id)
	h.queueVote(everyone, id, newEndorsement(""))
	decision := h.requireDecision(h.executeBlock(0), committed, 0)
	requireEqual(t, "expiry", decision.GetSignedProposal().GetExpiresAtMs(), genuine.GetSignedProposal().GetExpiresAtMs())
}

func TestForgedAttemptsCountTowardNoLimit(t *testing.T) {
	h := newHarness(t)
	admitForged := func(key string) signing.Digest {
		return h.admitAttempt(3, forgeAttempt(h.newAttempt(newProposal(key, "network"), 60_000)))
	}
	for index := range 3 {
		id := admitForged(fmt.Sprint("rejected-", index))
		h.queueVote(everyone, id, newRejection("/hold"))
		h.queueStatement(everyone, id, ballot.Statement{Stored: true})
		h.queueStatement(newSpan(0, 5), id, ballot.Statement{Checked: true})
		h.executeBlock(authenticationDelayMs)
	}
	for index := range 3 {
		admitForged(fmt.Sprint("pending-", index))
	}
	requireEqual(t, "NeedsVotes", h.requirePending(h.admitProposal("genuine", "network")).NeedsVotes(), true)
	requireEqual(t, "proposal count", len(h.ledger.proposals), 1)
}

// countingVerifier counts the signatures under one key.
type countingVerifier struct {
	signing.Verifier
	key        *signing.PublicKey
	claimCount int
}

func (v *countingVerifier) Verify(claims ...signing.Claim) []bool {
	for _, claim := range claims {
		if bytes.Equal(claim.Key.Bytes, v.key.Bytes) {
			v.claimCount++
		}
	}
	return v.Verifier.Verify(claims...)
}

// startCountingHarness counts the verifications of the client's signatures.
func startCountingHarness(t *testing.T) (*harness, *countingVerifier) {
	fixture := newFixture(validatorCount)
	verifier := &countingVerifier{Verifier: fixture.Log.Committee.Verifier, key: fixture.Log.FindClient(newProposal("", "").GetClient()).Key}
	fixture.Log.Committee.Verifier = verifier
	return startHarness(t, fixture), verifier
}

func TestLateChecksCauseBoundedVerificationPerBlock(t *testing.T) {
	// The harness executes a block on two ledgers, and once more when it restores the block's snapshot.
	const genuineCount, forgedCount, ledgerCount = 3 * authenticationSampleSize, 20, 3
	h, verifier := startCountingHarness(t)
	for index := range genuineCount + forgedCount {
		attempt := h.newAttempt(newProposal(fmt.Sprint("key-", index), fmt.Sprint("network/", index)), 60_000)
		if index >= genuineCount {
			attempt = forgeAttempt(attempt)
		}
		h.queueAttempt(0, attempt)
	}
	h.executeBlock(0)
	for range genuineCount / authenticationSampleSize {
		verifier.claimCount = 0
		h.executeBlock(authenticationDelayMs)
		requireEqual(t, "verified signatures", verifier.claimCount, ledgerCount*authenticationSampleSize)
	}
	requireEqual(t, "ignored count", len(h.executeBlock(0).Ignored), forgedCount)
}

func TestEachClientSignatureOfRepeatedAttemptsIsVerifiedOnceInPrepare(t *testing.T) {
	h, verifier := startCountingHarness(t)
	proposal := newProposal("key", "network")
	for ingress, step := range []struct {
		name          string
		lifetimeMs    int64
		expectedCount int
	}{{"first attempt", 60_000, 0}, {"same signature", 60_000, 1}, {"same signature again", 60_000, 0}, {"new signature", 61_000, 1}} {
		attempt := h.newAttempt(proposal, step.lifetimeMs)
		attempt.Encoding.PackedSize += uint64(ingress)
		id := h.queueAttempt(ingress, attempt)
		header, payload := h.buildBlock(0)
		batch := DecodeBatch(payload)
		batch.VerifySignatures(h.Log)
		verifier.claimCount = 0
		h.ledger.Prepare(header.GetHeight(), batch)
		requireEqual(t, step.name+": signatures verified by Prepare", verifier.claimCount, step.expectedCount)
		requireIDs(t, "admitted", h.ledger.Execute(header, batch).Admitted, id)
		requireEqual(t, step.name+": signatures verified in all", verifier.claimCount, step.expectedCount)
	}
}

func TestChecksOfTValidatorsLogNoForgedProposal(t *testing.T) {
	h := newHarness(t)
	uncalibrated := newProposal("key", "network")
	uncalibrated.Change.Action = "dns.add_record"
	id := h.admitAttempt(3, forgeAttempt(h.newAttempt(uncalibrated, 60_000)))
	h.queueStatement(everyone, id, ballot.Statement{Stored: true})
	h.queueStatement(newSpan(0, 21), id, ballot.Statement{Checked: true})
	result := h.executeBlock(0)
	requireEqual(t, "entry count", len(result.Entries), 0)
	requireIDs(t, "closed", result.Closed, id)
}

func TestChecksOfTValidatorsReserveNoKeyForAForgedProposal(t *testing.T) {
	h := newHarness(t)
	for key, ageMs := range map[string]int64{"pending": 1, "dropped": h.Log.Parameters.GetEvidenceTimeoutMs()} {
		id := h.admitAttempt(3, forgeAttempt(h.newAttempt(newProposal(key, "forged"), 60_000)))
		h.queueStatement(newSpan(0, 21), id, ballot.Statement{Checked: true})
		h.runFor(ageMs)
		genuine := h.newAttempt(newProposal(key, "network"), 60_000)
		require.ErrorIs(t, h.checkAdmission(genuine), nil)
		h.admitAttempt(0, genuine)
	}
}
