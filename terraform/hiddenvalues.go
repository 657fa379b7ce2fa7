package terraform

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Nobody can approve a value without seeing it, so these are errors of ListChanges and never escalations.
var (
	// ErrUnknownValue means that the configuration sets an attribute that is not inert to a value that the plan does not have.
	ErrUnknownValue = errors.New("unknown until the plan is applied")
	// ErrSensitiveValue means that the plan marks a listed attribute as sensitive.
	ErrSensitiveValue = errors.New("sensitive, but a decision must log it")
)

// checkHiddenValues returns an error if the resource's new values cannot be decided now.
func (m *resourceMapper) checkHiddenValues() error {
	const advice = "remove the mark at its origin, or use nonsensitive() and write the value in the disclosure file"
	requested := maps.Clone(m.after)
	if m.mapping.readEffects == nil { // Nobody can remove the mark of a value that the provider computes.
		maps.DeleteFunc(requested, func(name string, _ any) bool { return !m.plan.mayConfigure(m.resource, name) })
	}
	if path := m.findSensitiveNewPath(requested); path != "" {
		return fmt.Errorf("attribute %s is %w; %s", path, ErrSensitiveValue, advice)
	}
	hasPolicy := slices.ContainsFunc(slices.Collect(maps.Keys(policyAttributes)), func(name string) bool {
		return !isEmpty(m.after[name]) && (m.after[name] != unknownValue || slices.Contains(m.unknownPaths, name))
	})
	if hasPolicy && m.plan.sensitiveDocument != "" {
		return fmt.Errorf("its policy can include %s, which is %w; %s", m.plan.sensitiveDocument, ErrSensitiveValue, advice)
	}
	if len(m.unknownPaths) == 0 {
		return nil
	}
	if !m.plan.hasDeclarations() {
		return fmt.Errorf("attribute %s is %w; %s, or use 'declog apply'", m.unknownPaths[0], ErrUnknownValue, savedPlanAdvice)
	}
	return fmt.Errorf("attribute %s is %w; use 'declog apply', which decides on the final value", m.unknownPaths[0], ErrUnknownValue)
}

// findSensitiveNewPath is findSensitivePath for new values, without the members of a block that are constants, or booleans that it leaves to the provider.
// A sensitive password marks the whole set of blocks that has it.
func (m *resourceMapper) findSensitiveNewPath(values attributes) string {
	r, variable := *m.resource, attributes{}
	r.write = nil // For a write, mayConfigure is always false.
	for name, value := range values {
		elements, isList := value.([]any)
		if variable[name] = value; !isList || !m.plan.hasDeclarations() || m.before != nil && m.plan.mayIgnoreChange(r.Address, name) {
			continue
		}
		variable[name] = convertElements(elements, func(element any) any {
			block, isBlock := element.(attributes)
			if !isBlock {
				return element
			}
			block = maps.Clone(block)
			maps.DeleteFunc(block, func(member string, memberValue any) bool {
				_, isBoolean := memberValue.(bool)
				return !m.plan.mayConfigure(&r, name+"."+member) && (isBoolean || m.plan.isNestedConstant(r.Address, name, member, memberValue))
			})
			return block
		})
	}
	return r.findSensitivePath(variable, r.Change.AfterSensitive)
}

// isNestedConstant reports whether one of the blocks name of the resource at address sets member to the constant value.
func (p *Plan) isNestedConstant(address, name, member string, value any) bool {
	configured := p.findConfiguration(address)
	return configured != nil && slices.ContainsFunc(listElements(configured.Expressions[name]), func(block any) bool {
		expression := findValue(block, member)
		return isConstantExpression(expression) && matchesValue(findValue(expression, "constant_value"), value, acceptAny)
	})
}

// findSensitivePath returns the first listed attribute of block that is set and has a mark in marks, or "".
func (r resourceIdentity) findSensitivePath(block attributes, marks any) string {
	for _, name := range slices.Sorted(maps.Keys(block)) {
		if !r.isListed(block, name) || isUnset(block[name]) {
			continue
		}
		elements, isList := block[name].([]any)
		attributeMarks := selectMarks(marks, name)
		if !isList && hasMark(attributeMarks) {
			return name
		}
		for index, element := range elements {
			elementMarks := selectMarks(attributeMarks, strconv.Itoa(index))
			if nested, isBlock := element.(attributes); !isBlock && hasMark(elementMarks) {
				return name
			} else if path := r.findSensitivePath(nested, elementMarks); path != "" {
				return name + "." + path
			}
		}
	}
	return ""
}

// findSensitiveName returns an old attribute with a mark that the provider has copied into the resource's ID or ARN, or "".
func (r *resourceChange) findSensitiveName() string {
	before := r.getOldValues()
	for _, name := range slices.Sorted(maps.Keys(before)) {
		text, _ := before[name].(string)
		isMarked := selectMarks(r.Change.BeforeSensitive, name) == true || selectMarks(r.Change.AfterSensitive, name) == true
		if isMarked && text != "" && strings.Contains(fmt.Sprintln(before["id"], before["arn"]), text) {
			return name
		}
	}
	return ""
}

// selectMarks returns the marks of one member or element. It inherits the mark of its parent.
func selectMarks(marks any, key string) any {
	if marks == true {
		return true
	}
	if members, isObject := marks.(attributes); isObject { // The key of a map can contain a dot.
		return members[key]
	}
	return findValue(marks, key)
}

// findSensitiveDocument returns a sensitive, listed argument of an aws_iam_policy_document, or "". The provider drops the mark from the result.
func (p *Plan) findSensitiveDocument() string {
	documents := p.document.PriorState.Values.RootModule.listResources()
	for _, resource := range p.document.ResourceChanges {
		documents = append(documents, stateResource{resource.resourceIdentity, resource.getNewValues(), resource.Change.AfterSensitive})
	}
	for _, document := range documents {
		if document.Type == "aws_iam_policy_document" {
			if path := document.findSensitivePath(document.Values, document.SensitiveValues); path != "" {
				return document.Address + "." + path
			}
		}
	}
	return ""
}

// listUnknownPaths returns the dotted paths, without indexes, of the unknown values at or below path that are not inert.
func (r resourceIdentity) listUnknownPaths(path string, value any) (paths []string) {
	switch value := value.(type) {
	case placeholder:
		if r.Type != "aws_security_group" || !strings.HasPrefix(path, "name") { // No rule depends on a group's name.
			return []string{path}
		}
	case []any:
		for _, element := range value {
			paths = append(paths, r.listUnknownPaths(path, element)...)
		}
	case attributes:
		isBlock := path == "" || listedAttributes[path] // Elsewhere, a name can be the key of a map.
		for _, name := range slices.Sorted(maps.Keys(value)) {
			if !isBlock || !r.isInert(name) {
				paths = append(paths, r.listUnknownPaths(joinAddress(path, name), value[name])...)
			}
		}
	}
	return paths
}

// listConfiguredUnknowns is listUnknownPaths without the values that the configuration leaves to the provider, such as a new ID.
func (p *Plan) listConfiguredUnknowns(r *resourceChange) []string {
	return slices.DeleteFunc(r.listUnknownPaths("", maskUnknown(r.Change.After, r.Change.AfterUnknown)), func(path string) bool {
		return !p.mayConfigure(r, path) || p.isNullArgument(r, path)
	})
}
