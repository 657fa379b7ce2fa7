package terraform

import (
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// The data source aws_iam_policy_document has an unknown result if one input is unknown, and drops the marks of its inputs.

const policyDocumentType = "aws_iam_policy_document"

var (
	documentResults = []string{"json", "minified_json"}
	documentInputs  = []string{"source_policy_documents", "override_policy_documents"}
	// statementLists maps the lists of a statement block to the members of an IAM statement.
	statementLists = map[string]string{"actions": "Action", "not_actions": "NotAction", "resources": "Resource", "not_resources": "NotResource"}
)

// addPostponedGrants adds the known statements of the resource's unknown policy.
func (m *resourceMapper) addPostponedGrants() {
	if findValue(m.resource.Change.AfterUnknown, "policy") != true || len(m.newEffects.policies) != 1 || len(m.loggableEffects.policies) != 1 {
		return
	}
	actual, loggable := m.listPartialStatements()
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
	addGrants(&m.newEffects.policies[0], actual)
	if findValue(m.resource.Change.AfterSensitive, "policy") != true {
		addGrants(&m.loggableEffects.policies[0], loggable)
		m.after["policy_statements"] = loggable
	}
}

// listPartialStatements returns the statements of the postponed document or the call of jsonencode that gives the policy, with and without sensitive values.
func (m *resourceMapper) listPartialStatements() (actual, loggable []any) {
	var address string
	scope, name := parseAddress(m.resource.Address)
	if m.plan.hasDeclarations() {
		policy := m.plan.evaluator.evaluateArgument(sourceContext{expressionScope: scope, block: "resource." + name}, "policy")
		if encoded, isEncoded := findEncodedValue(policy); isEncoded {
			value, marks := convertToJSON(encoded)
			if slices.Contains(m.plan.tagFlow[blockKey{scope.formatModule(), "resource." + name}], "policy") {
				marks = true
			}
			return listElements(findValue(value, "Statement")), listElements(findValue(maskValue(value, marks, sensitiveValue), "Statement"))
		}
		address = parseUnknownID(policy)
	} else if configured := m.plan.findConfiguration(m.resource.Address); configured != nil {
		reference := findOnlyReference(configured.Expressions["policy"])
		address = scope.formatAddress(reference[:max(strings.LastIndex(reference, "."), 0)])
	}
	for _, document := range m.plan.document.ResourceChanges {
		if document.Address == address && document.Type == policyDocumentType {
			_, after := document.redactValues()
			redacted, _ := after.(attributes)
			return listDocumentStatements(maskValue(document.Change.After, document.Change.AfterUnknown, unknownValue)),
				listDocumentStatements(m.plan.maskSensitivePolicies(m.plan.maskDerivedValues(&document, redacted)))
		}
	}
	return nil, nil
}

// listDocumentStatements returns the statements that the result of a document is certain to have, with placeholders.
// Another input can override one that has a Sid.
func listDocumentStatements(values any) (statements []any) {
	for _, element := range listElements(findValue(values, "statement")) {
		if block, isKnown := element.(attributes); isKnown && (isEmpty(block["sid"]) || isEmpty(findValue(values, "override_policy_documents"))) {
			statements = append(statements, convertStatementBlock(block))
		}
	}
	for _, input := range listDocumentInputs(values) {
		statements = append(statements, slices.DeleteFunc(parseStatements(input), func(statement any) bool { return !isEmpty(findValue(statement, "Sid")) })...)
	}
	return statements
}

func listDocumentInputs(values any) (texts []string) {
	for _, name := range documentInputs {
		for _, element := range listElements(findValue(values, name)) {
			if text, isText := element.(string); isText {
				texts = append(texts, text)
			}
		}
	}
	return texts
}

func parseStatements(text string) []any {
	var policy attributes
	if !strings.Contains(text, `"Statement"`) || json.Unmarshal([]byte(text), &policy) != nil || policy["Statement"] == nil {
		return nil
	}
	return listElements(policy["Statement"])
}

func convertStatementBlock(block attributes) attributes {
	statement := attributes{"Effect": "Allow"}
	if !isEmpty(block["effect"]) {
		statement["Effect"] = block["effect"]
	}
	for name, member := range statementLists {
		if !isEmpty(block[name]) {
			statement[member] = convertPolicyVariables(block[name])
		}
	}
	if isEmpty(block["condition"]) {
		return statement
	}
	operators := attributes{}
	statement["Condition"] = operators
	for _, condition := range listElements(block["condition"]) {
		operator, hasOperator := findValue(condition, "test").(string)
		key, hasKey := findValue(condition, "variable").(string)
		if !hasOperator || !hasKey {
			statement["Condition"] = unknownValue
			break
		}
		operands, exists := operators[operator].(attributes)
		if !exists {
			operands = attributes{}
		}
		earlier, _ := operands[key].([]any)
		operators[operator], operands[key] = operands, append(earlier, convertPolicyVariables(findValue(condition, "values"))...)
	}
	return statement
}

// convertPolicyVariables replaces the data source's notation &{...} in each element of list.
func convertPolicyVariables(list any) []any {
	elements := slices.Clone(listElements(list))
	for index, element := range elements {
		if text, isText := element.(string); isText {
			elements[index] = strings.ReplaceAll(text, "&{", "${")
		}
	}
	return elements
}

// selectKnownGrant returns an Allow statement without the placeholders among its actions and resources, or nil if another one can restrict it.
func selectKnownGrant(value any) attributes {
	statement, _ := value.(attributes)
	statement = maps.Clone(statement)
	for _, name := range []string{"Action", "Resource"} {
		if elements, isList := statement[name].([]any); isList {
			statement[name] = slices.DeleteFunc(slices.Clone(elements), hasPlaceholder)
		}
	}
	if statement["Effect"] != "Allow" || isEmpty(statement["Action"]) && isEmpty(statement["NotAction"]) || hasPlaceholder(statement) {
		return nil
	}
	return statement
}

func hasPlaceholder(value any) bool {
	switch value := value.(type) {
	case attributes:
		return slices.ContainsFunc(slices.Collect(maps.Values(value)), hasPlaceholder)
	case []any:
		return slices.ContainsFunc(value, hasPlaceholder)
	case placeholder:
		return true
	}
	return false
}

// listCanonicalStatements returns texts that do not depend on the formatting of policy.
func listCanonicalStatements(policy string) (texts []string) {
	for _, statement := range parseStatements(policy) {
		if text, err := json.Marshal(statement, json.Deterministic(true)); err == nil {
			texts = append(texts, string(text))
		}
	}
	return texts
}

// collectSensitiveStatements records the result of each document that merges a sensitive policy, also through other documents.
func (p *Plan) collectSensitiveStatements() {
	p.sensitiveStatements = map[string]bool{}
	documents := slices.DeleteFunc(p.document.PriorState.Values.RootModule.listResources(), func(resource stateResource) bool { return resource.Type != policyDocumentType })
	isSensitive := func(text string) bool { return p.sensitiveTexts[text] || p.hasSensitiveStatement(text) }
	for previousCount := -1; previousCount < len(p.sensitiveStatements); {
		previousCount = len(p.sensitiveStatements)
		for _, document := range documents {
			if result, _ := document.Values["json"].(string); slices.ContainsFunc(listDocumentInputs(document.Values), isSensitive) {
				for _, statement := range listCanonicalStatements(result) {
					p.sensitiveStatements[statement] = true
				}
			}
		}
	}
}

func (p *Plan) hasSensitiveStatement(text string) bool {
	return slices.ContainsFunc(listCanonicalStatements(text), func(statement string) bool { return p.sensitiveStatements[statement] })
}

// maskSensitivePolicies returns a copy of values with sensitiveValue for each policy that has one of sensitiveStatements.
func (p *Plan) maskSensitivePolicies(values attributes) attributes {
	if len(p.sensitiveStatements) == 0 {
		return values
	}
	masked := maps.Clone(values)
	for name, value := range values {
		masked[name] = p.maskNestedPolicies(value)
	}
	return masked
}

func (p *Plan) maskNestedPolicies(value any) any {
	switch value := value.(type) {
	case attributes:
		return p.maskSensitivePolicies(value)
	case []any:
		masked := make([]any, len(value))
		for index, element := range value {
			masked[index] = p.maskNestedPolicies(element)
		}
		return masked
	case string:
		if p.hasSensitiveStatement(value) {
			return sensitiveValue
		}
	}
	return value
}
