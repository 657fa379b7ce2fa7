package terraform

import (
	"fmt"
	"slices"
	"strings"
)

// modulePrefix matches the module instance at the start of an address.
var modulePrefix = compileLazily(`^(module\.[^.\[]+(\[(\d+|"(\\.|[^"\\])*")\])?\.)*`)

// listReferences returns the references in the expression of the attribute name.
func (m *resourceMapper) listReferences(name string) (references []string) {
	if configured := m.plan.findConfiguration(m.resource.Address); configured != nil {
		elements, _ := findValue(configured.Expressions[name], "references").([]any)
		for _, element := range elements {
			references = append(references, fmt.Sprint(element))
		}
	}
	return references
}

// findReferencedResource returns the resource of type targetType whose attribute, one of targetAttributes, is the only
// reference in the expression of the attribute name. It returns nil if the plan does not show exactly one instance.
func (m *resourceMapper) findReferencedResource(name, targetType string, targetAttributes ...string) *resourceMapper {
	// The JSON lists a reference, and then each of its prefixes.
	references := m.listReferences(name)
	if len(references) == 0 || slices.ContainsFunc(references, func(other string) bool { return !strings.HasPrefix(references[0], other) }) {
		return nil
	}
	for _, attribute := range targetAttributes {
		address, isFound := strings.CutSuffix(references[0], "."+attribute)
		if other := m.plan.resources[modulePrefix().FindString(m.resource.Address)+address]; isFound && other != nil && other.resource.Type == targetType {
			return other
		}
	}
	return nil
}

// findOrigin returns the resource whose creation makes the attribute name unknown. The JSON does not show where a local,
// a variable, an output or an index leads, so such a reference counts only if the plan creates one resource of targetType.
func (m *resourceMapper) findOrigin(name, targetType string, targetAttributes ...string) *resourceMapper {
	if origin := m.findReferencedResource(name, targetType, targetAttributes...); origin != nil {
		return origin
	}
	references, created := m.listReferences(name), m.plan.createdByType[targetType]
	hasOtherOrigin := slices.ContainsFunc(references, func(reference string) bool {
		kind, _, _ := strings.Cut(reference, ".")
		return !slices.Contains([]string{"count", "each", "local", "module", "var", targetType}, kind)
	})
	if len(references) == 0 || hasOtherOrigin || len(created) != 1 {
		return nil
	}
	return created[0]
}

// findReplacedGroupID returns the old ID of the group that gets the resource's new rules, or "" unless the plan replaces it within its VPC.
func (m *resourceMapper) findReplacedGroupID() string {
	group := m.findGroupResource()
	if origin := m.findOrigin("security_group_id", "aws_security_group", "id"); origin != nil && isSameText(origin.before["id"], m.before["security_group_id"]) {
		group = origin
	}
	if group == nil || !isSameText(group.before["vpc_id"], group.after["vpc_id"]) {
		return ""
	}
	groupID, _ := group.before["id"].(string)
	return groupID
}

func isSameText(first, second any) bool { return isKnownText(first) && first == second }

// findGroupResource returns the security group that gets the resource's new rules, or nil if the plan does not show it.
func (m *resourceMapper) findGroupResource() *resourceMapper {
	if m.isSecurityGroup() {
		return m
	}
	return m.findReferencedResource("security_group_id", "aws_security_group", "id")
}

func (m *resourceMapper) isSecurityGroup() bool {
	return strings.HasSuffix(m.resource.Type, "_security_group")
}

// findReplacedPrincipal returns the old principal of an inline policy whose new one is unknown only because
// the plan replaces it under the same name. Otherwise it returns principal.
func (m *resourceMapper) findReplacedPrincipal(principal string) string {
	kind, isUnknown := strings.CutSuffix(principal, "/"+unknownPrincipal)
	if !isUnknown {
		return principal
	}
	name, _ := m.before[kind].(string)
	if owner := m.findOrigin(kind, "aws_iam_"+kind, "id", "name"); owner != nil && name != "" && owner.before["name"] == name && owner.after["name"] == name {
		return kind + "/" + name
	}
	return principal
}
