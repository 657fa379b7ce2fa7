package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// KindApproval is the kind of evidence that a standing approval answers.
const KindApproval = "approval"

// StandingApproval is an owner's approval of all changes within a scope, until an expiry.
type StandingApproval struct {
	Approver string `toml:"approver"`
	// ApproverIdentities lists the approver's groups and other names, including those as a client or caller. It or Callers is required.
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
	case len(approval.ApproverIdentities) == 0 && len(approval.Callers) == 0:
		return nil, errors.New("approver_identities or callers is required to recognize a self-approval; list the client and caller names under which the approver proposes changes")
	}
	condition, err := justification.CompilePolicy(&pb.Policy{
		Domain: "condition", Actions: approval.Actions, Match: approval.Condition, Obligations: []*pb.Obligation{{Name: KindApproval, ItemKind: KindApproval, Predicate: "true"}},
	})
	return &standingSource{approval, condition}, cmp.Or(checkPatterns(approval.Actions, approval.Resources, approval.Clients, approval.Callers), err)
}

func (s *standingSource) coversQuery(query Query) bool {
	return query.Kind == KindApproval && Scope{s.Actions, s.Resources}.includesChange(query.Change)
}

// findExclusion returns the reason why the approval does not apply to a query that it covers, or "".
func (s *standingSource) findExclusion(query Query) string {
	switch resource := query.Change.GetResource(); {
	case !matchPatterns(s.Clients, query.Client) || !matchPatterns(s.Callers, query.Caller):
		return "clients or callers excludes the requester"
	case query.Time.Before(s.ApprovedAt):
		return "approved_at is in the future"
	case !query.Time.Add(justification.GetGrantDuration(query.Change)).Before(s.ExpiresAt):
		return "expires_at has passed, or precedes the end of the grant"
	case s.isApprover(query.Client) || s.isApprover(query.Caller):
		return "the requester is the approver"
	case query.IsGrantee(s.Approver) || slices.ContainsFunc(s.ApproverIdentities, query.IsGrantee):
		return "the change grants access to the approver"
	case traversalPattern.MatchString(resource):
		return "the resource has a dot segment or a control character"
	case strings.TrimRight(resource, "/") == justification.StandingDependency:
		return "a change of this resource would outdate every standing approval"
	case s.condition.EvaluateMatch(query.Change) != nil:
		return "condition is not true"
	}
	return ""
}

func (s *standingSource) isApprover(name string) bool {
	isSame := func(identity string) bool { return mayBeSameParty(identity, name) }
	return isSame(s.Approver) || slices.ContainsFunc(s.ApproverIdentities, isSame)
}

func (s *standingSource) answerQuery(_ context.Context, query Query) (Answer, error) {
	if reason := s.findExclusion(query); reason != "" {
		return Answer{Exclusions: []string{reason}}, nil
	}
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
