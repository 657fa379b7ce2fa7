package bench

import (
	"context"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	samplingInterval = time.Second
	statusTimeout    = 2 * time.Second
)

// usageMonitor sums the validators' counters over a run. It samples them periodically,
// so that a validator that is killed or restarted still counts.
type usageMonitor struct {
	client *client.Client
	// previous holds each endpoint's latest status.
	previous []*pb.GetStatusResponse

	mutex                                  sync.Mutex
	total                                  pb.ResourceUsage
	firstTerm, lastTerm                    uint64
	firstLogSize, lastLogSize, firstHeight uint64
	lastHeight                             uint64
}

// startUsageMonitor takes the first sample. The returned function takes the last one.
func startUsageMonitor(ctx context.Context, cluster *client.Client) (monitor *usageMonitor, stop func()) {
	m := &usageMonitor{client: cluster, previous: make([]*pb.GetStatusResponse, len(cluster.GetEndpoints()))}
	m.sample(ctx, 0)
	m.firstTerm, m.firstLogSize, m.firstHeight = m.lastTerm, m.lastLogSize, m.lastHeight
	samplingContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for samplingContext.Err() == nil {
			m.sample(samplingContext, samplingInterval)
		}
	})
	return m, func() {
		cancel()
		group.Wait()
		m.sample(ctx, 0)
	}
}

// sample queries every endpoint, spread over period.
func (m *usageMonitor) sample(ctx context.Context, period time.Duration) {
	var group sync.WaitGroup
	start := time.Now()
	for endpoint := range m.previous {
		group.Go(func() {
			if !clock.Sleep(ctx, time.Until(start.Add(period*time.Duration(endpoint+1)/time.Duration(len(m.previous))))) {
				return
			}
			statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			if status, err := m.client.GetStatus(statusContext, endpoint); err == nil {
				m.add(endpoint, status)
			}
		})
	}
	group.Wait()
}

func (m *usageMonitor) add(endpoint int, status *pb.GetStatusResponse) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := status.GetUsage()
	if m.previous[endpoint] != nil {
		previous := m.previous[endpoint].GetUsage()
		m.total.CpuSeconds += getIncrease(previous.GetCpuSeconds(), current.GetCpuSeconds())
		m.total.GcCpuSeconds += getIncrease(previous.GetGcCpuSeconds(), current.GetGcCpuSeconds())
		m.total.NetworkSentBytes += getIncrease(previous.GetNetworkSentBytes(), current.GetNetworkSentBytes())
		m.total.StoredBytes += getIncrease(previous.GetStoredBytes(), current.GetStoredBytes())
		m.total.JudgeCalls += getIncrease(previous.GetJudgeCalls(), current.GetJudgeCalls())
		addStepIncreases(&m.total, previous, current)
		addTrafficIncreases(&m.total, previous, current)
	}
	m.previous[endpoint] = status
	m.total.MaxRssBytes = max(m.total.MaxRssBytes, current.GetMaxRssBytes())
	m.lastTerm = max(m.lastTerm, status.GetTerm())
	m.lastLogSize = max(m.lastLogSize, status.GetLogSize())
	m.lastHeight = max(m.lastHeight, status.GetHeight())
}

// getIncrease treats a counter that fell as restarted from zero.
func getIncrease[Counter uint64 | float64](previous, current Counter) Counter {
	if current < previous {
		return current
	}
	return current - previous
}

func (m *usageMonitor) fillReport(report *Report) {
	report.LeaderChanges = m.lastTerm - m.firstTerm
	report.Blocks = m.lastHeight - m.firstHeight
	report.Steps = summarizeSteps(m.total.GetSteps())
	report.MaxRSSBytes = m.total.GetMaxRssBytes()
	if m.total.GetCpuSeconds() > 0 {
		report.GCCPUFraction = m.total.GetGcCpuSeconds() / m.total.GetCpuSeconds()
	}
	// The log's growth also counts the decisions of other load generators, as the counters do.
	if decisionCount := float64(m.lastLogSize - m.firstLogSize); decisionCount > 0 {
		report.CPUMsPerDecision = 1000 * m.total.GetCpuSeconds() / decisionCount
		report.NetworkBytesPerDecision = float64(m.total.GetNetworkSentBytes()) / decisionCount
		report.Traffic = summarizeTraffic(m.total.GetPeerTraffic(), decisionCount)
		report.StoredBytesPerDecision = float64(m.total.GetStoredBytes()) / decisionCount
		report.JudgeCallsPerDecision = float64(m.total.GetJudgeCalls()) / decisionCount
	}
}
