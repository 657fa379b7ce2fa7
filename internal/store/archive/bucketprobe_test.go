package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestUnreadableFirstObjectCountsAlone(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	service.env.Bucket, service.repairer.Reconciler.Scrub.DueAt = unreadableObjectBucket{service.env.Bucket, service.env.FormatOwnKey(service.env.GetCatalog()[0])}, time.Hour
	if v.advanceFor(2 * environment.MaxProbeInterval); service.GetStatus().GetMissingSegments() != 1 {
		t.Errorf("the status is {%v}, expected one missing segment", service.GetStatus())
	}
}

// putHookBucket calls beforePut before each upload, which fails with its error.
type putHookBucket struct {
	objectstore.Bucket
	beforePut func(key string) error
}

func (b putHookBucket) Put(key string, data []byte) error {
	if err := b.beforePut(key); err != nil {
		return err
	}
	return b.Bucket.Put(key, data)
}

func TestLossDuringARebuildWithADeferredSegmentIsRepaired(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	holder, env := v.cluster.nodes[1], v.services[1].env
	expected, isLostAgain := holder.readBucket("-shard-"), false
	keys := slices.Sorted(maps.Keys(expected))
	slices.Reverse(keys) // This is the order of the rebuilds.
	v.services[1].repairer.Reconciler.Scrub.DueAt = time.Hour
	env.Bucket = putHookBucket{env.Bucket, func(key string) error {
		switch {
		case isLostAgain:
		case key == keys[0]:
			return errors.New("503 SlowDown")
		case slices.Contains(keys, key) && len(holder.readBucket("-shard-")) == len(keys)-2: // Only keys[0] follows.
			isLostAgain = true
			holder.eraseBucket()
		}
		return nil
	}}
	holder.eraseBucket()
	v.advanceFor(time.Minute)
	if actual := holder.readBucket("-shard-"); !isLostAgain || !maps.Equal(actual, expected) {
		t.Errorf("%d of %d objects are rebuilt, and isLostAgain is %t", len(actual), len(expected), isLostAgain)
	}
}

func TestRollbackDuringARebuildThatKeepsTheFirstObjectIsRepaired(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	holder, service := v.cluster.nodes[1], v.services[1]
	expected, isRolledBack := holder.readBucket("-shard-"), false
	var uploadedKeys []string
	service.repairer.Reconciler.Scrub.DueAt = time.Hour
	service.env.Bucket = putHookBucket{service.env.Bucket, func(key string) error {
		if expected[key] != "" {
			uploadedKeys = append(uploadedKeys, key)
		}
		if isRolledBack || len(uploadedKeys) < len(expected) {
			return nil
		}
		isRolledBack = true
		return holder.bucket.Delete(uploadedKeys[len(uploadedKeys)-2])
	}}
	holder.eraseBucket()
	for deadline := v.now + time.Minute; (!isRolledBack || !service.IsComplete()) && v.now < deadline; {
		v.advanceFor(maintenanceInterval)
	}
	if actual := holder.readBucket("-shard-"); !service.IsComplete() || !maps.Equal(actual, expected) {
		t.Errorf("%d of %d objects are rebuilt, and IsComplete is %t", len(actual), len(expected), service.IsComplete())
	}
}

// readBackFailingBucket fails the first read of key that would succeed.
type readBackFailingBucket struct {
	objectstore.Bucket
	key       string
	hasFailed bool
}

func (b *readBackFailingBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	data, err := b.Bucket.GetRange(key, offset, length)
	if err == nil && key == b.key && !b.hasFailed {
		b.hasFailed = true
		return nil, errors.New("503 SlowDown")
	}
	return data, err
}

func TestFailedReadBackOfTheLastRebuiltObjectLeavesNoError(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	holder, service := v.cluster.nodes[1], v.services[1]
	bucket := &readBackFailingBucket{Bucket: service.env.Bucket, key: slices.Min(slices.Collect(maps.Keys(holder.readBucket("-shard-"))))}
	service.env.Bucket = bucket
	holder.eraseBucket()
	if v.advanceFor(time.Minute); !bucket.hasFailed || service.getBucketError() != nil {
		t.Errorf("hasFailed is %t, and getBucketError returns %v", bucket.hasFailed, service.getBucketError())
	}
}

func TestUnreadablePrefixOfTheObjectsCountsAfterOneProbe(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	catalog := service.env.GetCatalog()
	for _, segment := range catalog[:len(catalog)-1] {
		service.env.Bucket = unreadableObjectBucket{service.env.Bucket, service.env.FormatOwnKey(segment)}
	}
	service.repairer.Reconciler.Scrub.DueAt, service.repairer.Reconciler.Probe.DueAt = time.Hour, 0
	for range 20 {
		if v.advanceFor(2 * time.Second); service.GetStatus().GetMissingSegments() < uint64(len(catalog)-1) {
			t.Fatalf("the status is {%v}, expected at least %d missing segments", service.GetStatus(), len(catalog)-1)
		}
	}
}

func TestUnreadableObjectsWithTheRecordsOfEarlierSegmentsAreReportedAfterARestart(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 300))
	root := v.cluster.ledger.GetCatalog()[0]
	for index, service := range v.services {
		service.env.Bucket, service.env.Store = unreadableObjectBucket{service.env.Bucket, service.env.FormatOwnKey(root)}, v.cluster.nodes[index].openEmptyStore()
	}
	v.restartServices((*Service).GetProgress)
	v.advanceFor(environment.MaxProbeInterval)
	if status := v.services[0].GetStatus(); status.GetMissingSegments() <= root.GetNumber() || status.GetObjectStoreError() == "" {
		t.Errorf("the status is {%v}, expected an error and more than %d missing segments", status, root.GetNumber())
	}
}

func TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedFirst(t *testing.T) {
	t.Parallel()
	const unreadableCount = 3
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	for _, segment := range service.env.GetCatalog()[:unreadableCount] {
		service.env.Bucket = unreadableObjectBucket{service.env.Bucket, service.env.FormatOwnKey(segment)}
	}
	service.repairer.Reconciler.Scrub.DueAt, service.repairer.Reconciler.Probe.DueAt = time.Hour, 0
	if v.advanceFor(2 * time.Second); service.GetStatus().GetMissingSegments() != unreadableCount {
		t.Errorf("the status is {%v}, expected %d missing segments", service.GetStatus(), unreadableCount)
	}
	if !service.acceptsNewObjects() {
		t.Error("acceptsNewObjects is false, so a full hot window would request no seal")
	}
}

func TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedSoonAfterAReadOutage(t *testing.T) {
	t.Parallel()
	const unreadableCount = 40
	v := newVirtualCluster(newSealedCluster(t, 4, 400))
	service := v.services[0]
	var allSegments []*pb.Segment
	for number := range service.env.GetCatalog().GetSealedCount() {
		allSegments = append(allSegments, require.Value(readInVirtualTime(v, 0, func(r *read.Reader) (*pb.Segment, error) { return r.FindSegmentByNumber(number) })))
	}
	failReads := func(segments []*pb.Segment) {
		for _, segment := range segments {
			service.env.Bucket = unreadableObjectBucket{service.env.Bucket, service.env.FormatOwnKey(segment)}
		}
	}
	checkMissingCount := func() error {
		if v.advanceFor(12 * time.Second); service.GetStatus().GetMissingSegments() != unreadableCount {
			return fmt.Errorf("the status is {%v}, expected %d missing segments", service.GetStatus(), unreadableCount)
		}
		return nil
	}
	failReads(allSegments[:unreadableCount])
	service.repairer.Reconciler.Scrub.DueAt, service.repairer.Reconciler.Probe.DueAt = time.Hour, 0
	require.NoError(t, checkMissingCount())

	bucket := service.env.Bucket
	service.repairer.Reconciler.Probe.SealedEnd = unreadableCount + 1 // As if the later segments were sealed after the last probe.
	failReads(allSegments[unreadableCount:])
	v.advanceFor(12 * time.Second)
	service.env.Bucket = bucket
	require.NoError(t, checkMissingCount())
}
