package genesis

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// VerifyFounder checks the record of a validator for a new genesis. That log has no ID yet, so the key proof is for
// the zero ID. A record must have both addresses, which the other validators and the clients then take from genesis.
func VerifyFounder(member *pb.Member) error {
	validator := member.GetValidator()
	key, err := signing.ParsePublicKey(validator.GetPublicKey())
	if err != nil {
		return err
	}
	claim := signing.Claim{Key: key, Message: buildKeyProofMessage(signing.Digest{}, validator), Signature: member.GetKeyProof()}
	if !(signing.Ed25519Verifier{}).Verify(claim)[0] {
		return fmt.Errorf("key_proof is not a signature by public_key for the name %q in a new log", validator.GetName())
	}
	return validateAddresses(validator, false)
}
