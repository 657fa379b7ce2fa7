package api

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestClientVersionFollowsFromTheHeaders(t *testing.T) {
	const goAgent = "connect-go/1.21.1 (go1.26)"
	for name, test := range map[string]struct{ agent, encoding, logID, stated, expected string }{
		"Go 0.4":         {goAgent, "identity", "", "", ""},
		"Go 0.5":         {goAgent, "identity", "ab", "", "5"},
		"JavaScript 0.5": {"", "", "ab", "", "5"},
		"later client":   {goAgent, "identity", "ab", "7", "7"},
		"generated":      {goAgent, "gzip", "ab", "", "6"},
		"curl":           {"curl/8.14.1", "", "ab", "", "6"},
		"http.client":    {"", "identity", "", "", "6"},
	} {
		header := http.Header{
			"User-Agent": {
				test.agent,
			},
			"Accept-Encoding":         {test.encoding},
			rpc.LogIDHeader:           {test.logID},
			rpc.ProtocolVersionHeader: {test.stated},
		}
		if version := getClientVersion(header); version != test.expected {
			t.Errorf("%s has the version %q, expected %q", name, version, test.expected)
		}
	}
}

func TestOnlySignedDataOfVersion6IsUnverifiable(t *testing.T) {
	plain := &pb.Entry{
		Decision: &pb.Decision{Outcome: pb.Outcome_OUTCOME_COMMITTED, Votes: &pb.VoteTable{EndorsedBy: []byte{1}}},
	}
	repeated := &pb.Entry{Decision: &pb.Decision{Votes: &pb.VoteTable{RepeatedBy: []byte{1}}}}
	escalated := &pb.Entry{
		Decision: &pb.Decision{EscalationReason: pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT},
	}
	wrapEntries := func(last *pb.Entry) proto.Message {
		return &pb.ReadLogResponse{
			Range: &pb.EntryRange{Entries: [][]byte{signing.Marshal(plain), signing.Marshal(last)}},
		}
	}
	wrapBallot := func(ballot *pb.Ballot) proto.Message {
		return &pb.ReadBallotsResponse{
			Blocks: []*pb.Payload{{Ballots: []*pb.SignedBallot{{Body: signing.Marshal(ballot)}}}},
		}
	}
	for _, message := range []proto.Message{
		&pb.SubmitResponse{Certificate: &pb.Certificate{Entry: plain}, ConsistencyChain: &pb.ConsistencyChain{}},
		wrapEntries(plain), wrapBallot(&pb.Ballot{Sequence: 1}),
	} {
		require.NoError(t, checkVersion5Fields(message))
	}
	for expectedText, message := range map[string]proto.Message{
		"5 in VoteTable":         &pb.SearchResponse{Certificates: []*pb.Certificate{{}, {Entry: repeated}}},
		"30 in EscalationReason": wrapEntries(escalated),
		"16 in Ballot":           wrapBallot(&pb.Ballot{RationaleBatch: []byte{1}}),
	} {
		require.ErrorContains(t, checkVersion5Fields(message), expectedText)
	}
}

func TestSubmitterOfVersion5LearnsWhetherItsRequestWasDecided(t *testing.T) {
	unknownRole := &pb.Configuration{Clients: []*pb.Client{{Roles: []pb.Role{1000}}}}
	response := &pb.SubmitResponse{
		Certificate: &pb.Certificate{
			Entry: &pb.Entry{Decision: &pb.Decision{Votes: &pb.VoteTable{RepeatedBy: []byte{1}}}},
		},
	}
	var callCount int
	handler := refuseUnverifiableAnswers()(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		callCount++
		return connect.NewResponse(response), nil
	})
	submit := func(version string, configuration *pb.Configuration) error {
		request := namedRequest{connect.NewRequest(&pb.SubmitRequest{}), declogv1connect.DecisionServiceSubmitProcedure}
		request.Header().Set(rpc.ProtocolVersionHeader, version)
		_, err := handler(
			context.WithValue(
				t.Context(),
				callerKey{},
				caller{state: governance.State{Log: &genesis.Log{Configuration: configuration}}},
			),
			request,
		)
		return err
	}
	if require.ErrorContains(t, submit("5", unknownRole), "nothing was submitted"); callCount > 0 {
		t.Error("the refused request has reached its handler")
	}
	require.ErrorContains(t, submit("5", &pb.Configuration{}), "has decided the request")
	require.NoError(t, submit("6", unknownRole))
}
