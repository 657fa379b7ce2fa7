package justification

import (
	"maps"
	"slices"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/functions"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// closure is the fast path of an expression. It calls cel-go's own functions, but not its interpreter.
// It returns either the interpreter's result or nil, and then the interpreter decides. It returns nil at any error, at a construct
// that it does not implement, and once an upper bound of CEL's cost exceeds maxExpressionCost.
type closure func(*closureFrame) ref.Val

const (
	// maxNodeCost exceeds what CEL charges for a node apart from the size of its operands.
	maxNodeCost      = 12
	maxLoopVariables = 8
)

type closureFrame struct {
	activation
	loopVariables [maxLoopVariables]ref.Val
	costBound     int64
}

// chargeOperands bounds every cost that is linear in the sizes of two operands or in their product. It reports false for a list with elements, which may be large.
func (f *closureFrame) chargeOperands(left, right ref.Val) bool {
	f.costBound += measureOperand(left) * measureOperand(right)
	return f.costBound <= maxExpressionCost
}

func measureOperand(operand ref.Val) int64 {
	const bytesPerUnit = 4 // CEL's highest rate, which is that of a pattern.
	switch typed := operand.(type) {
	case types.String:
		return 2 + int64(len(typed))/bytesPerUnit
	case *jsonObject:
		return 2 + int64(len(typed.text))/bytesPerUnit
	case types.Bool, types.Int, types.Double, types.Null, types.Timestamp, *types.Type:
		return 2
	case traits.Lister:
		return 2 + maxExpressionCost*int64(min(typed.Size().(types.Int), 1))
	case nil, types.Bytes, decimal:
		return maxExpressionCost
	}
	return maxNodeCost // A duration, or an address or its range.
}

type closureCompiler struct {
	environment *cel.Env
	checked     *ast.AST
	// slots maps the loop variables in scope to their indexes, which are below slotCount.
	slots     map[string]int
	slotCount int
}

func compileClosure(environment *cel.Env, checked *ast.AST) closure {
	root := closureCompiler{environment: environment, checked: checked, slots: map[string]int{}}.compileNode(checked.Expr())
	nodeCost := computeNodeCost(checked.Expr())
	return func(f *closureFrame) ref.Val {
		f.costBound = nodeCost
		if result := root(f); f.costBound <= maxExpressionCost {
			return result
		}
		return nil
	}
}

func computeNodeCost(root ast.Expr) (cost int64) {
	ast.PreOrderVisit(root, ast.NewExprVisitor(func(ast.Expr) { cost += maxNodeCost }))
	return cost
}

func returnConstant(value ref.Val) closure { return func(*closureFrame) ref.Val { return value } }

var unimplemented = returnConstant(nil)

func (c closureCompiler) compileNode(node ast.Expr) closure {
	switch node.Kind() {
	case ast.LiteralKind:
		return returnConstant(node.AsLiteral())
	case ast.IdentKind:
		return c.compileIdentifier(node)
	case ast.SelectKind:
		return c.compileSelection(node.AsSelect())
	case ast.ListKind:
		return c.compileList(node.AsList().Elements())
	case ast.ComprehensionKind:
		return c.compileLoop(node.AsComprehension())
	case ast.CallKind:
		return c.compileCall(node)
	default:
		return unimplemented
	}
}

func (c closureCompiler) compileNodes(nodes []ast.Expr) (closures []closure) {
	for _, node := range nodes {
		closures = append(closures, c.compileNode(node))
	}
	return closures
}

func (c closureCompiler) compileIdentifier(node ast.Expr) closure {
	name := node.AsIdent()
	if slot, isLoopVariable := c.slots[name]; isLoopVariable {
		return func(f *closureFrame) ref.Val { return f.loopVariables[slot] }
	}
	if typeValue, isType := c.environment.CELTypeProvider().FindIdent(name); isType {
		return returnConstant(typeValue)
	}
	return func(f *closureFrame) ref.Val {
		if variable, isBound := f.ResolveName(name); isBound {
			return variable.(ref.Val)
		}
		return nil
	}
}

func (c closureCompiler) compileSelection(selection ast.SelectExpr) closure {
	operand, name, isTest := c.compileNode(selection.Operand()), selection.FieldName(), selection.IsTestOnly()
	return func(f *closureFrame) ref.Val {
		object, isObject := operand(f).(*jsonObject)
		if !isObject {
			return nil
		}
		if index := object.findMember(name); isTest {
			return types.Bool(index >= 0)
		} else if index >= 0 {
			return object.convertMember(index)
		}
		return nil
	}
}

func (c closureCompiler) compileList(nodes []ast.Expr) closure {
	elements := c.compileNodes(nodes)
	buildList := func(f *closureFrame) ref.Val {
		values := make([]ref.Val, len(elements))
		for index, element := range elements {
			if values[index] = element(f); values[index] == nil {
				return nil
			}
		}
		return types.NewRefValList(types.DefaultTypeAdapter, values)
	}
	if !slices.ContainsFunc(nodes, func(node ast.Expr) bool { return node.Kind() != ast.LiteralKind }) {
		return returnConstant(buildList(nil))
	}
	return buildList
}

// compileLoop implements the macros whose result is no list.
func (c closureCompiler) compileLoop(loop ast.ComprehensionExpr) closure {
	if loop.HasIterVar2() || loop.AccuInit().Kind() != ast.LiteralKind || c.slotCount+2 > maxLoopVariables {
		return unimplemented
	}
	// Policies bind a name with a list of one element, which needs no allocation.
	source, isBinding := loop.IterRange(), false
	if isBinding = source.Kind() == ast.ListKind && source.AsList().Size() == 1; isBinding {
		source = source.AsList().Elements()[0]
	}
	getRange, initial, elementSlot, resultSlot := c.compileNode(source), loop.AccuInit().AsLiteral(), c.slotCount, c.slotCount+1
	c.slots, c.slotCount = maps.Clone(c.slots), c.slotCount+2
	c.slots[loop.IterVar()], c.slots[loop.AccuVar()] = elementSlot, resultSlot
	condition, step, result := c.compileNode(loop.LoopCondition()), c.compileNode(loop.LoopStep()), c.compileNode(loop.Result())
	iterationCost := computeNodeCost(loop.LoopCondition()) + computeNodeCost(loop.LoopStep())
	return func(f *closureFrame) ref.Val {
		element, size := getRange(f), types.Int(1)
		list, isList := element.(traits.Lister)
		if element == nil || !isBinding && !isList {
			return nil
		} else if !isBinding {
			size = list.Size().(types.Int)
		}
		f.loopVariables[resultSlot] = initial
		for index := types.Int(0); index < size && condition(f) == types.True; index++ {
			if !isBinding {
				element = list.Get(index)
			}
			f.loopVariables[elementSlot], f.costBound = element, f.costBound+iterationCost
			if f.loopVariables[resultSlot] = step(f); f.loopVariables[resultSlot] == nil || f.costBound > maxExpressionCost {
				return nil
			}
		}
		return result(f)
	}
}

func (c closureCompiler) compileCall(node ast.Expr) closure {
	call := node.AsCall()
	if name := call.FunctionName(); name == operators.LogicalAnd || name == operators.LogicalOr {
		return compileLogical(c.compileNodes(listOperands(node, name)), name == operators.LogicalOr)
	}
	nodes := call.Args()
	if call.IsMemberFunction() {
		nodes = append([]ast.Expr{call.Target()}, nodes...)
	}
	operands := c.compileNodes(nodes)
	switch name := call.FunctionName(); name {
	case operators.Conditional:
		return compileConditional(operands[0], operands[1], operands[2])
	case operators.NotStrictlyFalse:
		return operands[0]
	case operators.Equals:
		return compileBinary(operands, types.Equal)
	case operators.NotEquals:
		return compileBinary(operands, func(left, right ref.Val) ref.Val { return types.Bool(types.Equal(left, right) != types.True) })
	case operators.Index:
		return func(f *closureFrame) ref.Val { return getElement(operands[0](f), operands[1](f)) }
	case operators.In:
		return func(f *closureFrame) ref.Val { return f.searchList(operands[0](f), operands[1](f)) }
	case overloads.Matches:
		pattern, err := compileAutomaton(string(nodes[1].AsLiteral().(types.String))) // checkPattern requires a literal.
		if err != nil {
			return unimplemented
		}
		return compileBinary(operands, func(left, _ ref.Val) ref.Val {
			if text, isString := left.(types.String); isString {
				return types.Bool(pattern.matchString(string(text)))
			}
			return nil
		})
	case coversName:
		return func(f *closureFrame) ref.Val {
			list, isPolicyList := operands[0](f).(*policyList)
			if text := operands[1](f); isPolicyList && f.chargeOperands(text, types.True) && text.Type() == types.StringType {
				return evaluateCovers(list, text)
			}
			return nil
		}
	default:
		return compileOverload(findOverload(name, c.checked.GetOverloadIDs(node.ID())), operands, name == overloads.Size || name == overloads.TypeConvertType)
	}
}

// loadBindings returns the functions of all policies, which share them so that fewer cache lines are loaded.
var loadBindings = sync.OnceValue(func() map[string][]*functions.Overload {
	environment, _ := loadPredicateEnvironment() // An expression has been compiled, which also validates the bindings.
	bindings := map[string][]*functions.Overload{}
	for name, function := range environment.Functions() {
		bindings[name], _ = function.Bindings()
	}
	return bindings
})

// findOverload chooses as cel-go's planner does. It returns nil if the function has no binding.
func findOverload(name string, overloadIDs []string) (found *functions.Overload) {
	for _, binding := range loadBindings()[name] {
		if len(overloadIDs) == 1 && binding.Operator == overloadIDs[0] {
			return binding
		} else if binding.Operator == name {
			found = binding
		}
	}
	return found
}

// compileOverload takes ignoresElements for a function whose cost does not depend on the content of a list or an object.
func compileOverload(overload *functions.Overload, operands []closure, ignoresElements bool) closure {
	hasTrait := func(operand ref.Val) bool {
		return overload.OperandTrait == 0 || operand.Type().HasTrait(overload.OperandTrait)
	}
	if overload == nil {
		return unimplemented
	}
	applyUnary, applyBinary := overload.Unary, overload.Binary
	if applyUnary == nil && applyBinary == nil && overload.Function != nil {
		applyUnary = func(operand ref.Val) ref.Val { return overload.Function(operand) }
		applyBinary = func(left, right ref.Val) ref.Val { return overload.Function(left, right) }
	}
	switch {
	case len(operands) == 1 && applyUnary != nil:
		return func(f *closureFrame) ref.Val {
			operand := operands[0](f)
			if _, isList := operand.(traits.Lister); (isList && ignoresElements || f.chargeOperands(operand, types.True)) && hasTrait(operand) {
				return discardError(applyUnary(operand))
			}
			return nil
		}
	case len(operands) == 2 && applyBinary != nil:
		return compileBinary(operands, func(left, right ref.Val) ref.Val {
			if !hasTrait(left) {
				return nil
			}
			return applyBinary(left, right)
		})
	}
	return unimplemented
}

func compileBinary(operands []closure, apply functions.BinaryOp) closure {
	getLeft, getRight := operands[0], operands[1]
	return func(f *closureFrame) ref.Val {
		if left, right := getLeft(f), getRight(f); f.chargeOperands(left, right) {
			return discardError(apply(left, right))
		}
		return nil
	}
}

func compileConditional(condition, ifTrue, ifFalse closure) closure {
	return func(f *closureFrame) ref.Val {
		switch isTrue, isBool := condition(f).(types.Bool); {
		case !isBool:
			return nil
		case bool(isTrue):
			return ifTrue(f)
		default:
			return ifFalse(f)
		}
	}
}

// compileLogical takes the value that ends the evaluation.
func compileLogical(operands []closure, decisive types.Bool) closure {
	return func(f *closureFrame) ref.Val {
		for _, operand := range operands {
			if value, isBool := operand(f).(types.Bool); !isBool {
				return nil
			} else if value == decisive {
				return decisive
			}
		}
		return !decisive
	}
}

func discardError(value ref.Val) ref.Val {
	if _, isError := value.(*types.Err); isError {
		return nil
	}
	return value
}

func getElement(container, index ref.Val) ref.Val {
	list, isList := container.(traits.Lister)
	if _, isInteger := index.(types.Int); !isList || !isInteger {
		return nil
	}
	return discardError(list.Get(index))
}

// searchList implements the operator in for a string and a list of strings.
func (f *closureFrame) searchList(searched, container ref.Val) ref.Val {
	list, isList := container.(traits.Lister)
	text, isString := searched.(types.String)
	if !isList || !isString || !f.chargeOperands(searched, types.True) {
		return nil
	}
	isFound := false
	for index := range list.Size().(types.Int) { // CEL charges for the whole list.
		element := list.Get(index)
		other, isString := element.(types.String)
		if !isString || !f.chargeOperands(searched, element) {
			return nil
		}
		isFound = isFound || other == text
	}
	return types.Bool(isFound)
}
