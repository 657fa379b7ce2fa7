package verify

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestEveryAssertionNeedsABallot(t *testing.T) {
	for expectedText, edit := range map[string]func(*ballot.Statement){
		"validator 1 backs its storage acknowledgement": func(s *ballot.Statement) { s.Stored = false },
		"validator 1 backs its evidence check":          func(s *ballot.Statement) { s.Checked = false },
		"validator 1 backs its VERDICT_ENDORSE":         func(s *ballot.Statement) { s.Vote = rejection },
		"validator 1 backs its confirmation":            func(s *ballot.Statement) { s.Confirmations = s.Confirmations[1:] },
		"backs its VERDICT_ENDORSE citing": func(s *ballot.Statement) {
			s.Vote = proto.CloneOf(s.Vote)
			s.Vote.Citations[0].Location += "/other"
		},
	} {
		b := newBuilder(t, standard, workload.Valid)
		entry := b.buildReceipt()
		edit(&b.statements[1])
		signed := b.buildFull()
		entry.Evidence, entry.Ballots, entry.Attempts = signed.Evidence, signed.Ballots, signed.Attempts
		b.requireInvalid(entry, expectedText)
	}
}

func TestBallotMustConcernTheDecidedAttempt(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	for expectedText, edit := range map[string]func(*pb.Attempt){
		"backs its storage acknowledgement": func(a *pb.Attempt) { a.Encoding.PackedSize++ },
		"backs its VERDICT_ENDORSE":         func(a *pb.Attempt) { a.PolicyDigest = nil },
		"another proposal": func(a *pb.Attempt) {
			a.SignedProposal.Proposal.IdempotencyKey = "other"
			a.SignedProposal = b.SignProposal(a.SignedProposal.Proposal, testTimeMs)
		},
	} {
		certificate, other := b.buildFull(), proto.CloneOf(b.attempt)
		edit(other)
		certificate.Attempts, certificate.Ballots[9] = append(certificate.Attempts, other), b.signBallot(9, 2, other, b.statements[9])
		err := New(b.Log).PruneCertificate(certificate)
		if err == nil {
			_, err = New(b.Log).VerifyCertificate(certificate)
		}
		require.ErrorContains(t, err, expectedText)
	}
}

func TestEvidenceSummaryMustMatchTheManifest(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	b.attempt.EvidenceSummary[len(b.attempt.EvidenceSummary)-1] ^= 1
	b.requireInvalid(b.buildFull(), "evidence_summary does not match")
}

func TestForgedAttemptDoesNotMakeEvidenceFresh(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	buildWithAttempt := func(attempt *pb.Attempt) *pb.Certificate {
		certificate := b.buildFull()
		certificate.Attempts, certificate.Ballots[9] = append(certificate.Attempts, attempt), b.signBallot(9, 2, attempt, b.statements[9])
		require.NoError(t, New(b.Log).PruneCertificate(certificate))
		return certificate
	}
	const yearMs = 365 * 24 * 3_600_000
	fresh := proto.CloneOf(b.attempt)
	b.attempt.SignedProposal = b.SignProposal(fresh.SignedProposal.Proposal, testTimeMs+yearMs)
	b.requireValid(buildWithAttempt(fresh))
	fresh.SignedProposal.ExpiresAtMs++
	b.requireInvalid(buildWithAttempt(fresh), "fails the check")
}

func TestBallotSignatureIsBoundToValidatorAndEpoch(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	certificate := b.buildFull()
	signed := certificate.Ballots[9].Ballot
	for _, signature := range [][]byte{
		b.Validators[8].Sign(ballot.BuildMessage(b.Log.Committee.Scope, signed.Body)),
		b.Validators[9].Sign(ballot.BuildMessage(signing.Scope{LogID: b.Log.ID, Epoch: 2}, signed.Body)),
		certificate.Checkpoint.Signatures[9*signing.SignatureSize:][:signing.SignatureSize],
	} {
		signed.Signature = signature
		b.requireInvalid(certificate, "invalid signature of validator 9")
	}
}

func TestUngroundedCitationFailsOnlyIfCounted(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	ungrounded := proto.CloneOf(b.statements[0].Vote)
	ungrounded.Citations[0].Location = "/absent"
	b.setVotes(selectLastValidators(5), ungrounded)
	if endorsers := b.requireValid(b.buildFull()).Endorsers; endorsers != validatorset.NewRange(59) {
		t.Errorf("%d endorsers are valid, expected the 59 with grounded votes", endorsers.Count())
	}
	b.setVotes(selectLastValidators(6), ungrounded)
	b.requireValid(b.buildReceipt())
	b.requireInvalid(b.buildFull(), `"/absent") fails the check`)
}

func TestAttestorSignaturesAreVerified(t *testing.T) {
	fixture := genesistest.New(4, signing.Ed25519Verifier{})
	for name := range fixture.Attestors {
		fixture.Attestors[name] = fixture.Client
	}
	b := newBuilder(t, fixture, workload.Valid)
	b.requireValid(b.buildReceipt())
	b.requireInvalid(b.buildFull(), "signature")
}

func TestPruneCertificateRemovesWhatProvesNothing(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	// Validator 9 votes on a renewed attempt, and acknowledges storage in an earlier ballot.
	renewed, unused := proto.CloneOf(b.attempt), proto.CloneOf(b.attempt)
	renewed.SignedProposal = b.SignProposal(renewed.SignedProposal.Proposal, testTimeMs+90_000)
	unused.Encoding.PackedSize++
	certificate := b.buildFull()
	certificate.Ballots[9] = b.signBallot(9, 2, renewed, ballot.Statement{Vote: b.statements[9].Vote})
	certificate.Ballots = append(certificate.Ballots,
		b.signBallot(9, 1, b.attempt, ballot.Statement{Stored: true, Checked: true}),
		b.signBallot(10, 3, b.attempt, b.statements[10]),
		b.signBallot(11, 3, b.attempt, ballot.Statement{Vote: rejection}),
		b.signBallot(12, 3, unused, ballot.Statement{Stored: true}),
		certificate.Ballots[0])
	slices.Reverse(certificate.Ballots)
	certificate.Attempts = append(certificate.Attempts, unused, renewed)
	b.requireInvalid(certificate, "69 ballots and 3 attempts are present, expected the 65 and 2")
	require.NoError(t, New(b.Log).PruneCertificate(certificate))
	b.requireValid(certificate)
}
