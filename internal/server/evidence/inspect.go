package evidence

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

const cachedSignatureCount = 1024

var errInvalidClientSignature = errors.New("proposal's signature does not verify under its client's key")

func (v *verification) isCheck() bool { return v.needsCheck && v.result.isRootConfirmed }

// inspectAttempt authenticates an attempt whose bundle is new, and completes a check whose shard root is confirmed,
// except for the signatures, which it leaves in v.claims. It runs outside the loop.
func (v *verification) inspectAttempt() {
	outcome := &v.result
	if v.log == nil || outcome.verified == nil || !v.isCheck() && !v.needsBundle {
		return
	}
	change, clientClaim, err := v.log.ParseAttempt(v.attempt, v.proposalID)
	claims := []signing.Claim{clientClaim}
	if err == nil && v.isCheck() {
		claims, err = bundle.AppendAttestationClaims(claims, outcome.verified.manifest, v.log.ID, v.log.FindAttestorKey)
		err = errors.Join(err, v.log.CheckItemKinds(outcome.verified.manifest))
		err = errors.Join(err, bundle.CheckSummary(outcome.verified.manifest, change.GetResource(), v.attempt.GetEvidenceSummary()))
		if !bytes.Equal(v.attempt.GetItemFingerprints(), bundle.EncodeFingerprints(outcome.verified.manifest, change.GetResource())) {
			err = errors.Join(err, errors.New("item_fingerprints are not those of the manifest"))
		}
	}
	if err != nil {
		outcome.err, outcome.isInvalid = err, true
		return
	}
	v.change, v.claims = change, claims
}

// verifyClaims verifies and removes the claims of verifications, in one batch. It runs outside the loop.
func (s *Service) verifyClaims(verifications []*verification) {
	claims := make([]signing.Claim, 0, countClaims(verifications))
	for _, v := range verifications {
		claims = append(claims, v.claims...)
	}
	results := s.verifier.Verify(claims...)
	for _, v := range verifications {
		if len(v.claims) == 0 {
			continue
		}
		var err error
		outcome := &v.result
		if !results[0] {
			err = errInvalidClientSignature
		} else if outcome.authenticChange = v.change; v.isCheck() {
			err = bundle.CheckAttestationResults(outcome.verified.manifest, results[1:])
		}
		if outcome.isChecked = v.isCheck() && err == nil; err != nil {
			outcome.err, outcome.isInvalid = err, true
		}
		results, v.claims = results[len(v.claims):], nil
	}
}

func countClaims(verifications []*verification) (count int) {
	for _, v := range verifications {
		count += len(v.claims)
	}
	return count
}

// cachingVerifier remembers valid signatures, because a shared item has the same attestation in many bundles.
type cachingVerifier struct {
	verifier signing.Verifier
	mutex    sync.Mutex
	// validClaims is a direct-mapped table of the digests of valid claims.
	validClaims [cachedSignatureCount]signing.Digest
}

func newCachingVerifier(verifier signing.Verifier) *cachingVerifier {
	return &cachingVerifier{verifier: verifier}
}

func (v *cachingVerifier) findSlot(digest signing.Digest) *signing.Digest {
	return &v.validClaims[binary.LittleEndian.Uint32(digest[:])%cachedSignatureCount]
}

// Verify implements signing.Verifier.
func (v *cachingVerifier) Verify(claims ...signing.Claim) []bool {
	results, digests := make([]bool, len(claims)), make([]signing.Digest, len(claims))
	for index, claim := range claims {
		digests[index] = signing.Hash("claim", claim.Key.Bytes, claim.Message[:], claim.Signature)
	}
	uncachedClaims := make([]signing.Claim, 0, len(claims))
	v.mutex.Lock()
	for index, digest := range digests {
		if results[index] = *v.findSlot(digest) == digest; !results[index] {
			uncachedClaims = append(uncachedClaims, claims[index])
		}
	}
	v.mutex.Unlock()
	if len(uncachedClaims) == 0 {
		return results
	}
	uncachedResults := v.verifier.Verify(uncachedClaims...)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index, digest := range digests {
		if results[index] {
			continue
		}
		if results[index], uncachedResults = uncachedResults[0], uncachedResults[1:]; results[index] {
			*v.findSlot(digest) = digest
		}
	}
	return results
}
