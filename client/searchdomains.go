package client

import (
	"context"
	"errors"
	"slices"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// isInDomain reports whether the decision of a proposal belongs to query.Domain. An honest validator's receipt has every policy
// that names its action. A liar can omit them, so for a decision without a domain only the answer true is proven.
func isInDomain(decision *verify.Decision, query *pb.SearchQuery) bool {
	if name := decision.Entry.GetDecision().GetDomain(); name != "" || !query.GetIncludesUnmatched() {
		return name == query.GetDomain()
	}
	domain := decision.Configuration.FindDomain(query.GetDomain())
	change, err := justification.ParseChange(decision.GetProposal().GetChange())
	return domain != nil && err == nil && domain.Policy.MayMatch(change)
}

// selectInDomain returns one copy of each decision, and of each resolution of an escalation, in query.Domain, or of all if that is empty.
// copies is in log order.
func (c *Client) selectInDomain(ctx context.Context, copies []*verify.Decision, query *pb.SearchQuery) (selected []*verify.Decision, err error) {
	for position, decision := range copies {
		isSelected := true
		switch resolution := decision.GetAction().GetResolution(); {
		case len(selected) > 0 && selected[len(selected)-1].Index == decision.Index:
			isSelected = false
		case query.GetDomain() == "":
		case decision.Entry.GetDecision() != nil:
			isSelected = isInDomain(decision, query)
		case decision.Outcome == pb.Outcome_OUTCOME_EMERGENCY:
			change := decision.GetAction().GetEmergency().GetChange()
			if isSelected, err = c.isEmergencyInDomain(ctx, change, query.GetDomain()); err != nil {
				return nil, err
			}
		case resolution != nil && position > 0 && copies[position-1].Index == decision.Index:
			isSelected = false
		case resolution != nil:
			if isSelected, err = c.isEscalationInDomain(ctx, resolution.GetEscalationIndex(), query); err != nil {
				return nil, err
			}
		}
		if isSelected {
			selected = append(selected, decision)
		}
	}
	return selected, nil
}

// isEscalationInDomain is also true if retention has deleted the escalation, because it may then match.
func (c *Client) isEscalationInDomain(ctx context.Context, index uint64, query *pb.SearchQuery) (bool, error) {
	escalation, err := c.GetByIndex(ctx, index)
	switch {
	case errors.Is(err, ErrNotFound):
		return true, nil
	case err != nil:
		return false, err
	case isInDomain(escalation, query):
		return true, nil
	case escalation.Entry.GetDecision().GetDomain() != "" || !query.GetIncludesUnmatched():
		return false, nil
	}
	request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}, KnownLogSize: index + 1}
	copies := &answerSet[*verify.Decision]{}
	err = collectAnswers(ctx, c.pool, copies, c.pool.getAgreementCount, baseHedgeDelay, func(ctx context.Context, target *endpoint) (*verify.Decision, error) {
		return c.requestDecision(ctx, target, request)
	})
	return slices.ContainsFunc(copies.listValues(), func(decision *verify.Decision) bool { return isInDomain(decision, query) }), err
}
