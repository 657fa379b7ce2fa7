package read

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementtest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// listLeastDiverseHolders returns holderCount of validatorCount validators with the fewest distinct shards.
func listLeastDiverseHolders(shards genesis.ShardLayout, validatorCount, holderCount int) (holders []int) {
	for validator := range validatorCount {
		holders = append(holders, validator)
	}
	slices.SortStableFunc(holders, func(a, b int) int { return cmp.Compare(shards.GetShardIndex(a), shards.GetShardIndex(b)) })
	return holders[:holderCount]
}

func TestExtraRowsCoverTheShortfallOfAllCommitteeSizes(t *testing.T) {
	t.Parallel()
	for before := 1; before <= validatorset.MaxValidators; before++ {
		for after := 1; after <= validatorset.MaxValidators; after++ {
			var distinct validatorset.Set
			shards := genesis.NewShardLayout(before)
			for _, holder := range listLeastDiverseHolders(shards, after, genesis.NewShardLayout(after).DataCount) {
				distinct.Add(shards.GetShardIndex(holder))
			}
			actual, expected := supplementformat.CountExtraRows(shards, after), max(shards.DataCount-distinct.Count(), 0)
			if actual != expected || min(before, after)+actual > validatorset.MaxValidators {
				t.Fatalf("a change from %d to %d validators has %d extra rows, expected %d within the limit of the code", before, after, actual, expected)
			}
		}
	}
}

func TestSupplementsRestoreARunFromTheLeastDiverseHolders(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ before, after, liarCount int }{{4, 5, 0}, {7, 8, 0}, {10, 9, 1}, {16, 21, 1}, {61, 62, 0}, {48, 64, 0}, {64, 63, 0}, {64, 48, 0}} {
		const offset = 5000
		env, shards, random := &environment.Environment{}, genesis.NewShardLayout(test.before), rand.NewChaCha8([32]byte{})
		segment := &pb.Segment{ShardCount: uint32(shards.Count), DataShardCount: uint32(shards.DataCount)}
		layout, code, content := require.Value(env.GetLayout(segment)), require.Value(env.GetSupplementCode(segment, test.after)), make([]byte, 50_001)
		require.Value(random.Read(content))
		encoding, sealed := layout.Encode(content)
		f := &Fetch{Run: format.Run{Segment: segment, Offset: offset, Encodings: []*pb.Encoding{encoding}}, Layout: layout, Random: rand.New(random)}
		stored, _ := code.LocateRange(f.GetByteRange())
		var dataRows [][]byte
		for _, shard := range sealed[:shards.DataCount] {
			dataRows = append(dataRows, append(make([]byte, offset), shard.GetData()...))
		}
		var rows, supplements []ReceivedRow
		for position, holder := range listLeastDiverseHolders(shards, test.after, code.Committee.GetDataShardCount()+test.liarCount) {
			row, supplement := bytes.Clone(sealed[shards.GetShardIndex(holder)].GetData()), supplementtest.EncodeSupplement(code, dataRows, holder)[stored.First:stored.End]
			if position < test.liarCount {
				clear(row)
				clear(supplement)
			}
			rows, supplements = append(rows, ReceivedRow{holder, shards.GetShardIndex(holder), row}), append(supplements, ReceivedRow{holder, holder, supplement})
		}
		if decoded := f.DecodeWithSupplements(code, rows, supplements); decoded == nil || !bytes.Equal(decoded.Contents[0], content) {
			t.Errorf("%+v: the content is not restored", test)
		}
	}
}
