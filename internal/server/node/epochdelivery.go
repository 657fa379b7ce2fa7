package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// epochDeliveryInterval limits the TLS handshakes of a validator, however many peers are disconnected.
	epochDeliveryInterval = 500 * time.Millisecond
	// currentPeerInterval is the pause after a disconnected peer has reported the current epoch.
	currentPeerInterval = 5 * time.Second
)

// deliverEpochs offers the epoch proofs to one disconnected validator after another, until ctx ends.
// A validator in an earlier epoch cannot connect as a peer. One with another history of this epoch can, so a connected peer gets one delivery too.
func (n *node) deliverEpochs(ctx context.Context, isConnected func(peer int) bool) {
	if n.log.GetEpoch() == genesis.Epoch {
		return
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	// A peer leaves the queue for the duration of its delivery, so an unresponsive one delays no other.
	queue := make(chan int, len(n.log.Validators))
	for _, peer := range rand.Perm(len(n.log.Validators)) {
		if peer != n.self {
			queue <- peer
		}
	}
	wasCurrent := make([]bool, len(n.log.Validators))
	for clock.Sleep(ctx, epochDeliveryInterval) {
		for range len(queue) {
			peer := <-queue
			if wasCurrent[peer] && isConnected(peer) {
				queue <- peer
				continue
			}
			deliveries.Go(func() {
				if wasCurrent[peer] = n.deliverEpochsTo(ctx, peer); wasCurrent[peer] {
					clock.Sleep(ctx, currentPeerInterval)
				}
				queue <- peer
			})
			break
		}
	}
}

// deliverEpochsTo tries all addresses of peer, and reports whether one of them had the current epoch.
func (n *node) deliverEpochsTo(ctx context.Context, peer int) bool {
	var deliveries sync.WaitGroup
	var isAnyCurrent atomic.Bool
	for _, address := range n.peers[peer].ListAddresses() {
		deliveries.Go(func() {
			if isCurrent, err := discovery.DeliverEpochs(ctx, n.key, address, n.log); isCurrent {
				isAnyCurrent.Store(true)
			} else if err != nil {
				n.logger.Debug("delivering epochs failed", "address", address, "error", err)
			}
		})
	}
	deliveries.Wait()
	return isAnyCurrent.Load()
}

// handleEpochFork reports a second proof of a known epoch.
func (n *node) handleEpochFork(cause error, certificate *pb.QuorumCertificate) {
	proof := fmt.Errorf("%w: %w", consensus.ErrForked, cause)
	if n.forks != nil { // Inspect has no record.
		n.forks.addProof(proof)
	}
	if backend := n.backend.Load(); backend != nil {
		backend.Post(func() { backend.Replica.HandleEpochFork(proof, certificate) })
	}
}

// receiveEpochs serves the peer port of a node outside the committee, until ctx ends.
func (n *node) receiveEpochs(ctx context.Context) error {
	peerTransport, err := n.createTransport(nil, nil)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.config.PeerListen)
	if err != nil { // A joining node may take over the port of a validator that still runs.
		n.logger.Warn("peer_listen is unavailable, so epochs can only be fetched", "error", err)
		return nil
	}
	peerTransport.Run(ctx, listener.(*net.TCPListener), nil)
	return nil
}
