package archive

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestSegmentWithOversizedFiltersIsSearchable enlarges the filters as claims with many indexes do.
func TestSegmentWithOversizedFiltersIsSearchable(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	for index, service := range v.services {
		b := seal.NewBuilder(service.env, 0, format.Catalog(nil).GetEnd(), 0)
		for !b.IsComplete {
			require.Value(b.AddItems(v.cluster.nodes[index].state.Load().Finalized))
		}
		b.Filters.Filters = append(b.Filters.Filters, make([]byte, format.MaxUnitBytes))
		object := b.Finish(nil)
		require.NoError(t, service.env.Bucket.Put(service.env.FormatOwnKey(b.Segment), object))
		service.SetCatalog(format.Catalog{b.Segment})
	}
	result, err := readInVirtualTime(v, 0, func(r *read.Reader) (read.SearchResult, error) {
		return r.Search(&pb.SearchQuery{Resource: makeResource(7)}, 0, 20, 10)
	})
	if err != nil || !slices.Equal(result.Indexes, []uint64{7}) {
		t.Errorf("the search found %v with error %v, expected [7]", result.Indexes, err)
	}
}
