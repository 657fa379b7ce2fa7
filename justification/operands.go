package justification

import (
	"slices"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"
)

const (
	// maxOperandCost bounds the total size of the lists that one evaluation compares, in the units of maxExpressionCost.
	maxOperandCost = 10 * maxExpressionCost
	// operandBudgetName resolves to the evaluation's *operandBudget. It is no CEL identifier.
	operandBudgetName = "#operandBudget"
)

// buildProgram returns a program that measures the operands of each comparison before it runs. CEL charges it only afterwards,
// and a list that holds another one twice doubles the work at a constant cost.
func buildProgram(environment *cel.Env, checked *cel.Ast, options ...cel.ProgramOption) (cel.Program, error) {
	isVariable := func(node ast.NavigableExpr) bool {
		return len(ast.MatchDescendants(node, ast.KindMatcher(ast.IdentKind))) > 0
	}
	if !slices.ContainsFunc(ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.KindMatcher(ast.ListKind)), isVariable) {
		return environment.Program(checked, options...)
	}
	// The planner reuses an operand's own ID for its parts. So each gets a call of dyn with a new ID, which its guard replaces.
	marked, factory := ast.Copy(checked.NativeRep()), ast.NewExprFactory()
	firstID := ast.MaxID(marked) + 1
	nextID := firstID
	for _, node := range ast.MatchDescendants(ast.NavigateAST(marked), ast.KindMatcher(ast.CallKind)) {
		name := node.AsCall().FunctionName()
		if name != operators.Equals && name != operators.NotEquals && name != operators.In {
			continue
		}
		var operands []ast.Expr
		for _, operand := range node.Children() {
			if !isVariable(operand) {
				operands = append(operands, factory.CopyExpr(operand))
				continue
			}
			operands = append(operands, factory.NewCall(nextID, overloads.TypeConvertDyn, factory.CopyExpr(operand)))
			marked.SetReference(nextID, ast.NewFunctionReference(overloads.ToDyn))
			marked.SetType(nextID, operand.Type())
			nextID++
		}
		node.SetKindCase(factory.NewCall(node.ID(), name, operands...))
	}
	return environment.PlanProgram(marked, append(options, cel.CustomDecoratorV2(func(node interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
		if call, isCall := node.(interpreter.InterpretableCall); isCall && node.ID() >= firstID {
			return guardedOperand{call.Args()[0]}, nil
		}
		return node, nil
	}))...)
}

type guardedOperand struct{ interpreter.InterpretableV2 }

func (g guardedOperand) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	value := g.InterpretableV2.Exec(frame)
	if _, isList := value.(traits.Lister); isList {
		if budget, hasBudget := frame.ResolveName(operandBudgetName); hasBudget && !budget.(*operandBudget).chargeValue(value) {
			return types.WrapErr(ErrCostLimit)
		}
	}
	return value
}

type operandBudget struct{ usedCost uint64 }

func (b *operandBudget) isExceeded() bool { return b.usedCost > maxOperandCost }

// chargeValue reports whether the budget covers value. It takes a time that is proportional to the charge.
func (b *operandBudget) chargeValue(value ref.Val) bool {
	b.usedCost += 1 + getTextCost(value)
	switch typed := value.(type) {
	case *jsonObject:
		b.usedCost += uint64(len(typed.text) / bytesPerCostUnit)
	case traits.Lister:
		for index := types.Int(0); !b.isExceeded() && index < typed.Size().(types.Int); index++ {
			b.chargeValue(typed.Get(index))
		}
	}
	return !b.isExceeded()
}
