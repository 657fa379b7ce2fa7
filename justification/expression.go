package justification

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/interpreter"
)

// The environment decides which votes are valid, so any change to it, including these limits and the
// library versions, needs a new signing.FormatVersion.
const (
	maxExpressionLength = 4096
	maxExpressionCost   = 100_000
)

var loadMatchEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		ext.Network(ext.NetworkVersion(ext.Version1)),
		cel.CrossTypeNumericComparisons(true),
		cel.DefaultUTCTimeZone(true),
		cel.ParserExpressionSizeLimit(maxExpressionLength),
		cel.ASTValidators(cel.ValidateRegexLiterals(), cel.ValidateTimestampLiterals(), cel.ValidateDurationLiterals()),
		cel.Variable("change.action", cel.StringType),
		cel.Variable("change.resource", cel.StringType),
		cel.Variable("change.content", cel.MapType(cel.StringType, cel.DynType)),
		cel.Variable("policy.digest", cel.StringType),
	)
})

var loadPredicateEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	environment, err := loadMatchEnvironment()
	if err != nil {
		return nil, err
	}
	return environment.Extend(cel.Variable("value", cel.DynType))
})

func compileExpression(loadEnvironment func() (*cel.Env, error), source string) (cel.Program, error) {
	environment, err := loadEnvironment()
	if err != nil {
		return nil, err
	}
	checked, issues := environment.Compile(source)
	if issues.Err() != nil {
		return nil, issues.Err()
	}
	if output := checked.OutputType(); !output.IsAssignableType(cel.BoolType) {
		return nil, fmt.Errorf("expression has type %s, expected bool", output)
	}
	if err := checkDeterminism(checked.NativeRep().Expr()); err != nil {
		return nil, err
	}
	options := []cel.ProgramOption{cel.EvalOptions(cel.OptOptimize)}
	estimate, err := environment.EstimateCost(checked, worstCaseEstimator{})
	if err != nil {
		return nil, err
	}
	// Counting cost slows evaluation, so only an expression that could reach the limit is counted.
	if estimate.Max > maxExpressionCost {
		options = append(options, cel.CostLimit(maxExpressionCost))
	}
	return environment.Program(checked, options...)
}

// worstCaseEstimator gives every string, list and map the largest size that an input can have.
type worstCaseEstimator struct{}

func (worstCaseEstimator) EstimateSize(cost.AstNode) *cost.SizeEstimate {
	return &cost.SizeEstimate{Max: MaxValueBytes}
}

func (worstCaseEstimator) EstimateCallCost(string, string, *cost.AstNode, []cost.AstNode) *cost.CallEstimate {
	return nil
}

// checkDeterminism refuses the constructs of standard CEL whose result can differ between machines.
func checkDeterminism(root ast.Expr) (err error) {
	ast.PreOrderVisit(root, ast.NewExprVisitor(func(expression ast.Expr) {
		switch expression.Kind() {
		case ast.MapKind, ast.StructKind:
			err = errors.New("map and message literals are not allowed, because their iteration order is undefined")
		case ast.CallKind:
			if call := expression.AsCall(); strings.HasPrefix(call.FunctionName(), "get") && len(call.Args()) > 0 {
				err = fmt.Errorf("%s with a time zone is not allowed, because it depends on the local time zone database", call.FunctionName())
			}
		}
	}))
	return err
}

// activation binds the variables of one evaluation.
type activation struct {
	policy *Policy
	change *Change
	value  ref.Val
}

func (a *activation) ResolveName(name string) (any, bool) {
	switch name {
	case "value":
		return a.value, a.value != nil
	case "change.content":
		return &a.change.content, true
	case "change.action":
		return types.String(a.change.GetAction()), true
	case "change.resource":
		return types.String(a.change.GetResource()), true
	case "policy.digest":
		return a.policy.digestValue, true
	}
	return nil, false
}

func (a *activation) Parent() interpreter.Activation { return nil }

var errPredicateFalse = errors.New("the predicate is false")

// evaluateExpression returns nil only if program yields true.
func evaluateExpression(program cel.Program, variables *activation) error {
	result, _, err := program.Eval(variables)
	if err != nil {
		return fmt.Errorf("evaluate the predicate: %w", err)
	}
	if result != types.True {
		return errPredicateFalse
	}
	return nil
}
