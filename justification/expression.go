package justification

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/interpreter"
)

// The environment decides which votes are valid, so any change to it, including this limit and the
// library versions, needs a new protocol version.
const maxExpressionLength = 4096

var loadMatchEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		ext.Network(ext.NetworkVersion(ext.Version1)),
		coversFunction, normalizeNameFunction, totalPrefixLengthFunction,
		cel.CrossTypeNumericComparisons(true),
		cel.DefaultUTCTimeZone(true),
		cel.StrictTimestampParsing(true),
		cel.CostModelVersion(costModelVersion),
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
	return environment.Extend(cel.Variable("value", cel.DynType), mayContainFunction)
})

// expression is a compiled CEL expression. Counting cost doubles the time of an evaluation, so it is counted
// only for inputs that are large enough to reach maxExpressionCost.
type expression struct {
	uncounted   cel.Program
	loadClosure func() closure
	// loadCostLimit runs at the first evaluation, because loading a configuration compiles predicates and evaluates none.
	loadCostLimit, loadVersion1CostLimit func() (costLimit, error)
	// loadLargeRecordProgram enforces maxLargeRecordCost.
	loadLargeRecordProgram func() (cel.Program, error)
	// readsChange is false if the result depends only on the value and the policy.
	readsChange     bool
	readsValue      bool
	callsMayContain bool
	// selectedMembers holds the members of value that the expression selects. It reads no others unless readsWholeValue.
	selectedMembers []string
	readsWholeValue bool
	// isEquated is the result of collectEquated.
	isEquated map[string]bool
}

func compileExpression(loadEnvironment func() (*cel.Env, error), source string) (*expression, error) {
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
	compiled := &expression{
		loadClosure:           sync.OnceValue(func() closure { return compileClosure(environment, checked.NativeRep()) }),
		isEquated:             map[string]bool{},
		loadCostLimit:         sync.OnceValues(func() (costLimit, error) { return buildCostLimit(environment, checked, false) }),
		loadVersion1CostLimit: sync.OnceValues(func() (costLimit, error) { return buildCostLimit(environment, checked, true) }),
		loadLargeRecordProgram: sync.OnceValues(func() (cel.Program, error) {
			return buildProgram(environment, checked, cel.EvalOptions(cel.OptOptimize), cel.CostLimit(maxLargeRecordCost), cel.CostTracking(operandCostEstimator{}))
		}),
	}
	for _, reference := range checked.NativeRep().ReferenceMap() {
		compiled.readsChange = compiled.readsChange || strings.Contains(reference.Name, "change.")
		compiled.readsValue = compiled.readsValue || reference.Name == "value"
		compiled.callsMayContain = compiled.callsMayContain || slices.Contains(reference.OverloadIDs, mayContainOverload)
	}
	compiled.collectSelectedMembers(checked.NativeRep())
	collectEquated(checked.NativeRep().Expr(), compiled.isEquated)
	compiled.uncounted, err = buildProgram(environment, checked, cel.EvalOptions(cel.OptOptimize))
	return compiled, err
}

// checkDeterminism refuses the constructs of standard CEL whose result can differ between machines.
func checkDeterminism(root ast.Expr) (err error) {
	ast.PreOrderVisit(root, ast.NewExprVisitor(func(node ast.Expr) {
		switch node.Kind() {
		case ast.MapKind, ast.StructKind:
			err = errors.New("map and message literals are not allowed, because their iteration order is undefined")
		case ast.CallKind:
			if call := node.AsCall(); strings.HasPrefix(call.FunctionName(), "get") && len(call.Args()) > 0 {
				err = fmt.Errorf("%s with a time zone is not allowed, because it depends on the local time zone database", call.FunctionName())
			} else if call.FunctionName() == overloads.Matches {
				err = cmp.Or(err, checkPattern(call.Args()[len(call.Args())-1]))
			}
		}
	}))
	return err
}

var (
	caseFoldingFlag = regexp.MustCompile(`\(\?[msU]*i`)
	// nonASCIISyntax matches whatever can put a character outside ASCII into a regular expression.
	nonASCIISyntax = regexp.MustCompile(`[^[:ascii:]]|\\[x0-7]`)
)

// checkPattern refuses a regular expression that depends on Go's Unicode tables, which change between releases.
// A pattern from the evidence could also be arbitrarily expensive to compile, which CEL's cost does not cover.
func checkPattern(argument ast.Expr) error {
	pattern, isLiteral := argument.AsLiteral().(types.String)
	if !isLiteral {
		return errors.New("the pattern of matches must be a literal")
	}
	_, err := syntax.Parse(string(pattern), syntax.Perl&^syntax.UnicodeGroups)
	if err != nil || caseFoldingFlag.MatchString(string(pattern)) && nonASCIISyntax.MatchString(string(pattern)) {
		return fmt.Errorf("pattern %q has a Unicode class or folds the case of non-ASCII text, which depends on the Unicode version", pattern)
	}
	return nil
}

// activation binds the variables of one evaluation.
type activation struct {
	policy *Policy
	change *Change
	value  ref.Val
	// valueSize is the length of the value's text.
	valueSize       int
	isValueAttested bool
	hidesContent    bool
	// requiresBool makes a result of another type an error. By default it counts as false.
	requiresBool bool
	// limitsOperands is set if the evaluation is subject to operands.
	limitsOperands bool
	operands       operandBudget
	// isCounted makes the limit of the evaluation maxLargeRecordCost. evaluate sets cost, which evaluation describes.
	isCounted bool
	cost      uint64
}

func (a *activation) ResolveName(name string) (any, bool) {
	switch name {
	case "value":
		return a.value, a.value != nil
	case "change.content":
		return &a.change.content, !a.hidesContent
	case "change.action":
		return a.change.action, true
	case "change.resource":
		return a.change.resource, true
	case operandBudgetName:
		return &a.operands, a.limitsOperands
	case "policy.digest":
		return a.policy.digestValue, true
	}
	list, isDefined := a.policy.lists[name]
	return list, isDefined
}

func (a *activation) Parent() interpreter.Activation { return nil }

var errPredicateFalse = errors.New("the predicate is false")

// evaluate returns nil only if the expression yields true.
func (e *expression) evaluate(variables *activation) error {
	if !variables.change.isVersion1 && !variables.isCounted {
		frame := framePool.Get().(*closureFrame)
		frame.activation = *variables
		result := e.loadClosure()(frame)
		variables.cost, *frame = uint64(frame.costBound), closureFrame{}
		if framePool.Put(frame); result == types.True {
			return nil
		} else if result == types.False {
			return errPredicateFalse
		}
	}
	interpreted := *variables // The copy keeps variables off the heap.
	interpreted.cost = 0
	err := e.interpret(&interpreted)
	variables.cost = interpreted.cost
	return err
}

var framePool = sync.Pool{New: func() any { return new(closureFrame) }}

// interpret defines the result of evaluate.
func (e *expression) interpret(variables *activation) error {
	// No string, list or map in a variable is larger than the variable's text.
	inputSize := max(variables.valueSize, minEstimatedSize)
	if change := variables.change; e.readsChange {
		inputSize = max(inputSize, len(change.GetContent()), len(change.GetResource()), len(change.GetAction()))
	}
	loadCostLimit := e.loadCostLimit
	if variables.change.isVersion1 {
		loadCostLimit = e.loadVersion1CostLimit
	}
	limit, err := loadCostLimit()
	if err != nil {
		return fmt.Errorf("estimate the predicate's cost: %w", err)
	}
	program := e.uncounted
	if limit.counted != nil && inputSize > limit.maxUncountedSize {
		program = limit.counted
	}
	if variables.isCounted || variables.isValueAttested && variables.valueSize >= minLargeRecordBytes && (!variables.change.isVersion1 || variables.valueSize > MaxValueBytes) {
		if program, err = e.loadLargeRecordProgram(); err != nil {
			return err
		}
	}
	result, details, err := program.Eval(variables)
	if variables.isCounted {
		variables.cost = *cmp.Or(details.ActualCost(), new(uint64(maxLargeRecordCost))) + variables.operands.usedCost
	}
	if _, isCanceled := errors.AsType[interpreter.EvalCancelledError](err); isCanceled || variables.operands.isExceeded() {
		err = ErrCostLimit
	}
	if err != nil {
		return fmt.Errorf("evaluate the predicate: %w", err)
	}
	if result != types.True {
		if _, isBool := result.(types.Bool); !isBool && variables.requiresBool {
			return fmt.Errorf("the result has type %s, expected bool", result.Type().TypeName())
		}
		return errPredicateFalse
	}
	return nil
}
