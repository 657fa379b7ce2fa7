package justification

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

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
	if p.Source.GetMatch() != "" {
		p.loadMatch = sync.OnceValues(func() (*expression, error) { return compileExpression(loadMatchEnvironment, p.Source.GetMatch()) })
	}
	for index, obligation := range obligations {
		if slices.ContainsFunc(obligations[:index], func(other *pb.Obligation) bool { return other.GetName() == obligation.GetName() }) {
			return fmt.Errorf("obligation name %q is repeated", obligation.GetName())
		}
		p.predicates = append(p.predicates, sync.OnceValues(func() (*expression, error) { return compileObligation(obligation) }))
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
		if _, err := loadPredicate(); err != nil {
			return fmt.Errorf("policy %q: obligation %d (%q): %w", p.Source.GetDomain(), index+1, p.Source.GetObligations()[index].GetName(), err)
		}
	}
	return nil
}

func compileObligation(obligation *pb.Obligation) (*expression, error) {
	switch {
	case obligation.GetName() == "":
		return nil, errors.New("name is empty")
	case obligation.GetItemKind() == "":
		return nil, errors.New("item_kind is empty")
	case obligation.GetMaxAgeMs() < 0:
		return nil, fmt.Errorf("max_age_ms is %d, expected 0 or more", obligation.GetMaxAgeMs())
	case len(obligation.GetAttestors()) == 0 && (obligation.GetBoundToResource() || obligation.GetMaxAgeMs() > 0):
		return nil, errors.New("bound_to_resource and max_age_ms need at least one attestor")
	}
	return compileExpression(loadPredicateEnvironment, obligation.GetPredicate())
}

// ignoresChange reports whether the result of an obligation, from 1, depends only on the value and the policy.
func (p *Policy) ignoresChange(obligation uint32) bool {
	predicate, err := p.predicates[obligation-1]()
	return err == nil && !predicate.readsChange
}

// Matches reports whether change belongs to the policy's domain. An evaluation error is a mismatch.
func (p *Policy) Matches(change *Change) bool {
	return slices.Contains(p.Source.GetActions(), change.GetAction()) && p.EvaluateMatch(change) == nil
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
