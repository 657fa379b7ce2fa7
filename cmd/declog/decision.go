package main

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// convertOutcome returns the error that gives an outcome its exit code.
func convertOutcome(outcome pb.Outcome) error {
	switch outcome {
	case pb.Outcome_OUTCOME_COMMITTED:
		return nil
	case pb.Outcome_OUTCOME_REFUSED:
		return &exitError{code: exitRefused}
	case pb.Outcome_OUTCOME_ESCALATED:
		return &exitError{code: exitEscalated}
	case pb.Outcome_OUTCOME_RESOLVED_APPROVED:
		return &exitError{code: exitApproved}
	case pb.Outcome_OUTCOME_RESOLVED_DENIED:
		return &exitError{code: exitDenied}
	case pb.Outcome_OUTCOME_CANARY:
		return &exitError{code: exitCanary}
	default:
		return &exitError{code: exitGovernance}
	}
}

// printDecision prints a verified decision with its reason, its votes by lineage and the objections.
func (app *application) printDecision(decision *verify.Decision) error {
	return app.printReport(decision, audit.BuildReport(decision))
}

func (app *application) printReport(decision *verify.Decision, report audit.Report) error {
	if app.jsonOutput {
		return app.printJSON(report)
	}
	if report.Governance != nil {
		return app.printGovernanceEntry(report)
	}
	if report.Claim != nil {
		return app.printClaimEntry(report)
	}
	certificateKind := "receipt"
	if report.Full {
		certificateKind = "full certificate"
	}
	table := tabwriter.NewWriter(app.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: entry %d\n", report.Outcome, report.Index)
	for _, field := range [][2]string{
		{"reason", report.Reason},
		{"change", report.Change.Action + " " + report.Change.Resource},
		{"content", string(report.Change.Content)},
		{"proposal", report.ProposalID},
		{"client", report.Client},
		{"time", report.Time},
		{"verified", fmt.Sprintf("%s, checkpoint at log size %d", certificateKind, report.LogSize)},
		{"simulation", describeSimulation(report.Simulation)},
	} {
		fmt.Fprintf(table, "  %s:\t%s\n", field[0], escapeText(field[1]))
	}
	if len(report.Votes) > 0 && decision.IsDecidedByVotes() {
		fmt.Fprintln(table, "\n  LINEAGE\tWEIGHT\tENDORSE (MINIMUM)\tREJECT (BUDGET)\tABSTAIN OR LATE")
		for _, votes := range report.Votes {
			minimum := strconv.FormatUint(votes.Minimum, 10)
			if votes.Lineage == report.WaivedLineage {
				minimum = "waived"
			}
			fmt.Fprintf(table, "  %s\t%d\t%d (%s)\t%d (%d)\t%d\n", escapeText(votes.Lineage), votes.Weight, votes.Endorsing, minimum,
				votes.Rejecting, votes.RejectionBudget, votes.Abstaining)
		}
		fmt.Fprintf(table, "  total\t%d\t%d (needs %d)\t%d\t%d\n", report.TotalWeight, report.EndorsingWeight, report.Threshold,
			report.RejectingWeight, report.TotalWeight-report.EndorsingWeight-report.RejectingWeight)
	}
	if len(report.Objections)+len(report.Abstentions) > 0 {
		fmt.Fprintln(table)
	}
	for _, objection := range report.Objections {
		fmt.Fprintf(table, "  %d rejecting: %s\n", objection.ValidatorCount, escapeText(objection.Cause))
		if objection.Rationale != "" {
			fmt.Fprintf(table, "    a judge's rationale: %s\n", escapeText(objection.Rationale))
		}
	}
	for _, abstention := range report.Abstentions {
		fmt.Fprintf(table, "  %d abstaining: %s\n", abstention.ValidatorCount, strings.ReplaceAll(abstention.Reason, "_", " "))
	}
	return table.Flush()
}

func describeSimulation(isSimulation bool) string {
	if isSimulation {
		return "true (this log admits simulated judges and injected errors)"
	}
	return "false"
}
