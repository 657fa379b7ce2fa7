package audit

import (
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Calibration is a domain's profile with the budgets that follow from it. All weights are effective weights.
type Calibration struct {
	Domain      string `json:"domain"`
	IsSuspended bool   `json:"suspended"`
	// Profile is nil if the domain is uncalibrated. The fields below it are then zero.
	Profile         *Profile `json:"profile"`
	Threshold       uint64   `json:"threshold"`
	TotalWeight     uint64   `json:"total_weight"`
	ByzantineWeight uint64   `json:"byzantine_weight"`
	// PanelCount is the number of panels, each of which can also commit at a threshold of its own.
	PanelCount int `json:"panel_count"`
	// WrongEndorsements has the budget e, and UnusableVotes the budget u.
	WrongEndorsements Distribution         `json:"wrong_endorsements"`
	UnusableVotes     Distribution         `json:"unusable_votes"`
	Lineages          []LineageCalibration `json:"lineages"`
}

// LineageCalibration holds the distributions of one lineage, with the budgets e_l and r_l and the minimum in force.
// The budget of Abstentions is measured, and reported only.
type LineageCalibration struct {
	Lineage           string       `json:"lineage"`
	Weight            uint64       `json:"weight"`
	Minimum           uint64       `json:"minimum"`
	WrongEndorsements Distribution `json:"wrong_endorsements"`
	WrongRejections   Distribution `json:"wrong_rejections"`
	Abstentions       Distribution `json:"abstentions"`
}

// Distribution counts calibration cases by erring weight. Weights and Counts are parallel.
type Distribution struct {
	Weights []uint64 `json:"weights"`
	Counts  []uint64 `json:"counts"`
	Budget  uint64   `json:"budget"`
}

func newDistribution(histogram *pb.Histogram, budget uint64) Distribution {
	return Distribution{Weights: histogram.GetWeights(), Counts: histogram.GetCounts(), Budget: budget}
}

// DescribeCalibrations returns the calibration of each domain.
func DescribeCalibrations(state governance.State) ([]Calibration, error) {
	calibrations := []Calibration{}
	for _, domain := range state.Log.ListDomains() {
		described := Calibration{Domain: domain.Name, IsSuspended: state.FindSuspension(domain.Name) != nil}
		if rule := domain.Rule; rule != nil {
			described.Profile = describeProfile(state.Log, rule)
			if err := described.addBudgets(rule); err != nil {
				return nil, err
			}
		}
		calibrations = append(calibrations, described)
	}
	return calibrations, nil
}

func (c *Calibration) addBudgets(rule *policy.Rule) error {
	budgets, err := policy.DeriveBudgets(rule.Profile, rule.Weights)
	if err != nil {
		return err
	}
	c.Threshold, c.TotalWeight, c.ByzantineWeight = rule.Threshold, rule.TotalWeight, rule.ByzantineWeight
	c.PanelCount = len(rule.Panels)
	c.WrongEndorsements = newDistribution(rule.Profile.GetWrongEndorsements(), budgets.WrongEndorsements.Weight)
	c.UnusableVotes = newDistribution(rule.Profile.GetUnusableVotes(), budgets.UnusableVotes.Weight)
	for index, lineage := range rule.Profile.GetLineages() {
		c.Lineages = append(c.Lineages, LineageCalibration{
			Lineage: lineage.GetLineage(), Weight: rule.Lineages[index].Weight, Minimum: rule.GetMinimum(index),
			WrongEndorsements: newDistribution(lineage.GetWrongEndorsements(), budgets.Lineages[index].WrongEndorsements.Weight),
			WrongRejections:   newDistribution(lineage.GetWrongRejections(), lineage.GetRejectionBudget()),
			Abstentions:       newDistribution(lineage.GetAbstentions(), budgets.Lineages[index].Abstentions.Measured),
		})
	}
	return nil
}
