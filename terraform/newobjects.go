package terraform

import "slices"

// An exempt write gets no check of tags and no claim, so it cannot outdate the evidence of other changes.
//
// Invariant: an exempt write changes no cloud object that an attestation can name: no existing one, and no new one whose name the configuration chooses.
// A type that this file does not list needs a decision.

var (
	// unnamedObjectTypes have a creation that always makes a further object, with a random ID. A decision on it would affect only its address.
	unnamedObjectTypes = newNameSet(`aws_cloudwatch_query_definition aws_ebs_volume aws_efs_file_system aws_eip aws_route53_health_check aws_route_table aws_subnet aws_vpc`)

	// attachingAttributes make the creation of one of unnamedObjectTypes write to another object.
	attachingAttributes = newNameSet(`instance network_interface`)
)

// changesNoNamedObject takes the names that readRequestedValues returns.
func (r *resourceChange) changesNoNamedObject(requestedNames []string) bool {
	return r.isStateOnly() || slices.Equal(r.Change.Actions, []string{"create"}) && unnamedObjectTypes[r.Type] &&
		!slices.ContainsFunc(requestedNames, func(name string) bool { return attachingAttributes[name] })
}
