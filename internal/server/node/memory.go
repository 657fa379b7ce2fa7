package node

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
)

const (
	minMemoryBudgetBytes, maxDefaultMemoryBudgetBytes = 512 << 20, 2 << 30
	// The program text, other memory outside the Go runtime and the collector's overshoot get the budget divided by
	// unmanagedDivisor, and at least minUnmanagedBytes.
	unmanagedDivisor, minUnmanagedBytes = 12, 48 << 20
	// runtimeOverheadBytes covers the stacks and the fragmentation, which count toward the runtime's limit.
	runtimeOverheadBytes = 96 << 20
	// A higher gcPercent saves less in collections than its page faults cost when the load rises. See journal/decisions/validator-capacity.md.
	gcPercent           = 150
	memoryLimitInterval = 250 * time.Millisecond
	// heapSampleBytes is the interval of the heap profile, whose default costs 0.7% of the CPU time.
	heapSampleBytes = 4 << 20
)

// selectMemoryBudget returns memory_bytes, or this validator's share of the memory of its cgroup or machine.
func (n *node) selectMemoryBudget() (int64, error) {
	if n.config.MemoryBytes != 0 {
		return n.config.MemoryBytes, nil
	}
	totalBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("memory_bytes is not set, and the machine's memory is unknown: %w", err)
	}
	shareBytes := totalBytes / uint64(countLocalValidators(n.peers, n.self))
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		shareBytes = min(shareBytes, cgroupBytes)
	}
	return computeMemoryBudget(int64(shareBytes)), nil
}

// computeMemoryBudget leaves a quarter of shareBytes to the page cache and other processes.
func computeMemoryBudget(shareBytes int64) int64 {
	return min(max(shareBytes/4*3, minMemoryBudgetBytes), maxDefaultMemoryBudgetBytes)
}

// countLocalValidators counts validator self, which may be -1, and the peers on its host or a loopback address.
func countLocalValidators(peers []transport.Peer, self int) int {
	getHost := func(index int) string {
		host, _, _ := net.SplitHostPort(peers[index].Address) // A missing address has no host.
		return host
	}
	count := 1
	for index := range peers {
		host := getHost(index)
		if index != self && host != "" && (host == "localhost" || net.ParseIP(host).IsLoopback() || self >= 0 && host == getHost(self)) {
			count++
		}
	}
	return count
}

func readLiveHeapBytes() int64 { return readRuntimeMetric("/gc/heap/live:bytes") }

func readRuntimeMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// getFreeMemoryBytes returns the growth of the live heap that admission may allow. The rest of the budget is for garbage.
func (n *node) getFreeMemoryBytes() int64 { return n.memoryBudgetBytes/8*5 - readLiveHeapBytes() }

// tuneGarbageCollector applies the budget until ctx ends. GOGC and GOMEMLIMIT take precedence.
func (n *node) tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	for limit := int64(0); ctx.Err() == nil; clock.Sleep(ctx, clock.GetDelayToTick(memoryLimitInterval)) {
		budgetBytes := subtractAllocationMargin(n.memoryBudgetBytes, n.maxBundleBytes.Load())
		if next := computeMemoryLimit(budgetBytes, readLiveHeapBytes(), readRuntimeMetric("/gc/scan/heap:bytes")); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}

// subtractAllocationMargin leaves room for a largest message, because one allocation can pass the runtime's soft limit.
func subtractAllocationMargin(budgetBytes, maxBundleBytes int64) int64 {
	return budgetBytes - min(2*maxBundleBytes, budgetBytes/4)
}

// computeMemoryLimit exceeds the budget rather than leave less than an eighth of the scanned heap for garbage:
// a collector that runs continuously delays the decisions that would free memory. Evidence has no pointers, so it is not scanned.
func computeMemoryLimit(budgetBytes, liveHeapBytes, scannedBytes int64) int64 {
	unmanagedBytes := max(budgetBytes/unmanagedDivisor, minUnmanagedBytes)
	return max(budgetBytes-unmanagedBytes, liveHeapBytes+min(scannedBytes, liveHeapBytes)/8+runtimeOverheadBytes)
}
