package ledger

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxCachedProposals is about the number of pending proposals whose state fits in the cache of one core.
const maxCachedProposals = 512

// applyStatements applies each group of a validly signed ballot whose positions name the attempts that the validator signed over.
func (l *Ledger) applyStatements(source *pb.Ballot) {
	records, groups, err := l.reader.ReadGroups(source)
	if err != nil {
		return
	}
	for _, group := range groups {
		members := records[group.Start:group.End]
		if len(members) <= ballot.MaxGroupStatements && l.resolvePositions(members) && group.MatchesIDs(l.attemptIDs) {
			l.applyGroup(int(source.GetValidator()), members)
		}
	}
}

// applyGroup applies the records to l.targets.
func (l *Ledger) applyGroup(validator int, records []ballot.Record) {
	if len(l.pending) > maxCachedProposals {
		l.preloadVotes(records)
	}
	for index, attempt := range l.targets {
		if attempt != nil {
			l.applyStatement(validator, &records[index], attempt)
		}
	}
}

// preloadVotes loads the memory that the votes will update. These loads do not depend on each other, so their cache
// misses overlap. Go has no prefetch instruction, and the sum keeps the compiler from removing them.
func (l *Ledger) preloadVotes(records []ballot.Record) {
	var sum uint64
	for index, attempt := range l.targets {
		if attempt == nil || records[index].Verdict == pb.Verdict_VERDICT_UNSPECIFIED {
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
	l.preloadedSum = sum
}

// resolvePositions fills l.attemptIDs and l.targets, the pending attempt or nil, with one element per record.
// It reports whether every position resolves.
func (l *Ledger) resolvePositions(records []ballot.Record) bool {
	clear(l.targets)
	l.attemptIDs, l.targets = l.attemptIDs[:0], l.targets[:0]
	var height uint64
	var block *blockPositions
	for index := range records {
		position := records[index].Position
		if position.Height != height {
			height, block = position.Height, l.positions.blocks[position.Height]
		}
		if !block.hasOffset(position.Offset) {
			attempt := l.positions.pinned[position]
			if attempt == nil {
				return false
			}
			l.attemptIDs, l.targets = append(l.attemptIDs, attempt.ID), append(l.targets, attempt)
			continue
		}
		id, attempt := block.getAttemptID(position.Offset), block.pending[position.Offset]
		if attempt == nil {
			attempt = l.attempts[*id] // The position is an alias, or its attempt is not pending.
		}
		l.attemptIDs, l.targets = append(l.attemptIDs, *id), append(l.targets, attempt)
	}
	return true
}

func (l *Ledger) applyStatement(validator int, record *ballot.Record, attempt *Attempt) {
	if record.Stored {
		attempt.StoredBy.Add(validator)
	}
	if record.Checked {
		attempt.CheckedBy.Add(validator)
	}
	if !attempt.isAvailable && (record.Stored || record.Checked) && l.hasDurableEvidence(attempt) {
		l.markAvailable(attempt)
	}
	p := attempt.proposal
	if record.Verdict == pb.Verdict_VERDICT_UNSPECIFIED && len(l.reader.GetConfirmations(record)) == 0 || !p.needsVotes() {
		return
	}
	if record.Verdict != pb.Verdict_VERDICT_UNSPECIFIED {
		l.recordVoteLatency(validator, attempt)
	}
	citationCount := len(p.votes.supports)
	if p.votes.applyRecord(validator, &l.reader, record) {
		l.markChanged(p)
	}
	if p.confirmAtMs != 0 && len(p.votes.supports) > citationCount {
		p.confirmAtMs = min(p.confirmAtMs, l.steadyMs+confirmationDelayMs)
	}
}

func (l *Ledger) hasDurableEvidence(attempt *Attempt) bool {
	return attempt.StoredBy.Count() >= l.log.Committee.GetQuorumSize() && attempt.CheckedBy.Count() > l.log.ByzantineCount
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
	l.validators[attempt.GetIngress()].repayDebt(availabilityCredit)
	if p.needsVotes() {
		p.availableAtMs = p.domain.voteMs
		p.voteTimer.moveTo(&p.domain.judgeTimers, p)
	}
	l.markChanged(p)
}
