package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// The provider's first connection delivers no response, as during the backoff of its retransmissions.
func TestNewRequestAvoidsAStalledConnection(t *testing.T) {
	var stalledAddress atomic.Value
	firstCtx, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	provider := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if stalledAddress.CompareAndSwap(nil, request.RemoteAddr); stalledAddress.Load() == request.RemoteAddr {
			cancelFirst()
			<-request.Context().Done()
			return
		}
		_, _ = io.WriteString(writer, formatCompletion(endorsement, "stop", 100_000))
	}))
	provider.EnableHTTP2 = true
	provider.StartTLS()
	defer provider.Close()
	agent := require.Value(newModelJudge(provider.URL, "m", "", 400_000))
	agent.httpClient.Transport.(*http.Transport).TLSClientConfig = provider.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	if _, err := agent.requestCompletion(firstCtx, "", ""); firstCtx.Err() == nil {
		t.Fatalf("the first request did not reach the provider: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, violation := agent.requestCompletion(ctx, "", "")
	knownbug.ExpectFailure(t, "CJ11", violation)
}
