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
func (m *resourceMapper) mayOmitDefaultTags() bool {
	return m.plan.lacksSources() && slices.ContainsFunc(m.listPossibleProviders(), func(block *providerBlock) bool {
		return isEmpty(findValue(m.plan.document.Configuration.Providers[block.key], "expressions.default_tags"))
	})
}

// listPossibleProviders is m.providers, or all blocks if the JSON can name the wrong one, as it does if a module gives the provider another local name.
func (m *resourceMapper) listPossibleProviders() []*providerBlock {
	if m.plan.lacksSources() && strings.HasPrefix(m.resource.Address, "module.") {
		return slices.Collect(maps.Values(m.plan.listProviderBlocks(m.resource.ProviderName)))
	}
	return m.providers
}
