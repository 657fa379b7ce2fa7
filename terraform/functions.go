package terraform

import (
	"fmt"
	"sync/atomic"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/ext/customdecode"
	"github.com/zclconf/go-cty/cty"
	"github.com/zclconf/go-cty/cty/function"
	"github.com/zclconf/go-cty/cty/function/stdlib"
)

// sourceFunctions give the same result as Terraform's functions, an unknown one, or an error.
var sourceFunctions = map[string]function.Function{
	"coalescelist": stdlib.CoalesceListFunc, "compact": stdlib.CompactFunc, "concat": stdlib.ConcatFunc, "contains": newUntracedComparison(stdlib.ContainsFunc),
	"distinct": stdlib.DistinctFunc, "element": stdlib.ElementFunc, "flatten": stdlib.FlattenFunc, "format": stdlib.FormatFunc,
	"formatlist": stdlib.FormatListFunc, "join": newMarkAwareFunction(joinElements), "keys": stdlib.KeysFunc, "length": newMarkAwareFunction(stdlib.LengthFunc.Call),
	"lookup": newMarkAwareFunction(lookupElement), "one": newMarkAwareFunction(selectOnlyElement), "merge": stdlib.MergeFunc, "setunion": stdlib.SetUnionFunc, "sort": stdlib.SortFunc,
	"jsonencode": encodeFunction,
	"split":      stdlib.SplitFunc, "values": stdlib.ValuesFunc,
	"chomp": stdlib.ChompFunc, "lower": stdlib.LowerFunc, "slice": stdlib.SliceFunc, "trimspace": stdlib.TrimSpaceFunc, "upper": stdlib.UpperFunc,
	"tolist":    stdlib.MakeToFunc(cty.List(cty.DynamicPseudoType)),
	"tomap":     stdlib.MakeToFunc(cty.Map(cty.DynamicPseudoType)),
	"toset":     stdlib.MakeToFunc(cty.Set(cty.DynamicPseudoType)),
	"sensitive": newVariadicFunction(func(arguments []cty.Value) cty.Value { return arguments[0].Mark(sensitiveValue) }),
	"try":       tryFunction,
}

// tryFunction evaluates only its first argument. That can fail here and succeed in Terraform, so an error must not select the next one.
var tryFunction = function.New(&function.Spec{
	Params:   []function.Parameter{{Type: customdecode.ExpressionClosureType}},
	VarParam: &function.Parameter{Type: customdecode.ExpressionClosureType},
	Type:     function.StaticReturnType(cty.DynamicPseudoType),
	Impl: func(arguments []cty.Value, _ cty.Type) (cty.Value, error) {
		if value, diagnostics := customdecode.ExpressionClosureFromVal(arguments[0]).Value(); !diagnostics.HasErrors() {
			return value, nil
		}
		return cty.DynamicVal, nil
	},
})

// encodeFunction gives an unknown string, from which findEncodedValue recovers the argument.
var encodeFunction = function.New(&function.Spec{
	Params: []function.Parameter{{Type: cty.DynamicPseudoType, AllowMarked: true}},
	Type:   function.StaticReturnType(cty.String),
	Impl: func(arguments []cty.Value, _ cty.Type) (cty.Value, error) {
		return newEncodedValue(arguments[0]), nil
	},
})

// encodedArgument is the mark of a result of newEncodedValue. Conditionals and conversions merge the marks of their operands,
// so the result's own mark is the one whose id equals its unknown ID.
type encodedArgument struct {
	id    string
	value cty.Value
}

var encodedValueCount atomic.Uint64

func newEncodedValue(value cty.Value) cty.Value {
	id := fmt.Sprintf("jsonencode %d", encodedValueCount.Add(1))
	return newUnknownID(id).Mark(&encodedArgument{id, value})
}

func findEncodedValue(text cty.Value) (value cty.Value, isFound bool) {
	for mark := range text.Marks() {
		if argument, isArgument := mark.(*encodedArgument); isArgument && argument.id == parseUnknownID(text) {
			if text.HasMark(sensitiveValue) {
				return argument.value.Mark(sensitiveValue), true
			}
			return argument.value, true
		}
	}
	return cty.NilVal, false
}

var unknownFunction = newVariadicFunction(func([]cty.Value) cty.Value { return cty.DynamicVal })

func newVariadicFunction(computeResult func(arguments []cty.Value) cty.Value) function.Function {
	return function.New(&function.Spec{
		VarParam: &function.Parameter{Type: cty.DynamicPseudoType, AllowNull: true, AllowUnknown: true, AllowDynamicType: true},
		Type:     function.StaticReturnType(cty.DynamicPseudoType),
		Impl:     func(arguments []cty.Value, _ cty.Type) (cty.Value, error) { return computeResult(arguments), nil },
	})
}

// newMarkAwareFunction passes computeResult the arguments with their marks and unknown values. An error gives an unknown result,
// because the call can succeed in Terraform, and would make the whole expression unknown.
func newMarkAwareFunction(computeResult func(arguments []cty.Value) (cty.Value, error)) function.Function {
	return function.New(&function.Spec{
		VarParam: &function.Parameter{Type: cty.DynamicPseudoType, AllowNull: true, AllowUnknown: true, AllowDynamicType: true, AllowMarked: true},
		Type:     function.StaticReturnType(cty.DynamicPseudoType),
		Impl: func(arguments []cty.Value, _ cty.Type) (cty.Value, error) {
			if result, err := computeResult(arguments); err == nil {
				return result, nil
			}
			return cty.DynamicVal, nil
		},
	})
}

// lookupElement is lookup for a map that can have unknown elements.
func lookupElement(arguments []cty.Value) (cty.Value, error) {
	element, diagnostics := hcl.Index(arguments[0], arguments[1], nil)
	if diagnostics.HasErrors() {
		if len(arguments) < 3 {
			return cty.NilVal, diagnostics
		}
		element = arguments[2]
	}
	return element.WithSameMarks(arguments[:2]...), nil
}

// selectOnlyElement is one. Its result is unknown unless the last argument has exactly one element.
func selectOnlyElement(arguments []cty.Value) (cty.Value, error) {
	var elements []cty.Value
	for _, element := range iterateElements(arguments[len(arguments)-1]) {
		elements = append(elements, element)
	}
	if len(elements) != 1 {
		return cty.DynamicVal, nil
	}
	return elements[0], nil
}

// joinElements is join, but keeps the origin of a single unknown element.
func joinElements(arguments []cty.Value) (cty.Value, error) {
	if element, err := selectOnlyElement(arguments); err != nil || len(arguments) == 2 && parseUnknownID(element) != "" {
		return element, err
	}
	return stdlib.JoinFunc.Call(arguments)
}
