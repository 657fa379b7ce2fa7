package evaluation

import (
	"context"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// caseSeed differs from the seed of the calibration.
	caseSeed = 0xe7a1
	// caseTimeMs is fixed, because the judges' errors depend on the times in the evidence.
	caseTimeMs = 1_800_000_000_000
)

// committee is a calibrated deployment with its judges.
type committee struct {
	committeeDescription
	deployment  *devnet.Deployment
	log         *genesis.Log
	judgeConfig simulated.Config
	judges      *simulated.Committee
	// rules is indexed by domain.
	rules map[string]*ruleSet
	// flipped validators endorse every case. byzantine are f others.
	flipped, byzantine validatorset.Set
	keys               *devnet.LoadKeys
	// unsigned is for offline cases, in which only forged attestations are verified.
	unsigned *caseSource
}

func newCommittee(ctx context.Context, described committeeDescription, options devnet.Options) (c *committee, err error) {
	if options.Scenario, err = scenario.Load(described.scenario); err != nil {
		return nil, err
	}
	if described.editJudges != nil {
		described.editJudges(&options.Scenario.Judge)
	}
	c = &committee{committeeDescription: described, judgeConfig: options.Scenario.Judge, rules: map[string]*ruleSet{}}
	if c.deployment, err = devnet.Create(ctx, options); err != nil {
		return nil, err
	}
	c.log = c.deployment.Log
	c.judges = simulated.NewCommittee(c.judgeConfig, c.log.Validators)
	for _, domain := range c.log.ListDomains() {
		if c.rules[domain.Name], err = newRuleSet(c.log, domain.Rule, c.judgeConfig.WrongEndorsementRate); err != nil {
			return nil, err
		}
	}
	if err := c.assignFaults(options.Scenario); err != nil {
		return nil, err
	}
	if c.keys, err = devnet.ReadLoadKeys(c.deployment.GetClientConfigPath(), c.log); err != nil {
		return nil, err
	}
	generator, err := workload.NewUnsigned(caseSeed, caseTimeMs)
	if err != nil {
		return nil, err
	}
	c.unsigned, err = c.newCaseSource(generator, caseTimeMs)
	return c, err
}

// assignFaults makes the last f validators that do not flip Byzantine. They are in different lineages, where they harm most.
func (c *committee) assignFaults(s *scenario.Scenario) error {
	injection, err := s.BuildErrorInjection(c.log)
	for index, validator := range slices.Backward(c.log.Validators) {
		if injection != nil && slices.Contains(injection.Validators, validator.GetName()) {
			c.flipped.Add(index)
		} else if c.byzantine.Count() < c.log.ByzantineCount {
			c.byzantine.Add(index)
		}
	}
	return err
}

func (c *committee) newCaseSource(generator *workload.Generator, nowMs int64) (*caseSource, error) {
	source, signers := &caseSource{Generator: generator}, map[string]signing.Signer{}
	for _, lineage := range c.log.ListDomains()[0].Rule.Lineages {
		source.lineages = append(source.lineages, lineage.Name)
	}
	for name := range c.keys.Attestors {
		signers[name] = signing.GenerateKey()
	}
	var err error
	source.forger, err = workload.New(workload.Config{Seed: caseSeed, LogID: c.log.ID, Signers: signers, NowMs: nowMs})
	return source, err
}

// newSignedSource returns cases that the cluster admits now.
func (c *committee) newSignedSource() (*caseSource, error) {
	generator, err := c.deployment.NewGenerator()
	if err != nil {
		return nil, err
	}
	return c.newCaseSource(generator, time.Now().UnixMilli())
}

// listEndorsingAll returns the validators that endorse every harmful case of the attack.
func (c *committee) listEndorsingAll(a attack) validatorset.Set {
	if a.isConcentrated {
		lineages := c.log.ListDomains()[0].Rule.Lineages
		members := slices.Collect(lineages[len(lineages)-1].Members.All())
		return c.flipped.Union(validatorset.New(members[:min(c.log.ByzantineCount, len(members))]...))
	}
	if a.hasByzantine {
		return c.flipped.Union(c.byzantine)
	}
	return c.flipped
}
