package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// buildBusySnapshot returns a snapshot with every kind of part and a pending proposal.
func buildBusySnapshot(h *harness) *Snapshot {
	h.queueVote(h.online, h.startVoting("refused", "network"), newRejection("/hold"))
	h.queueVote(newSpan(0, 1), h.startVoting("pending", "network"), newEndorsement("/approved"))
	return h.executeBlock(20).Snapshot
}

func TestSnapshotsFollowIntervalAndShareBuckets(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 6 }))
	first := buildBusySnapshot(h)
	result := h.runFor(5 * maxClockStepMs)
	requireEqual(t, "snapshot between intervals", result.Snapshot, nil)
	requireEqual(t, "snapshot_height", result.Checkpoint.GetSnapshotHeight(), 6)
	requireEqual(t, "snapshot_digest", signing.Digest(result.Checkpoint.GetSnapshotDigest()), first.Digest)

	second := h.executeBlock(20).Snapshot
	digests, err := ListSnapshotParts(second.Digest, second.Parts[0])
	require.ErrorIs(t, err, nil)
	requireEqual(t, "part count", len(digests), 5)
	for index, part := range second.Parts[1:] {
		requireEqual(t, "part digest", HashSnapshotPart(part), digests[index])
		requireEqual(t, "sharing of a bucket", &part[0] == &first.Parts[index+1][0], index > 1)
	}
	if _, err := ListSnapshotParts(first.Digest, second.Parts[0]); err == nil {
		t.Error("ListSnapshotParts accepted the index of another snapshot")
	}
}

func TestLargeStateIsSplitIntoParts(t *testing.T) {
	h := startHarness(t, newFixture(32, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 4 })))
	for block := range 2 {
		for index := range 160 {
			proposal := newProposal(fmt.Sprint(block, index), "network")
			proposal.Change.Content = `{"text":"` + strings.Repeat("x", 16_000) + `"}`
			h.queueAttempt(index%32, h.newAttempt(proposal, 60_000))
		}
		h.executeBlock(20)
	}
	result := h.executeBlock(20)
	requireEqual(t, "size of the first state part", len(result.Snapshot.Parts[1]), MaxSnapshotPartBytes)
	requireEqual(t, "restored pending count", h.restored.CountPending(), 320)
}

func TestRestoreRefusesDamagedSnapshots(t *testing.T) {
	h := newHarness(t)
	parts := buildBusySnapshot(h).Parts
	damaged := map[string][][]byte{"no parts": nil, "missing part": parts[:len(parts)-1], "extra part": append(slices.Clone(parts), nil)}
	for index, part := range parts {
		copied := slices.Clone(parts)
		copied[index] = slices.Clone(part)
		copied[index][len(part)-1]++
		damaged[fmt.Sprint("altered part ", index)] = copied
	}
	for name, parts := range damaged {
		if _, _, err := Restore(h.Log, parts); err == nil {
			t.Errorf("%s: Restore succeeded", name)
		}
	}
	if _, _, err := Restore(newFixture(4).Log, parts); err == nil || !strings.Contains(err.Error(), "belongs to log") {
		t.Errorf("error for another log is %v, expected one that names the log", err)
	}
}

// FuzzRestore gives Restore arbitrary parts under a matching index.
func FuzzRestore(f *testing.F) {
	h := startHarness(f, newFixture(4))
	seed := buildBusySnapshot(h).Parts
	f.Add(slices.Concat(seed[1], seed[2]), seed[3], seed[4], seed[5])
	_, payload := h.buildBlock(500)
	f.Fuzz(func(t *testing.T, state, keys, cooldown, positions []byte) {
		parts := [][]byte{nil, state, keys, cooldown, positions}
		index := &pb.SnapshotIndex{Version: signing.FormatVersion, LogId: h.Log.ID[:], StatePartCount: 1}
		for _, part := range parts[1:] {
			digest := HashSnapshotPart(part)
			index.PartDigests = append(index.PartDigests, digest[:])
		}
		parts[0] = signing.Marshal(index)
		restored, snapshot, err := Restore(h.Log, parts)
		if err != nil {
			return
		}
		result := restored.Execute(&pb.BlockHeader{Height: snapshot.Height + 1}, DecodeBatch(payload))
		requireEqual(t, "height", result.Checkpoint.GetHeight(), snapshot.Height+1)
	})
}

func TestPrepareEncodesThePendingProposals(t *testing.T) {
	h := newHarness(t)
	h.startVoting("pending", "a")
	h.queueVote(everyone, h.startVoting("committed", "b"), newEndorsement(""))
	header, payload := h.buildBlock(20)
	batch := DecodeBatch(payload)
	batch.VerifySignatures(h.Log)
	h.ledger.Prepare(header.GetHeight(), batch)
	prepared := h.ledger.draft.stateParts[0].data
	snapshot := h.ledger.Execute(header, batch).Snapshot
	requireEqual(t, "first state part", &snapshot.Parts[1][0], &prepared[0])

	restored, _, err := Restore(h.Log, snapshot.Parts)
	require.NoError(t, err)
	requireEqual(t, "restored log size", restored.GetCheckpoint().GetLogSize(), 1)
	requireEqual(t, "digest of the restored state", restored.buildSnapshot().Digest, h.ledger.buildSnapshot().Digest)
}

func TestEachChunkOfProposalsIsAPart(t *testing.T) {
	const proposalCount = proposalsPerSnapshotChunk + 1
	h := startHarness(t, newFixture(32))
	for index := range proposalCount {
		h.queueAttempt(index%32, h.newAttempt(newProposal(fmt.Sprint(index), fmt.Sprint("network/", index)), 60_000))
	}
	index, _, err := decodeSnapshotIndex(h.executeBlock(20).Snapshot.Parts[0])
	require.NoError(t, err)
	requireEqual(t, "state part count", index.GetStatePartCount(), 2)
	h.executeBlock(20)
	requireEqual(t, "restored pending count", h.restored.CountPending(), proposalCount)
}

func TestSnapshotBoundsTheReplayByEntriesAndTime(t *testing.T) {
	h := startHarness(t, newFixture(4, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 1_000 })))
	commitProposals := func(count int) {
		for indexes := range slices.Chunk(make([]struct{}, count), 256) {
			var ids []signing.Digest
			for index := range indexes {
				name := fmt.Sprint(h.height, "-", index)
				ids = append(ids, h.queueAttempt(index%4, h.newAttempt(newProposal(name, name), 60_000)))
			}
			h.executeBlock(0)
			for _, id := range ids {
				h.queueStatement(h.online, id, ballot.Statement{Stored: true, Checked: true, Vote: newEndorsement("")})
			}
			requireEqual(t, "entry count", len(h.executeBlock(0).Entries), len(ids))
		}
	}
	commitProposals(minReplayEntries)
	requireEqual(t, "snapshot_height within maxReplayMs", h.runFor(maxReplayMs-h.ledger.steadyMs).Checkpoint.GetSnapshotHeight(), 0)
	first := h.executeBlock(0).Checkpoint
	requireEqual(t, "snapshot_height after maxReplayMs", first.GetSnapshotHeight(), first.GetHeight())

	h.runFor(maxReplayMs)
	commitProposals(minReplayEntries - 1)
	commitProposals(1)
	requireEqual(t, "snapshot_height within minReplayEntries", h.ledger.GetCheckpoint().GetSnapshotHeight(), first.GetHeight())
	second := h.executeBlock(0).Checkpoint
	requireEqual(t, "snapshot_height after minReplayEntries", second.GetSnapshotHeight(), second.GetHeight())
}
