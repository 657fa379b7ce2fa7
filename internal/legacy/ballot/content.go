package ballot

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// HasContent reports whether the ballot is more than a heartbeat.
func HasContent(body *pb.Ballot) bool {
	return body.GetUrgent() || len(body.GetAttempts()) > 0 || len(body.GetStatements()) > 0 || len(body.GetSignedAction()) > 0 || len(body.GetSegment()) > 0 || len(body.GetClaims()) > 0
}
