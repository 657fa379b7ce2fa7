package terraform

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// These attributes of a disclosure file have the paths of other attributes as their values.
const unsetAttribute, digestAttribute, unknownAttribute = "unset", "digest", "unknown"

// independentMembers are the members of a change that need no line: keyed digests, the digest of Change.Values, whose
// content is compared, the workspace's time, and the hours from that time to the expiry in the member reason.
var independentMembers = newNameSet(`terraform.digest terraform.plan terraform.values_file
	created_before duration_hours`)

// itemSet collects what one resource would log.
//
// Invariant: it reads the encoded change and not the values from which that was built, and skips only what is named in
// this file. So a member that is added to a change needs a line of the disclosure file, whatever its origin.
type itemSet struct {
	items map[disclosure.Item]bool
	// addressTexts are the forms in which a change repeats its address, which each line of the file has too.
	addressTexts map[string]bool
	reasonPrefix string
}

// listLoggedItems returns all that the resource's changes or its exemption would put into the log.
func (m *resourceMapper) listLoggedItems() []disclosure.Item {
	if m.state == stateExempt {
		return []disclosure.Item{{Attribute: "exempt", Value: "true"}}
	}
	set := itemSet{items: map[disclosure.Item]bool{}, addressTexts: map[string]bool{}, reasonPrefix: m.formatReason()}
	for _, address := range append(m.resource.listAddresses(), m.resource.formatAddress()) {
		set.addressTexts[shortenText(address)], set.addressTexts[addressPrefix+shortenText(address)] = true, true
	}
	for _, change := range m.changes {
		set.addText("action", change.GetAction())
		set.addText("resource", change.GetResource())
		set.addValue("", gjson.Parse(change.GetContent()))
		for side, values := range gjson.ParseBytes(change.Values).Map() {
			if values.Raw != "{}" {
				set.addValue(side, values)
			}
		}
	}
	if len(m.changes) > 0 {
		for path := range m.unsetPaths {
			set.items[disclosure.Item{Attribute: unsetAttribute, Value: path}] = true
		}
	}
	if strings.Contains(m.resource.Address, m.resource.Type+".") {
		delete(set.items, disclosure.Item{Attribute: "type", Value: m.resource.Type})
	}
	return slices.Collect(maps.Keys(set.items))
}

// addValue adds each scalar and each empty collection in value. path has the names of members, and no indexes.
func (s itemSet) addValue(path string, value gjson.Result) {
	if independentMembers[path] {
		return
	}
	hasElement := false
	if value.Type == gjson.JSON {
		isArray := value.IsArray()
		for name, element := range value.ForEach {
			if hasElement = true; isArray {
				s.addValue(path, element)
			} else {
				s.addValue(joinAddress(path, name.Str), element)
			}
		}
	}
	if attribute := strings.TrimPrefix(path, "terraform."); value.Type == gjson.String {
		s.addText(attribute, value.Str)
	} else if !hasElement {
		s.addText(attribute, value.Raw)
	}
}

func (s itemSet) addText(attribute, text string) {
	isPlanValue := isValueAttribute(attribute)
	switch {
	case isPlanValue && text == unknownText:
		attribute, text = unknownAttribute, attribute
	case isPlanValue && hiddenText().MatchString(text): // The log shows that the attribute is set.
		attribute, text = digestAttribute, attribute
	case attribute == "reason":
		if text = strings.TrimLeft(strings.TrimPrefix(text, s.reasonPrefix), ", "); text == "" {
			return
		}
	case s.addressTexts[text] && (attribute == "address" || attribute == "resource" || attribute == "affects"):
		return
	}
	s.items[disclosure.Item{Attribute: attribute, Value: text}] = true
}

// isValueAttribute reports whether an attribute of a disclosure file is an old or new attribute of the resource.
func isValueAttribute(attribute string) bool {
	return strings.HasPrefix(attribute, "old.") || strings.HasPrefix(attribute, "new.")
}

// addUnsetPaths adds to m.unsetPaths each attribute of values that projected, their projection, omits.
// A reader who knows the provider's schema learns that these are not set.
func (m *resourceMapper) addUnsetPaths(path string, values, projected attributes) {
	for name, value := range values {
		if isUnset(value) {
			m.unsetPaths[path+"."+name] = true
		}
		elements, _ := value.([]any)
		projectedElements, _ := projected[name].([]any)
		for index := range min(len(elements), len(projectedElements)) {
			block, _ := elements[index].(attributes)
			if projectedBlock, isBlock := projectedElements[index].(attributes); isBlock {
				m.addUnsetPaths(path+"."+name, block, projectedBlock)
			}
		}
	}
}
