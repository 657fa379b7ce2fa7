// Package supplementformat decodes the supplements that release 0.3 stored beside the shards of a segment.
package supplementformat

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// These two sizes are part of the format.
	HeaderBytes = 8
	blockBytes  = 64
	// MaxAttempts and MaxDecodeBytes bound one search for correct rows and supplements.
	MaxAttempts    = 1024
	MaxDecodeBytes = 64 << 20
)

// Code describes the supplements that release 0.3 wrote, and no later release writes.
// With them, any t+1 validators suffice for a segment that a committee of another size has sealed.
//
// Their objects can have RowCount too few distinct shards. The extra rows are that many rows of the segment's code
// that no validator holds. A validator's supplement is its shard of those, in the code of the current committee:
//
//	redactions end (8) | stripe... | CRC-32C of all earlier bytes (4)
//
// Stripe S has one block for each extra row, which is the shard of that row's t+1 blocks from block S*(t+1) on.
// A stripe mixes adjacent bundles, so all supplements must have zeros for the same ones: those that the entries below
// the redactions end have redacted.
type Code struct {
	// Extended is the segment's code with the extra rows. A row of a Cauchy matrix does not depend on the number of rows.
	Extended, Committee     *erasure.Coder
	FirstRowIndex, RowCount int
}

// CountExtraRows returns by how many distinct shards t+1 of validatorCount validators can fall short of shards.DataCount.
func CountExtraRows(shards genesis.ShardLayout, validatorCount int) int {
	distinctCount := 0
	for holderCount := 0; holderCount < genesis.NewShardLayout(validatorCount).DataCount; distinctCount++ { // The first shards have the most holders.
		holderCount += (validatorCount - distinctCount + shards.Count - 1) / shards.Count
	}
	return max(shards.DataCount-distinctCount, 0)
}

func FormatPrefix(logID signing.Digest, number uint64, headerRoot []byte) string {
	return fmt.Sprintf("%s%.8x-supplement-", format.FormatSegmentPrefix(logID, number), headerRoot)
}

func FormatKey(logID signing.Digest, number uint64, headerRoot []byte, validatorCount, validator int) string {
	return fmt.Sprintf("%s%d-%d", FormatPrefix(logID, number, headerRoot), validatorCount, validator)
}

// LocateRange returns the bytes of a supplement that restore the bytes requested of the extra rows, and all that they restore.
func (c Code) LocateRange(requested format.NumberRange) (stored, covered format.NumberRange) {
	coveredBytes, storedBytes := uint64(c.Committee.GetDataShardCount())*blockBytes, uint64(c.RowCount)*blockBytes
	first, end := requested.First/coveredBytes, (requested.End+coveredBytes-1)/coveredBytes
	return format.NumberRange{First: HeaderBytes + first*storedBytes, End: HeaderBytes + end*storedBytes},
		format.NumberRange{First: first * coveredBytes, End: end * coveredBytes}
}

// DecodeExtraRows takes the same stripes of the supplements by validator, with nil for the absent ones.
func (c Code) DecodeExtraRows(supplements [][]byte) ([][]byte, error) {
	if err := c.Committee.CompleteRows(supplements); err != nil {
		return nil, err
	}
	extraRows := make([][]byte, c.RowCount)
	for block := range len(supplements[0]) / blockBytes {
		for _, supplement := range supplements[:c.Committee.GetDataShardCount()] {
			extraRows[block%c.RowCount] = append(extraRows[block%c.RowCount], supplement[block*blockBytes:][:blockBytes]...)
		}
	}
	return extraRows, nil
}
