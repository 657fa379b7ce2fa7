package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestSimultaneousHandshakesAreSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeCount = 100
		pacer := newHandshakePacer(1)
		var startedCount atomic.Int64
		for range handshakeCount {
			go func() {
				require.Value(pacer.waitForSlot(nil))
				startedCount.Add(1)
			}()
		}
		for index := range int64(handshakeCount) {
			if synctest.Wait(); startedCount.Load() != index+1 {
				t.Errorf("%d handshakes have started after %d intervals, expected %d", startedCount.Load(), index, index+1)
			}
			time.Sleep(handshakeInterval)
		}
	})
}
