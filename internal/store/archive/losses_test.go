package archive

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// denyingNetwork answers for the peers below denialCount that they lack the shard. The others are silent.
type denyingNetwork struct {
	virtualNetwork
	denialCount int
}

func (n denyingNetwork) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	if peer < n.denialCount {
		response := &pb.SegmentReadResponse{RequestId: message.GetArchive().GetReadRequest().GetRequestId(), IsShardAbsent: true}
		n.RunAfter(0, func() { n.services[n.self].fetcher.HandleResponse(peer, response) })
	}
}

func (v *virtualCluster) findFirstBundle() format.Run {
	return require.Value(readInVirtualTime(v, 0, func(r *read.Reader) (format.Run, error) {
		_, bundle, err := r.FindEvidenceRun(0)
		return bundle, err
	}))
}

func TestDepartedValidatorsCountAsHoldersOfASealedBundle(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 20)
	c.destroyNodes(c.nodes[:1])
	v := newVirtualCluster(c)
	bundle := v.findFirstBundle()
	second, _ := c.fixture.ReplaceValidator(3, 4, 1000)
	third, _ := second.ReplaceValidator(2, 5, 2000)
	for _, test := range []struct {
		epoch       uint64
		denialCount int
		isLost      bool
	}{{1, 2, false}, {1, 3, true}, {2, 3, false}, {2, 4, true}, {3, 4, false}, {3, 5, true}} {
		config := v.services[0].env.Config
		config.Network = denyingNetwork{virtualNetwork{v, 0}, test.denialCount}
		switch test.epoch {
		case 2:
			config.Log = second.Log
		case 3:
			config.Log = third.Log
		}
		v.services[0] = NewService(config, nil)
		v.services[0].SetCatalog(c.ledger.GetCatalog())
		isLost := !test.isLost
		v.services[0].repairer.Losses.ConfirmLoss(bundle, func(result bool) { isLost = result })
		if v.runFor(time.Minute); isLost != test.isLost {
			t.Errorf("isLost is %t, expected %+v", isLost, test)
		}
	}
}

// unmountObjectStores gives the validators from firstValidator on empty object stores.
func (v *virtualCluster) unmountObjectStores(firstValidator int) (remountObjectStores func()) {
	for _, service := range v.services[firstValidator:] {
		service.env.Bucket = writeRefusingBucket{storage.NewObjectDirectory(vfs.NewMem(), "/"), new(true)}
	}
	return func() {
		for index, n := range v.cluster.nodes {
			v.services[index].env.Bucket = n.bucket
		}
	}
}

// newClusterWithEvictedBundle returns a cluster in which only validator 0 has a hot shard of entry 0, and its objects.
func newClusterWithEvictedBundle(t *testing.T) (*virtualCluster, []map[string]string) {
	c := newSealedCluster(t, 4, 40)
	originals := c.readShardObjects()
	v := c.restoreOldCopies(1)
	for index, objects := range originals {
		for key, object := range objects {
			require.NoError(t, c.nodes[index].bucket.Put(key, []byte(object)))
		}
	}
	return v, originals
}

func TestZeroFilledRowIsRebuiltWhenItsShardsReturn(t *testing.T) {
	t.Parallel()
	v, originals := newClusterWithEvictedBundle(t)
	for index := 2; index < len(v.services); index++ { // Without its digest, an object counts only after a proof at the rate of the scrub.
		env := v.services[index].env
		for _, segment := range env.GetCatalog() {
			env.RecordDigest(environment.HashObject(segment, []byte(originals[index][env.FormatOwnKey(segment)])))
		}
	}
	remountObjectStores := v.unmountObjectStores(2)
	v.cluster.nodes[1].eraseBucket()
	v.advanceFor(3 * time.Minute)
	checkLostEvidence(t, v.services[1], &pb.IndexRange{End: 1})
	remountObjectStores()
	v.restartServices((*Service).GetProgress)
	v.advanceFor(2 * time.Minute)
	v.checkRebuilt(originals)
	checkLostEvidence(t, v.services[1], nil)
}

func TestZeroFilledRowIsRebuiltAfterTheLossOfTheProgress(t *testing.T) {
	t.Parallel()
	v, originals := newClusterWithEvictedBundle(t)
	remountObjectStores := v.unmountObjectStores(2)
	v.cluster.nodes[1].eraseBucket()
	v.advanceFor(3 * time.Minute)
	v.restartServices(discardProgress)
	v.advanceFor(time.Second)
	checkLostEvidence(t, v.services[1], &pb.IndexRange{End: 1})
	remountObjectStores()
	v.advanceFor(2 * time.Minute)
	v.checkRebuilt(originals)
	if markers := require.Value(repair.ListLossMarkers(v.services[1].env)); len(markers) > 0 {
		t.Errorf("the loss markers after the rebuild are %v, expected none", markers)
	}
}

func TestRebuildKeepsTheStoredRowOfALostBundle(t *testing.T) {
	t.Parallel()
	c := newSealedCluster(t, 4, 40)
	original := c.nodes[1].readBucket("shard")
	for _, n := range c.nodes {
		n.eraseDisk()
	}
	v := newVirtualCluster(c)
	bundle := v.findFirstBundle()
	for index, service := range v.services {
		env := service.env
		key := env.FormatOwnKey(env.GetCatalog()[0])
		object := require.Value(env.Bucket.Get(key))
		if index == 1 {
			object[len(object)-1] ^= 1
		} else {
			clear(object[bundle.Offset:][:c.generator.coder.GetShardSize(bundle.Encodings[0].GetPackedSize())])
			format.WriteChecksum(object)
		}
		require.NoError(t, env.Bucket.Put(key, object))
	}
	v.advanceFor(3 * time.Minute)
	checkLostEvidence(t, v.services[1], &pb.IndexRange{End: 1})
	if !maps.Equal(c.nodes[1].readBucket("shard"), original) {
		t.Error("the rebuilt objects of validator 1 differ from its original ones")
	}
}

func TestLostEntriesOmitThoseBetweenTwoLosses(t *testing.T) {
	t.Parallel()
	v := newSealedCluster(t, 4, 40).restoreOldCopies(3)
	for _, n := range v.cluster.nodes[1:] {
		_, shard := n.generator.coder.EncodeShard(n.makeEvidence(1), n.index)
		n.store.AppendShard(shard)
	}
	v.advanceFor(time.Minute)
	v.restartServices((*Service).GetProgress)
	if lost := format.DecodeSet(v.services[1].GetStatus().GetLostEntries()); lost.CountNumbers() != 2 || lost.Contains(1) {
		t.Errorf("lost_entries is %v, expected the entries 0 and 2", lost)
	}
}
