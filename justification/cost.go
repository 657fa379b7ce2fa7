package justification

import (
	"fmt"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A change to these constants needs a new protocol version, as does any change to the environment.
const (
	maxExpressionCost = 100_000
	// maxLargeRecordCost replaces maxExpressionCost for an attested value of at least minLargeRecordBytes, such as the permissions of a role.
	maxLargeRecordCost, minLargeRecordBytes = 1_000_000, 16 << 10
	// costModelVersion keeps costs fixed under a later cel-go, which a module that imports this one may select.
	costModelVersion = 1
	// minEstimatedSize exceeds the length of policy.digest and of any number or time converted to a string.
	minEstimatedSize = 256
	// maxUncountedLoopSize bounds the operands in a loop whose cost is not counted. The static estimate omits their size.
	maxUncountedLoopSize = 1024
	// bytesPerCostUnit is the rate at which CEL charges for reading a string.
	bytesPerCostUnit = 10
)

// ErrCostLimit means that the evaluation of an expression was stopped.
var ErrCostLimit = fmt.Errorf("it exceeds the CEL cost limit of %d, or %d for a large attested record", maxExpressionCost, maxLargeRecordCost)

// costLimit enforces maxExpressionCost.
type costLimit struct {
	// maxUncountedSize is the input size up to which the static worst case is within the limit.
	maxUncountedSize int
	// counted is nil if no input is larger.
	counted cel.Program
}

func buildCostLimit(environment *cel.Env, checked *cel.Ast, isVersion1 bool) (limit costLimit, err error) {
	maxSize, options := MaxValueBytes, []cel.ProgramOption{cel.EvalOptions(cel.OptOptimize), cel.CostLimit(maxExpressionCost)}
	if loops := ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), ast.KindMatcher(ast.ComprehensionKind)); len(loops) > 0 && !isVersion1 {
		maxSize, options = maxUncountedLoopSize, append(options, cel.CostTracking(operandCostEstimator{}))
	}
	for size := maxSize; size >= minEstimatedSize && limit.maxUncountedSize == 0; size /= 4 {
		estimate, err := environment.EstimateCost(checked, worstCaseEstimator{maxSize: uint64(size)})
		if err != nil {
			return costLimit{}, err
		}
		if estimate.Max <= maxExpressionCost {
			limit.maxUncountedSize = size
		}
	}
	if limit.maxUncountedSize < MaxValueBytes {
		limit.counted, err = buildProgram(environment, checked, options...)
	}
	return limit, err
}

// worstCaseEstimator gives every string, list and map the size maxSize.
type worstCaseEstimator struct{ maxSize uint64 }

func (e worstCaseEstimator) EstimateSize(cost.AstNode) *cost.SizeEstimate {
	return &cost.SizeEstimate{Max: e.maxSize}
}

func (worstCaseEstimator) EstimateCallCost(string, string, *cost.AstNode, []cost.AstNode) *cost.CallEstimate {
	return nil
}

// operandCostEstimator charges a call for the data that it reads. CEL's own model ignores nested values, and charges
// 1 for conversions, for the size of a string, and for any overload that is selected at run time, as on all JSON.
type operandCostEstimator struct{}

func (operandCostEstimator) CallCost(function, _ string, operands []ref.Val, _ ref.Val) *uint64 {
	total := uint64(1)
	switch function {
	case overloads.Matches:
		return nil
	case totalPrefixLengthName:
		if ranges, isList := operands[0].(traits.Lister); isList {
			total += uint64(ranges.Size().(types.Int))
		}
	case operators.Equals, operators.NotEquals, overloads.StartsWith, overloads.EndsWith:
		total = getComparisonCost(operands[0], operands[1])
	case operators.In:
		total += getTextCost(operands[0])
		if list, isList := operands[1].(traits.Lister); isList {
			for index := range list.Size().(types.Int) {
				total += getComparisonCost(operands[0], list.Get(index))
			}
		}
	case operators.Add:
		if appended, isList := operands[1].(traits.Lister); isList {
			return new(max(uint64(appended.Size().(types.Int)), 1))
		}
		fallthrough
	default:
		for _, operand := range operands {
			total += getTextCost(operand)
		}
	}
	return &total
}

func getTextCost(value ref.Val) uint64 {
	switch typed := value.(type) {
	case types.String:
		return uint64(len(typed) / bytesPerCostUnit)
	case types.Bytes:
		return uint64(len(typed) / bytesPerCostUnit)
	case decimal:
		return uint64(len(typed.coefficient) / bytesPerCostUnit)
	}
	return 0
}

// getComparisonCost takes a time that is proportional to its result.
func getComparisonCost(left, right ref.Val) uint64 {
	total := 1 + min(getTextCost(left), getTextCost(right))
	switch left := left.(type) {
	case *jsonObject:
		if right, isObject := right.(*jsonObject); isObject {
			total += uint64(min(len(left.text), len(right.text)) / bytesPerCostUnit)
		}
	case traits.Lister:
		if right, isList := right.(traits.Lister); isList && left.Size() == right.Size() {
			for index := range left.Size().(types.Int) {
				total += getComparisonCost(left.Get(index), right.Get(index))
			}
		}
	}
	return total
}
