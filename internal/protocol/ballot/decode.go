package ballot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A ballot must be in canonical encoding, so that the digests of its attempts are those of the bytes as they arrive.
// The numbers in this file are the field numbers of log.proto and proposal.proto.

// bytesPerAttempt bounds the memory that decoding allocates per byte of body. An admissible attempt is larger.
const bytesPerAttempt = 64

// AttemptBytes holds the canonical encodings of an attempt and of the messages in it.
type AttemptBytes struct{ Attempt, SignedProposal, Proposal, Change []byte }

// Decode parses the body of a ballot without verifying its signature. Except for its attempts, the result shares the memory of signed.
func Decode(signed *pb.SignedBallot) (*pb.Ballot, error) {
	ballot, _, err := DecodeWithBytes(signed, nil)
	return ballot, err
}

// DecodeWithBytes is Decode, and also appends one element per attempt to attemptBytes.
func DecodeWithBytes(signed *pb.SignedBallot, attemptBytes []AttemptBytes) (*pb.Ballot, []AttemptBytes, error) {
	ballot, attemptBytes, err := decodeBody(signed, signed.GetBody(), attemptBytes)
	if len(ballot.GetRationaleCiphertextsDigest()) > 0 { // Its signature is valid, and its votes would count without their texts.
		return nil, nil, errors.New("ballot has rationale_ciphertexts_digest in place of its ciphertexts")
	}
	return ballot, attemptBytes, err
}

// DecodeServed is DecodeWithBytes, but also accepts a result of StripCiphertexts, and skips the fields that a later
// release has appended. The signature covers them, and a version in which they matter raises min_verifier_version.
func DecodeServed(signed *pb.SignedBallot, attemptBytes []AttemptBytes) (*pb.Ballot, []AttemptBytes, error) {
	return decodeBody(signed, trimLaterFields(signed.GetBody()), attemptBytes)
}

func decodeBody(signed *pb.SignedBallot, body []byte, attemptBytes []AttemptBytes) (*pb.Ballot, []AttemptBytes, error) {
	if len(body) > MaxBytes+maxStrippingGrowthBytes {
		return nil, nil, fmt.Errorf("ballot body has %d bytes, limit is %d", len(body), MaxBytes)
	}
	if size := len(signed.GetSignature()); size != signing.SignatureSize {
		return nil, nil, fmt.Errorf("ballot signature has %d bytes, expected %d", size, signing.SignatureSize)
	}
	if size := len(signed.GetVotedBlockId()); size != 0 && size != len(signing.Digest{}) {
		return nil, nil, fmt.Errorf("voted_block_id has %d bytes, expected 0 or %d", size, len(signing.Digest{}))
	}
	reader := wire.NewReader(body)
	ballot := &pb.Ballot{Version: reader.ReadUint32(1), Validator: reader.ReadUint32(2), Sequence: reader.ReadUint64(3), TimestampMs: int64(reader.ReadUint64(4))}
	count := reader.CountMessages(5)
	if limit := 1 + len(body)/bytesPerAttempt; count > limit {
		return nil, nil, fmt.Errorf("ballot body of %d bytes has %d attempts, limit is %d", len(body), count, limit)
	}
	ballot.Attempts = make([]*pb.Attempt, count)
	for index := range count {
		// The copy keeps a pending attempt from retaining its whole block.
		attempt, parts, err := DecodeAttempt(bytes.Clone(reader.ReadMessage(5)))
		if err != nil {
			return nil, nil, fmt.Errorf("decode attempt %d of the ballot: %w", index, err)
		}
		ballot.Attempts[index], attemptBytes = attempt, append(attemptBytes, parts)
	}
	ballot.Statements, ballot.AttemptIdsDigest = reader.ReadBytes(6), reader.ReadBytes(7)
	ballot.SignedAction, ballot.Segment, ballot.DisconnectedValidators = reader.ReadBytes(8), reader.ReadBytes(9), reader.ReadBytes(10)
	ballot.ClockBehind, ballot.RequestsSeal, ballot.Urgent = reader.ReadBool(11), reader.ReadBool(12), reader.ReadBool(13)
	ballot.UnusableValidators = reader.ReadBytes(14)
	for range min(reader.CountMessages(15), MaxClaims) { // Finish refuses any further claim.
		ballot.Claims = append(ballot.Claims, reader.ReadMessage(15))
	}
	ballot.RationaleBatch, ballot.RationaleAcknowledgements = reader.ReadBytes(16), reader.ReadBytes(17)
	ballot.RationaleCiphertexts, ballot.RationaleCiphertextsDigest = reader.ReadBytes(18), reader.ReadBytes(19)
	var err error
	if ballot.Credit, err = decodeCredit(reader.ReadMessage(23)); err != nil {
		return nil, nil, fmt.Errorf("decode the ballot's credit: %w", err)
	}
	ballot.MaxVersion = reader.ReadUint32(30)
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("decode ballot body: %w", err)
	}
	if len(body) > MaxBytes && len(ballot.GetRationaleCiphertextsDigest()) == 0 {
		return nil, nil, fmt.Errorf("ballot body has %d bytes, limit is %d", len(body), MaxBytes)
	}
	if size := len(ballot.GetRationaleCiphertexts()); size > MaxInlineRationaleBytes {
		return nil, nil, fmt.Errorf("rationale_ciphertexts has %d bytes, limit is %d", size, MaxInlineRationaleBytes)
	}
	if ballot.GetVersion() != signing.FormatVersion {
		return nil, nil, fmt.Errorf("ballot has version %d, expected %d", ballot.GetVersion(), signing.FormatVersion)
	}
	return ballot, attemptBytes, nil
}

// PeekValidator returns the validator of a ballot that Decode accepts, without decoding its attempts.
func PeekValidator(signed *pb.SignedBallot) uint32 {
	reader := wire.NewReader(signed.GetBody())
	reader.ReadUint32(1)
	return reader.ReadUint32(2)
}

// DecodeAttempt parses a canonical attempt, whose memory the result shares.
func DecodeAttempt(encoded []byte) (*pb.Attempt, AttemptBytes, error) {
	messages, parts := new(struct {
		attempt  pb.Attempt
		signed   pb.SignedProposal
		proposal pb.Proposal
		change   pb.Change
		encoding pb.Encoding
	}), AttemptBytes{Attempt: encoded}
	attempt, signed, proposal, change, encoding := &messages.attempt, &messages.signed, &messages.proposal, &messages.change, &messages.encoding

	attemptReader := wire.NewReader(encoded)
	parts.SignedProposal = attemptReader.ReadMessage(1)
	encodingBytes := attemptReader.ReadMessage(2)
	attempt.SignedProposal, attempt.Encoding = selectIfPresent(parts.SignedProposal, signed), selectIfPresent(encodingBytes, encoding)
	attempt.PolicyDigest, attempt.ConfigurationSequence = attemptReader.ReadBytes(3), attemptReader.ReadUint64(4)
	attempt.Panel, attempt.StageIndex = attemptReader.ReadUint32(5), attemptReader.ReadUint32(6)
	attempt.UndecidedAtMs, attempt.UndecidedSignature = int64(attemptReader.ReadUint64(7)), attemptReader.ReadBytes(8)
	attempt.EvidenceSummary = attemptReader.ReadBytes(9)
	attempt.ItemFingerprints, attempt.SkippedMembers = attemptReader.ReadBytes(10), attemptReader.ReadBytes(12)

	encodingReader := wire.NewReader(encodingBytes)
	encoding.ShardRoot, encoding.PackedSize = encodingReader.ReadBytes(1), encodingReader.ReadUint64(2)

	signedReader := wire.NewReader(parts.SignedProposal)
	parts.Proposal = signedReader.ReadMessage(1)
	signed.Proposal, signed.ExpiresAtMs, signed.Signature = selectIfPresent(parts.Proposal, proposal), int64(signedReader.ReadUint64(2)), signedReader.ReadBytes(3)
	signed.SaltDigest = signedReader.ReadBytes(4)

	proposalReader := wire.NewReader(parts.Proposal)
	proposal.Version, proposal.Client, proposal.IdempotencyKey = proposalReader.ReadUint32(1), proposalReader.ReadString(2), proposalReader.ReadString(3)
	parts.Change = proposalReader.ReadMessage(4)
	proposal.Change, proposal.ManifestDigest = selectIfPresent(parts.Change, change), proposalReader.ReadBytes(5)
	proposal.Caller, proposal.ExecutionId = proposalReader.ReadString(6), proposalReader.ReadString(7)
	proposal.ProposedAtMs = int64(proposalReader.ReadUint64(8))

	changeReader := wire.NewReader(parts.Change)
	change.Action, change.Resource, change.Content = changeReader.ReadString(1), changeReader.ReadString(2), changeReader.ReadString(3)

	return attempt, parts, cmp.Or(attemptReader.Finish(), encodingReader.Finish(), signedReader.Finish(), proposalReader.Finish(), changeReader.Finish())
}

func selectIfPresent[T any](encoded []byte, message *T) *T {
	if encoded == nil {
		return nil
	}
	return message
}

// decodeBallots parses a pb.Payload, whose memory the result shares.
func decodeBallots(encoded []byte) ([]*pb.SignedBallot, error) {
	reader := wire.NewReader(encoded)
	count := reader.CountMessages(1)
	if count > MaxPayloadBallots {
		return nil, fmt.Errorf("payload has %d ballots, limit is %d", count, MaxPayloadBallots)
	}
	messages, ballots := make([]pb.SignedBallot, count), make([]*pb.SignedBallot, count)
	for index := range messages {
		signed, ballotReader := &messages[index], wire.NewReader(reader.ReadMessage(1))
		signed.Body, signed.Signature, signed.VotedBlockId = ballotReader.ReadBytes(1), ballotReader.ReadBytes(2), ballotReader.ReadBytes(3)
		ballots[index] = signed
		if err := ballotReader.Finish(); err != nil {
			return nil, fmt.Errorf("decode ballot %d of the payload: %w", index, err)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode payload: %w", err)
	}
	return ballots, nil
}
