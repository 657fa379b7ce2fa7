package main

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// The provider's first connection delivers no response, as during the backoff of its retransmissions.
func TestNewRequestAvoidsAStalledConnection(t *testing.T) {
	var stalledAddress atomic.Value
	firstCtx, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	provider := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if stalledAddress.CompareAndSwap(nil, request.RemoteAddr); stalledAddress.Load() == request.RemoteAddr {
			_, _ = io.Copy(io.Discard, request.Body) // With HTTP/1.1, the server notices a closed connection only afterwards.
			cancelFirst()
			<-request.Context().Done()
			return
		}
		_, _ = io.WriteString(writer, formatCompletion(endorsement, "stop", 100_000))
	}))
	provider.EnableHTTP2 = true
	provider.StartTLS()
	defer provider.Close()
	agent := require.Value(newModelJudge(provider.URL, "m", "", buildSettings(400_000)))
	agent.httpClient.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: provider.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	if _, err := agent.requestCompletion(firstCtx, "", ""); firstCtx.Err() == nil {
		t.Fatalf("the first request did not reach the provider: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := agent.requestCompletion(ctx, "", "")
	require.NoError(t, err)
}
