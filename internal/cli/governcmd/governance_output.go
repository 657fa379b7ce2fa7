package governcmd

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/signing"
)

// domainState says whether a domain can commit.
type domainState struct {
	Domain string `json:"domain"`
	State  string `json:"state"`
	// Before is set in a draft.
	Before string `json:"before,omitempty"`
}

// draftReport is the output of the commands that write or show a draft.
type draftReport struct {
	ActionID              string        `json:"action_id"`
	LogID                 string        `json:"log_id"`
	ConfigurationSequence uint64        `json:"configuration_sequence"`
	Reason                string        `json:"reason"`
	Effects               []string      `json:"effects"`
	Escalation            string        `json:"escalation,omitempty"`
	Domains               []domainState `json:"domains"`
	SignedBy              []string      `json:"signed_by"`
	MissingSignatures     int           `json:"missing_signatures"`
}

func printDraft(app *console.Application, draft *governance.Draft) error {
	action, nowMs := draft.Signed.GetAction(), time.Now().UnixMilli()
	report := draftReport{
		ActionID: signing.HashAction(action).String(), LogID: draft.Before.Log.ID.String(), ConfigurationSequence: draft.Before.Log.Sequence,
		Reason: action.GetReason(), Effects: draft.ListEffects(), Domains: []domainState{},
		SignedBy: draft.ListSigners(), MissingSignatures: draft.CountMissingSignatures(),
	}
	if len(draft.ListEscalations()) == 1 {
		report.Escalation = draft.Escalation.Describe()
	}
	for _, domain := range draft.After.Log.ListDomains() {
		if before, after := draft.Before.DescribeDomain(domain.Name, nowMs), draft.After.DescribeDomain(domain.Name, nowMs); before != after && action.GetChange() != nil {
			report.Domains = append(report.Domains, domainState{Domain: domain.Name, State: after, Before: before})
		}
	}
	if app.JSONOutput {
		return app.PrintJSON(report)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "draft: action %s\n  log: %s, configuration %d\n  reason: %s\n\n", report.ActionID, report.LogID, report.ConfigurationSequence, console.EscapeText(report.Reason))
	console.WriteIndented(&text, report.Effects)
	if report.Escalation != "" {
		fmt.Fprintf(&text, "    escalated: %s\n", console.EscapeText(report.Escalation))
	}
	for _, domain := range report.Domains {
		fmt.Fprintf(&text, "\n  domain %s\n    before: %s\n    after:  %s\n", console.EscapeText(domain.Domain), domain.Before, domain.State)
	}
	fmt.Fprintf(&text, "\nsigned by %q; ", report.SignedBy)
	switch {
	case report.MissingSignatures > 0:
		fmt.Fprintf(&text, "needs %d more\n", report.MissingSignatures)
	case action.GetEmergency() != nil:
		text.WriteString("ready for its executor\n")
	default:
		text.WriteString("ready to submit\n")
	}
	_, err := fmt.Fprint(app.Stdout, text.String())
	return err
}

func newGovernanceStatusCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	command := &cobra.Command{
		Use:   "status --config C",
		Short: "Print the configuration and the suspensions in force",
		Long:  "Print the configuration in force, verified against the operators' signatures. --json adds its policies, profiles and keys.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				state, err := cluster.GetGovernance(ctx)
				if err != nil {
					return err
				}
				return printGovernanceStatus(app, state)
			})
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	return command
}

func printGovernanceStatus(app *console.Application, state governance.State) error {
	configuration, domains := state.Log.Configuration, []domainState{}
	for _, domain := range state.Log.ListDomains() {
		domains = append(domains, domainState{Domain: domain.Name, State: state.DescribeDomain(domain.Name, time.Now().UnixMilli())})
	}
	if app.JSONOutput {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(configuration)
		if err != nil {
			return err
		}
		return app.PrintJSON(struct {
			Sequence      uint64          `json:"sequence"`
			Domains       []domainState   `json:"domains"`
			Configuration json.RawMessage `json:"configuration"`
		}{state.Log.Sequence, domains, encoded})
	}
	var operators, versions, quarantined, attestors []string
	for _, operator := range configuration.GetOperators().GetMembers() {
		operators = append(operators, operator.GetName())
	}
	for _, validator := range state.Log.Validators {
		versions = append(versions, validator.GetLineage()+"="+validator.GetJudgeVersion())
		if validator.GetQuarantined() {
			quarantined = append(quarantined, validator.GetName())
		}
	}
	for _, attestor := range configuration.GetAttestors() {
		attestors = append(attestors, attestor.GetName())
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "configuration %d\n  operators:\t%d of %q\n", state.Log.Sequence, configuration.GetOperators().GetThreshold(), operators)
	fmt.Fprintf(table, "  judge versions:\t%q\n  quarantined:\t%q\n", slices.Compact(slices.Sorted(slices.Values(versions))), quarantined)
	for _, exemption := range configuration.GetExemptions().GetExemptions() {
		fmt.Fprintf(table, "  exemption:\t%s\n", governance.DescribeExemption(exemption))
	}
	for _, group := range configuration.GetClientGroups() {
		fmt.Fprintf(table, "  client group:\t%s\n", governance.DescribeClientGroup(group))
	}
	if actions := configuration.GetEmergencyActions(); len(actions) > 0 {
		fmt.Fprintf(table, "  emergency actions:\t%q\n", actions)
	}
	for _, team := range configuration.GetReviewerTeams() {
		fmt.Fprintf(table, "  team:\t%s\n", governance.DescribeTeam(team))
	}
	for _, hold := range configuration.GetLegalHolds() {
		fmt.Fprintf(table, "  legal hold:\t%q from entry %d\n", hold.GetName(), hold.GetFirstIndex())
	}
	for _, attestor := range configuration.GetAttestors() {
		if scope := attestor.GetRestrictionScope(); len(scope) > 0 {
			fmt.Fprintf(table, "  restriction scope:\t%q may restrict %q\n", attestor.GetName(), scope)
		}
	}
	if count := len(state.Restrictions); count > 0 {
		fmt.Fprintf(table, "  restrictions:\t%d; see 'declog restrictions list'\n", count)
	}
	version := state.Log.Committee.GetVersion()
	if state.Log.NeedsUpgrade() {
		version = state.Log.GetProtocolVersion()
	}
	fmt.Fprintf(table, "  protocol version:\t%d\n", version)
	for _, parameter := range genesis.ListParameters(state.Log.Parameters) {
		fmt.Fprintf(table, "  %s:\t%d\n", parameter.Name, parameter.Value)
	}
	fmt.Fprintf(table, "  attestors:\t%q\n  clients:\t%d\n\n  DOMAIN\tREVISION\tSTATE\n", attestors, len(configuration.GetClients()))
	for _, domain := range domains {
		fmt.Fprintf(table, "  %s\t%d\t%s\n", console.EscapeText(domain.Domain), state.Log.FindDomain(domain.Domain).Policy.Source.GetRevision(), domain.State)
	}
	return table.Flush()
}
