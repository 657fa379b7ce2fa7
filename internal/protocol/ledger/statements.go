package ledger

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// typicalRowsBytes holds the citation rows of most proposals.
	typicalRowsBytes = 256
	// preloadCount proposals fit in the first-level cache.
	// With slow judges, a block changes thousands by one vote each.
	preloadCount = 32
	// minStagedVotes on one proposal cost Execute more than the copy of a table.
	minStagedVotes = 4
)

// blockStatements holds the statements of one block. Their columns write nothing that a reader of the ledger sees,
// so Prepare can build them. applyStatements then updates each attempt and vote table.
type blockStatements struct {
	statementColumns

	votedOn     []proposalVotes
	voteIndexes []uint32
	// stagedTables holds the tables that proposalVotes.staged points to.
	stagedTables []voteTable
	batchHolders []blockHolders

	// The remaining fields are buffers.
	acknowledged []*Attempt
	rowCache     rowCache
	preloadedSum uint64
}

// proposalVotes names voteCount elements of blockStatements.voteIndexes that end at voteEnd.
type proposalVotes struct {
	proposal           *proposal
	voteCount, voteEnd uint32
	// staged is nil, or a copy of the proposal's table that has those votes.
	staged *voteTable
	// The remaining fields are set by applyVotes.
	isChanged, hasNewRows, hasNewDeferred, hasConfirmations bool
}

func newBlockStatements() blockStatements {
	return blockStatements{statementColumns: statementColumns{verifiedGroups: map[signing.Digest][]uint32{}}}
}

// transposeStatements replaces the columns with those of the batch's validly signed ballots.
func (l *Ledger) transposeStatements(batch *Batch) {
	s := &l.statements
	s.removeStatements()
	for index := range batch.Ballots {
		if record := &batch.Ballots[index]; record.IsValid {
			s.addBallot(record, &l.positions, l.attempts)
		}
	}
	s.releaseSlots()
	for index := 0; l.draft != nil && index < len(s.columns); index++ {
		if attempt := s.columns[index].attempt; attempt != nil {
			l.preserveProposal(attempt.proposal)
		}
	}
	s.groupVotes()
	l.collectBatchHolders(batch)
}

func (s *blockStatements) removeStatements() {
	clear(s.votedOn)
	clear(s.stagedTables)
	s.votedOn, s.stagedTables = s.votedOn[:0], s.stagedTables[:0]
	s.removeBallots()
}

// groupVotes joins the votes on all positions and attempts of each proposal.
func (s *blockStatements) groupVotes() {
	for columns := range slices.Chunk(s.columns, preloadCount) {
		s.preloadAttempts(columns)
		for index := range columns {
			column := &columns[index]
			if column.voteCount == 0 || !column.attempt.proposal.recordsVotes() {
				continue
			}
			p := column.attempt.proposal
			if p.votedOnNumber == 0 {
				s.votedOn = append(s.votedOn, proposalVotes{proposal: p})
				p.votedOnNumber = uint32(len(s.votedOn))
			}
			s.votedOn[p.votedOnNumber-1].voteCount += column.voteCount
			column.votedOnNumber = p.votedOnNumber
			column.admittedAtMs, column.isAvailable = column.attempt.admittedAtMs, column.attempt.isAvailable
		}
	}
	for index := range s.votedOn {
		s.votedOn[index].proposal.votedOnNumber = 0
	}
	s.sortVotes()
}

// stageTables follows transposeStatements in Prepare. It tallies each proposal with many votes on a copy of its table.
func (s *blockStatements) stageTables() {
	s.stagedTables = slices.Grow(s.stagedTables, min(len(s.votedOn), len(s.votes)/minStagedVotes))
	for index := range s.votedOn {
		if votes := &s.votedOn[index]; votes.voteCount >= minStagedVotes {
			s.stagedTables = s.stagedTables[:len(s.stagedTables)+1]
			votes.staged = &s.stagedTables[len(s.stagedTables)-1]
			votes.staged.cloneFrom(&votes.proposal.votes)
			s.applyVotes(votes, votes.staged)
		}
	}
}

// applyStatements follows transposeStatements.
func (l *Ledger) applyStatements() {
	s := &l.statements
	for index := range s.columns {
		if column := &s.columns[index]; column.attempt != nil {
			s.applyColumn(column)
		}
	}
	l.markAcknowledged(s.acknowledged)
	for votedOn := range slices.Chunk(s.votedOn, preloadCount) {
		s.preloadTables(votedOn)
		for index := range votedOn {
			l.tallyVotes(&votedOn[index])
		}
	}
	l.recordVoteLatencies()
	clear(s.acknowledged)
	s.acknowledged = s.acknowledged[:0]
	s.removeStatements()
}

// preloadAttempts loads the memory that groupVotes reads. The loads of one loop do not depend on each other, so their
// cache misses overlap. Go has no prefetch instruction, and the sum keeps the compiler from removing them.
func (s *blockStatements) preloadAttempts(columns []statementColumn) {
	var sum uint64
	for index := range columns {
		if attempt := columns[index].attempt; attempt != nil {
			sum += uint64(attempt.proposal.votedOnNumber) + uint64(attempt.admittedAtMs)
		}
	}
	s.preloadedSum = sum
}

// preloadTables is preloadAttempts for tallyVotes.
func (s *blockStatements) preloadTables(votedOn []proposalVotes) {
	var sum uint64
	for _, votes := range votedOn {
		sum += votes.proposal.votes.preloadVerdicts()
	}
	for _, votes := range votedOn {
		if votes.staged == nil {
			sum += votes.proposal.votes.preloadRows()
		}
	}
	s.preloadedSum = sum
}

func (t *voteTable) preloadRows() uint64 { return sumCacheLines(t.rows) }

// preloadVerdicts reads each cache line that counting a vote needs.
func (t *voteTable) preloadVerdicts() uint64 {
	return uint64(t.irrelevantCount) + t.endorsedBy[0] + uint64(len(t.abstentions)) + t.deferred.endorsedBy[0] +
		uint64(len(t.deferred.abstentions)) + t.deferred.firstAttachment[0].voters[0]
}

// preloadVotes is preloadAttempts for one proposal's votes, which are spread over the block.
func (s *blockStatements) preloadVotes(indexes []uint32) {
	var sum uint64
	for _, index := range indexes {
		if citations := s.index.GetCitations(&s.votes[index].IndexedVote); len(citations) > 0 {
			sum += uint64(citations[len(citations)-1])
		}
	}
	s.preloadedSum = sum
}

// applyColumn applies a column's acknowledgements.
func (s *blockStatements) applyColumn(column *statementColumn) {
	attempt := column.attempt
	if column.votedOnNumber != 0 && !column.isAvailable { // The block can have postponed its admission.
		column.admittedAtMs = attempt.admittedAtMs
	}
	if !column.storedBy.IsEmpty() || !column.checkedBy.IsEmpty() {
		attempt.StoredBy.AddAll(&column.storedBy)
		attempt.CheckedBy.AddAll(&column.checkedBy)
		s.acknowledged = append(s.acknowledged, attempt)
	}
}

func (l *Ledger) markAcknowledged(acknowledged []*Attempt) {
	l.result.Available = slices.Grow(l.result.Available, len(acknowledged))
	openedCount := 0
	for _, changed := range acknowledged {
		// Of the attempts that become available together, the oldest counts as the first, because it is the one being judged.
		for _, attempt := range changed.proposal.attempts {
			if !attempt.isAvailable && l.hasDurableEvidence(&attempt.StoredBy, &attempt.CheckedBy) {
				if l.markAvailable(attempt); attempt.proposal.available == attempt && attempt.NeedsVotes() {
					openedCount++
				}
			}
		}
	}
	l.grantRationaleBytes(openedCount)
}

// sortVotes is a counting sort of the votes by proposal, which keeps the order of the block.
func (s *blockStatements) sortVotes() {
	var voteCount uint32
	for index := range s.votedOn {
		s.votedOn[index].voteEnd = voteCount
		voteCount += s.votedOn[index].voteCount
	}
	s.voteIndexes = slices.Grow(s.voteIndexes[:0], int(voteCount))[:voteCount]
	for index := range s.votes {
		if number := s.columns[s.votes[index].columnIndex].votedOnNumber; number != 0 {
			votes := &s.votedOn[number-1]
			s.voteIndexes[votes.voteEnd] = uint32(index)
			votes.voteEnd++
		}
	}
}

func (s *blockStatements) getIndexes(votes *proposalVotes) []uint32 {
	return s.voteIndexes[votes.voteEnd-votes.voteCount : votes.voteEnd]
}

// applyVotes adds votes to table, which is that of their proposal or a copy of it. It changes nothing else of the ledger.
func (s *blockStatements) applyVotes(votes *proposalVotes, table *voteTable) {
	p, indexes := votes.proposal, s.getIndexes(votes)
	previousRowsBytes, previousDeferred := len(table.rows), table.deferred.getFinalVoters()
	if table.rows == nil {
		table.rows = make([]byte, 0, typicalRowsBytes)
	}
	clear(s.rowCache.citations[:])
	s.preloadVotes(indexes)
	for _, index := range indexes {
		vote := &s.votes[index]
		vote.isTimed = vote.GetVerdict() != pb.Verdict_VERDICT_UNSPECIFIED && !p.hasObjectionCheck() &&
			!previousDeferred.Contains(int(vote.validator)) && p.measuresLatencyOf(int(vote.validator))
		votes.isChanged = table.applyVote(vote, &s.index, &s.rowCache) || votes.isChanged
		votes.hasConfirmations = votes.hasConfirmations || len(s.index.GetConfirmations(&vote.IndexedVote)) > 0
	}
	votes.hasNewRows = len(table.rows) > previousRowsBytes
	votes.hasNewDeferred = !table.deferred.getFinalVoters().Subtract(previousDeferred).IsEmpty()
}

func (l *Ledger) tallyVotes(votes *proposalVotes) {
	p := votes.proposal
	if votes.staged != nil {
		p.votes.moveFrom(votes.staged)
	} else {
		l.statements.applyVotes(votes, &p.votes)
	}
	if votes.isChanged {
		l.markChanged(p)
	}
	if votes.hasNewRows && p.confirmAtMs != 0 {
		l.setConfirmationTimer(p, min(p.confirmAtMs, l.steadyMs+confirmationDelayMs))
	}
	if votes.hasNewDeferred {
		p.votes.deferred.awaitedUntilMs = p.domain.voteMs + deferralGraceMs
	}
	if l.attachVotes(p); votes.hasConfirmations {
		l.applyItemlessConfirmations(p, l.statements.getIndexes(votes))
	}
}

// applyItemlessConfirmations applies the refutations and notices among the statements of tallyVotes.
func (l *Ledger) applyItemlessConfirmations(p *proposal, indexes []uint32) {
	s := &l.statements
	var refutations []refutation
	var retryNotices, failureNotices validatorset.Set
	for _, index := range indexes {
		validator := int(s.votes[index].validator)
		for _, confirmation := range s.index.GetConfirmations(&s.votes[index].IndexedVote) {
			if rejecter, isRefutation := s.index.ParseRefutation(confirmation); isRefutation {
				added := refutation{rejecter: rejecter, refutedBy: validatorset.New(validator)}
				refutations = mergeRefutation(refutations, added)
			} else if s.index.IsRetryNotice(confirmation) {
				retryNotices.Add(validator)
			} else if s.index.IsFailureNotice(confirmation) {
				failureNotices.Add(validator)
			}
		}
	}
	l.applyRefutations(p, refutations)
	l.applyNotices(p, &retryNotices, &failureNotices)
}

func (l *Ledger) hasDurableEvidence(storedBy, checkedBy *validatorset.Set) bool {
	return checkedBy.Count() > l.log.ByzantineCount && storedBy.Count() >= l.log.Committee.GetQuorumSize()
}

func (l *Ledger) markAvailable(attempt *Attempt) {
	attempt.isAvailable = true
	attempt.evidenceTimer.remove()
	l.result.Available = append(l.result.Available, attempt.ID)
	p := attempt.proposal
	if p.available != nil {
		return
	}
	p.available = attempt
	for ingress := range attempt.ingresses.All() {
		l.validators[ingress].subtractUsage(availabilityCredit)
	}
	if p.recordsVotes() {
		p.availableAtMs = p.domain.voteMs
		p.voteTimer.moveTo(&p.domain.judgeTimers, p)
	}
	l.markChanged(p)
}
