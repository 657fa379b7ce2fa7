// Package justification checks that a vote is grounded in a proposal's evidence.
//
// The check is deterministic and reads no clock, so validators, clients and auditors reach the same result.
// It assumes that the attestor signatures of the bundle are verified elsewhere. A grounded vote can still be
// wrong: a judge can cite a real backup and overlook a legal hold in another item.
package justification

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const millisecondsPerHour = 3_600_000

// CheckVote checks the form of vote and each of its citations.
func CheckVote(c *Case, vote *pb.Vote) error {
	if err := checkVoteForm(vote, len(c.Policy.predicates)); err != nil {
		return err
	}
	for _, citation := range vote.GetCitations() {
		if err := CheckCitation(c, vote.GetVerdict(), citation); err != nil {
			return err
		}
	}
	return nil
}

func checkVoteForm(vote *pb.Vote, obligationCount int) error {
	if size := len(vote.GetRationaleDigest()); size != 0 && size != sha256.Size {
		return fmt.Errorf("rationale_digest has %d bytes, expected 0 or %d", size, sha256.Size)
	}
	citations := vote.GetCitations()
	switch vote.GetVerdict() {
	case pb.Verdict_VERDICT_ABSTAIN:
		return checkAbstentionForm(vote, obligationCount)
	case pb.Verdict_VERDICT_ENDORSE:
		if len(citations) != obligationCount {
			return fmt.Errorf("endorsement has %d citations, expected one for each of %d obligations", len(citations), obligationCount)
		}
		for index, citation := range citations {
			if citation.GetObligation() != uint32(index+1) {
				return fmt.Errorf("citation %d of the endorsement names obligation %d, expected %d", index+1, citation.GetObligation(), index+1)
			}
		}
	case pb.Verdict_VERDICT_REJECT:
		if len(citations) == 0 || len(citations) > MaxObligations {
			return fmt.Errorf("rejection has %d citations, expected 1 to %d", len(citations), MaxObligations)
		}
		for index, citation := range citations {
			if slices.ContainsFunc(citations[:index], func(other *pb.Citation) bool {
				return other.GetObligation() == citation.GetObligation() && other.GetItem() == citation.GetItem()
			}) {
				return fmt.Errorf("rejection has %d citations, of which two name obligation %d and item %d", len(citations), citation.GetObligation(), citation.GetItem())
			}
		}
	default:
		return fmt.Errorf("verdict is %v, expected endorse, reject or abstain", vote.GetVerdict())
	}
	if vote.GetAbstentionReason() != pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED || vote.GetMissingObligation() != 0 {
		return fmt.Errorf("vote with verdict %v has abstention_reason or missing_obligation", vote.GetVerdict())
	}
	return nil
}

func checkAbstentionForm(vote *pb.Vote, obligationCount int) error {
	reason := vote.GetAbstentionReason()
	_, isDefined := pb.AbstentionReason_name[int32(reason)]
	switch {
	case !isDefined || reason == pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED:
		return fmt.Errorf("abstention_reason is %v, expected a defined reason", reason)
	case len(vote.GetCitations()) != 0:
		return fmt.Errorf("abstention has %d citations, expected 0", len(vote.GetCitations()))
	case vote.GetMissingObligation() > uint32(obligationCount):
		return fmt.Errorf("missing_obligation is %d, but the policy has %d obligations", vote.GetMissingObligation(), obligationCount)
	}
	return nil
}

// CheckCitation checks one citation of an endorsement or a rejection. An endorsement's citation must satisfy
// its obligation. A rejection's citation, and one for an obligation that does not apply, is checked for form and location only.
func CheckCitation(c *Case, verdict pb.Verdict, citation *pb.Citation) error {
	obligations, items := c.Policy.Source.GetObligations(), c.Bundle.Manifest.GetItems()
	key := citationKey{
		isEndorsement: verdict == pb.Verdict_VERDICT_ENDORSE,
		obligation:    citation.GetObligation(),
		item:          citation.GetItem(),
		location:      citation.GetLocation(),
	}
	switch {
	case !key.isEndorsement && verdict != pb.Verdict_VERDICT_REJECT:
		return fmt.Errorf("verdict %v has no citations", verdict)
	case key.obligation > uint32(len(obligations)):
		return fmt.Errorf("citation names obligation %d, but the policy has %d", key.obligation, len(obligations))
	case key.item > uint32(len(items)):
		return fmt.Errorf("citation names item %d, but the bundle has %d", key.item, len(items))
	case len(key.location) > MaxLocationLength || !utf8.ValidString(key.location):
		return fmt.Errorf("citation has a location of %d bytes, expected at most %d bytes of UTF-8", len(key.location), MaxLocationLength)
	case key.isEndorsement && (key.obligation == 0 || key.item == 0):
		return fmt.Errorf("endorsement cites obligation %d and item %d, expected numbers from 1", key.obligation, key.item)
	case key.item == 0 && (key.obligation == 0 || key.location != ""):
		return errors.New("rejection that cites no item must name an obligation and no location")
	case key.item == 0:
		return nil
	case !key.isEndorsement:
		return c.checkMemoized(key)
	}
	obligation := obligations[key.obligation-1]
	if !c.IsApplicable(obligation) {
		return c.retainResult(key, c.checkMemoized(citationKey{item: key.item, location: key.location}))
	}
	err := CheckItem(c, obligation, items[key.item-1])
	if err == nil {
		err = c.checkMemoized(key)
	}
	if err != nil {
		return fmt.Errorf("obligation %d (%s): %w", key.obligation, obligation.GetName(), err)
	}
	return c.retainResult(key, nil)
}

// CheckItem checks that item has the kind and the attestation that obligation requires. Any item passes if that does not apply.
func CheckItem(c *Case, obligation *pb.Obligation, item *pb.Item) error {
	if !c.IsApplicable(obligation) {
		return nil
	}
	if item.GetKind() != obligation.GetItemKind() {
		return fmt.Errorf("item %q has kind %q, expected %q", item.GetName(), item.GetKind(), obligation.GetItemKind())
	}
	if len(obligation.GetAttestors()) == 0 {
		return nil
	}
	attestation := item.GetAttestation()
	issuedAtMs, maxAgeMs := attestation.GetIssuedAtMs(), obligation.GetMaxAgeMs()
	switch {
	case attestation == nil:
		return fmt.Errorf("item %q has no attestation, expected one by %q", item.GetName(), obligation.GetAttestors())
	case !slices.Contains(obligation.GetAttestors(), attestation.GetAttestor()):
		return fmt.Errorf("item %q is attested by %q, expected one of %q", item.GetName(), attestation.GetAttestor(), obligation.GetAttestors())
	case obligation.GetBoundToResource() && attestation.GetResource() != c.Change.GetResource():
		return fmt.Errorf("item %q is attested for resource %q, expected %q", item.GetName(), attestation.GetResource(), c.Change.GetResource())
	case obligation.GetSingleUse() && !attestation.GetSingleUse():
		return fmt.Errorf("item %q is attested without single_use; attest it again under the policy in force, as declog attest --current does", item.GetName())
	case maxAgeMs == 0:
		return nil
	case issuedAtMs > c.ExpiresAtMs:
		return fmt.Errorf("item %q is attested at %d ms, after the proposal's expiry at %d ms", item.GetName(), issuedAtMs, c.ExpiresAtMs)
	}
	// The unsigned difference is exact for every pair of int64 values in this order.
	if ageMs := uint64(c.ExpiresAtMs) - uint64(issuedAtMs); ageMs > uint64(maxAgeMs) {
		return fmt.Errorf("item %q is stale: its attestation is %.2f hours old at the proposal's expiry, and max_age_ms allows %.2f hours",
			item.GetName(), float64(ageMs)/millisecondsPerHour, float64(maxAgeMs)/millisecondsPerHour)
	}
	return nil
}
