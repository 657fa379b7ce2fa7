package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// makeOversizedTexts returns 9 MiB of incompressible texts.
func makeOversizedTexts() [][]byte {
	content := make([]byte, maxPackedPartBytes+1<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	return slices.Collect(slices.Chunk(content, 64<<10))
}

func TestRationalesBeyondThePartLimitSurviveTheLossOfTheirAuthor(t *testing.T) {
	t.Parallel()
	v, texts := newDispersedCluster(t, 4), makeOversizedTexts()
	archiver := v.services[0].rationales
	segment := archiver.env.getCatalog()[0]
	archiver.savedHeight, archiver.scan = 1, rationaleScan{
		nextHeight: segment.GetEndHeight(), segment: segment, texts: slices.Clone(texts), attemptHeights: make([]uint64, len(texts)), textBytes: len(texts) * len(texts[0]),
	}
	v.advanceFor(5 * time.Second)
	for _, service := range v.services {
		service.collector.repeatSegment(0)
	}
	v.advanceFor(30 * time.Second)
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	for _, index := range []int{0, len(texts) - 1} {
		if !v.hasRationale(0, texts[index]) {
			t.Errorf("text %d of %d is not restored", index, len(texts))
		}
	}
}

func TestOversizedPartIsHandedOver(t *testing.T) {
	t.Parallel()
	texts := makeOversizedTexts()
	var received [][]byte
	for textOffset, hasNext := uint64(0), true; hasNext; hasNext = textOffset > 0 {
		response, part := &pb.SegmentReadResponse{}, &pb.RationaleList{}
		fillArchivedPart(packRationales(texts), &pb.RationaleList{Texts: texts}, textOffset, func(uint64) bool { return false }, response)
		if require.NoError(t, unpackMessage(response.GetData(), part)); len(response.GetData()) > maxPackedPartBytes || len(part.GetTexts()) == 0 {
			t.Fatalf("the response has %d texts in %d bytes, expected some in at most %d", len(part.GetTexts()), len(response.GetData()), maxPackedPartBytes)
		}
		received, textOffset = append(received, part.GetTexts()...), response.GetNextTextOffset()
	}
	if !slices.EqualFunc(received, texts, bytes.Equal) {
		t.Errorf("the responses have %d texts, expected the %d stored ones", len(received), len(texts))
	}
}

func TestHoldersReplaceTheShardsOfAWhollyRedactedPart(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	_, entries := v.cluster.getModel()
	author, holder, redactedHeight := v.services[1].env, v.services[2].env, entries[0].GetDecision().GetFirstHeight()
	attemptHeights := []uint64{redactedHeight, entries[0].GetHeight() + 1, redactedHeight}
	for partNumber, height := range attemptHeights {
		require.Value(author.putRationales(0, 0, packRationales([][]byte{{byte(partNumber)}}, height)))
	}
	countOriginalShards := func() (shardCount int) {
		for pageNumber := range attemptHeights {
			shards, _, err := holder.readPage(0, uint64(pageNumber))
			require.NoError(t, err)
			for _, shard := range shards {
				if shard.GetCustodian() == author.Log.Validators[1].GetName() && shard.GetRedactionsEndIndex() == 0 {
					shardCount++
				}
			}
		}
		return shardCount
	}
	v.advanceFor(30 * time.Second)
	countBefore := countOriginalShards()
	v.redactEntries(entries[0])
	v.advanceFor(time.Minute)
	if countAfter := countOriginalShards(); countBefore != len(attemptHeights) || countAfter != 0 {
		t.Errorf("the holder has %d original shards before the redaction and %d after it, expected %d and 0", countBefore, countAfter, len(attemptHeights))
	}
}

func TestUploadThatEndsAfterRetentionLeavesNoObject(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service, n := v.services[0], v.cluster.nodes[0]
	catalog := service.env.getCatalog()
	service.SetCatalog(catalog[1:])
	n.eraseBucket()
	require.Value(service.env.putRationales(0, 0, packRationales(nil)))
	require.NoError(t, service.supplements.replaceSupplement(catalog[0], []byte("supplement")))
	require.NoError(t, service.env.putObject(catalog[0], []byte("object"), nil, nil))
	for key := range n.readBucket("") {
		t.Errorf("the object %s of a deleted segment remains", key)
	}
}

func TestOversizedPartOfAnEarlierReleaseSurvivesTheLossOfItsAuthor(t *testing.T) {
	t.Parallel()
	v, texts := newVirtualCluster(newSealedCluster(t, 4, 20)), makeOversizedTexts()
	require.Value(v.services[1].env.putRationalePart(0, 0, "", packRationales(texts)))
	v.advanceFor(30 * time.Second)
	v.eraseHistory(1)
	v.advanceFor(time.Minute)
	for _, index := range []int{0, len(texts) - 1} {
		if !v.hasRationale(1, texts[index]) {
			t.Errorf("text %d of %d is not restored", index, len(texts))
		}
	}
}
