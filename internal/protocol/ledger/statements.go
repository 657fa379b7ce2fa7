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
)

// blockStatements holds the statements of one block. Their columns write nothing that a reader of the ledger sees,
// so Prepare can build them. applyStatements then updates each attempt and vote table in place.
type blockStatements struct {
	statementColumns

	// The remaining fields are buffers of applyStatements.
	acknowledged []*Attempt
	votedOn      []proposalVotes
	voteIndexes  []uint32
	rowCache     rowCache
	preloadedSum uint64
}

// proposalVotes names voteCount elements of blockStatements.voteIndexes that end at voteEnd.
type proposalVotes struct {
	proposal           *proposal
	voteCount, voteEnd uint32
}

func newBlockStatements() blockStatements {
	return blockStatements{statementColumns: statementColumns{verifiedGroups: map[signing.Digest][]uint32{}}}
}

// transposeStatements replaces the columns with those of the batch's validly signed ballots.
func (l *Ledger) transposeStatements(batch *Batch) {
	s := &l.statements
	s.removeBallots()
	for index := range batch.Ballots {
		if record := &batch.Ballots[index]; record.IsValid {
			s.addBallot(record, &l.positions, l.attempts)
		}
	}
	s.releaseSlots()
}

// applyStatements follows transposeStatements.
func (l *Ledger) applyStatements() {
	s := &l.statements
	for columns := range slices.Chunk(s.columns, preloadCount) {
		s.preloadAttempts(columns)
		for index := range columns {
			if column := &columns[index]; column.attempt != nil {
				s.applyColumn(column)
			}
		}
	}
	l.markAcknowledged(s.acknowledged)
	s.sortVotes()
	for votedOn := range slices.Chunk(s.votedOn, preloadCount) {
		s.preloadTables(votedOn)
		for _, votes := range votedOn {
			l.tallyVotes(votes.proposal, s.voteIndexes[votes.voteEnd-votes.voteCount:votes.voteEnd])
		}
	}
	for index := range s.votes { // A moving average depends on the order.
		if vote := &s.votes[index]; vote.isTimed {
			l.recordVoteLatency(int(vote.validator), s.columns[vote.columnIndex].admittedAtMs)
		}
	}
	clear(s.acknowledged)
	clear(s.votedOn)
	s.acknowledged, s.votedOn = s.acknowledged[:0], s.votedOn[:0]
	s.removeBallots()
}

// preloadAttempts loads the memory that applyColumn reads. The loads of one loop do not depend on each other, so their
// cache misses overlap. Go has no prefetch instruction, and the sum keeps the compiler from removing them.
func (s *blockStatements) preloadAttempts(columns []statementColumn) {
	var sum uint64
	for index := range columns {
		if attempt := columns[index].attempt; attempt != nil {
			sum += uint64(attempt.proposal.votedOnNumber)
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
		sum += votes.proposal.votes.preloadRows()
	}
	s.preloadedSum = sum
}

func (t *voteTable) preloadRows() (sum uint64) {
	const cacheLineBytes = 64
	for start := 0; start < len(t.rows); start += cacheLineBytes {
		sum += uint64(t.rows[start])
	}
	return sum
}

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

// applyColumn applies a column's acknowledgements, and adds its votes to those on other positions and attempts of its
// proposal.
func (s *blockStatements) applyColumn(column *statementColumn) {
	attempt, p := column.attempt, column.attempt.proposal
	if !column.storedBy.IsEmpty() || !column.checkedBy.IsEmpty() {
		attempt.StoredBy.AddAll(&column.storedBy)
		attempt.CheckedBy.AddAll(&column.checkedBy)
		s.acknowledged = append(s.acknowledged, attempt)
	}
	if column.voteCount > 0 && p.recordsVotes() {
		if p.votedOnNumber == 0 {
			s.votedOn = append(s.votedOn, proposalVotes{proposal: p})
			p.votedOnNumber = uint32(len(s.votedOn))
		}
		s.votedOn[p.votedOnNumber-1].voteCount += column.voteCount
		column.votedOnNumber, column.admittedAtMs = p.votedOnNumber, attempt.admittedAtMs
	}
}

func (l *Ledger) markAcknowledged(acknowledged []*Attempt) {
	l.result.Available = make([]signing.Digest, 0, len(acknowledged))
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

// tallyVotes applies the elements of blockStatements.votes at indexes.
func (l *Ledger) tallyVotes(p *proposal, indexes []uint32) {
	s, table := &l.statements, &p.votes
	previousRowsBytes, previousDeferred := len(table.rows), table.deferred.getFinalVoters()
	if p.votedOnNumber = 0; table.rows == nil {
		table.rows = make([]byte, 0, typicalRowsBytes)
	}
	clear(s.rowCache.citations[:])
	s.preloadVotes(indexes)
	hasConfirmations := false
	for _, index := range indexes {
		vote := &s.votes[index]
		vote.isTimed = vote.GetVerdict() != pb.Verdict_VERDICT_UNSPECIFIED && !p.hasObjectionCheck() &&
			!previousDeferred.Contains(int(vote.validator)) && p.measuresLatencyOf(int(vote.validator))
		if table.applyVote(vote, &s.index, &s.rowCache) {
			l.markChanged(p)
		}
		hasConfirmations = hasConfirmations || len(s.index.GetConfirmations(&vote.IndexedVote)) > 0
	}
	if len(table.rows) > previousRowsBytes && p.confirmAtMs != 0 {
		l.setConfirmationTimer(p, min(p.confirmAtMs, l.steadyMs+confirmationDelayMs))
	}
	if !table.deferred.getFinalVoters().Subtract(previousDeferred).IsEmpty() {
		table.deferred.awaitedUntilMs = p.domain.voteMs + deferralGraceMs
	}
	if l.attachVotes(p); hasConfirmations {
		l.applyItemlessConfirmations(p, indexes)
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
