package terraform

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A state keeps the dependencies with which each object was last written. One that the plan lacks can have been an unmarked copy.

// harmlessSource matches the address of a data source that returns no identifier of an object, or of an ephemeral resource, whose values enter no state.
var harmlessSource = compileLazily(`(^|\.)(ephemeral\.[^.]+|data\.aws_(availability_zones|caller_identity|iam_policy_document|partition|region|service_principal))\.[^.]+$`)

// indexDependencies adds the member depends_on of each resource in a module of prior_state, and in its descendants, to p.stateDependencies.
func (p *Plan) indexDependencies(module gjson.Result) {
	for _, resource := range module.Get("resources").Array() {
		address := resource.Get("address").Str
		for _, dependency := range resource.Get("depends_on").Array() {
			p.stateDependencies[address] = append(p.stateDependencies[address], dependency.Str)
		}
	}
	for _, child := range module.Get("child_modules").Array() {
		p.indexDependencies(child)
	}
}

// listPresentSources returns the addresses, without instance keys, of the resources whose values the plan has, and of the configured managed ones.
func (p *Plan) listPresentSources() map[string]bool {
	addresses := map[string]bool{}
	for _, r := range p.document.PriorState.Values.RootModule.listResources() {
		addresses[instanceKey().ReplaceAllString(r.Address, "")] = true
	}
	for _, r := range p.listMoves() {
		addresses[instanceKey().ReplaceAllString(r.PreviousAddress, "")] = true
	}
	for address, r := range p.configuredResources { // A block without instances is a dependency too.
		addresses[address] = addresses[address] || r.isManaged()
	}
	return addresses
}

// findAbsentSource returns a dependency of the resource's old object that the plan lacks and publicOutput does not list, or "".
func (m *resourceMapper) findAbsentSource() string {
	dependencies := slices.Concat(m.plan.stateDependencies[m.resource.Address], m.plan.stateDependencies[m.resource.PreviousAddress])
	for _, address := range dependencies {
		if !m.plan.getPresentSources()[address] && !harmlessSource().MatchString(address) && !m.plan.isPublicOrigin(address) &&
			(!strings.Contains(address, remoteStateType) || !m.plan.isPublicOrigin(address+".outputs")) {
			return address
		}
	}
	return ""
}
