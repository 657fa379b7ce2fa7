package main

import (
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

type recordCommand struct {
	cluster       clusterFlags
	plan          planFlags
	claimID, note string
	isApplied     bool
	isFailed      bool
}

func newRecordCommand(app *application) *cobra.Command {
	var record recordCommand
	command := &cobra.Command{
		Use:   "record (CERTIFICATE | --terraform-plan FILE) (--applied | --failed) --claim-id ID --config C",
		Short: "Record whether the changes that a gate passed were applied",
		Long: `Run this after applying, with the client, the claim ID and the certificate or plan of the gate.
After --failed, the gate passes again with that claim ID. After --applied, it passes for nobody.`,
		Example: `  declog record --terraform-plan plan.json --applied --claim-id "$RUN_ID" --config client.toml`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if record.isApplied == record.isFailed {
				return newUsageError("expected exactly one of --applied and --failed")
			}
			return record.cluster.callCluster(command, func(ctx context.Context, cluster *client.Client) error {
				return record.recordResult(ctx, app, cluster, arguments)
			})
		},
	}
	record.cluster.addFlags(command, defaultReadTimeout)
	record.plan.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&record.claimID, "claim-id", "", "the `ID` with which the gate passed")
	flags.StringVar(&record.note, "note", "", "`TEXT` for auditors, which stays in the log")
	flags.BoolVar(&record.isApplied, "applied", false, "all changes were applied")
	flags.BoolVar(&record.isFailed, "failed", false, "applying failed, possibly after some of the changes")
	cobra.CheckErr(command.MarkFlagRequired("claim-id"))
	return command
}

func (r *recordCommand) recordResult(ctx context.Context, app *application, cluster *client.Client, certificatePaths []string) error {
	if r.plan.path != "" {
		workspace, err := r.plan.loadWorkspace(terraform.OpenWorkspace)
		if err != nil {
			return err
		}
		for _, change := range workspace.Changes {
			certificatePaths = append(certificatePaths, workspace.GetCertificatePath(change))
		}
	}
	var indexes []uint64
	for _, path := range certificatePaths {
		certificate, err := verify.ReadCertificateFile(path)
		if err != nil {
			return err
		}
		decision, err := cluster.GetVerifier().VerifyCertificate(certificate)
		if err != nil {
			return fmt.Errorf("certificate %s is invalid: %w", path, err)
		}
		indexes = append(indexes, decision.Index)
	}
	if len(indexes) == 0 {
		return app.finishReport([]changeReport{}, nil, "recorded")
	}
	recorded, err := cluster.RecordResult(ctx, r.claimID, r.isApplied, r.note, indexes...)
	if err != nil {
		return err
	}
	return app.printDecision(recorded)
}

func (app *application) printClaimEntry(report audit.Report) error {
	table := tabwriter.NewWriter(app.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: entry %d\n  reason:\t%s\n  time:\t%s\n", report.Outcome, report.Index, escapeText(report.Reason), report.Time)
	fmt.Fprintf(table, "  verified:\tcheckpoint at log size %d\n  simulation:\t%s\n", report.LogSize, describeSimulation(report.Simulation))
	return table.Flush()
}
