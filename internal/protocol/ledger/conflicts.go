package ledger

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A change is an optimistic transaction. It reads what its attestations depend on, and its claim validates those reads
// against the writes of the changes that were claimed before it. docs/guide/gate.md states the rules.

// minEvidenceAgeMs is the age up to which evidence can be validated even if no policy has so high a max_age_ms.
const minEvidenceAgeMs = 72 * 60 * 60 * 1000

// maxHistoryKeys is 70 minutes of 2,000 distinct keys per second. Above it, the history forgets its oldest writes.
const maxHistoryKeys = 1 << 23

// conflictState tracks the claims. Every write of a granted claim is in exactly one of three places: in openWrites,
// in history under a time that is not before it, or forgotten, and then not after AuthorizationState.forgotten_writes_ms.
type conflictState struct {
	footprints footprintTable
	// openWrites has for each key the number of open footprints that write it, and the XOR of their index bits, which identifies a single one.
	// It also holds the date of each open footprint, under getActivityKey.
	openWrites keyTable
	// unreported has the writes of the footprints that closed without a final result, which their holders can still record.
	unreported unreportedWrites
	// history has the time and the entry of each key's last write. It also holds the refusals, under getRefusalKey.
	history keyTable

	// prepared holds, by entry index, the footprints that prepareClaims has decoded for the next block.
	prepared map[uint64]*footprint
	// The remaining fields are buffers of addFootprint.
	codec        evidenceCodec
	sources      []byte
	dependencies []dependency
}

// addWriter changes a record of openWrites. delta is 1 to add the entry, and -1 to remove it.
func (r keyRecord) addWriter(entryIndex uint64, delta int64) keyRecord {
	return keyRecord{key: r.key, value: r.value + delta, indexBits: r.indexBits ^ uint32(entryIndex)}
}

func (c *conflictState) countOpenWrites(f *footprint, delta int64) {
	for _, key := range f.listWrites() {
		c.openWrites.setRecord(c.openWrites.findRecord(key).addWriter(f.entryIndex, delta), 0)
	}
}

// setBoundedWrite returns the new value of AuthorizationState.forgotten_writes_ms.
// The shard that has grown gives up as many of its oldest writes as exceed maxKeyCount.
// A write that is dated after nowMs stays, because the result cannot stand for it.
func (c *conflictState) setBoundedWrite(write keyRecord, forgottenMs, nowMs int64, maxKeyCount int) int64 {
	if c.history.setRecord(write, forgottenMs) && c.history.pageRecordCount > maxKeyCount {
		return max(forgottenMs, c.history.evictLowest(c.history.pageRecordCount-maxKeyCount, forgottenMs, nowMs))
	}
	return forgottenMs
}

func (l *Ledger) setWrite(write keyRecord) {
	a := &l.authorizations
	forgottenMs := l.conflicts.setBoundedWrite(write, a.GetForgottenWritesMs(), l.timeMs, maxHistoryKeys)
	if forgottenMs != a.GetForgottenWritesMs() {
		forgottenMs = max(forgottenMs, a.GetForgottenWritesMs())
		a.EvictedWritesMs = forgottenMs
	}
	a.ForgottenWritesMs = forgottenMs
}

// addWrite is setWrite, except that the key's time does not decrease.
func (l *Ledger) addWrite(key conflictKey, timeMs int64, entryIndex uint64) {
	l.setWrite(keyRecord{key: key, value: max(timeMs, l.conflicts.history.findRecord(key).value), indexBits: uint32(entryIndex)})
}

// expandIndex returns the highest entry index with the given low bits.
func (l *Ledger) expandIndex(indexBits uint32) uint64 {
	return l.frontier.End() - uint64(uint32(l.frontier.End())-indexBits)
}

// getMaxEvidenceTimeMs returns the latest time at which a policy accepts an attestation for a proposal that is decided at timeMs.
func getMaxEvidenceTimeMs(log *genesis.Log, timeMs int64) int64 {
	return timeMs + log.Parameters.GetMaxProposalLifetimeMs()
}

// writesParts reports whether the item names parts of the resource, and a valid endorser cites it for an obligation that needs its attestation.
// Any other item is there by the proposer's choice, which must not block the change of another.
func (p *proposal) writesParts(item itemSummary) bool {
	if len(item.parts) == 0 {
		return false
	}
	endorsers, _ := p.votes.findValidVoters()
	obligations := p.domain.Policy.Source.GetObligations()
	var supported []*pb.Obligation
	for _, row := range p.votes.listRows() {
		var support policy.CitationSupport
		if row.decodeSupport(&support); row.getKey().getItem() != item.number || support.CitedBy.Intersect(endorsers).IsEmpty() {
			continue
		}
		if number := int(support.Obligation); 1 <= number && number <= len(obligations) && item.isAttestedFor(obligations[number-1]) && !slices.Contains(supported, obligations[number-1]) {
			supported = append(supported, obligations[number-1])
		}
	}
	// An endorser may cite any item for an obligation whose condition is false.
	change, err := justification.ParseChange(p.signed.GetProposal().GetChange())
	return err == nil && slices.ContainsFunc(supported, func(obligation *pb.Obligation) bool { return p.domain.Policy.IsApplicable(obligation, change) })
}

// trackApprovedEvidence follows the entry that approves escalation.
func (l *Ledger) trackApprovedEvidence(escalation *pb.Entry) {
	changeID := signing.HashChange(escalation.GetDecision().GetSignedProposal().GetProposal().GetChange())
	l.addFootprint(footprint{entryIndex: l.frontier.End() - 1, changeKey: conflictKey(changeID[:]), escalationEnd: escalation.GetIndex() + 1}, escalation, l.log.Parameters, nil)
}

func (l *Ledger) addFootprint(f footprint, decided *pb.Entry, parameters *pb.Parameters, writesParts func(itemSummary) bool) {
	c := &l.conflicts
	f.sources, f.dependencies = c.sources[:0], c.dependencies[:0]
	f.addEvidence(decided, getMaxEvidenceTimeMs(l.log, decided.GetLedgerTimeMs()), writesParts)
	f.affectedNames = append(f.affectedNames, genesis.ListKubernetesNames(decided.GetDecision().GetSignedProposal().GetProposal().GetChange())...)
	f.addCreationFacts(decided.GetDecision().GetSignedProposal().GetProposal().GetChange())
	if f.attestedAtMs == 0 && decided.GetDecision().GetFirstHeight() < cmp.Or(l.authorizations.GetFirstVersion4Height(), l.header.GetHeight()) {
		f.assumeOldestEvidence()
	}
	c.footprints.addFootprint(&f, l.getMonotonicTimeMs(), parameters.GetExecutionWindowMs(), &c.codec)
	c.sources, c.dependencies = f.sources, f.dependencies
}

// listFootprints omits the entries for which searchFootprint finds none.
func (c *conflictState) listFootprints(entryIndexes ...uint64) (footprints []storedFootprint) {
	for _, entryIndex := range entryIndexes {
		chunk, offset := c.footprints.searchFootprint(entryIndex)
		if prepared := c.prepared[entryIndex]; chunk != nil && prepared != nil {
			footprints = append(footprints, storedFootprint{*prepared, footprintState(chunk.states.data[offset])})
		} else if chunk != nil {
			footprints = append(footprints, chunk.getFootprint(offset))
		}
	}
	return footprints
}

// isFootprintExpired reports whether an unclaimed authorization of version 4 is past its execution window.
func (l *Ledger) isFootprintExpired(entryIndex uint64) bool {
	if entryIndex < l.authorizations.GetFirstFootprintIndex() {
		return false
	}
	chunk, _ := l.conflicts.footprints.searchFootprint(entryIndex)
	return chunk == nil || l.getMonotonicTimeMs() > chunk.records.retainedUntilMs
}

// validateClaim returns the denial that a restriction, a refusal or a conflict causes, without its claim, or nil.
// It also validates a holder's retry, which passes the gate again.
func (l *Ledger) validateClaim(claim *pb.Claim, footprints []storedFootprint) *pb.ClaimRecord {
	if l.authorizations.isInherited(claim) {
		return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_PRECEDES_UPGRADE, DeniedIndex: claim.GetEntryIndexes()[0]}
	}
	if len(footprints) < len(claim.GetEntryIndexes()) {
		return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, DeniedIndex: claim.GetEntryIndexes()[0]}
	}
	if denial := l.findRestrictedClaim(footprints); denial != nil {
		return denial
	}
	ownWrites := map[conflictKey]keyRecord{}
	for offset := range footprints {
		if f := &footprints[offset]; f.state.isOpen() {
			for _, key := range f.listWrites() {
				ownWrites[key] = ownWrites[key].addWriter(f.entryIndex, 1)
			}
		}
	}
	for offset := range footprints {
		f := &footprints[offset].footprint
		if refusal, isWithdrawn := f.findWithdrawal(l.findObjection); isWithdrawn {
			return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_REFUSED, DeniedIndex: f.entryIndex, WithdrawalIndex: new(refusal.entryIndex)}
		}
		if l.mayPrecedeInheritedObjection(f) || l.precedesUnjudgedEvidence(f) {
			return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, DeniedIndex: f.entryIndex}
		}
		// A full history forgets objections before the end of its retention.
		if forgottenMs := l.authorizations.GetForgottenWritesMs(); f.hasAttestationUpTo(forgottenMs) && forgottenMs > l.timeMs-l.getWriteRetentionMs() {
			return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, DeniedIndex: f.entryIndex}
		}
		for _, d := range f.dependencies {
			// An attestor whose clock is ahead cannot have read anything after the decision on its evidence.
			readAtMs := min(d.attestedAtMs, f.decidedAtMs)
			if denial := l.authorizations.validateInheritedRead(readAtMs); denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED && d.key != f.changeKey {
				return &pb.ClaimRecord{Denial: denial, DeniedIndex: f.entryIndex}
			}
			if denial, blockingIndex := l.validateRead(d.key, readAtMs, ownWrites[d.key]); denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
				return &pb.ClaimRecord{Denial: denial, DeniedIndex: f.entryIndex, BlockingIndex: blockingIndex}
			}
			if d.key == f.changeKey && l.mayHideEarlierUse(f, d) {
				return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, DeniedIndex: f.entryIndex}
			}
		}
		if readAtMs, isFound := f.findOldestRead(); isFound {
			if denial, blockingIndex := l.validateRead(anyResourceKey, readAtMs, ownWrites[anyResourceKey]); denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
				return &pb.ClaimRecord{Denial: denial, DeniedIndex: f.entryIndex, BlockingIndex: blockingIndex}
			}
		}
		if read, isFound := f.findCreationRead(); isFound {
			denial, blockingIndex := l.validateRead(creationKey, read.attestedAtMs, ownWrites[creationKey])
			if denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
				return &pb.ClaimRecord{Denial: denial, DeniedIndex: f.entryIndex, BlockingIndex: blockingIndex}
			}
		}
	}
	if readerIndex, writerIndex, isFound := findCycle(footprints); isFound {
		return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_IN_CLAIM, DeniedIndex: readerIndex, BlockingIndex: new(writerIndex)}
	}
	return nil
}

func (l *Ledger) validateRead(key conflictKey, readAtMs int64, own keyRecord) (_ pb.ClaimDenial, blockingIndex *uint64) {
	if open := l.conflicts.openWrites.findRecord(key); open.value > own.value {
		if open.value == own.value+1 {
			blockingIndex = new(l.expandIndex(open.indexBits ^ own.indexBits))
		}
		return pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED, blockingIndex
	}
	if write := l.findWrite(key); write.value >= readAtMs {
		return pb.ClaimDenial_CLAIM_DENIAL_CONFLICT, new(l.expandIndex(write.indexBits))
	}
	// A read in the future precedes a correction of ledger time, so its order relative to the writes is unknown.
	if readAtMs <= l.authorizations.GetForgottenWritesMs() || readAtMs > getMaxEvidenceTimeMs(l.log, l.timeMs) {
		return pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, nil
	}
	return pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED, nil
}

// mayHideEarlierUse reports whether the dates cannot prove that the single-use items of f, which d stands for, are used once.
// Version 4 may have dated an execution before its items, and a footprint lacks the time of an item that is dated after its limit.
func (l *Ledger) mayHideEarlierUse(f *footprint, d dependency) bool {
	return d.attestedAtMs <= l.authorizations.Inherited.GetAppliedAtMs() && l.conflicts.history.findRecord(d.key).value != 0 ||
		max(d.attestedAtMs, d.newestAtMs) >= getMaxEvidenceTimeMs(l.log, f.decidedAtMs)
}

// getWriteRetentionMs returns the greatest age that the policies in force allow evidence to have at its claim.
func (l *Ledger) getWriteRetentionMs() int64 {
	ageMs := int64(minEvidenceAgeMs)
	for _, d := range l.current.domains {
		for _, obligation := range d.Policy.Source.GetObligations() {
			ageMs = max(ageMs, min(obligation.GetMaxAgeMs(), l.timeMs))
		}
	}
	return ageMs + l.log.Parameters.GetExecutionWindowMs()
}
