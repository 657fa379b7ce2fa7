package evidence

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

const cachedSignatureCount = 4096

var errInvalidClientSignature = errors.New("proposal's signature does not verify under its client's key")

// completeChecks inspects the attempts and bundles of the verifications that need a check and have confirmed
// their shard root, with one batch of signatures. It runs outside the loop.
func (s *Service) completeChecks(verifications []*verification) {
	type inspection struct {
		outcome    *result
		firstClaim int
	}
	var inspections []inspection
	var claims []signing.Claim
	for _, v := range verifications {
		outcome, firstClaim := &v.result, len(claims)
		if !v.needsCheck || outcome.verified == nil || !outcome.isRootConfirmed {
			continue
		}
		claims, outcome.err = v.appendClaims(claims)
		if outcome.isInvalid = outcome.err != nil; outcome.isInvalid {
			claims = claims[:firstClaim]
		} else {
			inspections = append(inspections, inspection{outcome: outcome, firstClaim: firstClaim})
		}
	}
	results := s.verifier.Verify(claims...)
	for _, inspected := range inspections {
		outcome := inspected.outcome
		if outcome.err = errInvalidClientSignature; results[inspected.firstClaim] {
			outcome.err = bundle.CheckAttestationResults(outcome.verified.manifest, results[inspected.firstClaim+1:])
		}
		outcome.isChecked, outcome.isInvalid = outcome.err == nil, outcome.err != nil
	}
}

// appendClaims makes the checks that need no signature, and appends the client's signature and then the attestors'.
func (v *verification) appendClaims(claims []signing.Claim) ([]signing.Claim, error) {
	verified := v.result.verified
	clientClaim, err := v.log.InspectAttempt(v.attempt)
	if err := errors.Join(err, v.log.CheckItemKinds(verified.manifest)); err != nil {
		return claims, err
	}
	return bundle.AppendAttestationClaims(append(claims, clientClaim), verified.manifest, v.log.ID, v.log.FindAttestorKey)
}

// cachingVerifier remembers valid signatures, because a shared item has the same attestation in many bundles.
type cachingVerifier struct {
	verifier    signing.Verifier
	validClaims *lru.Cache[signing.Digest, struct{}]
}

func newCachingVerifier(verifier signing.Verifier) *cachingVerifier {
	return &cachingVerifier{verifier: verifier, validClaims: mustCreate(lru.New[signing.Digest, struct{}](cachedSignatureCount))}
}

// Verify implements signing.Verifier.
func (v *cachingVerifier) Verify(claims ...signing.Claim) []bool {
	results := make([]bool, len(claims))
	digests := make([]signing.Digest, len(claims))
	var uncachedClaims []signing.Claim
	for index, claim := range claims {
		digests[index] = signing.Hash("claim", claim.Key.Bytes, claim.Message[:], claim.Signature)
		if _, results[index] = v.validClaims.Get(digests[index]); !results[index] {
			uncachedClaims = append(uncachedClaims, claim)
		}
	}
	if len(uncachedClaims) == 0 {
		return results
	}
	uncachedResults := v.verifier.Verify(uncachedClaims...)
	for index := range results {
		if results[index] {
			continue
		}
		if results[index], uncachedResults = uncachedResults[0], uncachedResults[1:]; results[index] {
			v.validClaims.Add(digests[index], struct{}{})
		}
	}
	return results
}
