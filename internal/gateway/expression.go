package gateway

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/parser"
)

const maxExpressionCost = 1_000_000

// CEL iterates over a map in random order, which would give each retry of a call another change, and so another execution.
// The macros that return a list therefore iterate over sortFunctionName of their target: a list itself, or the sorted keys of a map.
const sortFunctionName = "@sort_keys"

var (
	elementType  = cel.TypeParamType("E")
	sortFunction = cel.Function(sortFunctionName, cel.SingletonUnaryBinding(sortKeys),
		cel.Overload("sort_keys_list", []*cel.Type{cel.ListType(elementType)}, cel.ListType(elementType)),
		cel.Overload("sort_keys_map", []*cel.Type{cel.MapType(elementType, cel.DynType)}, cel.ListType(elementType)))
	sortingMacros = cel.Macros(newSortingMacro("map", 2, parser.MakeMap), newSortingMacro("map", 3, parser.MakeMap), newSortingMacro("filter", 2, parser.MakeFilter))
)

func newSortingMacro(name string, argumentCount int, expand cel.MacroFactory) cel.Macro {
	return cel.ReceiverMacro(name, argumentCount, func(factory cel.MacroExprFactory, target ast.Expr, arguments []ast.Expr) (ast.Expr, *cel.Error) {
		return expand(factory, factory.NewCall(sortFunctionName, target), arguments)
	})
}

func sortKeys(value ref.Val) ref.Val {
	object, isMap := value.(traits.Mapper)
	if !isMap {
		return value
	}
	var keys []ref.Val
	for iterator := object.Iterator(); iterator.HasNext() == types.True; {
		keys = append(keys, iterator.Next())
	}
	formatKey := func(key ref.Val) string { return fmt.Sprint(key.Type().TypeName(), " ", key.Value()) }
	slices.SortFunc(keys, func(left, right ref.Val) int { return strings.Compare(formatKey(left), formatKey(right)) })
	return types.NewRefValList(types.DefaultTypeAdapter, keys)
}

// expression is a compiled CEL expression whose result converts to T.
type expression[T any] struct {
	key     string
	program cel.Program
}

// compileExpression returns nil for an empty source. key names the expression in errors.
func compileExpression[T any](key, source string, resultType *cel.Type, variables ...cel.EnvOption) (*expression[T], error) {
	if source == "" {
		return nil, nil
	}
	environment, err := cel.NewEnv(append(variables, ext.Strings(), cel.OptionalTypes(), sortFunction, sortingMacros)...)
	if err != nil {
		return nil, err
	}
	checked, issues := environment.Compile(source)
	if issues.Err() != nil {
		return nil, fmt.Errorf("%s is not a valid CEL expression: %w", key, issues.Err())
	}
	if actual := checked.OutputType(); actual.Kind() != cel.DynKind && actual.Kind() != resultType.Kind() {
		return nil, fmt.Errorf("%s has the type %s, expected %s", key, actual, resultType)
	}
	program, err := environment.Program(checked, cel.CostLimit(maxExpressionCost))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return &expression[T]{key: key, program: program}, nil
}

func (e *expression[T]) computeValue(variables map[string]any) (value T, _ error) {
	result, _, err := e.program.Eval(variables)
	if err != nil {
		return value, fmt.Errorf("evaluate %s: %w", e.key, err)
	}
	converted, err := result.ConvertToNative(reflect.TypeFor[T]())
	value, hasType := converted.(T)
	if err != nil || !hasType {
		return value, fmt.Errorf("evaluate %s: the result of type %s does not convert to %T", e.key, result.Type().TypeName(), value)
	}
	return value, nil
}
