package terraform

import (
	"testing"

	"github.com/zclconf/go-cty/cty"
)

func TestTracingChangesNoFunctionResult(t *testing.T) {
	listCalls := func(id cty.Value) (calls [][]cty.Value) {
		text := cty.StringVal("a")
		values := []cty.Value{
			id, text, cty.StringVal("%s"), cty.Zero, cty.ListVal([]cty.Value{text}), cty.ListVal([]cty.Value{id, text}),
			cty.TupleVal([]cty.Value{id, id}), cty.SetVal([]cty.Value{id, text}), cty.ObjectVal(map[string]cty.Value{"a": id}),
		}
		for _, first := range values {
			calls = append(calls, []cty.Value{first})
			for _, second := range values {
				calls = append(calls, []cty.Value{first, second}, []cty.Value{first, second, text})
			}
		}
		return calls
	}
	tracedCalls := listCalls(newUnknownID("aws_iam_role.a"))
	for name, implementation := range sourceFunctions {
		for index, arguments := range listCalls(cty.UnknownVal(cty.String).RefineNotNull()) {
			actual, err := implementation.Call(tracedCalls[index])
			if err != nil || !actual.IsKnown() {
				continue
			}
			if expected, err := implementation.Call(arguments); err != nil || !removeTracing(actual).RawEquals(expected) {
				t.Errorf("%s(%#v) is %#v with tracing, expected %#v (error: %v)", name, arguments, actual, expected, err)
			}
		}
	}
}
