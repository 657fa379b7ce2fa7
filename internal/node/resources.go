package node

import (
	"os"
	"runtime/debug"
	"syscall"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	gcPercent        = 400
	memoryLimitBytes = 400 << 20
)

// TuneGarbageCollector suits a small live heap with a high allocation rate: it collects rarely,
// and more often as the process nears 512 MiB. GOGC and GOMEMLIMIT take precedence.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimitBytes)
	}
}

// getUsage returns the counters of the process. The API adds those of the replica.
func (n *node) getUsage() *pb.ResourceUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return &pb.ResourceUsage{
		CpuSeconds:       time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		NetworkSentBytes: n.peerSentBytes.Load() + n.server.GetSentBytes(),
		MaxRssBytes:      getMaxRSSBytes(),
	}
}
