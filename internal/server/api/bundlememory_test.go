package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

const smallestMemoryBytes, largeBundleBytes = 512 << 20, 16 << 20

func TestLargeBundleWaitsUntilThePreviousIsStoredOrItsReplicaStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, stopped := newBundleLimiter(smallestMemoryBytes), make(chan struct{})
		checkAdmission := func(bundleBytes int64, expected error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := limiter.acquireBytes(ctx, bundleBytes, stopped); !errors.Is(err, expected) {
				t.Errorf("acquireBytes(%d) = %v, expected %v", bundleBytes, err, expected)
			}
		}
		reservation := require.Value(load.NewGate().Reserve("client"))
		reservation.OnRelease = require.Value(limiter.acquireBytes(t.Context(), 16*largeBundleBytes, stopped))
		checkAdmission(largeBundleBytes, context.DeadlineExceeded)
		checkAdmission(load.MinLargeBundleBytes-1, nil)
		reservation.Release()
		checkAdmission(largeBundleBytes, nil)
		checkAdmission(largeBundleBytes, context.DeadlineExceeded)
		close(stopped)
		checkAdmission(largeBundleBytes, nil)
	})
}

func TestPendingLargeBundlesLeaveMemoryToOtherClients(t *testing.T) {
	limiter, gate := newBundleLimiter(smallestMemoryBytes), load.NewGate()
	for _, client := range []string{"first", "second", "third"} {
		for range 100 {
			if limiter.checkPending(largeBundleBytes, gate.GetPendingBytes(client)) == nil {
				gate.AddPendingBytes(client, largeBundleBytes)
			}
		}
		if pending := gate.GetPendingBytes(client); pending.ClientBytes == 0 || pending.TotalBytes > smallestMemoryBytes/2 {
			t.Errorf("after the flood of client %q, the pending bytes are %+v", client, pending)
		}
	}
}
