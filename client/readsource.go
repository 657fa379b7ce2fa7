package client

import "time"

const (
	// readSourceLifetime bounds how long lookups stay with one validator, which spreads long-lived clients over all.
	readSourceLifetime = time.Minute
	// maxReadSourceLatency is the duration of a lookup after which the next one goes to another validator.
	maxReadSourceLatency = 250 * time.Millisecond
)

// readSource is the endpoint that lookups ask first. In round-robin order, a client with occasional lookups
// would pay for a TLS handshake in each, and hold a connection to every validator. pool.mutex guards it.
type readSource struct {
	target     *endpoint
	selectedAt time.Time
}

// getReadSource returns nil if the next endpoint in round-robin order is to be asked.
func (p *pool) getReadSource(now time.Time) *endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source := p.readSource; source.target != nil && source.target.isClosed() && now.Sub(source.selectedAt) < readSourceLifetime {
		return source.target
	}
	p.readSource = readSource{}
	return nil
}

// recordLookup accounts for a verified answer of target, which took latency.
func (p *pool) recordLookup(target *endpoint, latency time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case latency > maxReadSourceLatency:
		p.readSource = readSource{}
	case p.readSource.target != target:
		p.readSource = readSource{target: target, selectedAt: now}
	}
}
