package archive

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRetryIdentifiesArchivedBundlesWithoutReadingThemAgain(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	_, entries := v.cluster.getModel()
	entries = entries[:v.cluster.getSealedSize()]
	v.services[0].env.Store = v.cluster.nodes[0].openEmptyStore()
	for _, entry := range entries {
		require.Value(readInVirtualTime(v, 0, func(r *read.Reader) (*pb.RedactedBundle, error) { return r.IdentifyBundle(entry.GetIndex()) }))
	}
	v.services[0].readers.Caches.Entries.Purge() // A large redaction has more stripes than this cache.
	for _, entry := range entries {
		if actual, err := v.services[0].NewReader().IdentifyBundle(entry.GetIndex()); err != nil || !proto.Equal(actual, governance.IdentifyBundle(entry)) {
			t.Fatalf("entry %d has the identity {%v} and error %v, expected its own without a fetch", entry.GetIndex(), actual, err)
		}
	}
}
