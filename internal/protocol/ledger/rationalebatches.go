package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A batch of rationales is ordered like an attempt, and appends no entry.
//
//	State    Begins                                       Ends
//	pending  with the block that has its author's ballot  when durable, at the evidence timeout, or with the epoch
//	durable  with a quorum of holders and over f checks   with the seal of the segment that has its block

// BatchRationale is one announcement of a block, admissible or not.
type BatchRationale struct {
	ballot.RationaleBatch
	// Author is the validator that the ballot names. It can be out of range unless the ballot is valid.
	Author int
	// Err is set if no ledger admits the announcement.
	Err error
	// ballotIndex is an index in Batch.Ballots.
	ballotIndex int
}

// OrderedRationales identifies a batch of rationales in its chain.
type OrderedRationales struct {
	ballot.RationaleBatch
	Author   int
	Position ballot.Position
	// ListDigest is Batch.RationalesDigest of its block.
	ListDigest signing.Digest
}

// PendingRationales is the live state of a pending batch. Callers must not modify it.
type PendingRationales struct {
	OrderedRationales
	StoredBy, CheckedBy validatorset.Set
	// ordinal is that of BatchBallot.
	ordinal uint16
}

// IgnoredRationales is an ordered batch that was not admitted.
type IgnoredRationales struct {
	OrderedRationales
	Err error
}

// RationaleActivity holds what one block did to the batches of rationales. It omits ballots with invalid signatures.
type RationaleActivity struct {
	Admitted, Durable, Expired []OrderedRationales
	Ignored                    []IgnoredRationales
}

// rationaleBlock holds the pending batches of one block. There is at least one.
type rationaleBlock struct {
	height     uint64
	listDigest signing.Digest
	// admittedAtMs is by the evidence clock.
	admittedAtMs int64
	// batches is indexed by offset, and has nil for a batch that is not pending.
	batches []*PendingRationales
	// authors holds the authors of batches, indexed by ordinal minus 1.
	authors []validatorset.Set
	// proposals holds each proposal with an attachment at height once, and some that no longer have one.
	proposals []*proposal
	// stagedCount is the number of staged tables of its block. It affects no result.
	stagedCount int
}

// blockHolders holds what the ballots of one block acknowledge of the batches of an earlier one.
type blockHolders struct {
	block *rationaleBlock
	// holders is parallel to block.batches.
	holders []batchHolders
}

type batchHolders struct{ storedBy, checkedBy validatorset.Set }

// decodeRationales numbers the announcements of b.Ballots.
func (b *Batch) decodeRationales() {
	var counts [validatorset.MaxValidators]uint16
	var list []byte
	for index := range b.Ballots {
		record := &b.Ballots[index]
		encoded, author := record.Ballot.GetRationaleBatch(), record.Ballot.GetValidator()
		if len(encoded) == 0 || author >= validatorset.MaxValidators {
			continue
		}
		if b.Rationales == nil {
			b.Rationales = make([]BatchRationale, 0, len(b.Ballots)-index)
			list = make([]byte, 0, 2*len(encoded)*(len(b.Ballots)-index))
		}
		announced, err := decodeAnnouncement(encoded, len(b.Rationales))
		b.Rationales = append(b.Rationales,
			BatchRationale{RationaleBatch: announced, Author: int(author), Err: err, ballotIndex: index})
		list = append(binary.AppendUvarint(append(list, byte(author)), uint64(len(encoded))), encoded...)
		counts[author]++
		record.ordinal = counts[author]
	}
	if len(list) > 0 {
		b.RationalesDigest = signing.Hash("rationale-batches", list)
	}
}

func decodeAnnouncement(encoded []byte, offset int) (ballot.RationaleBatch, error) {
	announced, err := ballot.DecodeRationaleBatch(encoded)
	switch {
	case err != nil:
	case announced.PackedSize == 0 || announced.PackedSize > MaxRationaleBundleBytes:
		err = fmt.Errorf("rationale_batch has the packed size %d, expected 1 to %d", announced.PackedSize,
			MaxRationaleBundleBytes)
	case offset >= ballot.MaxBlockRationaleBatches:
		err = fmt.Errorf("rationale_batch has the offset %d, limit is %d", offset, ballot.MaxBlockRationaleBatches-1)
	}
	return announced, err
}

// FindPendingRationales returns the batch at position, or nil unless it is pending.
func (l *Ledger) FindPendingRationales(position ballot.Position) *PendingRationales {
	block := l.findRationaleBlock(position.Height)
	if block != nil && uint64(position.Offset) < uint64(len(block.batches)) {
		return block.batches[position.Offset]
	}
	return nil
}

// ListPendingRationales iterates over the pending batches in ascending order of position.
func (l *Ledger) ListPendingRationales() iter.Seq[*PendingRationales] {
	return func(yield func(*PendingRationales) bool) {
		for _, block := range l.rationaleBlocks {
			for _, pending := range block.batches {
				if pending != nil && !yield(pending) {
					return
				}
			}
		}
	}
}

func (l *Ledger) findRationaleBlock(height uint64) *rationaleBlock {
	compareHeight := func(block *rationaleBlock, height uint64) int { return cmp.Compare(block.height, height) }
	if index, isFound := slices.BinarySearchFunc(l.rationaleBlocks, height, compareHeight); isFound {
		return l.rationaleBlocks[index]
	}
	return nil
}

// getAuthors accepts a nil block.
func (b *rationaleBlock) getAuthors(ordinal uint16) validatorset.Set {
	if b == nil || int(ordinal) > len(b.authors) {
		return validatorset.Set{}
	}
	return b.authors[ordinal-1]
}

// addBatch takes the batches in ascending order of offset.
func (b *rationaleBlock) addBatch(pending *PendingRationales) {
	b.batches = append(append(b.batches, make([]*PendingRationales, int(pending.Position.Offset)-len(b.batches))...),
		pending)
	b.authors = append(b.authors, make([]validatorset.Set, max(int(pending.ordinal)-len(b.authors), 0))...)
	b.authors[pending.ordinal-1].Add(pending.Author)
}

// admitRationales precedes the block's statements. stepMs is the block's step of the steady clock.
func (l *Ledger) admitRationales(batch *Batch, stepMs int64) {
	l.refillRationaleBudgets(stepMs)
	if len(batch.Rationales) == 0 {
		return
	}
	block := &rationaleBlock{
		height: l.header.GetHeight(), listDigest: batch.RationalesDigest, admittedAtMs: l.evidenceMs,
		stagedCount: len(l.statements.stagedTables), batches: make([]*PendingRationales, 0, len(batch.Rationales)),
	}
	activity := &l.result.Rationales
	activity.Admitted = slices.Grow(activity.Admitted, len(batch.Rationales))
	for offset := range batch.Rationales {
		announced := &batch.Rationales[offset]
		record, err := &batch.Ballots[announced.ballotIndex], announced.Err
		if !record.IsValid {
			continue
		}
		ordered := OrderedRationales{
			RationaleBatch: announced.RationaleBatch, Author: announced.Author,
			Position: ballot.Position{Height: block.height, Offset: uint32(offset)}, ListDigest: block.listDigest,
		}
		if err == nil {
			err = l.chargeRationales(announced, record.Ballot.GetSequence())
		}
		if err != nil {
			activity.Ignored = append(activity.Ignored, IgnoredRationales{ordered, err})
			continue
		}
		pending := l.spareBatches.takeValue()
		pending.OrderedRationales, pending.ordinal = ordered, record.ordinal
		block.addBatch(pending)
		activity.Admitted = append(activity.Admitted, ordered)
	}
	if len(block.batches) > 0 {
		l.rationaleBlocks = append(l.rationaleBlocks, block)
	}
}

// collectBatchHolders reads the acknowledgements of the batches that were pending before the block.
func (l *Ledger) collectBatchHolders(batch *Batch) {
	s := &l.statements
	if s.batchHolders = nil; len(l.rationaleBlocks) == 0 {
		return
	}
	var heights []ballot.AcknowledgedHeight
	for _, record := range batch.Ballots {
		if record.IsValid { // A malformed list has no heights.
			heights, _ = ballot.DecodeRationaleAcknowledgements(heights[:0],
				record.Ballot.GetRationaleAcknowledgements())
			for index := range heights {
				l.addBatchHolder(int(record.Ballot.GetValidator()), &heights[index])
			}
		}
	}
}

// addBatchHolder keeps blockStatements.batchHolders in ascending order of height.
func (l *Ledger) addBatchHolder(validator int, acknowledged *ballot.AcknowledgedHeight) {
	s, block := &l.statements, l.findRationaleBlock(acknowledged.Height)
	if block == nil || block.listDigest != acknowledged.ListDigest {
		return
	}
	position, isFound := slices.BinarySearchFunc(s.batchHolders, block.height, func(h blockHolders, height uint64) int {
		return cmp.Compare(h.block.height, height)
	})
	if !isFound {
		added := blockHolders{block: block, holders: make([]batchHolders, len(block.batches))}
		s.batchHolders = slices.Insert(s.batchHolders, position, added)
	}
	holders := s.batchHolders[position].holders
	for index, stored := range acknowledged.Stored {
		for ; stored != 0; stored &= stored - 1 {
			bit := bits.TrailingZeros8(stored)
			if offset := 8*index + bit; offset < len(holders) {
				if holders[offset].storedBy.Add(validator); acknowledged.Checked[index]>>bit&1 != 0 {
					holders[offset].checkedBy.Add(validator)
				}
			}
		}
	}
}

// settleRationales applies the block's acknowledgements, makes the votes of durable batches count, and drops expired
// batches.
func (l *Ledger) settleRationales() {
	for _, acknowledged := range l.statements.batchHolders {
		for offset, pending := range acknowledged.block.batches {
			if pending != nil {
				pending.StoredBy.AddAll(&acknowledged.holders[offset].storedBy)
				pending.CheckedBy.AddAll(&acknowledged.holders[offset].checkedBy)
			}
		}
		l.removeBatches(acknowledged.block, true)
	}
	l.statements.batchHolders = nil
	l.rationaleBlocks = slices.DeleteFunc(l.rationaleBlocks, func(block *rationaleBlock) bool {
		if l.evidenceMs-block.admittedAtMs >= l.log.Parameters.GetEvidenceTimeoutMs() {
			l.removeBatches(block, false)
		}
		return !slices.ContainsFunc(block.authors, func(authors validatorset.Set) bool { return !authors.IsEmpty() })
	})
}

// removeBatches ends the block's batches that have become durable, or without isDurable lets all expire.
func (l *Ledger) removeBatches(block *rationaleBlock, isDurable bool) {
	previousAuthors, activity := slices.Clone(block.authors), &l.result.Rationales
	for offset, pending := range block.batches {
		if pending == nil || isDurable && !l.hasDurableEvidence(&pending.StoredBy, &pending.CheckedBy) {
			continue
		}
		block.batches[offset] = nil
		block.authors[pending.ordinal-1].Remove(pending.Author)
		l.validators[pending.Author].rationales.pendingCount--
		if isDurable {
			activity.Durable = append(activity.Durable, pending.OrderedRationales)
			durable := l.buildRationaleBundle(pending)
			l.archive.rationales.listUnsealed(durable)
			l.untracked.bundles = append(l.untracked.bundles, durable)
		} else {
			activity.Expired = append(activity.Expired, pending.OrderedRationales)
		}
	}
	for index, previous := range previousAuthors {
		if removed := previous.Subtract(block.authors[index]); !removed.IsEmpty() {
			l.releaseVotes(block, uint16(index+1), removed, isDurable)
		}
	}
}

// bundleMessages holds a pb.RationaleBundle in one allocation.
type bundleMessages struct {
	bundle    pb.RationaleBundle
	encoding  pb.Encoding
	shardRoot signing.Digest
}

func (l *Ledger) buildRationaleBundle(pending *PendingRationales) *pb.RationaleBundle {
	messages := l.spareBundles.takeValue()
	messages.shardRoot = pending.ShardRoot
	durable := &messages.bundle
	messages.encoding.ShardRoot, messages.encoding.PackedSize = messages.shardRoot[:], pending.PackedSize
	durable.Author, durable.Encoding = l.log.Validators[pending.Author].GetName(), &messages.encoding
	durable.Epoch, durable.Height = l.log.GetEpoch(), l.header.GetHeight()
	if pending.Signed != (ballot.HeightRange{}) || pending.Converted != (ballot.HeightRange{}) {
		durable.Heights = pending.BuildHeights()
	}
	return durable
}

// closeRationales lets all batches expire with the epoch, because the next committee has other indexes and shards.
func (l *Ledger) closeRationales() {
	if l.successor != nil {
		for _, block := range l.rationaleBlocks {
			l.removeBatches(block, false)
		}
		l.rationaleBlocks = nil
	}
}

func (l *Ledger) buildRationaleBlocks() (messages []*pb.SnapshotRationaleBlock) {
	for _, block := range l.rationaleBlocks {
		message := &pb.SnapshotRationaleBlock{
			Height: block.height, ListDigest: bytes.Clone(block.listDigest[:]), AdmittedAtMs: block.admittedAtMs,
		}
		for _, pending := range block.batches {
			if pending != nil {
				message.Batches = append(message.Batches, &pb.SnapshotRationaleBatch{
					Offset: pending.Position.Offset, Author: uint32(pending.Author), Ordinal: uint32(pending.ordinal),
					Encoded: pending.Encode(), StoredBy: pending.StoredBy.Encode(),
					CheckedBy: pending.CheckedBy.Encode(),
				})
			}
		}
		messages = append(messages, message)
	}
	return messages
}

// restoreRationaleBlocks must follow restoreClocks.
func (l *Ledger) restoreRationaleBlocks(messages []*pb.SnapshotRationaleBlock) error {
	bitmaps := &bitmapDecoder{validatorCount: len(l.validators)}
	for _, message := range messages {
		listDigest, err := signing.DecodeDigest(message.GetListDigest())
		if err != nil {
			return fmt.Errorf("list_digest of the rationales of block %d: %w", message.GetHeight(), err)
		}
		block := &rationaleBlock{
			height: message.GetHeight(), listDigest: listDigest, admittedAtMs: message.GetAdmittedAtMs(),
		}
		for _, source := range message.GetBatches() {
			offset, author, ordinal := int(source.GetOffset()), int(source.GetAuthor()), source.GetOrdinal()
			announced, err := decodeAnnouncement(source.GetEncoded(), offset)
			if err != nil {
				return fmt.Errorf("rationales of block %d: %w", block.height, err)
			}
			if offset < len(block.batches) || author >= len(l.validators) || ordinal == 0 || ordinal > math.MaxUint16 {
				return fmt.Errorf("rationales of block %d have the invalid offset %d, author %d or ordinal %d",
					block.height, offset, author, ordinal)
			}
			block.addBatch(&PendingRationales{
				OrderedRationales: OrderedRationales{
					announced, author, ballot.Position{Height: block.height, Offset: uint32(offset)}, listDigest,
				},
				StoredBy:  bitmaps.decodeSet(source.GetStoredBy()),
				CheckedBy: bitmaps.decodeSet(source.GetCheckedBy()), ordinal: uint16(ordinal),
			})
			l.validators[author].rationales.pendingCount++
		}
		l.rationaleBlocks = append(l.rationaleBlocks, block)
	}
	return bitmaps.err
}
