package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestHoldersRefuseShardsOfTextsWithoutAVote(t *testing.T) {
	t.Parallel()
	v, text := newVirtualCluster(newSealedCluster(t, 4, 20)), make([]byte, maxRationalePartBytes)
	require.Value(rand.NewChaCha8([32]byte{}).Read(text))
	require.Value(v.services[1].env.putRationales(0, 0, packRationales([][]byte{text})))
	v.advanceFor(30 * time.Second)
	shards, _, err := v.services[0].env.readPage(0, 0)
	if require.NoError(t, err); len(shards) > 0 { // Only validator 0 has signed rationales.
		err = fmt.Errorf("validator 0 stores %d bytes for %s", len(shards[0].GetShard().GetData()), shards[0].GetCustodian())
	}
	knownbug.ExpectFailure(t, "P1", err)
}
