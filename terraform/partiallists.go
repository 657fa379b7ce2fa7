package terraform

import (
	"maps"
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
	"github.com/zclconf/go-cty/cty/convert"
)

// The provider plans a list of CIDRs as unknown if one element is. This file recovers the known elements from the sources.

var cidrListAttributes = []string{"cidr_blocks", "ipv6_cidr_blocks"}

// unionFunctions keep each CIDR of each argument, but can give an unknown result if one argument or element is unknown.
var unionFunctions = []string{"compact", "concat", "distinct", "flatten", "reverse", "setunion", "sort", "tolist", "toset"}

// addSourceRules adds the rules that only the sources show to the new effects. The unknown attribute remains a gap.
func (m *resourceMapper) addSourceRules() {
	change := m.resource.Change
	after, exists := maskValue(change.After, change.AfterUnknown, unknownValue).(attributes)
	if _, isFirewall := firewallTypes[m.resource.Type]; !isFirewall || !exists || m.mapping.readEffects == nil || !m.plan.hasDeclarations() {
		return
	}
	scope, resourceName := parseAddress(m.resource.Address)
	context := sourceContext{expressionScope: scope, block: "resource." + resourceName}
	for _, name := range slices.Concat(cidrListAttributes, directions) {
		if !hasMark(findValue(change.AfterUnknown, name)) {
			continue
		}
		elements := m.plan.evaluator.listKnownElements(context, m.plan.evaluator.findExpression(context, name))
		if slices.Contains(directions, name) {
			elements = convertInlineRules(append(elements, m.plan.evaluator.evaluateRuleBlocks(context, name)...))
		}
		value, sensitiveMarks := convertToJSON(cty.TupleVal(elements))
		if findValue(change.AfterSensitive, name) == true || slices.Contains(m.plan.tagFlow[blockKey{scope.formatModule(), context.block}], name) {
			sensitiveMarks = true
		}
		actual, redacted := maps.Clone(after), maps.Clone(m.after)
		actual[name], redacted[name] = value, maskValue(value, sensitiveMarks, sensitiveValue)
		if len(elements) > 0 {
			recovered, _ := m.indexEffects(m.mapping, redacted, actual)
			m.newEffects.rules = append(m.newEffects.rules, slices.DeleteFunc(recovered.rules, func(rule firewallRule) bool { return slices.Contains(m.newEffects.rules, rule) })...)
		}
	}
}

// listKnownElements returns values that the list expression is certain to contain, with nested lists flattened.
func (e *sourceEvaluator) listKnownElements(context sourceContext, expression hcl.Expression) []cty.Value {
	return (&elementSearch{sourceEvaluator: e}).searchExpression(context, expression)
}

type elementSearch struct {
	*sourceEvaluator
	referenceCount int
}

func (s *elementSearch) searchExpression(context sourceContext, expression hcl.Expression) (elements []cty.Value) {
	value := s.evaluateExpression(context, expression)
	if elements = flattenKnownElements(value); value.IsWhollyKnown() {
		return elements
	}
	var operands []hclsyntax.Expression
	switch expression := convertToNativeSyntax(expression).(type) {
	case *hclsyntax.TemplateWrapExpr:
		operands = append(operands, expression.Wrapped)
	case *hclsyntax.ParenthesesExpr:
		operands = append(operands, expression.Expression)
	case *hclsyntax.TupleConsExpr:
		operands = expression.Exprs
	case *hclsyntax.FunctionCallExpr:
		if slices.Contains(unionFunctions, expression.Name) {
			operands = expression.Args
		}
	case *hclsyntax.ConditionalExpr:
		if condition := s.evaluateExpression(context, expression.Condition); condition.RawEquals(cty.True) {
			operands = append(operands, expression.TrueResult)
		} else if condition.RawEquals(cty.False) {
			operands = append(operands, expression.FalseResult)
		}
	case *hclsyntax.ScopeTraversalExpr:
		elements = append(elements, s.searchReference(context, listSelectors(expression.Traversal))...)
	}
	for _, operand := range operands {
		elements = append(elements, s.searchExpression(context, operand)...)
	}
	return elements
}

// searchReference searches the definition of a local value, a module's variable or a module's output.
func (s *elementSearch) searchReference(context sourceContext, path []selector) (elements []cty.Value) {
	if s.referenceCount++; s.referenceCount > maxResolutionSteps || len(path) < 2 {
		return nil
	}
	var declaration sourceContext
	switch name := joinNames(path[1:2]); {
	case path[0] == "local" && len(path) == 2:
		definition := context.selectBlock("local." + name)
		return s.searchExpression(definition, s.findExpression(definition, name))
	case path[0] == "var" && len(path) == 2 && len(context.calls) > 0:
		if declaration = context.selectBlock("variable." + name); s.isDeclaredOnce(declaration) {
			elements = s.searchExpression(context.selectCaller(), s.findExpression(context.selectCaller(), name))
		}
	case path[0] == "module" && len(path) == 3:
		declaration = context.selectModule(moduleCall{name: name}).selectBlock("output." + joinNames(path[2:]))
		elements = s.searchExpression(declaration, s.findExpression(declaration, "value"))
	}
	for index, element := range elements {
		elements[index] = s.markIfSensitive(declaration, element)
	}
	return elements
}

func flattenKnownElements(value cty.Value) (elements []cty.Value) {
	if !value.IsKnown() || value.IsNull() {
		return nil
	}
	if valueType := value.Type(); !valueType.IsTupleType() && !valueType.IsListType() && !valueType.IsSetType() {
		return []cty.Value{value}
	}
	for _, element := range iterateElements(value) {
		elements = append(elements, flattenKnownElements(element)...)
	}
	return elements
}

// evaluateRuleBlocks returns an object for each static or dynamic block of type direction in a security group.
func (e *sourceEvaluator) evaluateRuleBlocks(context sourceContext, direction string) (rules []cty.Value) {
	if !e.isDeclaredOnce(context) {
		return nil
	}
	for _, block := range e.plan.declarations.nestedBlocks[blockKey{context.formatModule(), context.block}] {
		if block.Type == direction {
			rules = append(rules, e.evaluateRuleBody(context, block.Body))
		}
		collection := block.Body.Attributes["for_each"]
		if block.Type != "dynamic" || !slices.Equal(block.Labels, []string{direction}) || collection == nil || len(block.Body.Blocks) != 1 {
			continue
		}
		iteratorName, instance := direction, context
		if iterator := block.Body.Attributes["iterator"]; iterator != nil {
			iteratorName = hcl.ExprAsKeyword(iterator.Expr)
		}
		for key, value := range iterateElements(e.evaluateExpression(context, collection.Expr)) {
			instance.iterators = map[string]cty.Value{iteratorName: cty.ObjectVal(map[string]cty.Value{"key": key, "value": value})}
			rules = append(rules, e.evaluateRuleBody(instance, block.Body.Blocks[0].Body))
		}
	}
	return rules
}

func (e *sourceEvaluator) evaluateRuleBody(context sourceContext, body *hclsyntax.Body) cty.Value {
	members := map[string]cty.Value{}
	for name, argument := range body.Attributes {
		if slices.Contains(cidrListAttributes, name) {
			members[name] = cty.TupleVal(e.listKnownElements(context, argument.Expr))
		} else {
			members[name] = e.evaluateExpression(context, argument.Expr)
		}
	}
	return cty.ObjectVal(members)
}

var inlineRuleType = cty.ObjectWithOptionalAttrs(map[string]cty.Type{
	"protocol": cty.String, "from_port": cty.Number, "to_port": cty.Number, "cidr_blocks": cty.List(cty.String), "ipv6_cidr_blocks": cty.List(cty.String),
}, cidrListAttributes)

// convertInlineRules converts rules to the provider's types, and omits those whose protocol is unknown.
func convertInlineRules(rules []cty.Value) (result []cty.Value) {
	for _, rule := range rules {
		if converted, err := convert.Convert(rule, inlineRuleType); err == nil && converted.GetAttr("protocol").IsKnown() {
			result = append(result, converted)
		}
	}
	return result
}
