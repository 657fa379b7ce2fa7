package justification

import (
	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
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

// guardOperands returns an option that measures the operands of each comparison before it runs. CEL charges it only afterwards,
// and a list that holds another one twice doubles the work at a constant cost.
func guardOperands(checked *ast.AST) cel.ProgramOption {
	isVariable := func(node ast.NavigableExpr) bool {
		return len(ast.MatchDescendants(node, ast.KindMatcher(ast.IdentKind))) > 0
	}
	operandIDs, buildsLists := map[int64]bool{}, false
	for _, node := range ast.MatchDescendants(ast.NavigateAST(checked), ast.AllMatcher()) {
		buildsLists = buildsLists || node.Kind() == ast.ListKind && isVariable(node)
		if name := node.AsCall().FunctionName(); name == operators.Equals || name == operators.NotEquals || name == operators.In {
			for _, operand := range node.Children() {
				kind := operand.Type().Kind()
				operandIDs[operand.ID()] = (kind == types.ListKind || kind == types.DynKind) && isVariable(operand)
			}
		}
	}
	return cel.CustomDecoratorV2(func(node interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
		if buildsLists && operandIDs[node.ID()] {
			return guardedOperand{node}, nil
		}
		return node, nil
	})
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
