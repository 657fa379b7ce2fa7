package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A provider drops the sensitivity mark when it copies a value, for example a name into an ARN.
// This file finds such copies by comparing values. It follows no reference.

const (
	// publicOutput is the root output that lists the values, and the origins of values, that may enter the log.
	publicOutput = "declog_public"
	// sensitiveCallOrigin is the origin of the arguments of the function sensitive.
	sensitiveCallOrigin = "sensitive()"
	// A value below minSensitiveBytes is compared only within its resource, and one below minSubstringBytes matches only whole words: both occur by chance.
	minSensitiveBytes, minSubstringBytes = 4, 8
)

// sensitiveValue is a scalar that the plan marks somewhere.
type sensitiveValue struct {
	// text is in lower case. origin is an address without instance keys, such as var.a, output.a or aws_sqs_queue.a.name.
	text, origin string
}

// isCopiedIn is isContainedIn for the text of any resource.
func (v sensitiveValue) isCopiedIn(text string) bool {
	return len(v.text) >= minSensitiveBytes && v.isContainedIn(text)
}

// isContainedIn takes a text in lower case.
func (v sensitiveValue) isContainedIn(text string) bool {
	isWordByte := func(index int) bool {
		return index >= 0 && index < len(text) && ('a' <= text[index] && text[index] <= 'z' || '0' <= text[index] && text[index] <= '9')
	}
	for start := 0; ; start++ {
		offset := strings.Index(text[start:], v.text)
		if offset < 0 {
			return false
		}
		if start += offset; len(v.text) >= minSubstringBytes || !isWordByte(start-1) && !isWordByte(start+len(v.text)) {
			return true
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

// addModule adds the sensitive variables of the module at address and of its descendants. getInput returns nil for a value that the plan lacks.
func (s sensitiveValueSet) addModule(address string, module moduleConfiguration, getInput func(name string) any) {
	for name, variable := range module.Variables {
		s.addInput(joinAddress(address, "var."+name), []any{getInput(name), variable.Default}, variable.Sensitive)
	}
	for name, call := range module.ModuleCalls {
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
		set.addResource(r.resourceIdentity, r.Values, r.SensitiveValues)
	}
	publicTexts := p.listPublicTexts()
	maps.DeleteFunc(set, func(v sensitiveValue, _ bool) bool {
		return v.text == "" || slices.Contains(publicTexts, v.text) || slices.Contains(publicTexts, strings.ToLower(v.origin))
	})
	return slices.SortedFunc(maps.Keys(set), func(a, b sensitiveValue) int { return cmp.Compare(a.origin, b.origin) })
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

// listConditionKeys returns the member names in a projection that contain free text, as aws:PrincipalTag/NAME does.
func listConditionKeys(value any) (keys []any) {
	switch value := value.(type) {
	case attributes:
		for name, member := range value {
			if keys = append(keys, listConditionKeys(member)...); strings.ContainsAny(name, "/.") {
				keys = append(keys, name)
			}
		}
	case []any:
		for _, element := range value {
			keys = append(keys, listConditionKeys(element)...)
		}
	}
	return keys
}

// checkCopies returns ErrSensitiveValue if a string or number in value contains a sensitive value. subject names value in the error.
func (m *resourceMapper) checkCopies(subject string, value any) error {
	var origins []string
	texts := slices.DeleteFunc(listMarkedTexts([]any{value, listConditionKeys(value)}, len(m.plan.sensitiveValues) > 0), hiddenText().MatchString)
	for _, sensitive := range m.plan.sensitiveValues {
		if slices.ContainsFunc(texts, sensitive.isCopiedIn) && !m.plan.hasListedConstant(m.resource.Address, sensitive) {
			origins = append(origins, sensitive.origin)
		}
	}
	if len(origins) == 0 {
		return nil
	}
	return fmt.Errorf("%s contains a value of %s, which is %w; if it is no secret, list the value or its origins in the root output %s",
		subject, strings.Join(slices.Compact(origins), " and "), ErrSensitiveValue, publicOutput)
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
	keys := instanceKey().FindAllString(fmt.Sprint(m.resource.listAddresses(), m.gaps), -1)
	return cmp.Or(m.checkCopies("an instance key", strings.Join(keys, " ")), m.checkOldInstanceKeys())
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
