package collection

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const resumeAdvice = "choose another output file, and pass this one to --reuse"

// Config says which judges vote on which cases.
type Config struct {
	Cases []Case
	// Validators holds the judge version to ask of each validator.
	Validators []*pb.Validator
	Policies   []*justification.Policy
	// OutputPath is the votes file. If it exists, its cases are not judged again.
	OutputPath string
	// ReusePaths are earlier votes files. The votes of unchanged judges in them are copied, unless they are older than ReuseSince.
	ReusePaths []string
	ReuseSince time.Time
	// MinDistance is the share of their words in which two cases must differ to count separately. With 0, all count.
	MinDistance float64
	// LabelsValidUntil confirms the labels of the past cases that have no LabelValidUntil. It may be zero.
	LabelsValidUntil time.Time
}

// Plan is the work that remains for a votes file.
type Plan struct {
	*Review
	CompletedCases int `json:"completed_cases"`
	RemainingCases int `json:"remaining_cases"`
	JudgeCalls     int `json:"judge_calls"`
	ReusedVotes    int `json:"reused_votes"`
	// OutdatedVotes could be reused if they were not older than Config.ReuseSince.
	OutdatedVotes int `json:"outdated_votes"`

	config    Config
	casesByID map[string]*plannedCase
	remaining []*plannedCase
	// completeBytes is the length of the votes file without a partially written case.
	completeBytes int64
}

type plannedCase struct {
	Case
	// id is the digest of the change and the evidence, so that an edited case is another case.
	id     string
	policy *justification.Policy
	// unmetObligations say why no judge can endorse the case validly.
	unmetObligations []justification.UnmetObligation
	// labelErr is the result of checkLabel. It matters only for a case that is still to be judged.
	labelErr error
	// words is nil for a generated case.
	words *wordSet
	// votes is indexed by validator.
	votes []datedVote
	// isCompleted is set if the votes file has all rows of the case.
	isCompleted bool
}

// NewPlan reads every case and the votes file. It calls no judge and writes nothing.
func NewPlan(ctx context.Context, config Config) (*Plan, error) {
	cases, err := identifyCases(ctx, config)
	if err != nil {
		return nil, err
	}
	plan, pending := &Plan{config: config}, map[string]*plannedCase{}
	for _, planned := range cases {
		if first := pending[planned.id]; first == nil {
			pending[planned.id] = planned
		} else if first.Truth != planned.Truth || planned.words == nil || config.MinDistance == 0 { // Otherwise it is left out as a near-duplicate.
			return nil, fmt.Errorf("cases %s and %s have the same change and evidence; remove one", first.Name, planned.Name)
		}
	}
	plan.casesByID = maps.Clone(pending)
	if plan.completeBytes, err = removeCompleted(config.OutputPath, config.Validators, pending); err != nil {
		return nil, fmt.Errorf("cannot resume %s: %w; %s", config.OutputPath, err, resumeAdvice)
	}
	// The completed cases come first, so that a case that was added later is the near-duplicate.
	isCompleted, isOpen := func(planned *plannedCase) bool { return planned.isCompleted }, func(planned *plannedCase) bool { return !planned.isCompleted }
	plan.Review, cases = buildReview(slices.Concat(slices.DeleteFunc(slices.Clone(cases), isOpen), slices.DeleteFunc(cases, isCompleted)), config.MinDistance)
	if err := plan.checkHarmfulCases(); err != nil {
		return nil, err
	}
	plan.remaining = slices.DeleteFunc(slices.Clone(cases), isCompleted)
	plan.RemainingCases, plan.CompletedCases = len(plan.remaining), len(plan.casesByID)-len(pending)
	if surplus := plan.CompletedCases + plan.RemainingCases - len(cases); surplus > 0 {
		return nil, fmt.Errorf("cannot resume %s: %d of its cases are near-duplicates of others; %s", config.OutputPath, surplus, resumeAdvice)
	}
	for _, planned := range plan.remaining {
		if planned.labelErr != nil {
			return nil, fmt.Errorf("case %s: %w", planned.Name, planned.labelErr)
		}
	}
	if err := plan.reuseVotes(); err != nil {
		return nil, err
	}
	plan.JudgeCalls = plan.RemainingCases*len(config.Validators) - plan.ReusedVotes
	return plan, nil
}

func identifyCases(ctx context.Context, config Config) ([]*plannedCase, error) {
	if len(config.Cases) == 0 {
		return nil, errors.New("there are no cases")
	}
	cases := make([]*plannedCase, len(config.Cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, labelled := range config.Cases {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			planned, request, err := loadCase(labelled, config.Policies)
			if err != nil {
				return fmt.Errorf("case %s: %w", labelled.Name, err)
			}
			cases[index], planned.labelErr = planned, checkLabel(labelled, request, config.LabelsValidUntil, time.Now())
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
	change, policy, err := findPolicy(proposal.Change, policies)
	if err != nil {
		return nil, nil, err
	}
	request := &pb.JudgeCaseRequest{Change: proposal.Change, Evidence: proposal.Bundle.GetEvidence(), Policy: policy.Source}
	for _, item := range proposal.Bundle.Manifest.GetItems() {
		request.ExpiresAtMs = max(request.ExpiresAtMs, item.GetAttestation().GetIssuedAtMs())
	}
	if !labelled.Time.IsZero() {
		request.ExpiresAtMs = labelled.Time.UnixMilli()
	}
	changeDigest, manifestDigest := signing.HashChange(proposal.Change), proposal.Bundle.GetDigest()
	digest := signing.Hash("calibration-item", changeDigest[:], manifestDigest[:], fmt.Append(nil, request.ExpiresAtMs))
	planned := &plannedCase{Case: labelled, id: fmt.Sprintf("case-%x", digest[:12]), policy: policy}
	planned.unmetObligations = justification.ListUnmetObligations(&justification.Case{Change: change, Bundle: proposal.Bundle, Policy: policy, ExpiresAtMs: request.GetExpiresAtMs()})
	if err := policy.CheckRecordCounts(proposal.Bundle); err != nil { // A validator abstains on such a case without its judge.
		planned.unmetObligations = append(planned.unmetObligations, justification.UnmetObligation{Name: "record limit", Cause: err})
	}
	if !labelled.isGenerated {
		planned.words = newWordSet(append([][]byte{fmt.Appendln(nil, change.GetAction(), change.GetResource(), proposal.Change.GetContent())}, proposal.Bundle.Contents...)...)
	}
	return planned, request, nil
}

// findPolicy returns the only policy that covers a change.
func findPolicy(source *pb.Change, policies []*justification.Policy) (*justification.Change, *justification.Policy, error) {
	change, err := justification.ParseChange(source)
	if err != nil {
		return nil, nil, err
	}
	if index := justification.SelectPolicy(change, len(policies), func(index int) *justification.Policy { return policies[index] }); index >= 0 {
		return change, policies[index], nil
	}
	var matchCount int
	var mismatches string
	for _, policy := range policies {
		if policy.Matches(change) {
			matchCount++
		} else if slices.Contains(policy.Source.GetActions(), change.GetAction()) {
			mismatches += fmt.Sprintf("; the match of domain %q fails: %v", policy.Source.GetDomain(), policy.EvaluateMatch(change))
		}
	}
	return nil, nil, fmt.Errorf("%d domains cover this %q change, expected 1%s", matchCount, change.GetAction(), mismatches)
}
