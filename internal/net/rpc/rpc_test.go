package rpc

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func TestCodecsBoundTheFieldCount(t *testing.T) {
	item := &pb.Item{Name: "a", Kind: "a", Digest: []byte{1}, Size: 1,
		Attestation: &pb.Attestation{Attestor: "a", Resource: "a", IssuedAtMs: 1, Signature: []byte{1}}}
	largest := &pb.SubmitRequest{Evidence: &pb.Evidence{
		Manifest: &pb.Manifest{Items: slices.Repeat([]*pb.Item{item}, bundle.MaxItems)},
		Contents: slices.Repeat([][]byte{{1}}, bundle.MaxItems),
	}}
	excessive := &pb.SubmitRequest{Evidence: &pb.Evidence{Manifest: &pb.Manifest{Items: slices.Repeat([]*pb.Item{{}}, maxRequestFields)}}}
	for _, codec := range []connect.Codec{binaryCodec{maxRequestFields}, jsonCodec{"json"}} {
		for _, request := range []*pb.SubmitRequest{largest, excessive} {
			encoded, err := codec.Marshal(request)
			require.NoError(t, err)
			decoded := &pb.SubmitRequest{}
			err = codec.Unmarshal(encoded, decoded)
			if isAccepted := err == nil && proto.Equal(decoded, request); isAccepted != (request == largest) {
				t.Errorf("%s with %d items: error is %v", codec.Name(), len(request.GetEvidence().GetManifest().GetItems()), err)
			}
		}
	}
}

func FuzzJSONCodec(f *testing.F) {
	f.Add([]byte(`{"evidence":{"manifest":{"items":[{},{}]},"contents":["AA=="]},"unknown":[1]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &pb.SubmitRequest{}
		if (jsonCodec{}).Unmarshal(encoded, request) != nil {
			return
		}
		if _, err := proto.Marshal(request); err != nil { // signing.Marshal would panic.
			t.Fatalf("an accepted request cannot be hashed: %v", err)
		}
	})
}

type fixedService struct {
	declogv1connect.UnimplementedDecisionServiceHandler
	response *pb.SubmitResponse
}

func (s fixedService) Submit(context.Context, *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	return s.response, nil
}

// BenchmarkSubmit measures both ends of one call with a 50 KB request and a 5 KB response, without the handler's work.
func BenchmarkSubmit(b *testing.B) {
	content := make([]byte, 50_000)
	_, _ = rand.Read(content)
	request := &pb.SubmitRequest{Evidence: &pb.Evidence{Contents: [][]byte{content}}}
	service := fixedService{response: &pb.SubmitResponse{ProposalId: content[:5000]}}
	for _, variant := range []struct {
		name           string
		http2Config    *http.HTTP2Config
		handlerOptions connect.HandlerOption
		clientOptions  connect.ClientOption
	}{
		{"shipped", NewHTTP2Config(), NewHandlerOptions(), NewClientOptions()},
		{"default-http2", nil, NewHandlerOptions(), NewClientOptions()},
		{"16KiB-frames", &http.HTTP2Config{MaxReadFrameSize: 16 << 10}, NewHandlerOptions(), NewClientOptions()},
		{"gzip-responses", NewHTTP2Config(), connect.WithHandlerOptions(), connect.WithClientOptions()},
		{"grpc", NewHTTP2Config(), NewHandlerOptions(), connect.WithClientOptions(NewClientOptions(), connect.WithGRPC())},
		{"json", NewHTTP2Config(), NewHandlerOptions(), connect.WithClientOptions(NewClientOptions(), connect.WithProtoJSON())},
	} {
		b.Run(variant.name, func(b *testing.B) {
			_, handler := declogv1connect.NewDecisionServiceHandler(service, variant.handlerOptions)
			server := httptest.NewUnstartedServer(handler)
			server.EnableHTTP2, server.Config.HTTP2 = true, variant.http2Config
			server.StartTLS()
			defer server.Close()
			server.Client().Transport.(*http.Transport).HTTP2 = variant.http2Config
			client := declogv1connect.NewDecisionServiceClient(server.Client(), server.URL, variant.clientOptions)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := client.Submit(b.Context(), request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestActionWithManyFieldsIsDecoded(t *testing.T) {
	operation := &pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "a"}}
	change := &pb.ConfigurationChange{Operations: slices.Repeat([]*pb.Operation{operation}, 19_000)} // 95 KB.
	request := &pb.SubmitActionRequest{SignedAction: &pb.SignedAction{Action: &pb.Action{Body: &pb.Action_Change{Change: change}}}}
	for _, codec := range []connect.Codec{binaryCodec{maxRequestFields}, jsonCodec{"json"}} {
		require.NoError(t, codec.Unmarshal(require.Value(codec.Marshal(request)), &pb.SubmitActionRequest{}))
	}
}

func TestResponseMayHaveManyFieldsOnlyInProportionToItsSize(t *testing.T) {
	codec := NewClientCodec()
	for name, test := range map[string]struct {
		certificate *pb.Certificate
		isAccepted  bool
	}{
		"empty attempts": {&pb.Certificate{Attempts: slices.Repeat([]*pb.Attempt{{}}, 600_000)}, false},
		"many fields":    {&pb.Certificate{InclusionProof: slices.Repeat([][]byte{{1}}, 100_000)}, true},
		"attempt IDs":    {&pb.Certificate{Ballots: []*pb.BallotProof{{AttemptIds: slices.Repeat([][]byte{make([]byte, 32)}, 600_000)}}}, true},
	} {
		err := codec.Unmarshal(require.Value(codec.Marshal(&pb.GetDecisionResponse{Certificate: test.certificate})), &pb.GetDecisionResponse{})
		if (err == nil) != test.isAccepted {
			t.Errorf("%s: error is %v, expected acceptance: %t", name, err, test.isAccepted)
		}
	}
}
