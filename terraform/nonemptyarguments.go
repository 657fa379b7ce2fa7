package terraform

import (
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// A provider keeps the old value of an optional argument that is null or empty, and the plan then equals one whose block sets that value.
// This file lists the expressions that provably have a value.

// maxReferenceDepth bounds the chain of variables and local values that isNonEmptyExpression follows.
const maxReferenceDepth = 16

// isNonEmptyArgument reports whether the sources prove that the block of r sets the top-level argument name to a value that is neither null nor empty.
func (p *Plan) isNonEmptyArgument(r *resourceChange, name string) bool {
	module := instanceKey().ReplaceAllString(r.getModuleInstance(), "")
	block := "resource." + strings.TrimPrefix(instanceKey().ReplaceAllString(r.Address, ""), strings.TrimPrefix(module+".", "."))
	return p.hasDeclarations() && p.isNonEmptyDeclaration(blockKey{module, block}, name, 0)
}

// isNonEmptyDeclaration is false for a block that an override file repeats.
func (p *Plan) isNonEmptyDeclaration(key blockKey, name string, depth int) bool {
	declared := p.declarations.arguments[key]
	return depth < maxReferenceDepth && len(declared) == 1 && declared[0][name] != nil && p.isNonEmptyExpression(key.module, declared[0][name].Expr, depth+1)
}

func (p *Plan) isNonEmptyExpression(module string, expression hcl.Expression, depth int) bool {
	isNonEmpty := func(operand hclsyntax.Expression) bool { return p.isNonEmptyExpression(module, operand, depth) }
	switch expression := expression.(type) {
	case *hclsyntax.TemplateExpr:
		return slices.ContainsFunc(expression.Parts, isNonEmpty)
	case *hclsyntax.TemplateWrapExpr:
		return isNonEmpty(expression.Wrapped)
	case *hclsyntax.ConditionalExpr:
		return isNonEmpty(expression.TrueResult) && isNonEmpty(expression.FalseResult)
	case *hclsyntax.FunctionCallExpr:
		return expression.Name == "coalesce"
	case *hclsyntax.LiteralValueExpr:
		return !isEmpty(evaluateSource(expression, nil))
	case *hclsyntax.ScopeTraversalExpr:
		return p.isNonEmptyReference(module, expression, depth)
	}
	return false
}

func (p *Plan) isNonEmptyReference(module string, reference *hclsyntax.ScopeTraversalExpr, depth int) bool {
	root, name := reference.Traversal.RootName(), getReferenceName(reference.Traversal, 1)
	switch lastName := getReferenceName(reference.Traversal, len(reference.Traversal)-1); {
	case root == "var" && module == "":
		return !isEmpty(evaluateSource(reference, p.listFixedVariables()))
	case strings.HasPrefix(root, "aws_"):
		return len(reference.Traversal) == 3 && slices.Contains([]string{"arn", "bucket", "id", "name"}, lastName)
	case len(reference.Traversal) != 2:
		return false
	case root == "local":
		return p.isNonEmptyDeclaration(blockKey{module, "local." + name}, name, depth)
	case root == "var":
		names := strings.Split(module, ".")
		return p.isNonEmptyDeclaration(blockKey{strings.Join(names[:len(names)-2], "."), "module." + names[len(names)-1]}, name, depth)
	}
	return root == "each" && name == "key"
}
