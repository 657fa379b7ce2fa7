package governcmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

// selectionFlags select escalations.
type selectionFlags struct {
	filter     audit.EscalationFilter
	groupIndex uint64
	limit      uint16
	selectors  []console.EntrySelector
}

func (s *selectionFlags) addFlags(command *cobra.Command, reasonFlagName string) {
	s.filter.State = audit.StateOpen
	flags := command.Flags()
	flags.Uint16Var(&s.limit, "limit", 0, "only the latest `N`; 0 means no limit")
	flags.Uint64Var(&s.groupIndex, "group", 0, "only the escalation at `INDEX` and the earlier ones of its group")
	flags.StringVar(&s.filter.Reason, reasonFlagName, "", "only this `REASON`, such as lineage_dissent or uncalibrated")
	flags.StringVar(&s.filter.Domain, "domain", "", "only this `DOMAIN`")
	flags.StringVar(&s.filter.Client, "client", "", "only proposals of this `CLIENT`")
	flags.StringVar(&s.filter.Plan, "plan", "", "only changes of the Terraform plan with this `ID`")
	flags.StringVar(&s.filter.Lineage, "lineage", "", "only escalations that name this `LINEAGE`")
	flags.StringVar(&s.filter.ResourcePrefix, "resource", "", "only resources with this `PREFIX`")
}

func (s *selectionFlags) completeFilter(command *cobra.Command) error {
	if command.Flags().Changed("group") {
		s.filter.GroupIndex = &s.groupIndex
	}
	if err := s.filter.Validate(); err != nil {
		return console.NewUsageError("%w", err)
	}
	return nil
}

func (s *selectionFlags) fetchQueue(ctx context.Context, app *console.Application, cluster *client.Client) (*audit.Queue, error) {
	queue, err := audit.FetchQueue(ctx, cluster, s.filter)
	if err == nil && queue.Gap != "" {
		err = app.PrintNote(queue.Gap)
	}
	return queue, err
}

func (s *selectionFlags) fetchOpenEntries(ctx context.Context, app *console.Application, cluster *client.Client) ([]*verify.Decision, error) {
	queue, err := s.fetchQueue(ctx, app, cluster)
	if err != nil {
		return nil, err
	}
	entries, omittedCount, err := queue.FetchEntries(ctx, cluster, int(s.limit))
	printOmittedCount(app, omittedCount)
	return entries, err
}

func printOmittedCount(app *console.Application, omittedCount int) {
	if omittedCount > 0 {
		fmt.Fprintf(app.Stderr, "%d earlier escalations exceed --limit and are omitted.\n", omittedCount)
	}
}

// parseSelection is completeFilter for a command that signs, and that also takes INDEX|ID arguments.
func (s *selectionFlags) parseSelection(command *cobra.Command, arguments []string) error {
	for _, argument := range arguments {
		selector, err := console.ParseEntrySelector(argument)
		if err != nil {
			return err
		}
		s.selectors = append(s.selectors, selector)
	}
	if err := requireNonemptyFlags(command, "cause", "domain", "client", "plan", "lineage", "resource", "team"); err != nil {
		return err
	}
	return s.completeFilter(command)
}

// requireNonemptyFlags keeps an unset shell variable from widening what a command does.
func requireNonemptyFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
			return console.NewUsageError("--%s is empty", name)
		}
	}
	return nil
}

func (s *selectionFlags) hasFilter() bool {
	return s.filter != (audit.EscalationFilter{State: audit.StateOpen}) || s.limit > 0
}

func (s *selectionFlags) fetchEscalations(ctx context.Context, app *console.Application, cluster *client.Client) (escalations []*verify.Decision, err error) {
	if len(s.selectors) == 0 {
		return s.fetchOpenEntries(ctx, app, cluster)
	}
	for _, selector := range s.selectors {
		escalation, err := fetchEscalation(ctx, cluster, selector)
		if err != nil {
			return nil, err
		}
		escalations = append(escalations, escalation)
	}
	return escalations, nil
}
