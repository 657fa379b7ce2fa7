package terraform

import (
	"slices"
	"strconv"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
)

// maxResolutionSteps bounds the work for one attribute, and ends cycles.
const maxResolutionSteps = 256

// A selector is an attribute name or map key (string), or a list index (int).
type selector = any

// attributeReference names an attribute of a resource instance.
type attributeReference struct{ address, attribute string }

// expressionScope is the instance of the block that contains an expression.
type expressionScope struct {
	// calls leads from the root to the module instance.
	calls []moduleCall
	// key is each.key or count.index, or nil.
	key selector
}

// formatModule returns the module's address without instance keys.
func (s expressionScope) formatModule() (module string) {
	for _, call := range s.calls {
		module = joinAddress(module, "module."+call.name)
	}
	return module
}

type moduleCall struct {
	name string
	key  selector
}

// expressionResolver follows expressions that select a value without transforming it. Its methods return
// an attributeReference, a constant selector, or nil if the configuration files prove neither.
type expressionResolver struct {
	declarations *declarations
	stepCount    int
}

// parseAddress returns the scope of a resource instance, and a name such as aws_vpc.a or data.aws_vpc.a, which is empty if address is invalid.
func parseAddress(address string) (scope expressionScope, name string) {
	traversal, diagnostics := hclsyntax.ParseTraversalAbs([]byte(address), "", hcl.InitialPos)
	path := listSelectors(traversal)
	for len(path) > 3 && path[0] == "module" {
		call, length := moduleCall{}, 2
		call.name, _ = path[1].(string)
		if _, hasKey := traversal[2].(hcl.TraverseIndex); hasKey {
			call.key, length = path[2], 3
		}
		scope.calls, path, traversal = append(scope.calls, call), path[length:], traversal[length:]
	}
	if diagnostics.HasErrors() || len(path) < 2 {
		return expressionScope{}, ""
	}
	last := len(path) - 1
	if _, hasKey := traversal[last].(hcl.TraverseIndex); hasKey {
		scope.key, path = path[last], path[:last]
	}
	return scope, joinNames(path)
}

// formatAddress prefixes name with the address of the module instance.
func (s expressionScope) formatAddress(name string) string {
	for _, call := range slices.Backward(s.calls) {
		name = "module." + call.name + formatInstanceKey(call.key) + "." + name
	}
	return name
}

// resolveAttribute returns the attribute whose unchanged value is that of the argument name of the resource at address.
func (d *declarations) resolveAttribute(address, name string) (attributeReference, bool) {
	scope, resourceName := parseAddress(address)
	resolver := expressionResolver{declarations: d}
	reference, isResolved := resolver.resolveArgument(scope, "resource."+resourceName, name, nil).(attributeReference)
	return reference, isResolved
}

// findArguments returns the arguments of a block in the module of scope, or nil if an override file declares it again.
func (d *declarations) findArguments(scope expressionScope, block string) hcl.Attributes {
	if declared := d.arguments[blockKey{scope.formatModule(), block}]; len(declared) == 1 {
		return declared[0]
	}
	return nil
}

// resolveArgument applies path to the argument name of block.
func (r *expressionResolver) resolveArgument(scope expressionScope, block, name string, path []selector) any {
	if argument := r.declarations.findArguments(scope, block)[name]; argument != nil {
		return r.resolveExpression(scope, block, argument.Expr, path)
	}
	return nil
}

func (r *expressionResolver) resolveExpression(scope expressionScope, block string, expression hcl.Expression, path []selector) any {
	if r.stepCount++; r.stepCount > maxResolutionSteps || slices.Contains(path, nil) {
		return nil
	}
	resolveOperand := func(operand hcl.Expression, path []selector) any {
		return r.resolveExpression(scope, block, operand, path)
	}
	switch expression := expression.(type) {
	case *hclsyntax.ParenthesesExpr:
		return resolveOperand(expression.Expression, path)
	case *hclsyntax.TemplateWrapExpr:
		return resolveOperand(expression.Wrapped, path)
	case *hclsyntax.RelativeTraversalExpr:
		return resolveOperand(expression.Source, append(listSelectors(expression.Traversal), path...))
	case *hclsyntax.IndexExpr:
		return resolveOperand(expression.Collection, append([]selector{resolveOperand(expression.Key, nil)}, path...))
	case *hclsyntax.ScopeTraversalExpr:
		return r.resolveTraversal(scope, block, append(listSelectors(expression.Traversal), path...))
	case *hclsyntax.LiteralValueExpr, *hclsyntax.TemplateExpr:
		if len(path) == 0 {
			return evaluateSelector(expression)
		}
	case *hclsyntax.FunctionCallExpr:
		// Only each.value selects from a set, and it equals each.key. A numeral could be an index after a conversion to a list.
		if key := joinNames(path); expression.Name == "toset" && len(path) == 1 && key != "" && !isNumeral(key) {
			return key
		}
	default:
		if len(path) > 0 {
			return resolveOperand(findElement(expression, path[0]), path[1:])
		}
	}
	return nil
}

// findElement returns the element of a tuple or object constructor, or nil if key does not provably select one.
func findElement(expression hcl.Expression, key selector) (element hcl.Expression) {
	switch expression := expression.(type) {
	case *hclsyntax.TupleConsExpr:
		if index, isIndex := key.(int); isIndex && index < len(expression.Exprs) {
			return expression.Exprs[index]
		}
	case *hclsyntax.ObjectConsExpr:
		for _, item := range expression.Items {
			if name, isName := evaluateSelector(item.KeyExpr).(string); !isName {
				return nil
			} else if name == key {
				element = item.ValueExpr
			}
		}
	}
	return element
}

func (r *expressionResolver) resolveTraversal(scope expressionScope, block string, path []selector) any {
	if len(path) < 2 || slices.Contains(path, nil) {
		return nil
	}
	name, _ := path[1].(string)
	if path[0] == "data" && name == "aws_iam_role" && len(path) > 2 { // Only this data source has an ID that its arguments determine.
		path = append([]selector{"data." + name}, path[2:]...)
	}
	switch root, rest := joinNames(path[:2]), path[2:]; {
	case (root == "each.key" || root == "count.index") && len(rest) == 0:
		return scope.key
	case root == "each.value":
		return r.resolveArgument(expressionScope{calls: scope.calls}, block, "for_each", append([]selector{scope.key}, rest...))
	case path[0] == "local":
		return r.resolveArgument(expressionScope{calls: scope.calls}, root, name, rest)
	case path[0] == "var":
		hasIndex := slices.ContainsFunc(rest, func(key selector) bool { _, isIndex := key.(int); return isIndex })
		if len(scope.calls) == 0 || hasIndex && slices.Contains(r.declarations.reorderedVariables, joinAddress(scope.formatModule(), name)) {
			return nil
		}
		last := len(scope.calls) - 1
		return removeConvertibleTexts(r.resolveArgument(expressionScope{scope.calls[:last], scope.calls[last].key}, "module."+scope.calls[last].name, name, rest), nil)
	case path[0] == "module":
		return r.resolveOutput(scope, moduleCall{name: name}, rest)
	case len(rest) == 1 || len(rest) == 2:
		if len(rest) == 2 {
			root += formatInstanceKey(rest[0])
		}
		return attributeReference{scope.formatAddress(root), joinNames(rest[len(rest)-1:])}
	}
	return nil
}

// resolveOutput takes a path that starts with the instance key, if call has count or for_each, and the output's name.
func (r *expressionResolver) resolveOutput(scope expressionScope, call moduleCall, path []selector) any {
	arguments := r.declarations.findArguments(scope, "module."+call.name)
	if len(path) > 0 && (arguments["count"] != nil || arguments["for_each"] != nil) {
		call.key, path = path[0], path[1:]
	}
	if _, isIndex := call.key.(int); arguments == nil || len(path) == 0 || isIndex != (arguments["count"] != nil) {
		return nil
	}
	return r.resolveArgument(expressionScope{calls: append(slices.Clone(scope.calls), call)}, "output."+joinNames(path[:1]), "value", path[1:])
}

// formatInstanceKey returns key as in an address. For a key that needs an escape, the result matches no address.
func formatInstanceKey(key selector) string {
	switch key := key.(type) {
	case nil:
		return ""
	case int:
		return "[" + strconv.Itoa(key) + "]"
	case string:
		if !strings.ContainsAny(key, `"\{`) {
			return `["` + key + `"]`
		}
	}
	return "[?]"
}

func joinNames(path []selector) string {
	names := make([]string, len(path))
	for index, element := range path {
		names[index], _ = element.(string)
	}
	return strings.Join(names, ".")
}

// listSelectors returns one element for each step, which is nil if the step is no selector.
func listSelectors(traversal hcl.Traversal) []selector {
	path := make([]selector, len(traversal))
	for index, step := range traversal {
		switch step := step.(type) {
		case hcl.TraverseRoot:
			path[index] = step.Name
		case hcl.TraverseAttr:
			path[index] = step.Name
		case hcl.TraverseIndex:
			path[index] = evaluateSelector(hcl.StaticExpr(step.Key, step.SrcRange))
		}
	}
	return path
}

// evaluateSelector returns nil unless expression is a constant string or non-negative integer.
func evaluateSelector(expression hcl.Expression) selector {
	switch value, diagnostics := expression.Value(nil); {
	case diagnostics.HasErrors() || !value.IsKnown() || value.IsNull():
	case value.Type() == cty.String:
		return value.AsString()
	case value.Type() == cty.Number:
		if index, err := strconv.Atoi(value.AsBigFloat().Text('g', 20)); err == nil && index >= 0 && value.AsBigFloat().IsInt() {
			return index
		}
	}
	return nil
}
