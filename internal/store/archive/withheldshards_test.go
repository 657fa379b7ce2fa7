package archive

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestShardsOmitAVoteThatIsOrderedLongAfterARedactedDecision(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, lateVoteBlocks+40))
	_, entries := v.cluster.getModel()
	number, redacted, other := v.services[0].env.getCatalog().getSealedCount()-1, []byte("redacted"), []byte("other")
	packed := packRationales([][]byte{redacted, other}, entries[0].GetDecision().GetFirstHeight(), entries[0].GetHeight()+1)
	require.Value(v.services[0].env.putRationales(number, 0, packed))
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	require.Value(v.services[0].FindRationale([]uint64{number}, sha256.Sum256(other)))
	if _, err := v.services[0].FindRationale([]uint64{number}, sha256.Sum256(redacted)); err == nil {
		t.Error("the peers hold shards of the rationale of the redacted entry")
	}
}

func TestNoPeerServesShardsOfALateVoteOnARedactedEntry(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, lateVoteBlocks+40))
	_, entries := v.cluster.getModel()
	number, texts := v.services[0].env.getCatalog().getSealedCount()-1, [][]byte{[]byte("redacted")}
	require.Value(v.services[0].env.putRationales(number, 0, packRationales(texts, entries[0].GetDecision().GetFirstHeight())))
	v.advanceFor(time.Minute)
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	var err error
	if _, findErr := v.services[0].FindRationale([]uint64{number}, sha256.Sum256(texts[0])); findErr == nil {
		err = errors.New("the holders have served shards of the rationale")
	}
	require.NoError(t, err)
}

func TestShardsWithALateVoteOnARedactedEntryAreReplaced(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, lateVoteBlocks+40))
	_, entries := v.cluster.getModel()
	number, redacted, other := v.services[0].env.getCatalog().getSealedCount()-1, []byte("redacted"), []byte("other")
	require.Value(v.services[0].env.putRationales(number, 0, packRationales([][]byte{redacted, other}, entries[0].GetDecision().GetFirstHeight(), entries[0].GetHeight()+1)))
	v.advanceFor(time.Minute)
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	require.Value(v.services[0].FindRationale([]uint64{number}, sha256.Sum256(other)))
	if _, err := v.services[0].FindRationale([]uint64{number}, sha256.Sum256(redacted)); err == nil {
		t.Error("the peers serve shards of the rationale of the redacted entry")
	}
}

func TestShardsOmitALateVoteInAPartOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	const lateVoteHeight = lateVoteBlocks + 20
	c := newCluster(t, clusterOptions{
		workloadShape: workloadShape{validatorCount: 4, attemptsPerBlock: 5, evidenceBytes: 300, hasRationales: true, lateVoteHeight: lateVoteHeight},
		runningCount:  4, segmentBytes: 24 << 10, snapshotInterval: 1,
	})
	c.appendBlocks(lateVoteHeight+20, 10)
	v := newVirtualCluster(c)
	_, entries := c.getModel()
	number := require.Value(readInVirtualTime(v, 1, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByHeight(lateVoteHeight) })).GetNumber()
	redacted, other := []byte(lateRationale), []byte("other")
	require.Value(v.services[1].env.putRationalePart(number, 0, "", packRationales([][]byte{redacted, other})))
	v.advanceFor(time.Minute)
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.eraseHistory(1)
	v.advanceFor(time.Minute)
	require.Value(v.services[1].FindRationale([]uint64{number}, sha256.Sum256(other)))
	if _, err := v.services[1].FindRationale([]uint64{number}, sha256.Sum256(redacted)); err == nil {
		t.Error("the peers serve shards of the rationale of the redacted entry")
	}
}

func TestRedactionAfterTheLossOfAnAuthorSparesLaterSegments(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	_, entries := v.cluster.getModel()
	v.eraseHistory(0)
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	require.Value(v.services[0].FindRationale([]uint64{1}, sha256.Sum256(makeRationale(v.services[0].env.getCatalog()[1].GetEndIndex()-1))))
}

func TestRedactionSparesAnEqualTextOnAnotherEntry(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	_, entries := v.cluster.getModel()
	text := makeRationale(0)
	require.Value(v.services[1].env.putRationales(0, 0, packRationales([][]byte{text, text}, entries[0].GetDecision().GetFirstHeight(), entries[0].GetHeight()+1)))
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.eraseHistory(1)
	if v.advanceFor(time.Minute); !v.hasRationale(1, text) {
		t.Error("the rationale of the other entry is not restored")
	}
}

func TestRedactionRepeatsOnlyItsOwnSegments(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	_, entries := v.cluster.getModel()
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	v.silentPeers.Add(0)
	v.redactEntries(entries[0], entries[len(entries)-1])
	v.advanceFor(5 * time.Second)
	if numbers := v.services[1].collector.cursors[0].repeatedNumbers; len(numbers) == 0 || slices.Contains(numbers, 0) {
		t.Errorf("the repeated segments are %v, expected only those of the last entry", numbers)
	}
}

func TestNewSegmentIsCollectedBeforeRepeatedOnes(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	collector, sealedCount := v.services[1].collector, v.services[1].env.getCatalog().getSealedCount()
	cursor := collector.cursors[0]
	cursor.nextNumber, collector.env.RepairRate = sealedCount-1, 1 // That rate permits one part.
	for number := range cursor.nextNumber {
		collector.repeatSegment(number)
	}
	if v.advanceFor(10 * time.Second); cursor.nextNumber != sealedCount {
		t.Errorf("the next segment is %d, expected %d", cursor.nextNumber, sealedCount)
	}
}

func TestBacklogOfNewSegmentsStarvesNoEarlierSegment(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	collector := v.services[1].collector
	cursor := collector.cursors[0]
	cursor.nextNumber, cursor.repeatedNumbers, cursor.revised, cursor.outdated = 3, []uint64{0}, numberRange{1, 2}, numberRange{2, 3}
	cursor.isCaughtUp, cursor.isReset = false, true // A seal precedes each selection.
	cursor.selectSegment()
	for range 6 {
		collector.finishPart(cursor)
	}
	if cursor.nextNumber != 6 || len(cursor.repeatedNumbers) > 0 || !cursor.revised.isEmpty() || !cursor.outdated.isEmpty() {
		t.Errorf("after 6 segments the cursor is %+v, expected 3 new segments and all earlier ones", *cursor)
	}
}
