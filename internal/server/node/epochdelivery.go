package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
)

const (
	// epochDeliveryInterval limits the TLS handshakes of a validator, however many peers are disconnected.
	epochDeliveryInterval = 500 * time.Millisecond
	// currentPeerInterval is the pause after a disconnected peer has reported the current epoch.
	currentPeerInterval = 5 * time.Second
)

// deliverEpochs offers the epoch proofs to one disconnected validator after another, until ctx ends.
// A validator in an earlier epoch cannot connect on the peer port.
func (n *node) deliverEpochs(ctx context.Context, isConnected func(peer int) bool) {
	if n.log.GetEpoch() == genesis.Epoch {
		return
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	// A peer leaves the queue for the duration of its delivery, so an unresponsive one delays no other.
	queue := make(chan int, len(n.log.Validators))
	for _, peer := range rand.Perm(len(n.log.Validators)) {
		if peer != n.self && n.log.Validators[peer].GetApiAddress() != "" {
			queue <- peer
		}
	}
	for clock.Sleep(ctx, epochDeliveryInterval) {
		for range len(queue) {
			peer := <-queue
			if isConnected(peer) {
				queue <- peer
				continue
			}
			deliveries.Go(func() {
				address := n.log.Validators[peer].GetApiAddress()
				if isCurrent, err := discovery.DeliverEpochs(ctx, n.key, address, n.log); isCurrent {
					clock.Sleep(ctx, currentPeerInterval)
				} else if err != nil {
					n.logger.Debug("delivering epochs failed", "address", address, "error", err)
				}
				queue <- peer
			})
			break
		}
	}
}
