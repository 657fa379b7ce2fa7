package simulated

import (
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Passages of the manual keep about 65% of their size when each is compressed alone.
func TestRationalesHave400BytesAndCompressAsProseDoes(t *testing.T) {
	const textCount = 250
	compressor := require.Value(zstd.NewWriter(nil, zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false)))
	change := require.Value(justification.ParseChange(&pb.Change{Action: "delete", Resource: "bucket/b", Content: "{}"}))
	var joined []byte
	separateSize := 0
	for index := range textCount {
		var judgment judge.Judgment
		judged := &justification.Case{ProposalID: signing.Digest{byte(index)}, Change: change, Bundle: require.Value(bundle.New(nil))}
		New(Config{}, []*pb.Validator{{Name: "validator"}}, 0).ExtendRationale(judged, &judgment)
		joined, separateSize = append(joined, judgment.Rationale...), separateSize+len(compressor.EncodeAll([]byte(judgment.Rationale), nil))
	}
	meanSize, separatePercent, joinedPercent := len(joined)/textCount, 100*separateSize/len(joined), 100*len(compressor.EncodeAll(joined, nil))/len(joined)
	t.Logf("the texts have %d bytes, and compress to %d%% separately and %d%% together", meanSize, separatePercent, joinedPercent)
	if meanSize < 390 || meanSize > 420 || separatePercent < 60 || separatePercent > 75 || joinedPercent < 30 {
		t.Error("expected 390 to 420 bytes, 60 to 75% and at least 30%")
	}
}
