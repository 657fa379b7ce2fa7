package remote

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// startRawAgent answers each case with the encoded messages, as an agent without a protobuf library can. It rejects the probe case.
func startRawAgent(t *testing.T, messages ...[]byte) string {
	return startRawHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if isProbeRequest(request) {
			writeRawMessages(writer, encodeRejection(""))
		} else {
			writeRawMessages(writer, messages...)
		}
	})
}

func writeRawMessages(writer http.ResponseWriter, messages ...[]byte) {
	writer.Header().Set("Content-Type", "application/grpc")
	for _, message := range messages {
		_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
	}
	writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
}

func startRawHandler(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = selectProtocols(false)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func encodeRejection(rationale string) []byte {
	encoded := signing.Marshal(&pb.JudgeResponse{JudgeVersion: "v1", Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}})
	return protowire.AppendString(protowire.AppendTag(encoded, rationaleFieldNumber, protowire.BytesType), rationale)
}

// requestVote fails at an error, after which a validator would call the agent again.
func requestVote(t *testing.T, address string) *pb.Vote {
	t.Helper()
	judgment, err := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address}).Judge(t.Context(), buildCase(t, "v1"))
	require.NoError(t, err)
	return judgment.Vote
}

func TestUnusableRationaleKeepsTheRejection(t *testing.T) {
	for name, rationale := range map[string]string{"truncated character": "legal hold \xe2\x80", "1.1 MB": strings.Repeat("x", 1_100_000)} {
		goAgent := judgeFunc(func(context.Context, *justification.Case) (judge.Judgment, error) {
			return judge.Judgment{Version: "v1", Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}, Rationale: rationale}, nil
		})
		for agentName, address := range map[string]string{"raw": startRawAgent(t, encodeRejection(rationale)), "Go": startAgent(t, loopbackAddress, "", nil, goAgent)} {
			t.Run(name+" from a "+agentName+" agent", func(t *testing.T) {
				if vote := requestVote(t, address); vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
					t.Errorf("the vote is {%v}, expected a rejection", vote)
				}
			})
		}
	}
}

func TestRefusedResponseIsNotRetried(t *testing.T) {
	for name, messages := range map[string][][]byte{
		"malformed": {{0xff}},
		"too large": {encodeRejection(strings.Repeat("x", maxResponseBytes))},
		"repeated":  {encodeRejection(""), encodeRejection("")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if vote := requestVote(t, startRawAgent(t, messages...)); vote.GetAbstentionReason() != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE {
				t.Errorf("the vote is {%v}, expected the abstention for an error on the case", vote)
			}
		})
	}
}
