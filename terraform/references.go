package terraform

import (
	"slices"
	"strings"
)

// findReferencedResource returns the resource of type targetType whose attribute, one of targetAttributes, is the value of
// the attribute name, or nil. Only the configuration files prove that: the JSON omits the templates and functions around a reference.
func (m *resourceMapper) findReferencedResource(name, targetType string, targetAttributes ...string) *resourceMapper {
	if !m.plan.hasDeclarations() {
		return nil
	}
	reference, isResolved := m.plan.declarations.resolveAttribute(m.resource.Address, name)
	if other := m.plan.resources[reference.address]; isResolved && other != nil && other.resource.Type == targetType &&
		normalizeProvider(other.resource.ProviderName) == awsProvider && slices.Contains(targetAttributes, reference.attribute) {
		return other
	}
	return nil
}

// findUnchangedText returns the attribute name, even if it is sensitive, or "" unless it is known and equal before and after the plan.
func (m *resourceMapper) findUnchangedText(name string) string {
	change := m.resource.Change
	if text, _ := findValue(change.Before, name).(string); text == findValue(maskValue(change.After, change.AfterUnknown, unknownValue), name) {
		return text
	}
	return ""
}

// findReplacedGroupID returns the old ID of the group that gets the resource's new rules, or "" unless the plan replaces it within its VPC.
func (m *resourceMapper) findReplacedGroupID() string {
	group := m.findGroupResource()
	if group == nil || group.findUnchangedText("vpc_id") == "" {
		return ""
	}
	groupID, _ := group.before["id"].(string)
	return groupID
}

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
	if owner := m.findReferencedResource(kind, "aws_iam_"+kind, "id", "name"); owner != nil {
		if name := owner.findUnchangedText("name"); name != "" && !mayChangeInConversion(name) {
			return kind + "/" + name
		}
	}
	return principal
}
