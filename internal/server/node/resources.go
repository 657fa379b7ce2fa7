package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	gcPercent           = 400
	minMemoryLimitBytes = 400 << 20
	// softMemoryLimitBytes leaves 32 MiB for the program text and other memory outside the runtime.
	softMemoryLimitBytes = 480 << 20
	memoryLimitInterval  = 250 * time.Millisecond
	// runtimeOverheadBytes covers what the limit counts beside objects: stacks, metadata and partly used spans.
	runtimeOverheadBytes = 64 << 20
)

// TuneGarbageCollector suits a small live heap with a high allocation rate: it collects rarely, and more often
// as the process nears 512 MiB. While slow judges keep more evidence alive, the limit follows the live heap,
// because the collector would otherwise run continuously. It returns when ctx ends. GOGC and GOMEMLIMIT take precedence.
func TuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ticks, limit := time.Tick(memoryLimitInterval), int64(0); ; {
		metrics.Read(liveHeap)
		if next := getMemoryLimit(int64(liveHeap[0].Value.Uint64())); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// getMemoryLimit leaves a quarter of the live heap for garbage, or as little as a tenth where that keeps the process
// below 512 MiB. A large heap is mostly evidence, which has no pointers to mark.
func getMemoryLimit(liveHeapBytes int64) int64 {
	usedBytes := liveHeapBytes + runtimeOverheadBytes
	return max(min(usedBytes+liveHeapBytes/4, softMemoryLimitBytes), usedBytes+liveHeapBytes/10, minMemoryLimitBytes)
}

// getUsage returns the counters of the process. The API adds those of the replica.
func (n *node) getUsage() *pb.ResourceUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	collectorTime := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(collectorTime)
	return &pb.ResourceUsage{
		GcCpuSeconds:     collectorTime[0].Value.Float64(),
		CpuSeconds:       time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		NetworkSentBytes: n.peerSentBytes.Load() + n.server.GetSentBytes(),
		MaxRssBytes:      getMaxRSSBytes(),
	}
}
