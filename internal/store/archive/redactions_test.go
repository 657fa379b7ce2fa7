package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (v *virtualCluster) redactEntries(entries ...*pb.Entry) {
	var state governance.State
	for _, entry := range entries {
		state.RedactedBundles = append(state.RedactedBundles, governance.IdentifyBundle(entry))
	}
	for _, service := range v.services {
		service.env.Store.AdoptRedactions(state)
	}
}

// TestRedactionInManyStripesWithholdsOnlyItsBundles redacts more units of one catalog subtree than one round fetches.
func TestRedactionInManyStripesWithholdsOnlyItsBundles(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 300)
	_, entries := c.getModel()
	v := newVirtualCluster(c)
	var redacted []*pb.Entry
	for index := 0; index+1 < len(entries); index += 7 {
		redacted = append(redacted, entries[index])
	}
	v.redactEntries(redacted...)
	v.advanceFor(2 * time.Second)
	for _, entry := range redacted {
		require.NoError(t, v.checkEvidence(0, entry.GetIndex()+1))
		if err := v.checkEvidence(0, entry.GetIndex()); !errors.Is(err, read.ErrUnavailable) {
			t.Fatalf("reading the redacted bundle of entry %d gives %v, expected ErrUnavailable", entry.GetIndex(), err)
		}
	}
}

// TestBundleThatIsRedactedBeforeTheUploadBecomesZeros redacts an entry that the builder has already added.
func TestBundleThatIsRedactedBeforeTheUploadBecomesZeros(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	_, entries := v.cluster.getModel()
	n, refusesWrites := v.cluster.nodes[1], true
	n.eraseBucket()
	v.services[1].env.Bucket = writeRefusingBucket{n.bucket, &refusesWrites}
	v.restartServices(discardProgress)
	v.advanceFor(10 * time.Second)
	v.redactEntries(entries[3])
	refusesWrites = false
	v.advanceFor(10 * time.Second)
	object := n.readBucket("shard")[v.services[1].env.FormatOwnKey(v.cluster.ledger.GetCatalog()[0])]
	for index := range uint64(6) {
		_, shard := v.cluster.generator.coder.EncodeShard(v.cluster.makeEvidence(index), 1)
		if hasShard := strings.Contains(object, string(shard.GetData())); hasShard != (index != 3) {
			t.Errorf("the object has the shard of entry %d: %t", index, hasShard)
		}
	}
	if format.DecodeTrailer([]byte(object)) == nil {
		t.Error("the object is corrupt")
	}
}
