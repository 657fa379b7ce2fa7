package changecmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/emergency"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// passEmergency is the gate for the emergency authorization at path.
func (g *gateCommand) passEmergency(command *cobra.Command, path string) error {
	directory, err := g.cluster.OpenEmergencyDirectory()
	if err != nil {
		return err
	}
	change, err := client.ReadProposalChange(g.proposalPath)
	if err != nil {
		return err
	}
	signed, err := directory.ReadAuthorization(path)
	if err != nil {
		return err
	}
	report := changeReport{
		Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent()),
	}
	g.cluster.IsForEmergency = true
	failure := g.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
		if err := consultLog(ctx, cluster, directory, signed.GetAction()); err != nil {
			return err
		}
		if err := directory.Pass(signed, directory.NewRequest(change), g.options.AllowSimulation); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, emergency.ContactTimeout)
		defer cancel()
		for _, entry := range appendEmergencyRecords(ctx, g.Application, cluster, directory) {
			if entry.ProposalID == signing.HashAction(signed.GetAction()) {
				report.Index = &entry.Index
			}
		}
		return nil
	})
	if failure == nil {
		report.Status = "passed"
		report.Reason = "emergency authorization, not a commit: " + signed.GetAction().GetReason()
		report.ExecuteBy = time.UnixMilli(signed.GetAction().GetEmergency().GetExpiresAtMs()).UTC().Format(time.RFC3339)
	} else if report.Status, report.Reason = "blocked", failure.Error(); errors.Is(failure, verify.ErrSimulation) {
		report.Reason += "; --allow-simulation accepts it"
	}
	return finishReport(g.Application, changeList{Changes: []changeReport{report}}, []error{failure}, "passed")
}

// consultLog uses what a reachable log knows: newer operators, and a pass of which a restored directory has no record.
func consultLog(ctx context.Context, cluster *client.Client, directory *emergency.Directory, action *pb.Action) error {
	ctx, cancel := context.WithTimeout(ctx, emergency.ContactTimeout)
	defer cancel()
	refreshed := make(chan error, 1)
	go func() { refreshed <- directory.RefreshConfiguration(ctx, cluster) }()
	if entry, err := cluster.GetByID(ctx, signing.HashAction(action)); err == nil {
		return errors.Join(fmt.Errorf("%w: entry %d records it", emergency.ErrUsed, entry.Index), <-refreshed)
	}
	return <-refreshed
}

// appendEmergencyRecords reports a failure only as a note, because the records stay on disk.
func appendEmergencyRecords(
	ctx context.Context, app *console.Application, cluster *client.Client, directory *emergency.Directory,
) []*verify.Decision {
	entries, err := directory.AppendRecords(ctx, cluster)
	if err != nil {
		_ = app.PrintNote(fmt.Sprintf("%v; 'declog emergency sync' appends it once the log is reachable", err))
	}
	return entries
}

// appendEarlierEmergencies precedes a claim, which must conflict with the emergency changes of the same executor.
func (g *gateCommand) appendEarlierEmergencies(ctx context.Context, cluster *client.Client) {
	if directory, err := g.cluster.OpenEmergencyDirectory(); err == nil {
		appendEmergencyRecords(ctx, g.Application, cluster, directory)
	} else if !errors.Is(err, emergency.ErrDisabled) {
		_ = g.PrintNote(err.Error())
	}
}

// recordEmergencyResult succeeds once the result is on disk.
func (r *recordCommand) recordEmergencyResult(command *cobra.Command, app *console.Application, path string) error {
	directory, err := r.cluster.OpenEmergencyDirectory()
	if err != nil {
		return err
	}
	signed, err := directory.ReadAuthorization(path)
	if err != nil {
		return err
	}
	kind, status := pb.ClaimKind_CLAIM_KIND_ABORTED, "failed"
	if r.isApplied {
		kind, status = pb.ClaimKind_CLAIM_KIND_APPLIED, "applied"
	}
	if err := directory.RecordResult(signed.GetAction(), kind, r.note); err != nil {
		return err
	}
	change := signed.GetAction().GetEmergency().GetChange()
	report := changeReport{
		Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent()),
		Status: status,
	}
	r.cluster.IsForEmergency = true
	return r.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
		appendEmergencyRecords(ctx, app, cluster, directory)
		return finishReport(app, changeList{Changes: []changeReport{report}}, nil, "recorded")
	})
}
