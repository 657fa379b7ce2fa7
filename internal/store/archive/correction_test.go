package archive

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSearchByTimeAcrossACorrection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300, jumpHeight: 2, correctionHeight: 41},
		runningCount:  4, segmentBytes: 24 << 10, snapshotInterval: 1,
	})
	c.appendBlocks(300, 10)
	_, entries := c.getModel()
	correctionIndex := c.ledger.ListCorrectionIndexes()[0]
	for _, query := range []*pb.SearchQuery{
		{FirstTimeMs: entries[correctionIndex-3].GetLedgerTimeMs()},
		{EndTimeMs: entries[len(entries)-1].GetLedgerTimeMs()},
		{FirstTimeMs: entries[len(entries)-100].GetLedgerTimeMs(), EndTimeMs: entries[50].GetLedgerTimeMs()},
	} {
		var expected []uint64
		for _, entry := range entries {
			if search.Matches(query, entry) {
				expected = append(expected, entry.GetIndex())
			}
		}
		if actual := c.nodes[0].searchAll(query, uint64(len(entries)), 50); len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("query {%v} found %v, expected %v", query, actual, expected)
		}
	}
}
