package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// VerifyWithPages makes the checks that a full certificate adds to VerifyEntry, which must have returned decision.
// opened is a result of bundle.Open, and pages are resolved. ballotCount counts the statements on the proposal.
// After a success, a valid full certificate of the entry exists. An error proves nothing, because pages may lack ballots.
func (v *Verifier) VerifyWithPages(decision *Decision, opened *bundle.Bundle, pages []*BallotPage) (ballotCount int, err error) {
	signed := decision.Entry.GetDecision().GetSignedProposal()
	if digest := opened.GetDigest(); !bytes.Equal(digest[:], signed.GetProposal().GetManifestDigest()) {
		return 0, fmt.Errorf("manifest has digest %s, expected %x", digest, signed.GetProposal().GetManifestDigest())
	}
	if slices.ContainsFunc(pages, func(p *BallotPage) bool { return p.committee.Scope != decision.Configuration.Committee.Scope }) {
		return 0, fmt.Errorf("a page is not of the committee of epoch %d", decision.Entry.GetEpoch())
	}
	if err := errors.Join(decision.verifyClientSignature(signed), inspectEvidence(decision, opened)); err != nil {
		return 0, err
	}
	attempts, ballotCount := collectAttempts(decision, pages)
	if err := markRequiredAttempts(decision, attempts); err != nil {
		return 0, err
	}
	expiries := []int64{signed.GetExpiresAtMs()}
	for _, attempt := range attempts {
		if other := attempt.GetSignedProposal(); attempt.isRequired && !slices.Contains(expiries, other.GetExpiresAtMs()) && decision.verifyClientSignature(other) == nil {
			expiries = append(expiries, other.GetExpiresAtMs())
		}
	}
	return ballotCount, v.verifyCitations(decision, opened, expiries)
}

// backedAttempt is an attempt of a decided proposal, with the validators that have signed each text of an assertion on it.
type backedAttempt struct {
	*pb.Attempt
	signers map[string]validatorset.Set
	// isRequired means that every full certificate from these ballots has the attempt, so that its expiry counts.
	isRequired bool
}

func collectAttempts(decision *Decision, pages []*BallotPage) (attempts map[signing.Digest]*backedAttempt, statementCount int) {
	attempts = map[signing.Digest]*backedAttempt{}
	for _, page := range pages {
		for _, found := range page.attempts[decision.ProposalID] {
			if attempt, _, err := ballot.DecodeAttempt(found.encoded); err == nil {
				attempts[found.id] = &backedAttempt{Attempt: attempt, signers: map[string]validatorset.Set{}}
			}
		}
	}
	for id, attempt := range attempts {
		for _, page := range pages {
			for statement := page.statements[id]; statement != nil; statement = statement.next {
				statementCount += statement.signers.Count()
				for _, text := range listStatementTexts(statement.content, attempt.Attempt, decision.Entry) {
					attempt.signers[text] = attempt.signers[text].Union(statement.signers)
				}
			}
		}
	}
	return attempts, statementCount
}

// markRequiredAttempts returns an error unless a statement on one of attempts backs each assertion of the entry.
func markRequiredAttempts(decision *Decision, attempts map[signing.Digest]*backedAttempt) error {
	var backers []*backedAttempt
	for _, required := range listEntryAssertions(decision) {
		backers = backers[:0]
		for _, attempt := range attempts {
			if attempt.signers[required.text].Contains(required.validator) {
				backers = append(backers, attempt)
			}
		}
		if len(backers) == 0 {
			return fmt.Errorf("the pages have no ballot of validator %d that backs its %s", required.validator, required.text)
		} else if len(backers) == 1 {
			backers[0].isRequired = true
		}
	}
	return nil
}
