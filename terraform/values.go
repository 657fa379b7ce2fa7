package terraform

import (
	"maps"
	"reflect"
	"slices"
)

// placeholder replaces a value that must not be read.
type placeholder struct {
	Kind string
}

var (
	unknownValue   = placeholder{"unknown"}
	sensitiveValue = placeholder{"sensitive"}
)

// attributes are the values of a resource or of a nested block.
type attributes = map[string]any

// maskValue returns a copy of value in which each element that marks sets to true is replacement.
// A plan omits or nulls unknown elements, so a mark adds an element that value lacks.
func maskValue(value, marks any, replacement placeholder) any {
	if _, isMasked := value.(placeholder); isMasked || !hasMark(marks) {
		return value
	}
	switch marks := marks.(type) {
	case attributes:
		if object, isObject := value.(attributes); isObject {
			masked := maps.Clone(object)
			for name, mark := range marks {
				masked[name] = maskValue(object[name], mark, replacement)
			}
			return masked
		}
	case []any:
		if list, isList := value.([]any); isList {
			masked := make([]any, max(len(list), len(marks)))
			copy(masked, list)
			for index, mark := range marks {
				masked[index] = maskValue(masked[index], mark, replacement)
			}
			return masked
		}
	}
	return replacement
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

// redactValues returns the resource's values with placeholders. A value that is sensitive on one side of the change
// is redacted on both, because Terraform has omitted the mark on one side.
func (r *resourceChange) redactValues() (before, after any) {
	redact := func(value any) any {
		if value == nil {
			return nil
		}
		return maskValue(maskValue(value, r.Change.BeforeSensitive, sensitiveValue), r.Change.AfterSensitive, sensitiveValue)
	}
	return redact(r.Change.Before), redact(maskValue(r.Change.After, r.Change.AfterUnknown, unknownValue))
}

// listChangedAttributes returns the sorted names of the attributes that differ or are unknown.
func (r *resourceChange) listChangedAttributes() []string {
	before, _ := r.Change.Before.(attributes)
	after, _ := maskValue(r.Change.After, r.Change.AfterUnknown, unknownValue).(attributes)
	return listDifferences(before, after, isEmpty)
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
	if masked, isMasked := value.(placeholder); isMasked {
		m.addGap("attribute %s is %s", name, masked.Kind)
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
