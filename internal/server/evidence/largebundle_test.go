package evidence

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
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
		m := newMemory(memoryBytes, maxBundleBytes, faultyCount, faultyCount+1)
		for index := range 10_000 {
			if pushed := (reservation{account: index % faultyCount, size: 1 << 20, isOrdered: true}); m.hasCapacity(pushed) {
				m.chargeReservation(pushed)
			}
		}
		hasCapacity := m.hasCapacity(reservation{account: faultyCount, size: 2*maxBundleBytes + recordOverhead, isOrdered: true})
		if m.held.usedBytes > memoryBytes*3/4 || !hasCapacity {
			t.Errorf("%d faulty peers hold %d of %d bytes, and hasCapacity = %t for the pull of a largest bundle", faultyCount, m.held.usedBytes, memoryBytes, hasCapacity)
		}
	}
}

func TestFaultyPeersStayWithinTheMemoryBudgetWithTheLargestBundles(t *testing.T) {
	var violation error
	if capacity := newMemory(defaultMemoryBytes, 256<<20, 5, 65).held.capacity; capacity > defaultMemoryBytes {
		violation = fmt.Errorf("peers may hold %d bytes, expected at most %d", capacity, uint64(defaultMemoryBytes))
	}
	knownbug.ExpectFailure(t, "N84", violation)
}

func TestPushesOfPeersWithLargerBudgetsLeaveRoomForTheRestOfTheProcess(t *testing.T) {
	// reservedBytes is what package node assumes for unmanaged memory and for garbage, plus the request bodies of package api.
	const memoryBytes, reservedBytes, peerCount = 512 << 20, (96 + 96 + 64) << 20, 3
	m := newMemory(memoryBytes, 16<<20, 1, peerCount)
	for index := range 10_000 {
		if pushed := (reservation{account: index % peerCount, size: 1 << 20, isOrdered: true}); m.hasCapacity(pushed) {
			m.chargeReservation(pushed)
		}
	}
	var violation error
	if m.held.usedBytes > memoryBytes-reservedBytes {
		violation = fmt.Errorf("pushes hold %d bytes, expected at most %d", m.held.usedBytes, memoryBytes-reservedBytes)
	}
	knownbug.ExpectFailure(t, "SB1", violation)
}
