package terraform

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
)

// placeholder replaces a value that the plan does not have.
type placeholder struct{ IsUnknown bool }

var unknownValue = placeholder{IsUnknown: true}

// attributes are the values of a resource or of a nested block.
type attributes = map[string]any

// maskUnknown returns a copy of value in which each element that marks sets to true is unknownValue.
// A plan omits or nulls unknown elements, so a mark adds an element that value lacks.
func maskUnknown(value, marks any) any {
	if _, isMasked := value.(placeholder); isMasked || !hasMark(marks) {
		return value
	}
	switch marks := marks.(type) {
	case attributes:
		if object, isObject := value.(attributes); isObject {
			masked := maps.Clone(object)
			for name, mark := range marks {
				masked[name] = maskUnknown(object[name], mark)
			}
			return masked
		}
	case []any:
		if list, isList := value.([]any); isList {
			masked := make([]any, max(len(list), len(marks)))
			copy(masked, list)
			for index, mark := range marks {
				masked[index] = maskUnknown(masked[index], mark)
			}
			return masked
		}
	}
	return unknownValue
}

func hasMark(marks any) bool {
	switch marks := marks.(type) {
	case attributes:
		return slices.ContainsFunc(slices.Collect(maps.Values(marks)), hasMark)
	case []any:
		return slices.ContainsFunc(marks, hasMark)
	}
	return marks == true
}

// getOldValues returns nil if the resource does not exist before the change.
func (r *resourceChange) getOldValues() attributes {
	values, _ := r.Change.Before.(attributes)
	return values
}

// getNewValues returns the planned values with placeholders, or nil if the resource does not exist after the change.
func (r *resourceChange) getNewValues() attributes {
	values, _ := maskUnknown(r.Change.After, r.Change.AfterUnknown).(attributes)
	return values
}

func hasUnknown(value any) bool {
	switch value := value.(type) {
	case attributes:
		return slices.ContainsFunc(slices.Collect(maps.Values(value)), hasUnknown)
	case []any:
		return slices.ContainsFunc(value, hasUnknown)
	}
	return value == unknownValue
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

// listChangedAttributes returns the sorted names of the attributes that differ or are unknown.
func (r *resourceChange) listChangedAttributes() []string {
	return listDifferences(r.getOldValues(), r.getNewValues(), isEmpty)
}

// listDifferences returns the sorted names of the attributes that differ. All values that satisfy isAbsent are equal.
func listDifferences(before, after attributes, isAbsent func(any) bool) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return isAbsent(before[name]) && isAbsent(after[name]) || reflect.DeepEqual(before[name], after[name])
	})
}

// isEmpty reports whether value is one of the forms in which providers store an attribute that is not set.
func isEmpty(value any) bool {
	switch value := value.(type) {
	case attributes:
		return len(value) == 0
	case []any:
		return len(value) == 0
	}
	return value == nil || value == "" || value == false
}

// readValue converts the value of the named attribute. Null gives the zero value; so does a placeholder or a value
// of another type, which also makes the resource unmapped.
func readValue[T any](m *resourceMapper, name string, value any) T {
	converted, isConverted := value.(T)
	if value == unknownValue {
		m.addGap("attribute %s is unknown", name)
	} else if !isConverted && value != nil {
		m.addGap("attribute %s has an unexpected type", name)
	}
	return converted
}

func readAttribute[T any](m *resourceMapper, values attributes, name string) T {
	return readValue[T](m, name, values[name])
}

// readIdentifier returns a string attribute that must not be empty.
func readIdentifier(m *resourceMapper, values attributes, name string) string {
	if isEmpty(values[name]) {
		m.addGap("attribute %s is empty", name)
	}
	return readAttribute[string](m, values, name)
}

// readStrings returns the readable, non-empty strings of the named attributes, each a string or a list.
func readStrings(m *resourceMapper, values attributes, names ...string) []string {
	var texts []string
	for _, name := range names {
		for _, element := range listElements(values[name]) {
			if text := readValue[string](m, name, element); text != "" {
				texts = append(texts, text)
			}
		}
	}
	return texts
}

// listElements returns the elements of a list, or any other value as the only element.
func listElements(value any) []any {
	if elements, isList := value.([]any); isList {
		return elements
	}
	return []any{value}
}
