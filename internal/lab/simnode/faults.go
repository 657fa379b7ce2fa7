package simnode

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	maxInjectedDelayMs = 600_000
	maxInjectedShare   = 0.9
	// retransmissionRoundTrips is the time until TCP's tail loss probe.
	retransmissionRoundTrips = 2
)

// faults is the immutable set of injected faults.
type faults struct {
	blockedPeers, ignoredPeers  validatorset.Set
	evidenceDelay, networkDelay time.Duration
	diskDelay                   time.Duration
	lossRate, cpuSteal          float64
	evidenceBytesPerSecond      uint64
	behaviors                   []adversary.Behavior
	isJudgeDown                 bool
	// failEndpointCall is an element of endpointFaults, or nil.
	failEndpointCall func(context.Context) error
}

func parseFaults(request *pb.Faults, validatorCount int) (*faults, error) {
	behaviors, behaviorsErr := adversary.ParseBehaviors(request.GetBehaviors())
	blockedPeers, blockedErr := parsePeers("blocked_peers", request.GetBlockedPeers(), validatorCount)
	ignoredPeers, ignoredErr := parsePeers("ignored_peers", request.GetIgnoredPeers(), validatorCount)
	if request.GetLossRate() != 0 && request.GetNetworkDelayMs() == 0 {
		return nil, fmt.Errorf("loss_rate is %v and needs network_delay_ms, which determines the time of a retransmission", request.GetLossRate())
	}
	failEndpointCall := endpointFaults[request.GetEndpointFault()]
	if failEndpointCall == nil && request.GetEndpointFault() != "" {
		return nil, fmt.Errorf("endpoint_fault is %q, expected hang, error or rate-limit", request.GetEndpointFault())
	}
	parsed := &faults{
		blockedPeers: blockedPeers, ignoredPeers: ignoredPeers, behaviors: behaviors, isJudgeDown: request.GetJudgeDown(),
		evidenceDelay: time.Duration(request.GetEvidenceDelayMs()) * time.Millisecond,
		networkDelay:  time.Duration(request.GetNetworkDelayMs()) * time.Millisecond,
		diskDelay:     time.Duration(request.GetDiskDelayMs()) * time.Millisecond,
		lossRate:      request.GetLossRate(), cpuSteal: request.GetCpuSteal(), evidenceBytesPerSecond: request.GetEvidenceBytesPerSecond(),
		failEndpointCall: failEndpointCall,
	}
	return parsed, cmp.Or(
		behaviorsErr, blockedErr, ignoredErr,
		checkRange("evidence_delay_ms", request.GetEvidenceDelayMs(), maxInjectedDelayMs),
		checkRange("network_delay_ms", request.GetNetworkDelayMs(), maxInjectedDelayMs),
		checkRange("disk_delay_ms", request.GetDiskDelayMs(), maxInjectedDelayMs),
		checkRange("max_judge_latency_ms", request.GetMaxJudgeLatencyMs(), maxInjectedDelayMs),
		checkRange("min_judge_latency_ms", request.GetMinJudgeLatencyMs(), request.GetMaxJudgeLatencyMs()),
		checkRange("loss_rate", request.GetLossRate(), maxInjectedShare),
		checkRange("cpu_steal", request.GetCpuSteal(), maxInjectedShare),
	)
}

func parsePeers(name string, indexes []uint32, validatorCount int) (peers validatorset.Set, err error) {
	for _, peer := range indexes {
		if int(peer) >= validatorCount {
			return peers, fmt.Errorf("%s contains %d, expected indexes below %d", name, peer, validatorCount)
		}
		peers.Add(int(peer))
	}
	return peers, nil
}

func checkRange[Number int64 | float64](name string, value, maximum Number) error {
	if value >= 0 && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected 0 to %v", name, value, maximum)
}

// selectJudgeTiming returns the timing of config with the replacements of request.
func selectJudgeTiming(request *pb.Faults, config simulated.Config) (*pb.JudgeTiming, error) {
	if request.GetJudgeTiming() != nil {
		config.SetTiming(request.GetJudgeTiming())
	}
	if request.GetMaxJudgeLatencyMs() > 0 {
		config.MinLatencyMs, config.MaxLatencyMs = request.GetMinJudgeLatencyMs(), request.GetMaxJudgeLatencyMs()
	}
	return config.GetTiming(), config.Validate()
}

// drawNetworkDelay returns the delay of one message, with its retransmissions.
func (f *faults) drawNetworkDelay() time.Duration {
	delay := f.networkDelay
	for f.lossRate > 0 && rand.Float64() < f.lossRate {
		delay += retransmissionRoundTrips * f.networkDelay
	}
	return delay
}
