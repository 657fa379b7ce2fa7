package ledger

import (
	"bytes"
	"slices"
	"sort"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Only a refusal can withdraw an authorization, and any proposer can use up the attempts of its change. So while a change has an
// authorization that can pass the gate, a proposal beyond the limit still takes votes. They can refuse it, but never commit it.

// maxSearchStarts bounds the memory of conflictState.searchStarts.
const maxSearchStarts = 1 << 14

// limitAttempt applies the attempt limit to a new proposal that has reached it.
func (l *Ledger) limitAttempt(p *proposal, attempt *pb.Attempt) {
	// Without an attestation, a refusal withdraws nothing. Without a dissent, the limit ends with the pending proposals.
	mayObject := len(attempt.GetEvidenceSummary()) > 0 && l.cooldown.getCount(p.changeID) > 0
	if l.getRules().RefusesBeyondAttemptLimit && mayObject && l.hasLiveAuthorization(conflictKey(p.changeID[:])) {
		p.isBeyondAttemptLimit = true
	} else {
		p.bypassReason = pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT
	}
}

// applyAttemptLimit turns every result but a refusal into the escalation of a proposal that takes no votes.
func (p *proposal) applyAttemptLimit(result policy.Result) policy.Result {
	if p.isBeyondAttemptLimit && result.Outcome != pb.Outcome_OUTCOME_REFUSED {
		return policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT}
	}
	return result
}

// hasLiveAuthorization reports whether the change has a footprint that is neither closed nor past its execution window.
// An index of all footprints would cost every commit, so it searches them. Repeated calls skip the chunks that had none.
func (l *Ledger) hasLiveAuthorization(changeKey conflictKey) bool {
	c := &l.conflicts
	if c.searchStarts == nil || len(c.searchStarts) >= maxSearchStarts {
		c.searchStarts = map[conflictKey]uint64{}
	}
	startIndex := c.searchStarts[changeKey]
	end := sort.Search(len(c.footprints), func(number int) bool { return c.footprints[number].firstIndex > startIndex })
	for _, chunk := range c.footprints[max(end-1, 0):] {
		if c.searchStarts[changeKey] = chunk.firstIndex; l.getMonotonicTimeMs() <= chunk.records.retainedUntilMs && chunk.hasChange(changeKey) {
			return true
		}
	}
	return false
}

// hasChange ignores closed footprints.
func (c *footprintChunk) hasChange(changeKey conflictKey) bool {
	for byteOffset := 0; ; byteOffset++ {
		distance := bytes.Index(c.records.data[byteOffset:], changeKey[:])
		if distance < 0 {
			return false
		}
		byteOffset += distance
		end, _ := slices.BinarySearch(c.getByteOffsets(), uint32(byteOffset+1))
		if f := c.getFootprint(end - 1); f.changeKey == changeKey && f.state != stateClosed {
			return true
		}
	}
}
