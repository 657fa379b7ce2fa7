package terraform

import (
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
)

// listSensitiveConstants returns the argument of each call of the function sensitive in a file's body, with nil for
// what is not constant.
func listSensitiveConstants(body hcl.Body) (constants []any) {
	var roots []hclsyntax.Node
	if native, isNativeSyntax := body.(*hclsyntax.Body); isNativeSyntax {
		roots = append(roots, native)
	} else {
		arguments, _ := body.JustAttributes() // Each block looks like an attribute.
		for _, argument := range arguments {
			roots = append(roots, listTemplates(argument.Expr)...)
		}
	}
	for _, root := range roots {
		_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
			call, isCall := node.(*hclsyntax.FunctionCallExpr)
			if isCall && strings.TrimPrefix(call.Name, "core::") == "sensitive" && len(call.Args) == 1 {
				constants = append(constants, evaluateSource(call.Args[0], nil))
			}
			return nil
		})
	}
	return constants
}

// listTemplates returns the template of each string in an expression in JSON syntax.
func listTemplates(expression hcl.Expression) (templates []hclsyntax.Node) {
	elements, _ := hcl.ExprList(expression)
	members, _ := hcl.ExprMap(expression)
	for _, member := range members {
		elements = append(elements, member.Key, member.Value)
	}
	for _, element := range elements {
		templates = append(templates, listTemplates(element)...)
	}
	if len(elements) > 0 {
		return templates
	}
	value, _ := expression.Value(nil) // Without a context, a string stays a template.
	if value.Type() != cty.String || !value.IsKnown() || value.IsNull() {
		return nil
	}
	template, diagnostics := hclsyntax.ParseTemplate([]byte(value.AsString()), "", hcl.InitialPos)
	if diagnostics.HasErrors() {
		return nil
	}
	return []hclsyntax.Node{template}
}
