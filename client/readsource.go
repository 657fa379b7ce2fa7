package client

import "time"

const (
	// readSourceLifetime bounds how long lookups stay with one validator, which spreads long-lived clients over all.
	readSourceLifetime = time.Minute
	// maxReadSourceLatency is the duration of a lookup after which the next one goes to another validator,
	// unless the earlier validators were as slow.
	maxReadSourceLatency = 250 * time.Millisecond
	// A fast lookup lowers the tolerated latency to latencyToleranceFactor times its own.
	latencyToleranceFactor = 3
)

// readSource is the endpoint that lookups ask first. In round-robin order, a client with occasional lookups
// would pay for a TLS handshake in each, and hold a connection to every validator. pool.mutex guards it.
//
// Invariant: toleratedLatency rises only when a source is left, so a slow validator cannot keep its readers.
// A lookup on a busy log takes some blocks at every validator. With a fixed limit, long rounds would make all readers
// open a connection for each lookup, exactly when the cluster is loaded.
type readSource struct {
	target     *endpoint
	selectedAt time.Time
	// toleratedLatency is at most baseHedgeDelay. It replaces maxReadSourceLatency if it is higher.
	toleratedLatency time.Duration
}

// getReadSource returns nil if the next endpoint in round-robin order is to be asked.
func (p *pool) getReadSource(now time.Time) *endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source := p.readSource; source.target != nil && source.target.isClosed() && now.Sub(source.selectedAt) < readSourceLifetime {
		return source.target
	}
	p.readSource.target = nil
	return nil
}

// recordLookup accounts for a verified answer of target, which took latency.
func (p *pool) recordLookup(target *endpoint, latency time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	source := &p.readSource
	if limit := max(source.toleratedLatency, maxReadSourceLatency); latency > limit {
		source.target, source.toleratedLatency = nil, min(2*limit, baseHedgeDelay)
		return
	}
	source.toleratedLatency = min(source.toleratedLatency, latencyToleranceFactor*latency)
	if source.target != target {
		source.target, source.selectedAt = target, now
	}
}
