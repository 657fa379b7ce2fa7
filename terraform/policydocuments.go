package terraform

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/tidwall/gjson"
)

// The data source aws_iam_policy_document has an unknown result if one input is unknown, and drops the marks of its inputs.

const policyDocumentType = "aws_iam_policy_document"

var (
	documentResults = []string{"json", "minified_json"}
	documentInputs  = []string{"source_policy_documents", "override_policy_documents"}
	// statementLists maps the lists of a statement block to the members of an IAM statement.
	statementLists = map[string]string{"actions": "Action", "not_actions": "NotAction", "resources": "Resource", "not_resources": "NotResource"}
)

// listDocumentStatements returns the statements that the result of a document is certain to have, with placeholders.
// A statement replaces the earlier one with its Sid, in the order of sources, blocks and overrides.
func listDocumentStatements(values any) (statements []any) {
	removeOverridden := func(statement any) {
		_, isKnown := statement.(attributes)
		sid := findValue(statement, "Sid")
		statements = slices.DeleteFunc(statements, func(earlier any) bool {
			earlierSid := findValue(earlier, "Sid")
			return !isEmpty(earlierSid) && (!isKnown || hasPlaceholder(sid) || !isEmpty(sid) && hasPlaceholder(earlierSid) || reflect.DeepEqual(sid, earlierSid))
		})
	}
	// Two sources, or two blocks, cannot have the same Sid.
	for _, input := range append([]any{findValue(values, "source_policy_documents"), findValue(values, "statement")}, listElements(findValue(values, "override_policy_documents"))...) {
		added := listInputStatements(input)
		for _, statement := range added {
			removeOverridden(statement)
		}
		statements = append(statements, slices.DeleteFunc(added, func(statement any) bool { return statement == unknownValue })...)
	}
	return statements
}

// listInputStatements takes a policy, a statement block or a list of those. It returns unknownValue for each one that it cannot read.
func listInputStatements(input any) (statements []any) {
	switch input := input.(type) {
	case nil:
		return nil
	case []any:
		for _, element := range input {
			statements = append(statements, listInputStatements(element)...)
		}
		return statements
	case partialPolicy:
		return append([]any{unknownValue}, input...)
	case attributes:
		return []any{convertStatementBlock(input)}
	case string:
		if statements = parseStatements(input); statements != nil || isEmptyPolicy(input) {
			return statements
		}
	}
	return []any{unknownValue}
}

// isEmptyPolicy reports whether text is certain to have no statement. The provider ignores the case of member names.
func isEmptyPolicy(text string) bool {
	var policy struct{ Statement []any }
	return text == "" || json.Unmarshal([]byte(text), &policy, json.MatchCaseInsensitiveNames(true)) == nil && len(policy.Statement) == 0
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
	if !isEmpty(block["sid"]) {
		statement["Sid"] = block["sid"]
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

func (p *Plan) collectSensitiveStatements() {
	var documents []any
	for _, resource := range p.document.PriorState.Values.RootModule.listResources() {
		if resource.Type == policyDocumentType {
			documents = append(documents, resource.Values)
		}
	}
	p.sensitiveStatements = map[string]bool{}
	p.addSensitiveStatements(documents)
}

// readPreviousDocuments adds the sensitive values and statements of the documents from which the old policies derive. The plan's JSON lacks those.
func (p *Plan) readPreviousDocuments(state []byte) {
	var documents []any
	for _, resource := range gjson.GetBytes(state, `resources.#(type=="`+policyDocumentType+`")#`).Array() {
		for _, instance := range resource.Get("instances").Array() {
			documents = append(documents, instance.Get("attributes").Value())
			for _, path := range instance.Get("sensitive_attributes").Array() {
				marked := instance.Get("attributes")
				for _, step := range path.Get("#.value").Array() {
					if step.IsObject() { // An index, with its type.
						step = step.Get("value")
					}
					marked = marked.Get(step.String())
				}
				p.addSensitiveTexts(marked.Value(), true)
			}
		}
	}
	p.addSensitiveStatements(documents)
}

// addSensitiveStatements records the result of each document that merges a sensitive policy, also through other documents,
// without the statements of its other inputs.
func (p *Plan) addSensitiveStatements(documents []any) {
	for previousCount := -1; previousCount < len(p.sensitiveStatements); {
		previousCount = len(p.sensitiveStatements)
		for _, document := range documents {
			inputs := listDocumentInputs(document)
			if !slices.ContainsFunc(inputs, func(text string) bool { return p.sensitiveTexts[text] || p.hasSensitiveStatement(text) }) {
				continue
			}
			var otherStatements []string // If one is sensitive, the document that merged it records it.
			for _, input := range slices.DeleteFunc(inputs, func(text string) bool { return p.sensitiveTexts[text] }) {
				otherStatements = append(otherStatements, listCanonicalStatements(input)...)
			}
			result, _ := findValue(document, "json").(string)
			for _, statement := range listCanonicalStatements(result) {
				if !slices.Contains(otherStatements, statement) {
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
