package judgereport

import (
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Domain holds the outcomes of one domain in the report's period.
type Domain struct {
	// Name is empty for the changes that matched no domain.
	Name           string `json:"name"`
	CommittedCount int    `json:"committed_count"`
	RefusedCount   int    `json:"refused_count"`
	ObservedCount  int    `json:"observed_count"`
	// Escalations is a share of the entries that are not observations.
	Escalations Rate `json:"escalations"`
	// The predictions concern the observations, and are zero without any.
	AtLowestThreshold  Prediction `json:"at_lowest_threshold,omitzero"`
	AtHighestThreshold Prediction `json:"at_highest_threshold,omitzero"`
	// Labels is nil unless the domain is observed now.
	Labels *Labels `json:"labels,omitempty"`
}

// Prediction holds the observations that would not have committed under a provisional rule.
type Prediction struct {
	// Threshold is that of the latest observation's committee, or 0 if that admits none.
	Threshold   uint64 `json:"threshold"`
	Escalations Rate   `json:"predicted_escalations"`
	Refusals    Rate   `json:"predicted_refusals"`
}

func (p *Prediction) addObservation(decision *verify.Decision, rule *policy.Rule) {
	if p.Threshold = 0; rule != nil {
		p.Threshold = rule.Threshold
	}
	outcome := predictOutcome(decision, rule, completeVotes(decision))
	p.Escalations.addEntry(decision.Index, outcome == pb.Outcome_OUTCOME_ESCALATED)
	p.Refusals.addEntry(decision.Index, outcome == pb.Outcome_OUTCOME_REFUSED)
}

func (in *inputs) listDomains() []*genesis.Domain {
	if in.Domain != "" {
		return []*genesis.Domain{in.log.FindDomain(in.Domain)}
	}
	return in.log.ListDomains()
}

func (in *inputs) summarizeDomains(predictor predictor) []*Domain {
	domains := []*Domain{}
	for _, source := range in.listDomains() {
		name := source.Policy.Source.GetDomain()
		domains = append(domains, &Domain{Name: name, Labels: in.labels[name]})
	}
	var unmatched *Domain
	for _, decision := range in.window {
		if record := decision.Entry.GetDecision(); record != nil && record.GetDomain() == "" && in.Domain == "" && decision.Outcome != pb.Outcome_OUTCOME_CANARY {
			unmatched = cmp.Or(unmatched, &Domain{})
			unmatched.addDecision(decision, predictor)
		}
		position := slices.IndexFunc(domains, func(domain *Domain) bool { return domain.Name == decision.Entry.GetDecision().GetDomain() })
		if position >= 0 && in.isSelected(decision) {
			domains[position].addDecision(decision, predictor)
		}
	}
	if unmatched != nil {
		domains = append(domains, unmatched)
	}
	return domains
}

func (d *Domain) addDecision(decision *verify.Decision, predictor predictor) {
	switch decision.Outcome {
	case pb.Outcome_OUTCOME_OBSERVED:
		d.ObservedCount++
		rules := predictor.getProvisionalRules(decision)
		d.AtLowestThreshold.addObservation(decision, rules.lowest)
		d.AtHighestThreshold.addObservation(decision, rules.highest)
		return
	case pb.Outcome_OUTCOME_COMMITTED:
		d.CommittedCount++
	case pb.Outcome_OUTCOME_REFUSED:
		d.RefusedCount++
	default:
	}
	d.Escalations.addEntry(decision.Index, decision.Outcome == pb.Outcome_OUTCOME_ESCALATED)
}
