package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// warmHeapBytes is about the heap that a generator reaches at 500 proposals/s.
	warmHeapBytes = 320 << 20
	// heapBallastBytes keep the collector's goal near warmHeapBytes, so that the runtime does not return the pages.
	// They are never touched. Up to 96 MiB of live data then fit into the touched pages, together with their garbage.
	heapBallastBytes = 128 << 20
	// warmGCPercent replaces the higher one of the commands, under which the heap outgrows the touched pages.
	warmGCPercent = 100
)

// warmHeap touches the generator's heap until deadline. On a virtual machine, the first touch of a page can take over 100 µs. In a short run,
// a heap that grows with the generated evidence would stall all clients together. See journal/decisions/client-bursts.md.
func warmHeap(deadline time.Time) (release func()) {
	if time.Now().After(deadline) {
		return func() {}
	}
	heap, workerCount := make([]byte, warmHeapBytes), runtime.GOMAXPROCS(0)
	ballast := make([]byte, heapBallastBytes)
	const chunkBytes = 1 << 20
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for start := worker * chunkBytes; start < len(heap) && time.Now().Before(deadline); start += workerCount * chunkBytes {
				for offset := start; offset < start+chunkBytes; offset += os.Getpagesize() {
					heap[offset] = 1
				}
			}
		})
	}
	workers.Wait()
	runtime.GC()
	gcPercent := debug.SetGCPercent(warmGCPercent)
	return func() {
		debug.SetGCPercent(gcPercent)
		runtime.KeepAlive(ballast)
	}
}
