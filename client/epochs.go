package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var errUnknownServerKey = errors.New("not a validator key in genesis or any known epoch")

// errDiscoveryInterrupted means that a server neither answered nor refused the request for later epochs.
var errDiscoveryInterrupted = errors.New("request was interrupted")

// epochEndpoints is the endpoints and connections of one epoch. Only steering changes.
type epochEndpoints struct {
	epoch     uint64
	endpoints []*endpoint
	// rotation holds the endpoints in random order, because neighbors in a configuration tend to fail together.
	rotation []*endpoint
	// fallbacks is the result of listFallbacks.
	fallbacks []*endpoint
	// unusedAddresses is the result of listUnusedAddresses.
	unusedAddresses []string
	// byValidator holds the endpoints whose address is the api_address of a validator.
	byValidator map[uint32]*endpoint
	steering    steering
	transport   *http.Transport
	// agreementCount is the number of distinct validators that must make the same unprovable claim.
	agreementCount int
	// maxBundleBytes determines the size limit of the endpoints' responses.
	maxBundleBytes uint64
}

// updateEndpoints makes the pool follow the verifier's latest epoch.
func (p *pool) updateEndpoints() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.current.Load(); previous != nil && previous.epoch == p.verifier.GetLatestEpoch().GetEpoch() {
		return nil
	}
	return p.rebuildEndpoints()
}

// rebuildEndpoints replaces p.current. The caller holds p.mutex.
func (p *pool) rebuildEndpoints() error {
	log, previous := p.verifier.GetLatestEpoch(), p.current.Load()
	known := map[string]*endpoint{}
	if previous != nil {
		defer previous.transport.CloseIdleConnections()
		for _, target := range previous.endpoints {
			if previous.maxBundleBytes == log.Parameters.GetMaxBundleBytes() {
				known[target.address] = target
			}
		}
	}
	transport, err := rpc.NewTransport(p.key, func(publicKey []byte) error { return checkServerKey(log, publicKey) })
	if err != nil {
		return err
	}
	transport.DialContext = p.dialer.dialConnection
	next := &epochEndpoints{epoch: log.GetEpoch(), transport: transport, maxBundleBytes: log.Parameters.GetMaxBundleBytes()}
	for _, address := range listAddresses(log, p.configured, p.probe.addresses) {
		if known[address] == nil {
			known[address] = p.newEndpoint(address, log.Parameters)
		}
		next.endpoints = append(next.endpoints, known[address])
	}
	for _, index := range rand.Perm(len(next.endpoints)) {
		next.rotation = append(next.rotation, next.endpoints[index])
	}
	next.unusedAddresses = listUnusedAddresses(log, p.configured, next.endpoints)
	interleaveZones(log, next.rotation)
	next.fallbacks = p.listFallbacks(log, next.endpoints)
	next.byValidator = map[uint32]*endpoint{}
	for index, validator := range log.Validators {
		if target := known[validator.GetApiAddress()]; slices.Contains(next.endpoints, target) {
			next.byValidator[uint32(index)] = target
		}
	}
	next.steering = steering{hasSource: make(chan struct{}), hasHint: make(chan struct{})}
	next.agreementCount = min(countWitnesses(log), len(next.endpoints))
	p.current.Store(next)
	return nil
}

// countWitnesses returns f+1, and at least two, so that a single stale validator does not hide an entry when f is 0.
func countWitnesses(log *genesis.Log) int { return max(log.ByzantineCount, 1) + 1 }

// listAddresses prefers the address in probed to a validator's api_address.
func listAddresses(log *genesis.Log, configured []string, probed map[serverKey]string) []string {
	if log.HasGenesisCommittee() {
		return configured
	}
	var addresses []string
	for _, validator := range log.Validators {
		addresses = append(addresses, cmp.Or(probed[serverKey(validator.GetPublicKey())], validator.GetApiAddress()))
	}
	others := slices.Clone(configured)
	for epoch := uint64(genesis.Epoch); epoch <= log.GetEpoch(); epoch++ {
		for _, validator := range log.FindEpoch(epoch).Validators {
			others = slices.DeleteFunc(others, func(address string) bool { return address == validator.GetApiAddress() })
		}
	}
	return append(addresses, others...)
}

// checkServerKey keeps evidence from a retired key. Its holder may only be late in changing to its next one.
func checkServerKey(log *genesis.Log, publicKey []byte) error {
	if _, isValidator := log.FindValidatorByKey(publicKey); isValidator {
		return nil
	}
	if former := log.FindFormerOrCurrentValidator(publicKey); former != nil {
		return fmt.Errorf("server has a key of %s from before epoch %d", former.GetName(), log.GetEpoch())
	}
	return newVerificationError("server key %x is %w", publicKey, errUnknownServerKey)
}

// followEpochs returns an interceptor that fetches the proofs of later epochs when an endpoint shows signs of one,
// and that adds the known proofs to each certificate.
func followEpochs(address string) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			p := getPool(ctx)
			knownEpoch := p.current.Load().epoch
			if request.Header().Set(rpc.LogIDHeader, p.logID); knownEpoch > genesis.Epoch {
				request.Header().Set(rpc.EpochHeader, strconv.FormatUint(knownEpoch, 10))
			}
			response, err := next(ctx, request)
			if errors.Is(err, errUnknownServerKey) {
				switch discoveryErr := p.discoverEpoch(ctx, address, knownEpoch+1); {
				case errors.Is(discoveryErr, errDiscoveryInterrupted): // The key may be of a later epoch, so the caller retries.
					return nil, connect.NewError(connect.CodeUnavailable, discoveryErr)
				case discoveryErr != nil:
					return nil, fmt.Errorf("%w; %w", err, discoveryErr)
				}
				response, err = next(ctx, request)
			}
			if failure, hasCode := errors.AsType[*connect.Error](err); hasCode {
				_ = p.discoverEpoch(ctx, address, readEpoch(failure.Meta())) // The caller retries for the first error.
			}
			if err != nil {
				return nil, err
			}
			if err := p.discoverEpoch(ctx, address, readEpoch(response.Header())); err != nil {
				return nil, connect.NewError(connect.CodeUnavailable, err)
			}
			rpc.AttachEpochs(p.verifier.GetLatestEpoch().ListEpochProofs(), response)
			return response, nil
		}
	}
}

// readEpoch returns 0 for a missing or malformed header.
func readEpoch(header http.Header) (epoch uint64) {
	if text := header.Get(rpc.EpochHeader); text != "" {
		epoch, _ = strconv.ParseUint(text, 10, 64)
	}
	return epoch
}

// discoverEpoch returns nil once the pool knows the given epoch. Concurrent calls share one request per address.
func (p *pool) discoverEpoch(ctx context.Context, address string, epoch uint64) error {
	if epoch <= p.current.Load().epoch {
		return nil
	}
	results := p.discoveries.DoChan(address, func() (any, error) {
		latest, err := discovery.FetchEpochs(context.Background(), p.key, address, p.verifier.GetLatestEpoch())
		return nil, errors.Join(err, p.addEpochs(latest.ListEpochProofs()))
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-results:
		if epoch <= p.current.Load().epoch {
			return nil
		}
		return fmt.Errorf("validator did not prove epoch %d: %w", epoch, classifyDiscoveryError(result.Err))
	}
}

// classifyDiscoveryError does not wrap err, because the code of an unauthenticated server is not a claim about the call.
func classifyDiscoveryError(err error) error {
	switch code := connect.CodeOf(err); {
	case err == nil:
		return errors.New("it has no proof")
	case rpc.IsKeyRefused(err) || code == connect.CodePermissionDenied:
		return errors.New("it refuses the client's key, so it serves another log or the client was revoked")
	case code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeCanceled:
		return fmt.Errorf("%w: %s", errDiscoveryInterrupted, err.Error())
	default:
		return errors.New(err.Error())
	}
}

func (p *pool) addEpochs(proofs []*pb.EpochProof) error {
	if err := p.verifier.AddEpochs(proofs...); err != nil {
		return err
	}
	if p.epochStore != nil {
		if err := p.epochStore.SaveProofs(p.verifier.GetLatestEpoch()); err != nil {
			slog.Warn("epoch is known only to this process", "error", err)
		}
	}
	return p.updateEndpoints()
}
