package read

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// One subset in 5,655 is correct, so random draws would need that many decodings on average.
func TestFingerprintsFindTheCorrectRowsOfALargeBundle(t *testing.T) {
	require.SkipIfShort(t)
	const rowCount, liarCount, maxAttempts = 29, 5, 300
	content := make([]byte, 4<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	coder := require.Value(erasure.NewCoder(64, 22))
	encoding, shards := coder.Encode(bytes.Clone(content))
	var rows []ReceivedRow
	for index, shard := range shards[:rowCount] {
		if rows = append(rows, ReceivedRow{index, index, shard.GetData()}); index < liarCount {
			shard.GetData()[index] ^= 1
		}
	}
	fetch := &Fetch{Run: format.Run{Encodings: []*pb.Encoding{encoding}}, Layout: format.Layout{Coder: coder}, Random: rand.New(rand.NewPCG(1, 2))}
	for fetch.AttemptCount < maxAttempts {
		if decoded, wrongPeers := fetch.DecodeRows(rows); decoded != nil {
			if t.Logf("%d decodings", fetch.AttemptCount); !bytes.Equal(decoded.Contents[0], content) || wrongPeers != validatorset.NewRange(liarCount) {
				t.Errorf("the content differs, or the wrong peers are %v, expected the first %d", wrongPeers, liarCount)
			}
			return
		}
	}
	t.Errorf("%d decodings have not restored the bundle", maxAttempts)
}
