package terraform

import (
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
	"github.com/zclconf/go-cty/cty/convert"
)

// A plan has an IAM policy as unknown if one of its values is. This file recovers the known statements.

// partialPolicy holds some of the statements of an unknown policy.
type partialPolicy []any

// addPostponedGrants adds the known statements of the resource's unknown policies.
func (m *resourceMapper) addPostponedGrants() {
	attribute := "policy"
	if m.resource.Type == "aws_iam_role" {
		attribute = "inline_policy"
	}
	if !hasMark(findValue(m.resource.Change.AfterUnknown, attribute)) || len(m.newEffects.policies) == 0 {
		return
	}
	actual, loggable := m.listPartialStatements(attribute)
	if len(actual) == 0 {
		return
	}
	addGrants := func(policy *inlinePolicy, statements []any) {
		for _, statement := range statements {
			if known := selectKnownGrant(statement); known != nil {
				policy.grants = append(policy.grants, readGrants(m, known, policy.principal)...)
			}
		}
	}
	addGrants(&m.newEffects.policies[0], actual) // All policies of a resource have one principal.
	if !hasMark(findValue(m.resource.Change.AfterSensitive, attribute)) && len(m.loggableEffects.policies) > 0 {
		addGrants(&m.loggableEffects.policies[0], loggable)
		m.after["policy_statements"] = loggable
	}
}

// listPartialStatements returns the statements of the unknown policies in attribute, with and without sensitive values.
func (m *resourceMapper) listPartialStatements(attribute string) (actual, loggable []any) {
	search := statementSearch{planMapper: m.plan}
	scope, name := parseAddress(m.resource.Address)
	if !m.plan.hasDeclarations() {
		if configured := m.plan.findConfiguration(m.resource.Address); configured != nil {
			reference := findOnlyReference(configured.Expressions["policy"])
			return search.searchDocument(scope.formatAddress(reference[:max(strings.LastIndex(reference, "."), 0)]))
		}
		return nil, nil
	}
	context := sourceContext{expressionScope: scope, block: "resource." + name}
	if attribute == "policy" {
		return search.searchPolicy(context, attribute, m.plan.evaluator.evaluateArgument(context, attribute))
	}
	for _, policy := range m.plan.evaluator.evaluateBlockPolicies(context, attribute) {
		blockActual, blockLoggable := search.searchPolicy(context, attribute, policy)
		actual, loggable = append(actual, blockActual...), append(loggable, blockLoggable...)
	}
	return actual, loggable
}

// evaluateBlockPolicies returns the argument policy of each nested block of type blockType.
func (e *sourceEvaluator) evaluateBlockPolicies(context sourceContext, blockType string) (policies []cty.Value) {
	for _, block := range e.evaluateRuleBlocks(context, blockType) {
		if block.Type().HasAttribute("policy") {
			policies = append(policies, block.GetAttr("policy"))
		}
	}
	// In JSON syntax, static blocks are an argument with an object or an array of objects.
	expression := e.findExpression(context, blockType)
	if expression == nil {
		return policies
	}
	blocks, diagnostics := hcl.ExprList(expression)
	if diagnostics.HasErrors() {
		blocks = []hcl.Expression{expression}
	}
	for _, block := range blocks {
		arguments, _ := hcl.ExprMap(block) // Any other expression has no arguments.
		for _, argument := range arguments {
			if hcl.ExprAsKeyword(argument.Key) == "policy" {
				policies = append(policies, e.evaluateExpression(context, argument.Value))
			}
		}
	}
	return policies
}

// statementSearch returns statements with and without sensitive values.
type statementSearch struct {
	*planMapper
	documentCount int
}

// searchPolicy takes an unknown result of jsonencode, a template or a postponed document, which is in the argument attribute of context.
func (s *statementSearch) searchPolicy(context sourceContext, attribute string, policy cty.Value) (actual, loggable []any) {
	if encoded, isEncoded := findEncodedValue(policy); isEncoded {
		value, marks := convertToJSON(encoded)
		if slices.Contains(s.tagFlow[blockKey{context.formatModule(), context.block}], attribute) {
			marks = true
		}
		return listElements(findValue(value, "Statement")), listElements(findValue(maskValue(value, marks, sensitiveValue), "Statement"))
	}
	if actual, loggable = s.searchDocument(parseUnknownID(policy)); policy.HasMark(sensitiveValue) {
		return actual, nil
	}
	return actual, loggable
}

func (s *statementSearch) searchDocument(address string) (actual, loggable []any) {
	index := slices.IndexFunc(s.document.ResourceChanges, func(r resourceChange) bool { return r.Address == address && r.Type == policyDocumentType })
	if s.documentCount++; index < 0 || s.documentCount > maxResolutionSteps {
		return nil, nil
	}
	document := &s.document.ResourceChanges[index]
	_, after := document.redactValues()
	redacted, _ := after.(attributes)
	values, _ := maskValue(document.Change.After, document.Change.AfterUnknown, unknownValue).(attributes)
	values, redacted = maps.Clone(values), maps.Clone(s.maskSensitivePolicies(s.maskDerivedValues(document, redacted)))
	scope, name := parseAddress(address)
	for _, attribute := range documentInputs {
		s.replaceUnknownInputs(sourceContext{expressionScope: scope, block: name}, attribute, values, redacted)
	}
	return listDocumentStatements(values), listDocumentStatements(redacted)
}

// replaceUnknownInputs replaces each unknown element of a document's list attribute with a partialPolicy.
func (s *statementSearch) replaceUnknownInputs(context sourceContext, attribute string, values, redacted attributes) {
	expressions := s.declarations.expressions[blockKey{context.formatModule(), context.block}][attribute]
	if !s.hasDeclarations() || len(expressions) != 1 {
		return
	}
	var policies []cty.Value
	for _, policy := range iterateElements(s.evaluator.evaluateExpression(context, expressions[0])) {
		policies = append(policies, policy)
	}
	inputs, redactedInputs := slices.Clone(listElements(values[attribute])), slices.Clone(listElements(redacted[attribute]))
	if len(inputs) != len(policies) {
		return
	}
	for index, policy := range policies {
		if inputs[index] != unknownValue {
			continue
		}
		actual, loggable := s.searchPolicy(context, attribute, policy)
		inputs[index], values[attribute] = partialPolicy(actual), inputs
		if index < len(redactedInputs) && redactedInputs[index] == unknownValue {
			redactedInputs[index], redacted[attribute] = partialPolicy(loggable), redactedInputs
		}
	}
}

// unknownTemplatePart stands for an unknown interpolation. It is a Unicode noncharacter, and valid JSON only inside a string.
const unknownTemplatePart = "\uffff"

// evaluatePolicyTemplate returns what encodeFunction returns for the same policy, if each unknown part of template is inside a JSON string.
func evaluatePolicyTemplate(template *hclsyntax.TemplateExpr, scope *hcl.EvalContext) (encoded cty.Value, isPolicy bool) {
	var text strings.Builder
	var isSensitive bool
	for _, part := range template.Parts {
		value, diagnostics := part.Value(scope)
		isSensitive = isSensitive || value.HasMark(sensitiveValue)
		value, _ = value.Unmark()
		if converted, err := convert.Convert(value, cty.String); diagnostics.HasErrors() || err != nil || !converted.IsKnown() || converted.IsNull() {
			text.WriteString(unknownTemplatePart)
		} else {
			text.WriteString(converted.AsString())
		}
	}
	var policy attributes
	if json.Unmarshal([]byte(text.String()), &policy) != nil || policy["Statement"] == nil {
		return cty.NilVal, false
	}
	return newEncodedValue(convertFromJSON(replaceUnknownParts(policy), isSensitive)), true
}

// replaceUnknownParts puts unknownValue in place of each string with unknownTemplatePart, and of each object with such a key.
func replaceUnknownParts(value any) any {
	switch value := value.(type) {
	case attributes:
		for name, member := range value {
			if strings.Contains(name, unknownTemplatePart) {
				return unknownValue
			}
			value[name] = replaceUnknownParts(member)
		}
	case []any:
		for index, element := range value {
			value[index] = replaceUnknownParts(element)
		}
	case string:
		if strings.Contains(value, unknownTemplatePart) {
			return unknownValue
		}
	}
	return value
}
