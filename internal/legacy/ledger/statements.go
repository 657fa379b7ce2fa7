package ledger

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// stagedStatements holds what a block's statements make of the attempts and vote tables. Staging writes nothing
// that a reader of the ledger sees, so it can run concurrently with readers, and before the block is certified.
type stagedStatements struct {
	attempts   []stagedAttempt
	votes      []stagedVotes
	timedVotes []timedVote
	// rows backs those citation tables in votes that fit in the memory of their proposals.
	rows []byte
	// hasFurtherObjections is the rule under which the statements were staged.
	hasFurtherObjections bool

	// The remaining fields are buffers of stageStatements.
	columns      statementColumns
	voteIndexes  []uint32
	workingRows  []byte
	rowCache     rowCache
	preloadedSum uint64
}

type stagedAttempt struct {
	attempt             *Attempt
	storedBy, checkedBy validatorset.Set
}

type stagedVotes struct {
	proposal *proposal
	// The proposal's votes are voteCount elements of stagedStatements.voteIndexes that end at voteEnd.
	voteCount, voteEnd uint32
	// isChanged is set if the statements can affect the proposal's evaluation.
	isChanged bool
	table     voteTable
	// refutations and notices stay outside the table, because their effect depends on the block's version.
	refutations                  []refutation
	retryNotices, failureNotices validatorset.Set
}

func (s *stagedVotes) fitsProposal() bool { return len(s.table.rows) <= cap(s.proposal.votes.rows) }

// stageStatements replaces l.staged with the effects of the batch's validly signed ballots.
func (l *Ledger) stageStatements(batch *Batch) {
	s := &l.staged
	s.discardChanges()
	s.hasFurtherObjections = l.getRules().HasFurtherObjections
	for _, record := range batch.Ballots {
		if record.IsValid {
			s.columns.addBallot(record.Ballot, &l.positions, l.attempts)
		}
	}
	s.preloadState()
	for index := range s.columns.columns {
		if column := &s.columns.columns[index]; column.attempt != nil {
			s.stageColumn(column)
		}
	}
	s.sortVotes()
	for index := range s.votes {
		s.tallyVotes(&s.votes[index])
	}
	for index := range s.attempts {
		s.attempts[index].attempt.stagedNumber = 0
	}
	s.columns.removeBallots()
}

// preloadState loads the memory that staging will read. The loads of one loop do not depend on each other, so their
// cache misses overlap. Go has no prefetch instruction, and the sum keeps the compiler from removing them.
func (s *stagedStatements) preloadState() {
	const cacheLineBytes = 64
	var sum uint64
	for index := range s.columns.columns {
		if attempt := s.columns.columns[index].attempt; attempt != nil {
			p := attempt.proposal
			sum += uint64(p.stagedNumber) + p.votes.endorsedBy[0] + uint64(len(p.votes.rows)) + uint64(p.widenedAtMs)
		}
	}
	for index := range s.columns.columns {
		if column := &s.columns.columns[index]; column.voteCount > 0 {
			for rows, start := column.attempt.proposal.votes.rows, 0; start < len(rows); start += cacheLineBytes {
				sum += uint64(rows[start])
			}
		}
	}
	s.preloadedSum = sum
}

// preloadVotes is preloadState for one proposal's votes, which are spread over the block.
func (s *stagedStatements) preloadVotes(indexes []uint32) {
	var sum uint64
	for _, index := range indexes {
		if citations := s.columns.index.GetCitations(&s.columns.votes[index].IndexedVote); len(citations) > 0 {
			sum += uint64(citations[len(citations)-1])
		}
	}
	s.preloadedSum = sum
}

// stageColumn merges a column with those of other positions of its attempt, and of other attempts of its proposal.
func (s *stagedStatements) stageColumn(column *statementColumn) {
	attempt, p := column.attempt, column.attempt.proposal
	if !column.storedBy.IsEmpty() || !column.checkedBy.IsEmpty() {
		if attempt.stagedNumber == 0 {
			s.attempts = append(s.attempts, stagedAttempt{attempt: attempt, storedBy: attempt.StoredBy, checkedBy: attempt.CheckedBy})
			attempt.stagedNumber = uint32(len(s.attempts))
		}
		staged := &s.attempts[attempt.stagedNumber-1]
		staged.storedBy.AddAll(&column.storedBy)
		staged.checkedBy.AddAll(&column.checkedBy)
	}
	if column.voteCount > 0 && p.recordsVotes() {
		if p.stagedNumber == 0 {
			s.votes = append(s.votes, stagedVotes{proposal: p})
			p.stagedNumber = uint32(len(s.votes))
		}
		s.votes[p.stagedNumber-1].voteCount += column.voteCount
		column.stagedNumber, column.admittedAtMs, column.isWidened = p.stagedNumber, attempt.admittedAtMs, p.widenedAtMs != 0
	}
}

// sortVotes is a counting sort of the votes by proposal, which keeps the order of the block.
func (s *stagedStatements) sortVotes() {
	var voteCount uint32
	for index := range s.votes {
		s.votes[index].voteEnd = voteCount
		voteCount += s.votes[index].voteCount
	}
	s.voteIndexes = slices.Grow(s.voteIndexes[:0], int(voteCount))[:voteCount]
	for index := range s.columns.votes {
		vote := &s.columns.votes[index]
		column := &s.columns.columns[vote.columnIndex]
		if column.stagedNumber == 0 {
			continue
		}
		staged := &s.votes[column.stagedNumber-1]
		s.voteIndexes[staged.voteEnd] = uint32(index)
		staged.voteEnd++
		isJudged := vote.GetVerdict() != pb.Verdict_VERDICT_UNSPECIFIED && !staged.proposal.hasObjectionCheck()
		if isJudged && (!column.isWidened || staged.proposal.measuresLatencyOf(int(vote.validator))) {
			s.timedVotes = append(s.timedVotes, timedVote{validator: int(vote.validator), admittedAtMs: column.admittedAtMs})
		}
	}
}

// tallyVotes applies a proposal's votes to a copy of its table.
func (s *stagedStatements) tallyVotes(staged *stagedVotes) {
	table := &staged.table
	*table, staged.proposal.stagedNumber = staged.proposal.votes, 0
	table.rows, table.abstentions = append(s.workingRows[:0], table.rows...), slices.Clone(table.abstentions)
	clear(s.rowCache.citations[:])
	indexes := s.voteIndexes[staged.voteEnd-staged.voteCount : staged.voteEnd]
	s.preloadVotes(indexes)
	for _, index := range indexes {
		vote := &s.columns.votes[index]
		if table.applyVote(int(vote.validator), &vote.IndexedVote, &s.columns.index, &s.rowCache, s.hasFurtherObjections) {
			staged.isChanged = true
		}
		for _, confirmation := range s.columns.index.GetConfirmations(&vote.IndexedVote) {
			if rejecter, isRefutation := s.columns.index.ParseRefutation(confirmation); isRefutation {
				staged.refutations = mergeRefutation(staged.refutations, refutation{rejecter: rejecter, refutedBy: validatorset.New(int(vote.validator))})
			} else if s.columns.index.IsRetryNotice(confirmation) {
				staged.retryNotices.Add(int(vote.validator))
			} else if s.columns.index.IsFailureNotice(confirmation) {
				staged.failureNotices.Add(int(vote.validator))
			}
		}
	}
	if s.workingRows = table.rows; staged.fitsProposal() {
		s.rows = append(s.rows, table.rows...)
		table.rows = s.rows[len(s.rows)-len(table.rows):]
	} else {
		table.rows = slices.Clone(table.rows)
	}
}

func (s *stagedStatements) discardChanges() {
	clear(s.attempts)
	clear(s.votes)
	s.attempts, s.votes, s.timedVotes, s.rows = s.attempts[:0], s.votes[:0], s.timedVotes[:0], s.rows[:0]
}

// applyStatements makes the staged changes visible.
func (l *Ledger) applyStatements() {
	l.result.Available = make([]signing.Digest, 0, len(l.staged.attempts))
	for index := range l.staged.attempts {
		staged := &l.staged.attempts[index]
		staged.attempt.StoredBy, staged.attempt.CheckedBy = staged.storedBy, staged.checkedBy
	}
	for index := range l.staged.attempts {
		// Of the attempts that become available together, the oldest counts as the first, because it is the one being judged.
		for _, attempt := range l.staged.attempts[index].attempt.proposal.attempts {
			if !attempt.isAvailable && l.hasDurableEvidence(&attempt.StoredBy, &attempt.CheckedBy) {
				l.markAvailable(attempt)
			}
		}
	}
	for index := range l.staged.votes {
		staged := &l.staged.votes[index]
		p := staged.proposal
		if staged.isChanged {
			l.markChanged(p)
		}
		if len(staged.table.rows) > len(p.votes.rows) && p.confirmAtMs != 0 {
			l.setConfirmationTimer(p, min(p.confirmAtMs, l.steadyMs+confirmationDelayMs))
		}
		if staged.fitsProposal() {
			staged.table.rows = append(p.votes.rows[:0], staged.table.rows...)
		}
		p.votes = staged.table
		l.applyRefutations(p, staged.refutations)
		if l.getRules().ExtendsBacklogs {
			l.applyNotices(p, &staged.retryNotices, &staged.failureNotices)
		}
	}
	for _, vote := range l.staged.timedVotes {
		l.recordVoteLatency(vote)
	}
	l.staged.discardChanges()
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
