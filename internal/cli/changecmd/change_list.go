package changecmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/terraform"
)

// changeReport is one change in the output of plan, submit and gate.
type changeReport struct {
	Address   string          `json:"address,omitempty"`
	Action    string          `json:"action"`
	Resource  string          `json:"resource"`
	Content   json.RawMessage `json:"content"`
	Directory string          `json:"directory,omitempty"`
	// Status is an outcome or "undecided" after submit, and "passed" or "blocked" after gate.
	Status     string  `json:"status,omitempty"`
	Index      *uint64 `json:"index,omitempty"`
	ProposalID string  `json:"proposal_id,omitempty"`
	ExecuteBy  string  `json:"execute_by,omitempty"`
	Reason     string  `json:"reason,omitempty"`
	// ClaimID and ClaimIndex identify the claim with which a gate passed.
	ClaimID    string  `json:"claim_id,omitempty"`
	ClaimIndex *uint64 `json:"claim_index,omitempty"`
}

// changeList is the output of plan, submit and gate.
type changeList struct {
	Summary string         `json:"summary"`
	Changes []changeReport `json:"changes"`
}

func listChangeReports(workspace *terraform.Workspace) []changeReport {
	reports := make([]changeReport, len(workspace.Changes))
	for index, change := range workspace.Changes {
		reports[index] = changeReport{
			Address: change.Address, Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent()),
			Directory: workspace.GetChangeDirectory(change), Reason: strings.Join(change.Gaps, "; "),
		}
	}
	return reports
}

func printChangeList(app *console.Application, report changeList) error {
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	var text strings.Builder
	for _, change := range report.Changes {
		heading := change.Action + " " + change.Resource
		if change.Status != "" {
			heading = change.Status + ": " + heading
		}
		if change.Index != nil {
			heading += fmt.Sprintf(" (entry %d)", *change.Index)
		}
		fmt.Fprintln(&text, console.EscapeText(heading))
		for _, field := range [][2]string{
			{"content:", string(change.Content)}, {"reason:", change.Reason}, {"execute by:", change.ExecuteBy}, {"claim ID:", change.ClaimID}, {"directory:", change.Directory},
		} {
			if field[1] != "" {
				fmt.Fprintf(&text, "  %-12s%s\n", field[0], console.EscapeText(field[1]))
			}
		}
	}
	_, err := fmt.Fprintln(app.Stdout, text.String()+report.Summary)
	return err
}

// finishReport prints reports, each of which has one element of failures. It returns nil if all elements are nil,
// and otherwise the lowest of their exit codes, which is the most serious.
func finishReport(app *console.Application, reports []changeReport, failures []error, successStatus string) error {
	var codes []int
	for _, failure := range failures {
		if exit, hasCode := errors.AsType[*console.ExitError](failure); hasCode {
			codes = append(codes, exit.Code)
		} else if failure != nil {
			codes = append(codes, console.ExitFailure)
		}
	}
	summary := fmt.Sprintf("%d of %d changes %s", len(reports)-len(codes), len(reports), successStatus)
	if err := printChangeList(app, changeList{Summary: summary, Changes: reports}); err != nil || len(codes) == 0 {
		return err
	}
	return &console.ExitError{Code: slices.Min(codes)}
}
