package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const kindApproval = "approval"

// StandingApproval is an owner's approval of all changes within a scope, until an expiry.
type StandingApproval struct {
	Approver string `toml:"approver"`
	// ApproverIdentities lists the approver's groups and other names, including those as a client or caller.
	ApproverIdentities []string `toml:"approver_identities,omitempty"`
	// Actions, Resources, Clients and Callers are lists as in Scope. The first two must not be empty.
	Actions   []string `toml:"actions"`
	Resources []string `toml:"resources"`
	Clients   []string `toml:"clients,omitempty"`
	Callers   []string `toml:"callers,omitempty"`
	// Condition is an optional CEL predicate over the change.
	Condition  string    `toml:"condition,omitempty"`
	ApprovedAt time.Time `toml:"approved_at"`
	ExpiresAt  time.Time `toml:"expires_at"`
}

type standingSource struct {
	StandingApproval
	// condition has Condition as its match.
	condition *justification.Policy
}

func openStandingApproval(_ Config, approval StandingApproval) (source, error) {
	switch period := approval.ExpiresAt.Sub(approval.ApprovedAt); {
	case justification.NormalizeName(approval.Approver) == "" || len(approval.Actions) == 0 || len(approval.Resources) == 0 || approval.ApprovedAt.IsZero() || approval.ExpiresAt.IsZero():
		return nil, errors.New("approver, actions, resources, approved_at and expires_at are required")
	case period <= 0 || period > justification.MaxStandingPeriod:
		return nil, fmt.Errorf("expires_at is %.1f hours after approved_at, expected more than 0 and at most %.0f", period.Hours(), justification.MaxStandingPeriod.Hours())
	case len(approval.Callers) > 0 && len(approval.Clients) == 0:
		return nil, errors.New("callers requires clients, because any gateway can name any caller")
	}
	condition, err := justification.CompilePolicy(&pb.Policy{
		Domain: "condition", Actions: approval.Actions, Match: approval.Condition, Obligations: []*pb.Obligation{{Name: kindApproval, ItemKind: kindApproval, Predicate: "true"}},
	})
	return &standingSource{approval, condition}, cmp.Or(checkPatterns(approval.Actions, approval.Resources, approval.Clients, approval.Callers), err)
}

func (s *standingSource) coversQuery(query Query) bool {
	resource := query.Change.GetResource()
	return query.Kind == kindApproval && Scope{s.Actions, s.Resources}.includesChange(query.Change) &&
		matchPatterns(s.Clients, query.Client) && matchPatterns(s.Callers, query.Caller) &&
		!query.Time.Before(s.ApprovedAt) && query.Time.Add(justification.GetGrantDuration(query.Change)).Before(s.ExpiresAt) &&
		!s.isApprover(query.Client) && !s.isApprover(query.Caller) && !traversalPattern.MatchString(resource) &&
		// A change of a resource with that name would outdate every standing approval.
		bundle.ComputeFingerprint([]byte(resource)) != bundle.ComputeFingerprint([]byte(justification.StandingDependency)) &&
		s.condition.EvaluateMatch(query.Change) == nil
}

func (s *standingSource) isApprover(name string) bool {
	normalized := justification.NormalizeName(name)
	isSame := func(identity string) bool { return justification.NormalizeName(identity) == normalized }
	return isSame(s.Approver) || slices.ContainsFunc(s.ApproverIdentities, isSame)
}

func (s *standingSource) answerQuery(_ context.Context, query Query) (Answer, error) {
	approval := record{
		"approver": s.Approver, "role": "owner", "decision": "approved", "requester": cmp.Or(query.Caller, query.Client),
		"action": query.Change.GetAction(), "resource": query.Change.GetResource(), "content": jsontext.Value(query.Change.GetContent()),
		justification.StandingMember: record{"approved_at": s.ApprovedAt.UTC(), "expires_at": s.ExpiresAt.UTC()},
	}
	if s.ApproverIdentities != nil {
		approval["approver_identities"] = s.ApproverIdentities
	}
	return buildAnswer(approval)
}
