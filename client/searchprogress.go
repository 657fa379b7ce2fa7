package client

import (
	"cmp"
	"math"
	"slices"
)

// maxProgressRatio bounds how many times a liar can slow a search before further validators are asked.
const maxProgressRatio = 4

// getCoveredIndex returns the index below which the page claims to have every result.
func (p searchPage) getCoveredIndex() uint64 {
	if p.nextIndex >= p.endIndex {
		return math.MaxUint64
	}
	return p.nextIndex
}

func compareCoverage(a, b searchPage) int {
	return cmp.Compare(a.getCoveredIndex(), b.getCoveredIndex())
}

// hasLaggingPage reports whether one of the pages from firstIndex covers far less than another.
func hasLaggingPage(pages []searchPage, firstIndex uint64) bool {
	least, most := slices.MinFunc(pages, compareCoverage).getCoveredIndex(), slices.MaxFunc(pages, compareCoverage).getCoveredIndex()
	return least < most && (most == math.MaxUint64 || least-firstIndex < (most-firstIndex)/maxProgressRatio)
}

// selectLeadingPages returns the quorum pages that cover the most. One of them is honest, so their union omits nothing.
// It prefers validators that have deleted no entry, if there are enough.
func selectLeadingPages(pages []searchPage, quorum int) []searchPage {
	if complete := slices.DeleteFunc(slices.Clone(pages), func(page searchPage) bool { return page.firstRetainedIndex > 0 }); len(complete) >= quorum {
		pages = complete
	}
	slices.SortFunc(pages, compareCoverage)
	return pages[max(len(pages)-quorum, 0):]
}
