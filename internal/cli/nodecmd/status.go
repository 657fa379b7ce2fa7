package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type statusReport struct {
	Epoch          uint64 `json:"epoch"`
	LogID          string `json:"log_id"`
	Simulation     bool   `json:"simulation"`
	ValidatorCount int    `json:"validator_count"`
	QuorumSize     int    `json:"quorum_size"`
	ReadyCount     int    `json:"ready_count"`
	// Problems is empty only if every domain can commit.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
	// Validators is in the order of the configuration's endpoints.
	Validators []validatorStatus `json:"validators"`
	// The fields below are the account of the reference validator of health.Cluster.
	Leader string `json:"leader,omitempty"`
	Term   uint64 `json:"term"`
	*health.Report
	// HealthError tells why Report is nil.
	HealthError     string        `json:"health_error,omitempty"`
	LeastRedundancy *int32        `json:"least_redundancy,omitempty"`
	Drift           []driftStatus `json:"drift"`
}

type validatorStatus struct {
	Epoch                  uint64        `json:"epoch"`
	EpochEnding            bool          `json:"epoch_ending"`
	MissingShards          uint64        `json:"missing_shards"`
	Endpoint               string        `json:"endpoint"`
	Error                  string        `json:"error,omitempty"`
	Name                   string        `json:"name"`
	Ready                  bool          `json:"ready"`
	UnreadyCause           string        `json:"unready_cause,omitempty"`
	LagBlocks              uint64        `json:"lag_blocks"`
	HistoryComplete        bool          `json:"history_complete"`
	Term                   uint64        `json:"term"`
	Leader                 string        `json:"leader"`
	Height                 uint64        `json:"height"`
	LogSize                uint64        `json:"log_size"`
	LedgerTimeMs           int64         `json:"ledger_time_ms"`
	PendingProposals       uint64        `json:"pending_proposals"`
	UnresponsiveValidators []string      `json:"unresponsive_validators,omitempty"`
	StoredBytes            uint64        `json:"stored_bytes"`
	MaxRSSBytes            uint64        `json:"max_rss_bytes"`
	Archive                archiveStatus `json:"archive"`
	// Unusable means that a quorum reports the validator as unreachable, or its judge as failed.
	Unusable bool `json:"unusable"`
}

type archiveStatus struct {
	SealedLogSize      uint64 `json:"sealed_log_size"`
	FirstRetainedIndex uint64 `json:"first_retained_index"`
	FirstHotIndex      uint64 `json:"first_hot_index"`
	MissingSegments    uint64 `json:"missing_segments"`
	HotBytes           uint64 `json:"hot_bytes"`
	HotWindowBytes     uint64 `json:"hot_window_bytes"`
	HotWindowFull      bool   `json:"hot_window_full"`
	LeastRedundancy    *int32 `json:"least_redundancy,omitempty"`
	ObjectStoreError   string `json:"object_store_error,omitempty"`
}

func convertArchiveStatus(status *pb.ArchiveStatus) archiveStatus {
	if status == nil {
		return archiveStatus{}
	}
	return archiveStatus{
		SealedLogSize: status.SealedLogSize, FirstRetainedIndex: status.FirstRetainedIndex, FirstHotIndex: status.FirstHotIndex,
		MissingSegments: status.MissingSegments,
		HotBytes:        status.HotBytes, HotWindowBytes: status.HotWindowBytes, HotWindowFull: status.HotWindowFull,
		LeastRedundancy: status.LeastRedundancy, ObjectStoreError: status.ObjectStoreError,
	}
}

func NewStatusCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	command := &cobra.Command{
		Use:   "status --config C",
		Short: "Show the leader, and the health of each validator, lineage and domain",
		Long:  "Show the leader, and the health of each validator, lineage and domain. The validators' reports cannot be verified. The exit code is 1 unless every domain can commit.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.CallCluster(command, func(_ context.Context, cluster *client.Client) error {
				report := newStatusReport(health.CollectCluster(command.Context(), cluster, flags.Timeout))
				if err := printStatus(app, report); err != nil || len(report.Problems) == 0 {
					return err
				}
				return errors.New(strings.Join(report.Problems, "\n"))
			})
		},
	}
	flags.AddFlags(command, console.DefaultStatusTimeout)
	return command
}

func newStatusReport(cluster *health.Cluster) statusReport {
	log, reference := cluster.Log, cluster.Reference
	report := statusReport{
		LogID: log.ID.String(), Simulation: log.Genesis.GetSimulation(), Epoch: log.GetEpoch(),
		ValidatorCount: log.Committee.GetSize(), QuorumSize: log.Committee.GetQuorumSize(), ReadyCount: cluster.ReadyCount,
		Problems: cluster.ListProblems(), Warnings: cluster.ListWarnings(),
		Leader: reference.GetLeader(), Term: reference.GetTerm(), Report: cluster.Report,
		LeastRedundancy: convertArchiveStatus(reference.GetArchive()).LeastRedundancy, Drift: listDriftStatuses(reference),
	}
	if cluster.Err != nil {
		report.HealthError = cluster.Err.Error()
	}
	for _, endpoint := range cluster.Endpoints {
		status := endpoint.Status
		validator := validatorStatus{
			Endpoint: endpoint.Address, Name: status.GetValidator(), Ready: status.GetReady(), HistoryComplete: status.GetHistoryComplete(),
			Term: status.GetTerm(), Leader: status.GetLeader(), Height: status.GetHeight(), LogSize: status.GetLogSize(),
			LedgerTimeMs: status.GetLedgerTimeMs(), PendingProposals: status.GetPendingProposals(),
			UnresponsiveValidators: status.GetUnresponsiveValidators(),
			Epoch:                  status.GetEpoch(), EpochEnding: status.GetEpochEnding(), MissingShards: status.GetMissingShards(),
			StoredBytes: status.GetUsage().GetStoredBytes(), MaxRSSBytes: status.GetUsage().GetMaxRssBytes(),
			Archive: convertArchiveStatus(status.GetArchive()), UnreadyCause: status.GetUnreadyCause(),
			Unusable: slices.Contains(reference.GetOutage().GetUnusableValidators(), status.GetValidator()),
		}
		if endpoint.Err != nil {
			validator.Error = endpoint.Err.Error()
		} else {
			validator.LagBlocks = reference.GetHeight() - min(validator.Height, reference.GetHeight())
		}
		report.Validators = append(report.Validators, validator)
	}
	return report
}

func printStatus(app *console.Application, report statusReport) error {
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Log %s, simulation: %t, epoch %d\n%d of %d endpoints ready; ordering needs %d of %d validators\n",
		report.LogID, report.Simulation, report.Epoch, report.ReadyCount, len(report.Validators), report.QuorumSize, report.ValidatorCount)
	report.writeSummary(table)
	fmt.Fprintln(table, "\nENDPOINT\tVALIDATOR\tTERM\tLEADER\tHEIGHT\tLAG\tENTRIES\tPENDING\tSTATE")
	for _, validator := range report.Validators {
		state := "ready"
		switch {
		case validator.Error != "":
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t-\t-\tunreachable: %s\n", console.EscapeText(validator.Endpoint), console.EscapeText(validator.Error))
			continue
		case validator.EpochEnding:
			state = "changing membership"
		case !validator.Ready:
			state = "not ready: " + console.EscapeText(validator.UnreadyCause)
		case validator.Unusable:
			state = "ready, but its judge has failed or its peers cannot reach it"
		case validator.Archive.ObjectStoreError != "":
			state = "ready, object store failed: " + console.EscapeText(validator.Archive.ObjectStoreError)
		case validator.Archive.MissingSegments > 1: // The latest one is often still on its way.
			state = fmt.Sprintf("ready, restoring history: %d segments left", validator.Archive.MissingSegments)
		case validator.MissingShards > 0:
			state = fmt.Sprintf("ready, restoring history: %d shards left", validator.MissingShards)
		case !validator.HistoryComplete:
			state = "ready, restoring history"
		}
		if validator.Archive.HotWindowFull {
			state = "hot window full, admits nothing; " + state
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d\t%d\t%d\t%d\t%s\n", console.EscapeText(validator.Endpoint), console.EscapeText(validator.Name),
			validator.Term, console.EscapeText(validator.Leader), validator.Height, validator.LagBlocks, validator.LogSize, validator.PendingProposals, state)
	}
	report.writeHealth(table)
	return table.Flush()
}
