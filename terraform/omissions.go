package terraform

import (
	"maps"
	"slices"
	"strings"
)

// These functions report what the JSON of a plan omits, and only the sources in an unencrypted saved plan rule out.

const savedPlanAdvice = "pass an unencrypted saved plan"

// lacksSources reports whether the plan has a root module of which only the JSON is known.
func (p *Plan) lacksSources() bool { return p.hasRootModule && !p.hasDeclarations() }

// mayOmitDefaultTags reports whether the resource's provider can have a dynamic default_tags block. A static one excludes that.
// The default tags of other resources are the only trace of such a block, and without that condition every plain rule would escalate.
func (m *resourceMapper) mayOmitDefaultTags() bool {
	return m.plan.lacksSources() && m.plan.hasAppliedDefaultTags && slices.ContainsFunc(m.listPossibleProviders(), func(block *providerBlock) bool {
		return isEmpty(findValue(m.plan.document.Configuration.Providers[block.key], "expressions.default_tags"))
	})
}

// inputReference matches each reference that does not name a resource.
var inputReference = compileLazily(`^(data|local|module|path|terraform|var)\.`)

// hasComputedProviderTags reports whether the JSON shows default tags that use a resource or a function.
// It shows a function only as an expression that is not constant and has no reference.
func (p *Plan) hasComputedProviderTags() bool {
	for _, provider := range p.document.Configuration.Providers {
		expression, exists := findValue(provider, "expressions.default_tags.0.tags").(attributes)
		references, _ := expression["references"].([]any)
		if exists && len(expression) == 0 || slices.ContainsFunc(references, func(reference any) bool {
			text, _ := reference.(string)
			return !inputReference().MatchString(text)
		}) {
			return true
		}
	}
	return false
}

// detectDefaultTags reports whether a resource of the plan or its state has a tag from its provider.
func (p *Plan) detectDefaultTags() bool {
	return slices.ContainsFunc(p.document.ResourceChanges, func(resource resourceChange) bool {
		return hasDefaultTag(resource.Change.Before) || hasDefaultTag(resource.Change.After)
	}) || slices.ContainsFunc(p.document.PriorState.Values.RootModule.listResources(), func(resource stateResource) bool { return hasDefaultTag(resource.Values) })
}

// hasDefaultTag ignores empty values in tags_all, which the provider plans for the null values in tags.
func hasDefaultTag(values any) bool {
	ownTags := readTags(values, "tags")
	for key, value := range readTags(values, "tags_all") {
		if ownTags[key] == nil && !isEmpty(value) {
			return true
		}
	}
	return false
}

// listPossibleProviders is m.providers, or all blocks if the JSON can name the wrong one, as it does if a module gives the provider another local name.
func (m *resourceMapper) listPossibleProviders() []*providerBlock {
	if m.plan.lacksSources() && strings.HasPrefix(m.resource.Address, "module.") {
		return slices.Collect(maps.Values(m.plan.listProviderBlocks(m.resource.ProviderName)))
	}
	return m.providers
}
