package gateway

import (
	"fmt"
	"reflect"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/ext"
)

const maxExpressionCost = 1_000_000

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
	environment, err := cel.NewEnv(append(variables, ext.Strings(), cel.OptionalTypes())...)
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
