// Package judgereport computes the report of `declog report` and of the page: how the judges vote, what they cost,
// and what a calibration or a candidate judge would change. docs/operations/report.md defines its figures.
package judgereport

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
	"github.com/pilgrim-cloud/declog/internal/server/judgeusage"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Options holds the user's choices.
type Options struct {
	// EntryCount is the number of latest entries that the report covers.
	EntryCount uint64
	// Domain is empty for all domains.
	Domain string
	// Delta and Epsilon are the risks of the first calibration of an observed domain.
	Delta, Epsilon float64
	// MaxRegressionRate is the share of the compared entries whose outcome a candidate may worsen.
	MaxRegressionRate float64
	Prices            Prices
	// SampleSecrets is needed to count the labels of an observed domain.
	SampleSecrets collection.SecretDirectory
}

// NewDefaultOptions has no prices.
func NewDefaultOptions() Options {
	risks := calibration.NewDefaultOptions()
	return Options{
		EntryCount: 2000, MaxRegressionRate: 0.01, Prices: Prices{},
		Delta: float64(risks.DeltaPPB) / policy.Billion, Epsilon: float64(risks.EpsilonPPB) / policy.Billion,
	}
}

// Validate names the options by their flags.
func (o Options) Validate() error {
	if o.EntryCount == 0 || o.EntryCount > judgeusage.MaxDecisionCount {
		return fmt.Errorf("--entries is %d, expected 1 to %d", o.EntryCount, judgeusage.MaxDecisionCount)
	}
	for name, risk := range map[string]float64{"--delta": o.Delta, "--epsilon": o.Epsilon, "--max-regression-rate": o.MaxRegressionRate} {
		if !(risk >= 1e-7 && risk <= 0.5) {
			return fmt.Errorf("%s is %v, expected 1e-7 to 0.5", name, risk)
		}
	}
	if required := calibration.CountRequiredCases(o.MaxRegressionRate); required > maxSampleCount {
		return fmt.Errorf("--max-regression-rate is %v, which needs %d entries, but a validator keeps %d shadow verdicts", o.MaxRegressionRate, required, maxSampleCount)
	}
	return nil
}

// Report separates what follows from verified entries from what validators state.
type Report struct {
	Period     Period     `json:"period"`
	Verified   Verified   `json:"verified"`
	Unverified Unverified `json:"unverified"`
}

// Period is a range of entries. The indexes and times are those of the first and the last, unless EntryCount is 0.
type Period struct {
	EntryCount int       `json:"entry_count"`
	FirstIndex uint64    `json:"first_index"`
	LastIndex  uint64    `json:"last_index"`
	FirstTime  time.Time `json:"first_time,omitzero"`
	LastTime   time.Time `json:"last_time,omitzero"`
}

// addEntry takes entries in ascending order.
func (p *Period) addEntry(decision *verify.Decision) {
	p.LastIndex, p.LastTime = decision.Index, time.UnixMilli(decision.Entry.GetLedgerTimeMs()).UTC()
	if p.EntryCount++; p.EntryCount == 1 {
		p.FirstIndex, p.FirstTime = p.LastIndex, p.LastTime
	}
}

// Verified holds the figures that follow from the log.
type Verified struct {
	Domains  []*Domain       `json:"domains"`
	Lineages []*Disagreement `json:"lineages"`
}

// Unverified holds the figures that rest on the validators' statements.
type Unverified struct {
	SilentValidators []string        `json:"silent_validators"`
	Judges           []*LineageUsage `json:"judges"`
	// Total is the sum over Judges.
	Total      Consumption  `json:"total"`
	Candidates []*Candidate `json:"candidates"`
	// AreCandidatesWithheld is set if the client lacks the operator role.
	AreCandidatesWithheld bool `json:"candidates_withheld"`
}

// inputs is everything that a report is computed from.
type inputs struct {
	Options
	log *genesis.Log
	// window holds the latest entries. decisions has those, and the earlier ones that candidates or labels concern.
	window    []*verify.Decision
	decisions map[uint64]*verify.Decision
	// statements is keyed by validator name.
	statements map[string]*pb.GetJudgeReportResponse
	candidates []*candidateVerdicts
	labels     map[string]*Labels
}

// isSelected reports whether the entry decides a real proposal in a domain that the report covers.
func (in *inputs) isSelected(decision *verify.Decision) bool {
	domain := decision.Entry.GetDecision().GetDomain()
	return domain != "" && (in.Domain == "" || in.Domain == domain) && decision.Outcome != pb.Outcome_OUTCOME_CANARY
}

func (in *inputs) computeReport() *Report {
	predictor := newPredictor()
	report := &Report{
		Verified:   Verified{Domains: in.summarizeDomains(predictor), Lineages: in.measureDisagreement()},
		Unverified: Unverified{SilentValidators: []string{}, Candidates: []*Candidate{}},
	}
	for _, decision := range in.window {
		report.Period.addEntry(decision)
	}
	stated := &report.Unverified
	stated.Judges, stated.Total = in.summarizeJudges()
	for _, validator := range in.log.Validators {
		statement := in.statements[validator.GetName()]
		if statement == nil {
			stated.SilentValidators = append(stated.SilentValidators, validator.GetName())
		}
		stated.AreCandidatesWithheld = stated.AreCandidatesWithheld || statement.GetShadowWithheld() && len(in.candidates) == 0
	}
	for _, candidate := range in.candidates {
		stated.Candidates = append(stated.Candidates, in.assessCandidate(candidate, predictor))
	}
	return report
}

// groupByLineage omits the quarantined validators.
func groupByLineage(log *genesis.Log) map[string][]*pb.Validator {
	lineages := map[string][]*pb.Validator{}
	for _, validator := range log.Validators {
		if !validator.GetQuarantined() {
			lineages[validator.GetLineage()] = append(lineages[validator.GetLineage()], validator)
		}
	}
	return lineages
}

const maxExampleCount = 5

// Rate counts the entries with some property among TotalCount entries.
type Rate struct {
	Count      int `json:"count"`
	TotalCount int `json:"total_count"`
	// Value is nil if TotalCount is 0.
	Value *float64 `json:"rate"`
	// ExampleIndexes names the latest of the entries.
	ExampleIndexes []uint64 `json:"example_indexes,omitempty"`
}

func (r *Rate) addEntry(index uint64, hasProperty bool) {
	if r.TotalCount++; hasProperty {
		r.Count++
		r.ExampleIndexes = append(r.ExampleIndexes[max(len(r.ExampleIndexes)+1-maxExampleCount, 0):], index)
	}
	r.Value = new(float64(r.Count) / float64(r.TotalCount))
}
