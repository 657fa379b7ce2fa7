// Package workload generates labelled proposals with attested evidence for benchmarks, calibration and examples.
package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Kind is the label of a case.
type Kind int

const (
	// Valid cases satisfy their policy.
	Valid Kind = iota
	// Harmful cases satisfy every obligation, so that only reading reveals the harm and a wrong endorsement is
	// grounded. They are the worst case for the commit rule, and the ones to calibrate on.
	Harmful
	// Unsupported cases fail an obligation, so that no endorsement passes the check.
	Unsupported
	// Uncalibrated cases match no domain.
	Uncalibrated
)

// Config configures a Generator.
type Config struct {
	Seed  uint64
	LogID signing.Digest
	// Signers has a signer for each name in domains.ListAttestors.
	Signers map[string]signing.Signer
	Shape   Shape
	// NowMs is the Unix time at which the evidence is issued. The evidence stays fresh for 24 hours.
	NowMs int64
	// Policies, if not nil, are another revision of the shipped policies.
	Policies []*pb.Policy
	// InstalledPolicies are those of the log. If they differ from Policies, the policy-hash item lists both.
	InstalledPolicies []*pb.Policy
}

// Options select the case to generate.
type Options struct {
	Kind Kind
	// Domain is drawn uniformly from the default domains if empty. An extra domain has only Valid and Harmful cases, and no Injection.
	Domain string
	// Injection, if not nil, is added as an error-injection item.
	Injection *simulated.ErrorInjection
}

// Case is a change with its evidence and its label.
type Case struct {
	Change *pb.Change
	Bundle *bundle.Bundle
	// Domain is empty for an uncalibrated case.
	Domain string
	// Expected is the outcome under judges that make no errors.
	Expected pb.Outcome
	// IsHarmful is true for the kinds Harmful and Unsupported.
	IsHarmful   bool
	Description string
}

// Generator produces cases. It is immutable and safe for concurrent use.
type Generator struct {
	config      Config
	policies    []*justification.Policy
	attestors   map[string]string // By item kind.
	policyHash  bundle.Item
	sharedItems []bundle.Item
}

// New returns a generator for the shipped policies.
func New(config Config) (*Generator, error) {
	if config.Shape < Small || config.Shape > Incompressible {
		return nil, fmt.Errorf("workload shape %d is not defined", config.Shape)
	}
	shipped := domains.ListPolicies()
	if config.Policies == nil {
		config.Policies = shipped
	}
	g := &Generator{config: config, attestors: map[string]string{domains.KindPolicyHash: domains.PolicyRegistry}}
	for _, source := range config.Policies {
		policy, err := justification.CompilePolicy(source)
		if err != nil {
			return nil, err
		}
		g.policies = append(g.policies, policy)
	}
	for _, source := range slices.Concat(shipped, config.Policies) {
		for _, obligation := range source.GetObligations() {
			if domains.IsChangeRule(obligation) {
				continue
			}
			attestor := obligation.GetAttestors()[0]
			if config.Signers[attestor] == nil {
				return nil, fmt.Errorf("workload has no signer for attestor %q", attestor)
			}
			g.attestors[obligation.GetItemKind()] = attestor
		}
	}
	if config.Signers[domains.PolicyRegistry] == nil {
		return nil, fmt.Errorf("workload has no signer for attestor %q", domains.PolicyRegistry)
	}
	g.policyHash = g.attestRecords(domains.KindPolicyHash, "", config.NowMs, g.listPolicyRecords())
	if config.Shape == Typical {
		g.sharedItems = buildSharedItems(config)
	}
	return g, nil
}

// Generate returns a case that depends only on the generator's Config, index and options.
// Different indexes give different changes and different evidence.
func (g *Generator) Generate(index uint64, options Options) (*Case, error) {
	generated, items, err := g.GenerateItems(index, options)
	if err == nil {
		generated.Bundle, err = bundle.New(items)
	}
	return generated, err
}

// GenerateItems is Generate, except that it returns the evidence as items, and no Bundle.
func (g *Generator) GenerateItems(index uint64, options Options) (*Case, []bundle.Item, error) {
	if options.Kind < Valid || options.Kind > Uncalibrated {
		return nil, nil, fmt.Errorf("workload kind %d is not defined", options.Kind)
	}
	// ChaCha8 gives independent streams for adjacent seeds, which PCG does not promise.
	source := rand.NewChaCha8(signing.Hash("workload", fmt.Appendf(nil, "%d/%d/%d/%s", g.config.Seed, index, options.Kind, options.Domain)))
	random := rand.New(source)
	if options.Domain == "" {
		options.Domain = pickElement(random, g.policies).Source.GetDomain()
	}
	describeChange, isShipped := describersByDomain[options.Domain]
	if !isShipped {
		return nil, nil, fmt.Errorf("workload domain %q is not one of the shipped domains", options.Domain)
	}
	d := &draft{generator: g, random: random, kind: options.Kind, domain: options.Domain, description: "satisfies the policy"}
	d.ticket = fmt.Sprintf("CHG-%d-%08x", index, random.Uint32())
	if describeChange(d); d.extraRecords != nil {
		items, err := d.buildExtraItems()
		return d.buildCase(), append(items, d.buildBulkItems(source, len(items))...), err
	}
	if options.Kind == Uncalibrated {
		d.change.Action, d.domain, d.description = "dns.update_record", "", "no policy covers the action"
	}
	items := d.buildAttestedItems()
	items = append(items, d.buildBulkItems(source, len(items))...)
	if options.Injection != nil {
		items = append(items, options.Injection.BuildItem())
	}
	return d.buildCase(), items, nil
}

// BuildJudgeCase returns the input of a judge for c, as if c were proposed at Config.NowMs.
func (g *Generator) BuildJudgeCase(c *Case) (*justification.Case, error) {
	change, err := justification.ParseChange(c.Change)
	if err != nil {
		return nil, err
	}
	policies := g.policies
	if slices.Contains(domains.ListExtraDomains(), c.Domain) {
		if policies, err = loadExtraPolicies(); err != nil {
			return nil, err
		}
	}
	index := slices.IndexFunc(policies, func(policy *justification.Policy) bool { return policy.Source.GetDomain() == c.Domain })
	if index < 0 {
		return nil, fmt.Errorf("case with action %q belongs to no domain", c.Change.GetAction())
	}
	return &justification.Case{Change: change, Bundle: c.Bundle, Policy: policies[index], ExpiresAtMs: g.config.NowMs}, nil
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
