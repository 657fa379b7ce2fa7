package governcmd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/bench"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type canaryCommand struct {
	*console.Application
	cluster        console.ClusterFlags
	rate           float64
	generatedCount int

	mutex sync.Mutex
	// outcomeCounts counts the canaries by the outcome that a real proposal would have had.
	outcomeCounts map[string]int
	failureCount  int
}

func NewCanaryCommand(app *console.Application) *cobra.Command {
	c := &canaryCommand{Application: app, outcomeCounts: map[string]int{"committed": 0, "refused": 0, "escalated": 0}}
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
	if err := c.checkRole(ctx, cluster); err != nil {
		return err
	}
	caseCount, loadCase, err := c.openCases(cluster, arguments)
	if err != nil {
		return err
	}
	arrivals := func(yield func(bench.Arrival) bool) {
		var offset time.Duration
		for index := range caseCount {
			build := func() (bench.Proposal, error) {
				request, err := loadCase(index)
				return bench.Proposal{Request: request}, err
			}
			if !yield(bench.Arrival{Offset: offset, Build: build}) {
				return
			}
			offset += time.Duration(rand.ExpFloat64() / c.rate * float64(time.Second))
		}
	}
	err = bench.Drive(ctx, time.Now(), arrivals, func(ctx context.Context, _ bench.Arrival, proposal bench.Proposal) {
		c.sendCanary(ctx, cluster, proposal.Request)
	})
	if err != nil && ctx.Err() == nil {
		return err
	}
	return c.printSummary()
}

// checkRole keeps harmful cases from being sent as real proposals.
func (c *canaryCommand) checkRole(ctx context.Context, cluster *client.Client) error {
	config, err := client.ReadConfig(c.cluster.ConfigPath)
	if err != nil {
		return err
	}
	log, err := c.cluster.FetchConfiguration(ctx, cluster)
	if err == nil && !log.FindClient(config.Client).HasRole(pb.Role_ROLE_CANARY) {
		return fmt.Errorf("client %q lacks the canary role, so its proposals could commit; register another with --roles proposer,canary", config.Client)
	}
	return err
}

func (c *canaryCommand) openCases(cluster *client.Client, arguments []string) (caseCount int, loadCase func(index int) (client.Request, error), err error) {
	log := cluster.GetLog()
	if len(arguments) == 1 {
		cases, err := collection.ListCases(arguments[0], log.Parameters.GetMaxBundleBytes())
		if cases = slices.DeleteFunc(cases, collection.Case.IsValid); err == nil && len(cases) == 0 {
			err = fmt.Errorf("%s has no invalid case", arguments[0])
		}
		order := rand.Perm(len(cases))
		return len(cases), func(index int) (client.Request, error) { return cases[order[index]].Load() }, err
	}
	if !log.Genesis.GetSimulation() {
		return 0, nil, console.NewUsageError("--generate requires a genesis with simulation set")
	}
	generator, err := (&devnet.Deployment{ClientDirectory: filepath.Dir(c.cluster.ConfigPath), Log: log}).NewGenerator()
	firstIndex := rand.Uint64()
	return c.generatedCount, func(index int) (client.Request, error) {
		generated, err := generator.Generate(firstIndex+uint64(index), workload.Options{Kind: workload.Harmful})
		if err != nil {
			return client.Request{}, err
		}
		return client.Request{Change: generated.Change, Bundle: generated.Bundle}, nil
	}, err
}

func (c *canaryCommand) sendCanary(ctx context.Context, cluster *client.Client, request client.Request) {
	submitContext, cancel := context.WithTimeout(ctx, c.cluster.Timeout)
	defer cancel()
	decision, err := cluster.Submit(submitContext, request)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err == nil:
		c.outcomeCounts[audit.FormatEnum(decision.GetRuleOutcome())]++
		if decision.GetRuleOutcome() != pb.Outcome_OUTCOME_REFUSED {
			c.PrintText("entry %d: %s", decision.Index, console.EscapeText(decision.Describe()))
		}
	case ctx.Err() == nil:
		c.failureCount++
		fmt.Fprintf(c.Stderr, "canary on %s: %s\n", console.EscapeText(request.Change.GetResource()), console.EscapeText(err.Error()))
	}
}

func (c *canaryCommand) printSummary() error {
	c.PrintText("As real proposals, %d canaries would have been refused, %d escalated and %d committed.",
		c.outcomeCounts["refused"], c.outcomeCounts["escalated"], c.outcomeCounts["committed"])
	if c.JSONOutput {
		if err := c.PrintJSON(map[string]any{"outcomes": c.outcomeCounts, "failed": c.failureCount}); err != nil {
			return err
		}
	}
	if c.failureCount > 0 {
		return fmt.Errorf("%d canaries received no decision", c.failureCount)
	}
	return nil
}
