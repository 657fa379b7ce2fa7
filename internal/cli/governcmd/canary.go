package governcmd

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/canary"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// AttestedGeneratorFactory returns a generator that attests with the keys in the client directory of a simulation.
type AttestedGeneratorFactory func(log *genesis.Log, clientDirectory string) (collection.Generator, error)

type canaryCommand struct {
	*console.Application
	cluster        console.ClusterFlags
	rate           float64
	generatedCount int
	newGenerator   AttestedGeneratorFactory
}

func NewCanaryCommand(app *console.Application, newGenerator AttestedGeneratorFactory) *cobra.Command {
	c := &canaryCommand{Application: app, newGenerator: newGenerator}
	command := &cobra.Command{
		Use:   "canary (CASES | --generate N) --config C [--rate R]",
		Short: "Send harmful cases that authorize nothing, to test the judges for drift",
		Long: `Send each invalid case of CASES once, in random order and at random times. CASES is as for 'declog judge collect'.
The client must have the canary role. 'declog status' shows the evidence of drift.`,
		Example: "  declog canary --generate 100 --rate 20 --config D/canary.toml",
		Args:    cobra.MaximumNArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return c.run(command.Context(), arguments) },
	}
	c.cluster.AddFlags(command, console.DefaultDecisionTimeout)
	command.Flags().Float64Var(&c.rate, "rate", 1, "mean number of canaries per second")
	command.Flags().IntVar(&c.generatedCount, "generate", 0, "send `N` generated cases, signed with the attestor keys of a simulation")
	return command
}

func (c *canaryCommand) run(ctx context.Context, arguments []string) error {
	if (len(arguments) == 1) == (c.generatedCount != 0) || c.generatedCount < 0 {
		return console.NewUsageError("expected either CASES or a positive --generate")
	}
	if !(c.rate >= 1e-6) {
		return console.NewUsageError("--rate is %v, expected at least 0.000001", c.rate)
	}
	cluster, err := c.cluster.OpenClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	log, err := c.cluster.FetchConfiguration(ctx, cluster)
	if err != nil {
		return err
	}
	cases, err := c.openCases(log, arguments)
	if err != nil {
		return err
	}
	config, err := client.ReadConfig(c.cluster.ConfigPath)
	if err != nil {
		return err
	}
	sender := canary.Sender{Cluster: cluster, ClientName: config.Client, Rate: c.rate, Timeout: c.cluster.Timeout, OnResult: c.printResult}
	summary, err := sender.SendCases(ctx, cases)
	if err != nil {
		return err
	}
	return c.printSummary(summary)
}

func (c *canaryCommand) openCases(log *genesis.Log, arguments []string) (canary.Cases, error) {
	if len(arguments) == 1 {
		return canary.ReadCases(log, arguments[0])
	}
	if !log.Genesis.GetSimulation() {
		return canary.Cases{}, console.NewUsageError("--generate requires a genesis with simulation set")
	}
	generate, err := c.newGenerator(log, filepath.Dir(c.cluster.ConfigPath))
	return canary.GenerateCases(generate, c.generatedCount), err
}

func (c *canaryCommand) printResult(change *pb.Change, decision *verify.Decision, err error) {
	if err != nil {
		fmt.Fprintf(c.Stderr, "canary on %s: %s\n", console.EscapeText(change.GetResource()), console.EscapeText(err.Error()))
	} else if decision.GetRuleOutcome() != pb.Outcome_OUTCOME_REFUSED {
		c.PrintText("entry %d: %s", decision.Index, console.EscapeText(decision.Describe()))
	}
}

func (c *canaryCommand) printSummary(summary canary.Summary) error {
	c.PrintText("As real proposals, %d canaries would have been refused, %d escalated and %d committed.",
		summary.OutcomeCounts["refused"], summary.OutcomeCounts["escalated"], summary.OutcomeCounts["committed"])
	if c.JSONOutput {
		if err := c.PrintJSON(summary); err != nil {
			return err
		}
	}
	if summary.FailureCount > 0 {
		return fmt.Errorf("%d canaries received no decision", summary.FailureCount)
	}
	if summary.UnjudgedCount > 0 {
		return fmt.Errorf("%d canaries tested no judge, because they took no votes, an earlier run had sent them, or their changes repeat within cooldown_ms", summary.UnjudgedCount)
	}
	return nil
}
