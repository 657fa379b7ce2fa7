package terraform

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// A state keeps the dependencies with which each object was last written. One that the plan lacks can have been an unmarked copy.

// harmlessSource matches a result of trimModules for a data source that returns no identifier of an object, or for an ephemeral resource, whose values enter no state.
var harmlessSource = compileLazily(`^(ephemeral\.[^.]+|data\.aws_iam_policy_document)\.[^.]+$`)

// isPublicLocationSource reports whether address is a data source that returns only a location, and no secret can have determined that.
// A region can be an argument of the data source, which the plan shows only while it has the block.
func (p *planMapper) isPublicLocationSource(address string) bool {
	mode, rest, _ := strings.Cut(trimModules(address), ".")
	if mode != "data" || slices.Max(append(slices.Collect(maps.Values(p.getLocationOrigins())), "")) != "" {
		return false
	}
	switch sourceType, _, _ := strings.Cut(rest, "."); sourceType {
	case "aws_caller_identity", "aws_partition":
		return true
	case "aws_availability_zones", "aws_region":
		if _, isConfigured := p.configuredResources[address]; !isConfigured || !p.hasDeclarations() {
			return isConfigured && p.findSensitiveInput() == ""
		}
		graph := p.declarations.references
		_, hasSensitiveArgument := graph.findReference(graph[address], p.isSensitiveReference)
		return !hasSensitiveArgument
	}
	return false
}

// markingTypes are those of readOnlyType whose schema has a sensitive attribute.
var markingTypes = newNameSet(`aws_secretsmanager_secret_version aws_ssm_parameter`)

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

// previousStateMember, in a saved plan, has the state from before the refresh.
const previousStateMember = "tfstate-prev"

// readPreviousSources sets p.previousSources from the content of previousStateMember.
func (p *Plan) readPreviousSources(state []byte) {
	p.previousSources = map[string]bool{}
	for _, resource := range gjson.GetBytes(state, `resources.#(mode=="data")#`).Array() {
		if resource.Get("instances.0").Exists() {
			module := instanceKey().ReplaceAllString(resource.Get("module").Str, "")
			p.previousSources[joinAddress(module, "data."+resource.Get("type").Str+"."+resource.Get("name").Str)] = true
		}
	}
}

// mayHaveReturnedCopy reports whether the configured data source at address, which has no instance or is postponed, can have returned an unmarked copy.
// The plan lacks its values, so it is harmless only if nothing in the plan is sensitive, and its type is known to return no secret.
func (p *planMapper) mayHaveReturnedCopy(address string) bool {
	sourceType, _, _ := strings.Cut(strings.TrimPrefix(trimModules(address), "data."), ".")
	if p.findSensitiveInput() != "" || !readOnlyType().MatchString(sourceType) || markingTypes[sourceType] {
		return true
	}
	if p.previousSources == nil || !p.hasDeclarations() {
		return false
	}
	graph := p.declarations.references
	_, hasSensitiveArgument := graph.findReference(graph[address], p.isSensitiveReference)
	isPostponed := slices.ContainsFunc(p.plannedChanges, func(r resourceChange) bool {
		return !r.isManaged() && instanceKey().ReplaceAllString(r.Address, "") == address
	})
	return hasSensitiveArgument || p.previousSources[address] && !isPostponed
}

// listPresentSources returns the addresses, without instance keys, of the resources whose values the plan has, and of the blocks without values that hide no copy.
func (p *planMapper) listPresentSources() map[string]bool {
	addresses := map[string]bool{}
	for _, r := range p.document.PriorState.Values.RootModule.listResources() {
		addresses[instanceKey().ReplaceAllString(r.Address, "")] = true
	}
	for _, r := range p.listMoves() {
		addresses[instanceKey().ReplaceAllString(r.PreviousAddress, "")] = true
	}
	for address, r := range p.configuredResources { // A block without instances is a dependency too.
		addresses[address] = addresses[address] || r.isManaged() || !p.mayHaveReturnedCopy(address)
	}
	return addresses
}

// findAbsentSource returns a dependency of the resource's old object that the plan lacks and publicOutput does not list, or "".
// A remote state counts even if the plan has it, because it can have dropped the output that the object has read.
func (m *resourceMapper) findAbsentSource() string {
	dependencies := slices.Concat(m.plan.stateDependencies[m.resource.Address], m.plan.stateDependencies[m.resource.PreviousAddress])
	for _, address := range dependencies {
		switch {
		case harmlessSource().MatchString(trimModules(address)), m.plan.isPublicOrigin(address), m.plan.isPublicLocationSource(address):
		case strings.Contains("."+address, ".data."+remoteStateType+"."):
			if !m.plan.isPublicOrigin(address + ".outputs") {
				return address + ".outputs"
			}
		case !m.plan.getPresentSources()[address]:
			return address
		}
	}
	return ""
}
