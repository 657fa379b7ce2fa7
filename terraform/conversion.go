package terraform

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/zclconf/go-cty/cty"
)

// This file converts between the JSON values of a plan and the values of sourceEvaluator.

// convertFromJSON makes each placeholder unknown, and marks the elements that sensitiveMarks sets to true.
func convertFromJSON(value, sensitiveMarks any) cty.Value {
	if sensitiveMarks == true {
		return convertFromJSON(value, nil).Mark(sensitiveValue)
	}
	switch value := value.(type) {
	case cty.Value:
		return value
	case nil:
		return cty.NullVal(cty.DynamicPseudoType)
	case string:
		return cty.StringVal(value)
	case bool:
		return cty.BoolVal(value)
	case float64:
		return cty.NumberFloatVal(value)
	case []any:
		elements := make([]cty.Value, len(value))
		for index, element := range value {
			elements[index] = convertFromJSON(element, findValue(sensitiveMarks, strconv.Itoa(index)))
		}
		return cty.TupleVal(elements)
	case attributes:
		members := map[string]cty.Value{}
		memberMarks, _ := sensitiveMarks.(attributes)
		for name, member := range value {
			members[name] = convertFromJSON(member, memberMarks[name])
		}
		return cty.ObjectVal(members)
	}
	return cty.DynamicVal
}

// convertToJSON returns value with unknownValue for its unknown elements, and its sensitivity marks in the form of a plan.
func convertToJSON(value cty.Value) (converted, sensitiveMarks any) {
	if unmarked, marks := value.Unmark(); len(marks) > 0 {
		converted, _ = convertToJSON(unmarked)
		return converted, true
	}
	switch valueType := value.Type(); {
	case !value.IsKnown():
		return unknownValue, nil
	case value.IsNull():
		return nil, nil
	case valueType == cty.String:
		return value.AsString(), nil
	case valueType == cty.Bool:
		return value.True(), nil
	case valueType == cty.Number:
		converted, _ = value.AsBigFloat().Float64()
		return converted, nil
	case valueType.IsObjectType() || valueType.IsMapType():
		members, marks := attributes{}, attributes{}
		for name, member := range value.AsValueMap() {
			members[name], marks[name] = convertToJSON(member)
		}
		return members, marks
	}
	elements, marks := make([]any, value.LengthInt()), make([]any, value.LengthInt())
	for index, element := range value.AsValueSlice() {
		elements[index], marks[index] = convertToJSON(element)
	}
	return elements, marks
}

func convertSelector(key selector) cty.Value {
	switch key := key.(type) {
	case int:
		return cty.NumberIntVal(int64(key))
	case string:
		return cty.StringVal(key)
	}
	return cty.DynamicVal
}

func isKnownCollection(value cty.Value) bool {
	return value.IsKnown() && !value.IsNull() && value.CanIterateElements()
}

// iterateElements yields the keys and elements of a known collection, each with the collection's marks.
func iterateElements(collection cty.Value) iter.Seq2[cty.Value, cty.Value] {
	return func(yield func(cty.Value, cty.Value) bool) {
		unmarked, marks := collection.Unmark()
		if isKnownCollection(unmarked) {
			unmarked.ForEachElement(func(key, element cty.Value) bool { return !yield(key.WithMarks(marks), element.WithMarks(marks)) })
		}
	}
}

// combineInstances returns the value of a reference to a resource or module with these instances.
func combineInstances(instances map[selector]cty.Value) cty.Value {
	var elements []cty.Value
	members := map[string]cty.Value{}
	for key, instance := range instances {
		switch key := key.(type) {
		case int:
			for len(elements) <= key {
				elements = append(elements, cty.DynamicVal)
			}
			elements[key] = instance
		case string:
			members[key] = instance
		default:
			return instance
		}
	}
	switch {
	case len(elements) > 0:
		return cty.TupleVal(elements)
	case len(members) > 0:
		return cty.ObjectVal(members)
	}
	return cty.DynamicVal
}

// tracedAttributes get the value newUnknownID while they are unknown.
var tracedAttributes = map[string][]string{
	"aws_security_group": {"id"}, "aws_iam_group": {"id"}, "aws_iam_role": {"id"}, "aws_iam_user": {"id"}, policyDocumentType: documentResults,
}

// indexResourceValues returns the planned values of all resources and data sources, by address and instance key.
func (p *Plan) indexResourceValues() map[string]map[selector]cty.Value {
	values := map[string]cty.Value{}
	for _, resource := range p.document.PriorState.Values.RootModule.listResources() {
		if !resource.isManaged() {
			values[resource.Address] = convertFromJSON(resource.Values, resource.SensitiveValues)
		}
	}
	for _, resource := range slices.Concat(p.document.ResourceChanges, p.unplanned) {
		if after, exists := maskValue(resource.Change.After, resource.Change.AfterUnknown, unknownValue).(attributes); exists {
			for _, name := range tracedAttributes[resource.Type] {
				if after[name] == unknownValue {
					after[name] = newUnknownID(resource.Address)
				}
			}
			values[resource.Address] = convertFromJSON(after, resource.Change.AfterSensitive)
		}
	}
	index := map[string]map[selector]cty.Value{}
	for address, value := range values {
		if scope, name := parseAddress(address); name != "" {
			address = scope.formatAddress(name)
			if index[address] == nil {
				index[address] = map[selector]cty.Value{}
			}
			index[address][scope.key] = value
		}
	}
	return index
}

// unknownIDDelimiter encloses the address in the result of newUnknownID.
const unknownIDDelimiter = "\x00"

// newUnknownID returns an unknown string that identifies a resource. Its known prefix has address, and survives a selection from a collection.
// A function that compares strings needs newUntracedComparison.
func newUnknownID(address string) cty.Value {
	return cty.UnknownVal(cty.String).Refine().NotNull().StringPrefixFull(unknownIDDelimiter + address + unknownIDDelimiter).NewValue()
}

// parseUnknownID returns the address that newUnknownID put into value, or "".
func parseUnknownID(value cty.Value) string {
	if value, _ = value.Unmark(); !value.IsKnown() && value.Type() == cty.String {
		if parts := strings.Split(value.Range().StringPrefix(), unknownIDDelimiter); len(parts) == 3 && parts[0] == "" {
			return parts[1]
		}
	}
	return ""
}
