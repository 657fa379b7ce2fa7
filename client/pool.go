package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// suspicionTime is how long a failed endpoint is avoided. Then it gets trial requests until one succeeds,
	// at intervals that double up to maxTrialInterval.
	suspicionTime    = 2 * time.Second
	maxTrialInterval = 32 * time.Second
	// A hedge costs hedgeCost credits and a submission earns one, so that an overloaded cluster, in which every
	// validator is slow, gets at most a fifth more bundles.
	hedgeCost       = 5
	maxHedgeCredits = 500 * hedgeCost
)

type endpoint struct {
	address string
	// getService builds the stubs on first use, because they take 15 KB.
	getService func() declogv1connect.DecisionServiceClient

	// pool.mutex guards the remaining fields. avoidUntil is zero unless the endpoint is suspect.
	avoidUntil    time.Time
	trialInterval time.Duration
	excess        latencyExcess
}

// pool holds the connections and what the client has learned about each endpoint.
type pool struct {
	key      signing.PrivateKey
	verifier *verify.Verifier
	// epochStore is nil unless the client was opened from a configuration file.
	epochStore *genesis.EpochStore
	// configured holds the addresses that the caller gave.
	configured []string
	// roster is replaced, under mutex, when the verifier learns of a later epoch.
	roster      atomic.Pointer[roster]
	discoveries singleflight.Group
	window      *window

	mutex        sync.Mutex
	nextIndex    int
	hedgeCredits int
	burst        burst
	readSource   readSource
	// meanLatency is the moving average of the submissions' latency, in nanoseconds.
	meanLatency float64
	// packingSaving is the moving average of the fraction by which packing shrinks their bundles.
	packingSaving float64
	leaderAddress string

	retryCount, hedgeCount, overloadCount, verificationFailureCount atomic.Uint64
}

func newPool(verifier *verify.Verifier, key signing.PrivateKey, addresses []string) (*pool, error) {
	if len(addresses) == 0 {
		return nil, errors.New("endpoints is empty, expected at least one host:port")
	}
	for index, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return nil, fmt.Errorf("endpoint %q is not of the form host:port", address)
		}
		if slices.Contains(addresses[:index], address) {
			return nil, fmt.Errorf("endpoint %q is listed twice", address)
		}
	}
	created := &pool{
		key: key, verifier: verifier, configured: slices.Clone(addresses),
		window: newWindow(len(addresses)/3 + 1), hedgeCredits: maxHedgeCredits,
	}
	return created, created.updateRoster()
}

func (p *pool) newEndpoint(address string, parameters *pb.Parameters) *endpoint {
	newService := func() declogv1connect.DecisionServiceClient {
		return declogv1connect.NewDecisionServiceClient(rpc.NewHTTPClient(p), "https://"+address,
			rpc.NewClientOptions(),
			connect.WithReadMaxBytes(int(parameters.GetMaxBundleBytes())+rpc.MaxBallotProofBytes+4<<20),
			connect.WithInterceptors(p.followEpochs(address)),
		)
	}
	return &endpoint{address: address, getService: sync.OnceValue(newService)}
}

// RoundTrip uses the connections of the latest epoch, which only its validators can have accepted.
func (p *pool) RoundTrip(request *http.Request) (*http.Response, error) {
	return p.roster.Load().transport.RoundTrip(request)
}

func (p *pool) listEndpoints() []*endpoint { return p.roster.Load().endpoints }

func (p *pool) getClaimQuorum() int { return p.roster.Load().claimQuorum }

func (p *pool) getEndpoint(index int) (*endpoint, error) {
	endpoints := p.listEndpoints()
	if index < 0 || index >= len(endpoints) {
		return nil, fmt.Errorf("endpoint index %d is out of range: there are %d endpoints", index, len(endpoints))
	}
	return endpoints[index], nil
}

// selectEndpoint returns, in round-robin order, the next endpoint with the lowest rank, preferring those that are
// not suspect. An endpoint with a negative rank is excluded. It returns nil if all are.
func (p *pool) selectEndpoint(getRank func(*endpoint) int) *endpoint {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rotation := p.roster.Load().rotation
	bestIndex, bestScore := -1, 0
	for offset := range rotation {
		index := (p.nextIndex + offset) % len(rotation)
		score := 2 * getRank(rotation[index])
		if score < 0 {
			continue
		}
		if now.Before(rotation[index].avoidUntil) {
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
	selected := rotation[bestIndex]
	if !selected.avoidUntil.IsZero() && !now.Before(selected.avoidUntil) {
		selected.trialInterval = getNextTrialInterval(selected, rotation)
		selected.avoidUntil = now.Add(selected.trialInterval)
	}
	return selected
}

// getNextTrialInterval backs off only while at most a third of the endpoints are suspect. After an outage of the
// whole cluster, the first few that answer would otherwise carry all the load for maxTrialInterval.
func getNextTrialInterval(target *endpoint, endpoints []*endpoint) time.Duration {
	suspectCount := 0
	for _, other := range endpoints {
		if !other.avoidUntil.IsZero() {
			suspectCount++
		}
	}
	if 3*suspectCount > len(endpoints) {
		return suspicionTime
	}
	return min(2*max(target.trialInterval, suspicionTime), maxTrialInterval)
}

func (p *pool) markSuspect(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.avoidUntil = time.Now().Add(max(target.trialInterval, suspicionTime))
}

func (p *pool) markHealthy(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.avoidUntil, target.trialInterval = time.Time{}, 0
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
