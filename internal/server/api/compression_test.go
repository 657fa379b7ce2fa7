package api_test

import (
	"bytes"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestCompressedContentsPassTheSameChecks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	buildMessage := func(note string) *pb.SubmitRequest {
		message := require.Value(c.client.SignRequest(addNoteItem(c.newRequest(0, workload.Valid), note), false))
		message.CompressedContents, message.Evidence.Contents = s2.EncodeSnappy(nil, bytes.Join(message.Evidence.Contents, nil)), nil
		return message
	}
	for _, test := range []struct {
		note, expected string
		alterMessage   func(*pb.SubmitRequest)
	}{
		{examplePassword, "holds a credential", func(*pb.SubmitRequest) {}},
		{strings.Repeat(" ", rpc.MaxCompressedContentBytes), "compressed_contents holds", func(*pb.SubmitRequest) {}},
		{"a", "compressed_contents holds", func(m *pb.SubmitRequest) { m.Evidence = nil }},
		{"a", "compressed_contents holds", func(m *pb.SubmitRequest) { m.Evidence.Contents = [][]byte{{}} }},
		{"a", "compressed_contents holds", func(m *pb.SubmitRequest) {
			m.Evidence.Manifest.Items[0].Size += 1 << 63
			m.Evidence.Manifest.Items[1].Size += 1 << 63
		}},
		{"a", "corrupt input", func(m *pb.SubmitRequest) { m.CompressedContents = m.CompressedContents[:10] }},
		{"a", "does not match its digest", func(m *pb.SubmitRequest) { m.CompressedContents = buildMessage("b").CompressedContents }},
	} {
		message := buildMessage(test.note)
		test.alterMessage(message)
		if _, err := service.Submit(c.ctx, message); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected invalid_argument with %q", err, test.expected)
		}
	}
	if response := require.Value(service.Submit(c.ctx, buildMessage("a"))); response.GetCertificate().GetEntry().GetDecision() == nil {
		t.Error("the valid submission has no decision")
	}
}
