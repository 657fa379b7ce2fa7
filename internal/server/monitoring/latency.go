package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protoenum"
	"github.com/pilgrim-cloud/declog/internal/server/latency"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s sink) sendLatency(log *genesis.Log, status *pb.LatencyStatus) {
	for phase, microseconds := range map[pb.SlowPhase]int64{
		pb.SlowPhase_SLOW_PHASE_JUDGE: status.GetOwn().GetJudge().GetMedianUs(),
		pb.SlowPhase_SLOW_PHASE_DISK:  status.GetOwn().GetDisk().GetMedianUs(),
		pb.SlowPhase_SLOW_PHASE_LINK:  status.GetRoundTripUs(),
		pb.SlowPhase_SLOW_PHASE_HOST:  status.GetOwn().GetHostDelayUs(),
	} {
		if microseconds > 0 {
			s.send("phase_latency_seconds", "This validator's recent judge call, fsync, round trip or timer delay.",
				latency.ConvertMicroseconds(microseconds).Seconds(), prometheus.Labels{"phase": protoenum.FormatName(phase)})
		}
	}
	s.send("slow_validators", "Series of declog_slow_validator.", float64(len(status.GetSlowValidators())), nil)
	for _, slow := range status.GetSlowValidators() {
		if index, isFound := log.FindValidatorByName(slow.GetValidator()); isFound {
			s.send("slow_validator", "1 for each validator and phase that this validator finds slow.", 1, prometheus.Labels{
				"validator": slow.GetValidator(), "lineage": log.Validators[index].GetLineage(),
				"phase": protoenum.FormatName(slow.GetPhase()),
			})
		}
	}
}
