package terraform

import (
	"slices"
	"strings"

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

// mayHaveComparison takes an expression of a .tf.json file. HCL parses its templates during the evaluation, so replaceComparisons cannot change them.
func mayHaveComparison(expression hcl.Expression) bool {
	literal, diagnostics := expression.Value(nil)
	text := literal.GoString()
	return diagnostics.HasErrors() || strings.Contains(text, "==") || strings.Contains(text, "!=")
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
