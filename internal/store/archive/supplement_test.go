package archive

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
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
			actual, expected := countExtraRows(shards, after), max(shards.DataCount-distinct.Count(), 0)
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
		env, shards, random := &environment{}, genesis.NewShardLayout(test.before), rand.NewChaCha8([32]byte{})
		segment := &pb.Segment{ShardCount: uint32(shards.Count), DataShardCount: uint32(shards.DataCount)}
		layout, code, content := require.Value(env.getLayout(segment)), require.Value(env.getSupplementCode(segment, test.after)), make([]byte, 50_001)
		require.Value(random.Read(content))
		encoding, sealed := layout.Encode(content)
		f := &fetch{run: run{segment: segment, offset: offset, encodings: []*pb.Encoding{encoding}}, layout: layout, random: rand.New(random)}
		stored, covered := code.locateRange(f.getByteRange())
		extraRows := slices.Collect(slices.Chunk(make([]byte, int(covered.end)*code.rowCount), int(covered.end)))
		code.fillExtraRows(extraRows, offset, [][]byte{content})
		var rows, supplements []receivedRow
		for position, holder := range listLeastDiverseHolders(shards, test.after, code.committee.GetDataShardCount()+test.liarCount) {
			row, supplement := bytes.Clone(sealed[shards.GetShardIndex(holder)].GetData()), require.Value(code.encodeSupplement(extraRows, holder, 0))[stored.first:stored.end]
			if position < test.liarCount {
				clear(row)
				clear(supplement)
			}
			rows, supplements = append(rows, receivedRow{holder, shards.GetShardIndex(holder), row}), append(supplements, receivedRow{holder, holder, supplement})
		}
		if decoded := f.decodeWithSupplements(code, rows, supplements); decoded == nil || !bytes.Equal(decoded.contents[0], content) {
			t.Errorf("%+v: the content is not restored", test)
		}
	}
}
