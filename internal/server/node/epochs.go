package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// unknownMemberTimeout lets a node with an empty disk learn the epochs that have its key and its peers.
const unknownMemberTimeout = 10 * time.Second

// loadEpochs returns the start of the latest epoch whose proof is in the data directory, or genesis.
func loadEpochs(config Config, fileSystem vfs.FS, logger *slog.Logger) (*genesis.Log, error) {
	log, err := genesis.ReadFile(config.Genesis)
	if err != nil {
		return nil, err
	}
	proofs, err := storage.ReadEpochs(fileSystem, config.DataDirectory)
	if isDiskFailure(err) {
		logger.Error("asking other nodes for the epochs", "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("open data_directory %s: %w", config.DataDirectory, err)
	}
	if log, err = log.OpenEpochs(proofs...); err != nil {
		return nil, fmt.Errorf("data_directory %s does not continue %s: %w", config.DataDirectory, config.Genesis, err)
	}
	if config.IsReadOnly {
		return selectBackupEpoch(log, fileSystem, config.DataDirectory, logger)
	}
	return log, nil
}

// checkMembersAreKnown returns an error if no known epoch has a name in peers, or the key of a node without seeds.
func (n *node) checkMembersAreKnown() error {
	var errs []error
	if !n.isPeer() && len(n.config.Seeds) == 0 && n.log.FindFormerOrCurrentValidator(n.key.GetPublicKey()) == nil {
		errs = append(errs, fmt.Errorf("key_file %s is not the key of a validator in %s; a node that joins later needs seeds, and --read-only after a key rotation needs the epoch store beside genesis", n.config.KeyFile, n.config.Genesis))
	}
	for _, name := range n.listUnknownPeerNames() {
		errs = append(errs, fmt.Errorf("peers lists %q, which is not a validator in %s", name, n.config.Genesis))
	}
	return errors.Join(errs...)
}

// isAwaitingMembership reports whether the node has yet to join. Its seeds give it no epoch until then, so it cannot check the names in peers.
func (n *node) isAwaitingMembership() bool {
	return len(n.config.Seeds) > 0 && !n.config.IsReadOnly && n.log.FindFormerOrCurrentValidator(n.key.GetPublicKey()) == nil
}

// listUnknownPeerNames returns the names in peers that no known epoch has. A read-only node also knows the epochs after its backup.
func (n *node) listUnknownPeerNames() []string {
	log, unknown := n.log, maps.Clone(n.config.Peers)
	if n.config.IsReadOnly {
		if latest, err := n.loadLatestEpoch(); err == nil { // newNode reports the error.
			log = latest
		}
	}
	for epoch := log.GetEpoch(); epoch >= genesis.Epoch; epoch-- {
		for _, validator := range log.FindEpoch(epoch).Validators {
			delete(unknown, validator.GetName())
		}
	}
	return slices.Sorted(maps.Keys(unknown))
}

// isPeer reports whether the node is a validator, or was one until the last membership change.
func (n *node) isPeer() bool { return n.self >= 0 }

func (n *node) describeRole() string {
	switch unknownNames := n.listUnknownPeerNames(); {
	case len(unknownNames) > 0:
		return fmt.Sprintf("waiting for an epoch with %q, which peers lists", unknownNames)
	case !n.isPeer():
		return "no key of this node is in the committee"
	case n.peers[n.self].HasDeparted:
		return "departed, serving shards"
	default:
		return "validator"
	}
}

// handleEpochProof takes the proof from the replica.
func (n *node) handleEpochProof(proof *pb.EpochProof) {
	if next, err := n.log.OpenEpochs(proof); err == nil {
		n.offerEpoch(next)
	} else {
		n.logger.Error("the replica's epoch proof is invalid", "error", err)
	}
}

// handleEpochDelivery applies the rule of fetchEpochs.
func (n *node) handleEpochDelivery(next *genesis.Log, hasSenderDeparted bool) {
	if !n.config.IsReadOnly || !hasSenderDeparted {
		n.offerEpoch(next)
	}
}

func (n *node) hasEpochEnded() bool {
	backend := n.backend.Load()
	return n.knowsLaterEpoch.Load() || backend != nil && backend.Replica.HasEpochEnded()
}

func (n *node) offerEpoch(next *genesis.Log) {
	if next.GetEpoch() > n.log.GetEpoch() {
		n.knowsLaterEpoch.Store(true)
		select {
		case n.nextEpochs <- next:
		default:
		}
	}
}

// waitForNextEpoch returns a later epoch once its proof is durable, or nil when ctx ends. Asking other nodes covers
// a node that joins, one that was down, and the case in which only a departing leader has the last certificate.
func (n *node) waitForNextEpoch(ctx context.Context) *genesis.Log {
	ctx, cancel := context.WithCancel(ctx)
	var polls sync.WaitGroup
	defer polls.Wait()
	defer cancel()
	addresses := n.listEpochSources()
	var backoff epochPollBackoff
	for pollCount := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case next := <-n.nextEpochs:
			err := storage.WriteEpochs(n.fileSystem, n.config.DataDirectory, next.ListEpochProofs())
			if err == nil {
				return next
			}
			n.logger.Error("cannot enter the next epoch", "error", err, "retry_in", reopenInterval)
			time.AfterFunc(reopenInterval, func() { n.offerEpoch(next) })
		case <-time.After(clock.GetDelayToTick(minEpochPollInterval)):
			if backend := n.backend.Load(); len(addresses) == 0 || backend != nil && !errors.Is(backend.Replica.GetIngress().CheckCapacity(), ingress.ErrUnavailable) {
				backoff.resetInterval()
				continue
			}
			// A node that waits to join does not back off, because the next epoch may need it for a quorum.
			if n.isPeer() && !backoff.advanceTick() {
				continue
			}
			address := addresses[pollCount%len(addresses)]
			pollCount++
			polls.Go(func() {
				latest, err := n.fetchEpochs(ctx, address)
				if err != nil {
					backoff.recordFailure(err)
					n.logger.Debug("asking for epochs failed", "address", address, "error", err)
				}
				n.offerEpoch(latest)
			})
		}
	}
}

// fetchEpochs lets a read-only node leave the epoch of its backup only for one whose state a running member can supply.
func (n *node) fetchEpochs(ctx context.Context, address string) (*genesis.Log, error) {
	if n.config.IsReadOnly {
		return discovery.FetchEpochsFromMember(ctx, n.key, address, n.log)
	}
	return discovery.FetchEpochs(ctx, n.key, address, n.log)
}

// listEpochSources returns the API addresses of the seeds and the other peers, in random order.
func (n *node) listEpochSources() []string {
	addresses := slices.Clone(n.config.Seeds)
	for index, peer := range n.log.ListPeers() {
		if address := peer.GetApiAddress(); address != "" && index != n.self && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}
