package ledger

import (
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

// conflictState is empty before version 4. Every write of a granted claim is in exactly one of three places: in openWrites,
// in history under a time that is not before it, or forgotten, and then not after AuthorizationState.forgotten_writes_ms.
type conflictState struct {
	footprints footprintTable
	// openWrites follows from the open footprints.
	openWrites conflictIndex[writerSet]
	// history also holds the refusals, under getRefusalKey.
	history writeHistory
}

// writerSet holds the number of changes that write a key, and the XOR of the low 32 bits of their entry indexes, which identifies a single one.
type writerSet struct {
	count    int32
	indexXOR uint32
}

func mergeWriterSets(a, b writerSet) writerSet {
	return writerSet{count: a.count + b.count, indexXOR: a.indexXOR ^ b.indexXOR}
}

// countOpenWrites takes the delta 1 to add the writes of f, and -1 to remove them.
func (c *conflictState) countOpenWrites(f *footprint, delta int32) {
	for key := range f.listWrites() {
		writers, _ := c.openWrites.findValue(key)
		if writers = mergeWriterSets(writers, writerSet{delta, uint32(f.entryIndex)}); writers.count == 0 {
			c.openWrites.removeKey(key)
		} else {
			c.openWrites.setValue(key, writers)
		}
	}
}

// restoreIndexes follows the restore of all buckets.
func (c *conflictState) restoreIndexes() {
	c.history.restorePositions()
	c.openWrites.addSources(len(c.footprints), func(source int, add func(conflictKey, writerSet)) {
		for f := range c.footprints[source].listOpenFootprints() {
			for key := range f.listWrites() {
				add(key, writerSet{1, uint32(f.entryIndex)})
			}
		}
	}, mergeWriterSets)
}

// getMaxEvidenceTimeMs returns the latest time at which a policy accepts an attestation for a proposal that is decided at timeMs.
func getMaxEvidenceTimeMs(log *genesis.Log, timeMs int64) int64 {
	return timeMs + log.Parameters.GetMaxProposalLifetimeMs()
}

// trackDecision follows the entry of p.
func (l *Ledger) trackDecision(p *proposal) {
	appended := &l.result.Entries[len(l.result.Entries)-1]
	switch entry := appended.Entry; {
	case !l.getRules().ValidatesClaims:
	case entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED:
		l.addFootprint(footprint{entryIndex: entry.GetIndex(), changeKey: conflictKey(p.changeID[:])}, entry, p.configuration.Parameters, p.writesParts)
	case entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_REFUSED:
		l.trackRefusal(p, appended.Encoded)
	}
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
	f.addEvidence(decided, getMaxEvidenceTimeMs(l.log, decided.GetLedgerTimeMs()), writesParts)
	l.conflicts.footprints.addFootprint(&f, l.getMonotonicTimeMs(), parameters.GetExecutionWindowMs())
}

// isFootprintExpired reports whether an unclaimed authorization of version 4 is past its execution window.
func (l *Ledger) isFootprintExpired(entryIndex uint64) bool {
	if !l.getRules().ValidatesClaims || entryIndex < l.authorizations.GetFirstFootprintIndex() {
		return false
	}
	chunk, _ := l.conflicts.footprints.searchFootprint(entryIndex)
	return chunk == nil || l.getMonotonicTimeMs() > chunk.records.retainedUntilMs
}

// validateClaim returns the denial that a restriction, a refusal or a conflict causes, without its claim, or nil.
// It also validates a holder's retry, which passes the gate again.
func (l *Ledger) validateClaim(claim *pb.Claim, footprints []storedFootprint) *pb.ClaimRecord {
	if denial := l.findRestrictedClaim(claim, footprints); denial != nil {
		return denial
	}
	ownWrites := map[conflictKey]writerSet{}
	for offset := range footprints {
		if f := &footprints[offset]; f.state.isOpen() {
			for key := range f.listWrites() {
				ownWrites[key] = mergeWriterSets(ownWrites[key], writerSet{1, uint32(f.entryIndex)})
			}
		}
	}
	for offset := range footprints {
		f := &footprints[offset].footprint
		if refusal, isWithdrawn := f.findWithdrawal(l.findWrite); isWithdrawn {
			return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_REFUSED, DeniedIndex: f.entryIndex, WithdrawalIndex: new(refusal.entryIndex)}
		}
		for _, d := range f.dependencies {
			// An attestor whose clock is ahead cannot have read anything after the decision on its evidence.
			if denial, blockingIndex := l.validateRead(d.key, min(d.attestedAtMs, f.decidedAtMs), ownWrites[d.key]); denial != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
				return &pb.ClaimRecord{Denial: denial, DeniedIndex: f.entryIndex, BlockingIndex: blockingIndex}
			}
		}
	}
	if readerIndex, writerIndex, isFound := findCycle(footprints); isFound {
		return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_IN_CLAIM, DeniedIndex: readerIndex, BlockingIndex: new(writerIndex)}
	}
	return nil
}

func (l *Ledger) validateRead(key conflictKey, readAtMs int64, own writerSet) (_ pb.ClaimDenial, blockingIndex *uint64) {
	if open, _ := l.conflicts.openWrites.findValue(key); open.count > own.count {
		if open.count == own.count+1 {
			distance := uint32(l.frontier.End()) - (open.indexXOR ^ own.indexXOR)
			blockingIndex = new(l.frontier.End() - uint64(distance))
		}
		return pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED, blockingIndex
	}
	if write, isFound := l.findWrite(key); isFound && write.timeMs >= readAtMs {
		return pb.ClaimDenial_CLAIM_DENIAL_CONFLICT, new(write.entryIndex)
	}
	// A read in the future precedes a correction of ledger time, so its order relative to the writes is unknown.
	if readAtMs <= l.authorizations.GetForgottenWritesMs() || readAtMs > getMaxEvidenceTimeMs(l.log, l.timeMs) {
		return pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, nil
	}
	return pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED, nil
}

// findWrite dates a write to the present if a correction of ledger time has left it in the future, so that new evidence passes.
func (l *Ledger) findWrite(key conflictKey) (writeRecord, bool) {
	write, isFound := l.conflicts.history.findWrite(key)
	if write.timeMs > getMaxEvidenceTimeMs(l.log, l.timeMs) {
		l.conflicts.history.replaceWrite(writeRecord{key: key, timeMs: l.timeMs, entryIndex: write.entryIndex}, l.getMonotonicTimeMs())
	}
	return write, isFound
}

// openFootprints follows a grant, or a holder's retry.
func (l *Ledger) openFootprints(footprints []storedFootprint) {
	for offset := range footprints {
		f, retainedUntilMs := &footprints[offset], int64(0)
		if !f.state.isOpen() {
			l.conflicts.countOpenWrites(&f.footprint, 1)
			retainedUntilMs = l.getMonotonicTimeMs() + l.log.Parameters.GetExecutionWindowMs()
		}
		l.conflicts.footprints.setState(f.entryIndex, stateClaimed, retainedUntilMs)
	}
}

// trackResult follows a result that the holder of a claim records.
func (l *Ledger) trackResult(signed *pb.SignedClaim) {
	// Ledger time lags in an idle log, or under a leader that omits ballots. A client signs with half of the maximum lifetime,
	// so the expiry shows its own clock.
	resultTimeMs := max(l.timeMs, signed.GetExpiresAtMs()-l.log.Parameters.GetMaxProposalLifetimeMs()/2)
	footprints := l.conflicts.footprints.listFootprints(signed.GetClaim().GetEntryIndexes()...)
	for offset := range footprints {
		f := &footprints[offset].footprint
		if signed.GetClaim().GetKind() == pb.ClaimKind_CLAIM_KIND_APPLIED || l.authorizations.isEntryWithdrawn(f.entryIndex) {
			l.closeFootprint(f, resultTimeMs)
		} else {
			l.conflicts.footprints.setState(f.entryIndex, stateFailed, 0)
		}
	}
}

// closeIfFailed follows the withdrawal of one authorization. After a recorded failure, nobody can apply its change any more.
func (l *Ledger) closeIfFailed(entryIndex uint64) {
	if footprints := l.conflicts.footprints.listFootprints(entryIndex); len(footprints) > 0 && footprints[0].state == stateFailed {
		l.closeFootprint(&footprints[0].footprint, l.timeMs)
	}
}

func (l *Ledger) closeFootprint(f *footprint, timeMs int64) {
	l.closeWrites(f, timeMs)
	l.conflicts.footprints.setState(f.entryIndex, stateClosed, 0)
}

// closeWrites moves the writes of an open footprint to the history.
func (l *Ledger) closeWrites(f *footprint, timeMs int64) {
	l.conflicts.countOpenWrites(f, -1)
	for key := range f.listWrites() {
		write := writeRecord{key: key, timeMs: timeMs, entryIndex: f.entryIndex}
		if d := f.findDependency(key); d != nil { // A change outdates its own evidence, even if the attestor's clock is ahead.
			write.timeMs = max(timeMs, d.attestedAtMs)
		}
		l.conflicts.history.addWrite(write, l.getMonotonicTimeMs())
	}
}

// pruneConflicts treats a claim without a result as applied when its chunk expires.
func (l *Ledger) pruneConflicts() {
	c, a, nowMs := &l.conflicts, &l.authorizations, l.getMonotonicTimeMs()
	c.footprints = slices.DeleteFunc(c.footprints, func(chunk *footprintChunk) bool {
		if nowMs <= max(chunk.records.retainedUntilMs, chunk.states.retainedUntilMs) {
			return false
		}
		for f := range chunk.listOpenFootprints() {
			l.closeWrites(f, l.timeMs)
		}
		return true
	})
	if len(c.history.buckets) > 0 {
		a.ForgottenWritesMs = max(a.ForgottenWritesMs, c.history.pruneWrites(nowMs, l.timeMs, l.getWriteRetentionMs(), maxWriteKeys))
	}
	a.ForgottenWritesMs = min(a.ForgottenWritesMs, l.timeMs) // After a correction of ledger time, new evidence must pass.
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
