package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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
	t.Parallel()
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

// A ballot's group can also name attempts in blocks below an entry's first_height, and its proof needs those blocks.
func TestRetainedEntriesHaveTheBlocksOfTheirBallotGroups(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const retention = 20 * time.Second
		s.startClusterWithConfig(committee{validatorCount: 4, retention: retention}, func(p *process, config *replica.Config) {
			judgeCase := config.Judge
			// Judgments end together, so that ballots span blocks. Those of validators 2 and 3 end in two batches.
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				delay := time.Second - s.now%time.Second
				if p.validator >= 2 && delay < time.Second/2 {
					delay += time.Second / 4
				}
				p.RunAfter(delay, func() { judgeCase(judged, done) })
			}
		})
		stopLoad := s.startSteadyLoad(20 * time.Millisecond)
		s.runFor(8 * time.Second)
		stopLoad()
		defer s.startSteadyLoad(archiveLoadInterval)()
		n, firstHeight := s.nodes[0], uint64(1)
		isPruned := func(height uint64) bool {
			_, err := readHistory(n, func(r *archive.Reader) (*pb.Block, error) { return r.GetBlock(height) })
			return errors.Is(err, archive.ErrPruned)
		}
		var violation error
		for deadline := s.now + retention*3/2; violation == nil && s.now < deadline; {
			for isPruned(firstHeight) {
				firstHeight++
			}
			s.runFor(time.Second) // The scan of that deletion ends.
			if firstHeight > 1 {
				violation = s.checker.verifyFullCertificates(n.getArchiveStatus().GetFirstRetainedIndex(), firstHeight)
			}
		}
		if violation != nil || firstHeight == 1 {
			s.failf("the first retained height is %d and the error is %v, expected a deletion and no error", firstHeight, violation)
		}
	})
}

func TestFirstRetainedIndexPassesARefusedEntryAtOnceUnlessItIsUnexpired(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const retention = 20 * time.Second
		s.startCluster(committee{validatorCount: 4, retention: retention})
		defer s.startSteadyLoad(archiveLoadInterval)()
		s.runFor(retention * 3 / 2)
		reader := s.nodes[0].process.replica.GetArchive().NewReader()
		firstIndex := reader.GetFirstRetainedIndex()
		entry := &pb.Entry{Index: firstIndex + 5, LedgerTimeMs: reader.Catalog.GetLast().GetSealedAtMs() - retention.Milliseconds()}
		for _, expected := range []uint64{firstIndex, firstIndex + 6} {
			if reader.SkipIncompleteEntry(entry); reader.GetFirstRetainedIndex() != expected {
				s.failf("first_retained_index is %d after the refusal of {%v}, expected %d", reader.GetFirstRetainedIndex(), entry, expected)
			}
			entry.LedgerTimeMs--
		}
	})
}

// An audit that fails at such an entry asks for first_retained_index again.
func TestFirstRetainedIndexSoonPassesAnEntryWithoutItsBallots(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const retention = 20 * time.Second
		s.startCluster(committee{validatorCount: 4, retention: retention})
		for _, n := range s.nodes {
			n.judgeLatency = time.Second
		}
		defer s.startSteadyLoad(archiveLoadInterval)()
		n := s.nodes[0]
		s.runFor(retention)
		var checkedIndex, incompleteCount uint64
		for deadline := s.now + retention; s.now < deadline; s.runFor(200 * time.Microsecond) {
			if firstIndex := n.process.replica.GetArchive().NewReader().GetFirstRetainedIndex(); firstIndex != checkedIndex {
				checkedIndex = firstIndex
				if _, err := readHistory(n, func(r *archive.Reader) ([]uint64, error) { return r.ListRationaleSegments(firstIndex) }); errors.Is(err, archive.ErrPruned) {
					incompleteCount++
					if s.runFor(time.Second); n.getArchiveStatus().GetFirstRetainedIndex() == firstIndex {
						s.failf("the entry at first_retained_index %d has lacked its ballots for 1 s: %v", firstIndex, err)
					}
				}
			}
		}
		if incompleteCount == 0 {
			s.failf("no deletion has left an entry without its ballots")
		}
	})
}
