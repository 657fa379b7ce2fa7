package verify

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// PruneCertificate reduces the ballots and attempts of a full certificate to the minimal, ordered lists that
// VerifyCertificate accepts. The caller supplies validly signed ballots and attempts of the entry's proposal.
func (v *Verifier) PruneCertificate(certificate *pb.Certificate) error {
	decision, err := v.verifyCertifiedEntry(certificate)
	if err != nil {
		return err
	}
	backing, err := matchBallots(certificate, decision)
	if err != nil {
		return err
	}
	certificate.Ballots, certificate.Attempts = backing.selectMinimal()
	return nil
}

func (v *Verifier) verifyFull(certificate *pb.Certificate, decision *Decision) error {
	opened, err := bundle.Open(certificate.GetEvidence(), decision.GetProposal().GetManifestDigest(), decision.Configuration.Parameters.GetMaxBundleBytes())
	if err != nil {
		return err
	}
	if err := inspectEvidence(decision, opened); err != nil {
		return err
	}
	backing, err := matchBallots(certificate, decision)
	if err != nil {
		return err
	}
	// Content that proves nothing could be altered or removed unnoticed, so none is allowed.
	ballots, attempts := backing.selectMinimal()
	isSameProof := func(x, y *pb.BallotProof) bool { return proto.Equal(x, y) }
	if !slices.EqualFunc(ballots, certificate.GetBallots(), isSameProof) || !slices.Equal(attempts, certificate.GetAttempts()) {
		return fmt.Errorf("%d ballots and %d attempts are present, expected the %d and %d that back the entry, in canonical order and without needless attempt IDs",
			len(certificate.GetBallots()), len(certificate.GetAttempts()), len(ballots), len(attempts))
	}
	if err := verifyBallotSignatures(decision.Configuration.Committee, backing.ballots); err != nil {
		return err
	}
	expiries := []int64{decision.Entry.GetDecision().GetSignedProposal().GetExpiresAtMs()}
	for index, attempt := range attempts {
		signed := attempt.GetSignedProposal()
		if err := decision.CheckProposal(signed.GetProposal()); err != nil {
			return fmt.Errorf("attempt %d: %w", index, err)
		}
		// An attempt shows which proposal a statement concerns, and the entry has the client's signature of that.
		// Only the expiry rests on the attempt's own signature.
		if decision.verifyClientSignature(signed) == nil {
			expiries = append(expiries, signed.GetExpiresAtMs())
		}
	}
	slices.Sort(expiries)
	return v.verifyCitations(decision, opened, slices.Compact(expiries))
}

func inspectEvidence(decision *Decision, opened *bundle.Bundle) error {
	if err := decision.Configuration.InspectBundle(opened, decision.Configuration.Committee.Verifier); err != nil {
		return err
	}
	// A decision before version 4 has no summary, and its evidence no dependencies.
	if summary := decision.Entry.GetDecision().GetEvidenceSummary(); len(summary) > 0 || opened.HasDependencies() {
		return bundle.CheckDecidedSummary(opened.Manifest, decision.change.GetResource(), summary)
	}
	return nil
}

func verifyBallotSignatures(committee *signing.Committee, ballots []*backingBallot) error {
	claims := make([]signing.Claim, len(ballots))
	for index, backing := range ballots {
		var err error
		if claims[index], err = ballot.BuildClaim(committee, backing.Signed, backing.Body); err != nil {
			return fmt.Errorf("ballot %d: %w", index, err)
		}
	}
	if index := slices.Index(committee.Verifier.Verify(claims...), false); index >= 0 {
		return fmt.Errorf("ballot %d has an invalid signature of validator %d", index, ballots[index].Body.GetValidator())
	}
	return nil
}

// verifyCitations runs the justification check on every citation that more than f validators vouch for.
// Validators judge freshness at the expiry of the attempt that they saw, so one of the expiries must pass.
func (v *Verifier) verifyCitations(decision *Decision, opened *bundle.Bundle, expiries []int64) error {
	var unverified []*pb.CitationRow
	for index, row := range decision.Entry.GetDecision().GetVotes().GetCitations() {
		if decision.votes.citations[index].IsConfirmed(decision.Configuration.ByzantineCount) {
			unverified = append(unverified, row)
		}
	}
	if len(unverified) == 0 {
		return nil
	}
	if decision.domain == nil {
		return errors.New("entry has confirmed citations but no policy")
	}
	var lastFailure error
	for _, expiresAtMs := range expiries {
		judged := &justification.Case{
			ProposalID: decision.ProposalID, Change: decision.change, Bundle: opened, Policy: decision.domain.Policy, ExpiresAtMs: expiresAtMs, IsDecided: true,
		}
		unverified = slices.DeleteFunc(unverified, func(row *pb.CitationRow) bool {
			err := justification.CheckCitation(judged, row.GetVerdict(), row.GetCitation())
			if err != nil {
				lastFailure = fmt.Errorf("confirmed citation %v %s fails the check: %w", row.GetVerdict(), formatCitation(row.GetCitation()), err)
			}
			return err == nil
		})
		if len(unverified) == 0 {
			return nil
		}
	}
	return lastFailure
}
