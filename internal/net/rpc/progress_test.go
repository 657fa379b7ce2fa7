package rpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func startHTTP2Server(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func newProgressRequest(ctx context.Context, url string) *http.Request {
	request := require.Value(http.NewRequestWithContext(ctx, http.MethodPost, url, nil))
	request.Header.Set(acknowledgeHeader, storageValue)
	return request
}

// With a shared header map, this test ends with a fatal error of the runtime, or with a report of the race detector.
func TestCanceledCallDoesNotShareTheHeaderMap(t *testing.T) {
	const callerCount, callCount = 8, 100
	for _, closesConnection := range []bool{false, true} {
		server := startHTTP2Server(t, func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set(EpochHeader, "1")
			for request.Context().Err() == nil {
				SendProgress(response, request, ProgressReceived)
				for range 1000 {
					response.Header().Set(EpochHeader, "1")
				}
			}
		})
		var callers sync.WaitGroup
		for range callerCount {
			transport := server.Client().Transport.(*http.Transport).Clone()
			callers.Go(func() {
				defer transport.CloseIdleConnections()
				for range callCount {
					if err := interruptCall(t.Context(), transport, server.URL, closesConnection); err == nil {
						t.Errorf("closesConnection=%t: the call succeeded, expected its interruption", closesConnection)
					}
				}
			})
		}
		callers.Wait()
	}
}

// interruptCall resets the stream or closes the connection at the first interim response.
func interruptCall(ctx context.Context, transport *http.Transport, url string, closesConnection bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make(chan net.Conn, 16)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { connections <- info.Conn },
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			for closesConnection && len(connections) > 0 {
				_ = (<-connections).Close()
			}
			cancel()
			return nil
		},
	})
	response, err := transport.RoundTrip(newProgressRequest(ctx, url))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestProgressLeavesTheFinalResponseUnchanged(t *testing.T) {
	server := startHTTP2Server(t, func(response http.ResponseWriter, request *http.Request) {
		SendProgress(response, request, ProgressReceived)
		_, _ = response.Write([]byte("body"))
	})
	interimCount := 0
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		interimCount++
		return nil
	}})
	response, err := server.Client().Do(newProgressRequest(ctx, server.URL))
	require.NoError(t, err)
	defer response.Body.Close()
	if interimCount != 1 || response.ContentLength != 4 {
		t.Errorf("%d interim responses and Content-Length %d, expected 1 and 4", interimCount, response.ContentLength)
	}
}
