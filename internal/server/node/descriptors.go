package node

import (
	"net"
	"net/http"

	"github.com/pilgrim-cloud/declog/internal/net/connlimit"
)

const (
	// peerHandshakeDescriptors is what the transport lets unauthenticated connections hold.
	peerHandshakeDescriptors = 512
	// maxAuxiliaryConnections applies to monitoring_listen and to pprof_listen.
	maxAuxiliaryConnections = 32
	minAPIConnections       = 64
	// budgetBytesPerConnection lets idle connections, with their buffers and stacks, take less than half of the memory
	// budget.
	budgetBytesPerConnection = 128 << 10
)

// getMaxAPIConnections leaves half of the descriptors that no stranger can hold to the store, the safety file, the
// peers and the agents. memoryBudgetBytes is 0 if there is no budget.
func getMaxAPIConnections(descriptorLimit uint64, memoryBudgetBytes int64) int {
	maxCount := (int64(min(descriptorLimit, 1<<20)) - peerHandshakeDescriptors - 2*maxAuxiliaryConnections) / 2
	if memoryBudgetBytes > 0 {
		maxCount = min(maxCount, memoryBudgetBytes/budgetBytesPerConnection)
	}
	return int(max(maxCount, minAPIConnections))
}

// limitAuxiliaryServer sets the ConnState of server, and returns the listener for it.
func limitAuxiliaryServer(server *http.Server, listener net.Listener) net.Listener {
	server.ConnState = connlimit.TrackState
	return connlimit.NewListener(listener, maxAuxiliaryConnections, nil)
}
