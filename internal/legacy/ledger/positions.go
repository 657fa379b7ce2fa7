package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	positionBucketSpanMs = 1000
	// positionRetentionMs is how long positions resolve after their attempts have closed. A ballot that was in
	// flight then still applies to its other attempts.
	positionRetentionMs = 10_000
	// maxPositionBytes holds 30 s of attempts at 8,000 per second. Above it, the oldest buckets go early.
	maxPositionBytes = 8 << 20

	digestBytes = len(signing.Digest{})
	// A block's record in a bucket is its height, its attempt count and its attempt IDs.
	blockHeaderBytes = 8 + 4
)

// positionTable maps positions to attempt IDs. Its times are by the steady clock.
type positionTable struct {
	buckets   []*positionBucket
	blocks    map[uint64]*blockPositions
	byteCount int
	// pinned resolves the position of each pending attempt whose bucket went early.
	pinned map[ballot.Position]*positionSlot
}

type positionSlot struct {
	// attempt is the pending attempt that was admitted at the position, or nil.
	attempt *Attempt
	// columnNumber is one more than the index in statementColumns.columns, or 0. Ledger.writerMutex guards it.
	columnNumber uint32
}

type positionBucket struct {
	bucket
	heights      []uint64
	pendingCount int
}

// blockPositions holds the attempts of one block.
type blockPositions struct {
	bucket *positionBucket
	// start is the index of the first attempt ID in the bucket's data.
	start int
	// slots is indexed by offset.
	slots []positionSlot
}

func newPositionTable() positionTable {
	return positionTable{blocks: map[uint64]*blockPositions{}, pinned: map[ballot.Position]*positionSlot{}}
}

func (t *positionTable) addBlock(height uint64, attempts []BatchAttempt, nowMs int64) {
	if len(t.buckets) == 0 || !t.buckets[len(t.buckets)-1].acceptsRecord(nowMs, positionBucketSpanMs) {
		t.buckets = append(t.buckets, &positionBucket{bucket: bucket{openedAtMs: nowMs}})
	}
	newest := t.buckets[len(t.buckets)-1]
	newest.data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(newest.data, height), uint32(len(attempts)))
	t.indexBlock(newest, height, len(newest.data), len(attempts))
	for index := range attempts {
		newest.data = append(newest.data, attempts[index].ID[:]...)
	}
	newest.usedAtMs = nowMs
}

func (t *positionTable) indexBlock(b *positionBucket, height uint64, start, attemptCount int) {
	t.blocks[height] = &blockPositions{bucket: b, start: start, slots: make([]positionSlot, attemptCount)}
	b.heights = append(b.heights, height)
	t.byteCount += blockHeaderBytes + attemptCount*digestBytes
}

func (t *positionTable) restoreBucket(source bucket) error {
	b := &positionBucket{bucket: source}
	for start := 0; start < len(b.data); {
		record := b.data[start:]
		if len(record) < blockHeaderBytes {
			return fmt.Errorf("position bucket ends %d bytes into a block's record", len(record))
		}
		height, attemptCount := binary.BigEndian.Uint64(record), uint64(binary.BigEndian.Uint32(record[8:]))
		if attemptCount > uint64((len(record)-blockHeaderBytes)/digestBytes) {
			return fmt.Errorf("position bucket has %d bytes for the %d attempts of block %d", len(record)-blockHeaderBytes, attemptCount, height)
		}
		t.indexBlock(b, height, start+blockHeaderBytes, int(attemptCount))
		start += blockHeaderBytes + int(attemptCount)*digestBytes
	}
	t.buckets = append(t.buckets, b)
	return nil
}

func (b *blockPositions) hasOffset(offset uint32) bool {
	return b != nil && uint64(offset) < uint64(len(b.slots))
}

func (b *blockPositions) getAttemptID(offset uint32) *signing.Digest {
	return (*signing.Digest)(b.bucket.data[b.start+int(offset)*digestBytes:])
}

// hasAttemptBefore reports whether a position in a bucket that was opened by timeMs resolves to id.
func (t *positionTable) hasAttemptBefore(id signing.Digest, timeMs int64) bool {
	return slices.ContainsFunc(t.buckets, func(b *positionBucket) bool { return b.openedAtMs <= timeMs && bytes.Contains(b.data, id[:]) })
}

func (t *positionTable) pinAttempt(attempt *Attempt) {
	if block := t.blocks[attempt.Position.Height]; block.hasOffset(attempt.Position.Offset) {
		block.slots[attempt.Position.Offset].attempt = attempt
		block.bucket.pendingCount++
	} else {
		t.pinned[attempt.Position] = &positionSlot{attempt: attempt}
	}
}

func (t *positionTable) unpinAttempt(attempt *Attempt, nowMs int64) {
	if block := t.blocks[attempt.Position.Height]; block.hasOffset(attempt.Position.Offset) {
		block.slots[attempt.Position.Offset].attempt = nil
		block.bucket.pendingCount--
		block.bucket.usedAtMs = nowMs
	} else {
		delete(t.pinned, attempt.Position)
	}
}

func (t *positionTable) prune(nowMs int64) {
	t.buckets = slices.DeleteFunc(t.buckets, func(b *positionBucket) bool {
		if t.byteCount <= maxPositionBytes && (b.pendingCount > 0 || nowMs-b.usedAtMs < positionRetentionMs) {
			return false
		}
		for _, height := range b.heights {
			for _, slot := range t.blocks[height].slots {
				if slot.attempt != nil {
					t.pinned[slot.attempt.Position] = new(slot)
				}
			}
			delete(t.blocks, height)
		}
		t.byteCount -= len(b.data)
		return true
	})
}
