package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// startCheckedSearch compares one page of a random search at n with the checker's log, unless the read fails.
func (n *node) startCheckedSearch(onChecked func()) {
	entries := n.checker.entries[:min(n.getArchiveStatus().GetSealedLogSize(), uint64(len(n.checker.entries)))]
	if len(entries) == 0 {
		return
	}
	subject := drawElement(n.simulation, entries)
	proposal := subject.GetProposal()
	query := drawElement(n.simulation, []*pb.SearchQuery{
		{ProposalId: subject.ProposalID[:]}, {IdempotencyKey: proposal.GetIdempotencyKey()}, {Client: proposal.GetClient()},
		{Resource: proposal.GetChange().GetResource()}, {Resource: proposal.GetChange().GetResource() + "*", Client: proposal.GetClient()},
	})
	archive.Read(n.process.replica.GetArchive(), func(r *archive.Reader) (archive.SearchResult, error) {
		return r.Search(query, 0, uint64(len(entries)), len(entries))
	}, func(page archive.SearchResult, err error) {
		if err != nil {
			return
		}
		var expected []uint64
		for _, decision := range entries[:page.NextIndex] {
			if search.Matches(query, decision.Entry) {
				expected = append(expected, decision.Index)
			}
		}
		if onChecked(); !slices.Equal(page.Indexes, expected) {
			n.failf("%v found %v for {%v}, expected %v", n, page.Indexes, query, expected)
		}
	})
}

func TestSearchesAreCompleteDuringArchiveFaults(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		checkedCount, isSearching := 0, true
		var startSearch func()
		startSearch = func() {
			if n := drawElement(s, s.listHonestNodes()); n.process != nil && n.process.replica != nil {
				n.startCheckedSearch(func() { checkedCount++ })
			}
			if isSearching {
				s.runAfter(300*time.Millisecond, startSearch)
			}
		}
		s.runAfter(time.Second, startSearch)
		runArchiveFaults(s)
		s.runUntil(3*time.Minute, time.Second, func() error {
			for _, n := range s.listHonestNodes() {
				if n.process == nil || n.getArchiveStatus().GetUnindexedSegments() > 8 || n.getArchiveStatus().GetIndexBytes() == 0 || checkedCount < 100 {
					return fmt.Errorf("the index of %v lags, or only %d searches have succeeded", n, checkedCount)
				}
			}
			return nil
		})
		isSearching = false
	}, max(*seedCount/20, 1))
}
