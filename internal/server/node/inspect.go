package node

import (
	"context"
	"log/slog"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/signing"
)

// Identity is the position in the log that a configuration gives a node.
type Identity struct {
	// Log is the start of the latest epoch that local files or other nodes prove.
	Log *genesis.Log
	Key signing.PrivateKey
	// Self is an index in Peers, which is parallel to Log.ListPeers. For a node that has yet to join,
	// it is -1 and Peers is empty.
	Self  int
	Peers []transport.Peer
	// UncheckedPeerNames holds the names in peers that a node cannot check before it has joined.
	UncheckedPeerNames []string
}

// Inspect makes the checks that Run makes before it opens the store.
func Inspect(ctx context.Context, config Config) (*Identity, error) {
	logger := slog.New(slog.DiscardHandler)
	log, err := loadEpochs(config, vfs.Default, logger)
	if err != nil {
		return nil, err
	}
	n, err := newNode(config, log, vfs.Default, nil, logger)
	if err != nil {
		return nil, err
	}
	if latest := n.discoverLatestEpoch(ctx); latest.GetEpoch() > log.GetEpoch() {
		log = latest
		if n, err = newNode(config, log, vfs.Default, nil, logger); err != nil {
			return nil, err
		}
	}
	for unknownErr := n.checkMembersAreKnown(); unknownErr != nil; unknownErr = n.checkMembersAreKnown() {
		delivered := n.waitForEpochDelivery(ctx)
		if delivered == nil && n.isAwaitingMembership() {
			break
		} else if delivered == nil {
			return nil, unknownErr
		}
		log = delivered
		if n, err = newNode(config, log, vfs.Default, nil, logger); err != nil {
			return nil, err
		}
	}
	if _, err := n.openBucket(ctx); err != nil {
		return nil, err
	}
	return &Identity{Log: log, Key: n.key, Self: n.self, Peers: n.peers, UncheckedPeerNames: n.listUnknownPeerNames()}, nil
}

// discoverLatestEpoch returns the epoch that the node would reach after its start. It ignores sources that fail, as Run does.
func (n *node) discoverLatestEpoch(ctx context.Context) *genesis.Log {
	latest, err := n.loadLatestEpoch()
	if err != nil {
		latest = n.log
	}
	addresses := append(n.listEpochSources(), n.listMovedAPIAddresses()...)
	fetched := make([]*genesis.Log, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() { fetched[index], _ = discovery.FetchEpochs(ctx, n.key, address, latest) })
	}
	requests.Wait()
	for _, log := range fetched {
		if log.GetEpoch() > latest.GetEpoch() {
			latest = log
		}
	}
	return latest
}

// waitForEpochDelivery serves the peer port as Run does, and returns the first later epoch that a validator delivers.
// It returns nil after unknownMemberTimeout, or if the port is unavailable.
func (n *node) waitForEpochDelivery(ctx context.Context) *genesis.Log {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	ctx, cancel := context.WithTimeout(ctx, unknownMemberTimeout)
	defer cancel()
	receiver.Go(func() {
		defer cancel()
		_ = n.receiveEpochs(ctx) // The caller reports the unknown members instead.
	})
	select {
	case next := <-n.nextEpochs:
		return next
	case <-ctx.Done():
		return nil
	}
}

// listMovedAPIAddresses combines each host in peers that differs from the log's with that validator's API port.
func (n *node) listMovedAPIAddresses() (addresses []string) {
	for index, peer := range n.log.ListPeers() {
		host, _, peerErr := net.SplitHostPort(n.config.Peers[peer.GetName()])
		apiHost, apiPort, apiErr := net.SplitHostPort(peer.GetApiAddress())
		if peerErr == nil && apiErr == nil && host != apiHost && index != n.self {
			addresses = append(addresses, net.JoinHostPort(host, apiPort))
		}
	}
	return addresses
}
