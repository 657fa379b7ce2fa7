package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

// checkRetainedEntriesAreComplete reads only from the archive, because the hot window can still have deleted history.
func (n *node) checkRetainedEntriesAreComplete() {
	firstIndex := n.getArchiveStatus().GetFirstRetainedIndex()
	if firstIndex == 0 || !n.isExpired(firstIndex-1) {
		n.failf("first_retained_index is %d, expected the end of some expired entries", firstIndex)
	}
	for _, retained := range n.checker.entries[firstIndex:] {
		_, err := readHistory(n, func(r *archive.Reader) ([]uint64, error) {
			if reference := retained.Entry.GetConfiguration(); reference != nil {
				if _, err := r.GetPackedBundle(reference.GetEntryIndex()); errors.Is(err, archive.ErrPruned) {
					return nil, err
				}
			}
			return r.ListRationaleSegments(retained.Index)
		})
		if err != nil {
			n.failf("first_retained_index is %d, but entry %d lacks its configuration or its ballots: %v", firstIndex, retained.Index, err)
		}
	}
}

func TestRetainedEntriesHaveTheirConfigurationAndBallots(t *testing.T) {
	for name, changeCount := range map[string]int{"ballots": 0, "configuration": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				const retention = 20 * time.Second
				s.startCluster(committee{validatorCount: 4, retention: retention})
				stopLoad := s.startSteadyLoad(archiveLoadInterval)
				for range changeCount {
					s.runFor(4 * time.Second)
					s.operator.changeConfiguration()
				}
				for _, n := range s.nodes {
					n.judgeLatency = time.Second
				}
				s.runFor(2 * retention)
				stopLoad()
				s.stopBuckets(s.nodes[2:]) // No further seal moves the start of the catalog.
				s.runFor(3 * time.Second)
				s.nodes[0].checkRetainedEntriesAreComplete()
			})
		})
	}
}
