package audit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// The states of an escalation.
const (
	StateOpen     = "open"
	StateApproved = "approved"
	StateDenied   = "denied"
	// StateAll selects every state in a filter.
	StateAll = "all"
)

// Escalation is one line of 'declog escalations list --json'.
type Escalation struct {
	Summary
	Plan            string  `json:"plan,omitempty"`
	State           string  `json:"state"`
	ResolutionIndex *uint64 `json:"resolution_index,omitempty"`
}

// EscalationFilter selects escalations. Each field except State may be empty, and then selects all.
type EscalationFilter struct {
	State, Reason, Domain, Client, Lineage, Plan, ResourcePrefix string
	// GroupIndex selects the open members of an escalation's group, up to that escalation.
	GroupIndex *uint64
}

// Validate returns an error for a state or a reason that no escalation can have.
func (f EscalationFilter) Validate() error {
	if states := []string{StateOpen, StateApproved, StateDenied, StateAll}; !slices.Contains(states, f.State) {
		return fmt.Errorf("state is %q, expected one of %q", f.State, states)
	}
	var reasons []string
	for number := range len(pb.EscalationReason_name) {
		reasons = append(reasons, FormatEnum(pb.EscalationReason(number)))
	}
	if !slices.Contains(reasons, f.Reason) {
		return fmt.Errorf("reason is %q, expected one of %q", f.Reason, reasons[1:])
	}
	return nil
}

func (f EscalationFilter) matchesGroup(group *pb.EscalationGroup) bool {
	matches := func(expected, actual string) bool { return expected == "" || expected == actual }
	return matches(f.Reason, FormatEnum(group.GetReason())) && matches(f.Domain, group.GetDomain()) && matches(f.Client, group.GetClient()) &&
		matches(f.Plan, group.GetPlan()) && (f.Lineage == "" || slices.Contains(group.GetLineages(), f.Lineage))
}

// matchesEntry ignores State and GroupIndex.
func (f EscalationFilter) matchesEntry(decision *verify.Decision) bool {
	return decision.Outcome == pb.Outcome_OUTCOME_ESCALATED && strings.HasPrefix(decision.GetProposal().GetChange().GetResource(), f.ResourcePrefix) &&
		f.matchesGroup(search.GroupEscalations([]search.Escalation{search.DescribeEscalation(decision.Entry)})[0])
}

// DescribeEscalation takes a nil resolution for an open escalation.
func DescribeEscalation(decision, resolution *verify.Decision) Escalation {
	escalation := Escalation{Summary: SummarizeDecision(decision), Plan: search.GetPlanID(decision.GetProposal().GetChange()), State: StateOpen}
	if resolution != nil {
		escalation.setResolution(resolution)
	}
	return escalation
}

func (e *Escalation) setResolution(resolution *verify.Decision) {
	if e.State, e.ResolutionIndex = StateDenied, new(resolution.Index); resolution.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED {
		e.State = StateApproved
	}
}

// EscalationCollector joins escalations with their resolutions, which come later in the log.
type EscalationCollector struct {
	Filter      EscalationFilter
	escalations []Escalation
}

// AddEntry takes the entries in log order.
func (c *EscalationCollector) AddEntry(decision *verify.Decision) {
	if c.Filter.matchesEntry(decision) {
		c.escalations = append(c.escalations, DescribeEscalation(decision, nil))
	}
	resolution := decision.GetAction().GetResolution()
	if resolution == nil {
		return
	}
	if position, isFound := findEscalation(c.escalations, resolution.GetEscalationIndex()); isFound {
		c.escalations[position].setResolution(decision)
	}
}

// ListEscalations returns the escalations that the filter selects, in log order.
func (c *EscalationCollector) ListEscalations() []Escalation {
	return slices.DeleteFunc(slices.Clone(c.escalations), func(escalation Escalation) bool {
		return c.Filter.State != StateAll && escalation.State != c.Filter.State
	})
}
