package version1

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestLaterFieldsAreCleared(t *testing.T) {
	buildAction := func(second *pb.Operation) *pb.SignedAction {
		operations := []*pb.Operation{{Body: &pb.Operation_RevokeClient{RevokeClient: "pipeline"}}, second}
		return &pb.SignedAction{Action: &pb.Action{Version: Version, Body: &pb.Action_Change{Change: &pb.ConfigurationChange{Operations: operations}}}}
	}
	actual, expected := buildAction(&pb.Operation{Body: &pb.Operation_SetProtocolVersion{SetProtocolVersion: 2}}), buildAction(&pb.Operation{})
	if !clearLaterFields(actual.ProtoReflect()) || !proto.Equal(actual, expected) || clearLaterFields(expected.ProtoReflect()) {
		t.Errorf("action is %v, expected %v and a change only in the first", actual, expected)
	}
}
