package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// slowTransport endorses each prompt after latency.
type slowTransport struct {
	latency      time.Duration
	requestCount int
}

func (transport *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport.requestCount++
	time.Sleep(transport.latency)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(formatCompletion(endorsement, "stop", int(request.ContentLength/3))))}, nil
}

func TestCaseTakesOneRequest(t *testing.T) {
	for evidenceBytes, latency := range map[int]time.Duration{50_000: 62 * time.Second, 120_000: 35 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			agent, transport := require.Value(newModelJudge("http://127.0.0.1", "m", "", buildSettings(400_000))), &slowTransport{latency: latency}
			agent.httpClient.Transport = transport
			startedAt := time.Now()
			judgment := require.Value(agent.Judge(t.Context(), buildCase(t, strings.Repeat("1", evidenceBytes))))
			if judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE || transport.requestCount != 1 || time.Since(startedAt) != latency {
				t.Errorf("vote is %v after %d requests and %v, expected an endorsement after 1 and %v", judgment.Vote, transport.requestCount, time.Since(startedAt), latency)
			}
		})
	}
}
