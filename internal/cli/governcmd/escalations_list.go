package governcmd

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/cli/readcmd"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

type listCommand struct {
	*console.Application
	selectionFlags
	reader                readcmd.LogCommand
	isGrouped, isFollowed bool
}

func newListEscalationsCommand(app *console.Application) *cobra.Command {
	l := &listCommand{Application: app}
	l.reader.AllowStaleEnd(app)
	command := &cobra.Command{
		Use:   "list [--groups | --follow] --config C",
		Short: "List escalations, by default the open ones",
		Long: `List the open escalations in log order. They come from the index of more validators than may lie, which needs a quorum.
With --from or another --state, it reads and verifies the log to its end instead, so pass --from on a long log.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return l.runList(command) },
	}
	l.reader.Cluster.AddFlags(command, console.DefaultReadTimeout)
	l.addFlags(command, "reason")
	flags := command.Flags()
	flags.Uint64Var(&l.reader.FirstIndex, "from", 0, "read the log from index `N`")
	flags.StringVar(&l.filter.State, "state", audit.StateOpen, "`STATE`: open, approved, denied or all")
	flags.BoolVar(&l.isGrouped, "groups", false, "print one line for each cause, client and plan")
	flags.BoolVar(&l.isFollowed, "follow", false, "then print each new escalation and resolution until interrupted")
	for _, name := range []string{"follow", "limit", "resource"} {
		command.MarkFlagsMutuallyExclusive("groups", name)
	}
	command.MarkFlagsMutuallyExclusive("group", "follow")
	return command
}

func (l *listCommand) runList(command *cobra.Command) error {
	if err := l.completeFilter(command); err != nil {
		return err
	}
	if l.filter.State == audit.StateOpen && !command.Flags().Changed("from") {
		return l.reader.Cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
			if l.isGrouped {
				return l.printGroups(ctx, cluster)
			}
			return l.printOpen(ctx, command.Context(), cluster)
		})
	} else if l.isGrouped || l.isFollowed || l.filter.GroupIndex != nil {
		return console.NewUsageError("--group, --groups and --follow exclude --from and --state")
	}
	cluster, err := l.reader.Cluster.OpenClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	l.reader.SelectFirstIndex(command, l.Application, cluster)
	collector := audit.EscalationCollector{Filter: l.filter}
	err = l.reader.ReadEntries(command.Context(), cluster, func(decision *verify.Decision) error {
		collector.AddEntry(decision)
		return nil
	})
	if err != nil {
		return err
	}
	escalations, omittedCount := audit.KeepLatest(collector.ListEscalations(), int(l.limit))
	printOmittedCount(l.Application, omittedCount)
	return l.printEscalations(escalationsHeader, escalations...)
}

// printOpen follows the log until followCtx ends, from a size that it read before the list, so that it misses nothing.
func (l *listCommand) printOpen(ctx, followCtx context.Context, cluster *client.Client) (err error) {
	var logSize uint64
	if l.isFollowed {
		if logSize, err = cluster.GetLogSize(ctx); err != nil {
			return err
		}
	}
	queue, err := l.fetchQueue(ctx, l.Application, cluster)
	if err != nil {
		return err
	}
	escalations, omittedCount, err := l.describeQueue(ctx, cluster, queue)
	if err != nil {
		return err
	}
	printOmittedCount(l.Application, omittedCount)
	if err := l.printEscalations(escalationsHeader, escalations...); err != nil || !l.isFollowed {
		return err
	}
	follower := audit.QueueFollower{
		FirstIndex: logSize, HandleChange: func(changed audit.Escalation) error {
			return l.printEscalations("",
				changed)
		},
	}
	group, followCtx := errgroup.WithContext(followCtx)
	group.Go(func() error {
		return audit.FollowEscalations(followCtx, cluster, l.filter, logSize, escalations, follower.AddChange)
	})
	if queue.Gap != "" {
		group.Go(func() error {
			return follower.CloseGap(followCtx, escalations, gapRetryInterval,
				func(ctx context.Context) ([]audit.Escalation, bool, error) {
					ctx, cancel := context.WithTimeout(ctx, l.reader.Cluster.Timeout)
					defer cancel()
					later, err := audit.FetchQueue(ctx, cluster, l.filter)
					if err != nil {
						return nil, true, err
					}
					open, _, err := l.describeQueue(ctx, cluster, later)
					return open, later.Gap != "", err
				})
		})
	}
	return group.Wait()
}

// gapRetryInterval separates the lists of --follow while they omit older escalations.
const gapRetryInterval = 5 * time.Second

func (l *listCommand) describeQueue(
	ctx context.Context, cluster *client.Client, queue *audit.Queue,
) (escalations []audit.Escalation, omittedCount int, err error) {
	entries, omittedCount, err := queue.FetchEntries(ctx, cluster, int(l.limit))
	for _, entry := range entries {
		escalations = append(escalations, audit.DescribeEscalation(entry, nil))
	}
	return escalations, omittedCount, err
}

const escalationsHeader = "INDEX\tTIME\tSTATE\tREASON\tDOMAIN\tCLIENT\tCHANGE\n"

func (l *listCommand) printEscalations(header string, escalations ...audit.Escalation) error {
	return printRows(l.Application, header, escalations, func(e audit.Escalation) []any {
		return []any{e.Index, e.Time, e.State, formatCause(e.EscalationReason, e.Lineages), e.Domain, e.Client, e.Change.Action + " " + e.Change.Resource}
	})
}

func (l *listCommand) printGroups(ctx context.Context, cluster *client.Client) error {
	queue, err := l.fetchQueue(ctx, l.Application, cluster)
	if err != nil {
		return err
	}
	return printRows(l.Application, "GROUP\tCOUNT\tOLDEST\tREASON\tDOMAIN\tCLIENT\tPLAN\n", queue.Groups, func(g audit.EscalationGroup) []any {
		return []any{g.GroupIndex, len(g.Indexes), g.OldestTime, formatCause(g.Reason, g.Lineages), g.Domain, g.Client, g.Plan}
	})
}

func formatCause(reason string, lineages []string) string {
	return strings.Join(append([]string{reason}, lineages...), " ")
}

// printRows prints a table, or one JSON object per row.
func printRows[T any](app *console.Application, header string, rows []T, listCells func(T) []any) error {
	if app.JSONOutput {
		for _, row := range rows {
			if err := app.PrintJSON(row); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, header)
	for _, row := range rows {
		var cells []string
		for _, cell := range listCells(row) {
			cells = append(cells, console.EscapeText(cmp.Or(fmt.Sprint(cell), "-")))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}
