package ledger

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// minCachedGroupStatements is the size of the smallest group whose attempt IDs cost more to hash than to look up.
const minCachedGroupStatements = 4

// statementColumns transposes the statements of a block: they arrive by validator, and the ledger's state is by attempt.
// It loads no attempt and no proposal, so that each is loaded once per block instead of once per ballot.
type statementColumns struct {
	index ballot.Index
	// columns is in order of first use, and votes in the order of the block.
	columns []statementColumn
	votes   []columnVote
	// verifiedGroups holds the column indexes of the groups that matched their digests. Most validators sign the same one.
	verifiedGroups map[signing.Digest][]uint32

	// columnIndexes backs verifiedGroups, and attemptIDs is a buffer for one group.
	columnIndexes []uint32
	attemptIDs    []signing.Digest
}

// statementColumn holds what a block states about one position.
type statementColumn struct {
	// attempt is nil unless the attempt with this ID is pending.
	attempt   *Attempt
	attemptID *signing.Digest
	slot      *positionSlot
	// votedOnNumber is that of the proposal in groupVotes, if it takes the votes.
	votedOnNumber uint32
	// admittedAtMs and isAvailable are those of the attempt.
	isAvailable  bool
	admittedAtMs int64

	voteCount           uint32
	storedBy, checkedBy validatorset.Set
}

// columnVote is a statement with a vote or confirmations.
type columnVote struct {
	ballot.IndexedVote
	columnIndex uint32
	validator   uint16
	// ordinal is that of the batch of rationales for which the vote waits, or 0.
	ordinal uint16
	// isTimed is set by applyVotes if the vote counts toward its validator's latency.
	isTimed bool
}

// addBallot takes each group whose positions name the attempts that the validator signed over.
func (c *statementColumns) addBallot(source *BatchBallot, positions *positionTable,
	pending map[signing.Digest]*Attempt) {
	statements, groups, err := c.index.AddBallot(source.Ballot)
	if err != nil {
		return
	}
	validator := uint16(source.Ballot.GetValidator())
	for _, group := range groups {
		members := statements[group.Start:group.End]
		if len(members) > ballot.MaxGroupStatements {
			continue
		}
		indexes := c.resolvePositions(members, positions, pending)
		if indexes == nil || !c.verifyGroup(group, indexes) {
			continue
		}
		for offset, index := range indexes {
			column, statement := &c.columns[index], &members[offset]
			if statement.Stored {
				column.storedBy.Add(int(validator))
			}
			if statement.Checked {
				column.checkedBy.Add(int(validator))
			}
			if !statement.Vote.IsEmpty() && column.attempt != nil {
				column.voteCount, c.votes = column.voteCount+1, append(c.votes, columnVote{})
				vote := &c.votes[len(c.votes)-1]
				vote.IndexedVote, vote.columnIndex, vote.validator = statement.Vote, index, validator
				if statement.HasRationale {
					vote.ordinal = source.ordinal
				}
			}
		}
	}
}

// resolvePositions returns the index of each statement's column, in the spare capacity of c.columnIndexes.
// It returns nil unless every position resolves, and one of them to a pending attempt.
func (c *statementColumns) resolvePositions(statements []ballot.IndexedStatement, positions *positionTable, pending map[signing.Digest]*Attempt) []uint32 {
	c.columnIndexes = slices.Grow(c.columnIndexes, len(statements))
	indexes, hasPending := c.columnIndexes[len(c.columnIndexes):][:len(statements)], false
	var height uint64
	var block *blockPositions
	for offset := range statements {
		position := &statements[offset].Position
		if position.Height != height {
			height, block = position.Height, positions.blocks[position.Height]
		}
		var slot *positionSlot
		if block.hasOffset(position.Offset) {
			if slot = &block.slots[position.Offset]; slot.columnNumber == 0 {
				c.addColumn(slot, block.getAttemptID(position.Offset), pending)
			}
		} else if slot = positions.pinned[*position]; slot == nil {
			return nil
		} else if slot.columnNumber == 0 {
			c.addColumn(slot, &slot.attempt.ID, pending)
		}
		indexes[offset] = slot.columnNumber - 1
		hasPending = hasPending || c.columns[slot.columnNumber-1].attempt != nil
	}
	if !hasPending {
		return nil
	}
	return indexes
}

func (c *statementColumns) addColumn(slot *positionSlot, attemptID *signing.Digest, pending map[signing.Digest]*Attempt) {
	attempt := slot.attempt
	if attempt == nil {
		attempt = pending[*attemptID] // The position is an alias, or its attempt is not pending.
	}
	c.columns = append(c.columns, statementColumn{})
	column := &c.columns[len(c.columns)-1]
	column.attempt, column.attemptID, column.slot, slot.columnNumber = attempt, attemptID, slot, uint32(len(c.columns))
}

// verifyGroup takes the latest result of resolvePositions, and reports whether the group is signed for its attempts.
func (c *statementColumns) verifyGroup(group ballot.Group, indexes []uint32) bool {
	isCached := len(indexes) >= minCachedGroupStatements
	if isCached && slices.Equal(c.verifiedGroups[group.Digest], indexes) {
		return true
	}
	c.attemptIDs = c.attemptIDs[:0]
	for _, index := range indexes {
		c.attemptIDs = append(c.attemptIDs, *c.columns[index].attemptID)
	}
	if !group.MatchesIDs(c.attemptIDs) {
		return false
	}
	if isCached {
		c.verifiedGroups[group.Digest], c.columnIndexes = indexes, c.columnIndexes[:len(c.columnIndexes)+len(indexes)]
	}
	return true
}

// releaseSlots follows the last addBallot of a block.
func (c *statementColumns) releaseSlots() {
	for index := range c.columns {
		c.columns[index].slot.columnNumber = 0
	}
	if len(c.columns) == 0 { // Otherwise an idle log would keep the buffers of its largest ballots.
		c.index = ballot.Index{}
	}
}

func (c *statementColumns) removeBallots() {
	c.index.RemoveBallots()
	clear(c.columns)
	clear(c.verifiedGroups)
	c.columns, c.votes, c.columnIndexes = c.columns[:0], c.votes[:0], c.columnIndexes[:0]
}
