package readcmd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const defaultSearchTimeout = 10 * time.Minute

type searchCommand struct {
	cluster           console.ClusterFlags
	filter            audit.SearchFilter
	firstIndex, count uint64
	isCSV             bool
}

func NewSearchCommand(app *console.Application) *cobra.Command {
	var s searchCommand
	command := &cobra.Command{
		Use:   "search FILTERS --config C",
		Short: "Print the entries that match all filters, archived ones included",
		Long: `Print the matching entries in log order, as 'declog log' does. Each is verified and checked against the filters.
More validators than may lie search each range, so that they cannot omit a result.
An index serves all filters except --domain, --action and --outcome committed. With only those, the time grows
with the range that is searched, so give --since and --until on a long log.`,
		Example: "  declog search --config D/client.toml --resource 'network/*' --outcome committed --since 2027-01-01",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			query, err := s.filter.BuildQuery()
			if err != nil {
				return console.NewUsageError("%w", err)
			} else if s.isCSV && app.JSONOutput {
				return console.NewUsageError("--csv excludes --json")
			}
			return s.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				if err := s.printMatches(ctx, app, cluster, query); err != nil {
					return err
				}
				return s.printApprovalNote(ctx, app, cluster, query)
			})
		},
	}
	s.cluster.AddFlags(command, defaultSearchTimeout)
	flags := command.Flags()
	flags.StringVar(&s.filter.ProposalID, "proposal", "", "the proposal's or action's `ID`")
	flags.StringVar(&s.filter.Resource, "resource", "", "the change's resource: a `NAME`, or a prefix followed by *")
	flags.StringVar(&s.filter.Client, "client", "", "the `NAME` of the client that proposed the change")
	flags.StringVar(&s.filter.IdempotencyKey, "idempotency-key", "", "the proposal's idempotency `KEY`")
	flags.StringVar(&s.filter.Caller, "caller", "", "the `CALLER` for which a gateway proposed the change")
	flags.StringVar(&s.filter.Principal, "principal", "", "the `PRINCIPAL` of a grant or revocation, such as user/bob")
	flags.StringVar(&s.filter.Domain, "domain", "", "the `DOMAIN` of the decision, or of the escalation that a resolution answers")
	flags.StringVar(&s.filter.Action, "action", "", "the change's action: a `NAME`, or a prefix followed by *")
	flags.BoolVar(&s.isCSV, "csv", false, "print CSV, with the endorsers, rejecters and operators of each entry")
	flags.StringVar(&s.filter.Outcome, "outcome", "", "the `OUTCOME`, such as committed, refused or escalated")
	flags.StringVar(&s.filter.Since, "since", "", "decided at or after `TIME`: a date in UTC, or RFC 3339")
	flags.StringVar(&s.filter.Until, "until", "", "decided before `TIME`")
	flags.BoolVar(&s.filter.IsWaived, "waived", false, "only commits that were made while a lineage was waived")
	flags.Uint64Var(&s.firstIndex, "from", 0, "start at index `N`")
	flags.Uint64Var(&s.count, "count", 0, "stop after `N` entries; 0 means no limit")
	return command
}

func (s *searchCommand) printMatches(ctx context.Context, app *console.Application, cluster *client.Client, query *pb.SearchQuery) error {
	writeEntry := func(decision *verify.Decision) error { return writeLogLine(app.Stdout, decision, app.JSONOutput) }
	if s.isCSV {
		writeEntry = func(decision *verify.Decision) error { return audit.WriteCSVRow(app.Stdout, decision) }
		if err := audit.WriteCSVHeader(app.Stdout); err != nil {
			return err
		}
	}
	var printedCount uint64
	for decision, err := range cluster.Search(ctx, query, s.firstIndex) {
		if errors.Is(err, client.ErrIncompleteSearch) && printedCount > 0 {
			return app.PrintNote(err.Error())
		} else if err == nil {
			err = writeEntry(decision)
		}
		if printedCount++; err != nil || printedCount == s.count {
			return err
		}
	}
	if printedCount > 0 {
		return nil
	}
	if err := search.CheckWildcards(query); err != nil {
		return console.NewUsageError("no entry matches, and %v", err)
	}
	return app.PrintNote("no entry that this client may read matches")
}

// printApprovalNote points to the changes that were authorized without a commit.
func (s *searchCommand) printApprovalNote(ctx context.Context, app *console.Application, cluster *client.Client, query *pb.SearchQuery) error {
	index, err := audit.FindFirstApproval(ctx, cluster, query, s.firstIndex)
	if index == nil {
		return err
	}
	return app.PrintNote(fmt.Sprintf("operators approved other matching changes, first in entry %d; list them with --outcome resolved_approved", *index))
}
