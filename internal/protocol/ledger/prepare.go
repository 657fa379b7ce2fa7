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
	l.prepareSnapshot()
	l.transposeStatements(batch)
	l.statements.stageTables()
	l.verifyRivals(batch)
	l.prepareClaims(batch)
	l.prepareAdmissions(batch)
	l.reserveResult(batch, min(l.preloadDecisions(), maxSpareEntries))
	l.preparedBatch = batch
}

// prepareAdmissions allocates the proposals, and loads the slots that their admission reads into the shared cache.
func (l *Ledger) prepareAdmissions(batch *Batch) {
	l.spareProposals.reserveValues(len(batch.Attempts))
	for index := range batch.candidates {
		l.preloadKeys(&batch.candidates[index].identity)
	}
}

func (l *Ledger) preloadKeys(keys *identity) {
	count := l.decidedKeys.getCount(keys.keyID) + l.cooldown.exact.getCount(keys.changeID)
	if l.proposals[keys.keyID] != nil && l.pending[keys.id] != nil {
		count += l.drawsByChange[keys.changeID]
	}
	l.statements.preloadedSum += uint64(count)
}

// preloadDecisions loads the proposals whose deferred votes the block may count, and returns how many it may decide.
func (l *Ledger) preloadDecisions() (decisionCount int) {
	s := &l.statements
	for _, acknowledged := range s.batchHolders {
		for _, p := range acknowledged.block.proposals {
			s.preloadedSum += p.votes.preloadVerdicts()
			if p.available != nil && p.votes.deferred.endorsedBy.Count() > p.votes.irrelevantCount {
				l.preloadKeys(&p.identity)
				s.preloadedSum += p.votes.preloadRows() + sumCacheLines(p.available.Encoded)
				decisionCount++
			}
		}
	}
	return decisionCount
}

func sumCacheLines(data []byte) (sum uint64) {
	for start := 0; start < len(data); start += cacheLineBytes {
		sum += uint64(data[start])
	}
	return sum
}

// reserveResult allocates what the block's Result needs.
func (l *Ledger) reserveResult(batch *Batch, decisionCount int) {
	entryCount, durableCount := decisionCount+len(batch.claims), 0
	for _, acknowledged := range l.statements.batchHolders {
		durableCount += len(acknowledged.holders)
	}
	l.spareEntries.reserveValues(decisionCount)
	l.spareBundles.reserveValues(durableCount)
	l.spareBatches.reserveValues(len(batch.Rationales))
	l.spareResult = &Result{
		Entries: make([]Entry, 0, entryCount), Closed: make([]signing.Digest, 0, decisionCount),
		Admitted:  make([]signing.Digest, 0, len(batch.Attempts)),
		Available: make([]signing.Digest, 0, len(l.statements.columns)),
		Rationales: RationaleActivity{
			Admitted: make([]OrderedRationales, 0, len(batch.Rationales)),
			Durable:  make([]OrderedRationales, 0, durableCount),
		},
	}
	if byteCount := decisionCount*typicalEntryBytes + len(batch.claims)*typicalEntryBytes/4; len(l.spareBytes) < byteCount {
		l.spareBytes = make([]byte, byteCount)
		clear(l.spareBytes) // It takes the page faults.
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

// prepareClaims decodes the footprints that the block's claims name, hashes their keys, and loads their records.
func (l *Ledger) prepareClaims(batch *Batch) {
	c, indexCount := &l.conflicts, 0
	c.prepared = make(map[uint64]*footprint, len(batch.claims))
	for index := range batch.claims {
		claim := &batch.claims[index]
		indexes := claim.signed.GetClaim().GetEntryIndexes()
		if indexCount += len(indexes); claim.Err != nil || indexCount > maxPreparedFootprints {
			continue
		}
		sum := int64(l.decidedKeys.getCount(claim.RequestID))
		for _, stored := range c.listFootprints(indexes...) {
			f := &stored.footprint
			f.cacheKeys()
			c.prepared[f.entryIndex] = f
			for _, key := range f.listWrites() {
				sum += c.openWrites.findRecord(key).value + c.history.findRecord(key).value
			}
			for _, d := range f.dependencies {
				sum += c.openWrites.findRecord(d.key).value + c.history.findRecord(d.key).value
			}
		}
		l.statements.preloadedSum += uint64(sum)
	}
}
