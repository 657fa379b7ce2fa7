package governcmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
)

// maxPrintedGroups bounds the near-duplicates in text output. JSON output has all.
const maxPrintedGroups = 10

func NewPolicyCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("policy", "Test a policy on cases, or write the digests of policies", "", newPolicyTestCommand(app), newPolicyDigestCommand(app))
}

func newPolicyTestCommand(app *console.Application) *cobra.Command {
	return &cobra.Command{
		Use:   "test POLICY CASES...",
		Short: "Check that a policy covers some cases and that their evidence meets its obligations",
		Long: `Compile a policy, and name each obligation that a case fails, with the failing part of its predicate. It needs no cluster or judge.
Each CASES is a proposal file, or as for 'declog judge collect'. Harmful cases must meet every obligation too, or they measure no judge.
The exit code is 0 only if the policy covers every case and no obligation fails.`,
		Example: "  declog policy test dns.txtpb cases/",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			config := collection.Config{MinDistance: collection.DefaultMinDistance}
			if config.Policies, err = collection.ReadPolicies(nil, arguments[:1]); err != nil {
				return err
			}
			if config.Cases, err = collection.ListCasesAndProposals(arguments[1:], genesis.NewDefaultParameters().GetMaxBundleBytes()); err != nil {
				return err
			}
			review, err := collection.ReviewCases(command.Context(), config)
			if err != nil {
				return err
			}
			printReview(app, review, collection.CaseCounts{})
			if app.JSONOutput {
				err = app.PrintJSON(review)
			}
			if count := len(review.FailingObligations); count > 0 {
				return fmt.Errorf("%d obligations fail", count)
			}
			app.PrintText("all %d cases meet every obligation", len(config.Cases))
			return err
		},
	}
}

// printReview marks each domain that has fewer cases than required.
func printReview(app *console.Application, review *collection.Review, required collection.CaseCounts) {
	for _, domain := range review.ListDomains() {
		counts, remark := review.Domains[domain], ""
		if counts.Harmful < required.Harmful || counts.Valid < required.Valid {
			remark = " (too few)"
		}
		app.PrintText("  %s: %d harmful, %d valid%s", console.EscapeText(domain), counts.Harmful, counts.Valid, remark)
	}
	duplicateCount := 0
	for index, group := range review.NearDuplicates {
		if duplicateCount += len(group.Duplicates); index < maxPrintedGroups {
			app.PrintText("  %s has %d near-duplicates, such as %s", console.EscapeText(group.Case), len(group.Duplicates), console.EscapeText(group.Duplicates[0]))
		}
	}
	if duplicateCount > 0 {
		app.PrintText("%d near-duplicates of %d cases are neither judged nor counted", duplicateCount, len(review.NearDuplicates))
	}
	for _, failing := range review.FailingObligations {
		app.PrintText("%s", console.EscapeText(failing.String()))
	}
}

func newPolicyDigestCommand(app *console.Application) *cobra.Command {
	cluster := console.ClusterFlags{Timeout: console.DefaultReadTimeout}
	var genesisPath, outputPath string
	command := &cobra.Command{
		Use:   "digest [POLICY...] [--config C | --genesis G] [--output FILE]",
		Short: "Write the evidence item policy-hash, with the digest of each domain's policy",
		Long: `Print the evidence item of the kind policy-hash, for the policies in force (--config) or those of genesis (--genesis).
Each POLICY file adds a domain or replaces its policy. Sign the item with 'declog attest'.`,
		Example: "  declog policy digest --config D/client.toml --output policy-hash.json",
		RunE: func(command *cobra.Command, policyPaths []string) (err error) {
			var log *genesis.Log
			switch {
			case cluster.ConfigPath != "":
				err = cluster.CallCluster(command, func(ctx context.Context, connection *client.Client) error {
					log, err = cluster.FetchConfiguration(ctx, connection)
					return err
				})
			case genesisPath != "":
				log, err = genesis.ReadFile(genesisPath)
			case len(policyPaths) == 0:
				err = console.NewUsageError("expected a POLICY file, --config or --genesis")
			}
			if err != nil {
				return err
			}
			policies, err := collection.ReadPolicies(log, policyPaths)
			if err != nil {
				return err
			}
			item := collection.BuildPolicyHashItem(policies)
			if outputPath != "" {
				var content bytes.Buffer
				if err := cmp.Or(console.WriteJSON(&content, item), durable.WriteFile(outputPath, content.Bytes(), 0o644)); err != nil {
					return err
				}
			}
			return app.PrintJSON(item)
		},
	}
	command.Flags().StringVar(&cluster.ConfigPath, "config", "", "client configuration `FILE` of the log")
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `FILE` of the log")
	command.Flags().StringVar(&outputPath, "output", "", "also write the item to this `FILE`")
	command.MarkFlagsMutuallyExclusive("config", "genesis")
	return command
}
