package node

import (
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/transport"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// getUsage returns the counters of the process. The API adds those of the replica.
func (n *node) getUsage() *pb.ResourceUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	collectorTime := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(collectorTime)
	return &pb.ResourceUsage{
		GcCpuSeconds:     collectorTime[0].Value.Float64(),
		CpuSeconds:       time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		NetworkSentBytes: n.sentBytes.Load(),
		PeerTraffic:      transport.ListTraffic(),
		MaxRssBytes:      getMaxRSSBytes(),
	}
}
