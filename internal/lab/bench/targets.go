package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"github.com/tidwall/gjson"
)

// Target bounds a field of the JSON report.
type Target struct {
	Field     string  `json:"field"`
	Limit     float64 `json:"limit"`
	IsMinimum bool    `json:"is_minimum"`
}

// TargetResult is a target with its measured value.
type TargetResult struct {
	Target
	// Value is nil if the run has none, as when service never resumed.
	Value *float64 `json:"value"`
	IsMet bool     `json:"is_met"`
}

// checkTargets compares the report with the targets of its row.
func (r *Report) checkTargets() {
	rows, _ := SelectRows([]string{r.Row}) // A run outside the table has no row.
	encoded, _ := json.Marshal(r)          // All figures are finite.
	for _, row := range rows {
		for _, target := range row.targets {
			result := TargetResult{Target: target}
			if field := gjson.GetBytes(encoded, target.Field); field.Exists() {
				result.Value = new(field.Float())
				result.IsMet = r.ScenarioError == "" && (field.Float() == target.Limit || (field.Float() > target.Limit) == target.IsMinimum)
			}
			r.Targets = append(r.Targets, result)
		}
	}
}

// FormatCells returns the field, the value, the limit and the verdict, for a table.
func (t TargetResult) FormatCells() []any {
	field, unit := t.Field, 1.0
	if name, isBytes := strings.CutSuffix(field, "_bytes"); isBytes {
		field, unit = name+"_mib", 1<<20
	}
	formatNumber := func(number float64) string {
		if number /= unit; number >= 100 {
			return fmt.Sprintf("%.0f", number)
		}
		return fmt.Sprint(math.Round(number*1000) / 1000)
	}
	value, relation, verdict := "none", "<= ", "MISSED"
	if t.Value != nil {
		value = formatNumber(*t.Value)
	}
	if t.IsMinimum {
		relation = ">= "
	}
	if t.IsMet {
		verdict = "met"
	}
	return []any{field, value, relation + formatNumber(t.Limit), verdict}
}
