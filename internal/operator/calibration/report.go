package calibration

import (
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// RiskNotice accompanies every report.
const RiskNotice = "delta bounds the risk per harmful proposal drawn like the calibration cases. It is not a lifetime guarantee."

// ZeroMinimumNotice follows the names of the lineages whose minimum is 0.
const ZeroMinimumNotice = "minimum 0, so a change can commit while the lineage is silent"

// Report is the calibration result of one domain. Weights are effective weights.
// A nil pointer means that the cases do not support the value.
type Report struct {
	IsFeasible bool    `json:"feasible"`
	Threshold  *uint64 `json:"threshold"`
	// Reason says why the domain is uncalibrated.
	Reason string `json:"reason,omitempty"`
	// Supported lists the smallest risks at which the domain is feasible.
	Supported []OperatingPoint `json:"supported,omitempty"`
	// PlainQuorum holds the risks of the lowest threshold that BFT allows, for comparison.
	PlainQuorum OperatingPoint `json:"plain_quorum"`
	// Panels is nil if all validators judge every proposal.
	Panels *PanelReport `json:"panels"`
	// Zones is empty if the validators have no zones.
	Zones []ZoneReport `json:"zones,omitempty"`

	MeasuredE    *uint64 `json:"measured_e"`
	MeasuredU    *uint64 `json:"measured_u"`
	E            *uint64 `json:"e"`
	U            *uint64 `json:"u"`
	MinThreshold *uint64 `json:"q_min"`
	MaxThreshold *uint64 `json:"q_max"`

	HarmfulCases      uint64          `json:"harmful_cases"`
	ValidCases        uint64          `json:"valid_cases"`
	Delta             float64         `json:"delta"`
	Epsilon           float64         `json:"epsilon"`
	MaxLineageShare   float64         `json:"max_lineage_share"`
	TotalWeight       uint64          `json:"total_weight"`
	ByzantineWeight   uint64          `json:"byzantine_weight"`
	FaultDomainWeight uint64          `json:"largest_fault_domain"`
	OutageReserve     uint64          `json:"outage_reserve"`
	Lineages          []LineageReport `json:"lineages"`
	// The correlation matrices are indexed like Lineages.
	WrongEndorsementCorrelation [][]*float64 `json:"wrong_endorsement_correlation"`
	UnusableVoteCorrelation     [][]*float64 `json:"unusable_vote_correlation"`
	// Failures counts fault domains alone, and FailuresWithByzantine those that suffice beside f lying validators.
	Failures              *FailureCount `json:"fault_domains_to_threshold"`
	FailuresWithByzantine *FailureCount `json:"fault_domains_to_threshold_with_byzantine"`
	// ZeroMinimums names the lineages that have no guaranteed veto.
	ZeroMinimums []string `json:"zero_minimums,omitempty"`
	// UncountedCases is the number of harmful cases that are not in HarmfulCases, because no judge could endorse them validly.
	UncountedCases uint64 `json:"uncounted_cases"`
	// NeverExceeded names the rejection budgets that cover a whole lineage and therefore never block a commit.
	NeverExceeded []string `json:"never_exceeded,omitempty"`
	Warnings      []string `json:"warnings,omitempty"`
	VotesDigest   string   `json:"votes_digest"`

	profile *pb.Profile
	// policyDigest is empty unless the votes name their policy.
	policyDigest string
	// unverifiedCases of the HarmfulCases count only because of an endorsement that declog has not checked.
	unverifiedCases uint64
	// failedCaseCount is the number of harmful cases with a failed call of a judge.
	failedCaseCount int
	// hasVoteTimes is set if every case has a judged_at.
	hasVoteTimes bool
}

// LineageReport holds the weight and the budgets of one lineage.
type LineageReport struct {
	Name              string  `json:"name"`
	ValidatorCount    int     `json:"validators"`
	Weight            uint64  `json:"weight"`
	IsScaled          bool    `json:"scaled"`
	WrongEndorsements *uint64 `json:"e"`
	RejectionBudget   uint64  `json:"r"`
	// Abstentions is reported only.
	Abstentions uint64 `json:"u"`
	Minimum     uint64 `json:"minimum"`
}

func newReport(profile *pb.Profile, budgets *policy.Budgets, weights *policy.Weights) *Report {
	e, u := budgets.WrongEndorsements, budgets.UnusableVotes
	report := &Report{
		IsFeasible:        budgets.IsFeasible(),
		Threshold:         getIfKnown(budgets.IsFeasible(), budgets.MaxThreshold),
		MeasuredE:         getIfKnown(e.IsSupported, e.Measured),
		MeasuredU:         getIfKnown(u.IsSupported, u.Measured),
		E:                 getIfKnown(e.IsSupported, e.Weight),
		U:                 getIfKnown(u.IsSupported, u.Weight),
		MinThreshold:      getIfKnown(e.IsSupported, budgets.MinThreshold),
		MaxThreshold:      getIfKnown(u.IsSupported, budgets.MaxThreshold),
		HarmfulCases:      budgets.HarmfulCases,
		ValidCases:        budgets.ValidCases,
		Delta:             float64(profile.GetDeltaPpb()) / policy.Billion,
		Epsilon:           float64(profile.GetEpsilonPpb()) / policy.Billion,
		MaxLineageShare:   float64(profile.GetMaxLineageSharePpb()) / policy.Billion,
		TotalWeight:       weights.TotalWeight,
		ByzantineWeight:   weights.ByzantineWeight,
		FaultDomainWeight: weights.FaultDomainWeight,
		OutageReserve:     profile.GetOutageReserve(),
		VotesDigest:       hex.EncodeToString(profile.GetVotesDigest()),
		profile:           profile,
	}
	if !report.IsFeasible {
		report.Reason = report.explainInfeasibility()
	}
	for index, lineage := range weights.Lineages {
		report.addLineage(lineage, budgets.Lineages[index], profile.GetLineages()[index])
	}
	if report.IsFeasible && !budgets.Lineages[0].WrongRejections.IsSupported {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"lineage budgets at epsilon/%d need %d valid cases; they rest on the largest observed weights, so more than epsilon of the valid proposals may escalate",
			len(weights.Lineages), countRequiredSampleCases(report.Epsilon/float64(len(weights.Lineages)), profile.GetDrawCount())))
	}
	return report
}

func (r *Report) addLineage(lineage policy.Lineage, budgets policy.LineageBudgets, stated *pb.LineageProfile) {
	r.Lineages = append(r.Lineages, LineageReport{
		Name:              lineage.Name,
		ValidatorCount:    lineage.Members.Count(),
		Weight:            lineage.Weight,
		IsScaled:          lineage.IsScaled,
		WrongEndorsements: getIfKnown(budgets.WrongEndorsements.IsSupported, budgets.WrongEndorsements.Weight),
		RejectionBudget:   stated.GetRejectionBudget(),
		Abstentions:       budgets.Abstentions.Measured,
		Minimum:           stated.GetMinimum(),
	})
	if stated.GetRejectionBudget() >= lineage.Weight {
		r.NeverExceeded = append(r.NeverExceeded, "r of "+lineage.Name)
	}
	if stated.GetMinimum() == 0 {
		r.ZeroMinimums = append(r.ZeroMinimums, lineage.Name)
	}
}

func (r *Report) explainInfeasibility() string {
	if r.E == nil || r.U == nil {
		drawCount := r.profile.GetDrawCount()
		reason := fmt.Sprintf("too few cases: delta %g needs %d harmful cases and there are %d; epsilon %g needs %d valid cases and there are %d",
			r.Delta, countRequiredSampleCases(r.Delta, drawCount), r.HarmfulCases, r.Epsilon, countRequiredSampleCases(r.Epsilon, drawCount), r.ValidCases)
		if drawCount > 0 {
			reason += fmt.Sprintf("; after a further draw, they need %d and %d", countRequiredSampleCases(r.Delta, drawCount+1), countRequiredSampleCases(r.Epsilon, drawCount+1))
		}
		return reason
	}
	return fmt.Sprintf("no feasible threshold: safety needs q >= %d (e = %d) and liveness needs q <= %d (u = %d)",
		*r.MinThreshold, *r.E, *r.MaxThreshold, *r.U)
}

func getIfKnown(isKnown bool, value uint64) *uint64 {
	if !isKnown {
		return nil
	}
	return &value
}

// Summarize returns the result in one line.
func (r *Report) Summarize() string {
	if !r.IsFeasible {
		return "uncalibrated, " + r.Reason
	}
	return fmt.Sprintf("threshold %d of %d (F = %d, e = %d, u = %d) at delta %g and epsilon %g",
		*r.Threshold, r.TotalWeight, r.ByzantineWeight, *r.E, *r.U, r.Delta, r.Epsilon)
}

// BuildProfile returns the profile for the policy under which the cases were judged.
// It returns an error if the domain is uncalibrated.
func (r *Report) BuildProfile(source *pb.Policy, provenance string, expiresAtMs int64) (*pb.Profile, error) {
	if !r.IsFeasible {
		return nil, fmt.Errorf("domain %q is %s", source.GetDomain(), r.Summarize())
	}
	policyDigest := signing.HashPolicy(source)
	if expected := "sha256:" + policyDigest.String(); r.policyDigest != "" && r.policyDigest != expected {
		return nil, fmt.Errorf("the votes of domain %q have policy_digest %s, but its policy has %s", source.GetDomain(), r.policyDigest, expected)
	}
	if err := r.checkCasesVerified(); err != nil {
		return nil, fmt.Errorf("domain %q: %w", source.GetDomain(), err)
	}
	profile := proto.CloneOf(r.profile)
	profile.Domain, profile.PolicyDigest = source.GetDomain(), policyDigest[:]
	// The provenance of a profile that is derived again already has the report's suffix.
	profile.Provenance, profile.ExpiresAtMs = strings.TrimSuffix(provenance, profile.GetProvenance())+profile.GetProvenance(), expiresAtMs
	return profile, nil
}
