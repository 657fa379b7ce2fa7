package ui

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	maxRecentEntries = 100
	maxEscalations   = 2000
)

// follower reads the log without gaps, so no validator can hide an escalation from it. Its memory is bounded.
type follower struct {
	mutex sync.Mutex
	// The collector has every escalation from firstIndex to before endIndex.
	firstIndex, endIndex uint64
	collector            audit.EscalationCollector
	recent               []*verify.Decision
}

func newFollower(firstIndex uint64) *follower {
	return &follower{firstIndex: firstIndex, endIndex: firstIndex, collector: audit.EscalationCollector{Filter: audit.EscalationFilter{State: audit.StateAll}}}
}

func (f *follower) followLog(ctx context.Context, cluster *client.Client) error {
	for decision, err := range cluster.FollowLog(ctx, f.endIndex) {
		if err != nil {
			return fmt.Errorf("read the log from index %d: %w", f.endIndex, err)
		}
		f.addEntry(decision)
	}
	return ctx.Err()
}

func (f *follower) addEntry(decision *verify.Decision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endIndex = decision.Index + 1
	f.recent = append(f.recent[max(len(f.recent)+1-maxRecentEntries, 0):], decision)
	f.collector.AddEntry(decision)
	if firstIndex, hasDropped := f.collector.DropOldest(maxEscalations); hasDropped {
		f.firstIndex = firstIndex
	}
}

// page holds rows, newest first, of the entries from FirstIndex to before EndIndex.
type page[T any] struct {
	FirstIndex uint64 `json:"first_index"`
	EndIndex   uint64 `json:"end_index"`
	Rows       []T    `json:"rows"`
	// Gap tells why the log may have entries from EndIndex on.
	Gap string `json:"gap,omitempty"`
	// HarmfulIndexes lists the recent entries that operators have labelled harmful.
	HarmfulIndexes []uint64 `json:"harmful_indexes,omitempty"`
}

func (f *follower) listRecent() page[audit.Summary] {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rows := []audit.Summary{}
	var harmfulIndexes []uint64
	for _, decision := range slices.Backward(f.recent) {
		rows = append(rows, audit.SummarizeDecision(decision))
		if label := decision.GetAction().GetLabel(); label.GetHarmful() {
			harmfulIndexes = append(harmfulIndexes, label.GetEntryIndex())
		}
	}
	return page[audit.Summary]{FirstIndex: f.endIndex - uint64(len(rows)), EndIndex: f.endIndex, Rows: rows, HarmfulIndexes: harmfulIndexes}
}

func (f *follower) listEscalations() page[audit.Escalation] {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rows := append([]audit.Escalation{}, f.collector.ListEscalations()...)
	slices.Reverse(rows)
	return page[audit.Escalation]{FirstIndex: f.firstIndex, EndIndex: f.endIndex, Rows: rows}
}
