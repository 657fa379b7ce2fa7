package terraform

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ExemptResource is a resource whose change needs no decision.
type ExemptResource struct {
	Address    string   `json:"address"`
	Operations []string `json:"operations"`
	// Attributes are those that the change sets or updates.
	Attributes []string `json:"attributes,omitempty"`
	// Exemption is the name of the first exemption that covers the change.
	Exemption string `json:"exemption"`
}

// ListExemptResources returns the resources that ListChanges leaves out because of p.Exemptions.
func (p *Plan) ListExemptResources() (exempt []ExemptResource) {
	if len(p.Exemptions.GetExemptions()) == 0 {
		return nil
	}
	for _, mapper := range p.readResources(nil) {
		exempt = mapper.appendExemptResource(exempt)
	}
	return exempt
}

func (m *resourceMapper) appendExemptResource(exempt []ExemptResource) []ExemptResource {
	p, r := m.plan, m.resource
	exemption := p.findExemption(r)
	if exemption == nil {
		return exempt
	}
	_, names := p.readRequestedValues(r)
	return append(exempt, ExemptResource{
		Address: r.formatAddress(), Operations: r.Change.Actions, Attributes: names, Exemption: exemption.GetName(),
	})
}

// findExemption returns nil unless one exemption covers all that the plan does with the resource.
func (p *Plan) findExemption(r *resourceChange) *pb.Exemption {
	if len(p.Exemptions.GetExemptions()) == 0 || !r.isManaged() || !r.hasRegularActions() || p.mayRunProvisioner(r) {
		return nil
	}
	values, names := p.readRequestedValues(r)
	if len(names) == 0 && slices.Contains(r.Change.Actions, "update") { // The plan does not show what changes.
		return nil
	}
	if !r.changesNoNamedObject(names) {
		return nil
	}
	for _, exemption := range p.Exemptions.GetExemptions() {
		if coversResource(exemption, r) && coversValues(exemption, values, names) {
			return exemption
		}
	}
	return nil
}

func (r *resourceChange) hasRegularActions() bool {
	return hasRegularValues(strings.Join(r.Change.Actions, ","), r.getOldValues(), r.getNewValues())
}

func coversResource(exemption *pb.Exemption, r *resourceChange) bool {
	return normalizeProvider(exemption.GetProvider()) == normalizeProvider(r.ProviderName) &&
		matchesAny(exemption.GetResourceTypes(), r.Type) && !matchesAny(exemption.GetExcludedTypes(), r.Type) &&
		!slices.ContainsFunc(r.Change.Actions, func(action string) bool { return !slices.Contains(exemption.GetOperations(), action) })
}

func coversValues(exemption *pb.Exemption, values attributes, names []string) bool {
	permitted := slices.Clone(exemption.GetAttributes())
	for _, requirement := range exemption.GetRequiredValues() {
		path, alternatives, _ := strings.Cut(requirement, "=")
		if text, isScalar := formatScalar(findValue(values, path)); !isScalar || !slices.Contains(strings.Split(alternatives, "|"), text) {
			return false
		}
		permitted = append(permitted, path)
	}
	return !slices.ContainsFunc(names, func(name string) bool { return !matchesAny(permitted, name) })
}

// readRequestedValues returns the resource's new values, and the sorted names of the attributes that the change sets or updates.
// In a creation, an attribute that the configuration leaves to the provider is not set.
func (p *Plan) readRequestedValues(r *resourceChange) (values attributes, names []string) {
	after := r.getNewValues()
	if slices.Contains(r.Change.Actions, "update") {
		return after, listDifferences(r.getOldValues(), after, isUnset)
	}
	values, configured := maps.Clone(after), p.findConfiguration(r.Address)
	for _, name := range listDifferences(nil, after, isUnset) {
		// The configuration in a plan omits dynamic blocks, so a known list or object always counts.
		_, isScalar := formatScalar(after[name])
		isSet := configured == nil && after[name] != false || configured != nil && configured.Expressions[name] != nil
		if r.write != nil {
			isSet = !isUnset(r.write.Config[name])
		}
		switch {
		case isSet || !isScalar && after[name] != unknownValue,
			after[name] == unknownValue && p.mayConfigure(r, name):
			names = append(names, name)
		case after[name] == unknownValue:
			delete(values, name)
		}
	}
	return values, names
}

// isUnset is isEmpty, except for false, which can turn off a protection that is on by default.
func isUnset(value any) bool { return isEmpty(value) && value != false }

// findValue returns the value at a dotted path, nil if there is none, or the placeholder that hides it.
func findValue(value any, path string) any {
	for step := range strings.SplitSeq(path, ".") {
		switch parent := value.(type) {
		case placeholder:
			return parent
		case attributes:
			value = parent[step]
		case []any:
			index, err := strconv.Atoi(step)
			if err != nil || index < 0 {
				return parent // A path without the index selects no scalar, so it meets no requirement.
			}
			if index >= len(parent) {
				return nil
			}
			value = parent[index]
		default:
			return nil
		}
	}
	return value
}

func formatScalar(value any) (text string, isScalar bool) {
	if isEmpty(value) {
		return "", true
	}
	switch value := value.(type) {
	case float64:
		return formatNumber(value), true
	case string, bool:
		return fmt.Sprint(value), true
	}
	return "", false
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return pattern == name || isPrefix && strings.HasPrefix(name, prefix)
	})
}

// normalizeProvider removes the host of a default registry. Terraform 0.12 names a provider as "aws" or "aws.ALIAS".
func normalizeProvider(address string) string {
	if name, _, _ := strings.Cut(address, "."); !strings.Contains(address, "/") {
		return "hashicorp/" + name
	}
	if host, name, _ := strings.Cut(address, "/"); host == "registry.terraform.io" || host == "registry.opentofu.org" {
		return name
	}
	return address
}
