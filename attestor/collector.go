package attestor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// connectionTimeout applies to dialing, to the handshake, and to the ping of a silent connection.
const connectionTimeout = 10 * time.Second

// maxConnections keeps a burst of first calls from making one handshake each. A connection carries 250 calls at a time.
const maxConnections = 8

// ErrNoAddress means that an obligation needs an attestor whose address is not configured.
var ErrNoAddress = errors.New("attestor has no address")

// Collector requests evidence as one client, and keeps a connection to each attestor. It is safe for concurrent use.
// Its zero value has no addresses.
type Collector struct {
	key       signing.Key
	addresses map[string]string

	mutex       sync.Mutex
	connections map[string]*connection
}

// connection accepts only a server that has publicKey.
type connection struct {
	publicKey []byte
	transport *http.Transport
	service   declogv1connect.AttestorServiceClient
}

// NewCollector takes a proposer's key, and the host:port of each attestor by its registered name. It connects on demand.
func NewCollector(key signing.Key, addresses map[string]string) (*Collector, error) {
	for name, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.Trim(port, "0123456789") != "" {
			return nil, fmt.Errorf("address of attestor %q is %q, expected HOST:PORT", name, address)
		}
	}
	return &Collector{key: key, addresses: maps.Clone(addresses), connections: map[string]*connection{}}, nil
}

// Close closes the connections that no call uses.
func (c *Collector) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, open := range c.connections {
		open.transport.CloseIdleConnections()
	}
}

// CollectEvidence calls, in parallel, the attestors that the policy of change names in log. It returns their verified items, followed by ownItems.
// It fails if any call fails. An attestor without a record returns no item, and the log then refuses the change.
// An obligation needs no attestor with an address if ownItems has an attested item of its kind.
func (c *Collector) CollectEvidence(ctx context.Context, log *genesis.Log, change *pb.Change, caller string, ownItems ...bundle.Item) (*bundle.Bundle, error) {
	parsed, err := justification.ParseChange(change)
	if err != nil {
		return nil, err
	}
	names, err := c.selectAttestors(ListObligations(log, parsed), ownItems)
	if err != nil {
		return nil, err
	}
	answers := make([][]bundle.Item, len(names))
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range names {
		group.Go(func() (err error) {
			if answers[index], err = c.requestItems(ctx, log, name, &pb.AttestRequest{Change: change, Caller: caller}); err != nil {
				return fmt.Errorf("attestor %q at %s: %w", name, c.addresses[name], err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return bundle.New(append(slices.Concat(answers...), ownItems...))
}

func (c *Collector) selectAttestors(obligations []*pb.Obligation, ownItems []bundle.Item) (names []string, err error) {
	for _, obligation := range obligations {
		reachable := slices.DeleteFunc(slices.Clone(obligation.GetAttestors()), func(name string) bool { return c.addresses[name] == "" })
		hasKind := func(item bundle.Item) bool { return item.Kind == obligation.GetItemKind() && item.Attestation != nil }
		if len(reachable) == 0 && !slices.ContainsFunc(ownItems, hasKind) {
			return nil, fmt.Errorf("%w: obligation %q needs an item of kind %q from one of %q; add it under [attestors] in the client configuration",
				ErrNoAddress, obligation.GetName(), obligation.GetItemKind(), obligation.GetAttestors())
		}
		names = append(names, reachable...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (c *Collector) requestItems(ctx context.Context, log *genesis.Log, name string, request *pb.AttestRequest) (items []bundle.Item, err error) {
	service, err := c.openService(name, log.FindAttestorKey(name))
	if err != nil {
		return nil, err
	}
	response, err := service.Attest(ctx, request)
	if err != nil {
		return nil, err
	}
	countsByKind := map[string]int{}
	for _, item := range response.GetItems() {
		attestation := item.GetAttestation()
		if attestation.GetAttestor() != name || attestation.GetResource() != request.GetChange().GetResource() {
			return nil, fmt.Errorf("item of kind %q is attested by %q for resource %q, expected this attestor and the change's resource",
				item.GetKind(), attestation.GetAttestor(), attestation.GetResource())
		}
		attestation.ProtoReflect().SetUnknown(nil) // The manifest's digest may cover no unknown field.
		itemName := item.GetKind() + "." + name
		if countsByKind[item.GetKind()]++; countsByKind[item.GetKind()] > 1 {
			itemName += fmt.Sprint(".", countsByKind[item.GetKind()])
		}
		items = append(items, bundle.Item{Name: itemName + ".json", Kind: item.GetKind(), Content: item.GetContent(), Attestation: attestation})
	}
	evidence, err := bundle.New(items)
	if err != nil {
		return nil, err
	}
	return items, evidence.VerifyAttestations(log.ID, signing.Ed25519Verifier{}, log.FindAttestorKey)
}

// openService replaces the connection once governance has given the attestor another key.
func (c *Collector) openService(name string, key *signing.PublicKey) (declogv1connect.AttestorServiceClient, error) {
	if key == nil {
		return nil, errors.New("the attestor is not registered")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if open := c.connections[name]; open != nil && bytes.Equal(open.publicKey, key.Bytes) {
		return open.service, nil
	} else if open != nil {
		open.transport.CloseIdleConnections()
	}
	config, err := identity.NewClientConfig(c.key, func(publicKey []byte) error {
		if !bytes.Equal(publicKey, key.Bytes) {
			return errors.New("the server does not have the attestor's registered key")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	config.ServerName = GetServerName(name)
	transport := &http.Transport{
		TLSClientConfig: config, DialContext: (&net.Dialer{Timeout: connectionTimeout}).DialContext, TLSHandshakeTimeout: connectionTimeout,
		MaxConnsPerHost: maxConnections, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
	}
	service := declogv1connect.NewAttestorServiceClient(
		&http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}, "https://"+c.addresses[name],
		connect.WithReadMaxBytes((justification.MaxObligations+1)*MaxItemBytes), connect.WithAcceptCompression("gzip", nil, nil))
	c.connections[name] = &connection{publicKey: key.Bytes, transport: transport, service: service}
	return service, nil
}
