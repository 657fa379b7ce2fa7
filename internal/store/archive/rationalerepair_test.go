package archive

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// saveProgress returns an argument for restartServices that rolls each service's progress back to its present value.
func (v *virtualCluster) saveProgress() func(*Service) *pb.ArchiveProgress {
	var saved []*pb.ArchiveProgress
	for _, service := range v.services {
		saved = append(saved, service.GetProgress())
	}
	return func(service *Service) *pb.ArchiveProgress { return saved[service.env.Self] }
}

func TestRestoredBackupRestoresLaterRationales(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	v.eraseHistory(0)
	v.restartServices(func(service *Service) *pb.ArchiveProgress {
		if service.env.Self == 0 { // The backup precedes the first seal.
			return &pb.ArchiveProgress{CustodyCount: 1}
		}
		return service.GetProgress()
	})
	v.services[0].reconciler.onScrub, v.services[0].reconciler.onLoss = func(uint64) {}, func() {}
	v.advanceFor(time.Minute)
	v.checkRationales()
}

func TestRepairOfRationalesResumesAfterARestartWithoutASnapshot(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	holder, getProgress := v.cluster.nodes[1], v.saveProgress()
	pages := holder.readBucket("page")
	holder.eraseBucket()
	v.advanceFor(time.Minute)
	for key := range pages { // The crash precedes their upload.
		require.NoError(t, holder.bucket.Delete(key))
	}
	v.deletePageRecord(1)
	v.restartServices(getProgress)
	v.advanceFor(30 * time.Second)
	if actual := holder.readBucket("page"); !maps.Equal(actual, pages) {
		t.Errorf("%d of %d pages are repaired", len(actual), len(pages))
	}
	if v.restartServices((*Service).GetProgress); !v.services[1].rationaleRestorer.isComplete() {
		t.Error("a restart with current progress repeats the repair")
	}
}

func TestShardsOfAnAbsentAuthorAreRepairedFromOtherHolders(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	v.cluster.fixture.Log.ByzantineCount = 1
	v.silentPeers.Add(0)
	for holder := 1; holder < 7; holder++ {
		v.eraseHistory(holder)
		for deadline := v.now + time.Minute; !v.services[holder].IsComplete(); v.advanceFor(maintenanceInterval) {
			if v.now > deadline {
				t.Fatalf("IsComplete of validator %d is false after a minute", holder)
			}
		}
	}
	v.silentPeers = validatorset.Set{}
	v.eraseHistory(0)
	v.advanceFor(time.Minute)
	v.checkRationales()
}

func TestShardsOfAnAbsentAuthorAreRepairedIfTheSnapshotPrecedesTheFirstSeal(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRepairAfterSnapshot(t, 0))
}

func TestShardsOfAnAbsentAuthorAreRepairedAfterARollbackToTheSnapshot(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRepairAfterSnapshot(t, 2))
}

// checkRepairAfterSnapshot restarts a holder whose snapshot and object store have only segmentCount segments.
func checkRepairAfterSnapshot(t *testing.T, segmentCount uint64) error {
	v := newDispersedCluster(t, 7)
	holder := v.cluster.nodes[1]
	pages := holder.readBucket("page")
	v.silentPeers.Add(0)
	for key := range holder.readBucket("") {
		if key >= formatSegmentPrefix(holder.fixture.Log.ID, segmentCount) {
			require.NoError(t, holder.bucket.Delete(key))
		}
	}
	v.restartServices(func(service *Service) *pb.ArchiveProgress {
		progress := service.GetProgress()
		if service.env.Self == 1 {
			progress.NextSegment, progress.RationaleHeight = segmentCount, 0
			for _, cursor := range progress.GetRationaleCursors() {
				cursor.NextSegment = segmentCount
			}
		}
		return progress
	})
	v.services[1].reconciler.onScrub = func(uint64) {}
	v.advanceFor(time.Minute)
	if actual := holder.readBucket("page"); len(pages) == 0 || !maps.Equal(actual, pages) {
		return fmt.Errorf("%d of %d pages are repaired, and IsComplete is %t", len(actual), len(pages), v.services[1].IsComplete())
	}
	return nil
}

func TestLiarCannotChangeTheRedactionsEndOfDerivedShards(t *testing.T) {
	t.Parallel()
	for _, forgedEnd := range []uint64{0, 1 << 40} {
		v := newDispersedCluster(t, 7)
		v.cluster.fixture.Log.ByzantineCount = 2
		_, entries := v.cluster.getModel()
		v.redactEntries(entries[0])
		v.advanceFor(time.Minute)
		liar := v.services[1].env
		shards, _, err := liar.readPage(0, 0)
		if require.NoError(t, err); len(shards) != 1 || shards[0].GetRedactionsEndIndex() == 0 {
			t.Fatalf("the page has the shards %v, expected one that reflects the redaction", shards)
		}
		expectedEnd := shards[0].GetRedactionsEndIndex()
		shards[0].RedactionsEndIndex, shards[0].FirstAttemptHeight = forgedEnd, 1<<40
		require.NoError(t, liar.Bucket.Put(liar.formatPageKey(0, 0), signing.Marshal(&pb.RationalePage{Shards: shards})))
		v.silentPeers.Add(0)
		v.eraseHistory(2)
		v.advanceFor(time.Minute)
		derived, _, err := v.services[2].env.readPage(0, 0)
		if require.NoError(t, err); len(derived) != 1 || derived[0].GetRedactionsEndIndex() != expectedEnd {
			t.Errorf("with forgedEnd = %d, the derived shards are %v, expected one with redactions_end_index %d", forgedEnd, derived, expectedEnd)
		}
	}
}

func TestUnconfirmedPartIsRestoredWhenASilentHolderReturns(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 5)
	v.cluster.fixture.Log.ByzantineCount = 1
	v.silentPeers.Add(4)
	v.eraseHistory(0, 1, 2)
	v.advanceFor(time.Minute)
	v.silentPeers = validatorset.Set{}
	v.advanceFor(time.Minute)
	v.checkRationales()
}

// unreadableBucket fails each read of a whole object.
type unreadableBucket struct{ Bucket }

func (unreadableBucket) Get(string) ([]byte, error) {
	return nil, errors.New("the object store is down")
}

func TestOnlyALostObjectStoreAwaitsRationalesFromMoreThanTUnavailablePeers(t *testing.T) {
	t.Parallel()
	for _, isIntact := range []bool{true, false} {
		v := newDispersedCluster(t, 4)
		objects := v.cluster.nodes[2].readBucket("")
		if v.eraseHistory(2); isIntact {
			for key, content := range objects {
				require.NoError(t, v.cluster.nodes[2].bucket.Put(key, []byte(content)))
			}
		}
		v.silentPeers.Add(3)
		v.services[0].env.Bucket = unreadableBucket{v.services[0].env.Bucket}
		v.restartServices(func(service *Service) *pb.ArchiveProgress {
			if service.env.Self == 2 {
				return nil
			}
			return service.GetProgress()
		})
		if v.advanceFor(20 * time.Second); v.services[2].IsComplete() != isIntact {
			t.Errorf("IsComplete is %t with isIntact = %t", !isIntact, isIntact)
		}
	}
}

func TestScrubRepairsAllPagesOfRationales(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 7)
	holder := v.cluster.nodes[1]
	pages := holder.readBucket("page")
	for key := range pages {
		require.NoError(t, holder.bucket.Put(key, []byte("corrupt")))
	}
	v.deletePageRecord(1)
	v.services[1].env.ScrubRate = 0
	v.restartServices((*Service).GetProgress)
	if v.advanceFor(time.Minute); v.services[1].reconciler.nextPassAt == 0 {
		t.Fatal("the scrub has not finished a pass")
	}
	var err error
	for key, actual := range holder.readBucket("page") {
		if actual != pages[key] {
			err = fmt.Errorf("page %s is not repaired", key)
		}
	}
	require.NoError(t, err)
}

func TestOnePassOfTheScrubRestoresAllLostPartsAndPages(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 40))
	for number := range v.services[2].env.getCatalog().getSealedCount() { // Each peer of validator 1 then has pages.
		require.Value(v.services[2].env.putRationales(number, 0, packRationales([][]byte{[]byte("text")}, 1)))
	}
	v.advanceFor(30 * time.Second)
	author, holder := v.cluster.nodes[0], v.cluster.nodes[1]
	pages := holder.readBucket("page")
	for _, lost := range []struct {
		validator int
		objects   map[string]string
	}{{0, author.readBucket("rationales-0")}, {1, pages}} {
		for key := range lost.objects {
			require.NoError(t, v.cluster.nodes[lost.validator].bucket.Delete(key))
		}
		v.deletePageRecord(lost.validator)
		v.services[lost.validator].env.ScrubRate, v.services[lost.validator].reconciler.scrubNumber = 0, 0
		v.restartServices((*Service).GetProgress)
		v.advanceFor(time.Minute)
	}
	if v.checkRationales(); len(holder.readBucket("page")) != len(pages) {
		t.Errorf("%d of %d pages are restored", len(holder.readBucket("page")), len(pages))
	}
}

func TestHolderWithAnotherIndexCollectsAllShardsAgain(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	holder := v.cluster.nodes[1]
	pages := holder.readBucket("page")
	v.deletePageRecord(1)
	for key := range pages { // It has no shard for its new index.
		require.NoError(t, holder.bucket.Delete(key))
	}
	v.restartServices(func(service *Service) *pb.ArchiveProgress {
		progress := service.GetProgress()
		if service.env.Self == 1 {
			progress.CollectorIndex = 4
		}
		return progress
	})
	v.services[1].reconciler.onScrub = func(uint64) {}
	v.advanceFor(30 * time.Second)
	if actual := holder.readBucket("page"); len(pages) == 0 || !maps.Equal(actual, pages) {
		t.Errorf("%d of %d pages are collected", len(actual), len(pages))
	}
}
