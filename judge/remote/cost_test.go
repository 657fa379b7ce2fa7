package remote

import (
	"bytes"
	"crypto/rand"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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
	blocker, started, _ := newBlocker()
	go func() { stopped <- server.Serve(t.Context(), blocker) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: server.GetAddress(), MaxConcurrency: 2*callsPerConnection + 1})
	c := buildCase(t, "v1")
	router.agents["v1"].endpoints[0].callDuration.addSample(time.Hour) // No call is overdue, so no probe connects.
	for range 2*callsPerConnection + 1 {
		go func() { _, _ = router.Judge(t.Context(), c) }()
		<-started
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
	}, signing.Digest{}, judged))
	if itemCount := len(judged.Bundle.Contents); itemCount < 2 || messageCount != 2 {
		t.Errorf("%d items took %d messages, expected several items in a header and one chunk", itemCount, messageCount)
	}
}

func TestChunksAreFullAndConcatenateToTheContents(t *testing.T) {
	t.Parallel()
	for _, itemSizes := range [][]int{
		{}, {0}, {1, 0, 2}, {maxChunkBytes}, {maxChunkBytes, 0, 1}, {5, 2*maxChunkBytes - 5}, {maxChunkBytes - 1, 3, 7},
	} {
		var contents, chunks [][]byte
		for _, size := range itemSizes {
			contents = append(contents, make([]byte, size))
			require.Value(rand.Read(contents[len(contents)-1]))
		}
		require.NoError(t, sendContents(func(request *pb.JudgeRequest) error {
			chunks = append(chunks, bytes.Clone(request.GetChunk()))
			return nil
		}, contents))
		expected := slices.Collect(slices.Chunk(bytes.Join(contents, nil), maxChunkBytes))
		if !slices.EqualFunc(chunks, expected, bytes.Equal) {
			t.Errorf("the %d chunks for item sizes %v differ from the expected %d", len(chunks), itemSizes, len(expected))
		}
	}
}
