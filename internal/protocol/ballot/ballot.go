// Package ballot encodes, signs and decodes ballots, the only records that consensus orders, and the block
// payloads that carry them. docs/reference/formats.md specifies the bytes.
package ballot

import (
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxBytes is the size limit of a ballot body.
const MaxBytes = 256 << 10

// Sign signs the result of EncodeBody, without a block vote.
func Sign(scope signing.Scope, signer signing.Signer, ballot *pb.Ballot, statements []Statement) *pb.SignedBallot {
	return SignBody(scope, signer, EncodeBody(ballot, statements))
}

// SignBody signs an encoded ballot, without a block vote.
func SignBody(scope signing.Scope, signer signing.Signer, body []byte) *pb.SignedBallot {
	return &pb.SignedBallot{Body: body, Signature: signer.Sign(BuildMessage(scope, body))}
}

// EncodeBody sorts statements by position, encodes them into ballot, and returns its encoding.
// The caller sets the ballot's validator, sequence, timestamp and attempts.
func EncodeBody(ballot *pb.Ballot, statements []Statement) []byte {
	slices.SortStableFunc(statements, func(a, b Statement) int { return a.Position.Compare(b.Position) })
	ballot.Version = signing.FormatVersion
	ballot.Statements, ballot.AttemptIdsDigest = nil, nil
	if statements = insertMarkers(statements); len(statements) > 0 {
		ballot.Statements, ballot.AttemptIdsDigest = encodeStatements(statements), encodeGroups(statements)
	}
	return signing.Marshal(ballot)
}

// BuildMessage returns the digest of a ballot body, which a validator signs alone or with a block vote.
// StripCiphertexts does not change it.
func BuildMessage(scope signing.Scope, body []byte) signing.Digest {
	return scope.BuildMessage("ballot", stripBody(body))
}

// HashAttemptIDs returns the digest of a Group whose statements refer to ids, one ID per statement.
func HashAttemptIDs(ids []signing.Digest) signing.Digest {
	concatenated := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(ids))), len(ids)*len(signing.Digest{}))
	return signing.Hash("attempt-ids", concatenated)
}

// BuildClaim returns the signature that must be valid for signed, for which Decode has returned ballot.
func BuildClaim(committee *signing.Committee, signed *pb.SignedBallot, ballot *pb.Ballot) (signing.Claim, error) {
	if uint64(ballot.GetValidator()) >= uint64(committee.GetSize()) {
		return signing.Claim{}, fmt.Errorf("ballot names validator %d, but there are %d validators", ballot.GetValidator(), committee.GetSize())
	}
	message := BuildMessage(committee.Scope, signed.GetBody())
	if len(signed.GetVotedBlockId()) > 0 {
		message = committee.BuildBallotVoteMessage(signing.Digest(signed.GetVotedBlockId()), message)
	}
	return signing.Claim{Key: committee.Keys[ballot.GetValidator()], Message: message, Signature: signed.GetSignature()}, nil
}

// Verify decodes a ballot and verifies its signature. It does not decode the statements.
func Verify(committee *signing.Committee, signed *pb.SignedBallot) (*pb.Ballot, error) {
	ballot, err := Decode(signed)
	if err = cmp.Or(err, CheckFields(committee.GetVersion(), signed)); err != nil {
		return nil, err
	}
	claim, err := BuildClaim(committee, signed, ballot)
	if err != nil {
		return nil, err
	}
	if !committee.Verifier.Verify(claim)[0] {
		return nil, fmt.Errorf("ballot %d of validator %d has an invalid signature", ballot.GetSequence(), ballot.GetValidator())
	}
	return ballot, nil
}
