package evidence

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/signing"
)

const cachedSignatureCount = 4096

var errInvalidClientSignature = errors.New("proposal's signature does not verify under its client's key")

// inspectAttempts authenticates the attempts whose bundle is new, and completes the checks of those that need one and
// have confirmed their shard root, with one batch of signatures. It runs outside the loop.
func (s *Service) inspectAttempts(verifications []*verification) {
	type inspection struct {
		outcome    *result
		change     *justification.Change
		isCheck    bool
		firstClaim int
	}
	var inspections []inspection
	var claims []signing.Claim
	for _, v := range verifications {
		outcome := &v.result
		isCheck := v.needsCheck && outcome.isRootConfirmed
		if v.log == nil || outcome.verified == nil || !isCheck && !v.needsBundle {
			continue
		}
		change, clientClaim, err := v.log.ParseAttempt(v.attempt)
		firstClaim := len(claims)
		if claims = append(claims, clientClaim); err == nil && isCheck {
			claims, err = bundle.AppendAttestationClaims(claims, outcome.verified.manifest, v.log.ID, v.log.FindAttestorKey)
			err = errors.Join(err, v.log.CheckItemKinds(outcome.verified.manifest))
		}
		if err != nil {
			claims, outcome.err, outcome.isInvalid = claims[:firstClaim], err, true
			continue
		}
		inspections = append(inspections, inspection{outcome: outcome, change: change, isCheck: isCheck, firstClaim: firstClaim})
	}
	results := s.verifier.Verify(claims...)
	for _, inspected := range inspections {
		var err error
		outcome := inspected.outcome
		if !results[inspected.firstClaim] {
			err = errInvalidClientSignature
		} else if outcome.authenticChange = inspected.change; inspected.isCheck {
			err = bundle.CheckAttestationResults(outcome.verified.manifest, results[inspected.firstClaim+1:])
		}
		if outcome.isChecked = inspected.isCheck && err == nil; err != nil {
			outcome.err, outcome.isInvalid = err, true
		}
	}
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
