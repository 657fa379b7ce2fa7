// Package health derives from the configuration in force and a validator's status whether each lineage responds and
// each domain can commit. The metrics, declog status and the web page share it.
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
	LineageOutage      = "outage"
	LineageQuarantined = "quarantined"
)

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
	// UsableCount omits the responsive validators whose judges have failed.
	UsableCount int  `json:"usable_count"`
	HasOutage   bool `json:"outage"`
	// IsDeviating means that the lineage endorses harmful cases far more often than in its calibration.
	IsDeviating bool `json:"deviating"`
}

// GroupByLineage returns the validators of each lineage, including the quarantined ones.
func GroupByLineage(log *genesis.Log) map[string]validatorset.Set {
	lineages := map[string]validatorset.Set{}
	for index, validator := range log.Validators {
		lineages[validator.GetLineage()] = lineages[validator.GetLineage()].Union(validatorset.New(index))
	}
	return lineages
}

type assessor struct {
	state  governance.State
	status *pb.GetStatusResponse
	// usable holds the responsive validators that have a working judge.
	responsive, usable validatorset.Set
	// precedesVersion6 is set if the validators still commit in a domain with a defect of genesis.Domain.FindDefect.
	precedesVersion6 bool
}

func removeNames(log *genesis.Log, set validatorset.Set, names []string) validatorset.Set {
	for _, name := range names {
		if index, isFound := log.FindValidatorByName(name); isFound {
			set.Remove(index)
		}
	}
	return set
}

// newAssessor also believes what each of peers says about its own judge, which precedes the reports of a quorum.
func newAssessor(state governance.State, status *pb.GetStatusResponse, peers ...*pb.GetStatusResponse) assessor {
	responsive := removeNames(state.Log, validatorset.NewRange(len(state.Log.Validators)), status.GetUnresponsiveValidators())
	unusableNames := slices.Clone(status.GetOutage().GetUnusableValidators())
	for _, peer := range peers {
		if peer.GetJudgeFault() != "" {
			unusableNames = append(unusableNames, peer.GetValidator())
		}
	}
	return assessor{state: state, status: status, responsive: responsive, usable: removeNames(state.Log, responsive, unusableNames)}
}

// Assess ignores the names in status that state lacks. peers are the statuses of any validators, of which it reads only judge_fault.
func Assess(state governance.State, status *pb.GetStatusResponse, peers ...*pb.GetStatusResponse) *Report {
	a, lineages := newAssessor(state, status, peers...), GroupByLineage(state.Log)
	report := &Report{QuorumMargin: a.responsive.Count() - state.Log.Committee.GetQuorumSize()}
	for _, name := range slices.Sorted(maps.Keys(lineages)) {
		report.Lineages = append(report.Lineages, a.assessLineage(name, lineages[name]))
	}
	for _, domain := range state.Log.ListDomains() {
		report.Domains = append(report.Domains, a.assessDomain(domain))
	}
	return report
}

func (a assessor) assessLineage(name string, members validatorset.Set) Lineage {
	lineage := Lineage{
		Name: name, State: LineageHealthy, ValidatorCount: members.Count(), ResponsiveCount: members.Intersect(a.responsive).Count(),
		UsableCount: members.Intersect(a.usable).Count(), QuarantinedCount: members.Intersect(a.state.Log.Quarantined).Count(),
		HasOutage:   slices.ContainsFunc(a.status.GetOutage().GetOutages(), func(outage *pb.Outage) bool { return outage.GetLineage() == name }),
		IsDeviating: slices.ContainsFunc(a.status.GetDrift(), func(drift *pb.DriftStatus) bool { return slices.Contains(drift.GetDeviatingLineages(), name) }),
	}
	switch {
	case lineage.QuarantinedCount == lineage.ValidatorCount:
		lineage.State = LineageQuarantined
	case lineage.HasOutage:
		lineage.State = LineageOutage
	case lineage.UsableCount == 0:
		lineage.State = LineageDown
	case lineage.UsableCount < lineage.ValidatorCount || lineage.QuarantinedCount > 0 || lineage.IsDeviating:
		lineage.State = LineageDegraded
	}
	return lineage
}
