package archive

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// corruptRows changes each byte of the rows of a validator's object of segment 1, and keeps its trailer.
func (v *virtualCluster) corruptRows(validator int, hasValidChecksum bool) {
	env := v.services[validator].env
	segment := env.GetCatalog()[1]
	key, layout := env.FormatOwnKey(segment), require.Value(env.GetLayout(segment))
	object := require.Value(env.Bucket.Get(key))
	for offset := range layout.GetRowsSize(segment) {
		object[offset] ^= byte(1 + (uint64(validator)*31+offset)%255)
	}
	if hasValidChecksum {
		format.WriteChecksum(object)
	}
	require.NoError(v.cluster.t, env.Bucket.Put(key, object))
}

func (v *virtualCluster) suspendScrubs() {
	for _, service := range v.services {
		service.repairer.Reconciler.Scrub.DueAt = 24 * time.Hour
	}
}

// V6-1. With one full window, the peers have no reason of their own to read the object.
func TestCorruptRowsPreventTheEvictionOfTheLastCopies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fullCount        int
		hasValidChecksum bool
	}{"one full window": {1, false}, "three full windows": {3, false}, "valid checksums": {3, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, refusesWrites := newEvictionCluster(t), true
			fullNodes, originals := v.cluster.nodes[:test.fullCount], v.cluster.readShardObjects()
			for index, n := range v.cluster.nodes[:3] {
				v.corruptRows(index, test.hasValidChecksum)
				v.services[index].env.Bucket = writeRefusingBucket{n.bucket, &refusesWrites}
			}
			for _, n := range fullNodes {
				n.overflowWindow()
			}
			if evictedCount := v.runWithSnapshots(30*time.Second, fullNodes); evictedCount != 0 {
				t.Fatalf("%d validators have evicted a segment with one intact object, expected 0", evictedCount)
			}
			v.checkRedundancy("before the rebuild", -1)
			refusesWrites = false
			if evictedCount := v.runWithSnapshots(2*time.Minute, fullNodes); evictedCount != test.fullCount {
				t.Errorf("%d validators have evicted after the rebuild, expected %d", evictedCount, test.fullCount)
			}
			v.checkRebuilt(originals)
		})
	}
}

// V6-1.
func TestFailedReadMakesEachHolderVerifyItsObject(t *testing.T) {
	t.Parallel()
	v := newEvictionCluster(t)
	for index := range 3 {
		v.corruptRows(index, false)
		v.services[index].env.Bucket = writeRefusingBucket{v.services[index].env.Bucket, new(true)}
	}
	v.advanceFor(30 * time.Second)
	v.checkRedundancy("before the read", 2)
	segment := v.services[3].env.GetCatalog()[1]
	_, err := readInVirtualTime(v, 3, func(r *read.Reader) (*pb.SegmentHeader, error) { return r.LoadHeader(segment) })
	require.ErrorIs(t, err, read.ErrUnavailable)
	v.advanceFor(6 * time.Second)
	v.checkRedundancy("after the read", -1)
}

// V6-1: rows of evidence have no proofs, so the failed read identifies no holder.
func TestFailedReadOfEvidenceLeadsToTheRebuildOfItsObjects(t *testing.T) {
	t.Parallel()
	v := newEvictionCluster(t)
	originals, segment := v.cluster.readShardObjects(), v.services[3].env.GetCatalog()[1]
	header := require.Value(readInVirtualTime(v, 3, func(r *read.Reader) (*pb.SegmentHeader, error) {
		return r.LoadHeader(segment)
	}))
	for _, service := range v.services[:3] {
		key := service.env.FormatOwnKey(segment)
		object := require.Value(service.env.Bucket.Get(key))
		object[header.GetEntryStripes()[0].GetEvidenceOffset()+uint64(service.env.Self)] ^= 1
		require.NoError(t, service.env.Bucket.Put(key, object))
	}
	require.ErrorIs(t, v.checkEvidence(3, segment.GetFirstIndex()), read.ErrUnavailable)
	v.advanceFor(time.Minute)
	v.checkRebuilt(originals)
}

// fullReadCountingBucket counts the reads of whole shards.
type fullReadCountingBucket struct {
	objectstore.Bucket
	readCounts map[string]int
}

func (b fullReadCountingBucket) Get(key string) ([]byte, error) {
	if strings.Contains(key, "-shard-") {
		b.readCounts[key]++
	}
	return b.Bucket.Get(key)
}

func TestFalseReportsOfFailedReadsLowerNoRedundancyAndDelayNoOtherReport(t *testing.T) {
	t.Parallel()
	v := newEvictionCluster(t)
	service, readCounts := v.services[0], map[string]int{}
	catalog := service.env.GetCatalog()
	service.env.Bucket, v.bucketLatency = fullReadCountingBucket{service.env.Bucket, readCounts}, time.Second
	reportSuspect := func(peer int, number uint64) {
		service.HandleMessage(peer, &pb.ArchiveMessage{Body: &pb.ArchiveMessage_SuspectSegment{SuspectSegment: number}})
	}
	reportSuspect(2, catalog.GetLast().GetNumber())
	for range 3 {
		for number := range uint64(5000) {
			reportSuspect(1, 2*number)
			reportSuspect(1, 0)
		}
		v.advanceFor(time.Second)
		v.checkRedundancy("during the reports", 2)
	}
	if readCounts[service.env.FormatOwnKey(catalog.GetLast())] == 0 || len(readCounts) > 3 {
		t.Errorf("the reads are %v, expected one at a time, including that of the last segment", readCounts)
	}
}

// With the default hot window, a repeated check would otherwise read gigabytes every 5 s.
func TestRepeatedConfirmationsReadALargeWindowInFullOnce(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.suspendScrubs()
	service, readCounts := v.services[1], map[string]int{}
	service.env.Bucket = fullReadCountingBucket{service.env.Bucket, readCounts}
	requestConfirmation := func() (isConfirmed bool) {
		request := &pb.SegmentReadRequest{Number: 1, ConfirmsObject: true}
		service.server.ServeRead(
			0,
			request,
			func(response *pb.SegmentReadResponse) { isConfirmed = response.GetIsConfirmed() },
		)
		v.advanceFor(5 * time.Second)
		return isConfirmed
	}
	for range 3 {
		if !requestConfirmation() {
			t.Fatal("is_confirmed is false for an intact object")
		}
	}
	if counts := slices.Collect(maps.Values(readCounts)); !slices.Equal(counts, []int{1}) {
		t.Errorf("the full reads are %v, expected one", readCounts)
	}
	v.advanceFor(18 * time.Minute)
	if v.corruptRows(1, false); requestConfirmation() {
		t.Error("is_confirmed is true for an object that was corrupted after the match had expired")
	}
}

// corruptingBucket changes the first byte of each shard that it stores.
type corruptingBucket struct{ objectstore.Bucket }

func (b corruptingBucket) Put(key string, data []byte) error {
	if strings.Contains(key, "-shard-") {
		data = slices.Concat([]byte{^data[0]}, data[1:])
	}
	return b.Bucket.Put(key, data)
}

// V6-1: no eviction follows the rebuild of old history, but a handover relies on it.
func TestRebuiltObjectCountsOnlyAfterAFullRead(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.eraseHistory(0)
	v.suspendScrubs()
	v.services[0].env.Bucket = corruptingBucket{v.services[0].env.Bucket}
	if v.advanceFor(time.Minute); v.services[0].IsComplete() {
		t.Errorf(
			"the status is {%v} although each rebuilt object is corrupt, expected missing segments",
			v.services[0].GetStatus(),
		)
	}
	v.checkRedundancy("after the corrupt uploads", 1)
}
