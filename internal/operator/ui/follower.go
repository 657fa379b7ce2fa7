package ui

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/verify"
)

// rowsPerPage bounds each list.
const rowsPerPage = 100

// follower keeps the latest page of the log.
type follower struct {
	mutex sync.Mutex
	// endIndex is the next entry to read.
	endIndex uint64
	recent   []*verify.Decision
	// marks holds those of all entries that were read.
	marks map[mark]bool
}

// followLog starts at firstIndex or, if that is nil, one page before the end of the log.
func (f *follower) followLog(ctx context.Context, cluster *client.Client, firstIndex *uint64, getFirstRetainedIndex func() uint64) error {
	if firstIndex == nil {
		logSize, err := cluster.GetLogSize(ctx)
		if err != nil {
			return fmt.Errorf("read the size of the log: %w", err)
		}
		firstIndex = new(min(max(getPageStart(logSize), getFirstRetainedIndex()), logSize))
	}
	f.mutex.Lock()
	f.endIndex = *firstIndex
	f.mutex.Unlock()
	for decision, err := range cluster.FollowLog(ctx, *firstIndex) {
		if err != nil {
			return fmt.Errorf("read the log from index %d: %w", f.endIndex, err)
		}
		f.addEntry(decision)
	}
	return ctx.Err()
}

func getPageStart(endIndex uint64) uint64 { return endIndex - min(endIndex, rowsPerPage) }

func (f *follower) addEntry(decision *verify.Decision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endIndex = decision.Index + 1
	f.recent = append(f.recent[max(len(f.recent)+1-rowsPerPage, 0):], decision)
	for _, added := range listMarks(decision) {
		f.marks[added] = true
	}
}

func (f *follower) hasMark(m mark) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.marks[m]
}

func (f *follower) listRecent() (firstIndex, endIndex uint64, _ []*verify.Decision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.endIndex - uint64(len(f.recent)), f.endIndex, slices.Clone(f.recent)
}
