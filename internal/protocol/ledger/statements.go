package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxCachedProposals is about the number of pending proposals whose state fits in the cache of one core.
const maxCachedProposals = 512

// stagedStatements holds copies of the attempts and vote tables that a block's statements change. Staging writes nothing
// that a reader of the ledger sees, so it can run concurrently with readers, and before the block is certified.
type stagedStatements struct {
	attempts []stagedAttempt
	votes    []stagedVotes
	// available lists the attempts in the order in which they become available.
	available  []*Attempt
	timedVotes []timedVote

	// The remaining fields are buffers for one ballot or group.
	reader       ballot.Reader
	attemptIDs   []signing.Digest
	targets      []*Attempt
	preloadedSum uint64
}

type stagedAttempt struct {
	attempt             *Attempt
	isAvailable         bool
	storedBy, checkedBy validatorset.Set
}

type stagedVotes struct {
	proposal *proposal
	// isChanged is set if the statements can affect the proposal's evaluation.
	isChanged bool
	table     voteTable
}

// stageStatements replaces l.staged with the effects of the batch's validly signed ballots.
func (l *Ledger) stageStatements(batch *Batch) {
	l.staged.discardChanges()
	for _, record := range batch.Ballots {
		if record.IsValid {
			l.stageBallot(record.Ballot)
		}
	}
}

// stageBallot takes each group whose positions name the attempts that the validator signed over.
func (l *Ledger) stageBallot(source *pb.Ballot) {
	s := &l.staged
	records, groups, err := s.reader.ReadGroups(source)
	if err != nil {
		return
	}
	for _, group := range groups {
		members := records[group.Start:group.End]
		if len(members) > ballot.MaxGroupStatements || !l.resolvePositions(members) || !group.MatchesIDs(s.attemptIDs) {
			continue
		}
		if len(l.pending) > maxCachedProposals {
			s.preloadVotes(members)
		}
		for index, attempt := range s.targets {
			if attempt != nil {
				l.stageStatement(int(source.GetValidator()), &members[index], attempt)
			}
		}
	}
}

// preloadVotes loads the memory that the votes will read. These loads do not depend on each other, so their cache
// misses overlap. Go has no prefetch instruction, and the sum keeps the compiler from removing them.
func (s *stagedStatements) preloadVotes(records []ballot.Record) {
	var sum uint64
	for index, attempt := range s.targets {
		if attempt == nil || records[index].Verdict == pb.Verdict_VERDICT_UNSPECIFIED || attempt.proposal.stagedNumber != 0 {
			continue
		}
		t := &attempt.proposal.votes
		sum += t.excluded[0] + t.endorsedBy[0]
		for row := range min(len(t.tags), typicalCitationCount) {
			sum += uint64(t.citations[row].item) + t.supports[row].CitedBy[0]
		}
		if last := len(t.locations) - 1; last >= 0 {
			sum += uint64(t.locations[0]) + uint64(t.locations[last])
		}
	}
	s.preloadedSum = sum
}

// resolvePositions fills attemptIDs and targets, the pending attempt or nil, with one element per record.
// It reports whether every position resolves, and one of them to a pending attempt.
func (l *Ledger) resolvePositions(records []ballot.Record) (hasPending bool) {
	s, positions := &l.staged, &l.positions
	clear(s.targets)
	ids, targets := slices.Grow(s.attemptIDs[:0], len(records))[:len(records)], slices.Grow(s.targets[:0], len(records))[:len(records)]
	s.attemptIDs, s.targets = ids, targets
	var height uint64
	var block *blockPositions
	for index := range records {
		position := &records[index].Position
		if position.Height != height {
			height, block = position.Height, positions.blocks[position.Height]
		}
		var attempt *Attempt
		if block.hasOffset(position.Offset) {
			if ids[index], attempt = *block.getAttemptID(position.Offset), block.pending[position.Offset]; attempt == nil {
				attempt = l.attempts[ids[index]] // The position is an alias, or its attempt is not pending.
			}
		} else if attempt = positions.pinned[*position]; attempt != nil {
			ids[index] = attempt.ID
		} else {
			return false
		}
		targets[index], hasPending = attempt, hasPending || attempt != nil
	}
	return hasPending
}

func (l *Ledger) stageStatement(validator int, record *ballot.Record, attempt *Attempt) {
	s := &l.staged
	if record.Stored || record.Checked {
		staged := s.stageAttempt(attempt)
		if record.Stored {
			staged.storedBy.Add(validator)
		}
		if record.Checked {
			staged.checkedBy.Add(validator)
		}
		if !staged.isAvailable && l.hasDurableEvidence(&staged.storedBy, &staged.checkedBy) {
			staged.isAvailable, s.available = true, append(s.available, attempt)
		}
	}
	if (record.Verdict != pb.Verdict_VERDICT_UNSPECIFIED || len(s.reader.GetConfirmations(record)) > 0) && attempt.proposal.needsVotes() {
		if staged := s.stageVotes(attempt.proposal); staged.table.applyRecord(validator, &s.reader, record) {
			staged.isChanged = true
		}
		if record.Verdict != pb.Verdict_VERDICT_UNSPECIFIED && attempt.proposal.measuresLatencyOf(validator) {
			s.timedVotes = append(s.timedVotes, timedVote{validator: validator, admittedAtMs: attempt.admittedAtMs})
		}
	}
}

// stageAttempt returns the attempt's copy, which is valid until the next call.
func (s *stagedStatements) stageAttempt(attempt *Attempt) *stagedAttempt {
	if attempt.stagedNumber == 0 {
		s.attempts = append(s.attempts, stagedAttempt{attempt: attempt, isAvailable: attempt.isAvailable, storedBy: attempt.StoredBy, checkedBy: attempt.CheckedBy})
		attempt.stagedNumber = uint32(len(s.attempts))
	}
	return &s.attempts[attempt.stagedNumber-1]
}

// stageVotes returns the copy of the proposal's votes, which is valid until the next call.
func (s *stagedStatements) stageVotes(p *proposal) *stagedVotes {
	if p.stagedNumber == 0 {
		s.votes = slices.Grow(s.votes, 1)[:len(s.votes)+1] // Keeps the element's memory from earlier blocks.
		p.stagedNumber = uint32(len(s.votes))
		staged := &s.votes[p.stagedNumber-1]
		staged.proposal, staged.isChanged = p, false
		staged.table.copyFrom(&p.votes)
	}
	return &s.votes[p.stagedNumber-1]
}

func (s *stagedStatements) discardChanges() {
	for index := range s.attempts {
		staged := &s.attempts[index]
		staged.attempt.stagedNumber, staged.attempt = 0, nil
	}
	for index := range s.votes {
		staged := &s.votes[index]
		staged.proposal.stagedNumber, staged.proposal = 0, nil
	}
	clear(s.available)
	s.attempts, s.votes, s.available, s.timedVotes = s.attempts[:0], s.votes[:0], s.available[:0], s.timedVotes[:0]
}

// applyStatements makes the staged changes visible.
func (l *Ledger) applyStatements() {
	for index := range l.staged.attempts {
		staged := &l.staged.attempts[index]
		staged.attempt.StoredBy, staged.attempt.CheckedBy = staged.storedBy, staged.checkedBy
	}
	for _, attempt := range l.staged.available {
		l.markAvailable(attempt)
	}
	for index := range l.staged.votes {
		staged := &l.staged.votes[index]
		p := staged.proposal
		if staged.isChanged {
			l.markChanged(p)
		}
		if len(staged.table.supports) > len(p.votes.supports) && p.confirmAtMs != 0 {
			p.confirmAtMs = min(p.confirmAtMs, l.steadyMs+confirmationDelayMs)
		}
		p.votes.copyFrom(&staged.table)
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
	if p.needsVotes() {
		p.availableAtMs = p.domain.voteMs
		p.voteTimer.moveTo(&p.domain.judgeTimers, p)
	}
	l.markChanged(p)
}
