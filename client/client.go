// Package client submits proposals to a declog cluster and reads its log.
//
// A Client trusts only genesis. It verifies every certificate, entry and evidence item, binds each to what the
// caller asked for, and turns to another validator when one fails, stays silent or lies. Calls retry until their
// context ends, so give each a deadline.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/attestor"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// Client is safe for concurrent use.
type Client struct {
	name     string
	key      signing.Key
	log      *genesis.Log
	verifier *verify.Verifier
	pool     *pool
	// connectionName is the client as which pool authenticates. It differs from name after WithIdentity.
	connectionName string
	// knownLogSize covers every entry that the client has verified.
	knownLogSize  *atomic.Uint64
	collector     *attestor.Collector
	configuration *configurationCache
}

// Counters count events since New, for a client and those that WithIdentity derived from it.
type Counters struct {
	// Retries counts requests that followed a failed one.
	Retries uint64
	// Hedges counts bundles that were sent again because a validator stayed silent.
	Hedges uint64
	// OverloadErrors counts requests that a validator refused because of its load.
	OverloadErrors uint64
	// VerificationFailures counts answers that were discarded as forged or unrelated.
	VerificationFailures uint64
}

// Open reads the files that config names and returns a client. It connects on demand.
// It starts from the epochs in the genesis file's genesis.EpochStore, and adds there those that it learns.
// It refuses, with ErrForked, a log that does not continue the checkpoint that is pinned there.
func Open(config Config) (*Client, error) {
	log, store, err := genesis.ReadLatestEpoch(config.Genesis)
	if err != nil {
		return nil, err
	}
	key, err := keystore.Open(context.Background(), config.KeyFile)
	if err != nil {
		return nil, err
	}
	if config.EmergencyDirectory != "" { // An emergency change must pass while the key's signer is down.
		key = identity.DeferredKey{Key: key}
	}
	endpoints := config.Endpoints
	if len(endpoints) == 0 {
		for _, validator := range log.GetRoot().Validators {
			if address := validator.GetApiAddress(); address != "" {
				endpoints = append(endpoints, address)
			}
		}
	}
	client, err := New(log, config.Client, key, endpoints)
	if err != nil {
		return nil, err
	}
	client.pool.epochStore, client.pool.pin = store, store.OpenPin()
	client.pool.racesConnections = config.RacesConnections
	if client.collector, err = attestor.NewCollector(key, config.Attestors); err != nil {
		return nil, err
	}
	return client, nil
}

// New returns a client with the given name and key, which genesis or governance must have registered.
// Each endpoint is the host:port of a validator's API. Unlike Open, it keeps its pinned checkpoint only in memory.
func New(log *genesis.Log, name string, key signing.Key, endpoints []string) (*Client, error) {
	verifier := verify.New(log)
	pool, err := newPool(verifier, key, endpoints)
	if err != nil {
		return nil, err
	}
	return &Client{
		name: name, connectionName: name, key: key, log: log.GetRoot(), verifier: verifier, pool: pool, knownLogSize: new(atomic.Uint64),
		collector: &attestor.Collector{}, configuration: &configurationCache{},
	}, nil
}

// WithIdentity returns a client that signs proposals as another registered client. It shares the connections of c,
// so the roles and the in-flight limits of c apply to its requests.
func (c *Client) WithIdentity(name string, key signing.Key) *Client {
	derived := *c
	derived.name, derived.key = name, key
	return &derived
}

// Close closes the connections that no call uses.
func (c *Client) Close() {
	c.pool.current.Load().transport.CloseIdleConnections()
	c.collector.Close()
}

// GetLog returns the pinned genesis.
func (c *Client) GetLog() *genesis.Log { return c.log }

// GetVerifier returns the verifier of the client, which shares the epochs that it learns.
func (c *Client) GetVerifier() *verify.Verifier { return c.verifier }

// GetLatestEpoch returns the start of the latest epoch that the client has learned of in its calls.
func (c *Client) GetLatestEpoch() *genesis.Log { return c.verifier.GetLatestEpoch() }

// GetEndpoints returns the configured endpoints. After a membership change it returns those of the latest
// validators, in their order, and then the configured ones that no validator has had. A validator that is found at a former
// address among the configured ones is listed with that.
func (c *Client) GetEndpoints() []string {
	var addresses []string
	for _, target := range c.pool.listEndpoints() {
		addresses = append(addresses, target.address)
	}
	return addresses
}

// GetCounters returns the current counters.
func (c *Client) GetCounters() Counters {
	return Counters{
		Retries:              c.pool.retryCount.Load(),
		Hedges:               c.pool.hedgeCount.Load(),
		OverloadErrors:       c.pool.overloadCount.Load(),
		VerificationFailures: c.pool.verificationFailureCount.Load(),
	}
}

// GetStatus returns one validator's own account of its state. Only its name is verified. It does not retry.
func (c *Client) GetStatus(ctx context.Context, endpointIndex int) (*pb.GetStatusResponse, error) {
	target, err := c.pool.getEndpoint(endpointIndex)
	if err != nil {
		return nil, err
	}
	return c.fetchStatus(ctx, target)
}

// GetProtocolVersion returns the protocol version of the endpoint's latest answer to GetStatus, or 0. It makes no call.
func (c *Client) GetProtocolVersion(endpointIndex int) uint32 {
	target, err := c.pool.getEndpoint(endpointIndex)
	if err != nil {
		return 0
	}
	return target.protocolVersion.Load()
}

func (c *Client) fetchStatus(ctx context.Context, target *endpoint) (*pb.GetStatusResponse, error) {
	ctx, tracked := trackResponder(ctx)
	status, err := target.getService().GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		c.pool.awaitAddressProbe(ctx)
		return nil, describeFailure(target, err)
	}
	if name := c.GetLatestEpoch().FindFormerOrCurrentValidator([]byte(tracked.getKey())).GetName(); name != status.GetValidator() {
		if status.GetValidator() == "" {
			return nil, describeFailure(target, fmt.Errorf("the server has the key of %q, but has not reached an epoch with that key", name))
		}
		return nil, describeFailure(target, newVerificationError("the status names validator %q, but the server has the key of %q", status.GetValidator(), name))
	}
	target.protocolVersion.Store(tracked.protocolVersion.Load())
	return status, nil
}

// SetFaults replaces the faults injected into one validator of a simulation log. It does not retry.
func (c *Client) SetFaults(ctx context.Context, endpointIndex int, faults *pb.Faults) error {
	if !c.log.Genesis.GetSimulation() {
		return errors.New("fault injection requires a genesis with simulation set")
	}
	target, err := c.pool.getEndpoint(endpointIndex)
	if err != nil {
		return err
	}
	_, err = target.getService().SetFaults(ctx, &pb.SetFaultsRequest{Faults: faults})
	return describeFailure(target, err)
}
