package consensus

import (
	"errors"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// collector gathers at most one signature per validator for one certificate. The zero value is empty.
type collector struct {
	claims   []signing.Claim
	signers  validatorset.Set
	verified validatorset.Set
}

// collectSignature records a signature without verifying it, and reports whether it was the signer's first.
func (c *Core) collectSignature(target *collector, signer int, message signing.Digest, signature []byte) bool {
	if target.signers.Contains(signer) || len(signature) != signing.SignatureSize {
		return false
	}
	if target.claims == nil {
		target.claims = make([]signing.Claim, c.committee.GetSize())
	}
	target.claims[signer] = signing.Claim{Key: c.committee.Keys[signer], Message: message, Signature: signature}
	target.signers.Add(signer)
	if signer == c.config.Self {
		target.verified.Add(signer)
	}
	return true
}

// verifyThreshold reports whether the collector holds threshold valid signatures. It verifies nothing below the
// threshold, then each signature once, in a batch. It discards the invalid ones and penalizes their senders.
func (c *Core) verifyThreshold(target *collector, threshold int) bool {
	if target.signers.Count() < threshold {
		return false
	}
	var signers []int
	var claims []signing.Claim
	for signer := range target.signers.Subtract(target.verified).All() {
		signers = append(signers, signer)
		claims = append(claims, target.claims[signer])
	}
	if len(claims) == 0 {
		return true
	}
	for index, isValid := range c.committee.Verifier.Verify(claims...) {
		if isValid {
			target.verified.Add(signers[index])
		} else {
			target.remove(signers[index])
			c.penalizePeer(signers[index], errors.New("signature of a vote, complaint or timeout is invalid"))
		}
	}
	return target.signers.Count() >= threshold
}

func (c *collector) remove(signer int) {
	c.signers.Remove(signer)
	c.verified.Remove(signer)
}

// encode returns the signer bitmap and the concatenated signatures of a certificate.
func (c *collector) encode() (signers, signatures []byte) {
	signatures = make([]byte, 0, c.signers.Count()*signing.SignatureSize)
	for signer := range c.signers.All() {
		signatures = append(signatures, c.claims[signer].Signature...)
	}
	return c.signers.Encode(), signatures
}
