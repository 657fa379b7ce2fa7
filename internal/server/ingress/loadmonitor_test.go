package ingress

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

func newMonitorWithAttempt(id signing.Digest, packedBytes int) *loadMonitor {
	m := &loadMonitor{controller: load.NewController(load.ControllerConfig{MemoryBytes: 64 << 20}, load.WindowLimits{MaxWaiting: 1}), pending: map[signing.Digest]pendingAttempt{id: {bundleBytes: packedBytes}}, unsizedIDs: []signing.Digest{id}}
	m.countPending(m.pending[id], 1)
	return m
}

func getUnknownSize(signing.Digest) (uint64, bool) { return 0, false }

func TestBundleUnpackedAfterItsStorageIsCountedAndRefundedUncompressed(t *testing.T) {
	const contentBytes = 16 << 20
	id := signing.Digest{1}
	m := newMonitorWithAttempt(id, 1000)
	m.updateBundleSizes(0, getUnknownSize)
	m.updateBundleSizes(time.Second, func(signing.Digest) (uint64, bool) { return contentBytes, true })
	if err := m.controller.CheckSubmission("", load.MinLargeBundleBytes, load.NoTimeout); err == nil || m.pendingBytes != contentBytes {
		t.Errorf("a further bundle gets %v and the monitor counts %d bytes, expected a refusal and %d", err, m.pendingBytes, contentBytes)
	}
	m.removePending(id)
	if err := m.controller.CheckSubmission("", load.MinLargeBundleBytes, load.NoTimeout); err != nil || m.pendingBytes != 0 {
		t.Errorf("after removePending, a further bundle gets %v and the monitor counts %d bytes, expected nil and 0", err, m.pendingBytes)
	}
}

func TestSizeOfAnAbsentBundleIsNotPolledAfterTheTimeout(t *testing.T) {
	m := newMonitorWithAttempt(signing.Digest{1}, 1000)
	m.updateBundleSizes(contentSizeTimeout+1, getUnknownSize)
	if len(m.unsizedIDs) != 0 || m.pendingBytes != 1000 {
		t.Errorf("len(unsizedIDs) = %d and pendingBytes = %d, expected 0 and 1000", len(m.unsizedIDs), m.pendingBytes)
	}
}
