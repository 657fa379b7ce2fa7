package terraform

import (
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
	"github.com/zclconf/go-cty/cty/function"
)

// The applied value lacks the prefix of newUnknownID, from which cty would conclude that two strings differ.
// This file removes that prefix from the operands of each comparison.

var untracedOperations = map[*hclsyntax.Operation]*hclsyntax.Operation{
	hclsyntax.OpEqual:    {Impl: newUntracedComparison(hclsyntax.OpEqual.Impl), Type: cty.Bool},
	hclsyntax.OpNotEqual: {Impl: newUntracedComparison(hclsyntax.OpNotEqual.Impl), Type: cty.Bool},
}

// replaceComparisons puts untracedOperations into the syntax tree root.
func replaceComparisons(root hclsyntax.Node) {
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		if binary, isBinary := node.(*hclsyntax.BinaryOpExpr); isBinary && untracedOperations[binary.Op] != nil {
			binary.Op = untracedOperations[binary.Op]
		}
		return nil
	})
}

// convertToNativeSyntax parses the templates in an expression of a .tf.json file, which HCL does only during the evaluation, and adds untracedOperations.
func convertToNativeSyntax(expression hcl.Expression) hclsyntax.Expression {
	if native, isNativeSyntax := expression.(hclsyntax.Expression); isNativeSyntax || expression == nil {
		return native
	}
	literal, diagnostics := expression.Value(nil)
	if diagnostics.HasErrors() {
		literal = cty.DynamicVal
	}
	root := parseTemplates(literal)
	replaceComparisons(root)
	return root
}

// parseTemplates treats each string in literal, including the keys, as a template.
func parseTemplates(literal cty.Value) hclsyntax.Expression {
	switch literalType := literal.Type(); {
	case literalType == cty.String:
		if template, diagnostics := hclsyntax.ParseTemplate([]byte(literal.AsString()), "", hcl.InitialPos); !diagnostics.HasErrors() {
			return template
		}
		literal = cty.DynamicVal
	case literalType.IsTupleType():
		tuple := &hclsyntax.TupleConsExpr{}
		for _, element := range literal.AsValueSlice() {
			tuple.Exprs = append(tuple.Exprs, parseTemplates(element))
		}
		return tuple
	case literalType.IsObjectType():
		object := &hclsyntax.ObjectConsExpr{}
		for members := literal.ElementIterator(); members.Next(); {
			key, value := members.Element()
			object.Items = append(object.Items, hclsyntax.ObjectConsItem{KeyExpr: parseTemplates(key), ValueExpr: parseTemplates(value)})
		}
		return object
	}
	return &hclsyntax.LiteralValueExpr{Val: literal}
}

// newUntracedComparison wraps a predicate with two parameters.
func newUntracedComparison(comparison function.Function) function.Function {
	return function.New(&function.Spec{
		Params: comparison.Params(),
		Type:   function.StaticReturnType(cty.Bool),
		Impl: func(operands []cty.Value, _ cty.Type) (cty.Value, error) {
			if slices.ContainsFunc(operands, cty.StringVal("").RawEquals) { // No ID or JSON document is empty.
				return comparison.Call(operands)
			}
			return comparison.Call([]cty.Value{removeTracing(operands[0]), removeTracing(operands[1])})
		},
	})
}

// removeTracing replaces each result of newUnknownID in value with an unknown string that has no prefix.
func removeTracing(value cty.Value) cty.Value {
	untraced, _ := cty.Transform(value, func(_ cty.Path, element cty.Value) (cty.Value, error) { // Only the callback can fail.
		if parseUnknownID(element) != "" {
			return cty.UnknownVal(cty.String).RefineNotNull().WithSameMarks(element), nil
		}
		return element, nil
	})
	return untraced
}
