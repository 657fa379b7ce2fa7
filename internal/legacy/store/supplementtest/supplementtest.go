// Package supplementtest writes supplements in the format of release 0.3, for the tests of their readers.
package supplementtest

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/signing"
)

// EncodeSupplement takes the first t+1 rows of a segment's code. The result predates all redactions.
func EncodeSupplement(code supplementformat.Code, dataRows [][]byte, validator int) []byte {
	const blockBytes = 64
	_, covered := code.LocateRange(format.NumberRange{End: uint64(len(dataRows[0]))})
	rows := make([][]byte, code.Extended.GetShardCount())
	for index, row := range dataRows {
		rows[index] = slices.Concat(row, make([]byte, int(covered.End)-len(row)))
	}
	require.Value(rows, code.Extended.CompleteRows(rows))
	supplement, stripeBytes := make([]byte, supplementformat.HeaderBytes), code.Committee.GetDataShardCount()*blockBytes
	for offset := 0; offset < int(covered.End); offset += stripeBytes {
		for _, row := range rows[code.FirstRowIndex:][:code.RowCount] {
			_, shard := code.Committee.EncodeShard(row[offset:][:stripeBytes], validator)
			supplement = append(supplement, shard.GetData()...)
		}
	}
	supplement = append(supplement, make([]byte, format.ChecksumBytes)...)
	format.WriteChecksum(supplement)
	return supplement
}

// WriteSupplements takes the complete object stores of a committee, by validator. It covers their first directory.
func WriteSupplements(logID signing.Digest, buckets []objectstore.Bucket) {
	for _, key := range require.Value(buckets[0].List(format.FormatDirectoryKey(logID, 0))) {
		segment := format.DecodeTrailer(require.Value(buckets[0].Get(key))).GetSegment()
		if segment == nil || int(segment.GetShardCount()) == len(buckets) {
			continue
		}
		number, root := segment.GetNumber(), format.GetHeaderRoot(segment)
		code := require.Value(new(environment.Environment).GetSupplementCode(segment, len(buckets)))
		var dataRows [][]byte
		for index, bucket := range buckets[:segment.GetDataShardCount()] {
			dataRows = append(dataRows, require.Value(bucket.GetRange(format.FormatObjectKey(logID, number, root, index), 0, require.Value(new(environment.Environment).GetLayout(segment)).GetRowsSize(segment))))
		}
		for validator, bucket := range buckets {
			require.Value(key, bucket.Put(supplementformat.FormatKey(logID, number, root, len(buckets), validator), EncodeSupplement(code, dataRows, validator)))
		}
	}
}
