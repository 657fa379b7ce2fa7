package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const defaultSearchTimeout = 10 * time.Minute

type searchCommand struct {
	cluster                           clusterFlags
	resource, client                  string
	proposalID, outcome, since, until string
	firstIndex, count                 uint64
}

func newSearchCommand(app *application) *cobra.Command {
	var s searchCommand
	command := &cobra.Command{
		Use:   "search FILTERS --config C",
		Short: "Print the entries that match all filters, archived ones included",
		Long: `Print the matching entries in log order, as 'declog log' does. Each is verified and checked against the filters.
More validators than may lie search each range, so that they cannot omit a result.
The time grows with the range that is searched, so give --since and --until on a long log.`,
		Example: "  declog search --config D/client.toml --resource network/prod --outcome committed --since 2027-01-01",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			query, err := s.buildQuery()
			if err != nil {
				return err
			}
			return s.cluster.callCluster(command, func(ctx context.Context, cluster *client.Client) error {
				return s.printMatches(ctx, app, cluster, query)
			})
		},
	}
	s.cluster.addFlags(command, defaultSearchTimeout)
	flags := command.Flags()
	flags.StringVar(&s.proposalID, "proposal", "", "the proposal's or action's `ID`")
	flags.StringVar(&s.resource, "resource", "", "the exact `NAME` of the change's resource")
	flags.StringVar(&s.client, "client", "", "the `NAME` of the client that proposed the change")
	flags.StringVar(&s.outcome, "outcome", "", "the `OUTCOME`, such as committed, refused or escalated")
	flags.StringVar(&s.since, "since", "", "decided at or after `TIME`: a date in UTC, or RFC 3339")
	flags.StringVar(&s.until, "until", "", "decided before `TIME`")
	flags.Uint64Var(&s.firstIndex, "from", 0, "start at index `N`")
	flags.Uint64Var(&s.count, "count", 0, "stop after `N` entries; 0 means no limit")
	return command
}

func (s *searchCommand) buildQuery() (query *pb.SearchQuery, err error) {
	query = &pb.SearchQuery{Resource: s.resource, Client: s.client}
	if s.proposalID != "" {
		id, err := signing.ParseDigest(s.proposalID)
		if err != nil {
			return nil, newUsageError("--proposal is %q, expected 64 hexadecimal digits", s.proposalID)
		}
		query.ProposalId = id[:]
	}
	if s.outcome != "" {
		if query.Outcome = pb.Outcome(pb.Outcome_value["OUTCOME_"+strings.ToUpper(strings.ReplaceAll(s.outcome, "-", "_"))]); query.Outcome == 0 {
			return nil, newUsageError("--outcome is %q, expected committed, refused, escalated or the outcome of a governance entry", s.outcome)
		}
	}
	if query.FirstTimeMs, err = parseTimeFlag("since", s.since); err != nil {
		return nil, err
	}
	query.EndTimeMs, err = parseTimeFlag("until", s.until)
	return query, err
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
	return 0, newUsageError("--%s is %q, expected a time such as 2027-01-31 or 2027-01-31T12:00:00Z", name, value)
}

func (s *searchCommand) printMatches(ctx context.Context, app *application, cluster *client.Client, query *pb.SearchQuery) error {
	var printedCount uint64
	for decision, err := range cluster.Search(ctx, query, s.firstIndex) {
		if err == nil {
			err = writeLogLine(app.stdout, decision, app.jsonOutput)
		}
		if printedCount++; err != nil || printedCount == s.count {
			return err
		}
	}
	return nil
}
