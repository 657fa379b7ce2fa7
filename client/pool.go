package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/identity"
	"github.com/pilgrim-cloud/declog/internal/rpc"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// suspicionTime is how long a failed endpoint is avoided. Then it gets one trial request per suspicionTime,
	// until a request succeeds.
	suspicionTime = 2 * time.Second
	dialTimeout   = 5 * time.Second
	// A hedge costs hedgeCost credits and a submission earns one, so that an overloaded cluster, in which every
	// validator is slow, gets at most a fifth more bundles.
	hedgeCost       = 5
	maxHedgeCredits = 500 * hedgeCost
)

type endpoint struct {
	address string
	service declogv1connect.DecisionServiceClient
	// avoidUntil is zero unless the endpoint is suspect. pool.mutex guards it.
	avoidUntil time.Time
}

// pool holds the connections and what the client has learned about each endpoint.
type pool struct {
	addresses []string
	endpoints []*endpoint
	// rotation holds the endpoints in random order, because neighbors in a configuration tend to fail together.
	rotation  []*endpoint
	transport *http.Transport
	// claimQuorum is the number of endpoints that must make the same unprovable claim.
	claimQuorum int
	window      *window

	mutex        sync.Mutex
	nextIndex    int
	hedgeCredits int

	retryCount, hedgeCount, overloadCount, verificationFailureCount atomic.Uint64
}

func newPool(log *genesis.Log, key signing.PrivateKey, addresses []string) (*pool, error) {
	if len(addresses) == 0 {
		return nil, errors.New("endpoints is empty, expected at least one host:port")
	}
	tlsConfig, err := identity.NewClientConfig(key, func(publicKey []byte) error {
		if _, isValidator := log.FindValidatorByKey(publicKey); !isValidator {
			return newVerificationError("server key %x is not a validator key in genesis", publicKey)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	created := &pool{
		addresses: slices.Clone(addresses),
		transport: &http.Transport{
			TLSClientConfig:     tlsConfig,
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: dialTimeout,
			MaxConnsPerHost:     1, // Concurrent first requests share one handshake.
			IdleConnTimeout:     2 * time.Minute,
			DisableCompression:  true,
			Protocols:           &protocols,
			HTTP2:               rpc.NewHTTP2Config(),
		},
		// At least two, so that a single stale validator does not hide an entry when f is 0.
		claimQuorum:  min(max(log.ByzantineCount, 1)+1, len(addresses)),
		window:       newWindow(len(addresses)/3 + 1),
		hedgeCredits: maxHedgeCredits,
	}
	httpClient := &http.Client{
		Transport: created.transport,
		// A validator must not direct the client to an address outside the configuration.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	options := connect.WithClientOptions(
		rpc.NewClientOptions(),
		connect.WithReadMaxBytes(int(log.Parameters.GetMaxBundleBytes())+rpc.MaxBallotProofBytes+4<<20),
	)
	for index, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return nil, fmt.Errorf("endpoint %q is not of the form host:port", address)
		}
		if slices.Contains(addresses[:index], address) {
			return nil, fmt.Errorf("endpoint %q is listed twice", address)
		}
		service := declogv1connect.NewDecisionServiceClient(httpClient, "https://"+address, options)
		created.endpoints = append(created.endpoints, &endpoint{address: address, service: service})
	}
	for _, index := range rand.Perm(len(addresses)) {
		created.rotation = append(created.rotation, created.endpoints[index])
	}
	return created, nil
}

func (p *pool) getEndpoint(index int) (*endpoint, error) {
	if index < 0 || index >= len(p.endpoints) {
		return nil, fmt.Errorf("endpoint index %d is out of range: there are %d endpoints", index, len(p.endpoints))
	}
	return p.endpoints[index], nil
}

// selectEndpoint returns, in round-robin order, the next endpoint with the lowest rank, preferring those that are
// not suspect. An endpoint with a negative rank is excluded. It returns nil if all are.
func (p *pool) selectEndpoint(getRank func(*endpoint) int) *endpoint {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bestIndex, bestScore := -1, 0
	for offset := range p.rotation {
		index := (p.nextIndex + offset) % len(p.rotation)
		score := 2 * getRank(p.rotation[index])
		if score < 0 {
			continue
		}
		if now.Before(p.rotation[index].avoidUntil) {
			score += 3 // After a healthy endpoint that this call has used once, before one that it has used twice.
		}
		if bestIndex < 0 || score < bestScore {
			bestIndex, bestScore = index, score
		}
		if score == 0 {
			break
		}
	}
	if bestIndex < 0 {
		return nil
	}
	p.nextIndex = bestIndex + 1
	selected := p.rotation[bestIndex]
	if !selected.avoidUntil.IsZero() && !now.Before(selected.avoidUntil) {
		selected.avoidUntil = now.Add(suspicionTime)
	}
	return selected
}

func (p *pool) markSuspect(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.avoidUntil = time.Now().Add(suspicionTime)
}

func (p *pool) markHealthy(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.avoidUntil = time.Time{}
}

func (p *pool) earnHedgeCredit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hedgeCredits = min(p.hedgeCredits+1, maxHedgeCredits)
}

func (p *pool) spendHedgeCredits() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hedgeCredits < hedgeCost {
		return false
	}
	p.hedgeCredits -= hedgeCost
	return true
}
