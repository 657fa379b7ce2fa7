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
	Summary string                     `json:"summary"`
	Changes []changeReport             `json:"changes"`
	PlanID  string                     `json:"plan,omitempty"`
	Exempt  []terraform.ExemptResource `json:"exempt,omitempty"`
	// ResolveCommand drafts one resolution for all escalated changes.
	ResolveCommand string `json:"resolve_command,omitempty"`
}

func newChangeList(workspace *terraform.Workspace) changeList {
	reports := make([]changeReport, len(workspace.Changes))
	for index, change := range workspace.Changes {
		reports[index] = changeReport{
			Address: change.Address, Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent()),
			Directory: workspace.GetChangeDirectory(change), Reason: strings.Join(change.Gaps, "; "),
		}
	}
	return changeList{Changes: reports, PlanID: workspace.PlanID, Exempt: workspace.ExemptResources}
}

func printChangeList(app *console.Application, report changeList) error {
	if len(report.Exempt) > 0 {
		report.Summary += fmt.Sprintf("; %d resources are exempt", len(report.Exempt))
	}
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	var text strings.Builder
	for _, resource := range report.Exempt {
		fmt.Fprintln(&text, console.EscapeText(fmt.Sprintf("exempt: %s %s %v, by exemption %q", strings.Join(resource.Operations, ","), resource.Address, resource.Attributes, resource.Exemption)))
	}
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
	if report.ResolveCommand != "" {
		fmt.Fprintf(&text, "Operators can review and resolve the escalations of plan %s together:\n  %s\n", report.PlanID, report.ResolveCommand)
	}
	_, err := fmt.Fprintln(app.Stdout, text.String()+report.Summary)
	return err
}

// finishReport prints list, whose changes each have one element of failures. It returns nil if all elements are nil,
// and otherwise the lowest of their exit codes. A denial is final, so it outranks escalations, timeouts and approvals.
func finishReport(app *console.Application, list changeList, failures []error, successStatus string) error {
	var codes []int
	for _, failure := range failures {
		if exit, hasCode := errors.AsType[*console.ExitError](failure); hasCode {
			codes = append(codes, exit.Code)
		} else if failure != nil {
			codes = append(codes, console.ExitFailure)
		}
	}
	list.Summary = fmt.Sprintf("%d of %d changes %s", len(list.Changes)-len(codes), len(list.Changes), successStatus)
	if err := printChangeList(app, list); err != nil || len(codes) == 0 {
		return err
	}
	return &console.ExitError{Code: combineExitCodes(codes)}
}

func combineExitCodes(codes []int) int {
	if slices.Min(codes) > console.ExitRefused && slices.Contains(codes, console.ExitDenied) {
		return console.ExitDenied
	}
	return slices.Min(codes)
}
