package escalations

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// memoryLog is also the reference model of the index.
type memoryLog struct {
	entries    []*pb.Entry
	isResolved map[uint64]bool
	timeMs     int64
	readCount  int
}

func (l *memoryLog) getBounds() LogBounds {
	return LogBounds{LogSize: uint64(len(l.entries)), LedgerTimeMs: l.timeMs}
}

func (l *memoryLog) GetLogBounds() (LogBounds, error) { return l.getBounds(), nil }

func (l *memoryLog) ReadEntries(_ context.Context, firstIndex, maxCount uint64) (page [][]byte, err error) {
	for _, entry := range l.entries[firstIndex : firstIndex+min(maxCount, 100)] {
		page = append(page, signing.Marshal(entry))
	}
	l.readCount += len(page)
	return page, nil
}

func (l *memoryLog) appendEntry(entry *pb.Entry) *pb.Entry {
	entry.Index, entry.LedgerTimeMs = uint64(len(l.entries)), l.timeMs
	l.entries = append(l.entries, entry)
	return entry
}

func (l *memoryLog) appendDecision(outcome pb.Outcome, client string) *pb.Entry {
	return l.appendEntry(&pb.Entry{Decision: &pb.Decision{Outcome: outcome, SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{Client: client}}}})
}

func (l *memoryLog) appendResolution(index uint64) *pb.Entry {
	l.isResolved[index] = true
	return l.appendEntry(&pb.Entry{Governance: &pb.Governance{Action: &pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{EscalationIndex: index}}}}})
}

func (l *memoryLog) listOpen() (open []search.Escalation) {
	for _, entry := range l.entries {
		if entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_ESCALATED && !l.isResolved[entry.GetIndex()] && l.timeMs-entry.GetLedgerTimeMs() < governance.ResolutionWindowMs {
			open = append(open, search.DescribeEscalation(entry))
		}
	}
	return open
}

func newTestIndex() (*Index, *memoryLog) {
	config := Config{Directory: storage.NewObjectDirectory(vfs.NewMem(), "data"), Logger: slog.New(slog.DiscardHandler)}
	return Open(config), &memoryLog{isResolved: map[uint64]bool{}}
}

func scanAllGaps(t *testing.T, index *Index, log *memoryLog) {
	for index.scanNextRange(t.Context(), log, log.getBounds()) {
	}
}

// requireExactList compares the list with the model from its first index on, and returns that index.
func requireExactList(t *testing.T, index *Index, log *memoryLog) uint64 {
	t.Helper()
	response := index.ListEscalations(log.getBounds(), 0)
	isUncovered := func(escalation search.Escalation) bool { return escalation.Index < response.GetFirstIndex() }
	actual, expected := search.UngroupEscalations(response.GetGroups()), slices.DeleteFunc(log.listOpen(), isUncovered)
	if !slices.Equal(actual, expected) {
		t.Fatalf("%d escalations are listed from index %d, expected %d others", len(actual), response.GetFirstIndex(), len(expected))
	}
	return response.GetFirstIndex()
}

func TestIndexMatchesTheLogDespiteSkipsRestartsAndTimeCorrections(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		index, log := newTestIndex()
		for range 300 {
			log.timeMs += random.Int64N(governance.ResolutionWindowMs / 50)
			var entry *pb.Entry
			if open := log.listOpen(); len(open) > 0 && random.IntN(4) == 0 {
				entry = log.appendResolution(open[random.IntN(len(open))].Index)
			} else {
				entry = log.appendDecision(pb.Outcome(2+random.IntN(2)), fmt.Sprint("client-", random.IntN(3)))
			}
			switch random.IntN(12) {
			case 0:
				index.saveFile()
			case 1:
				index = Open(index.config)
			case 2, 3:
				index.scanNextRange(t.Context(), log, log.getBounds())
			case 4: // Ledger time may run ahead until the next step.
				index.pruneExpired(LogBounds{LedgerTimeMs: log.timeMs + random.Int64N(2)*governance.ResolutionWindowMs/2})
			default:
				index.AppendEntry(entry)
			}
			requireExactList(t, index, log)
		}
		if scanAllGaps(t, index, log); requireExactList(t, index, log) != 0 {
			t.Fatalf("seed %d: the index is incomplete after the scan", seed)
		}
	}
}

func TestOnlyADamagedFileCausesAFullScan(t *testing.T) {
	index, log := newTestIndex()
	for range 10 {
		index.AppendEntry(log.appendDecision(pb.Outcome_OUTCOME_ESCALATED, "client"))
	}
	index.saveFile()
	content := require.Value(index.config.Directory.Get(fileKey))
	for _, expectedReadCount := range []int{0, 10} {
		index = Open(index.config)
		if scanAllGaps(t, index, log); requireExactList(t, index, log) != 0 || log.readCount != expectedReadCount {
			t.Errorf("the scanner read %d entries, expected %d and a complete index", log.readCount, expectedReadCount)
		}
		content[len(content)-1]++
		require.NoError(t, index.config.Directory.Put(fileKey, content))
	}
}

func TestEvictedEscalationsAreReportedAndIndexedAgain(t *testing.T) {
	index, log := newTestIndex()
	for range maxOpenCount + 1 {
		index.AppendEntry(log.appendDecision(pb.Outcome_OUTCOME_ESCALATED, "client"))
	}
	if scanAllGaps(t, index, log); requireExactList(t, index, log) == 0 || len(index.open) > maxOpenCount || log.readCount != 0 {
		t.Fatalf("the index holds %d escalations after reading %d entries, expected an eviction and no scan", len(index.open), log.readCount)
	}
	for offset := range uint64(maxOpenCount * 3 / 4) {
		index.AppendEntry(log.appendResolution(maxOpenCount - offset))
	}
	if scanAllGaps(t, index, log); requireExactList(t, index, log) != 0 {
		t.Error("the index is incomplete although it has capacity")
	}
}

func TestListIsBoundedByGroupCount(t *testing.T) {
	index, log := newTestIndex()
	for number := range maxListedGroups + 5 {
		log.timeMs++
		index.AppendEntry(log.appendDecision(pb.Outcome_OUTCOME_ESCALATED, fmt.Sprint("client-", number)))
	}
	status := index.GetStatus(log.getBounds())
	if firstIndex := requireExactList(t, index, log); firstIndex != 5 || status.GetOpenCount() != maxListedGroups+5 || status.GetOldestTimeMs() != 1 {
		t.Errorf("first_index is %d and the status %v, expected 5 and all escalations since time 1", firstIndex, status)
	}
}

func TestScopedListSurvivesARestartAndReportsEntriesWithoutAResource(t *testing.T) {
	index, log := newTestIndex()
	for _, resource := range []string{"", "own", "foreign"} {
		entry := log.appendDecision(pb.Outcome_OUTCOME_ESCALATED, "client")
		entry.Decision.SignedProposal.Proposal.Change = &pb.Change{Resource: resource}
		index.AppendEntry(entry)
	}
	index.saveFile()
	response := Open(index.config).ListInScope(log.getBounds(), 0, func(resource string) bool { return resource == "own" })
	if listed := search.UngroupEscalations(response.GetGroups()); len(listed) != 1 || listed[0].Index != 1 || response.GetFirstIndex() != 1 {
		t.Errorf("the response is %v, expected only entry 1 and first_index 1", response)
	}
}

func TestPagesListEveryGroup(t *testing.T) {
	index, log := newTestIndex()
	for number := range 2*maxListedGroups + 1 {
		index.AppendEntry(log.appendDecision(pb.Outcome_OUTCOME_ESCALATED, fmt.Sprint("client-", number)))
	}
	response := index.ListEscalations(log.getBounds(), 0)
	groups := response.GetGroups()
	for response.GetHasEarlierPage() {
		response = index.ListEscalations(log.getBounds(), response.GetFirstIndex())
		groups = append(groups, response.GetGroups()...)
	}
	if len(groups) != len(log.entries) || !slices.Equal(search.UngroupEscalations(groups), log.listOpen()) || response.GetFirstIndex() != 0 {
		t.Errorf("the pages have %d groups from index %d, expected %d from index 0", len(groups), response.GetFirstIndex(), len(log.entries))
	}
}
