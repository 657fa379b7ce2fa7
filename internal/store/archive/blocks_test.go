package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestArchivedBlocksOfSeveralSegmentsAreFetchedAtOnce(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	v.eraseHistory(0)
	v.decodeTime = 10 * time.Millisecond
	const firstHeight = 2
	endHeight := v.services[0].env.GetCatalog()[1].GetEndHeight() - 1
	blocks := require.Value(readInVirtualTime(v, 0, func(r *read.Reader) ([]*pb.Block, error) { return r.GetBlocks(firstHeight, endHeight) }))
	if uint64(len(blocks)) != endHeight-firstHeight || v.now >= 3*v.decodeTime {
		t.Fatalf("GetBlocks returned %d blocks after %v, expected %d after two rounds of fetches", len(blocks), v.now, endHeight-firstHeight)
	}
	for offset, block := range blocks {
		if actual := block.GetHeader().GetHeight(); actual != firstHeight+uint64(offset) {
			t.Errorf("block %d has height %d, expected %d", offset, actual, firstHeight+offset)
		}
	}
}

// Slow fetches stand in for a longer span: the API reads the batches in sequence, and a call ends after callTimeout.
func TestBlocksOfALongSpanAreReadWithinTheTimeoutOfACall(t *testing.T) {
	t.Parallel()
	const callTimeout = 2 * time.Minute
	v := newVirtualCluster(newSealedCluster(t, 4, 1500))
	v.eraseHistory(0)
	v.decodeTime = 8 * time.Second
	endHeight := v.services[0].env.GetCatalog().GetEnd().Height
	for height := uint64(1); height < endHeight; {
		height += uint64(len(require.Value(readInVirtualTime(v, 0, func(r *read.Reader) ([]*pb.Block, error) { return r.GetBlocks(height, endHeight) }))))
	}
	var err error
	if v.now > callTimeout {
		err = fmt.Errorf("reading %d blocks took %v, limit is %v", endHeight-1, v.now, callTimeout)
	}
	knownbug.ExpectFailure(t, "HA6", err, "limit is 2m0s")
}
