package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// rewindDraft makes a draft that starts before the next block encode all proposals after that block. The harness
// compares the digest with that of a ledger which has encoded them before, so each test finds a missing
// preserveProposal.
func (l *Ledger) rewindDraft() {
	if l.draft != nil || l.legacy != nil {
		return
	}
	if l.FinishBlock(); l.draft != nil && l.isSnapshotDue() {
		d := l.draft
		d.prefix, _ = l.encodeStateAndBuckets()
		d.stateParts, d.next, d.remainingCount = nil, l.proposalOrder.first, len(l.proposals)
	}
}

func TestSnapshotOfABacklogIsEncodedOverSeveralBlocks(t *testing.T) {
	t.Parallel()
	const interval = 40
	fixture, blocks := buildSteadyLoad(2*interval+10, steadyLoad{attemptsPerBlock: 150, latency: judgeLatency{3, 30, 1}})
	fixture.Log.Parameters.SnapshotIntervalBlocks = interval
	prepared, restored := New(fixture.Log), New(fixture.Log)
	snapshotCount := 0
	for _, block := range blocks {
		batch, partCount := DecodeBatch(block.payload), 0
		batch.VerifySignatures(fixture.Log)
		if prepared.draft != nil {
			partCount = len(prepared.draft.stateParts)
		}
		if prepared.Prepare(block.header.GetHeight(), batch); prepared.draft != nil {
			if count := len(prepared.draft.stateParts) - partCount; count > 1 {
				t.Fatalf("%d chunks precede block %d, expected at most 1", count, block.header.GetHeight())
			}
		}
		result := prepared.Execute(block.header, batch)
		if actual := restored.Execute(block.header, batch).Checkpoint; !proto.Equal(actual, result.Checkpoint) {
			t.Fatalf("the checkpoint is {%v} after a restore, expected {%v}", actual, result.Checkpoint)
		}
		if restored.FinishBlock(); result.Snapshot == nil {
			continue
		}
		snapshotCount++
		state, _, err := decodeSnapshot(fixture.Log, result.Snapshot.Parts, true)
		require.NoError(t, err)
		requireEqual(t, "earlier blocks", len(state.GetEarlierBlocks()) >= 3, true)
		requireEqual(t, "has decisions since its state", state.GetLogSize() < result.Snapshot.LogSize, true)
		restored, err = result.Snapshot.RestoreLedger(fixture.Log)
		require.NoError(t, err)
		requireEqual(t, "digest of the restored state", restored.buildSnapshot().Digest, prepared.buildSnapshot().Digest)
		linkedCount := 0
		for p := range prepared.proposalOrder.listValues() {
			linkedCount++
			requireEqual(t, "preserved bytes after the snapshot", len(p.preserved), 0)
		}
		requireEqual(t, "linked proposals", linkedCount, len(prepared.proposals))
	}
	requireEqual(t, "snapshots", snapshotCount >= 2, true)
}
