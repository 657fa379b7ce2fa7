package client

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

type endpoint struct {
	address string
	// isFallback marks a member of the committee that the configuration does not list.
	isFallback bool
	// getService builds the stubs on first use, because they take 15 KB.
	getService func() declogv1connect.DecisionServiceClient

	// lookupSlots holds one element per lookup in flight.
	lookupSlots chan struct{}
	// scanSlots holds one element per submission for this ingress that holds or awaits one of the pool's.
	scanSlots chan struct{}
	// protocolVersion is that of the latest status.
	protocolVersion atomic.Uint32

	// pool.mutex guards the remaining fields.
	breaker
	excess latencyExcess
	// usedAt is the start of the latest submission that began here, and reportedAt the latest report of each step.
	usedAt     time.Time
	reportedAt [rpc.ProgressStored + 1]time.Time
	// unstoredCount is the number of submissions that began here and are not known to be stored.
	unstoredCount int
}

// pool holds the connections and what the client has learned about each endpoint.
type pool struct {
	key      signing.Key
	verifier *verify.Verifier
	logID    string
	// epochStore is nil unless the client was opened from a configuration file.
	epochStore *genesis.EpochStore
	pin        *genesis.Pin
	proofs     sharedProofs
	prefixes   pinnedPrefixes
	// racesConnections is Config.RacesConnections.
	racesConnections bool
	// configured holds the addresses that the caller gave.
	configured []string
	// current is replaced, under mutex, when the verifier learns of a later epoch.
	current     atomic.Pointer[epochEndpoints]
	discoveries singleflight.Group
	dialer      *racingDialer
	budget      *retryBudget
	calls       *callRegistry
	// scanSlots holds one element per running scan of a small bundle.
	scanSlots chan struct{}

	mutex      sync.Mutex
	nextIndex  int
	readSource readSource
	probe      addressProbe
	// meanLatency is the moving average of the submissions' latency, in nanoseconds.
	meanLatency float64
	// unstoredCount is the sum over the endpoints.
	unstoredCount int

	retryCount, hedgeCount, overloadCount, verificationFailureCount atomic.Uint64
}

func newPool(verifier *verify.Verifier, key signing.Key, addresses []string) (*pool, error) {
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
		key: key, verifier: verifier, pin: genesis.NewMemoryPin(), logID: verifier.GetLatestEpoch().ID.String(), configured: slices.Clone(addresses),
		probe: addressProbe{addresses: map[serverKey]string{}}, dialer: newRacingDialer(), budget: newRetryBudget(), calls: newCallRegistry(), scanSlots: make(chan struct{}, countScanSlots()),
	}
	return created, created.updateEndpoints()
}

func (p *pool) newEndpoint(address string, parameters *pb.Parameters) *endpoint {
	newService := func() declogv1connect.DecisionServiceClient {
		return boundStub{stubKey{address, int(parameters.GetMaxBundleBytes()) + rpc.MaxBallotProofBytes + 4<<20}.loadStub(), p}
	}
	return &endpoint{address: address, getService: sync.OnceValue(newService), lookupSlots: make(chan struct{}, maxConcurrentLookups), scanSlots: make(chan struct{}, maxScansPerIngress)}
}

func (p *pool) listEndpoints() []*endpoint { return p.current.Load().endpoints }

func (p *pool) getAgreementCount() int { return p.current.Load().agreementCount }

// countValidators returns an upper bound of the distinct validators behind the endpoints.
func (p *pool) countValidators() int {
	return min(len(p.listEndpoints()), len(p.verifier.GetLatestEpoch().Validators))
}

// getMajorityQuorum returns the number of validators among which the honest ones are a claim quorum.
func (p *pool) getMajorityQuorum() int { return min(2*p.getAgreementCount()-1, p.countValidators()) }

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
	rotation := p.current.Load().rotation
	bestIndex, bestScore := -1, 0
	for offset := range rotation {
		index := (p.nextIndex + offset) % len(rotation)
		score := 2 * getRank(rotation[index])
		if score < 0 {
			continue
		}
		if rotation[index].isOpen(now) {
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
	rotation[bestIndex].startTrial(now, rotation)
	return rotation[bestIndex]
}
