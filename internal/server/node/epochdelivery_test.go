package node

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// No listener answers. If each delivery waited for the timeout of the previous one, the last would start after 33 s.
func TestUnresponsivePeersDoNotDelayEpochDelivery(t *testing.T) {
	require.SkipIfShort(t)
	const validatorCount = 13
	fixture, _ := genesistest.New(validatorCount, signing.Ed25519Verifier{}).ReplaceValidator(0, validatorCount, 10)
	n := &node{log: fixture.Log, peers: make([]transport.Peer, 1), key: signing.GenerateKey(), logger: slog.New(slog.DiscardHandler)}
	var listeners []*net.TCPListener
	for range n.log.Validators[1:] {
		listener := require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer listener.Close()
		listeners, n.peers = append(listeners, listener), append(n.peers, transport.Peer{Address: listener.Addr().String()})
	}
	var delivery sync.WaitGroup
	t.Cleanup(delivery.Wait)
	delivery.Go(func() { n.deliverEpochs(t.Context(), func(int) bool { return false }) })
	deadline := time.Now().Add(25 * time.Second)
	for _, listener := range listeners {
		require.NoError(t, listener.SetDeadline(deadline))
		connection, err := listener.Accept()
		require.NoError(t, err)
		defer connection.Close()
	}
}
