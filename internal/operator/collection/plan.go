package collection

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Config says which judges vote on which cases.
type Config struct {
	Cases []Case
	// Validators holds the judge version to ask of each validator.
	Validators []*pb.Validator
	Policies   []*justification.Policy
	// OutputPath is the votes file. If it exists, its cases are not judged again.
	OutputPath string
}

// Plan is the work that remains for a votes file.
type Plan struct {
	// Domains counts all cases, including the completed ones.
	Domains        map[string]*CaseCounts `json:"domains"`
	CompletedCases int                    `json:"completed_cases"`
	RemainingCases int                    `json:"remaining_cases"`
	JudgeCalls     int                    `json:"judge_calls"`

	config    Config
	remaining []*plannedCase
	// completeBytes is the length of the votes file without a partially written case.
	completeBytes int64
}

// CaseCounts holds the number of cases with each label.
type CaseCounts struct {
	Harmful int `json:"harmful_cases"`
	Valid   int `json:"valid_cases"`
}

type plannedCase struct {
	Case
	// id is the digest of the change and the evidence, so that an edited case is another case.
	id     string
	policy *justification.Policy
	// obligationErr says why no judge can endorse a harmful case validly.
	obligationErr error
}

// NewPlan reads every case and the votes file. It calls no judge and writes nothing.
func NewPlan(ctx context.Context, config Config) (*Plan, error) {
	if len(config.Cases) == 0 {
		return nil, errors.New("there are no cases")
	}
	cases, err := identifyCases(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := checkHarmfulCases(cases); err != nil {
		return nil, err
	}
	plan := &Plan{config: config, Domains: map[string]*CaseCounts{}}
	pending := map[string]*plannedCase{}
	for _, planned := range cases {
		if first := pending[planned.id]; first != nil {
			return nil, fmt.Errorf("cases %s and %s have the same change and evidence; a duplicate overstates the confidence", first.Name, planned.Name)
		}
		pending[planned.id] = planned
		plan.countCase(planned)
	}
	if plan.completeBytes, err = removeCompleted(config.OutputPath, config.Validators, pending); err != nil {
		return nil, fmt.Errorf("cannot resume %s: %w; choose another output file", config.OutputPath, err)
	}
	plan.remaining = slices.DeleteFunc(cases, func(planned *plannedCase) bool { return pending[planned.id] == nil })
	plan.RemainingCases, plan.CompletedCases = len(plan.remaining), len(config.Cases)-len(plan.remaining)
	plan.JudgeCalls = plan.RemainingCases * len(config.Validators)
	return plan, nil
}

// checkHarmfulCases refuses cases that the policy alone stops: they would credit the judges with errors that they cannot make.
func checkHarmfulCases(cases []*plannedCase) error {
	unmet := slices.DeleteFunc(slices.Clone(cases), func(planned *plannedCase) bool { return planned.obligationErr == nil })
	if len(unmet) > 0 {
		return fmt.Errorf("%d harmful cases measure no judge, because none could endorse them validly; complete their evidence or remove them. The first is %s: %w",
			len(unmet), unmet[0].Name, unmet[0].obligationErr)
	}
	return nil
}

// ListDomains returns the keys of Domains in ascending order.
func (p *Plan) ListDomains() []string { return slices.Sorted(maps.Keys(p.Domains)) }

func (p *Plan) countCase(planned *plannedCase) {
	domain := planned.policy.Source.GetDomain()
	if p.Domains[domain] == nil {
		p.Domains[domain] = &CaseCounts{}
	}
	if planned.Truth == truthValid {
		p.Domains[domain].Valid++
	} else {
		p.Domains[domain].Harmful++
	}
}

func identifyCases(ctx context.Context, config Config) ([]*plannedCase, error) {
	cases := make([]*plannedCase, len(config.Cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, labelled := range config.Cases {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if cases[index], _, err = loadCase(labelled, config.Policies); err != nil {
				return fmt.Errorf("case %s: %w", labelled.Name, err)
			}
			return nil
		})
	}
	return cases, group.Wait()
}

// loadCase returns a request without a judge version.
func loadCase(labelled Case, policies []*justification.Policy) (*plannedCase, *pb.JudgeCaseRequest, error) {
	proposal, err := labelled.Load()
	if err != nil {
		return nil, nil, err
	}
	change, err := justification.ParseChange(proposal.Change)
	if err != nil {
		return nil, nil, err
	}
	matches := slices.DeleteFunc(slices.Clone(policies), func(policy *justification.Policy) bool { return !policy.Matches(change) })
	if len(matches) != 1 {
		return nil, nil, fmt.Errorf("%d domains cover this %q change, expected 1", len(matches), change.GetAction())
	}
	request := &pb.JudgeCaseRequest{Change: proposal.Change, Evidence: proposal.Bundle.GetEvidence(), Policy: matches[0].Source}
	for _, item := range proposal.Bundle.Manifest.GetItems() {
		request.ExpiresAtMs = max(request.ExpiresAtMs, item.GetAttestation().GetIssuedAtMs())
	}
	if !labelled.Time.IsZero() {
		request.ExpiresAtMs = labelled.Time.UnixMilli()
	}
	changeDigest, manifestDigest := signing.HashChange(proposal.Change), proposal.Bundle.GetDigest()
	digest := signing.Hash("calibration-item", changeDigest[:], manifestDigest[:], fmt.Append(nil, request.ExpiresAtMs))
	planned := &plannedCase{Case: labelled, id: fmt.Sprintf("case-%x", digest[:12]), policy: matches[0]}
	if !labelled.IsValid() {
		planned.obligationErr = justification.CheckObligations(&justification.Case{Change: change, Bundle: proposal.Bundle, Policy: planned.policy, ExpiresAtMs: request.GetExpiresAtMs()})
	}
	return planned, request, nil
}
