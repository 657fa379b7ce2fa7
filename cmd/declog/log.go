package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

type logCommand struct {
	cluster    clusterFlags
	firstIndex uint64
	count      uint64
	follow     bool
}

func newLogCommand(app *application) *cobra.Command {
	var reader logCommand
	command := &cobra.Command{
		Use:   "log --config C",
		Short: "Print the log, one verified entry per line",
		Long: `Print the log in order and without gaps. Each entry is verified against a quorum-signed checkpoint and the commit rule.
The timeout applies to each entry, and not at all with --follow.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := reader.cluster.openClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			reader.selectFirstIndex(command, app, cluster)
			output := bufio.NewWriter(app.stdout)
			return errors.Join(reader.printEntries(command.Context(), cluster, output, app.jsonOutput), output.Flush())
		},
	}
	reader.addFlags(command)
	command.Flags().BoolVar(&reader.follow, "follow", false, "wait for new entries until interrupted")
	return command
}

func (l *logCommand) addFlags(command *cobra.Command) {
	l.cluster.addFlags(command, defaultReadTimeout)
	command.Flags().Uint64Var(&l.firstIndex, "from", 0, "start at index `N` (default: the first retained entry)")
	command.Flags().Uint64Var(&l.count, "count", 0, "stop after `N` entries; 0 means no limit")
}

// selectFirstIndex starts at the first retained entry unless --from is given.
func (l *logCommand) selectFirstIndex(command *cobra.Command, app *application, cluster *client.Client) {
	if command.Flags().Changed("from") {
		return
	}
	// One request is cheaper than a survey of all validators. Reading the log reports any other error.
	ctx, cancel := context.WithTimeout(command.Context(), defaultStatusTimeout)
	defer cancel()
	if _, err := cluster.GetByIndex(ctx, 0); errors.Is(err, client.ErrNotFound) {
		l.firstIndex = app.skipPrunedEntries(command.Context(), cluster, 0)
	}
}

func (l *logCommand) printEntries(ctx context.Context, cluster *client.Client, output *bufio.Writer, asJSON bool) error {
	return l.readEntries(ctx, cluster, func(decision *verify.Decision) error {
		if err := writeLogLine(output, decision, asJSON); err != nil || !l.follow {
			return err
		}
		return output.Flush()
	})
}

// readEntries calls handleEntry for each entry of the selected range.
func (l *logCommand) readEntries(ctx context.Context, cluster *client.Client, handleEntry func(*verify.Decision) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(l.cluster.timeout, func() { cancel(context.DeadlineExceeded) })
	defer stallTimer.Stop()
	entries := cluster.ReadLog(ctx, l.firstIndex)
	if l.follow {
		stallTimer.Stop()
		entries = cluster.FollowLog(ctx, l.firstIndex)
	}
	for decision, err := range entries {
		switch {
		case errors.Is(context.Cause(ctx), context.DeadlineExceeded):
			return errors.Join(fmt.Errorf("no answer within %s", l.cluster.timeout), err)
		case l.follow && ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		}
		stallTimer.Stop() // A slow consumer of the output is not a stalled cluster.
		if err := handleEntry(decision); err != nil {
			return err
		}
		if decision.Index-l.firstIndex+1 == l.count {
			break
		}
		if !l.follow {
			stallTimer.Reset(l.cluster.timeout)
		}
	}
	return nil
}

func writeLogLine(output io.Writer, decision *verify.Decision, asJSON bool) error {
	summary := audit.SummarizeDecision(decision)
	if asJSON {
		return writeJSON(output, summary)
	}
	if summary.Governance != nil || summary.Claim != nil {
		_, err := fmt.Fprintf(output, "%d  %s  %-9s  %s\n", summary.Index, summary.Time, summary.Outcome, escapeText(summary.Reason))
		return err
	}
	outcome := summary.Outcome
	if summary.EscalationReason != "" {
		outcome += " (" + summary.EscalationReason + ")"
	}
	_, err := fmt.Fprintf(output, "%d  %s  %-9s  %s %s  by %s\n", summary.Index, summary.Time, outcome,
		escapeText(summary.Change.Action), escapeText(summary.Change.Resource), escapeText(summary.Client))
	return err
}
