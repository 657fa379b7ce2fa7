package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
)

// Execute lies on the critical path of a round, and most of its time goes to cache misses and page faults.
// Prepare runs while the block awaits its certificate, and takes over what needs no change that a reader could see.
//
// Invariant: the results of Prepare hold only for preparedBatch on the current state. Execute recomputes them for any
// other batch, and after a governance entry.

const (
	// maxSpareEntries exceeds the decisions of a burst.
	maxSpareEntries = 1024
	// typicalEntryBytes exceeds the size of most decisions.
	typicalEntryBytes = 1024
	// maxPreparedFootprints bounds the work for claims that the ledger is going to deny.
	maxPreparedFootprints = 4096
	cacheLineBytes        = 64
)

// Prepare does a part of Execute in advance, for a proposed block at height. It has no effect on any result,
// and does nothing unless height is the next one. It may run on any goroutine, concurrently with all other methods.
// The batch's signatures must have been verified.
func (l *Ledger) Prepare(height uint64, batch *Batch) {
	l.writerMutex.Lock()
	defer l.writerMutex.Unlock()
	if l.legacy != nil || height != l.checkpoint.GetHeight()+1 {
		return
	}
	l.applyUntracked()
	l.advanceSnapshot()
	l.transposeStatements(batch)
	l.statements.stageTables()
	l.verifyRivals(batch)
	l.prepareClaims(batch)
	l.reserveResult(batch, min(l.estimateDecisions(), maxSpareEntries))
	l.preparedBatch = batch
}

// estimateDecisions counts the proposals that had many votes in a block whose batches this one acknowledges.
// With slow judges there are none, so it adds an estimate from the last block's decisions.
func (l *Ledger) estimateDecisions() int {
	count := l.lastDecisionCount * 3 / 2
	for _, acknowledged := range l.statements.batchHolders {
		count += acknowledged.block.stagedCount
	}
	return count
}

func sumCacheLines(data []byte) (sum uint64) {
	for start := 0; start < len(data); start += cacheLineBytes {
		sum += uint64(data[start])
	}
	return sum
}

// reserveResult allocates what the block's Result needs.
func (l *Ledger) reserveResult(batch *Batch, decisionCount int) {
	entryCount, durableCount := decisionCount+len(batch.getClaims()), 0
	for _, acknowledged := range l.statements.batchHolders {
		durableCount += len(acknowledged.holders)
	}
	acknowledgedCount := 0
	for index := range l.statements.columns {
		if column := &l.statements.columns[index]; !column.storedBy.IsEmpty() || !column.checkedBy.IsEmpty() {
			acknowledgedCount++
		}
	}
	l.spareProposals.reserveValues(len(batch.Attempts))
	l.spareEntries.reserveValues(decisionCount)
	l.spareBundles.reserveValues(durableCount)
	l.spareBatches.reserveValues(len(batch.Rationales))
	l.spareResult = &Result{
		Entries: make([]Entry, 0, entryCount), Closed: make([]signing.Digest, 0, decisionCount),
		Admitted:  make([]signing.Digest, 0, len(batch.Attempts)),
		Available: make([]signing.Digest, 0, acknowledgedCount),
		Rationales: RationaleActivity{
			Admitted: make([]OrderedRationales, 0, len(batch.Rationales)),
			Durable:  make([]OrderedRationales, 0, durableCount),
		},
	}
	byteCount := decisionCount*typicalEntryBytes + len(batch.getClaims())*typicalEntryBytes/4
	if byteCount == 0 {
		l.spareBytes = nil // An idle ledger keeps no reserve, as with its spare values.
	} else if len(l.spareBytes) < byteCount {
		l.spareBytes = make([]byte, 2*byteCount) // The next call discards less than half of it.
		clear(l.spareBytes)                      // It takes the page faults.
	}
}

// cloneBytes copies data into the memory that Prepare has reserved, if that has room.
func (l *Ledger) cloneBytes(data []byte) (cloned []byte) {
	if len(data) > len(l.spareBytes) {
		return slices.Clone(data)
	}
	cloned, l.spareBytes = l.spareBytes[:len(data):len(data)], l.spareBytes[len(data):]
	copy(cloned, data)
	return cloned
}

// prepareClaims decodes the footprints that the block's claims name, and hashes their keys.
func (l *Ledger) prepareClaims(batch *Batch) {
	c, claims, indexCount := &l.conflicts, batch.getClaims(), 0
	c.prepared = make(map[uint64]*footprint, len(claims))
	for index := range claims {
		claim := &claims[index]
		indexes := claim.signed.GetClaim().GetEntryIndexes()
		if claim.Err != nil || isPlainResult(claim.signed.GetClaim()) {
			continue
		}
		if indexCount += len(indexes); indexCount > maxPreparedFootprints {
			return
		}
		for _, stored := range c.listFootprints(indexes...) {
			f := &stored.footprint
			f.cacheKeys()
			c.prepared[f.entryIndex] = f
		}
	}
}
