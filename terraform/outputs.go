package terraform

import (
	"reflect"
	"slices"
)

// collectSensitiveOutputs must run after the marks of resources and variables are collected.
func (p *Plan) collectSensitiveOutputs() {
	var outputs, secrets []any
	for _, output := range p.document.OutputChanges {
		if hasMark(output.BeforeSensitive) || hasMark(output.AfterSensitive) {
			after := []any{output.After}
			if hasMark(output.AfterUnknown) {
				after = append(after, unknownValue)
			}
			outputs = append(outputs, output.Before, after)
		}
	}
	for _, output := range p.document.PriorState.Values.Outputs {
		if findValue(output, "sensitive") == true {
			outputs = append(outputs, findValue(output, "value"))
		}
	}
	resources := p.indexValuesByARN()
	for _, output := range outputs {
		members := listOutputMembers(output, resources)
		if len(members) == 1 || !slices.ContainsFunc(listOutputMembers(output, nil), p.mayHaveOwnMark) {
			secrets = append(secrets, members...)
		}
		for _, member := range members {
			if text, isText := member.(string); isText {
				p.outputMembers[text] = true
			}
		}
	}
	p.addSensitiveTexts(secrets, true)
}

// mayHaveOwnMark reports whether member can be the reason why its whole output has to be sensitive.
func (p *Plan) mayHaveOwnMark(member any) bool {
	text, _ := formatScalar(member)
	return member == unknownValue || p.holdsSensitiveText(text)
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
