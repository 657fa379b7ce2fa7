package terraform

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/ext/typeexpr"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
	"github.com/zclconf/go-cty/cty/convert"
	"github.com/zclconf/go-cty/cty/function"
)

// sourceEvaluator evaluates the expressions of a saved plan. Whatever it cannot derive is unknown in the result,
// and whatever derives from a sensitive value has the mark sensitiveValue.
type sourceEvaluator struct {
	plan *Plan
	// isExact leaves functions, resources, outputs and the numbers of root variables unknown, because the plan's JSON loses types and precision.
	// A result that prevents an escalation needs that.
	isExact bool
	values  map[string]cty.Value
	// resourceValues caches indexResourceValues.
	resourceValues map[string]map[selector]cty.Value
}

// sourceContext is the position of an expression.
type sourceContext struct {
	expressionScope
	block string
	// iterators are those of the enclosing dynamic blocks.
	iterators map[string]cty.Value
}

// selectBlock returns the context of another block in the same module instance.
func (c sourceContext) selectBlock(block string) sourceContext {
	return sourceContext{expressionScope: expressionScope{calls: c.calls}, block: block}
}

// selectCaller returns the context of the block that calls the module, which must not be the root.
func (c sourceContext) selectCaller() sourceContext {
	last := len(c.calls) - 1
	return sourceContext{expressionScope: expressionScope{c.calls[:last], c.calls[last].key}, block: "module." + c.calls[last].name}
}

func (c sourceContext) selectModule(call moduleCall) sourceContext {
	return sourceContext{expressionScope: expressionScope{calls: append(slices.Clone(c.calls), call)}}
}

// findExpression returns nil if the block lacks the argument name.
func (e *sourceEvaluator) findExpression(context sourceContext, name string) hcl.Expression {
	if argument := e.plan.declarations.findArguments(context.expressionScope, context.block)[name]; argument != nil {
		return argument.Expr
	}
	return nil
}

func (e *sourceEvaluator) evaluateArgument(context sourceContext, name string) cty.Value {
	return e.evaluateExpression(context, e.findExpression(context, name))
}

func (e *sourceEvaluator) evaluateExpression(context sourceContext, expression hcl.Expression) cty.Value {
	if expression == nil {
		return cty.DynamicVal
	}
	var paths [][]string
	for _, reference := range expression.Variables() {
		paths = append(paths, listReferenceNames(reference))
	}
	scope := &hcl.EvalContext{Variables: e.evaluatePaths(context, paths, 0), Functions: map[string]function.Function{}}
	root := convertToNativeSyntax(expression)
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		if call, isCall := node.(*hclsyntax.FunctionCallExpr); isCall {
			scope.Functions[call.Name] = unknownFunction
			if implementation, exists := sourceFunctions[call.Name]; exists && !e.isExact {
				scope.Functions[call.Name] = implementation
			}
		}
		return nil
	})
	value, diagnostics := root.Value(scope)
	if diagnostics.HasErrors() {
		return cty.DynamicVal
	}
	if template, isTemplate := root.(*hclsyntax.TemplateExpr); isTemplate && !value.IsKnown() {
		if encoded, isPolicy := evaluatePolicyTemplate(template, scope); isPolicy {
			return encoded.WithSameMarks(value)
		}
	}
	return value
}

// evaluatePaths returns a value for each name at index depth of paths, which are equal before that index.
func (e *sourceEvaluator) evaluatePaths(context sourceContext, paths [][]string, depth int) map[string]cty.Value {
	groups, values := map[string][][]string{}, map[string]cty.Value{}
	for _, path := range paths {
		groups[path[depth]] = append(groups[path[depth]], path)
	}
	for name, group := range groups {
		switch iterator, isIterator := context.iterators[name]; {
		case depth == 0 && isIterator:
			values[name] = iterator
		case depth == 0 || depth == 1 && group[0][0] == "data":
			values[name] = cty.ObjectVal(e.evaluatePaths(context, group, depth+1))
		default:
			values[name] = e.evaluateReference(context, strings.Join(group[0][:depth+1], "."))
		}
	}
	return values
}

// evaluateReference takes a name such as local.a, each.key or data.aws_vpc.a.
func (e *sourceEvaluator) evaluateReference(context sourceContext, reference string) cty.Value {
	switch reference {
	case "each.key", "count.index":
		return convertSelector(context.key)
	case "each.value":
		collection := e.computeOnce(context, context.block+" for_each", func() cty.Value { return e.evaluateArgument(context.selectBlock(context.block), "for_each") })
		if collection.Type().IsSetType() {
			return convertSelector(context.key)
		}
		element, _ := hcl.Index(collection, convertSelector(context.key), nil) // An error gives an unknown value.
		return element
	}
	return e.computeOnce(context, reference, func() cty.Value {
		switch root, name, _ := strings.Cut(reference, "."); root {
		case "local":
			return e.evaluateArgument(context.selectBlock(reference), name)
		case "var":
			declaration := context.selectBlock("variable." + name)
			return e.markIfSensitive(declaration, e.evaluateVariable(declaration, name))
		case "module":
			return e.evaluateModule(context.selectBlock(reference), name)
		default:
			return e.evaluateResource(context, reference)
		}
	})
}

// computeOnce caches the value of name in the module instance of context. In a cycle, the value is unknown.
func (e *sourceEvaluator) computeOnce(context sourceContext, name string, computeValue func() cty.Value) cty.Value {
	if e.values == nil {
		e.values = map[string]cty.Value{}
	}
	key := fmt.Sprintf("%#v %s", append([]moduleCall{}, context.calls...), name)
	if _, isCached := e.values[key]; !isCached {
		e.values[key] = cty.DynamicVal
		e.values[key] = computeValue()
	}
	return e.values[key]
}

// hasFlag reports whether the block has the argument name, and that is not false.
func (e *sourceEvaluator) hasFlag(context sourceContext, name string) bool {
	flag := e.findExpression(context, name)
	return flag != nil && evaluateSource(flag, nil) != false
}

func (e *sourceEvaluator) markIfSensitive(declaration sourceContext, value cty.Value) cty.Value {
	if e.hasFlag(declaration, "sensitive") {
		return value.Mark(sensitiveValue)
	}
	return value
}

func (e *sourceEvaluator) isDeclaredOnce(context sourceContext) bool {
	return e.plan.declarations.findArguments(context.expressionScope, context.block) != nil
}

func (e *sourceEvaluator) evaluateVariable(declaration sourceContext, name string) cty.Value {
	value := cty.DynamicVal
	switch input, hasInput := e.plan.document.Variables[name]; {
	case !e.isDeclaredOnce(declaration) || e.hasFlag(declaration, "ephemeral"):
	case len(declaration.calls) == 0:
		if converted := convertFromJSON(input.Value, nil); hasInput && (!e.isExact || !hasNumber(converted)) {
			value = converted
		}
	case e.findExpression(declaration.selectCaller(), name) != nil:
		value = e.evaluateArgument(declaration.selectCaller(), name)
	case e.isDeclaredOnce(declaration.selectCaller()) && e.findExpression(declaration, "default") != nil:
		// Without a scope, a string in a .tf.json file is a literal, as a default must be.
		if constant, diagnostics := e.findExpression(declaration, "default").Value(nil); !diagnostics.HasErrors() {
			value = constant
		}
	}
	if value.IsNull() && e.findExpression(declaration, "nullable") != nil {
		return cty.DynamicVal
	}
	return convertToConstraint(value, e.findExpression(declaration, "type"))
}

// convertToConstraint converts value to the type of a variable, which can be nil.
func convertToConstraint(value cty.Value, constraint hcl.Expression) cty.Value {
	if constraint == nil {
		return value
	}
	target, defaults, diagnostics := typeexpr.TypeConstraintWithDefaults(constraint)
	if diagnostics.HasErrors() {
		return cty.DynamicVal
	}
	if defaults != nil && !value.IsNull() {
		value = defaults.Apply(value)
	}
	if converted, err := convert.Convert(value, target); err == nil {
		return converted
	}
	return cty.DynamicVal
}

func (e *sourceEvaluator) evaluateModule(call sourceContext, name string) cty.Value {
	if e.isExact { // OpenTofu's lifecycle block can disable a module.
		return cty.DynamicVal
	}
	keys, _ := e.listInstanceKeys(call)
	instances := map[selector]cty.Value{}
	for _, key := range keys {
		instance, outputs := call.selectModule(moduleCall{name, key}), map[string]cty.Value{}
		module := instance.formatModule()
		for block := range e.plan.declarations.arguments {
			if output, isOutput := strings.CutPrefix(block.name, "output."); isOutput && block.module == module {
				declaration := instance.selectBlock(block.name)
				outputs[output] = e.markIfSensitive(declaration, e.evaluateArgument(declaration, "value"))
			}
		}
		instances[key] = cty.ObjectVal(outputs)
	}
	return combineInstances(instances)
}

// listInstanceKeys returns the keys that count or for_each gives the block, and nil as the only key if it has neither.
func (e *sourceEvaluator) listInstanceKeys(context sourceContext) (keys []selector, isKnown bool) {
	if e.findExpression(context, "count") != nil {
		value, _ := e.evaluateArgument(context, "count").Unmark()
		count, isCount := evaluateSelector(hcl.StaticExpr(value, hcl.Range{})).(int)
		for index := range count {
			keys = append(keys, index)
		}
		return keys, isCount
	}
	if e.findExpression(context, "for_each") == nil {
		return []selector{nil}, e.isDeclaredOnce(context)
	}
	collection := e.evaluateArgument(context, "for_each")
	for key := range iterateElements(collection) {
		key, _ = key.Unmark()
		keys = append(keys, evaluateSelector(hcl.StaticExpr(key, hcl.Range{})))
	}
	if !isKnownCollection(collection) || slices.Contains(keys, nil) {
		return nil, false
	}
	return keys, true
}

func (e *sourceEvaluator) evaluateResource(context sourceContext, name string) cty.Value {
	if e.isExact {
		return cty.DynamicVal
	}
	if e.resourceValues == nil {
		e.resourceValues = e.plan.indexResourceValues()
	}
	instances, declaration := e.resourceValues[context.formatAddress(name)], context.selectBlock("resource."+name)
	if len(instances) == 0 && e.evaluateArgument(declaration, "count").RawEquals(cty.Zero) {
		return cty.EmptyTupleVal
	}
	return combineInstances(instances)
}
