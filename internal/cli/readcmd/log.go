package readcmd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

type LogCommand struct {
	Cluster    console.ClusterFlags
	FirstIndex uint64
	count      uint64
	follow     bool

	onStaleEnd func()
}

// AllowStaleEnd lets ReadEntries succeed without a quorum, with a note on standard error.
func (l *LogCommand) AllowStaleEnd(app *console.Application) {
	l.onStaleEnd = func() { _ = app.PrintNote(audit.StaleEndNotice) }
}

func NewLogCommand(app *console.Application) *cobra.Command {
	var reader LogCommand
	reader.AllowStaleEnd(app)
	command := &cobra.Command{
		Use:   "log --config C",
		Short: "Print the log, one verified entry per line",
		Long: `Print the log in order and without gaps. Each entry is verified against a quorum-signed checkpoint and the commit rule.
The timeout applies to each entry, and not at all with --follow.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := reader.Cluster.OpenClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			reader.SelectFirstIndex(command, app, cluster)
			output := bufio.NewWriter(app.Stdout)
			return errors.Join(reader.printEntries(command.Context(), cluster, output, app.JSONOutput), output.Flush())
		},
	}
	reader.addFlags(command)
	command.Flags().BoolVar(&reader.follow, "follow", false, "wait for new entries until interrupted")
	return command
}

func (l *LogCommand) addFlags(command *cobra.Command) {
	l.Cluster.AddFlags(command, console.DefaultReadTimeout)
	command.Flags().Uint64Var(&l.FirstIndex, "from", 0, "start at index `N` (default: the first retained entry)")
	command.Flags().Uint64Var(&l.count, "count", 0, "stop after `N` entries; 0 means no limit")
}

// shortSurveyTimeout bounds the delay by a silent validator if entry 0 is readable.
const shortSurveyTimeout = time.Second

// SelectFirstIndex starts at the first retained entry unless --from is given.
func (l *LogCommand) SelectFirstIndex(command *cobra.Command, app *console.Application, cluster *client.Client) {
	if command.Flags().Changed("from") {
		return
	}
	l.FirstIndex = findFirstIndex(command.Context(), cluster.GetByIndex, func(ctx context.Context) uint64 { return app.SkipPrunedEntries(ctx, cluster, 0) })
}

func findFirstIndex(ctx context.Context, getEntry func(context.Context, uint64) (*verify.Decision, error), surveyFirstIndex func(context.Context) uint64) uint64 {
	lookupCtx, cancel := context.WithTimeout(ctx, console.DefaultStatusTimeout)
	defer cancel()
	// One hot window can still have entry 0 after retention has deleted it. Reading the log reports any other error.
	if _, err := getEntry(lookupCtx, 0); !errors.Is(err, client.ErrNotFound) {
		ctx, cancel = context.WithTimeout(ctx, shortSurveyTimeout)
		defer cancel()
	}
	return surveyFirstIndex(ctx)
}

func (l *LogCommand) printEntries(ctx context.Context, cluster *client.Client, output *bufio.Writer, asJSON bool) error {
	return l.ReadEntries(ctx, cluster, func(decision *verify.Decision) error {
		if err := writeLogLine(output, decision, asJSON); err != nil || !l.follow {
			return err
		}
		return output.Flush()
	})
}

func (l *LogCommand) getRange() audit.LogRange {
	return audit.LogRange{FirstIndex: l.FirstIndex, Count: l.count, IsFollowed: l.follow, Timeout: l.Cluster.Timeout, OnStaleEnd: l.onStaleEnd}
}

// ReadEntries calls handleEntry for each entry of the selected range.
func (l *LogCommand) ReadEntries(ctx context.Context, cluster *client.Client, handleEntry func(*verify.Decision) error) error {
	return l.getRange().ReadEntries(ctx, cluster, handleEntry)
}

func writeLogLine(output io.Writer, decision *verify.Decision, asJSON bool) error {
	summary := audit.SummarizeDecision(decision)
	if asJSON {
		return console.WriteJSON(output, summary)
	}
	if summary.Governance != nil || summary.Claim != nil {
		_, err := fmt.Fprintf(output, "%d  %s  %-9s  %s\n", summary.Index, summary.Time, summary.Outcome, console.EscapeText(summary.Reason))
		return err
	}
	outcome := summary.Outcome
	if summary.EscalationReason != "" {
		outcome += " (" + summary.EscalationReason + ")"
	}
	_, err := fmt.Fprintf(output, "%d  %s  %-9s  %s %s  by %s\n", summary.Index, summary.Time, outcome,
		console.EscapeText(summary.Change.Action), console.EscapeText(summary.Change.Resource), console.EscapeText(summary.Client))
	return err
}
