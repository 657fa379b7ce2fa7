package archive

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestSegmentWithOversizedFiltersIsSearchable enlarges the filters as claims with many indexes do.
func TestSegmentWithOversizedFiltersIsSearchable(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	for index, service := range v.services {
		b := newBuilder(service.env, 0, Catalog(nil).GetEnd(), 0)
		for !b.isComplete {
			require.Value(b.addItems(v.cluster.nodes[index].state.Load().Finalized))
		}
		b.filters.Filters = append(b.filters.Filters, make([]byte, maxUnitBytes))
		object := b.finish(nil)
		require.NoError(t, service.env.Bucket.Put(service.env.formatOwnKey(b.segment), object))
		service.SetCatalog(Catalog{b.segment})
	}
	result, err := readInVirtualTime(v, 0, func(r *Reader) (SearchResult, error) {
		return r.Search(&pb.SearchQuery{Resource: makeResource(7)}, 0, 20, 10)
	})
	if err != nil || !slices.Equal(result.Indexes, []uint64{7}) {
		t.Errorf("the search found %v with error %v, expected [7]", result.Indexes, err)
	}
}
