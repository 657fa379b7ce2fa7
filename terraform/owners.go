package terraform

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The owner of a rule is its security group, and that of an inline policy its principal. The restrictions that an owner asserts apply to the resource.

// ownerReference says which attribute of a resource has the ID or name of its owner.
type ownerReference struct{ attribute, ownerType string }

const (
	groupType        = "aws_security_group"
	defaultGroupType = "aws_default_security_group"
	// untaggedOwnerType has neither tags nor a description.
	untaggedOwnerType = "aws_iam_group"
)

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

// indexOwners returns the indexes in the result of listResourceValues by each value, in lower case, by which a resource
// can describe an owner. Without it, each rule of a plan would examine every resource.
func (p *planMapper) indexOwners() map[string][]int {
	indexes := map[string][]int{}
	for index, r := range p.getResourceValues() {
		principal := ownerReference{strings.TrimPrefix(r.Type, "aws_iam_"), r.Type}
		for _, reference := range []ownerReference{{ownerType: groupType}, principal} {
			for _, name := range reference.listOwnerNames(r.Type, r.Values) {
				if text, _ := name.(string); text != "" {
					indexes[strings.ToLower(text)] = append(indexes[strings.ToLower(text)], index)
				}
			}
		}
	}
	return indexes
}

// listPossibleOwners returns the resources of any type that have the old or new name of the owner.
func (m *resourceMapper) listPossibleOwners() (owners []stateResource) {
	var indexes []int
	for _, values := range []attributes{m.before, m.after} {
		name, _ := values[findOwnerReference(m.resource.Type).attribute].(string)
		indexes = append(indexes, m.plan.getOwnerIndexes()[strings.ToLower(name)]...)
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		owners = append(owners, m.plan.getResourceValues()[index])
	}
	return owners
}

// listPlannedOwnerTags returns the result of readAssertions for the old and new values of each resource that describes the owner.
// isComplete is set if one of them is the owner itself and is not forgotten, and so has all its current tags.
func (m *resourceMapper) listPlannedOwnerTags() (tags []attributes, isComplete bool) {
	reference := findOwnerReference(m.resource.Type)
	for _, owner := range m.listPossibleOwners() {
		if !slices.ContainsFunc(reference.listOwnerNames(owner.Type, owner.Values), m.isOwnerName) {
			continue
		}
		if other := m.plan.resources[owner.Address]; other == nil || m.mayShareAccount(other) {
			tags = append(tags, readAssertions(owner.Values)...)
			arn, _ := owner.Values["arn"].(string) // A data source can describe a role of the same name in another account.
			isInAccount := arn == "" || strings.Contains(arn, ":"+m.findBoundAccount()+":") || reference.ownerType == groupType
			isComplete = isComplete || isInAccount && (owner.Type == reference.ownerType || owner.Type == defaultGroupType) && !m.plan.isForgotten(owner.Address)
		}
	}
	return tags, isComplete
}

// isForgotten reports whether the plan removes an object at address from the state without deleting it. Terraform does not refresh such an object.
func (p *Plan) isForgotten(address string) bool {
	return slices.ContainsFunc(p.document.ResourceChanges, func(r resourceChange) bool {
		return (r.Address == address || r.PreviousAddress == address) && slices.Contains(r.Change.Actions, "forget")
	})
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
	tags, isComplete := m.listPlannedOwnerTags()
	m.hasPlannedOwner = tags != nil
	if m.resource.Type == "aws_security_group_rule" && m.after["tags_all"] == nil && len(m.providers) == 1 {
		constantTags, _ := m.plan.findConstantTags(m.providers[0]).(attributes)
		tags = append(tags, constantTags)
	}
	switch {
	case m.resource.write != nil:
		tags = append(tags, readAssertions(m.resource.write.owner)...)
	case m.hasPostponedOwner():
		m.addPlanTimeGap("a postponed data source can show a restriction of its security group or principal: use 'declog apply'")
	case !isComplete && !m.plan.isProxied && findOwnerReference(m.resource.Type).ownerType != untaggedOwnerType:
		m.addGap("the plan does not show whether its security group or principal asserts a restriction: add a data source for it, or use 'declog apply'")
	}
	m.checkOwnerTags(tags)
}

// checkAdoption returns an error if the creation of a default group rewrites one whose tags nothing has read. That of a VPC from the same plan has none.
func (m *resourceMapper) checkAdoption() error {
	vpcID := m.after["vpc_id"]
	if m.resource.Type != defaultGroupType || !slices.Contains(m.resource.Change.Actions, "create") || slices.Contains(m.unknownPaths, "vpc_id") {
		return nil
	}
	if isKnownText(vpcID) && slices.ContainsFunc(m.plan.document.ResourceChanges, func(vpc resourceChange) bool {
		return vpc.Type == "aws_vpc" && vpc.isApplied && slices.Contains(vpc.Change.Actions, "create") && findValue(vpc.Change.After, "id") == vpcID
	}) {
		return nil
	}
	return errors.New("its creation rewrites an existing security group, whose tags can assert a change freeze and are not in the plan; import that group")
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
	if mapping.readEffects == nil || id == "" || reference.ownerType == untaggedOwnerType {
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
