package ingress

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

func newMonitorWithAttempt(id signing.Digest, packedBytes int) *loadMonitor {
	m := &loadMonitor{gate: load.NewGate(), pending: map[signing.Digest]pendingAttempt{id: {bundleBytes: packedBytes}}, unsizedIDs: []signing.Digest{id}}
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
	if pending := m.gate.GetPendingBytes(""); pending.ClientBytes != contentBytes || m.pendingBytes != contentBytes {
		t.Errorf("the gate counts %+v and the monitor %d bytes, expected %d", pending, m.pendingBytes, contentBytes)
	}
	m.removePending(id)
	if pending := m.gate.GetPendingBytes(""); pending.TotalBytes != 0 || m.pendingBytes != 0 {
		t.Errorf("after removePending, the gate counts %+v and the monitor %d bytes, expected 0", pending, m.pendingBytes)
	}
}

func TestSizeOfAnAbsentBundleIsNotPolledAfterTheTimeout(t *testing.T) {
	m := newMonitorWithAttempt(signing.Digest{1}, 1000)
	m.updateBundleSizes(contentSizeTimeout+1, getUnknownSize)
	if len(m.unsizedIDs) != 0 || m.pendingBytes != 1000 {
		t.Errorf("len(unsizedIDs) = %d and pendingBytes = %d, expected 0 and 1000", len(m.unsizedIDs), m.pendingBytes)
	}
}
