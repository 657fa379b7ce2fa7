package archive

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// These two sizes are part of the format.
	supplementHeaderBytes = 8
	supplementBlockBytes  = 64
	// maxSupplementAttempts and maxSupplementDecodeBytes bound one search for correct rows and supplements.
	maxSupplementAttempts    = 1024
	maxSupplementDecodeBytes = 64 << 20
)

// supplementCode makes any t+1 validators suffice for a segment that a committee of another size has sealed.
//
// Their objects can have rowCount too few distinct shards. The extra rows are that many rows of the segment's code
// that no validator holds. A validator's supplement is its shard of those, in the code of the current committee:
//
//	redactions end (8) | stripe... | CRC-32C of all earlier bytes (4)
//
// Stripe S has one block for each extra row, which is the shard of that row's t+1 blocks from block S*(t+1) on.
// A stripe mixes adjacent bundles, so all supplements must have zeros for the same ones: those that the entries below
// the redactions end have redacted.
type supplementCode struct {
	// extended is the segment's code with the extra rows. A row of a Cauchy matrix does not depend on the number of rows.
	extended, committee     *erasure.Coder
	firstRowIndex, rowCount int
}

// countExtraRows returns by how many distinct shards t+1 of validatorCount validators can fall short of shards.DataCount.
func countExtraRows(shards genesis.ShardLayout, validatorCount int) int {
	distinctCount := 0
	for holderCount := 0; holderCount < genesis.NewShardLayout(validatorCount).DataCount; distinctCount++ { // The first shards have the most holders.
		holderCount += (validatorCount - distinctCount + shards.Count - 1) / shards.Count
	}
	return max(shards.DataCount-distinctCount, 0)
}

// getSupplementCode returns a rowCount of 0 if validatorCount validators need no supplement of segment.
func (e *environment) getSupplementCode(segment *pb.Segment, validatorCount int) (code supplementCode, err error) {
	shards := genesis.ShardLayout{Count: int(segment.GetShardCount()), DataCount: int(segment.GetDataShardCount())}
	code.firstRowIndex, code.rowCount = min(shards.Count, validatorCount), countExtraRows(shards, validatorCount)
	if code.extended, err = e.getCoder(max(shards.Count, code.firstRowIndex+code.rowCount), shards.DataCount); err == nil {
		code.committee, err = e.getCoder(validatorCount, genesis.NewShardLayout(validatorCount).DataCount)
	}
	return code, err
}

func formatSupplementPrefix(logID signing.Digest, number uint64, headerRoot []byte) string {
	return fmt.Sprintf("%s%.8x-supplement-", formatSegmentPrefix(logID, number), headerRoot)
}

func formatSupplementKey(logID signing.Digest, number uint64, headerRoot []byte, validatorCount, validator int) string {
	return fmt.Sprintf("%s%d-%d", formatSupplementPrefix(logID, number, headerRoot), validatorCount, validator)
}

// locateRange returns the bytes of a supplement that restore the bytes requested of the extra rows, and all that they restore.
func (c supplementCode) locateRange(requested numberRange) (stored, covered numberRange) {
	coveredBytes, storedBytes := uint64(c.committee.GetDataShardCount())*supplementBlockBytes, uint64(c.rowCount)*supplementBlockBytes
	first, end := requested.first/coveredBytes, (requested.end+coveredBytes-1)/coveredBytes
	return numberRange{supplementHeaderBytes + first*storedBytes, supplementHeaderBytes + end*storedBytes}, numberRange{first * coveredBytes, end * coveredBytes}
}

// fillExtraRows writes the shards of the consecutive contents to extraRows, from offset on.
func (c supplementCode) fillExtraRows(extraRows [][]byte, offset uint64, contents [][]byte) {
	for _, content := range contents {
		_, shards := c.extended.Encode(content)
		for index, row := range extraRows {
			copy(row[offset:], shards[c.firstRowIndex+index].GetData())
		}
		offset += c.extended.GetShardSize(uint64(len(content)))
	}
}

// encodeSupplement takes extraRows of whole stripes.
func (c supplementCode) encodeSupplement(extraRows [][]byte, validator int, redactionsEnd uint64) ([]byte, error) {
	supplement, dataCount := binary.BigEndian.AppendUint64(nil, redactionsEnd), c.committee.GetDataShardCount()
	buffer := make([]byte, c.committee.GetShardCount()*supplementBlockBytes)
	blocks := slices.Collect(slices.Chunk(buffer, supplementBlockBytes))
	for offset := 0; offset < len(extraRows[0]); offset += dataCount * supplementBlockBytes {
		for _, row := range extraRows {
			copy(buffer[:dataCount*supplementBlockBytes], row[offset:])
			if err := c.committee.EncodeRows(blocks); err != nil {
				return nil, err
			}
			supplement = append(supplement, blocks[validator]...)
		}
	}
	supplement = append(supplement, make([]byte, checksumBytes)...)
	writeChecksum(supplement)
	return supplement, nil
}

// predatesRedaction reports whether the supplement that starts with header may contain a redacted bundle that isInSegment selects.
func (e *environment) predatesRedaction(header []byte, isInSegment func(*pb.WithheldBundle) bool) bool {
	return len(header) < supplementHeaderBytes || slices.ContainsFunc(e.Store.GetRedactions().ListBundles(), func(withheld *pb.WithheldBundle) bool {
		return isInSegment(withheld) && withheld.GetBundle().GetRedactionIndex() >= binary.BigEndian.Uint64(header)
	})
}

// decodeExtraRows takes the same stripes of the supplements by validator, with nil for the absent ones.
func (c supplementCode) decodeExtraRows(supplements [][]byte) ([][]byte, error) {
	if err := c.committee.CompleteRows(supplements); err != nil {
		return nil, err
	}
	extraRows := make([][]byte, c.rowCount)
	for block := range len(supplements[0]) / supplementBlockBytes {
		for _, supplement := range supplements[:c.committee.GetDataShardCount()] {
			extraRows[block%c.rowCount] = append(extraRows[block%c.rowCount], supplement[block*supplementBlockBytes:][:supplementBlockBytes]...)
		}
	}
	return extraRows, nil
}

func (f *fetch) getByteRange() numberRange {
	return numberRange{f.offset, f.offset + f.layout.getRunSize(f.run)}
}

func shuffleRows(random *rand.Rand, rows []receivedRow) {
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
}

// decodeWithSupplements returns the run, or nil. The shardIndex of a supplement is its validator.
// Supplements have no proofs, so it draws subsets until the contents have the sealed roots.
func (f *fetch) decodeWithSupplements(code supplementCode, rows, supplements []receivedRow) *decodedRun {
	if f.isUnit {
		rows, _ = f.verifyUnitRows(rows)
	}
	if len(rows) == 0 {
		return nil
	}
	_, covered := code.locateRange(f.getByteRange())
	rowSize, dataCount := len(rows[0].data), f.layout.GetDataShardCount()
	for range min(maxSupplementAttempts, 1+maxSupplementDecodeBytes/(rowSize*dataCount)) {
		shuffleRows(f.random, rows)
		shuffleRows(f.random, supplements)
		extraRows, err := code.decodeExtraRows(selectRows(code.committee, supplements))
		if err != nil {
			return nil
		}
		var candidates []receivedRow
		for index, row := range extraRows {
			candidates = append(candidates, receivedRow{shardIndex: code.firstRowIndex + index, data: row[f.offset-covered.first:][:rowSize]})
		}
		selected := selectRows(code.extended, append(candidates, rows...))
		if code.extended.CompleteRows(selected) != nil {
			return nil
		}
		if decoded := f.decodeSelected(selected[:f.layout.GetShardCount()]); decoded != nil {
			return decoded
		}
	}
	return nil
}
