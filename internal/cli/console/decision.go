package console

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ConvertOutcome returns the error that gives an outcome its exit code.
func ConvertOutcome(outcome pb.Outcome) error {
	switch outcome {
	case pb.Outcome_OUTCOME_COMMITTED:
		return nil
	case pb.Outcome_OUTCOME_REFUSED:
		return &ExitError{Code: ExitRefused}
	case pb.Outcome_OUTCOME_ESCALATED:
		return &ExitError{Code: ExitEscalated}
	case pb.Outcome_OUTCOME_RESOLVED_APPROVED:
		return &ExitError{Code: ExitApproved}
	case pb.Outcome_OUTCOME_RESOLVED_DENIED:
		return &ExitError{Code: ExitDenied}
	case pb.Outcome_OUTCOME_OBSERVED:
		return &ExitError{Code: ExitObserved}
	case pb.Outcome_OUTCOME_CANARY:
		return &ExitError{Code: ExitCanary}
	default:
		return &ExitError{Code: ExitGovernance}
	}
}

// ConvertDecision is ConvertOutcome, except that a commit whose waiver is unproven does not exit with 0.
func ConvertDecision(decision *verify.Decision) error {
	if err := decision.CheckWaiverProof(); err != nil {
		return &ExitError{Code: ExitUnprovenWaiver, Err: fmt.Errorf("%w; if the operators had signed that waiver "+
			"before release 0.5, run 'declog verify' with --accept-unproven-waiver", err)}
	}
	return ConvertOutcome(decision.Outcome)
}

// PrintDecision prints a verified decision with its reason, its votes by lineage and the objections.
func (app *Application) PrintDecision(decision *verify.Decision) error {
	return app.PrintReport(decision, audit.BuildReport(decision))
}

func (app *Application) PrintReport(decision *verify.Decision, report audit.Report) error {
	if app.JSONOutput {
		return app.PrintJSON(report)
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
	proposer := report.Client
	if report.Caller != "" {
		proposer += ", for caller " + report.Caller
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: entry %d\n", report.Outcome, report.Index)
	for _, field := range [][2]string{
		{"reason", report.Reason},
		{"change", report.Change.Action + " " + report.Change.Resource},
		{"content", string(report.Change.Content)},
		{"proposal", report.ProposalID},
		{"client", proposer},
		{"time", report.Time},
		{"verified", fmt.Sprintf("%s, checkpoint at log size %d", certificateKind, report.LogSize)},
		{"simulation", describeSimulation(report.Simulation)},
	} {
		fmt.Fprintf(table, "  %s:\t%s\n", field[0], EscapeText(field[1]))
	}
	if decision.Outcome == pb.Outcome_OUTCOME_OBSERVED {
		fmt.Fprintln(table, "\n  LINEAGE\tWEIGHT\tENDORSE\tREJECT\tABSTAIN OR LATE")
		for _, votes := range report.Votes {
			fmt.Fprintf(table, "  %s\t%d\t%d\t%d\t%d\n", EscapeText(votes.Lineage), votes.Weight, votes.Endorsing, votes.Rejecting, votes.Abstaining)
		}
	} else if len(report.Votes) > 0 && decision.IsDecidedByVotes() {
		fmt.Fprintln(table, "\n  LINEAGE\tWEIGHT\tENDORSE (MINIMUM)\tREJECT (BUDGET)\tABSTAIN OR LATE")
		for _, votes := range report.Votes {
			minimum := strconv.FormatUint(votes.Minimum, 10)
			if votes.Lineage == report.WaivedLineage {
				minimum = "waived"
			}
			fmt.Fprintf(table, "  %s\t%d\t%d (%s)\t%d (%d)\t%d\n", EscapeText(votes.Lineage), votes.Weight, votes.Endorsing, minimum,
				votes.Rejecting, votes.RejectionBudget, votes.Abstaining)
		}
		fmt.Fprintf(table, "  total\t%d\t%d (needs %d)\t%d\t%d\n", report.TotalWeight, report.EndorsingWeight, report.Threshold,
			report.RejectingWeight, report.TotalWeight-report.EndorsingWeight-report.RejectingWeight)
	}
	if len(report.Objections)+len(report.Abstentions) > 0 {
		fmt.Fprintln(table)
	}
	for _, objection := range report.Objections {
		fmt.Fprintf(table, "  %d rejecting: %s\n", objection.ValidatorCount, EscapeText(objection.Cause))
		if objection.Rationale != "" {
			fmt.Fprintf(table, "    a judge's rationale: %s\n", EscapeText(objection.Rationale))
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

// printGovernanceEntry is printDecision for an entry that operators signed.
func (app *Application) printGovernanceEntry(report audit.Report) error {
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: entry %d\n", report.Outcome, report.Index)
	fmt.Fprintf(table, "  reason:\t%s\n  action:\t%s\n  time:\t%s\n", EscapeText(report.Reason), report.ProposalID, report.Time)
	signatures := "operators' signatures, "
	if report.Governance.Team != "" {
		signatures = "reviewers' signatures and scope, "
	}
	if len(report.Governance.Operators) == 0 {
		signatures = ""
	}
	fmt.Fprintf(table, "  verified:\t%scheckpoint at log size %d\n  simulation:\t%s\n\n", signatures, report.LogSize, describeSimulation(report.Simulation))
	WriteIndented(table, report.Governance.Effects)
	return table.Flush()
}

func (app *Application) printClaimEntry(report audit.Report) error {
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: entry %d\n  reason:\t%s\n  time:\t%s\n", report.Outcome, report.Index, EscapeText(report.Reason), report.Time)
	fmt.Fprintf(table, "  verified:\tcheckpoint at log size %d\n  simulation:\t%s\n", report.LogSize, describeSimulation(report.Simulation))
	return table.Flush()
}
