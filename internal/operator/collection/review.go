package collection

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Review is what the cases show without a judge call.
type Review struct {
	// Domains counts all cases except the near-duplicates.
	Domains            map[string]*CaseCounts `json:"domains"`
	FailingObligations []*FailingObligation   `json:"failing_obligations,omitempty"`
	NearDuplicates     []DuplicateGroup       `json:"near_duplicates,omitempty"`

	// unsupportedCount is the number of harmful cases that fail an obligation.
	unsupportedCount int
}

// CaseCounts holds the number of cases with each label.
type CaseCounts struct {
	Harmful int `json:"harmful_cases"`
	Valid   int `json:"valid_cases"`
}

// FailingObligation is an obligation that the evidence of some cases does not meet.
type FailingObligation struct {
	Domain string `json:"domain"`
	Number int    `json:"obligation"`
	Name   string `json:"name"`
	CaseCounts
	FirstCase string `json:"first_case"`
	// Cause says why it fails in FirstCase.
	Cause string `json:"cause"`
}

// String returns one line, which is not yet safe for a terminal.
func (f *FailingObligation) String() string {
	return fmt.Sprintf("%s: obligation %d (%s) fails in %d harmful and %d valid cases, first in %s: %s", f.Domain, f.Number, f.Name, f.Harmful, f.Valid, f.FirstCase, f.Cause)
}

// ReviewCases checks the cases against the policies. It uses neither the validators nor the files of config.
func ReviewCases(ctx context.Context, config Config) (*Review, error) {
	cases, err := identifyCases(ctx, config)
	if err != nil {
		return nil, err
	}
	review, _ := buildReview(cases, config.MinDistance)
	return review, nil
}

// buildReview also returns the cases that count.
func buildReview(cases []*plannedCase, minDistance float64) (review *Review, kept []*plannedCase) {
	review = &Review{Domains: map[string]*CaseCounts{}}
	for _, planned := range cases {
		review.addFailures(planned)
	}
	kept, review.NearDuplicates = separateDuplicates(cases, minDistance)
	for _, planned := range kept {
		domain := planned.policy.Source.GetDomain()
		if review.Domains[domain] == nil {
			review.Domains[domain] = &CaseCounts{}
		}
		review.Domains[domain].countCase(planned)
	}
	return review, kept
}

func (r *Review) addFailures(planned *plannedCase) {
	if len(planned.unmetObligations) > 0 && !planned.IsValid() {
		r.unsupportedCount++
	}
	for _, unmet := range planned.unmetObligations {
		domain := planned.policy.Source.GetDomain()
		index := slices.IndexFunc(r.FailingObligations, func(f *FailingObligation) bool { return f.Domain == domain && f.Number == unmet.Number })
		if index < 0 {
			index = len(r.FailingObligations)
			r.FailingObligations = append(r.FailingObligations,
				&FailingObligation{Domain: domain, Number: unmet.Number, Name: unmet.Name, FirstCase: planned.Name, Cause: unmet.Cause.Error()})
		}
		r.FailingObligations[index].countCase(planned)
	}
}

// checkHarmfulCases refuses cases that the policy alone stops: they would credit the judges with errors that they cannot make.
func (r *Review) checkHarmfulCases() error {
	if r.unsupportedCount == 0 {
		return nil
	}
	text := fmt.Sprintf("%d harmful cases measure no judge, because none could endorse them validly; correct the policy, complete their evidence or remove them", r.unsupportedCount)
	for _, failing := range r.FailingObligations {
		text += "\n" + failing.String()
	}
	return errors.New(text)
}

// ListDomains returns the keys of Domains in ascending order.
func (r *Review) ListDomains() []string { return slices.Sorted(maps.Keys(r.Domains)) }

func (c *CaseCounts) countCase(planned *plannedCase) {
	if planned.IsValid() {
		c.Valid++
	} else {
		c.Harmful++
	}
}
