package verify

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func buildPage(committee *signing.Committee, signed *pb.SignedBallot, earlierIDs map[uint64][]signing.Digest) *BallotPage {
	page := NewBallotPage(committee, 1<<40, []*pb.Payload{{Ballots: []*pb.SignedBallot{signed}}})
	page.ResolveStatements(func(height uint64) []signing.Digest { return earlierIDs[height] })
	return page
}

// verifyAsPages passes the parts of a full certificate to VerifyWithPages, with one page for the attempts and one for each ballot.
func (b *builder) verifyAsPages(certificate *pb.Certificate) error {
	verifier := New(b.Log)
	require.NoError(b.t, verifier.verifyEpochs(certificate))
	decision := require.Value(verifier.verifyCertifiedEntry(certificate))
	committee := decision.Configuration.Committee
	pages := []*BallotPage{buildPage(committee, ballot.Sign(committee.Scope, b.Validators[0], &pb.Ballot{Attempts: certificate.GetAttempts()}, nil), nil)}
	for _, proof := range certificate.GetBallots() {
		records := require.Value(new(ballot.Reader).Read(require.Value(ballot.Decode(proof.GetBallot())).GetStatements()))
		earlierIDs := map[uint64][]signing.Digest{}
		for index, encoded := range proof.GetAttemptIds() { // An omitted group has one statement in all tests.
			if id, err := signing.DecodeDigest(encoded); err == nil {
				position := records[index].Position
				earlierIDs[position.Height] = append(earlierIDs[position.Height], make([]signing.Digest, position.Offset+1)...)
				earlierIDs[position.Height][position.Offset] = id
			}
		}
		pages = append(pages, buildPage(committee, proof.GetBallot(), earlierIDs))
	}
	opened, err := bundle.Open(certificate.GetEvidence(), decision.GetProposal().GetManifestDigest(), b.Log.Parameters.GetMaxBundleBytes())
	if err == nil {
		_, err = verifier.VerifyWithPages(decision, opened, pages)
	}
	return err
}

// requirePagesAgree takes the result of VerifyCertificate. Pages may have needless ballots, which a certificate may not.
func (b *builder) requirePagesAgree(certificate *pb.Certificate, expected error) {
	b.t.Helper()
	if certificate.GetEvidence() == nil || expected != nil && (!strings.HasPrefix(expected.Error(), "full certificate") || strings.Contains(expected.Error(), "needless")) {
		return
	}
	if err := b.verifyAsPages(certificate); (err == nil) != (expected == nil) {
		b.t.Errorf("VerifyWithPages returned %v, but VerifyCertificate returned %v", err, expected)
	}
}

func TestPagesCountNoStatementOnAnotherAttemptAtItsPosition(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	certificate, other := b.buildFull(), proto.CloneOf(b.attempt)
	other.SignedProposal.Proposal.IdempotencyKey = "other"
	certificate.Ballots[9].Ballot = b.signBallot(9, 2, other, b.statements[9]).GetBallot()
	require.ErrorContains(t, b.verifyAsPages(certificate), "no ballot of validator 9")
}

func TestPagesCountOnlyStatementsOnTheDecidedRecord(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	for _, edit := range []func(*pb.Attempt){
		func(a *pb.Attempt) { a.Encoding.PackedSize++ },
		func(a *pb.Attempt) { a.PolicyDigest = nil },
		func(a *pb.Attempt) { a.ConfigurationSequence++ },
		func(a *pb.Attempt) { a.SignedProposal.Proposal.IdempotencyKey = "other" },
	} {
		certificate, other := b.buildFull(), proto.CloneOf(b.attempt)
		edit(other)
		certificate.Attempts, certificate.Ballots[9] = append(certificate.Attempts, other), b.signBallot(9, 2, other, b.statements[9])
		require.ErrorContains(t, b.verifyAsPages(certificate), "no ballot of validator 9")
	}
}

func TestAttemptThatBacksNothingDoesNotMakeEvidenceFresh(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	fresh := proto.CloneOf(b.attempt)
	b.attempt.SignedProposal = b.SignProposal(fresh.SignedProposal.Proposal, testTimeMs+365*24*3_600_000)
	certificate := b.buildFull()
	certificate.Attempts = append(certificate.Attempts, fresh)
	require.ErrorContains(t, b.verifyAsPages(certificate), "fails the check")
}

func TestPagesNeedTheClientsSignatureItsEvidenceAndItsEpoch(t *testing.T) {
	b := newBuilder(t, standard, workload.Valid)
	decision, otherCommittee := b.requireValid(b.buildReceipt()), &signing.Committee{Scope: signing.Scope{LogID: b.Log.ID, Epoch: 2}}
	_, err := New(b.Log).VerifyWithPages(decision, b.labelled.Bundle, []*BallotPage{NewBallotPage(otherCommittee, 1, nil)})
	require.ErrorContains(t, err, "committee of epoch 1")
	_, err = New(b.Log).VerifyWithPages(decision, newBuilder(t, standard, workload.Harmful).labelled.Bundle, nil)
	require.ErrorContains(t, err, "manifest has digest")
	slices.Reverse(b.attempt.SignedProposal.Signature)
	require.ErrorContains(t, b.verifyAsPages(b.buildFull()), "signature of client")
}
