package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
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

func selectDriftStatuses(validators []validatorStatus) []driftStatus {
	statuses := []driftStatus{}
	ready := slices.DeleteFunc(slices.Clone(validators), func(validator validatorStatus) bool { return !validator.Ready })
	if len(ready) == 0 {
		return statuses
	}
	slices.SortStableFunc(ready, func(a, b validatorStatus) int { return cmp.Compare(a.Height, b.Height) })
	for _, status := range ready[len(ready)/2].drift {
		evidence := status.GetEvidence()
		statuses = append(statuses, driftStatus{
			Domain: status.GetDomain(), Suspended: status.GetSuspended(), CaseCount: evidence.GetCaseCount(),
			LevelBits: evidence.GetLevelBits(), LimitBits: evidence.GetLimitBits(), Lineage: evidence.GetLineage(),
		})
	}
	return statuses
}

func writeDriftStatuses(table io.Writer, statuses []driftStatus) {
	if len(statuses) > 0 {
		fmt.Fprintln(table, "\nDOMAIN\tSTATE\tHARMFUL CASES\tEVIDENCE OF DRIFT")
	}
	for _, status := range statuses {
		state, evidence := "active", fmt.Sprintf("%d of %d bits", status.LevelBits, status.LimitBits)
		if status.Suspended {
			state = "suspended"
		}
		if status.LevelBits >= status.LimitBits/2 {
			evidence += ", mostly from " + cmp.Or(escapeText(status.Lineage), "all lineages together")
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", escapeText(status.Domain), state, status.CaseCount, evidence)
	}
}
