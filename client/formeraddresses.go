package client

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

// A configured endpoint that was a validator's address in an earlier epoch is usually retired, so calls do not use it. A cluster can move
// back to it, though. So after a failure the pool probes such addresses, and each that has a current validator replaces that one's address.

const addressProbeTimeout, minAddressProbeInterval = 2 * time.Second, 5 * time.Second

// addressProbe is guarded by pool.mutex.
type addressProbe struct {
	// addresses holds the latest result for each validator that a probe has found.
	addresses map[serverKey]string
	// done is closed at the end of the latest probe, which began at startedAt.
	done      chan struct{}
	startedAt time.Time
}

// listUnusedAddresses returns the configured addresses and those of the validators that are not among endpoints.
func listUnusedAddresses(log *genesis.Log, configured []string, endpoints []*endpoint) []string {
	if log.HasGenesisCommittee() {
		return nil
	}
	return slices.DeleteFunc(append(listAddresses(log, nil, nil), configured...), func(address string) bool {
		return slices.ContainsFunc(endpoints, func(target *endpoint) bool { return target.address == address })
	})
}

// startAddressProbe returns a channel that is closed once the endpoints reflect a recent probe, or nil if no address is unused. The caller holds p.mutex.
func (p *pool) startAddressProbe() <-chan struct{} {
	current := p.current.Load()
	if len(current.unusedAddresses) == 0 {
		return nil
	}
	if p.probe.done == nil || time.Since(p.probe.startedAt) >= minAddressProbeInterval {
		done := make(chan struct{})
		p.probe.done, p.probe.startedAt = done, time.Now()
		go func() {
			defer close(done)
			p.probeAddresses(current)
		}()
	}
	return p.probe.done
}

// awaitAddressProbe follows the failure of a request that is not retried.
func (p *pool) awaitAddressProbe(ctx context.Context) {
	p.mutex.Lock()
	done := p.startAddressProbe()
	p.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

func (p *pool) probeAddresses(current *epochEndpoints) {
	ctx, cancel := context.WithTimeout(context.Background(), addressProbeTimeout)
	defer cancel()
	found := map[serverKey]string{}
	var probes sync.WaitGroup
	for _, address := range current.unusedAddresses {
		probes.Go(func() {
			if key := p.identifyServer(ctx, current.transport, address); key != "" {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				found[key] = address
			}
		})
	}
	if probes.Wait(); len(found) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		maps.Copy(p.probe.addresses, found)
		_ = p.rebuildEndpoints() // It fails only for a key with which newPool has failed.
	}
}

// identifyServer returns the key of the current validator of this log at address, or "".
func (p *pool) identifyServer(ctx context.Context, transport *http.Transport, address string) serverKey {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address, nil)
	if err != nil {
		return ""
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if response.Header.Get(rpc.LogIDHeader) != p.logID {
		return ""
	}
	return serverKey(identity.GetPeerKey(response.TLS))
}
