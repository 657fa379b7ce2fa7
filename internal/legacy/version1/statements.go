package version1

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// applyStatements applies all statements of a validly signed ballot, or none if they are malformed or if their
// positions do not name the attempts that the validator signed over.
func (l *Ledger) applyStatements(source *pb.Ballot) {
	records, err := l.reader.Read(source.GetStatements())
	if err != nil || len(records) == 0 || !l.resolvePositions(records) {
		return
	}
	if digest := ballot.HashAttemptIDs(l.attemptIDs); !bytes.Equal(digest[:], source.GetAttemptIdsDigest()) {
		return
	}
	validator := int(source.GetValidator())
	for index, attempt := range l.targets {
		if attempt != nil {
			l.applyStatement(validator, &records[index], attempt)
		}
	}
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

func (l *Ledger) applyStatement(validator int, record *ballot.Record, attempt *pendingAttempt) {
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
	citationCount := len(p.votes.supports)
	if p.votes.applyRecord(validator, &l.reader, record) {
		l.markChanged(p)
	}
	if p.confirmAtMs != 0 && len(p.votes.supports) > citationCount {
		p.confirmAtMs = min(p.confirmAtMs, l.steadyMs+confirmationDelayMs)
	}
}

func (l *Ledger) hasDurableEvidence(attempt *pendingAttempt) bool {
	return attempt.StoredBy.Count() >= l.log.Committee.GetQuorumSize() && attempt.CheckedBy.Count() > l.log.ByzantineCount
}

func (l *Ledger) markAvailable(attempt *pendingAttempt) {
	attempt.isAvailable = true
	attempt.evidenceTimer.remove()
	p := attempt.proposal
	if p.available != nil {
		return
	}
	p.available = attempt
	if p.needsVotes() {
		p.availableAtMs = p.domain.voteMs
		p.voteTimer.moveTo(&p.domain.judgeTimers, p)
	}
	l.markChanged(p)
}
