package runloop

import (
	"runtime"
	"sync/atomic"
)

// maxSpareProcessors covers the loop, the two syncs of a vote and the goroutine that polls the network.
const maxSpareProcessors = 4

var configuredCoreCount atomic.Int64

// UseCores sizes the process's worker pools for coreCount cores, or for all if it is 0. Only main may call it, once.
//
// It sets GOMAXPROCS higher. Go has no priorities and polls the network only on an idle processor, and a goroutine
// keeps its processor during the start of an fsync. With spare ones the kernel schedules the short work of a round,
// ahead of long-running workers. A validator with one core shares its machine, and gets none.
// See journal/decisions/round-timeline.md.
func UseCores(coreCount int) {
	if coreCount == 0 {
		coreCount = runtime.GOMAXPROCS(0)
	}
	configuredCoreCount.Store(int64(coreCount))
	if coreCount > 1 {
		coreCount += min(coreCount, maxSpareProcessors)
	}
	runtime.GOMAXPROCS(coreCount)
}

// GetCoreCount returns the number of cores that computation may use. Without UseCores, that is GOMAXPROCS.
func GetCoreCount() int {
	if coreCount := configuredCoreCount.Load(); coreCount > 0 {
		return int(coreCount)
	}
	return runtime.GOMAXPROCS(0)
}
