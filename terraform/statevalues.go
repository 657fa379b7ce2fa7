package terraform

import "slices"

// A state does not say where a value came from, and a provider repeats the values of other resources in it without their marks.
//
// Invariant: a value from the state is a digest, unless it is a boolean, identifies the object, or belongs to a rule that the change removes.

// identifyingAttributes, together with the name sources, say which object an old value belongs to.
var identifyingAttributes = newNameSet(`arn id identifier location name policy_arn project region resource_group_name`)

// isIdentifying reports whether the top-level attribute name is needed to tell what a change writes.
func (r resourceIdentity) isIdentifying(name string) bool {
	mapping, isFirewall := firewallTypes[r.Type]
	isRulePart := isFirewall && (slices.Contains(mapping.mapped, name) || slices.Contains(directions, name))
	return identifyingAttributes[name] || r.isNameSource(name) || isRulePart
}

// isFromConfiguration reports whether the change takes the new value of the top-level attribute name from the resource's block.
// A creation has no state, so the provider can take its values only from there.
func (m *resourceMapper) isFromConfiguration(name string) bool {
	if !m.isUpdate {
		return true
	}
	isConfigured := m.plan.isConfigured(m.resource.Address, name) || m.plan.mayConfigure(m.resource, name) && !isKnownText(m.after[name])
	return isConfigured && slices.Contains(m.resource.listChangedAttributes(), name)
}

// hideStateValues replaces the members of projected, the projection of values, that come from the state.
func (p projection) hideStateValues(projected, values attributes) {
	for name := range projected {
		_, isBoolean := values[name].(bool)
		isKeptRule := !p.isOld && slices.Contains(directions, name) // A group repeats the rules of other resources.
		isKeptSecret := !p.isOld && p.hasSensitiveOldValue
		if !isBoolean && (!p.resource.isIdentifying(name) || isKeptRule || isKeptSecret) && (p.isOld || !p.isFromConfiguration(name)) {
			projected[name] = p.digestValue(name, values[name])
		}
	}
}
