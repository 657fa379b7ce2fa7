package statesync

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/runloop"
)

func TestReadsArePacedPerPeer(t *testing.T) {
	const peerCount, duration, readBytes = 65, 10 * time.Second, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		loop := runloop.StartWithClock(func() time.Duration { return time.Since(startTime) })
		pacer := newReadPacer(loop, peerCount)
		read := func() int { return readBytes }
		floodBytes := 0
		var requestAgain func()
		requestAgain = func() {
			pacer.startRead(1, read, func() {
				floodBytes += readBytes
				requestAgain()
			})
		}
		loop.Post(runloop.LaneOrdering, func() {
			requestAgain()
			if pacer.startRead(1, read, nil) {
				t.Error("a peer has two reads in progress")
			}
			loop.RunAfter(duration, func() { pacer.startRead(2, read, loop.Stop) })
		})
		loop.Wait()
		expectedBytes := readquota.ClusterRate / (peerCount - 1) * int((duration + readquota.BurstTime).Seconds())
		if floodBytes < expectedBytes || floodBytes > expectedBytes+readBytes || loop.GetElapsed() != duration {
			t.Errorf("the flood read %d bytes, expected %d; the other peer's read ended at %v, expected %v",
				floodBytes, expectedBytes, loop.GetElapsed(), duration)
		}
	})
}
