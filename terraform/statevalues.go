package terraform

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// A state does not say where a value came from, and a provider repeats the values of other resources in it without their marks.
//
// Invariant: a value from the state is a digest, unless it is a boolean, identifies the object, or belongs to a rule that the change removes.

// identifyingAttributes, together with the name sources, say which object an old value belongs to.
var identifyingAttributes = newNameSet(`arn id identifier location name policy_arn project region resource_group_name`)

// isIdentifying reports whether the top-level attribute name is needed to tell what a change writes.
func (r resourceIdentity) isIdentifying(name string) bool {
	mapping, isFirewall := firewallTypes[r.Type]
	isRulePart := isFirewall && (slices.Contains(mapping.mapped, name) || slices.Contains(directions, name))
	return identifyingAttributes[name] || r.isNameSource(name) || isRulePart
}

// isFromConfiguration reports whether the change takes the new value of the top-level attribute name from the resource's block.
// A creation has no state, so the provider can take its values only from there.
func (m *resourceMapper) isFromConfiguration(name string) bool {
	if !m.isUpdate {
		return true
	}
	isConfigured := m.plan.isConfigured(m.resource.Address, name) || m.plan.mayConfigure(m.resource, name) && !isKnownText(m.after[name])
	return isConfigured && slices.Contains(m.resource.listChangedAttributes(), name)
}

// hideStateValues replaces the members of projected, the projection of values, that come from the state.
func (p projection) hideStateValues(projected, values attributes) {
	for name := range projected {
		_, isBoolean := values[name].(bool)
		isKeptRule := !p.isOld && slices.Contains(directions, name) // A group repeats the rules of other resources.
		isKeptSecret := !p.isOld && p.hasSensitiveOldValue && !p.isSetByBlock(name)
		if !isBoolean && (!p.resource.isIdentifying(name) || isKeptRule || isKeptSecret) && (p.isOld || !p.isFromConfiguration(name)) {
			projected[name] = p.digestValue(name, values[name])
		}
	}
}

// findOldValueOrigin returns an unmarked copy from which an old identifier or rule can have come, or "".
// The references show only where the present values come from, so any copy in the plan counts.
func (m *resourceMapper) findOldValueOrigin() string {
	r := m.resource
	if m.before == nil || !r.hasEffect() || r.isStateOnly() {
		return ""
	}
	origin := m.findAnyCopy()
	isReplaced := func(name string) bool {
		if (name == "id" || name == "arn") && !m.isUpdate && m.after[name] == unknownValue && IsAWSProvider(r.ProviderName) {
			return m.containsChangedValue(name)
		}
		return r.isIdentifying(name) && r.isListed(m.before, name) && !isEmpty(m.before[name]) &&
			(hasUnknown(m.after[name]) || !isSubset(m.before[name], m.after[name])) &&
			(!m.isUpdate || m.after[name] != unknownValue || m.plan.mayConfigure(r, name))
	}
	if origin == "" || !m.hasUnexplainedIdentifier() && !slices.ContainsFunc(slices.Collect(maps.Keys(m.before)), isReplaced) {
		return ""
	}
	return origin
}

// containsChangedValue reports whether the old value of identifier, which is id or arn, contains the old value of another attribute that changes.
// An AWS identifier is random or has its arguments in clear text, so it otherwise reveals no more than in an update.
func (m *resourceMapper) containsChangedValue(identifier string) bool {
	text, _ := m.before[identifier].(string)
	return slices.ContainsFunc(m.resource.listChangedAttributes(), func(name string) bool {
		return name != "id" && name != "arn" && !locationAttributes[name] && slices.ContainsFunc(listMarkedTexts(m.before[name], true), func(old string) bool {
			return old != "" && sensitiveValue{text: old}.isContainedIn(strings.ToLower(text))
		})
	})
}

// hasUnexplainedIdentifier reports whether the change keeps an identifier or a part of a rule that its block does not provably give it.
// Such a value can come from an import, or from any earlier configuration.
func (m *resourceMapper) hasUnexplainedIdentifier() bool {
	r := m.resource
	var identifiers []string
	for name, value := range m.before {
		_, isBoolean := value.(bool)
		switch {
		case !r.isIdentifying(name) || !r.isListed(m.before, name) || isEmpty(value) || isBoolean || locationAttributes[name] && !m.plan.mayIgnoreChange(r.Address, name):
		case m.isExplained(name):
		case name == "id" || name == "arn":
			identifiers = append(identifiers, fmt.Sprint(value))
		default:
			return true
		}
	}
	return r.Change.Importing != nil || slices.ContainsFunc(identifiers, m.hasUnexplainedSegment)
}

func (m *resourceMapper) isExplained(name string) bool {
	return m.isSetByBlock(name) || m.hasGeneratedName(name)
}

// identifierPrefix matches the location in an ARN or in the URL of a queue. It captures the segment of an ARN that can be the kind of its object.
var identifierPrefix = compileLazily(`^(?:arn(?::[^:]*){4}:(?:([A-Za-z-]+)[/:])?|https://[a-z0-9.-]+/\d{12}/)`)

// hasUnexplainedSegment reports whether an ID or ARN has more than its location, its kind and the values of explained attributes.
func (m *resourceMapper) hasUnexplainedSegment(identifier string) bool {
	splitSegments := func(text string) []string {
		return strings.FieldsFunc(text, func(r rune) bool { return r == '/' || r == ':' })
	}
	var explained, unexplained []string
	for name, value := range m.before {
		if text, _ := value.(string); text != "" && m.isExplained(name) {
			explained = append(explained, splitSegments(text)...)
		} else if name != "id" && name != "arn" {
			unexplained = append(unexplained, text)
		}
	}
	if groups := identifierPrefix().FindStringSubmatch(identifier); groups != nil {
		if identifier = identifier[len(groups[0]):]; slices.Contains(unexplained, groups[1]) {
			identifier = groups[1] + "/" + identifier
		}
	}
	return slices.ContainsFunc(splitSegments(identifier), func(segment string) bool { return !slices.Contains(explained, segment) })
}

// isSetByBlock reports whether the old value of the attribute name is the one that the resource's block sets now.
func (m *resourceMapper) isSetByBlock(name string) bool {
	address := m.resource.Address
	if configured := m.plan.findConfiguration(address); configured != nil && isConstantExpression(configured.Expressions[name]) {
		return matchesValue(findValue(configured.Expressions[name], "constant_value"), m.before[name], acceptAny)
	}
	// Only an update can keep a value that the block leaves empty.
	isSet := !m.isUpdate && m.plan.isConfigured(address, name) || m.plan.isNonEmptyArgument(m.resource, name)
	return isSet && !m.plan.mayIgnoreChange(address, name) && reflect.DeepEqual(m.before[name], m.after[name])
}

// generatedSuffix matches what the AWS provider appends to the prefix of a name.
var generatedSuffix = compileLazily(`^[0-9]{18}[0-9a-f]{8}$`)

// hasGeneratedName reports whether the AWS provider has built the attribute name from its default prefix or from that of the resource's block.
func (m *resourceMapper) hasGeneratedName(name string) bool {
	text, _ := m.before[name].(string)
	prefix, _ := m.before[name+"_prefix"].(string)
	suffix, hasPrefix := strings.CutPrefix(text, prefix)
	return IsAWSProvider(m.resource.ProviderName) && hasPrefix && generatedSuffix().MatchString(suffix) && (prefix == "terraform-" || m.isSetByBlock(name+"_prefix"))
}

// checkIgnoredChanges returns ErrSensitiveValue if a rule or grant would log, as a new value, one that ignore_changes or the provider keeps from an earlier configuration.
func (m *resourceMapper) checkIgnoredChanges() error {
	if m.before == nil || m.after == nil || m.mapping.readEffects == nil || !m.plan.hasDeclarations() { // checkDerivedValues covers the JSON alone.
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(m.after)) {
		isKeptPrincipal := name == "name" && m.resource.Type == "aws_iam_role" && m.isUpdate && m.writesPolicies() && !m.isExplained(name)
		if isKeptPrincipal || m.resource.isListed(m.after, name) && !isEmpty(m.after[name]) && m.plan.mayIgnoreChange(m.resource.Address, name) {
			return m.checkOldValue("attribute "+name, m.findAnyCopy())
		}
	}
	return nil
}

// findAnyCopy returns one of the plan's unmarked copies or the result of findAbsentSource. It returns "" if publicOutput lists the resource.
func (m *resourceMapper) findAnyCopy() string {
	if m.plan.isPublicOrigin(instanceKey().ReplaceAllString(m.resource.Address, "")) {
		return ""
	}
	if copies := m.plan.getUnmarkedCopies(); len(copies) > 0 {
		return slices.Max(slices.Collect(maps.Keys(copies)))
	}
	return m.findAbsentSource()
}

// checkOldInstanceKeys returns ErrSensitiveValue if a string in the address of a deleted resource can have come from an unmarked copy.
func (m *resourceMapper) checkOldInstanceKeys() error {
	if m.before == nil || m.after != nil || !strings.Contains(m.resource.Address, `["`) {
		return nil
	}
	return m.checkOldValue("instance key", m.findAnyCopy())
}

// checkOldValue returns ErrSensitiveValue unless origin is empty. subject names the value in the error.
func (m *resourceMapper) checkOldValue(subject, origin string) error {
	if origin == "" {
		return nil
	}
	return fmt.Errorf("its old %s can derive from %s, which can be %w; if it is no secret, list %q in the root output %s",
		subject, origin, ErrSensitiveValue, instanceKey().ReplaceAllString(m.resource.Address, ""), publicOutput)
}
