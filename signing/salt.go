package signing

import (
	"encoding/binary"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// DeriveSalt returns the secret with which a proposal's evidence is stored. It hashes a signature that is never sent.
// Ed25519 is deterministic, so each retry has the same salt, also in another process.
func DeriveSalt(logID Digest, key Signer, proposalID Digest) []byte {
	salt := Hash("salt", key.Sign(Scope{LogID: logID}.BuildMessage("salt", proposalID[:])))
	return salt[:]
}

// HashSalt returns the value of SignedProposal.salt_digest.
func HashSalt(salt []byte) []byte {
	digest := Hash("salt-digest", salt)
	return digest[:]
}

// BuildSignedProposalMessage returns the digest that the signature of signed must cover.
func BuildSignedProposalMessage(logID, proposalID Digest, signed *pb.SignedProposal) Digest {
	if len(signed.GetSaltDigest()) == 0 {
		return BuildProposalMessage(logID, proposalID, signed.GetExpiresAtMs())
	}
	expiry := binary.BigEndian.AppendUint64(nil, uint64(signed.GetExpiresAtMs()))
	return Scope{LogID: logID}.BuildMessage("salted-proposal", proposalID[:], expiry, signed.GetSaltDigest())
}

// SignSaltedProposal signs proposal together with the digest of salt.
func SignSaltedProposal(
	logID Digest, key Signer, proposal *pb.Proposal, salt []byte, expiresAtMs int64,
) *pb.SignedProposal {
	signed := &pb.SignedProposal{Proposal: proposal, ExpiresAtMs: expiresAtMs, SaltDigest: HashSalt(salt)}
	signed.Signature = key.Sign(BuildSignedProposalMessage(logID, HashProposal(proposal), signed))
	return signed
}
