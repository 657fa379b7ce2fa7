// Package health derives from the configuration in force and a validator's status whether each lineage responds and
// each domain can commit. The metrics and declog status share it.
package health

import (
	"maps"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// States of a Lineage.
const (
	LineageHealthy     = "healthy"
	LineageDegraded    = "degraded"
	LineageDown        = "down"
	LineageQuarantined = "quarantined"
)

// States of a Domain. Only DomainActive commits. DomainBlocked delays proposals, and the others escalate them.
const (
	DomainActive       = "active"
	DomainBlocked      = "blocked"
	DomainSuspended    = "suspended"
	DomainExpired      = "expired"
	DomainUncalibrated = "uncalibrated"
)

// DomainStates lists the states of a Domain.
var DomainStates = []string{DomainActive, DomainBlocked, DomainSuspended, DomainExpired, DomainUncalibrated}

// Report is the health of a log as one validator sees it.
type Report struct {
	// QuorumMargin is the number of responsive validators above the ordering quorum.
	QuorumMargin int `json:"quorum_margin"`
	// Lineages is sorted by name.
	Lineages []Lineage `json:"lineages"`
	Domains  []Domain  `json:"domains"`
}

// Lineage counts the validators of one lineage.
type Lineage struct {
	Name             string `json:"name"`
	State            string `json:"state"`
	ValidatorCount   int    `json:"validator_count"`
	ResponsiveCount  int    `json:"responsive_count"`
	QuarantinedCount int    `json:"quarantined_count"`
}

// Domain tells whether a domain can commit. Its weights are effective weights, and 0 if it is uncalibrated.
type Domain struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	Threshold   uint64 `json:"threshold"`
	TotalWeight uint64 `json:"total_weight"`
	// Margin is the weight of the responsive validators minus Threshold.
	Margin int64 `json:"margin"`
	// BlockingLineages have more unresponsive weight than their abstention budgets allow.
	BlockingLineages   []string `json:"blocking_lineages,omitempty"`
	ProfileExpiresAtMs int64    `json:"profile_expires_at_ms,omitempty"`
}

// GroupByLineage returns the validators of each lineage, including the quarantined ones.
func GroupByLineage(log *genesis.Log) map[string]validatorset.Set {
	lineages := map[string]validatorset.Set{}
	for index, validator := range log.Validators {
		lineages[validator.GetLineage()] = lineages[validator.GetLineage()].Union(validatorset.New(index))
	}
	return lineages
}

// Assess uses the ledger time and the unresponsive validators of status. It ignores names that state lacks.
func Assess(state governance.State, status *pb.GetStatusResponse) *Report {
	log := state.Log
	responsive := validatorset.NewRange(len(log.Validators))
	for _, name := range status.GetUnresponsiveValidators() {
		if index, isFound := log.FindValidatorByName(name); isFound {
			responsive.Remove(index)
		}
	}
	report := &Report{QuorumMargin: responsive.Count() - log.Committee.GetQuorumSize()}
	lineages := GroupByLineage(log)
	for _, name := range slices.Sorted(maps.Keys(lineages)) {
		report.Lineages = append(report.Lineages, assessLineage(name, lineages[name], responsive, log.Quarantined))
	}
	for _, domain := range log.ListDomains() {
		assessed := assessDomain(domain, responsive, status.GetLedgerTimeMs())
		if state.FindSuspension(domain.Name) != nil {
			assessed.State = DomainSuspended
		}
		report.Domains = append(report.Domains, assessed)
	}
	return report
}

func assessLineage(name string, members, responsive, quarantined validatorset.Set) Lineage {
	lineage := Lineage{
		Name: name, State: LineageHealthy, ValidatorCount: members.Count(),
		ResponsiveCount: members.Intersect(responsive).Count(), QuarantinedCount: members.Intersect(quarantined).Count(),
	}
	switch {
	case lineage.QuarantinedCount == lineage.ValidatorCount:
		lineage.State = LineageQuarantined
	case lineage.ResponsiveCount == 0:
		lineage.State = LineageDown
	case lineage.ResponsiveCount < lineage.ValidatorCount || lineage.QuarantinedCount > 0:
		lineage.State = LineageDegraded
	}
	return lineage
}

func assessDomain(domain *genesis.Domain, responsive validatorset.Set, ledgerTimeMs int64) Domain {
	rule := domain.Rule
	if rule == nil {
		return Domain{Name: domain.Name, State: DomainUncalibrated}
	}
	assessed := Domain{
		Name: domain.Name, State: DomainActive, Threshold: rule.Threshold, TotalWeight: rule.TotalWeight,
		Margin: int64(rule.SumWeight(responsive)) - int64(rule.Threshold), ProfileExpiresAtMs: rule.Profile.GetExpiresAtMs(),
	}
	for index, lineage := range rule.Lineages {
		if rule.SumWeight(lineage.Members.Subtract(responsive)) > rule.Profile.GetLineages()[index].GetAbstentionBudget() {
			assessed.BlockingLineages = append(assessed.BlockingLineages, lineage.Name)
		}
	}
	switch {
	case !rule.IsInForce(ledgerTimeMs):
		assessed.State = DomainExpired
	case assessed.Margin < 0 || len(assessed.BlockingLineages) > 0:
		assessed.State = DomainBlocked
	}
	return assessed
}
