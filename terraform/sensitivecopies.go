package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/tidwall/gjson"
)

// A provider drops the sensitivity mark when it copies a value, for example a name into an ARN.
// This file finds such copies by comparing values. It follows no reference.

const (
	// publicOutput is the root output that lists the marked values, and the origins of marked values, that are no
	// secrets.
	publicOutput = "declog_public"
	// sensitiveCallOrigin is the origin of the arguments of the function sensitive.
	sensitiveCallOrigin = "sensitive()"
	// Short values occur by chance. One below minSensitiveBytes matches only a whole text that is no number, and one
	// below minSubstringBytes only whole words.
	minSensitiveBytes, minSubstringBytes = 4, 8
)

// sensitiveValue is a scalar that the plan marks somewhere.
type sensitiveValue struct {
	// text is in lower case. origin is an address without instance keys, such as var.a, output.a or aws_sqs_queue.a.name.
	text, origin string
}

// isCopiedIn is isContainedIn for the text of any resource.
func (v sensitiveValue) isCopiedIn(text string) bool {
	if len(v.text) < minSensitiveBytes {
		return text == v.text && !isNumeral(text)
	}
	return v.isContainedIn(text)
}

// isContainedIn takes a text in lower case.
func (v sensitiveValue) isContainedIn(text string) bool { return v.findIn(text, 0) >= 0 }

// findIn returns the first offset from start on at which text, which is in lower case, has the value, or -1.
func (v sensitiveValue) findIn(text string, start int) int {
	isWordByte := func(index int) bool {
		return index >= 0 && index < len(text) && ('a' <= text[index] && text[index] <= 'z' || '0' <= text[index] && text[index] <= '9')
	}
	for ; ; start++ {
		offset := strings.Index(text[start:], v.text)
		if offset < 0 {
			return -1
		}
		if start += offset; len(v.text) >= minSubstringBytes || !isWordByte(start-1) && !isWordByte(start+len(v.text)) {
			return start
		}
	}
}

// listMarkedTexts returns the strings and numbers in value that have a mark, in lower case. If marks is true, it returns all.
func listMarkedTexts(value, marks any) (texts []string) {
	if !hasMark(marks) {
		return nil
	}
	switch value := value.(type) {
	case attributes:
		for name, member := range value {
			texts = append(texts, listMarkedTexts(member, selectMarks(marks, name))...)
		}
	case []any:
		for index, element := range value {
			texts = append(texts, listMarkedTexts(element, selectMarks(marks, strconv.Itoa(index)))...)
		}
	case string, float64:
		text, _ := formatScalar(value)
		texts = []string{strings.ToLower(strings.TrimSpace(text))}
	}
	return texts
}

// sensitiveValueSet collects the result of listSensitiveValues.
type sensitiveValueSet map[sensitiveValue]bool

func (s sensitiveValueSet) addValue(origin string, value, marks any) {
	for _, text := range listMarkedTexts(value, marks) {
		s[sensitiveValue{text, instanceKey().ReplaceAllString(origin, "")}] = true
	}
}

// addInput is addValue for a variable or a data source. It also adds the members of a JSON text or of a comma-separated list.
func (s sensitiveValueSet) addInput(origin string, value, marks any) {
	for _, text := range listMarkedTexts(value, marks) {
		s.addValue(origin, text, true)
		if !gjson.Valid(text) {
			for element := range strings.SplitSeq(text, ",") {
				s.addValue(origin, element, true)
			}
		} else if !gjson.Get(text, "statement").Exists() { // All policies share members such as "Allow".
			s.addValue(origin, gjson.Parse(text).Value(), true)
		}
	}
}

func (s sensitiveValueSet) addResource(r resourceIdentity, values attributes, marks any) {
	addAttribute := s.addInput
	if r.isManaged() {
		addAttribute = s.addValue
	}
	for name, value := range values {
		// The provider marks the value of every parameter, also of one that AWS stores in clear text.
		if r.Type != "aws_ssm_parameter" || name != "value" || values["type"] != "String" && values["type"] != "StringList" {
			addAttribute(joinAddress(r.Address, name), value, selectMarks(marks, name))
		}
	}
	if r.Type == "aws_arn" { // This data source splits its argument.
		s.addValue(joinAddress(r.Address, "arn"), values["resource"], selectMarks(marks, "arn"))
	}
}

// omitConditionNames returns a copy of value, a part of the policy document at address, without the operators and keys
// of conditions that the configuration spells out. One sensitive operand marks the whole set of conditions, and so also
// a constant such as sts:ExternalId.
func (p *Plan) omitConditionNames(address string, value any) any {
	switch value := value.(type) {
	case []any:
		return convertElements(value, func(element any) any { return p.omitConditionNames(address, element) })
	case attributes:
		result := attributes{}
		for name, member := range value {
			if text, _ := member.(string); name != "test" && name != "variable" || !p.hasLiteral(address, text) {
				result[name] = p.omitConditionNames(address, member)
			}
		}
		return result
	}
	return value
}

// hasLiteral reports whether text is a string in the sources, or a constant of the block at address.
func (p *Plan) hasLiteral(address, text string) bool {
	if configured := p.findConfiguration(address); configured != nil {
		if encoded, _ := json.Marshal(configured.Expressions); strings.Contains(string(encoded), strconv.Quote(text)) {
			return true
		}
	}
	return slices.ContainsFunc(p.sources, func(source string) bool {
		return strings.Contains(source, strconv.Quote(text))
	})
}

// addModule adds the sensitive variables of the module at address and of its descendants, and the sensitive outputs of
// its descendants, of which a plan has only the constant ones. getInput returns nil for a value that the plan lacks.
func (s sensitiveValueSet) addModule(address string, module moduleConfiguration, getInput func(name string) any) {
	for name, variable := range module.Variables {
		s.addInput(joinAddress(address, "var."+name), []any{getInput(name), variable.Default}, variable.Sensitive)
	}
	for name, call := range module.ModuleCalls {
		for outputName, output := range call.Module.Outputs {
			s.addValue(joinAddress(address, "module."+name+".output."+outputName),
				findValue(output, "expression.constant_value"), findValue(output, "sensitive"))
		}
		s.addModule(joinAddress(address, "module."+name), call.Module, func(name string) any { return findValue(call.Expressions[name], "constant_value") })
	}
}

// addOutput skips each whole resource in value, which has marks of its own. An output must be sensitive if any attribute in it is.
func (s sensitiveValueSet) addOutput(origin string, value, marks any, resources []resourceChange) {
	switch value := value.(type) {
	case attributes:
		if hasMark(marks) && !slices.ContainsFunc(resources, func(r resourceChange) bool {
			return reflect.DeepEqual(r.Change.Before, value) || reflect.DeepEqual(r.Change.After, value)
		}) {
			for name, member := range value {
				s.addOutput(origin, member, selectMarks(marks, name), resources)
			}
		}
	case []any:
		for index, element := range value {
			s.addOutput(origin, element, selectMarks(marks, strconv.Itoa(index)), resources)
		}
	default:
		s.addValue(origin, value, marks)
	}
}

// listSensitiveValues returns the marked values of the variables, outputs, state and changes, except those that publicOutput lists.
func (p *Plan) listSensitiveValues() []sensitiveValue {
	d, set := &p.document, sensitiveValueSet{}
	set.addModule("", d.Configuration.RootModule, func(name string) any { return d.Variables[name].Value })
	set.addInput(sensitiveCallOrigin, p.declarations.sensitiveConstants, true)
	for name, output := range d.OutputChanges {
		set.addOutput("output."+name, []any{output.Before, output.After}, []any{output.BeforeSensitive, output.AfterSensitive}, p.plannedChanges)
	}
	for _, r := range p.listResourceValues() {
		if r.Type == "aws_iam_policy_document" && hasMark(r.SensitiveValues) {
			r.Values, _ = p.omitConditionNames(r.Address, r.Values).(attributes)
		}
		set.addResource(r.resourceIdentity, r.Values, r.SensitiveValues)
	}
	return set.listValues(p.listPublicTexts())
}

// listValues returns the values, sorted by their origin, of which publicTexts has neither the text nor the origin.
func (s sensitiveValueSet) listValues(publicTexts []string) []sensitiveValue {
	values := slices.SortedFunc(maps.Keys(s), func(a, b sensitiveValue) int { return cmp.Compare(a.origin, b.origin) })
	return slices.DeleteFunc(values, func(v sensitiveValue) bool {
		return v.text == "" || slices.Contains(publicTexts, v.text) || slices.Contains(publicTexts, strings.ToLower(v.origin))
	})
}

// listResourceValues returns the resources of the state, and both sides of each change.
func (p *Plan) listResourceValues() []stateResource {
	resources := slices.Concat(p.document.PriorState.Values.RootModule.listResources(), p.postponedReads)
	for _, r := range slices.Concat(p.document.ResourceChanges, p.document.ResourceDrift) {
		resources = append(resources, stateResource{r.resourceIdentity, r.getOldValues(), r.Change.BeforeSensitive},
			stateResource{r.resourceIdentity, r.getNewValues(), r.Change.AfterSensitive})
	}
	return resources
}

// listPublicTexts returns the elements of publicOutput, in lower case.
func (p *Plan) listPublicTexts() []string {
	public := p.document.OutputChanges[publicOutput]
	if slices.Contains(public.Actions, "delete") { // A plan with -destroy also deletes an output that the configuration has.
		public.After = findValue(p.document.Configuration.RootModule.Outputs[publicOutput], "expression.constant_value")
	}
	return listMarkedTexts(public.After, true)
}

// isPolicyMember reports whether name belongs to the grammar of IAM policies.
func isPolicyMember(name string) bool {
	return listedPolicyMembers[name] || name == "Condition" || name == "Id" || name == "Sid"
}

// listPolicyKeys returns the member names in a projection that are free text, such as the keys of a policy's
// conditions.
func listPolicyKeys(value any, isInPolicy bool) (keys []any) {
	switch value := value.(type) {
	case attributes:
		isInPolicy = isInPolicy || value["Statement"] != nil
		for name, member := range value {
			keys = append(keys, listPolicyKeys(member, isInPolicy)...)
			if isInPolicy && !isPolicyMember(name) {
				keys = append(keys, name)
			}
		}
	case []any:
		for _, element := range value {
			keys = append(keys, listPolicyKeys(element, isInPolicy)...)
		}
	}
	return keys
}

// listCopyOrigins returns the origins of the sensitive values that a string or number in value contains.
func (m *resourceMapper) listCopyOrigins(value any) (origins []string) {
	texts := listMarkedTexts([]any{value, listPolicyKeys(value, false)}, len(m.plan.sensitiveValues) > 0)
	texts = slices.DeleteFunc(texts, hiddenText().MatchString)
	for _, sensitive := range m.plan.sensitiveValues {
		isCopied := slices.ContainsFunc(texts, sensitive.isCopiedIn)
		if isCopied && !m.plan.hasListedConstant(m.resource.Address, sensitive) && !m.isDisclosed(sensitive) {
			origins = append(origins, sensitive.origin)
		}
	}
	return slices.Compact(origins)
}

// checkCopies returns ErrSensitiveValue if listCopyOrigins finds a copy. subject names value in the error.
func (m *resourceMapper) checkCopies(subject string, value any) error {
	origins := m.listCopyOrigins(value)
	if len(origins) == 0 {
		return nil
	}
	return fmt.Errorf("%s contains a value of %s, which is %w; if it is no secret, write it in a line of the disclosure "+
		"file for this resource, or list its origins in the root output %s",
		subject, strings.Join(origins, " and "), ErrSensitiveValue, publicOutput)
}

// isDisclosed reports whether the disclosure file spells out the value for the resource. No command prints such a line,
// so its author has decided that the value is public. A wildcard never has that effect.
func (m *resourceMapper) isDisclosed(sensitive sensitiveValue) bool {
	return !slices.ContainsFunc(m.resource.listAddresses(), func(address string) bool {
		return !m.plan.Disclosure.SelectAddress(address).ContainsText(func(text string) bool {
			return sensitive.isCopiedIn(strings.ToLower(text))
		})
	})
}

// hasListedConstant reports whether the resource's block spells out the value in a listed attribute, which is then no copy.
func (p *Plan) hasListedConstant(address string, sensitive sensitiveValue) bool {
	return containsListedConstant(cmp.Or(p.findConfiguration(address), &resourceConfiguration{}).Expressions, sensitive)
}

// containsListedConstant takes the expressions of a resource or of a nested block.
func containsListedConstant(expressions attributes, sensitive sensitiveValue) bool {
	for name, expression := range expressions {
		blocks, _ := expression.([]any)
		if listedAttributes[name] && (slices.ContainsFunc(listMarkedTexts(findValue(expression, "constant_value"), isConstantExpression(expression)), sensitive.isContainedIn) ||
			slices.ContainsFunc(blocks, func(block any) bool {
				members, _ := block.(attributes)
				return containsListedConstant(members, sensitive)
			})) {
			return true
		}
	}
	return false
}

func (m *resourceMapper) checkInstanceKeys() error {
	return m.checkCopies("an instance key", listInstanceKeys(fmt.Sprint(m.resource.listAddresses())))
}

// listInstanceKeys returns each instance key in text, with and without the escapes that an address has.
func listInstanceKeys(text string) (keys []any) {
	for _, key := range instanceKey().FindAllString(text, -1) {
		keys = append(keys, key, gjson.Parse(strings.Trim(key, "[]")).Value())
	}
	return keys
}

// hideCopies replaces each attribute of the projections that contains a sensitive value with its digest.
// It returns an error if the change writes such an attribute, or if its target or an instance key has such a value.
func (m *resourceMapper) hideCopies(before, after attributes) error {
	changed, target := m.resource.listChangedAttributes(), m.description.Target
	err := m.checkInstanceKeys()
	for _, name := range slices.Sorted(maps.Keys(after)) {
		if copyErr := m.checkCopies("attribute "+name, after[name]); copyErr != nil {
			if after[name] = (projection{resourceMapper: m}).digestValue(name, m.after[name]); !m.isUpdate || slices.Contains(changed, name) {
				err = cmp.Or(err, copyErr)
			}
		}
	}
	for name, value := range before {
		if m.checkCopies(name, value) != nil {
			before[name] = projection{resourceMapper: m}.digestValue(name, m.before[name])
		}
	}
	return cmp.Or(err, m.checkCopies("its account or region", []any{strings.Join(target.Accounts, " "), target.Region}))
}

// checkContentCopies is checkCopies for what a change of a shipped domain takes from the resource's values.
func (m *resourceMapper) checkContentCopies(action, resource string, content attributes) error {
	var values []any
	if resource != m.formatPlanResource() {
		values = append(values, resource)
	}
	for _, name := range []string{"actions", "cidr", "from_port", "principal", "resources", "to_port"} {
		if content[name] != nil {
			values = append(values, fmt.Sprint(content[name]))
		}
	}
	return m.checkCopies("its change "+action, values)
}
