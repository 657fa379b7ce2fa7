package archive

import (
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var historySegmentCount = flag.Uint64("archive.segments", 6600, "the larger size of TestThreeYearHistory")

// syntheticCluster serves a syntheticHistory in virtual time. Only validator 0 maintains its object store.
type syntheticCluster struct {
	*virtualCluster
	t       *testing.T
	history *syntheticHistory
	buckets []*syntheticBucket
	// errorLog and peakBytes belong to validator 0.
	errorLog  strings.Builder
	peakBytes int
}

// newEpochFixture replaces the last validator in each of epochCount-1 membership changes.
func newEpochFixture(validatorCount, epochCount int) *genesistest.Fixture {
	fixture := genesistest.New(validatorCount, signing.Ed25519Verifier{})
	for change := range epochCount - 1 {
		fixture, _ = fixture.ReplaceValidator(validatorCount-1, validatorCount+change, uint64(change+1))
	}
	return fixture
}

func newSyntheticCluster(t *testing.T, fixture *genesistest.Fixture, segmentCount uint64) *syntheticCluster {
	log := fixture.Log
	c := &syntheticCluster{virtualCluster: &virtualCluster{}, t: t, history: newSyntheticHistory(log, 1, segmentCount)}
	for index := range log.ListPeers() {
		if index >= log.Committee.GetSize() {
			c.silentPeers.Add(index)
			continue
		}
		bucket := &syntheticBucket{history: c.history, shardIndex: index, overlay: map[string][]byte{}}
		config := environment.Config{
			Log: log, Self: index, Scheduler: c, Network: virtualNetwork{c.virtualCluster, index}, Bucket: bucket,
			Store: c.openStore(), Signer: fixture.Validators[index], Logger: slog.New(slog.DiscardHandler),
		}
		if index == 0 {
			config.Logger = slog.New(slog.NewTextHandler(&c.errorLog, &slog.HandlerOptions{Level: slog.LevelError}))
		}
		service := NewService(config, &pb.ArchiveProgress{NextSegment: segmentCount, ListsAdoptedSegments: true})
		service.SetCatalog(c.history.catalog)
		c.services, c.buckets = append(c.services, service), append(c.buckets, bucket)
	}
	return c
}

func (c *syntheticCluster) openStore() *storage.Store {
	store, _, err := storage.Open(storage.Options{
		FS: vfs.NewMem(), Directory: "/data", LogID: c.history.log.ID, OpenIndex: storage.OpenMemoryIndex,
	})
	require.NoError(c.t, err)
	require.Cleanup(c.t, func() { require.NoError(c.t, store.Close()) })
	return store
}

// restartAll cancels all work in progress. Validator 0 resumes from progress.
func (c *syntheticCluster) restartAll(progress *pb.ArchiveProgress) {
	c.timers = nil
	for index, stopped := range c.services {
		if index > 0 {
			progress = stopped.GetProgress()
		}
		c.services[index] = NewService(stopped.env.Config, progress)
		c.services[index].SetCatalog(stopped.env.GetCatalog())
	}
}

// replaceDisk restarts validator 0 as after a state transfer to an empty data directory.
func (c *syntheticCluster) replaceDisk() {
	c.services[0].env.Store = c.openStore()
	skipped := format.NumberSet{{End: c.history.segmentCount}}
	c.restartAll(&pb.ArchiveProgress{NextSegment: c.history.segmentCount, UnverifiedSegments: skipped.EncodeRanges()})
}

// runUntil returns the requests to the store of validator 0, and the sum of those to the others.
func (c *syntheticCluster) runUntil(description string, isDone func() bool) (own, peers requestCounts) {
	c.t.Helper()
	for _, bucket := range c.buckets {
		bucket.counts = requestCounts{}
	}
	startedAt, service := c.now, c.services[0]
	certificate := &pb.QuorumCertificate{
		Header: &pb.BlockHeader{Checkpoint: &pb.Checkpoint{LogSize: c.history.segmentCount}},
	}
	for isStarted := false; !isStarted || !isDone(); isStarted = true {
		if c.now-startedAt > time.Minute+time.Duration(c.history.segmentCount)*time.Second {
			c.t.Fatalf("timed out waiting until %s, with the status {%v}\n%s", description, service.GetStatus(),
				&c.errorLog)
		}
		for peer := 1; peer < len(c.services); peer++ {
			service.repairer.Availability.AddReport(peer, &pb.Holdings{
				MissingSegments: []*pb.IndexRange{{First: c.history.segmentCount}},
				ObjectStoreId:   string(rune('a' + peer)),
			})
		}
		service.anchor.UpdateAnchor(certificate, false)
		service.repairer.StartRepairs()
		c.runFor(maintenanceInterval)
		excluded := map[uintptr]bool{reflect.ValueOf(c).Pointer(): true} // It is the scheduler.
		c.peakBytes = max(c.peakBytes, measureReachableBytes(reflect.ValueOf(service), excluded))
	}
	for _, bucket := range c.buckets[1:] {
		peers.reads, peers.readBytes = peers.reads+bucket.counts.reads, peers.readBytes+bucket.counts.readBytes
		peers.wholeReads += bucket.counts.wholeReads
	}
	c.t.Logf("%s after %v: own store %+v, peers %+v", description, c.now-startedAt, c.buckets[0].counts, peers)
	return c.buckets[0].counts, peers
}

func (c *syntheticCluster) areAllCounted() bool {
	return c.services[0].repairer.GetUncountedSegments().IsEmpty()
}

// measureReachableBytes follows no closure, no dependency in environment.Config and no cache of a fixed capacity.
// Unlike the size of the heap, its result does not depend on other tests.
func measureReachableBytes(value reflect.Value, visited map[uintptr]bool) (size int) {
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() && !visited[value.Pointer()] {
			visited[value.Pointer()] = true
			size = int(value.Type().Elem().Size()) + measureReachableBytes(value.Elem(), visited)
		}
	case reflect.Interface:
		size = measureReachableBytes(value.Elem(), visited)
	case reflect.Struct:
		isExcluded := value.Type() == reflect.TypeFor[environment.Config]() ||
			strings.Contains(value.Type().PkgPath(), "lru")
		for index := 0; index < value.NumField() && !isExcluded; index++ {
			size += measureReachableBytes(value.Field(index), visited)
		}
	case reflect.Slice:
		size = value.Cap() * int(value.Type().Elem().Size())
		for index := 0; index < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			size += measureReachableBytes(value.Index(index), visited)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			size += int(key.Type().Size()+element.Type().Size()) + measureReachableBytes(element, visited)
		}
	}
	return size
}

// checkCount fails unless count is at most perSegment for each segment, plus a constant that covers the probes.
func (c *syntheticCluster) checkCount(description string, count int, perSegment float64) {
	c.t.Helper()
	if limit := int(perSegment*float64(c.history.segmentCount)) + 100; count > limit {
		c.t.Errorf("%d %s for %d segments, expected at most %d", count, description, c.history.segmentCount, limit)
	}
}

func (c *syntheticCluster) checkLookups() {
	const lookupCount = 50
	random, readCount := rand.New(rand.NewPCG(1, 2)), 0
	for range lookupCount {
		c.services[0].readers.Caches.Headers.Purge()
		index := random.Uint64N(c.history.segmentCount)
		packed, err := readInVirtualTime(c.virtualCluster, 0, func(r *read.Reader) ([]byte, error) {
			return r.GetPackedBundle(index)
		})
		if err != nil || !bytes.Equal(packed, c.history.generateEvidence(index)) {
			c.t.Fatalf("the evidence of entry %d is %x with the error %v, expected the generated one", index, packed,
				err)
		}
	}
	for _, bucket := range c.buckets {
		readCount += bucket.counts.reads
	}
	// A lookup reads t+1 rows of a header for each level of the catalog, of a stripe and of the bundle.
	levelCount := 1 + int(math.Ceil(math.Log(float64(c.history.segmentCount))/math.Log(format.CatalogFanout)))
	if limit := lookupCount * (levelCount + 2) * c.history.coder.GetDataShardCount(); readCount > limit {
		c.t.Errorf("%d lookups made %d reads, expected at most %d", lookupCount, readCount, limit)
	}
}

// checkRebuild restarts the validator halfway, with progress that is a third of the segments older.
func (c *syntheticCluster) checkRebuild() {
	bucket, count := c.buckets[0], c.history.segmentCount
	bucket.absent = format.NumberSet{{End: count}}
	c.replaceDisk()
	first, firstPeers := c.runUntil("a sixth is rebuilt", func() bool {
		return bucket.absent.CountNumbers() < count*5/6
	})
	progress := c.services[0].GetProgress()
	second, secondPeers := c.runUntil("half is rebuilt", func() bool { return bucket.absent.CountNumbers() < count/2 })
	c.restartAll(progress)
	third, thirdPeers := c.runUntil("all is rebuilt", c.areAllCounted)
	if uploadCount := first.uploads + second.uploads + third.uploads; !bucket.isIntact(0) || uploadCount != int(count) {
		c.t.Fatalf("the rebuild made %d uploads and left %v absent, expected the %d original objects",
			uploadCount, bucket.absent, count)
	}
	c.checkCount("reads of the own store in a rebuild", first.reads+second.reads+third.reads, 5.5)
	c.checkCount("reads of the peers in a rebuild", firstPeers.reads+secondPeers.reads+thirdPeers.reads, 6.5)
}

func (c *syntheticCluster) checkScrub() {
	forged, progress := c.history.segmentCount/3, c.services[0].GetProgress()
	c.buckets[0].forgeObject(forged)
	progress.NextScrubbedSegment = 0
	c.restartAll(progress)
	own, peers := c.runUntil("the scrub has made a pass", func() bool {
		return c.services[0].repairer.Reconciler.Scrub.NextPassAt > 0 && c.areAllCounted()
	})
	if !c.buckets[0].isIntact(0) || own.uploads != 1 || own.wholeReads < int(c.history.segmentCount) {
		c.t.Errorf("the scrub made the requests %+v, expected a read of each object and the repair of one", own)
	}
	c.checkCount("reads of the own store in a pass of the scrub", own.reads, 2.2)
	c.checkCount("reads of the peers in a pass of the scrub", peers.reads, 0.2)
}

// checkNewDisk has the validator verify the store that it has kept.
func (c *syntheticCluster) checkNewDisk() {
	c.runForAtLeast(20 * time.Second) // The inventory signs the digests that a restart has left unsigned.
	c.replaceDisk()
	own, peers := c.runUntil("the kept store is verified", c.areAllCounted)
	if own.uploads > 0 || own.wholeReads < int(c.history.segmentCount) || peers.wholeReads > 0 {
		c.t.Errorf("the requests are %+v, and %+v at the peers, expected only reads of the own objects", own, peers)
	}
	// The catalog's headers are coded across all stores.
	c.checkCount("reads of the peers for a kept store", peers.reads, 0.2)
}

func (c *syntheticCluster) checkSingleLoss() {
	lost, progress := c.history.segmentCount/2, c.services[0].GetProgress()
	c.buckets[0].absent, progress.NextScrubbedSegment = format.NumberSet{format.MakeRangeOf(lost)}, lost
	c.restartAll(progress)
	var uncounted format.NumberSet
	endTime := c.now + 3*time.Second
	own, _ := c.runUntil("one lost object is rebuilt", func() bool {
		uncounted = uncounted.AddRanges(c.services[0].repairer.GetUncountedSegments()...)
		return c.now >= endTime
	})
	if !c.buckets[0].isIntact(0) || own.uploads != 1 || !uncounted.RemoveNumber(lost).IsEmpty() {
		c.t.Errorf("the segments %v did not count, and %d were uploaded, expected only %d", uncounted, own.uploads,
			lost)
	}
	c.checkCount("reads besides the scrub's after one loss", own.reads-own.wholeReads, 0)
	c.checkCount("listings after one loss", own.listings, 1.0/format.SegmentsPerDirectory)
}

// checkColdScrub compresses the year of a cycle into cycleTime, and restarts the validator halfway.
func (c *syntheticCluster) checkColdScrub() {
	const coldAge, cycleTime = 7 * 24 * time.Hour, time.Minute
	count, env := c.history.segmentCount, c.services[0].env
	coldCount := count - 1 - uint64(float64(count)*float64(coldAge)/float64(syntheticDuration))
	readCounts, descentCount, previous := make([]int, coldCount), 0, uint64(0)
	c.buckets[0].onGet = func(number uint64) {
		if number < coldCount {
			if readCounts[number]++; number/format.CatalogFanout < previous/format.CatalogFanout {
				descentCount++
			}
			previous = number
		}
	}
	env.ColdAge, env.ColdScrubInterval = coldAge, cycleTime
	var peerReadCount int
	for _, endSlot := range []uint32{1 << 19, 0} {
		c.restartAll(c.services[0].GetProgress())
		startedAt, hasStarted := c.now, false
		_, peers := c.runUntil("half of the cold objects are read", func() bool {
			isInHalf := (c.services[0].GetProgress().GetColdScrubSlot()^endSlot)&(1<<19) != 0
			hasStarted = hasStarted || isInHalf
			return hasStarted && !isInHalf
		})
		if peerReadCount += peers.reads; c.now-startedAt < cycleTime*45/100 || c.now-startedAt > cycleTime*55/100 {
			c.t.Errorf("half of a cycle took %v, expected %v", c.now-startedAt, cycleTime/2)
		}
	}
	c.buckets[0].onGet, c.services[0].env.ColdAge = nil, 0
	readCount, groupCount := 0, int(coldCount/format.CatalogFanout)
	for _, objectReadCount := range readCounts {
		readCount += objectReadCount
	}
	// The restart and the start of the next cycle each repeat a few groups.
	if slices.Min(readCounts) < 1 || readCount > int(coldCount)*51/50+2*format.CatalogFanout {
		c.t.Errorf("%d reads of %d cold objects, the least of one object %d, expected one of each",
			readCount, coldCount, slices.Min(readCounts))
	}
	if descentCount < groupCount/4 || descentCount > groupCount*3/4 {
		c.t.Errorf("%d of %d groups preceded the previous one, expected a random order", descentCount, groupCount)
	}
	c.checkCount("reads of the peers in a cycle of the cold scrub", peerReadCount, 0.15)
}

// checkRetention drops the subtrees of the catalog as the ledger does: up to a legal hold, and then after its release.
func (c *syntheticCluster) checkRetention() {
	for _, retainedIndex := range []uint64{c.history.segmentCount / 10, c.history.segmentCount / 2} {
		previousNumber, _ := c.services[0].env.GetCatalog().GetFirstRetained()
		catalog := c.history.catalog[slices.IndexFunc(c.history.catalog, func(root *pb.Segment) bool {
			return root.GetEndIndex() > retainedIndex
		}):]
		firstNumber, firstIndex := catalog.GetFirstRetained()
		for _, service := range c.services {
			service.SetCatalog(catalog)
		}
		own, _ := c.runUntil("the expired objects are deleted", func() bool {
			return c.services[0].GetProgress().GetFirstUnprunedSegment() == firstNumber
		})
		if !c.buckets[0].isIntact(firstNumber) || own.deletions != int(firstNumber-previousNumber) {
			c.t.Errorf("%d deletions left %v absent, expected the segments below %d",
				own.deletions, c.buckets[0].absent, firstNumber)
		}
		c.checkCount("listings for retention", own.listings, 2.0/format.SegmentsPerDirectory)
		for index, expected := range map[uint64]error{firstIndex - 1: format.ErrPruned, retainedIndex: nil} {
			_, err := readInVirtualTime(c.virtualCluster, 0, func(r *read.Reader) (*pb.Entry, error) {
				return r.GetEntry(index)
			})
			if !errors.Is(err, expected) {
				c.t.Errorf("the read of entry %d has the error %v, expected %v", index, err, expected)
			}
		}
	}
}

// The limits on requests are the same for both sizes. The memory may grow only with the length of the catalog.
func TestThreeYearHistory(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const epochCount = 150
	fixture := newEpochFixture(4, epochCount)
	var peakBytes []int
	for _, segmentCount := range []uint64{*historySegmentCount / 10, *historySegmentCount} {
		c := newSyntheticCluster(t, fixture, segmentCount)
		if epoch := c.history.catalog.GetLast().GetEpoch(); epoch != genesis.Epoch+epochCount-1 {
			t.Fatalf("the last segment has epoch %d, expected the last of %d", epoch, epochCount)
		}
		c.checkLookups()
		c.checkRebuild()
		c.checkScrub()
		c.checkNewDisk()
		c.checkSingleLoss()
		c.checkColdScrub()
		c.checkRetention()
		peakBytes = append(peakBytes, c.peakBytes)
	}
	if t.Logf("peak bytes %v", peakBytes); peakBytes[1] > peakBytes[0]+32<<10 {
		t.Errorf("the archive holds %d bytes, and %d with ten times the history, expected at most 32 KiB more",
			peakBytes[0], peakBytes[1])
	}
}
