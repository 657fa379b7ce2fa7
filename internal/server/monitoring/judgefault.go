package monitoring

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// sendJudgeFault covers a fault that the other validators do not know of, such as a rate limit. Only a query over all
// validators can tell whether a domain still commits, so each one also states how many the domain tolerates in its lineage.
func (s sink) sendJudgeFault(state governance.State, status *pb.GetStatusResponse) {
	unusableNames := slices.Concat(status.GetUnresponsiveValidators(), status.GetOutage().GetUnusableValidators())
	self := slices.IndexFunc(state.Log.Validators, func(validator *pb.Validator) bool { return validator.GetName() == status.GetValidator() })
	if self < 0 {
		return
	}
	lineage := state.Log.Validators[self].GetLineage()
	isFailing := status.GetJudgeFault() != "" && !slices.Contains(unusableNames, status.GetValidator())
	s.send("judge_failing", "Whether this validator's judge has a fault that its peers do not know of.", convertBool(isFailing), prometheus.Labels{"lineage": lineage})
	for _, domain := range health.Assess(state, status).Domains {
		for stage, share := range domain.ComputeMarginShares(state.Log, self) {
			s.send("judge_used_margin_ratio", "The share of a stage's margin that this validator's failing judge uses. Above a sum of 1, the stage misses its threshold.",
				share*convertBool(isFailing), prometheus.Labels{"domain": domain.Name, "stage": strconv.Itoa(stage)})
		}
	}
	var faults []*pb.GetStatusResponse
	toleranceByDomain := map[string]int{}
	assessFaults := func() {
		for _, domain := range health.Assess(state, status, faults...).Domains {
			if domain.State == health.DomainActive {
				toleranceByDomain[domain.Name] = len(faults)
			}
		}
	}
	assessFaults()
	for _, validator := range state.Log.Validators {
		if validator.GetLineage() == lineage && !slices.Contains(unusableNames, validator.GetName()) {
			faults = append(faults, &pb.GetStatusResponse{Validator: validator.GetName(), JudgeFault: "assumed"})
			assessFaults()
		}
	}
	for domain, tolerance := range toleranceByDomain {
		s.send("judge_fault_tolerance_validators", "Further judges of this validator's lineage that can fail before the domain is blocked.",
			float64(tolerance), prometheus.Labels{"domain": domain, "lineage": lineage})
	}
}
