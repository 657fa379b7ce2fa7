package justification

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxObligations limits the obligations of a policy, and thus the citations of a vote.
const MaxObligations = 16

// Policy is a compiled policy. It is safe for concurrent use, and its fields must not change.
type Policy struct {
	Source *pb.Policy
	Digest signing.Digest

	digestValue ref.Val
	loadMatch   func() (*expression, error) // Nil if the policy covers every change with one of its actions.
	predicates  []func() (*expression, error)
	// conditions holds, by name, those of the obligations that have one.
	conditions map[string]func() (*expression, error)
	lists      policyLists

	loadDefect        func() error
	loadSubjectPolicy func() *Policy
	// subjects is set only in a subject policy, and has an element for each obligation.
	subjects []subject

	sharedItem atomic.Pointer[parsedItem]
}

// CompilePolicy validates source and compiles its CEL expressions.
func CompilePolicy(source *pb.Policy) (*Policy, error) {
	policy, err := OpenPolicy(source)
	if err == nil {
		err = policy.CompilePredicates()
	}
	if err != nil {
		return nil, err
	}
	return policy, nil
}

// OpenPolicy is CompilePolicy, except that it compiles each expression at its first use. A receipt uses one match.
func OpenPolicy(source *pb.Policy) (*Policy, error) {
	policy := &Policy{Source: source}
	if err := policy.compileSource(); err != nil {
		return nil, fmt.Errorf("policy %q: %w", source.GetDomain(), err)
	}
	policy.loadSubjectPolicy = sync.OnceValue(policy.buildSubjectPolicy)
	policy.loadDefect = sync.OnceValue(policy.computeDefect)
	policy.Digest = signing.HashPolicy(source)
	policy.digestValue = types.String("sha256:" + policy.Digest.String())
	return policy, nil
}

func (p *Policy) compileSource() error {
	obligations := p.Source.GetObligations()
	switch {
	case p.Source.GetDomain() == "":
		return errors.New("domain is empty")
	case len(p.Source.GetActions()) == 0 || slices.Contains(p.Source.GetActions(), ""):
		return fmt.Errorf("actions is %q, expected one or more non-empty names", p.Source.GetActions())
	case len(obligations) == 0 || len(obligations) > MaxObligations:
		return fmt.Errorf("has %d obligations, expected 1 to %d", len(obligations), MaxObligations)
	}
	var err error
	if p.lists, err = buildLists(p.Source.GetLists()); err != nil {
		return err
	}
	loadChangeEnvironment, loadValueEnvironment := p.lists.extendEnvironment(loadMatchEnvironment), p.lists.extendEnvironment(loadPredicateEnvironment)
	p.conditions = map[string]func() (*expression, error){}
	if p.Source.GetMatch() != "" {
		p.loadMatch = sync.OnceValues(func() (*expression, error) { return compileExpression(loadChangeEnvironment, p.Source.GetMatch()) })
	}
	for index, obligation := range obligations {
		if slices.ContainsFunc(obligations[:index], func(other *pb.Obligation) bool { return other.GetName() == obligation.GetName() }) {
			return fmt.Errorf("obligation name %q is repeated", obligation.GetName())
		}
		p.predicates = append(p.predicates, sync.OnceValues(func() (*expression, error) { return compileObligation(loadValueEnvironment, obligation) }))
		if condition := obligation.GetCondition(); condition != "" {
			p.conditions[obligation.GetName()] = sync.OnceValues(func() (*expression, error) { return compileExpression(loadChangeEnvironment, condition) })
		}
	}
	return nil
}

// CompilePredicates completes the validation of a result of OpenPolicy.
func (p *Policy) CompilePredicates() error {
	if p.loadMatch != nil {
		if _, err := p.loadMatch(); err != nil {
			return fmt.Errorf("policy %q: match: %w", p.Source.GetDomain(), err)
		}
	}
	for index, loadPredicate := range p.predicates {
		name := p.Source.GetObligations()[index].GetName()
		if _, err := loadPredicate(); err != nil {
			return fmt.Errorf("policy %q: obligation %d (%q): %w", p.Source.GetDomain(), index+1, name, err)
		}
		if loadCondition := p.conditions[name]; loadCondition != nil {
			if _, err := loadCondition(); err != nil {
				return fmt.Errorf("policy %q: obligation %d (%q): condition: %w", p.Source.GetDomain(), index+1, name, err)
			}
		}
	}
	return nil
}

func compileObligation(loadEnvironment func() (*cel.Env, error), obligation *pb.Obligation) (*expression, error) {
	switch {
	case obligation.GetName() == "":
		return nil, errors.New("name is empty")
	case obligation.GetItemKind() == "":
		return nil, errors.New("item_kind is empty")
	case obligation.GetMaxAgeMs() < 0:
		return nil, fmt.Errorf("max_age_ms is %d, expected 0 or more", obligation.GetMaxAgeMs())
	case len(obligation.GetAttestors()) == 0 && (obligation.GetBoundToResource() || obligation.GetMaxAgeMs() > 0):
		return nil, errors.New("bound_to_resource and max_age_ms need at least one attestor")
	case obligation.GetLatestBy() != "" && (len(obligation.GetAttestors()) == 0 || !memberSyntax.MatchString(obligation.GetLatestBy())):
		return nil, fmt.Errorf("latest_by is %q, expected at least one attestor and a name of letters, digits and underscores", obligation.GetLatestBy())
	}
	if err := validateDependencies(obligation); err != nil {
		return nil, err
	}
	return compileExpression(loadEnvironment, obligation.GetPredicate())
}

// IsApplicable reports whether an obligation of the policy applies to change. It does unless its condition yields false.
func (p *Policy) IsApplicable(obligation *pb.Obligation, change *Change) bool {
	loadCondition := p.conditions[obligation.GetName()]
	if loadCondition == nil {
		return true
	}
	condition, err := loadCondition()
	return err != nil || !errors.Is(condition.evaluate(&activation{policy: p, change: change, limitsOperands: true, requiresBool: true}), errPredicateFalse)
}

// ignoresChange reports whether the result of an obligation, from 1, depends only on the value and the policy.
func (p *Policy) ignoresChange(obligation uint32) bool {
	predicate, err := p.predicates[obligation-1]()
	source := p.Source.GetObligations()[obligation-1]
	return err == nil && !predicate.readsChange && len(source.GetDependsOn()) == 0 && source.GetLatestBy() == ""
}

// Matches reports whether change has one of the policy's actions and satisfies its match. An evaluation error is a mismatch.
func (p *Policy) Matches(change *Change) bool {
	if change.matchingPolicy.Load() == p {
		return true
	}
	isMatch := slices.Contains(p.Source.GetActions(), change.GetAction()) && p.EvaluateMatch(change) == nil
	if isMatch {
		change.matchingPolicy.Store(p)
	}
	return isMatch
}

// EvaluateMatch returns nil if the policy's match is absent or true for change, whatever its action.
func (p *Policy) EvaluateMatch(change *Change) error {
	if p.loadMatch == nil {
		return nil
	}
	match, err := p.loadMatch()
	if err != nil {
		return err
	}
	return match.evaluate(&activation{policy: p, change: change})
}

// SelectPolicy returns the index of the only one of policyCount policies that covers change, or -1. If none matches, a policy with
// rules_apply_without_match covers a change that it forbids, unless another policy could match its action and resource.
func SelectPolicy(change *Change, policyCount int, getPolicy func(index int) *Policy) int {
	countCandidates := func(isCandidate func(*Policy, *Change) bool) (lastIndex, count int) {
		for index := range policyCount {
			if isCandidate(getPolicy(index), change) {
				lastIndex, count = index, count+1
			}
		}
		return lastIndex, count
	}
	index, matchCount := countCandidates((*Policy).Matches)
	if matchCount == 1 {
		return index
	}
	if index, count := countCandidates((*Policy).MayMatch); matchCount == 0 && count == 1 && getPolicy(index).Source.GetRulesApplyWithoutMatch() {
		for obligationIndex := range getPolicy(index).predicates {
			if getPolicy(index).BreaksRule(uint32(obligationIndex+1), change) {
				return index
			}
		}
	}
	return -1
}
