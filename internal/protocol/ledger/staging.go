package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// Prepare applies a block's votes and the release of deferred ones to copies of their tables. Execute then only swaps
// a pointer for each proposal. Without Prepare, it makes the same changes in place.
//
// Invariant: the copies assume that the ledger admits every batch of rationales in the block. Execute discards them if
// it does not.

// tablePool holds vote tables and buffers of citation rows that no proposal points to.
type tablePool struct {
	tables []*voteTable
	rows   [][]byte
}

// minPooledTables remain in the pool after a block that has needed fewer.
const minPooledTables = 256

func popValue[T any](stack *[]T) (value T) {
	if last := len(*stack) - 1; last >= 0 {
		value, (*stack)[last], *stack = (*stack)[last], value, (*stack)[:last]
	}
	return value
}

// cloneTable shares the rows of source unless hasVotes is set, because a release does not change them.
func (pool *tablePool) cloneTable(source *voteTable, hasVotes bool) *voteTable {
	t := popValue(&pool.tables)
	if t == nil {
		t = new(voteTable)
	}
	if *t = *source; hasVotes {
		t.rows = append(slices.Grow(popValue(&pool.rows), typicalRowsBytes), source.rows...)
	}
	t.abstentions, t.deferred.abstentions = slices.Clone(t.abstentions), slices.Clone(t.deferred.abstentions)
	t.deferred.attachments = append(t.deferred.firstAttachment[:0], source.deferred.attachments...)
	return t
}

// addTable takes the source or the result of cloneTable, whichever is no longer needed, and its rows unless the other
// shares them.
func (pool *tablePool) addTable(t *voteTable, rows []byte) {
	if pool.tables = append(pool.tables, t); rows != nil {
		pool.rows = append(pool.rows, rows[:0])
	}
}

func (pool *tablePool) limitSize(count int) {
	pool.tables = slices.Delete(pool.tables, min(len(pool.tables), count), len(pool.tables))
	pool.rows = slices.Delete(pool.rows, min(len(pool.rows), count), len(pool.rows))
}

// preloadNext is preloadAttempts for the next count results of cloneTable.
func (pool *tablePool) preloadNext(count int, hasVotes bool) (sum uint64) {
	for _, t := range pool.tables[max(len(pool.tables)-count, 0):] {
		sum += t.preloadVerdicts()
	}
	for _, rows := range pool.rows[max(len(pool.rows)-count, 0):] {
		if hasVotes {
			sum += sumCacheLines(rows[:min(cap(rows), typicalRowsBytes)])
		}
	}
	return sum
}

// stageTables follows transposeStatements in Prepare.
func (l *Ledger) stageTables(height uint64) {
	s := &l.statements
	for votedOn := range slices.Chunk(s.votedOn, preloadCount) {
		s.preloadTables(votedOn)
		s.preloadedSum += s.pool.preloadNext(len(votedOn), true)
		for index := range votedOn {
			votes := &votedOn[index]
			votes.staged, votes.replacedRows = s.pool.cloneTable(votes.proposal.votes, true), votes.proposal.votes.rows
			s.applyVotes(votes, votes.staged)
			for index := range votes.staged.deferred.attachments {
				if attached := &votes.staged.deferred.attachments[index]; attached.height == 0 {
					attached.height, votes.isAttached = height, true
				}
			}
		}
	}
	for index := range s.votedOn {
		s.votedOn[index].proposal.votedOnNumber = uint32(index + 1)
	}
	for index := range s.batchHolders {
		l.stageReleases(&s.batchHolders[index])
	}
	for index := range s.votedOn {
		s.votedOn[index].proposal.votedOnNumber = 0
	}
	s.pool.limitSize(max(len(s.votedOn), minPooledTables))
	s.isStaged = true
}

// stageReleases is releaseVotes for the batches that the acknowledgements are going to make durable.
func (l *Ledger) stageReleases(acknowledged *blockHolders) {
	s, block := &l.statements, acknowledged.block
	durableAuthors, hasDurable := make([]validatorset.Set, len(block.authors)), false
	for offset, pending := range block.batches {
		if added := &acknowledged.holders[offset]; pending != nil &&
			l.hasDurableEvidence(new(pending.StoredBy.Union(added.storedBy)), new(pending.CheckedBy.Union(added.checkedBy))) {
			durableAuthors[pending.ordinal-1].Add(pending.Author)
			hasDurable = true
		}
	}
	if acknowledged.remaining = block.proposals; !hasDurable {
		return
	}
	acknowledged.remaining = nil
	for proposals := range slices.Chunk(block.proposals, preloadCount) {
		s.preloadVerdicts(proposals)
		s.preloadedSum += s.pool.preloadNext(len(proposals), false)
		for _, p := range proposals {
			table := p.votes
			if p.votedOnNumber != 0 {
				table = s.votedOn[p.votedOnNumber-1].staged
			}
			for index, authors := range durableAuthors {
				voters := table.deferred.findAttached(attachment{block.height, uint16(index + 1), authors})
				if voters.IsEmpty() {
					continue
				}
				if p.votedOnNumber == 0 {
					table = s.pool.cloneTable(table, false)
					s.votedOn = append(s.votedOn, proposalVotes{proposal: p, staged: table})
					p.votedOnNumber = uint32(len(s.votedOn))
				}
				if table.countDeferred(voters) {
					s.votedOn[p.votedOnNumber-1].isChanged = true
					if voters.Count() > 1 {
						s.decisionCount++
					}
				}
			}
			if table.deferred.hasAttachment(block.height) {
				acknowledged.remaining = append(acknowledged.remaining, p)
			}
		}
	}
}

// discardStaged leaves the result of transposeStatements.
func (s *blockStatements) discardStaged() {
	for index := range s.votedOn {
		votes := &s.votedOn[index]
		if votes.staged != nil {
			s.pool.addTable(votes.staged, nil)
		}
		*votes = proposalVotes{proposal: votes.proposal, voteCount: votes.voteCount, voteEnd: votes.voteEnd}
	}
	s.isStaged, s.decisionCount = false, 0
}
