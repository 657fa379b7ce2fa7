package ledger

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Only a refusal can withdraw an authorization, and any proposer can use up the attempts of its change. So while a change or its resource has an
// authorization that can pass the gate, a proposal with newer evidence takes votes beyond the limit. They can refuse it, but never commit it.

// maxSearchStarts bounds the memory of conflictState.searchStarts.
const maxSearchStarts = 1 << 14

// A search by resource reads at most maxSearchBytes. A record counts as recordSearchBytes, and its decoding as footprintSearchBytes.
const maxSearchBytes, recordSearchBytes, footprintSearchBytes = 16 << 20, 64, 4 << 10

// limitAttempt applies the attempt limit to a new proposal that has reached it.
func (l *Ledger) limitAttempt(p *proposal, attempt *pb.Attempt) {
	hasDissent := l.cooldown.getCount(p.changeID) > 0 // Otherwise the limit ends with the pending proposals.
	summary := attempt.GetEvidenceSummary()
	if l.getRules().RefusesBeyondAttemptLimit && hasDissent && (l.mayWithdraw(conflictKey(p.changeID[:]), summary) || l.mayWithdrawOtherChange(p, summary)) {
		p.isBeyondAttemptLimit = true
	} else {
		p.bypassReason = pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT
	}
}

// applyAttemptLimit turns every result but a refusal into the escalation of a proposal that takes no votes.
// Without a profile in force, verifiers accept only ESCALATION_REASON_UNCALIBRATED.
func (l *Ledger) applyAttemptLimit(p *proposal, result policy.Result) policy.Result {
	if p.isBeyondAttemptLimit && l.isCalibrated(p.domain) && result.Outcome != pb.Outcome_OUTCOME_REFUSED {
		return policy.Result{Outcome: pb.Outcome_OUTCOME_ESCALATED, Reason: pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT}
	}
	return result
}

// mayWithdraw reports whether an objection to an item of summary would withdraw a live authorization of the change:
// one whose footprint is neither closed nor past its execution window. No validator has checked summary yet.
// An index of all footprints would cost every commit, so it searches them. Repeated calls skip the chunks that had none.
func (l *Ledger) mayWithdraw(changeKey conflictKey, summary []byte) bool {
	timesMs := map[conflictKey]int64{}
	for item := range listItemSummaries(summary, maxKeyValue) {
		for _, key := range []conflictKey{getRefusalKey(changeKey, anySource), getRefusalKey(changeKey, item.sourceChecksum)} {
			if item.isBound {
				timesMs[key] = max(timesMs[key], item.issuedAtMs)
			}
		}
	}
	c := &l.conflicts
	if c.searchStarts == nil || len(c.searchStarts) >= maxSearchStarts {
		c.searchStarts = map[conflictKey]uint64{}
	}
	startIndex, hasLiveFootprint := c.searchStarts[changeKey], false
	end := sort.Search(len(c.footprints), func(number int) bool { return c.footprints[number].firstIndex > startIndex })
	for _, chunk := range c.footprints[max(end-1, 0):] {
		if !hasLiveFootprint {
			c.searchStarts[changeKey] = chunk.firstIndex
		}
		if l.getMonotonicTimeMs() > chunk.records.retainedUntilMs {
			continue
		}
		for f := range chunk.iterateFootprintsOf(changeKey) {
			hasLiveFootprint = true
			if l.isWithdrawnAt(&f.footprint, timesMs) {
				return true
			}
		}
	}
	return false
}

// mayWithdrawOtherChange is mayWithdraw for the items that can object to every change of the resource, such as a hold.
// It also reports true if the search reaches its limit: votes beyond the attempt limit cost judge calls, but commit nothing.
func (l *Ledger) mayWithdrawOtherChange(p *proposal, summary []byte) bool {
	resource, timesMs := p.signed.GetProposal().GetChange().GetResource(), map[conflictKey]int64{}
	resourceKeys, _ := listResourceKeys(resource, l.getRules())
	for item := range listItemSummaries(summary, maxKeyValue) {
		if !item.isBound || !slices.ContainsFunc(p.domain.Policy.Source.GetObligations(), item.describesOnlyResource) {
			continue
		}
		for _, resourceKey := range resourceKeys {
			for _, key := range []conflictKey{getRefusalKey(resourceKey, anySource), getRefusalKey(resourceKey, item.sourceChecksum)} {
				timesMs[key] = max(timesMs[key], item.issuedAtMs)
			}
		}
	}
	if len(timesMs) == 0 {
		return false
	}
	// Every spelling of the resource contains this segment.
	alias := bundle.ListSpellings(resource).Alias
	segment, remainingBytes := []byte(alias[strings.LastIndexAny(alias, "/:")+1:]), maxSearchBytes
	for _, chunk := range slices.Backward(l.conflicts.footprints) {
		if l.getMonotonicTimeMs() > chunk.records.retainedUntilMs {
			continue
		}
		if remainingBytes -= len(chunk.targets.data); remainingBytes < 0 {
			return true
		}
		if !bytes.Contains(chunk.targets.data, segment) {
			continue
		}
		for offset, state := range chunk.states.data {
			if remainingBytes -= recordSearchBytes; footprintState(state) == stateClosed || !bytes.Contains(chunk.getResource(offset), segment) {
				continue
			}
			f := chunk.getFootprint(offset)
			if remainingBytes -= footprintSearchBytes; remainingBytes < 0 || l.isWithdrawnAt(&f.footprint, timesMs) {
				return true
			}
		}
	}
	return false
}

// isWithdrawnAt reports whether new objections with the given keys and times would withdraw f.
func (l *Ledger) isWithdrawnAt(f *footprint, timesMs map[conflictKey]int64) bool {
	_, isWithdrawn := f.findWithdrawal(func(key conflictKey, firstIndex uint64) objection {
		return objection{key: key, timeMs: timesMs[key], entryIndex: firstIndex}
	}, l.getRules())
	return isWithdrawn
}

func (c *footprintChunk) getResource(offset int) []byte {
	_, r := c.openRecord(offset)
	r.readSigned()   // The time.
	r.readUnsigned() // The shape.
	target := recordReader(c.targets.data[r.readUnsigned():])
	return target.readDelimited()
}

// iterateFootprintsOf omits closed footprints.
func (c *footprintChunk) iterateFootprintsOf(changeKey conflictKey) iter.Seq[storedFootprint] {
	return func(yield func(storedFootprint) bool) {
		for byteOffset := 0; ; byteOffset++ {
			distance := bytes.Index(c.records.data[byteOffset:], changeKey[:])
			if distance < 0 {
				return
			}
			byteOffset += distance
			end, _ := slices.BinarySearch(c.getByteOffsets(), uint32(byteOffset+1))
			if f := c.getFootprint(end - 1); f.changeKey == changeKey && f.state != stateClosed && !yield(f) {
				return
			}
		}
	}
}
