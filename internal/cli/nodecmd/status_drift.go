package nodecmd

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// driftStatus is the state of one domain's drift test.
type driftStatus struct {
	Domain    string `json:"domain"`
	Suspended bool   `json:"suspended"`
	CaseCount uint64 `json:"case_count"`
	LevelBits uint32 `json:"level_bits"`
	LimitBits uint32 `json:"limit_bits"`
	Lineage   string `json:"lineage,omitempty"`
}

func listDriftStatuses(response *pb.GetStatusResponse) []driftStatus {
	statuses := []driftStatus{}
	for _, status := range response.GetDrift() {
		evidence := status.GetEvidence()
		statuses = append(statuses, driftStatus{
			Domain: status.GetDomain(), Suspended: status.GetSuspended(), CaseCount: evidence.GetCaseCount(),
			LevelBits: evidence.GetLevelBits(), LimitBits: evidence.GetLimitBits(), Lineage: evidence.GetLineage(),
		})
	}
	return statuses
}

// describeDrift returns the evidence of drift in a domain, or "-" if it has no drift test.
func describeDrift(statuses []driftStatus, domain string) string {
	index := slices.IndexFunc(statuses, func(status driftStatus) bool { return status.Domain == domain })
	if index < 0 {
		return "-"
	}
	status := statuses[index]
	evidence := fmt.Sprintf("%d of %d bits in %d harmful cases", status.LevelBits, status.LimitBits, status.CaseCount)
	if status.LevelBits >= status.LimitBits/2 {
		evidence += ", mostly from " + cmp.Or(console.EscapeText(status.Lineage), "all lineages together")
	}
	return evidence
}
