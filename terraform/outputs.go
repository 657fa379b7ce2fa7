package terraform

import (
	"encoding/base64"
	"reflect"
	"slices"
	"strings"
)

// collectSensitiveOutputs must run after the marks of resources and variables are collected.
func (p *Plan) collectSensitiveOutputs() {
	valuesByName := map[string][]any{}
	for name, output := range p.document.OutputChanges {
		if hasMark(output.BeforeSensitive) || hasMark(output.AfterSensitive) {
			after := []any{output.After}
			if hasMark(output.AfterUnknown) {
				after = append(after, unknownValue)
			}
			valuesByName[name] = append(valuesByName[name], output.Before, after)
		}
	}
	for name, output := range p.document.PriorState.Values.Outputs {
		if findValue(output, "sensitive") == true {
			valuesByName[name] = append(valuesByName[name], findValue(output, "value"))
		}
	}
	resources := p.indexValuesByARN()
	var secrets []any
	for name, values := range valuesByName {
		hasSensitiveReference := slices.ContainsFunc(listElements(findValue(p.document.Configuration.RootModule.Outputs[name], "expression.references")), p.isSensitiveReference)
		for _, value := range values {
			members := listOutputMembers(value, resources)
			hasMarkedMember := slices.ContainsFunc(listOutputMembers(value, nil), p.mayHaveOwnMark)
			for _, member := range members {
				if len(members) == 1 || !hasMarkedMember && (!hasSensitiveReference || p.isPartOfSensitiveText(member)) {
					secrets = append(secrets, member)
				}
				if text, isText := member.(string); isText {
					p.outputMembers[text] = true
				}
			}
		}
	}
	p.addSensitiveTexts(secrets, true)
}

// mayHaveOwnMark reports whether member can be the reason why its whole output has to be sensitive.
func (p *Plan) mayHaveOwnMark(member any) bool {
	text, _ := formatScalar(member)
	decoded, err := base64.StdEncoding.DecodeString(text)
	return member == unknownValue || p.holdsSensitiveText(text) || err == nil && p.containsLongSensitiveText(string(decoded))
}

// isSensitiveReference reports whether reference names a sensitive variable or attribute of the root module.
func (p *Plan) isSensitiveReference(reference any) bool {
	text, _ := reference.(string)
	separatorIndex := strings.LastIndex(text, ".")
	address, name := text[:max(separatorIndex, 0)], text[separatorIndex+1:]
	if address == "var" {
		return p.document.Configuration.RootModule.Variables[name].Sensitive
	}
	return slices.ContainsFunc(p.document.ResourceChanges, func(resource resourceChange) bool {
		return resource.Address == address && hasMark(findValue(resource.Change.AfterSensitive, name))
	})
}

// isPartOfSensitiveText reports whether a function such as split or jsondecode can have taken member from a sensitive value.
func (p *Plan) isPartOfSensitiveText(member any) bool {
	text, _ := formatScalar(member)
	for sensitive := range p.sensitiveTexts {
		if strings.Contains(sensitive, text) {
			return true
		}
	}
	return false
}

// indexValuesByARN returns the old and new values of all resources that have an ARN.
func (p *Plan) indexValuesByARN() map[string][]attributes {
	index := map[string][]attributes{}
	addValues := func(value any) {
		values, _ := value.(attributes)
		if arn, _ := values["arn"].(string); arn != "" {
			index[arn] = append(index[arn], values)
		}
	}
	for _, resource := range p.document.ResourceChanges {
		addValues(resource.Change.Before)
		addValues(resource.Change.After)
	}
	for _, resource := range p.document.PriorState.Values.RootModule.listResources() {
		addValues(resource.Values)
	}
	return index
}

// listOutputMembers returns the scalars in value, except those that an object shares with the resource of its ARN, which has marks of its own.
func listOutputMembers(value any, resources map[string][]attributes) (members []any) {
	switch value := value.(type) {
	case attributes:
		arn, _ := value["arn"].(string)
		for name, member := range value {
			if value["id"] == nil || !slices.ContainsFunc(resources[arn], func(values attributes) bool { return reflect.DeepEqual(values[name], member) }) {
				members = append(members, listOutputMembers(member, resources)...)
			}
		}
	case []any:
		for _, element := range value {
			members = append(members, listOutputMembers(element, resources)...)
		}
	default:
		members = append(members, value)
	}
	return members
}
