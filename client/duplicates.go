package client

import (
	"context"
	"sync"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// recentCallCount is the least number of ended calls that a client remembers.
const recentCallCount = 4096

// callRegistry makes a repeated submission cheap. Unlike a singleflight.Group, it lets a waiting call
// continue when the context of the running one ends.
type callRegistry struct {
	mutex           sync.Mutex
	running         map[signing.Digest]*runningCall
	recent, earlier map[signing.Digest]bool
}

type runningCall struct {
	done     chan struct{}
	decision *verify.Decision
}

func newCallRegistry() *callRegistry {
	return &callRegistry{running: map[signing.Digest]*runningCall{}, recent: map[signing.Digest]bool{}}
}

// runExclusively returns the decision of a concurrent call for the proposal, or else calls submit.
func (r *callRegistry) runExclusively(ctx context.Context, proposalID signing.Digest, submit func(isRepeated bool) (*verify.Decision, error)) (*verify.Decision, error) {
	own := &runningCall{done: make(chan struct{})}
	for {
		other, isRepeated := r.beginCall(proposalID, own)
		if other == nil {
			defer r.endCall(proposalID, own)
			decision, err := submit(isRepeated)
			own.decision = decision
			return decision, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-other.done:
		}
		if other.decision != nil {
			return other.decision, nil
		}
	}
}

// hasCall reports whether a call for the proposal is running or has ended recently.
func (r *callRegistry) hasCall(proposalID signing.Digest) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.running[proposalID] != nil || r.recent[proposalID] || r.earlier[proposalID]
}

func (r *callRegistry) beginCall(proposalID signing.Digest, call *runningCall) (other *runningCall, isRepeated bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if other = r.running[proposalID]; other == nil {
		r.running[proposalID] = call
	}
	return other, r.recent[proposalID] || r.earlier[proposalID]
}

func (r *callRegistry) endCall(proposalID signing.Digest, call *runningCall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.running, proposalID)
	if len(r.recent) == recentCallCount {
		r.recent, r.earlier = map[signing.Digest]bool{}, r.recent
	}
	r.recent[proposalID] = true
	close(call.done)
}
