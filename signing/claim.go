package signing

import (
	"encoding/binary"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// HashClaim returns the request ID, which is also the key digest of the claim's entry.
func HashClaim(claim *pb.Claim) Digest { return HashEncodedClaim(Marshal(claim)) }

// HashEncodedClaim is HashClaim for the result of Marshal.
func HashEncodedClaim(encoded []byte) Digest { return Hash("claim", encoded) }

// HashAcceptedClaim returns the ID of the entry in which the ledger grants or records the claim.
// It omits the nonce and the note, so that a retry finds the entry.
func HashAcceptedClaim(claim *pb.Claim) Digest {
	return Hash("accepted-claim", Marshal(&pb.Claim{Kind: claim.GetKind(), Client: claim.GetClient(), ClaimId: claim.GetClaimId(), EntryIndexes: claim.GetEntryIndexes()}))
}

// HashClaimRecord returns the ID of the entry of a claim.
func HashClaimRecord(record *pb.ClaimRecord) Digest {
	if record.GetDenial() != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
		return HashClaim(record.GetClaim())
	}
	return HashAcceptedClaim(record.GetClaim())
}

// IdentifyClaimRecord is IdentifyEntry for the entry of a claim.
func IdentifyClaimRecord(record *pb.ClaimRecord) (id, keyID Digest) {
	return HashClaimRecord(record), HashClaim(record.GetClaim())
}

// BuildClaimMessage returns what a client signs for a claim.
func BuildClaimMessage(logID, requestID Digest, expiresAtMs int64) Digest {
	return Scope{LogID: logID}.BuildMessage("claim", requestID[:], binary.BigEndian.AppendUint64(nil, uint64(expiresAtMs)))
}

// SignClaim returns claim with its client's signature.
func SignClaim(logID Digest, signer Signer, claim *pb.Claim, expiresAtMs int64) *pb.SignedClaim {
	return &pb.SignedClaim{Claim: claim, ExpiresAtMs: expiresAtMs, Signature: signer.Sign(BuildClaimMessage(logID, HashClaim(claim), expiresAtMs))}
}
