package evidence

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestBundleThatUnpacksToALargeSizeIsReportedOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.nodes[0].pushNewBundle(sharedItem)
	content := bytes.Repeat([]byte("a"), load.MinLargeBundleBytes)
	large := c.nodes[0].pushNewBundle(bundle.Item{Name: "blob", Kind: "blob", Content: content})
	for _, expected := range [][]signing.Digest{{large.id}, nil} {
		if ids := c.nodes[1].TakeLargeBundleIDs(); !slices.Equal(ids, expected) {
			t.Errorf("the large bundles are %v, expected %v", ids, expected)
		}
	}
}
