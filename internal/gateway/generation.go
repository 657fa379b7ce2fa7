package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// callID is equal for all retries and repetitions of a call. It does not depend on the evidence.
type callID [16]byte

func (c *call) computeID() callID {
	changeID := signing.HashChange(c.change)
	digest := signing.Hash("gateway-call-id", changeID[:], []byte(c.idempotencyKey))
	return callID(digest[:])
}

// generation names one of the consecutive proposals of a call. The log admits one proposal for each idempotency key,
// so instances that submit the same generation agree on its decision.
//
// Validators evict old keys, and the next request then starts a new series. The later keys of a series include the entry index
// of its first, so they are never reused, and are all present while the first is.
type generation struct {
	callID callID
	// firstIndex is the entry of number 0, or 0 in that generation itself.
	firstIndex uint64
	number     uint64
}

const keyFormat = "gateway:%x:%d:%d"

// getKey returns the idempotency key of the proposal.
func (g generation) getKey() string { return fmt.Sprintf(keyFormat, g.callID, g.firstIndex, g.number) }

// parseGeneration reports whether decision is about a gateway's proposal.
func parseGeneration(decision *verify.Decision) (g generation, isValid bool) {
	var id []byte
	_, err := fmt.Sscanf(decision.GetProposal().GetIdempotencyKey(), keyFormat, &id, &g.firstIndex, &g.number)
	copy(g.callID[:], id)
	return g, err == nil && len(id) == len(g.callID)
}

// getSuccessor returns the generation that is distance after that of decision.
func getSuccessor(decision *verify.Decision, distance uint64) generation {
	g, _ := parseGeneration(decision)
	if g.number == 0 {
		g.firstIndex = decision.Index
	}
	g.number += distance
	return g
}

// findDecision returns nil if the generation is unused, undecided or evicted.
func (p *pipeline) findDecision(ctx context.Context, g generation) (*verify.Decision, error) {
	decision, err := p.cluster.GetRecentByKey(ctx, g.getKey())
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return decision, err
}

// findLatest returns the last decided generation in the series of decision, by exponential search.
func (p *pipeline) findLatest(ctx context.Context, decision *verify.Decision) (*verify.Decision, error) {
	for distance, isBounded := uint64(1), false; distance > 0; {
		later, err := p.findDecision(ctx, getSuccessor(decision, distance))
		if err != nil {
			return nil, err
		} else if later != nil {
			decision = later
		}
		if isBounded = isBounded || later == nil; isBounded {
			distance /= 2
		} else {
			distance *= 2
		}
	}
	return decision, nil
}
