package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
)

// A fallback is a member of the committee that the configuration does not list. Only submissions and claims use one,
// and only while no listed endpoint is usable, so a client with healthy endpoints connects to no other address.
// See journal/decisions/fallback-endpoints.md.

// listFallbacks returns a few random members that are not among endpoints. It returns none unless some endpoint is
// an api_address, because the client is otherwise behind a proxy, or the cluster has moved.
func (p *pool) listFallbacks(log *genesis.Log, endpoints []*endpoint) (fallbacks []*endpoint) {
	var unlisted []string
	hasListedMember := false
	for _, validator := range log.Validators {
		address := validator.GetApiAddress()
		if slices.ContainsFunc(endpoints, func(target *endpoint) bool { return target.address == address }) {
			hasListedMember = true
		} else if address != "" {
			unlisted = append(unlisted, address)
		}
	}
	if !hasListedMember || !log.HasGenesisCommittee() { // After a membership change, every member is an endpoint.
		return nil
	}
	for _, index := range rand.Perm(len(unlisted))[:min(len(unlisted), max(standbyCount, 2*log.ByzantineCount+1))] {
		fallback := p.newEndpoint(unlisted[index], log.Parameters)
		fallback.isFallback, fallbacks = true, append(fallbacks, fallback)
	}
	interleaveZones(log, fallbacks)
	return fallbacks
}

// selectFallback returns the first usable fallback with the lowest rank, or nil if there is none or a listed endpoint
// is usable. An endpoint with a negative rank is not usable. The caller holds pool.mutex.
func (e *epochEndpoints) selectFallback(now time.Time, getRank func(*endpoint) int) (selected *endpoint) {
	isUsable := func(target *endpoint) bool {
		return !target.isOpen(now) && !target.excess.isSlow(now) && getRank(target) >= 0
	}
	if len(e.fallbacks) == 0 || slices.ContainsFunc(e.endpoints, isUsable) {
		return nil
	}
	for _, candidate := range e.fallbacks {
		if isUsable(candidate) && (selected == nil || getRank(candidate) < getRank(selected)) {
			selected = candidate
		}
	}
	return selected
}

// selectFallback returns nil unless the next request is to go to a fallback.
func (e *execution[T]) selectFallback() *endpoint {
	if !e.usesFallbacks {
		return nil
	}
	e.pool.mutex.Lock()
	defer e.pool.mutex.Unlock()
	return e.pool.current.Load().selectFallback(time.Now(), func(candidate *endpoint) int {
		if !e.mayAsk(candidate) || e.isInFlight(candidate) {
			return -1
		}
		return e.useCount[candidate]
	})
}
