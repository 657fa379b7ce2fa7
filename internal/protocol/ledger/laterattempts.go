package ledger

import (
	"slices"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// lastVersion3AttemptField is the highest field number that pb.Attempt had in versions 2 and 3.
	lastVersion3AttemptField = 8
	// lastVersion5BallotField is the highest field number that pb.Ballot had in versions 2 to 5.
	lastVersion5BallotField = 15
)

func hasVersion4Field(attempt *pb.Attempt) bool {
	for field := range attempt.ProtoReflect().Range {
		if field.Number() > lastVersion3AttemptField {
			return true
		}
	}
	return attempt.GetSignedProposal().GetProposal().GetCaller() != ""
}

func hasVersion6Field(body *pb.Ballot) bool {
	for field := range body.ProtoReflect().Range {
		if field.Number() > lastVersion5BallotField {
			return true
		}
	}
	return slices.ContainsFunc(body.GetAttempts(), func(attempt *pb.Attempt) bool {
		source := attempt.GetSignedProposal().GetProposal()
		return source.GetExecutionId() != "" || source.GetProposedAtMs() != 0 ||
			len(attempt.GetSignedProposal().GetSaltDigest()) > 0
	})
}

// clearVersion6ProposalFields drops from each proposal in signed what earlier releases dropped as unknown.
func clearVersion6ProposalFields(signed *pb.SignedAction) {
	_ = protorange.Range(signed.ProtoReflect(), func(path protopath.Values) error { // The function returns no error.
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			switch typed := message.Interface().(type) {
			case *pb.Proposal:
				typed.ExecutionId, typed.ProposedAtMs = "", 0
			case *pb.SignedProposal:
				typed.SaltDigest = nil
			}
		}
		return nil
	})
}

// skipLaterBallots returns the batch that a block before version 6 decoded to. A faulty validator may have ordered
// a ballot or an attempt with a later field, which then made its whole ballot malformed.
func (l *Ledger) skipLaterBallots(batch *Batch) *Batch {
	var kept []*pb.SignedBallot
	for _, record := range batch.Ballots {
		hasLaterAttempt := !l.getRules().ValidatesClaims && slices.ContainsFunc(record.Ballot.GetAttempts(), hasVersion4Field)
		if !hasLaterAttempt && !hasVersion6Field(record.Ballot) {
			kept = append(kept, record.Signed)
		}
	}
	if len(kept) < len(batch.Ballots) {
		batch = DecodeBatch(ballot.EncodePayload(kept))
		batch.VerifySignatures(l.log)
	}
	return batch
}
