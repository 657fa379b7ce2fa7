package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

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
	State           string  `json:"state"`
	ResolutionIndex *uint64 `json:"resolution_index,omitempty"`
}

// EscalationFilter selects escalations. Each field except State may be empty, and then selects all.
type EscalationFilter struct {
	State, Reason, Domain, Client, Lineage, ResourcePrefix string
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

func (f EscalationFilter) matchesSummary(summary Summary) bool {
	matches := func(expected, actual string) bool { return expected == "" || expected == actual }
	return matches(f.Reason, summary.EscalationReason) && matches(f.Domain, summary.Domain) && matches(f.Client, summary.Client) &&
		(f.Lineage == "" || slices.Contains(summary.Lineages, f.Lineage)) && strings.HasPrefix(summary.Change.Resource, f.ResourcePrefix)
}

// EscalationCollector joins escalations with their resolutions, which come later in the log.
type EscalationCollector struct {
	Filter      EscalationFilter
	escalations []Escalation
}

// AddEntry takes the entries in log order.
func (c *EscalationCollector) AddEntry(decision *verify.Decision) {
	if decision.Outcome == pb.Outcome_OUTCOME_ESCALATED {
		if summary := SummarizeDecision(decision); c.Filter.matchesSummary(summary) {
			c.escalations = append(c.escalations, Escalation{Summary: summary, State: StateOpen})
		}
	}
	resolution := decision.GetAction().GetResolution()
	if resolution == nil {
		return
	}
	compareIndex := func(escalation Escalation, index uint64) int { return cmp.Compare(escalation.Index, index) }
	if position, isFound := slices.BinarySearchFunc(c.escalations, resolution.GetEscalationIndex(), compareIndex); isFound {
		escalation := &c.escalations[position]
		if escalation.State, escalation.ResolutionIndex = StateDenied, new(decision.Index); resolution.GetApproved() {
			escalation.State = StateApproved
		}
	}
}

// ListEscalations returns the escalations that the filter selects, in log order.
func (c *EscalationCollector) ListEscalations() []Escalation {
	return slices.DeleteFunc(slices.Clone(c.escalations), func(escalation Escalation) bool {
		return c.Filter.State != StateAll && escalation.State != c.Filter.State
	})
}

// DropOldest keeps the latest maxCount escalations. If it drops any, it returns the index after the last dropped one.
func (c *EscalationCollector) DropOldest(maxCount int) (firstIndex uint64, hasDropped bool) {
	excessCount := len(c.escalations) - maxCount
	if excessCount <= 0 {
		return 0, false
	}
	firstIndex, c.escalations = c.escalations[excessCount-1].Index+1, c.escalations[excessCount:]
	return firstIndex, true
}
