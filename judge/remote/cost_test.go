package remote

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type countingListener struct {
	net.Listener
	connectionCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.connectionCount.Add(1)
	}
	return connection, err
}

func TestHighConcurrencyUsesSeveralConnections(t *testing.T) {
	server := require.Value(Listen(loopbackAddress, "", nil))
	listener := &countingListener{Listener: server.listener}
	server.listener = listener
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(t.Context(), newRejecter("v1")) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: server.GetAddress(), MaxConcurrency: 2*callsPerConnection + 1})
	for range 6 {
		_, err := router.Judge(t.Context(), buildCase(t, "v1"))
		require.NoError(t, err)
	}
	if count := listener.connectionCount.Load(); count != 3 {
		t.Errorf("the agent accepted %d connections, expected 3", count)
	}
}

func TestSmallItemsShareOneChunk(t *testing.T) {
	judged, messageCount := buildCase(t, "v1"), 0
	require.NoError(t, sendCase(func(*pb.JudgeRequest) error {
		messageCount++
		return nil
	}, judged))
	if itemCount := len(judged.Bundle.Contents); itemCount < 2 || messageCount != 2 {
		t.Errorf("%d items took %d messages, expected several items in a header and one chunk", itemCount, messageCount)
	}
}
