package terraform

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// No plan shows where a value came from: a secret and a constant can give the same plan. The author of the
// configuration knows, and therefore lists what may be logged.
//
// Invariant: each change and each exempt resource passes checkDisclosure before a Workspace or ListChanges returns it.

// checkDisclosure returns a *disclosure.MissingLinesError unless Plan.Disclosure permits all that mappers would log,
// and ErrSensitiveValue if only a pattern permits a copy of a sensitive value.
func checkDisclosure(mappers ...*resourceMapper) error {
	var missing []disclosure.Line
	for _, m := range mappers {
		items := m.listLoggedItems()
		if m.state == stateDeferred {
			items = m.knownItems
		}
		for _, address := range m.resource.listAddresses() { // A write can belong to each of its candidates.
			section := m.plan.Disclosure.SelectAddress(address)
			var lines []disclosure.Line
			for _, item := range items {
				if !section.PermitsItem(item) {
					lines = append(lines, m.describeMissingItem(address, item))
				} else if err := m.checkItemCopies(item); err != nil {
					return m.resource.wrapError(err)
				}
			}
			if m.state == stateDeferred {
				lines = append(lines, m.suggestPatterns(section, len(lines) > 0 || !section.HasAttribute("action"))...)
			}
			if len(lines) > 0 {
				warning := m.plan.findCopyWarning(listMarkedTexts(listInstanceKeys(address), true))
				for index := range lines {
					lines[index].AddressWarning = warning
				}
			}
			missing = append(missing, withholdCredentials(address, lines)...)
		}
	}
	if len(missing) > 0 {
		return &disclosure.MissingLinesError{Lines: missing}
	}
	return nil
}

// schemaAttributes are those whose values are the texts of declog or of a provider's schema, except for the instance
// keys and the member names of policies in them.
var schemaAttributes = newNameSet(`action attributes gaps operations target.provider exempt ` +
	digestAttribute + " " + unknownAttribute + " " + unsetAttribute)

// checkItemCopies is checkCopies for the final text of an item. The mapping can compose a sensitive value from parts
// that are no copies, such as an ARN from an account and a name.
func (m *resourceMapper) checkItemCopies(item disclosure.Item) error {
	if schemaAttributes[item.Attribute] || len(m.plan.sensitiveValues) == 0 {
		return nil
	}
	return m.checkCopies("its member "+item.Attribute, item.Value)
}

// listFreeTexts returns the parts of item that a secret can determine, in lower case.
func listFreeTexts(item disclosure.Item) []string {
	texts, path := []any{item.Value}, item.Attribute
	if schemaAttributes[item.Attribute] {
		texts, path = listInstanceKeys(item.Value), item.Value
	}
	if names := strings.Split(path, "."); isValueAttribute(path) {
		if index := slices.IndexFunc(names, func(name string) bool { return policyAttributes[name] }); index >= 0 {
			texts = append(texts, strings.Join(slices.DeleteFunc(names[index+1:], isPolicyMember), "."))
		}
	}
	return listMarkedTexts(texts, true)
}

// findCopyWarning returns why one of texts, which are in lower case, may reveal a secret, or "".
func (p *planMapper) findCopyWarning(texts []string) string {
	for _, value := range p.sensitiveValues {
		if slices.ContainsFunc(texts, func(text string) bool {
			return strings.Contains(text, value.text) &&
				(len(value.text) >= minSensitiveBytes || value.isContainedIn(text))
		}) {
			return "it can contain a value of " + value.origin
		}
	}
	for _, value := range p.getPossibleSecrets() {
		if slices.ContainsFunc(texts, value.isCopiedIn) {
			return "it contains " + value.origin + ", which can be a secret"
		}
	}
	return ""
}

// deferChanges replaces the provisional changes by the items that the changes with the final values will have too,
// so that a missing line stops an Application before its first write.
func (m *resourceMapper) deferChanges() {
	m.knownItems = slices.DeleteFunc(m.listLoggedItems(), func(item disclosure.Item) bool {
		return !isValueAttribute(item.Attribute) && item.Attribute != "operations"
	})
	m.state, m.changes = stateDeferred, nil
}

// suggestPatterns returns a pattern for each listed attribute of a deferred resource that is unknown and has no line.
// With such a pattern, or with isIncomplete, it also returns one for each member that the final values determine.
func (m *resourceMapper) suggestPatterns(section disclosure.Section, isIncomplete bool) (lines []disclosure.Line) {
	addPattern := func(attribute, pattern string) {
		if !section.HasAttribute(attribute) {
			lines = append(lines, disclosure.Line{
				Address: m.resource.Address, Item: disclosure.Item{Attribute: pattern, Value: "*"}, IsPattern: true,
				Warning: "unknown until the plan is applied; narrow it if a secret can reach it",
			})
		}
	}
	for _, path := range m.unknownPaths {
		names := strings.Split(path, ".")
		if !slices.ContainsFunc(names, func(name string) bool { return !m.resource.isListed(nil, name) }) {
			addPattern("new."+path, "new."+path)
			addPattern("new."+path, "new."+path+".*")
		} else if m.resource.isListed(nil, names[len(names)-1]) || len(names) == 1 { // An unknown value has no type.
			lines = append(lines, suggestBooleans(section, m.resource.Address, "new."+path)...)
		}
	}
	if len(lines) == 0 && !isIncomplete {
		return nil
	}
	members := "action actions affects attributes gaps resource restrictions digest unknown unset"
	if _, isFirewall := firewallTypes[m.resource.Type]; isFirewall {
		members += " cidr direction from_port protocol reason to_port"
	} else if m.mapping.readEffects != nil {
		members += " principal reason resources"
	}
	for member := range strings.FieldsSeq(members) {
		addPattern(member, member)
	}
	addPattern("target", "target.*")
	return lines
}

// suggestBooleans covers an unlisted attribute, which is logged in clear text only if it is a boolean.
func suggestBooleans(section disclosure.Section, address, attribute string) (lines []disclosure.Line) {
	if section.HasAttribute(attribute) {
		return nil
	}
	for _, value := range []string{"false", "true"} {
		lines = append(lines, disclosure.Line{Address: address,
			Item: disclosure.Item{Attribute: attribute, Value: value}})
	}
	return lines
}

// describeMissingItem withholds an item with a copy of a sensitive value, and warns of one that may have a copy.
func (m *resourceMapper) describeMissingItem(address string, item disclosure.Item) disclosure.Line {
	line := disclosure.Line{Address: address, Item: item}
	if origins := m.listCopyOrigins(item.Value); len(origins) > 0 {
		line.Value, line.IsWithheld, line.Warning = "", true, "it contains a value of "+strings.Join(origins, " and ")
		return line
	}
	line.Warning = m.plan.findCopyWarning(listFreeTexts(item))
	isIdentifier := item.Attribute == "affects" || strings.HasSuffix(item.Attribute, ".id")
	hasMarks := hasMark(m.resource.Change.BeforeSensitive) || hasMark(m.resource.Change.AfterSensitive)
	if isIdentifier && hasMarks && !IsAWSProvider(m.resource.ProviderName) {
		line.Warning = cmp.Or(line.Warning, "the provider can have computed it from a sensitive argument")
	}
	return line
}

// listPossibleSecrets returns the keys of each sensitive root variable, which are often plain names of members, and the
// outputs of each terraform_remote_state, which drops their marks.
func (p *planMapper) listPossibleSecrets() []sensitiveValue {
	set := sensitiveValueSet{}
	for name, variable := range p.document.Configuration.RootModule.Variables {
		members, _ := p.document.Variables[name].Value.(attributes)
		for key := range members {
			set.addValue("a key of var."+name, key, variable.Sensitive)
		}
	}
	for _, r := range p.getResourceValues() {
		if outputs, _ := r.Values["outputs"].(attributes); r.Type == "terraform_remote_state" {
			for name, value := range outputs {
				set.addInput(r.Address+".outputs."+name, value, true)
			}
		}
	}
	return set.listValues(p.listPublicTexts())
}

// withholdCredentials takes the lines of one address, and withholds what the secret scan would refuse.
func withholdCredentials(address string, lines []disclosure.Line) []disclosure.Line {
	if len(lines) > 0 && secrets.ScanContent([]byte(address)) != nil {
		return []disclosure.Line{{
			Address: instanceKey().ReplaceAllString(address, "[...]"), Item: disclosure.Item{Attribute: "address"},
			IsWithheld: true, Warning: "an instance key holds a credential",
		}}
	}
	for index, line := range lines {
		if secrets.ScanContent([]byte(line.Value)) != nil {
			lines[index].Value, lines[index].IsWithheld, lines[index].Warning = "", true, "it holds a credential"
		}
	}
	return lines
}
