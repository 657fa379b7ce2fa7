package terraform

import (
	"maps"
	"slices"
	"strings"
)

// harmlessEphemeralType matches the ephemeral resources that only read or generate a value. Others can run code or create credentials.
var harmlessEphemeralType = compileLazily(`^(aws_(kms_secrets|secretsmanager_(random_password|secret_version)|ssm_parameter)|random_(bytes|password)|tls_(private|public)_key)$`)

// listEphemeralChanges returns a change for each ephemeral resource that can have an effect, and that resource_changes omits.
// Applying the plan opens these again.
func (p *Plan) listEphemeralChanges() (changes []resourceChange) {
	resources := map[string]resourceIdentity{}
	for _, resource := range p.declarations.ephemeralResources {
		resources[resource.Address] = resource
	}
	for address, configured := range p.configuredResources {
		if configured.Mode == "ephemeral" {
			resources[address] = configured.resourceIdentity
		}
	}
	for _, listed := range p.document.ResourceChanges {
		if listed.Mode == "ephemeral" && listed.hasEffect() {
			delete(resources, instanceKey().ReplaceAllString(listed.Address, ""))
		}
	}
	for _, address := range slices.Sorted(maps.Keys(resources)) {
		if resource := resources[address]; !harmlessEphemeralType().MatchString(resource.Type) {
			resource.Address = address
			resource.ProviderName, _, _ = strings.Cut(resource.Type, "_")
			changes = append(changes, resourceChange{resourceIdentity: resource, Change: valueChange{Actions: []string{"open"}}})
		}
	}
	return changes
}
