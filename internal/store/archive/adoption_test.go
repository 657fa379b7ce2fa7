package archive

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// replaceValidators gives each index to a new validator without a data directory, which keeps the object store.
func (v *virtualCluster) replaceValidators(indexes ...int) {
	fixture := v.cluster.fixture
	for _, index := range indexes {
		fixture, _ = fixture.ReplaceValidator(index, len(v.services)+index, 1000*fixture.Log.GetEpoch())
	}
	v.silentPeers.Add(len(v.services))
	v.enterEpoch(fixture.Log, indexes...)
}

// enterEpoch restarts all services with log, and those at indexes without a data directory.
func (v *virtualCluster) enterEpoch(log *genesis.Log, indexes ...int) {
	for _, index := range indexes {
		v.services[index].env.Store = v.cluster.nodes[index].openEmptyStore()
	}
	for _, service := range v.services {
		service.env.Log, service.env.ScrubRate = log, 0
	}
	v.restartServices(func(stopped *Service) *pb.ArchiveProgress {
		if slices.Contains(indexes, stopped.env.Self) {
			return nil
		}
		return stopped.GetProgress()
	})
}

// forgeObject alters one byte, and keeps the checksum valid.
func (v *virtualCluster) forgeObject(validator int, segment *pb.Segment, offset uint64, difference byte) {
	bucket, key := v.cluster.nodes[validator].bucket, v.services[validator].env.FormatOwnKey(segment)
	object := require.Value(bucket.Get(key))
	object[offset] ^= difference
	format.WriteChecksum(object)
	require.NoError(v.cluster.t, bucket.Put(key, object))
}

// recordUploads returns the keys of the segment objects that a validator uploads from now on.
func (v *virtualCluster) recordUploads(validator int) *[]string {
	env, keys := v.services[validator].env, new([]string)
	env.Bucket = putHookBucket{env.Bucket, func(key string) error {
		if strings.Contains(key, "-shard-") {
			*keys = append(*keys, key)
		}
		return nil
	}}
	return keys
}

func (v *virtualCluster) checkVerified(validator int, originals map[string]string) {
	v.cluster.t.Helper()
	status, isEqual := v.services[validator].GetStatus(), maps.Equal(v.cluster.nodes[validator].readBucket("-shard-"), originals)
	if status.GetUnverifiedSegments()+status.GetMissingSegments() > 0 || !isEqual {
		v.cluster.t.Errorf("validator %d has the status {%v}, and has the original objects: %t", validator, status, isEqual)
	}
}

func TestAdoptedObjectsCountOnlyOnceVerified(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	originals := v.cluster.nodes[3].readBucket("-shard-")
	v.replaceValidators(3)
	successor, uploads := v.services[3], v.recordUploads(3)
	successor.env.ScrubRate = 512
	v.advanceFor(15 * time.Second)
	if status := successor.GetStatus(); !successor.IsComplete() || status.GetUnverifiedSegments() == 0 {
		t.Errorf("the status is {%v}, expected a complete archive with unverified segments", status)
	}
	v.checkRedundancy("after the listing", 1)
	v.restartServices((*Service).GetProgress)
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("after a restart", 1)
	v.advanceFor(5 * time.Minute)
	v.checkRedundancy("after the verification", 2)
	if v.checkVerified(3, originals); len(*uploads) > 0 {
		t.Errorf("the successor has rebuilt %q, expected no object", *uploads)
	}
}

func TestForgedAndAbsentObjectsOfAPredecessorAreRebuilt(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	originals, catalog := v.cluster.nodes[3].readBucket("-shard-"), v.services[3].env.GetCatalog()
	v.forgeObject(3, catalog[0], v.findFirstBundle().Offset, 1)
	v.forgeObject(3, catalog[1], catalog[1].GetHeader().GetOffset(), 1)
	require.NoError(t, v.cluster.nodes[3].bucket.Delete(v.services[3].env.FormatOwnKey(catalog[2])))
	v.replaceValidators(3)
	uploads := v.recordUploads(3)
	v.advanceFor(time.Minute)
	if v.checkVerified(3, originals); len(*uploads) != 3 {
		t.Errorf("the successor has rebuilt %q, expected 3 objects", *uploads)
	}
}

// The forged objects lie on another codeword with those of validators 0 and 1, and all other validators are silent.
func TestCollusionVerifiesNoForgedObject(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ forgers, successors []int }{
		"a lying peer":       {[]int{2, 3}, []int{3}},
		"lying predecessors": {[]int{2, 3, 4}, []int{2, 3, 4}},
	} {
		v := newDispersedCluster(t, 7)
		bundle, originals := v.findFirstBundle(), v.cluster.nodes[3].readBucket("-shard-")
		_, differences := v.cluster.generator.coder.Encode([]byte{0, 0, 1})
		for _, forger := range test.forgers {
			v.forgeObject(forger, bundle.Segment, bundle.Offset, differences[forger].GetData()[0])
		}
		v.replaceValidators(test.successors...)
		v.services[3].env.Log.ByzantineCount = 1
		departed := v.silentPeers
		for peer := 2 + len(test.forgers); peer < len(v.services); peer++ {
			v.silentPeers.Add(peer)
		}
		v.advanceFor(2 * time.Minute)
		v.silentPeers = departed
		v.advanceFor(2 * time.Minute)
		if v.checkVerified(3, originals); t.Failed() {
			t.Fatalf("a forged object counts as verified with %s", name)
		}
	}
}

func TestLyingPeersCauseNoRebuildOfAnAdoptedObject(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 64, 12))
	bundle, originals := v.findFirstBundle(), v.cluster.nodes[0].readBucket("-shard-")
	for liar := 1; liar <= 5; liar++ {
		v.forgeObject(liar, bundle.Segment, bundle.Offset, 1)
	}
	v.replaceValidators(0)
	uploads := v.recordUploads(0)
	v.advanceFor(3 * time.Second)
	if v.checkVerified(0, originals); len(*uploads) > 0 {
		t.Errorf("the successor has rebuilt %q, expected no object", *uploads)
	}
}

func TestScrubFindsObjectsThatAreForgedAfterTheirVerification(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	originals := v.cluster.nodes[3].readBucket("-shard-")
	v.services[3].env.ScrubInterval = 10 * time.Second
	v.replaceValidators(3)
	v.advanceFor(30 * time.Second)
	for _, segment := range v.services[3].env.GetCatalog() {
		v.forgeObject(3, segment, 0, 1)
	}
	v.advanceFor(time.Minute)
	v.checkVerified(3, originals)
}

func TestOneScrubPassFindsASingleForgedObject(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	bundle := v.findFirstBundle()
	v.replaceValidators(3)
	v.advanceFor(30 * time.Second)
	for _, validator := range []int{3, 2} {
		originals := v.cluster.nodes[validator].readBucket("-shard-")
		v.forgeObject(validator, bundle.Segment, bundle.Offset, 1)
		v.restartServices((*Service).GetProgress) // A start begins a pass, and the next follows after a day.
		v.advanceFor(30 * time.Second)
		v.checkVerified(validator, originals)
	}
}

func TestRecordedDigestsVerifyAdoptedObjectsAgainWithoutPeers(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	originals := v.cluster.nodes[3].readBucket("-shard-")
	v.replaceValidators(3)
	v.advanceFor(30 * time.Second)
	for peer := range 3 {
		v.silentPeers.Add(peer)
	}
	v.restartServices(discardProgress)
	v.advanceFor(30 * time.Second)
	v.checkVerified(3, originals)
}

func TestObjectsThatWereCopiedUnderAnEarlierReleaseCountOnlyOnceVerified(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	originals, bundle := v.cluster.nodes[3].readBucket("-shard-"), v.findFirstBundle()
	v.forgeObject(3, bundle.Segment, bundle.Offset, 1)
	v.replaceValidators(3)
	v.services[3].env.ScrubRate = 512
	v.restartServices(func(stopped *Service) *pb.ArchiveProgress {
		return &pb.ArchiveProgress{NextSegment: stopped.env.GetCatalog().GetSealedCount(), NextScrubbedSegment: 1}
	})
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("after the upgrade", 1)
	v.advanceFor(5 * time.Minute)
	v.checkVerified(3, originals)
}

// The restart has the progress from before the rollback, because only a snapshot saves it.
func TestRollbackToAForgedObjectVoidsItsVerification(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		v := newDispersedCluster(t, 4)
		originals, catalog := v.cluster.nodes[3].readBucket("-shard-"), v.services[3].env.GetCatalog()
		v.replaceValidators(3)
		v.advanceFor(30 * time.Second)
		successor := v.services[3]
		progress := successor.GetProgress()
		successor.env.ScrubRate = 512
		v.forgeObject(3, catalog[0], v.findFirstBundle().Offset, 1)
		require.NoError(t, successor.env.Bucket.Delete(successor.env.FormatOwnKey(catalog.GetLast())))
		if v.advanceFor(12 * time.Second); restarts {
			v.restartServices(func(*Service) *pb.ArchiveProgress { return progress })
			v.services[3].repairer.Reconciler.Scrub.DueAt = v.now + time.Hour
		}
		v.advanceFor(5 * time.Minute)
		v.checkVerified(3, originals)
	}
}

func TestDamagedObjectThatIsCopiedFromThePredecessorAgainIsVerified(t *testing.T) {
	t.Parallel()
	v, refusesWrites := newDispersedCluster(t, 4), true
	originals, bundle, bucket := v.cluster.nodes[3].readBucket("-shard-"), v.findFirstBundle(), v.cluster.nodes[3].bucket
	v.replaceValidators(3)
	v.advanceFor(30 * time.Second)
	env := v.services[3].env
	key := env.FormatOwnKey(bundle.Segment)
	corrupt := []byte(originals[key])
	corrupt[0] ^= 1
	require.NoError(t, bucket.Put(key, corrupt))
	env.Bucket, v.services[3].repairer.Reconciler.Scrub.DueAt = writeRefusingBucket{env.Bucket, &refusesWrites}, 0
	if v.advanceFor(5 * time.Second); v.services[3].IsComplete() {
		t.Fatal("IsComplete is true, expected the scrub to find the corrupt object")
	}
	format.WriteChecksum(corrupt)
	require.NoError(t, bucket.Put(key, corrupt))
	refusesWrites = false
	v.advanceFor(time.Minute)
	v.checkVerified(3, originals)
}

func TestObjectsOfAReplacedKeyAreVerified(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	originals, bundle := v.cluster.nodes[3].readBucket("-shard-"), v.findFirstBundle()
	v.forgeObject(3, bundle.Segment, bundle.Offset, 1)
	fixture, _ := v.cluster.fixture.ReplaceValidator(3, 3, 1000)
	v.enterEpoch(fixture.Log, 3)
	v.advanceFor(time.Minute)
	v.checkVerified(3, originals)
}

func TestObjectsOfAKeyThatAnEarlierReleaseReplacedCountOnlyOnceVerified(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	originals, bundle := v.cluster.nodes[3].readBucket("-shard-"), v.findFirstBundle()
	v.forgeObject(3, bundle.Segment, bundle.Offset, 1)
	fixture, _ := v.cluster.fixture.ReplaceValidator(3, 3, 1000)
	v.enterEpoch(fixture.Log, 3)
	v.services[3].env.ScrubRate = 512
	v.restartServices(func(stopped *Service) *pb.ArchiveProgress {
		return &pb.ArchiveProgress{NextSegment: stopped.env.GetCatalog().GetSealedCount(), NextScrubbedSegment: 1}
	})
	v.advanceFor(15 * time.Second)
	v.checkRedundancy("after the upgrade", 1)
	v.advanceFor(5 * time.Minute)
	v.checkVerified(3, originals)
}

func TestScrubFindsAForgedObjectAfterTheLossOfDataDirectories(t *testing.T) {
	t.Parallel()
	for _, erased := range [][]int{{3}, {0, 1, 2, 3, 4, 5, 6}} {
		v := newDispersedCluster(t, 7)
		originals, bundle := v.cluster.nodes[3].readBucket("-shard-"), v.findFirstBundle()
		v.forgeObject(3, bundle.Segment, bundle.Offset, 1)
		v.cluster.fixture.Log.ByzantineCount = 1
		v.enterEpoch(v.cluster.fixture.Log, erased...)
		uploads := v.recordUploads(3)
		v.advanceFor(2 * time.Minute)
		if v.checkVerified(3, originals); len(*uploads) != 1 {
			t.Errorf("after the loss of directories %v, validator 3 has rebuilt %q, expected only the forged object", erased, *uploads)
		}
	}
}

func TestForgedUnitIsNoErrorOfTheObjectStore(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	segment := v.services[3].env.GetCatalog()[1]
	v.forgeObject(3, segment, segment.GetHeader().GetOffset(), 1)
	v.replaceValidators(3)
	var output strings.Builder
	v.services[3].env.Logger = slog.New(slog.NewTextHandler(&output, nil))
	v.advanceFor(time.Minute)
	if text := output.String(); !strings.Contains(text, "an adopted object is wrong") || strings.Contains(text, objectstore.ErrUnreadable.Error()) {
		t.Errorf("the log is %q, expected a wrong object and no read error", text)
	}
}

func TestZerosOfAnEntryThatARedactionOmitsAreNoForgery(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	bundle, env := v.findFirstBundle(), v.services[3].env
	listed := require.Value(format.DecodeEntry(bundle.Bundles[0].Entry))
	listed.Index = bundle.Segment.GetEndIndex() // The redaction lists the manifest of entry 0 only with this entry.
	v.redactEntries(listed)
	require.NoError(t, env.Bucket.Delete(env.FormatOwnKey(bundle.Segment)))
	v.advanceFor(time.Minute)
	originals := v.cluster.nodes[3].readBucket("-shard-")
	v.replaceValidators(3)
	v.redactEntries(listed)
	var output strings.Builder
	v.services[3].env.Logger = slog.New(slog.NewTextHandler(&output, nil))
	uploads := v.recordUploads(3)
	v.advanceFor(time.Minute)
	if v.checkVerified(3, originals); len(*uploads) != 1 || strings.Contains(output.String(), "ERROR") {
		t.Errorf("the successor has rebuilt %q with the log %q, expected one object and no error", *uploads, output.String())
	}
}

func TestZerosOfAnEntryThatARedactionOmitsAreNoForgeryAfterTheLossOfTheDataDirectory(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	bundle, env := v.findFirstBundle(), v.services[3].env
	listed := require.Value(format.DecodeEntry(bundle.Bundles[0].Entry))
	listed.Index = bundle.Segment.GetEndIndex()
	v.redactEntries(listed)
	require.NoError(t, env.Bucket.Delete(env.FormatOwnKey(bundle.Segment)))
	v.advanceFor(time.Minute)
	originals := v.cluster.nodes[3].readBucket("-shard-")
	v.enterEpoch(v.cluster.fixture.Log, 3)
	v.redactEntries(listed)
	var output strings.Builder
	v.services[3].env.Logger = slog.New(slog.NewTextHandler(&output, nil))
	v.advanceFor(2 * time.Minute)
	if v.checkVerified(3, originals); strings.Contains(output.String(), "ERROR") {
		t.Errorf("the log is %q, expected no error", output.String())
	}
}

// A listing cannot check the header's root in a key.
func TestListedKeysWithoutObjectsCauseNoCheckOfAllObjects(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	v.advanceFor(30 * time.Second)
	originals, env := v.cluster.nodes[3].readBucket("-shard-"), v.services[3].env
	for _, segment := range env.GetCatalog()[1:3] {
		otherKey := format.FormatObjectKey(env.Log.ID, segment.GetNumber(), make([]byte, 32), 3)
		originals[otherKey] = ""
		require.NoError(t, env.Bucket.Delete(env.FormatOwnKey(segment)))
		require.NoError(t, env.Bucket.Put(otherKey, nil))
	}
	v.replaceValidators(3)
	v.advanceFor(time.Minute)
	if v.checkVerified(3, originals); v.services[3].GetProgress().GetBucketLossCount() > 0 {
		t.Errorf("bucket_loss_count is %d, expected 0", v.services[3].GetProgress().GetBucketLossCount())
	}
}

// Validator 0 has the only shard of entry 0, and the departed validator is shut down, so too few can deny having one.
func TestHandoverOfASegmentWithLostEvidenceEnds(t *testing.T) {
	t.Parallel()
	for _, adopts := range []bool{true, false} {
		v := newSealedCluster(t, 4, 40).restoreOldCopies(1)
		v.advanceFor(time.Minute)
		originals := v.cluster.nodes[3].readBucket("-shard-")
		if v.replaceValidators(3); !adopts {
			v.cluster.nodes[3].eraseBucket()
		}
		v.services[3].env.Log.ByzantineCount, v.services[3].env.ScrubRate = 0, 512 // The peers' reports arrive before segment 0 is read.
		v.advanceFor(5 * time.Minute)
		v.checkVerified(3, originals)
		checkLostEvidence(t, v.services[3], &pb.IndexRange{End: 1})
		v.restartServices(discardProgress)
		v.advanceFor(maintenanceInterval)
		checkLostEvidence(t, v.services[3], &pb.IndexRange{End: 1})
	}
}

func TestLossMarkerOfAPredecessorIsNotReported(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.replaceValidators(3)
	env := v.services[3].env
	for _, name := range []string{"/0-1", "/1000-7"} {
		require.NoError(t, env.Bucket.Put(format.FormatLogKey(env.Log.ID)+"/lost"+env.FormatOwnSuffix()+name, []byte("signature")))
	}
	for range time.Minute / maintenanceInterval {
		if v.advanceFor(maintenanceInterval); !t.Failed() {
			checkLostEvidence(t, v.services[3], nil)
		}
	}
}

func TestEarlierConfirmationOfALossNeedsMoreThanFMembers(t *testing.T) {
	t.Parallel()
	v := newSealedCluster(t, 4, 40).restoreOldCopies(1)
	v.advanceFor(time.Minute)
	v.replaceValidators(3)
	v.services[3].env.Log.ByzantineCount = 1
	v.silentPeers.Add(2)
	v.advanceFor(5 * time.Minute)
	checkLostEvidence(t, v.services[3], nil)
}

func TestFingerprintCoversNoRedactedByte(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	bundle := v.findFirstBundle()
	v.redactEntries(require.Value(format.DecodeEntry(bundle.Bundles[0].Entry)))
	v.advanceFor(5 * time.Second)
	layout := require.Value(v.services[1].env.GetLayout(bundle.Segment))
	end := bundle.Offset + layout.GetRunSize(bundle)
	for first, expectedSize := range map[uint64]int{end - 1: 0, end: erasure.FingerprintSize, 1 << 40: 0} {
		size := -1
		v.services[1].server.ServeRead(0, &pb.SegmentReadRequest{
			HeaderRoot: format.GetHeaderRoot(bundle.Segment), ShardCount: 4, Offset: layout.GetRowsSize(bundle.Segment), Length: 1,
			FingerprintSeed: make([]byte, 32), FingerprintRanges: []*pb.IndexRange{{First: first, End: first + 8}},
		}, func(response *pb.SegmentReadResponse) { size = len(response.GetData()) })
		if v.runFor(time.Second); size != expectedSize {
			t.Errorf("the fingerprint from offset %d has %d bytes, expected %d with a redacted row that ends at %d", first, size, expectedSize, end)
		}
	}
}

// latencyScheduler adds latency to each job that may send a request to the object store.
type latencyScheduler struct {
	runloop.Scheduler
	latency time.Duration
}

func (s latencyScheduler) RunJob(pool runloop.Pool, work, done func()) {
	if pool == runloop.PoolArchive {
		s.RunAfter(s.latency, func() { s.Scheduler.RunJob(pool, work, done) })
	} else {
		s.Scheduler.RunJob(pool, work, done)
	}
}

// generatedBucket lists shard 3 of every segment, and counts the requests.
type generatedBucket struct {
	objectstore.Bucket
	listCount, readCount int
}

func (b *generatedBucket) ListVersions(directoryKey string) (map[string]string, error) {
	versions := map[string]string{}
	if directory, err := strconv.Atoi(directoryKey[strings.IndexByte(directoryKey, '/')+1:]); err == nil {
		b.listCount++
		for offset := range format.SegmentsPerDirectory {
			versions[directoryKey+"/"+strconv.Itoa(directory*format.SegmentsPerDirectory+offset)+"-00-shard-3"] = ""
		}
	}
	return versions, nil
}

func (b *generatedBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	b.readCount++
	return b.Bucket.GetRange(key, offset, length)
}

// Only the last segment has a record and an object, so the verification makes no progress.
func TestAdoptionOfThreeYearsTakesOneListingPerDirectory(t *testing.T) {
	t.Parallel()
	const segmentCount = 8_150_000
	v := newDispersedCluster(t, 4)
	v.replaceValidators(3)
	config, root := v.services[3].env.Config, proto.CloneOf(v.services[3].env.GetCatalog().GetLast())
	bucket := &generatedBucket{Bucket: config.Bucket}
	config.Bucket, config.Scheduler, root.Number, root.SubtreeFirstNumber = bucket, latencyScheduler{v, 200 * time.Millisecond}, segmentCount-1, 0
	successor := NewService(config, &pb.ArchiveProgress{NextSegment: segmentCount, UnverifiedSegments: []*pb.IndexRange{{End: segmentCount}}})
	successor.SetCatalog(format.Catalog{root})
	layout := require.Value(successor.env.GetLayout(root))
	require.NoError(t, bucket.Put(successor.env.FormatOwnKey(root), layout.FinishObject([][]byte{make([]byte, layout.GetRowsSize(root))}, config.Log.ID, root)))
	v.services[3] = successor
	startedAt := v.now
	for successor.GetStatus().GetUnverifiedSegments() < segmentCount-1 && v.now-startedAt < 15*time.Minute {
		v.advanceFor(time.Second)
	}
	t.Logf("%d listings and %d reads in %v", bucket.listCount, bucket.readCount, v.now-startedAt)
	if status := successor.GetStatus(); status.GetMissingSegments() > 1 || bucket.listCount+bucket.readCount > segmentCount/800 {
		t.Errorf("the status is {%v}, expected all segments but the forged last one after at most %d requests", status, segmentCount/800)
	}
}

func TestObjectsWithoutADigestCountOnlyOnceVerified(t *testing.T) {
	t.Parallel()
	for _, isErased := range []bool{true, false} {
		v := newDispersedCluster(t, 4)
		originals := v.cluster.nodes[3].readBucket("-shard-")
		if isErased {
			v.services[3].env.Store = v.cluster.nodes[3].openEmptyStore()
		}
		v.services[3].env.ScrubRate = 512
		v.restartServices(func(stopped *Service) *pb.ArchiveProgress {
			progress := stopped.GetProgress()
			if stopped.env.Self == 3 {
				progress.UnverifiedSegments = []*pb.IndexRange{{End: progress.GetNextSegment()}}
			}
			return progress
		})
		uploads := v.recordUploads(3)
		v.advanceFor(15 * time.Second)
		v.checkRedundancy("after the start", map[bool]int32{true: 1, false: 2}[isErased])
		v.advanceFor(5 * time.Minute)
		v.checkRedundancy("after the verification", 2)
		if v.checkVerified(3, originals); len(*uploads) > 0 {
			t.Errorf("validator 3 has rebuilt %q, expected no object", *uploads)
		}
	}
}
