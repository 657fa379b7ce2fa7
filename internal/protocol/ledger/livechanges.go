package ledger

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Only a refusal can withdraw an authorization, and any proposer can use up the attempts of its change. So while a change or its resource has an
// authorization that can pass the gate, or a proposal that can become one, a proposal with newer evidence takes votes beyond the limit.
// They can refuse it, but never commit it.

// An index of all footprints would cost every commit, so the ledger searches them. A search reads at most maxSearchBytes.
// A record or a pending proposal counts as recordSearchBytes, and the decoding of one as footprintSearchBytes.
const maxSearchBytes, recordSearchBytes, footprintSearchBytes = 16 << 20, 64, 4 << 10

// limitAttempt applies the attempt limit to a new proposal that has reached it.
func (l *Ledger) limitAttempt(p *proposal, attempt *pb.Attempt) {
	if l.mayWithdraw(p, attempt.GetEvidenceSummary()) {
		p.isBeyondAttemptLimit = true
	} else {
		p.bypassReason = pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT
		p.isBeyondAttemptLimit = p.hasCheckableItems(attempt.GetEvidenceSummary())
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

// withdrawalSearch looks for an authorization that the objections of one proposal would withdraw.
type withdrawalSearch struct {
	ledger *Ledger
	// timesMs has the keys and times of those objections.
	timesMs map[conflictKey]int64
	// segment is part of every spelling of the proposal's resource.
	segment        string
	remainingBytes int
}

// mayWithdraw reports whether an objection to an item of summary would withdraw a live or future authorization. No validator has checked summary yet.
// It also reports true if the search reaches its limit: votes beyond the attempt limit cost judge calls, but commit nothing.
func (l *Ledger) mayWithdraw(p *proposal, summary []byte) bool {
	resource := p.signed.GetProposal().GetChange().GetResource()
	alias := bundle.ListSpellings(resource).Alias
	search := withdrawalSearch{ledger: l, timesMs: l.listPossibleObjections(p, listItemSummaries(summary, maxKeyValue)), segment: alias[strings.LastIndexAny(alias, "/:")+1:], remainingBytes: maxSearchBytes}
	return len(search.timesMs) > 0 && (search.searchProposals() || search.searchFootprints())
}

// listPossibleObjections returns the keys and times that a refusal of p would record if it cited all items.
func (l *Ledger) listPossibleObjections(p *proposal, items iter.Seq[itemSummary]) map[conflictKey]int64 {
	timesMs := map[conflictKey]int64{}
	resourceKeys, _ := listResourceKeys(p.signed.GetProposal().GetChange().GetResource())
	for item := range items {
		if !item.isBound {
			continue
		}
		subjects := []conflictKey{conflictKey(p.changeID[:])}
		if item.describesOnlyResourceForAny(p.domain.Policy.Source.GetObligations(), true) { // Such as a hold.
			subjects = append(subjects, resourceKeys...)
		}
		for _, subject := range subjects {
			for _, key := range []conflictKey{getRefusalKey(subject, anySource), getRefusalKey(subject, item.sourceChecksum)} {
				timesMs[key] = max(timesMs[key], item.issuedAtMs)
			}
		}
	}
	return timesMs
}

// spendBytes reports whether the search has reached its limit.
func (s *withdrawalSearch) spendBytes(byteCount int) bool {
	s.remainingBytes -= byteCount
	return s.remainingBytes < 0
}

// checkFootprint reports whether the search ends at f.
func (s *withdrawalSearch) checkFootprint(f *footprint) bool {
	_, isWithdrawn := f.findWithdrawal(func(key conflictKey, firstIndex uint64) objection {
		return objection{key: key, timeMs: s.timesMs[key], entryIndex: firstIndex}
	})
	return isWithdrawn || s.spendBytes(footprintSearchBytes+len(f.sources))
}

// searchProposals covers those that can still commit. It ends early only with true, so the order of the map does not matter.
func (s *withdrawalSearch) searchProposals() bool {
	if s.spendBytes(len(s.ledger.proposals) * recordSearchBytes) {
		return true
	}
	for _, other := range s.ledger.proposals {
		resource := other.signed.GetProposal().GetChange().GetResource()
		if !strings.Contains(resource, s.segment) || !other.needsVotes() || other.isBeyondAttemptLimit || other.isCanary || other.isObservation() {
			continue
		}
		template := footprint{changeKey: conflictKey(other.changeID[:]), resource: resource}
		if len(other.attempts) == 0 { // A retry can revive it.
			if template.assumeOldestEvidence(); s.checkFootprint(&template) {
				return true
			}
		}
		for _, attempt := range other.attempts {
			f := template
			if f.addAttestations(attempt.Header.GetEvidenceSummary()); s.checkFootprint(&f) {
				return true
			}
		}
	}
	return false
}

// addAttestations sets the fields that findWithdrawal reads. Unlike addEvidence, it takes linear time on an unchecked summary.
func (f *footprint) addAttestations(summary []byte) {
	items := slices.DeleteFunc(slices.Collect(listItemSummaries(summary, maxKeyValue)), func(item itemSummary) bool { return !item.isBound })
	for _, item := range items {
		f.attestedAtMs = max(f.attestedAtMs, item.issuedAtMs)
	}
	for _, item := range items {
		f.sources = binary.AppendUvarint(binary.BigEndian.AppendUint32(f.sources, item.sourceChecksum), uint64(f.attestedAtMs-item.issuedAtMs))
	}
}

// searchFootprints covers those that are neither closed nor past their execution window.
func (s *withdrawalSearch) searchFootprints() bool {
	segment := []byte(s.segment)
	for _, chunk := range slices.Backward(s.ledger.conflicts.footprints) {
		if s.ledger.getMonotonicTimeMs() > chunk.records.retainedUntilMs {
			continue
		}
		if s.spendBytes(len(chunk.targets.data)) {
			return true
		}
		if !bytes.Contains(chunk.targets.data, segment) {
			continue
		}
		if s.spendBytes(len(chunk.states.data) * recordSearchBytes) {
			return true
		}
		for offset, state := range chunk.states.data {
			if footprintState(state) != stateClosed && bytes.Contains(chunk.getResource(offset), segment) && s.checkFootprint(new(chunk.getFootprint(offset).footprint)) {
				return true
			}
		}
	}
	return false
}

func (c *footprintChunk) getResource(offset int) []byte {
	_, r := c.openRecord(offset)
	r.readSigned()   // The time.
	r.readUnsigned() // The shape.
	target := recordReader(c.targets.data[r.readUnsigned():])
	return target.readDelimited()
}
