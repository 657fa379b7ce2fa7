package evidence

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestLargeIncompressibleBundleIsCopiedOnce(t *testing.T) {
	content := make([]byte, 32<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	packed := packedBundle{version: packedVersion, contentSize: uint64(len(content)), manifest: []byte("manifest"), separateIndexes: []byte{2}, items: [][]byte{[]byte("item")}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	encoded := marshalWithJoined(packed, [][]byte{content[:1000], content[1000:]})
	runtime.ReadMemStats(&after)
	packed.joined = content
	if isEqual, allocatedBytes := bytes.Equal(encoded, packed.marshal()), after.TotalAlloc-before.TotalAlloc; !isEqual || allocatedBytes >= 2*packed.contentSize {
		t.Errorf("isEqual = %t after allocating %d bytes for %d bytes of content", isEqual, allocatedBytes, len(content))
	}
	clear(content[len(content)/2:])
	if size := len(marshalWithJoined(packed, [][]byte{content})); size > len(content)*3/4 {
		t.Errorf("%d bytes, of which half are zero, were packed to %d", len(content), size)
	}
}

func TestFaultyPeersStayWithinTheMemoryBudgetAndLeaveRoomForALargestBundle(t *testing.T) {
	const memoryBytes, maxBundleBytes = 512 << 20, 16 << 20
	for _, faultyCount := range []int{1, 5} {
		m := newMemory(memoryBytes, maxBundleBytes, faultyCount+2) // The last account has the fetch reserve, which an honest peer lacks.
		for index := range 10_000 {
			if pushed := (reservation{account: index % faultyCount, size: 1 << 20, isOrdered: true}); m.hasCapacity(pushed) {
				m.chargeReservation(pushed)
			}
		}
		hasCapacity := m.hasCapacity(reservation{account: faultyCount, size: 2*maxBundleBytes + recordOverhead, isOrdered: true})
		if m.held.usedBytes > memoryBytes*3/4 || !hasCapacity {
			t.Errorf("%d faulty peers hold %d of %d bytes, and hasCapacity = %t for an honest push of a largest bundle", faultyCount, m.held.usedBytes, memoryBytes, hasCapacity)
		}
	}
}

// fillMemory offers ordered pushes of 1 MiB from peerCount peers in turn, and calls afterPush after each.
func fillMemory(m *memory, peerCount int, afterPush func()) {
	for index := range 10_000 {
		if pushed := (reservation{account: index % peerCount, size: 1 << 20, isOrdered: true}); m.hasCapacity(pushed) {
			m.chargeReservation(pushed)
		}
		afterPush()
	}
}

func TestFaultyPeersStayWithinTheMemoryBudgetWithTheLargestBundles(t *testing.T) {
	const maxBundleBytes, fetchAccount = 256 << 20, 64
	m := newMemory(defaultMemoryBytes, maxBundleBytes, fetchAccount+1)
	fillMemory(&m, 5, func() {})
	pulled := reservation{account: fetchAccount, size: 2*maxBundleBytes + recordOverhead, isOrdered: true}
	if m.held.capacity+pulled.size > defaultMemoryBytes || !m.hasCapacity(pulled) {
		t.Errorf("peers may hold %d bytes, and hasCapacity = %t for the pull of a largest bundle", m.held.capacity, m.hasCapacity(pulled))
	}
}

func TestPushesOfPeersWithLargerBudgetsLeaveRoomForTheRestOfTheProcess(t *testing.T) {
	// reservedBytes is what package node assumes for unmanaged memory and for garbage, plus the request bodies of package api.
	const memoryBytes, bodyBytes, reservedBytes, peerCount = 512 << 20, 64 << 20, (96 + 96 + 64) << 20, 3
	m := newMemory(memoryBytes, 16<<20, peerCount+1)
	fillMemory(&m, peerCount, func() { m.followHeap(memoryBytes/2 - bodyBytes - int64(m.held.usedBytes)) })
	if m.held.usedBytes > memoryBytes-reservedBytes || m.held.usedBytes < memoryBytes/3 {
		t.Errorf("pushes hold %d bytes, expected %d to %d", m.held.usedBytes, memoryBytes/3, memoryBytes-reservedBytes)
	}
}

func TestOwnPushesAreLimitedAndPeersCannotPreventThem(t *testing.T) {
	const memoryBytes, self = 512 << 20, 3
	s := &Service{config: Config{Self: self}, memory: newMemory(memoryBytes, 16<<20, self+2)}
	fillMemory(&s.memory, self, func() {})
	s.memory.followHeap(-memoryBytes / 4)
	pushCount := 0
	for ; pushCount < 1000 && s.HasMemoryForPush(); pushCount++ {
		s.memory.chargeReservation(reservation{account: self, size: 1 << 20, isOrdered: true})
	}
	if pushCount != 32 {
		t.Errorf("%d pushes of 1 MiB were permitted, expected 32", pushCount)
	}
}

func TestLargeShardIsRepairedOverASlowLink(t *testing.T) {
	content := make([]byte, 12<<20)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	for bytesPerSecond, maxRequestCount := range map[int]int{1_250_000: 3, 125_000: 18} {
		c := newCluster(t, 7)
		s := c.nodes[0].pushNewBundle(bundle.Item{Name: "large", Kind: "note", Content: content})
		root, n := signing.Digest(s.encoded.Encoding.GetShardRoot()), c.nodes[1]
		delete(n.shards, root)
		// Responses share the link, so none arrives before all that were requested with it could.
		requestCount, busyUntil := 0, c.now
		shardTime := time.Duration(len(c.nodes[0].shards[root].GetData())) * time.Second / time.Duration(bytesPerSecond)
		c.intercept = func(_, _ int, message *pb.EvidenceMessage) (time.Duration, bool) {
			if message.GetPullRequest() != nil {
				requestCount, busyUntil = requestCount+1, max(busyUntil, c.now)+shardTime
			} else if message.GetPullResponse() != nil {
				return busyUntil - c.now, true
			}
			return 0, true
		}
		var repairShard func(error)
		repairShard = func(err error) {
			if err != nil {
				n.RepairShard(makeEntry(s.encoded.Encoding, nil), repairShard)
			}
		}
		repairShard(ErrUnavailable)
		if c.runFor(time.Duration(maxRequestCount+1) * shardTime); n.shards[root] == nil || requestCount > maxRequestCount {
			t.Errorf("at %d bytes/s, the shard is repaired: %t after %d requests, expected at most %d", bytesPerSecond, n.shards[root] != nil, requestCount, maxRequestCount)
		}
	}
}
