package changecmd

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	"github.com/pilgrim-cloud/declog/verify"
)

type recordCommand struct {
	cluster       console.ClusterFlags
	plan          planFlags
	claimID, note string
	isApplied     bool
	isFailed      bool
	isEmergency   bool
}

func NewRecordCommand(app *console.Application) *cobra.Command {
	var record recordCommand
	command := &cobra.Command{
		Use:   "record [CERTIFICATE | --terraform-plan FILE] (--applied | --failed) (--claim-id ID | --emergency) --config C",
		Short: "Record whether the changes that a gate passed were applied",
		Long: `Run this after applying, with the client, the claim ID and the certificate, or the plan and --account, of the gate.
After --failed, the gate passes again with that claim ID. After --applied, it passes for nobody.
The claim of a gateway's call needs no certificate. After --failed, the gateway forwards that call again.`,
		Example: `  declog record --terraform-plan tfplan --account "$ACCOUNT" --applied --claim-id "$RUN_ID" --config client.toml`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if record.isApplied == record.isFailed {
				return console.NewUsageError("expected exactly one of --applied and --failed")
			}
			if record.isEmergency {
				return record.recordEmergencyResult(command, app, arguments[0])
			}
			if err := record.plan.loadPlan(command.Context()); err != nil {
				return err
			}
			return record.cluster.CallCluster(command, func(surveyCtx context.Context, cluster *client.Client) error {
				cluster.SurveyValidators(surveyCtx) // It fetches the latest epoch, whose responsive_window_ms bounds the wait.
				ctx, cancel := context.WithTimeout(command.Context(), record.cluster.Timeout+cluster.GetMaxClockWait())
				defer cancel()
				return record.recordResult(ctx, app, cluster, arguments)
			})
		},
	}
	record.cluster.AddFlags(command, console.DefaultReadTimeout)
	record.plan.addFlags(command)
	checkArguments := command.Args
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 && record.plan.path == "" && strings.HasPrefix(record.claimID, "gateway:") {
			return nil
		}
		return checkArguments(command, arguments)
	}
	flags := command.Flags()
	flags.StringVar(&record.claimID, "claim-id", "", "the `ID` with which the gate passed")
	flags.StringVar(&record.note, "note", "", "`TEXT` for auditors, which stays in the log")
	flags.BoolVar(&record.isApplied, "applied", false, "all changes were applied")
	flags.BoolVar(&record.isFailed, "failed", false, "applying failed, possibly after some of the changes")
	flags.BoolVar(&record.isEmergency, "emergency", false,
		"the argument is the emergency authorization that the gate passed; this needs no validator")
	command.MarkFlagsOneRequired("claim-id", "emergency")
	command.MarkFlagsMutuallyExclusive("emergency", "claim-id")
	command.MarkFlagsMutuallyExclusive("emergency", "terraform-plan")
	return command
}

func (r *recordCommand) recordResult(ctx context.Context, app *console.Application, cluster *client.Client, certificatePaths []string) error {
	if r.plan.path == "" && len(certificatePaths) == 0 {
		recorded, err := cluster.RecordExclusiveResult(ctx, r.claimID, r.isApplied, r.note)
		if err != nil {
			return err
		}
		return app.PrintDecision(recorded)
	}
	if r.plan.path != "" {
		r.plan.parsed.AllowsAnyAge = true // The gate has checked the age.
		workspace, err := r.plan.loadWorkspace(pipeline.OpenSubmitted)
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
		return finishReport(app, changeList{Changes: []changeReport{}}, nil, "recorded")
	}
	recorded, err := cluster.RecordResult(ctx, r.claimID, r.isApplied, r.note, indexes...)
	if err != nil {
		return err
	}
	return app.PrintDecision(recorded)
}
