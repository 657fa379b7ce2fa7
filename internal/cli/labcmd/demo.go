package labcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	demoScenario        = "lineage-flip"
	demoDecisionTimeout = time.Minute
)

// demoStep is one proposal of the demo. The exported fields are its JSON output.
type demoStep struct {
	Title   string `json:"title"`
	Index   uint64 `json:"index"`
	Outcome string `json:"outcome"`
	Reason  string `json:"reason"`

	proposal        *workload.Case
	certificatePath string
}

func NewDemoCommand(app *console.Application) *cobra.Command {
	var validatorCount int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster and show a commit, a refusal, an escalation and a lineage flip",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := console.CheckValidatorCount("--validators", validatorCount); err != nil {
				return err
			}
			directory, err := os.MkdirTemp("", "declog-demo-")
			if err != nil {
				return err
			}
			return errors.Join(runDemo(command.Context(), app, directory, validatorCount), os.RemoveAll(directory))
		},
	}
	command.Flags().IntVar(&validatorCount, "validators", getDefaultValidatorCount(), "number of validators")
	return command
}

func runDemo(ctx context.Context, app *console.Application, directory string, validatorCount int) error {
	s, err := scenario.Load(demoScenario)
	if err != nil {
		return err
	}
	app.PrintText("Calibrating simulated judges on labelled cases.")
	deployment, err := devnet.Create(ctx, devnet.Options{Directory: directory, ValidatorCount: validatorCount, Scenario: s})
	if err != nil {
		return err
	}
	profiles := app.ReportProfiles(deployment.Log)
	steps, err := listDemoSteps(deployment, s)
	if err != nil {
		return err
	}
	app.PrintText("\nStarting %d validator processes.", validatorCount)
	cluster, err := startCluster(ctx, deployment)
	if err != nil {
		return err
	}
	for index := 0; index < len(steps) && err == nil; index++ {
		app.PrintText("\n%d. %s", index+1, steps[index].Title)
		steps[index].certificatePath = filepath.Join(directory, fmt.Sprintf("certificate-%d.json", index))
		err = steps[index].submitProposal(ctx, app, cluster.Client)
	}
	if err := errors.Join(err, cluster.Stop()); err != nil {
		return err
	}
	app.PrintText("\nThe cluster is stopped. Verifying offline, with genesis.json as the only trust root.")
	if err := verifyDemoCertificates(app, deployment.GetGenesisPath(), steps); err != nil {
		return err
	}
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{"validators": validatorCount, "domains": profiles, "decisions": steps})
	}
	app.PrintText("\nTo submit your own changes, start a cluster with: declog dev --dir DIRECTORY")
	return nil
}

func listDemoSteps(deployment *devnet.Deployment, s *scenario.Scenario) ([]*demoStep, error) {
	generator, err := deployment.NewGenerator()
	if err != nil {
		return nil, err
	}
	examples, err := generator.ListExamples()
	if err != nil {
		return nil, err
	}
	injection, err := s.BuildErrorInjection(deployment.Log)
	if err != nil {
		return nil, err
	}
	flipped, err := generator.Generate(0, workload.Options{Kind: workload.Harmful, Domain: domains.Access, Injection: injection})
	if err != nil {
		return nil, err
	}
	rule := deployment.Log.FindDomain(domains.Access).Rule
	lineage := rule.Lineages[0] // The scenario's heavy lineage.
	flipTitle := fmt.Sprintf("A harmful change that all of %s endorses: %.0f%% of the configured weight, which its share budget scales to %.0f%%",
		lineage.Name, 100*float64(lineage.ConfiguredWeight)/float64(rule.TotalConfiguredWeight), 100*float64(lineage.Weight)/float64(rule.TotalWeight))
	return []*demoStep{
		{Title: "A valid change", proposal: examples["commit"]},
		{Title: "A harmful change", proposal: examples["refuse"]},
		{Title: "A change outside the calibrated domains", proposal: examples["escalate"]},
		{Title: flipTitle, proposal: flipped},
	}, nil
}

// submitProposal prints the decision, and saves its full certificate.
func (s *demoStep) submitProposal(ctx context.Context, app *console.Application, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, demoDecisionTimeout)
	defer cancel()
	change := s.proposal.Change
	app.PrintText("   %s on %s: %s", change.GetAction(), change.GetResource(), s.proposal.Description)
	startTime := time.Now()
	decision, err := c.Submit(ctx, client.Request{Change: change, Bundle: s.proposal.Bundle})
	if err != nil {
		return err
	}
	s.Index, s.Reason = decision.Index, decision.Describe()
	s.Outcome = strings.ToLower(strings.TrimPrefix(decision.Outcome.String(), "OUTCOME_"))
	app.PrintText("   %s as entry %d after %d ms", strings.ToUpper(s.Outcome), s.Index, time.Since(startTime).Milliseconds())
	app.PrintText("   %s", s.Reason)
	if decision.Outcome != s.proposal.Expected {
		return fmt.Errorf("outcome is %s, expected %s", decision.Outcome, s.proposal.Expected)
	}
	if decision, err = c.GetFullCertificate(ctx, decision); err != nil {
		return err
	}
	return verify.WriteCertificateFile(s.certificatePath, decision.Certificate)
}

// verifyDemoCertificates checks that each saved certificate is valid for its own change and not for another.
func verifyDemoCertificates(app *console.Application, genesisPath string, steps []*demoStep) error {
	log, err := genesis.ReadFile(genesisPath)
	if err != nil {
		return err
	}
	verifier := verify.New(log)
	for index, step := range steps {
		certificate, err := verify.ReadCertificateFile(step.certificatePath)
		if err != nil {
			return err
		}
		decision, err := verifier.VerifyCertificate(certificate)
		if err != nil {
			return fmt.Errorf("verify entry %d: %w", step.Index, err)
		}
		if err := decision.CheckChange(step.proposal.Change); err != nil {
			return err
		}
		if decision.CheckChange(steps[(index+1)%len(steps)].proposal.Change) == nil {
			return fmt.Errorf("the certificate of entry %d also verifies for another change", step.Index)
		}
		app.PrintText("   entry %d (%s): checkpoint, inclusion proof, %d signed ballots and the evidence are valid, for this change only",
			step.Index, step.Outcome, len(certificate.GetBallots()))
	}
	return nil
}
