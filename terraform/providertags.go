package terraform

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

var (
	// ownTagAttributes maps each attribute that includes the tags of a provider to the one that has only those of the resource.
	ownTagAttributes    = map[string]string{"tags_all": "tags", "effective_labels": "labels", "terraform_labels": "labels"}
	mergedTagAttributes = slices.Sorted(maps.Keys(ownTagAttributes))
)

// maskProviderTags hides the tags that values gets from a provider block, unless the plan proves that they derive from no
// sensitive value. Providers copy them without the mark. An old tag that is not in after can come from any earlier configuration.
func (p *Plan) maskProviderTags(values, after attributes) {
	for mergedName, ownName := range ownTagAttributes {
		merged, _ := values[mergedName].(attributes)
		if merged == nil {
			continue
		}
		own, _ := values[ownName].(attributes)
		current, _ := after[mergedName].(attributes)
		masked := attributes{}
		for key, value := range merged {
			text, _ := value.(string)
			switch isLoggable := !p.hasSensitiveProviderTags && values[ownName] != sensitiveValue; {
			case own[key] == text || p.isConstantProviderTag(key, text) || isLoggable && current[key] == text:
				masked[key] = value
			case own[key] != nil || isLoggable && current[key] != nil:
				masked[key] = value
				if value != text || !negatesRestriction(key, text) {
					masked[key] = maskValue(value, true, sensitiveValue)
				}
			default: // The key can derive from a sensitive value too.
				masked[withheldText] = sensitiveValue
			}
		}
		values[mergedName] = masked
	}
	for name, value := range values {
		values[name] = p.maskNestedProviderTags(name, value, after[name])
	}
}

// maskNestedProviderTags returns a copy of the attribute name without the provider tags of nested blocks,
// and without the unproved tags that it copies from a data source.
func (p *Plan) maskNestedProviderTags(name string, value, after any) any {
	switch value := value.(type) {
	case attributes:
		masked := maps.Clone(value)
		current, _ := after.(attributes)
		p.maskProviderTags(masked, current)
		return masked
	case []any:
		masked := make([]any, len(value))
		for index, element := range value {
			masked[index] = p.maskNestedProviderTags(name, element, findValue(after, strconv.Itoa(index)))
		}
		return masked
	case string:
		if p.hasSensitiveProviderTags && p.containsReadProviderTag(name, value) && !negatesRestriction(name, value) {
			return sensitiveValue
		}
	}
	return value
}

// containsReadProviderTag reports whether the tag or description name repeats a tag of a data source aws_default_tags that is not constant.
func (p *Plan) containsReadProviderTag(name, text string) bool {
	for _, tags := range p.readProviderTags {
		for key, value := range tags {
			tag, _ := value.(string)
			isCopy := key == name && tag == text || name == "description" && len(tag) >= minSecretLength && strings.Contains(text, tag)
			if isCopy && !p.isConstantProviderTag(key, tag) {
				return true
			}
		}
	}
	return false
}

func (p *Plan) isConstantProviderTag(key, text string) bool {
	for _, provider := range p.document.Configuration.Providers {
		for _, path := range []string{"expressions.default_tags.0.tags.constant_value", "expressions.default_labels.constant_value"} {
			if tags, _ := findValue(provider, path).(attributes); tags[key] == text {
				return true
			}
		}
	}
	return false
}

// collectCopiedTagValues reads the data sources aws_default_tags, and each tags_all from which a changed value can derive.
func (p *Plan) collectCopiedTagValues() {
	addValues := func(tags, ownTags attributes) {
		for key, value := range tags {
			if text, _ := value.(string); text != "" && ownTags[key] != text && !p.isConstantProviderTag(key, text) {
				p.copiedTagValues = append(p.copiedTagValues, strings.ToLower(text))
			}
		}
	}
	for _, tags := range p.readProviderTags {
		addValues(tags, nil)
	}
	isRead := map[string]bool{}
	for _, relevant := range p.document.RelevantAttributes {
		address, _ := findValue(relevant, "resource").(string)
		path := findValue(relevant, "attribute") // An empty path stands for the whole resource.
		isRead[address] = isRead[address] || isEmpty(path) || hasMergedTagName(listElements(path))
	}
	for _, resource := range p.document.ResourceChanges {
		if isRead[resource.Address] {
			for mergedName, ownName := range ownTagAttributes {
				addValues(readTags(resource.Change.After, mergedName), readTags(resource.Change.After, ownName))
			}
		}
	}
	slices.Sort(p.copiedTagValues)
	p.copiedTagValues = slices.Compact(p.copiedTagValues)
}

// mayContainProviderTag reports whether a text of unknown origin repeats one of copiedTagValues, or is an encoded resource.
func (p *Plan) mayContainProviderTag(text string) bool {
	text = strings.ToLower(text)
	isInText := func(value string) bool {
		return text == value || len(value) >= minSecretLength && strings.Contains(text, value)
	}
	return p.hasSensitiveProviderTags && (slices.ContainsFunc(p.copiedTagValues, isInText) || slices.ContainsFunc(mergedTagAttributes, isInText))
}
