package readcmd

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const defaultSearchTimeout = 10 * time.Minute

type searchCommand struct {
	cluster                           console.ClusterFlags
	resource, client                  string
	proposalID, outcome, since, until string
	firstIndex, count                 uint64
	isWaived                          bool
}

func NewSearchCommand(app *console.Application) *cobra.Command {
	var s searchCommand
	command := &cobra.Command{
		Use:   "search FILTERS --config C",
		Short: "Print the entries that match all filters, archived ones included",
		Long: `Print the matching entries in log order, as 'declog log' does. Each is verified and checked against the filters.
More validators than may lie search each range, so that they cannot omit a result.
The time grows with the range that is searched, so give --since and --until on a long log.`,
		Example: "  declog search --config D/client.toml --resource 'network/*' --outcome committed --since 2027-01-01",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			query, err := s.buildQuery()
			if err != nil {
				return err
			}
			return s.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				if err := s.printMatches(ctx, app, cluster, query); err != nil || query.GetOutcome() != pb.Outcome_OUTCOME_COMMITTED || s.isWaived {
					return err
				}
				return s.printApprovalNote(ctx, app, cluster, query)
			})
		},
	}
	s.cluster.AddFlags(command, defaultSearchTimeout)
	flags := command.Flags()
	flags.StringVar(&s.proposalID, "proposal", "", "the proposal's or action's `ID`")
	flags.StringVar(&s.resource, "resource", "", "the change's resource: a `NAME`, or a prefix followed by *")
	flags.StringVar(&s.client, "client", "", "the `NAME` of the client that proposed the change")
	flags.StringVar(&s.outcome, "outcome", "", "the `OUTCOME`, such as committed, refused or escalated")
	flags.StringVar(&s.since, "since", "", "decided at or after `TIME`: a date in UTC, or RFC 3339")
	flags.StringVar(&s.until, "until", "", "decided before `TIME`")
	flags.BoolVar(&s.isWaived, "waived", false, "only commits that were made while a lineage was waived")
	flags.Uint64Var(&s.firstIndex, "from", 0, "start at index `N`")
	flags.Uint64Var(&s.count, "count", 0, "stop after `N` entries; 0 means no limit")
	return command
}

func (s *searchCommand) buildQuery() (query *pb.SearchQuery, err error) {
	query = &pb.SearchQuery{Resource: s.resource, Client: s.client, Waived: s.isWaived}
	if s.proposalID != "" {
		id, err := signing.ParseDigest(s.proposalID)
		if err != nil {
			return nil, console.NewUsageError("--proposal is %q, expected 64 hexadecimal digits", s.proposalID)
		}
		query.ProposalId = id[:]
	}
	if s.outcome != "" {
		if query.Outcome = pb.Outcome(pb.Outcome_value["OUTCOME_"+strings.ToUpper(strings.ReplaceAll(s.outcome, "-", "_"))]); query.Outcome == 0 {
			return nil, console.NewUsageError("--outcome is %q, expected committed, refused, escalated or the outcome of a governance entry", s.outcome)
		}
	}
	if query.FirstTimeMs, err = parseTimeFlag("since", s.since); err != nil {
		return nil, err
	}
	if query.EndTimeMs, err = parseTimeFlag("until", s.until); err != nil {
		return nil, err
	}
	if err := search.ValidateQuery(query); err != nil {
		return nil, console.NewUsageError("no entry can match: %v", err)
	}
	return query, nil
}

// parseTimeFlag returns 0 for an empty value, and otherwise at least 1.
func parseTimeFlag(name, value string) (timeMs int64, err error) {
	if value == "" {
		return 0, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, value); err == nil {
			return max(parsed.UnixMilli(), 1), nil
		}
	}
	return 0, console.NewUsageError("--%s is %q, expected a time such as 2027-01-31 or 2027-01-31T12:00:00Z", name, value)
}

func (s *searchCommand) printMatches(ctx context.Context, app *console.Application, cluster *client.Client, query *pb.SearchQuery) error {
	var printedCount uint64
	for decision, err := range cluster.Search(ctx, query, s.firstIndex) {
		if errors.Is(err, client.ErrIncompleteSearch) && printedCount > 0 {
			return printNote(app, err.Error())
		} else if err == nil {
			err = writeLogLine(app.Stdout, decision, app.JSONOutput)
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
	return printNote(app, "no entry that this client may read matches")
}

// printApprovalNote points to the changes that were authorized without a commit.
func (s *searchCommand) printApprovalNote(ctx context.Context, app *console.Application, cluster *client.Client, query *pb.SearchQuery) error {
	query = proto.CloneOf(query) // Hedged requests may still read the original.
	query.Outcome = pb.Outcome_OUTCOME_RESOLVED_APPROVED
	for approval, err := range cluster.Search(ctx, query, s.firstIndex) {
		if err == nil {
			return printNote(app, fmt.Sprintf("operators approved other matching changes, first in entry %d; list them with --outcome resolved_approved", approval.Index))
		} else if !errors.Is(err, client.ErrIncompleteSearch) {
			return fmt.Errorf("search for changes that operators approved: %w", err)
		}
	}
	return nil
}

// printNote writes to standard error, as one JSON object if --json is set.
func printNote(app *console.Application, text string) error {
	if app.JSONOutput {
		return console.WriteJSON(app.Stderr, map[string]string{"note": text})
	}
	_, err := fmt.Fprintln(app.Stderr, "note:", console.EscapeText(text))
	return err
}
