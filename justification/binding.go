package justification

import (
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
)

// FindAttestedFields reports whether every change needs an attestation that names its exact resource, and one that names
// its whole content. A proposer can vary the other fields without an attestor.
func (p *Policy) FindAttestedFields() (isResourceAttested, isContentAttested bool) {
	for index, obligation := range p.Source.GetObligations() {
		if len(obligation.GetAttestors()) == 0 || obligation.GetCondition() != "" {
			continue
		}
		if predicate, err := p.predicates[index](); err == nil {
			isResourceAttested = isResourceAttested || obligation.GetBoundToResource() || predicate.isEquated["change.resource"]
			isContentAttested = isContentAttested || predicate.isEquated["change.content"]
		}
	}
	return isResourceAttested, isContentAttested
}

// collectEquated adds the variables that must equal the cited value, or a member of it, for the checked expression to be true.
func collectEquated(node ast.Expr, isEquated map[string]bool) {
	if node.Kind() != ast.CallKind {
		return
	}
	call := node.AsCall()
	for index, operand := range call.Args() {
		switch call.FunctionName() {
		case operators.LogicalAnd:
			collectEquated(operand, isEquated)
		case operators.Equals:
			if operand.Kind() == ast.IdentKind && isValueOrMember(call.Args()[1-index]) {
				isEquated[strings.TrimPrefix(operand.AsIdent(), ".")] = true
			}
		}
	}
}

func isValueOrMember(node ast.Expr) bool {
	switch node.Kind() {
	case ast.SelectKind:
		return isValueOrMember(node.AsSelect().Operand())
	case ast.CallKind:
		return node.AsCall().FunctionName() == operators.Index && isValueOrMember(node.AsCall().Args()[0])
	default:
		return node.Kind() == ast.IdentKind && node.AsIdent() == "value"
	}
}
