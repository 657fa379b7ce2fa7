package terraform

import (
	"fmt"
	"slices"
	"strings"
)

// The owner of a rule is its security group, and that of an inline policy its principal. The restrictions that an owner asserts apply to the resource.

// ownerReference says which attribute of a resource has the ID or name of its owner.
type ownerReference struct{ attribute, ownerType string }

const groupType = "aws_security_group"

func findOwnerReference(resourceType string) ownerReference {
	if ownerType, isPolicy := strings.CutSuffix(resourceType, "_policy"); isPolicy {
		return ownerReference{strings.TrimPrefix(ownerType, "aws_iam_"), ownerType}
	}
	return ownerReference{"security_group_id", groupType}
}

// listOwnerNames returns the values by which a resource or data source can describe an owner. The ID of a group is unique, so its type is irrelevant.
func (o ownerReference) listOwnerNames(resourceType string, values any) (names []any) {
	attributeNames := []string{"id", "ids", "resource_id"}
	if o.ownerType != groupType {
		if attributeNames = []string{"name", o.attribute + "_name"}; resourceType != o.ownerType {
			return nil
		}
	}
	for _, name := range attributeNames {
		names = append(names, listElements(findValue(values, name))...)
	}
	return names
}

// isOwnerName ignores the case, as IAM does.
func (m *resourceMapper) isOwnerName(value any) bool {
	name, _ := value.(string)
	return name != "" && slices.ContainsFunc([]attributes{m.before, m.after}, func(values attributes) bool {
		owner, _ := values[findOwnerReference(m.resource.Type).attribute].(string)
		return strings.EqualFold(owner, name)
	})
}

// readAssertions returns the tags in an owner's values, and its description as a further tag.
func readAssertions(values any) (tags []attributes) {
	for _, name := range tagContainers {
		tags = append(tags, readTags(values, name))
	}
	return append(tags, attributes{"description": findValue(values, "description")})
}

// listPlannedOwnerTags returns the result of readAssertions for the old and new values of the owner. It is nil if the plan does not show the owner.
func (m *resourceMapper) listPlannedOwnerTags() (tags []attributes) {
	reference := findOwnerReference(m.resource.Type)
	for _, owner := range m.plan.getResourceValues() {
		if !slices.ContainsFunc(reference.listOwnerNames(owner.Type, owner.Values), m.isOwnerName) {
			continue
		}
		if other := m.plan.resources[owner.Address]; other == nil || m.mayShareAccount(other) {
			tags = append(tags, readAssertions(owner.Values)...)
		}
	}
	return tags
}

// hasPostponedOwner reports whether a data source that the plan has not read yet can describe the owner.
func (m *resourceMapper) hasPostponedOwner() bool {
	reference := findOwnerReference(m.resource.Type)
	return slices.ContainsFunc(m.plan.document.ResourceChanges, func(read resourceChange) bool {
		if read.isManaged() || !strings.HasPrefix(read.Type, reference.ownerType) || !slices.Contains(read.Change.Actions, "read") {
			return false
		}
		return slices.ContainsFunc(reference.listOwnerNames(read.Type, read.getNewValues()), func(name any) bool { return name == unknownValue || m.isOwnerName(name) })
	})
}

// findOwnerDomain returns the domain whose restriction on the owner forbids the change, or "". A locked account is no reason to keep its access.
func (m *resourceMapper) findOwnerDomain() string {
	switch {
	case m.mapping.readEffects == nil || m.isSecurityGroup() || m.resource.Type == "aws_iam_role":
		return ""
	case findOwnerReference(m.resource.Type).ownerType == groupType:
		return domainsByAction[actionAddRule]
	case len(mergePolicies(m.newEffects.policies).grants) > 0:
		return domainsByAction[actionGrant]
	}
	return ""
}

// checkOwner sets m.err or reports a gap if the owner asserts a restriction. For a rule type without tags, the provider's constant tags count too.
func (m *resourceMapper) checkOwner() {
	if m.findOwnerDomain() == "" {
		return
	}
	tags := m.listPlannedOwnerTags()
	m.hasPlannedOwner = tags != nil
	if m.resource.Type == "aws_security_group_rule" && m.after["tags_all"] == nil && len(m.providers) == 1 {
		constantTags, _ := m.plan.findConstantTags(m.providers[0]).(attributes)
		tags = append(tags, constantTags)
	}
	if m.resource.write != nil {
		tags = append(tags, readAssertions(m.resource.write.owner)...)
	} else if m.hasPostponedOwner() {
		m.addPlanTimeGap("a postponed data source can show a restriction of its security group or principal: use 'declog apply'")
	}
	m.checkOwnerTags(tags)
}

// checkCurrentOwner takes the owner's values in the cloud. It returns an error if they assert a restriction, or may assert one and operators have not seen that.
func (m *resourceMapper) checkCurrentOwner(owner attributes) error {
	current := *m
	current.gaps, current.err = nil, nil
	current.checkOwnerTags(readAssertions(owner))
	if current.err == nil && len(current.gaps) > 0 && !slices.Contains(m.gaps, current.gaps[0]) {
		return fmt.Errorf("%s, which the plan does not show; add a data source for it and plan again, so that operators can decide", current.gaps[0])
	}
	return current.err
}

// readOwner sets w.owner. It stays nil for a write without an owner, for an owner that does not exist, and for an IAM group, which has no tags.
func (w *Write) readOwner() (err error) {
	reference, values := findOwnerReference(w.Type), w.Planned
	if values == nil && reference.ownerType == groupType {
		values = w.Prior
	}
	id, _ := values[reference.attribute].(string)
	mapping, _ := findResourceType(&resourceChange{resourceIdentity: resourceIdentity{ProviderName: w.Provider, Type: w.Type}})
	if mapping.readEffects == nil || id == "" || reference.ownerType == "aws_iam_group" {
		return nil
	}
	state := attributes{"id": id}
	if region, hasRegion := values["region"].(string); hasRegion {
		state["region"] = region
	}
	if w.owner, err = w.ReadOtherObject(reference.ownerType, state); err != nil {
		return fmt.Errorf("read the tags of its %s: %w", reference.ownerType, err)
	}
	return nil
}
