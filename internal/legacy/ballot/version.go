package ballot

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// lastVersion3AttemptField is the highest field number that pb.Attempt had in versions 2 and 3.
const lastVersion3AttemptField = 8

// HasVersion4Field reports whether the attempt made its ballot malformed before version 4.
func HasVersion4Field(attempt *pb.Attempt) bool {
	for field := range attempt.ProtoReflect().Range {
		if field.Number() > lastVersion3AttemptField {
			return true
		}
	}
	return attempt.GetSignedProposal().GetProposal().GetCaller() != ""
}

// IsWellFormed reports whether the ledger decodes the ballot in a block of the given version.
func IsWellFormed(signed *pb.SignedBallot, version uint32) bool {
	body, err := Decode(signed)
	return err == nil &&
		(rules.GetRules(version).ValidatesClaims || !slices.ContainsFunc(body.GetAttempts(), HasVersion4Field))
}
