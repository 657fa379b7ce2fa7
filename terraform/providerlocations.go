package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A provider copies arguments of its own block, such as the region, into each resource and its identifiers, and never with a mark.
// The reference graph has one node for all provider blocks, so an argument of one block counts for every resource that has such a location.

// accountArguments select the account of the AWS provider. role_arn is in one of roleBlocks.
var (
	accountArguments = []string{"allowed_account_ids", "profile", "role_arn"}
	roleBlocks       = []string{"assume_role", "assume_role_with_web_identity"}
)

// listLocationArguments returns the arguments of a provider that can determine name, which is one of locationAttributes.
func listLocationArguments(name string) []string {
	if name == "account_id" {
		return append([]string{name}, accountArguments...)
	}
	return []string{name}
}

// checkProviderLocations returns ErrSensitiveValue if one of the resource's locationAttributes can derive from a sensitive value in a provider block.
func (m *resourceMapper) checkProviderLocations() error {
	if m.state == stateExempt {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(locationAttributes)) {
		origin := m.plan.getLocationOrigins()[name]
		isPrivate := func(text string) bool { return text != "" && !slices.Contains(m.plan.listPublicTexts(), text) }
		if origin != "" && slices.ContainsFunc(m.listLocations(name), isPrivate) {
			return fmt.Errorf("a provider can derive its %s from %s, which is %w; if the %[1]s is no secret, list its value or that origin in the root output %[4]s",
				name, origin, ErrSensitiveValue, publicOutput)
		}
	}
	return nil
}

// listLocations returns, in lower case, the values that the resource has for name, which is one of locationAttributes.
func (m *resourceMapper) listLocations(name string) []string {
	values := []any{m.before[name], m.after[name]}
	if name == "region" {
		const regionField = 3
		values = append(values, m.findRegion())
		if fields := strings.Split(fmt.Sprint(m.before["arn"]), ":"); len(fields) > regionField {
			values = append(values, fields[regionField])
		}
	}
	if name == "account_id" && IsAWSProvider(m.resource.ProviderName) {
		values = append(values, m.findBoundAccount(), parseAccount(m.before["arn"]))
	}
	return listMarkedTexts(values, true)
}

// listLocationOrigins returns, for each of locationAttributes, a sensitive value or an unmarked copy from which a provider's argument can derive, or "".
func (p *planMapper) listLocationOrigins() map[string]string {
	origins, copies := map[string]string{}, p.getUnmarkedCopies()
	for name := range locationAttributes {
		if !p.hasDeclarations() {
			if slices.ContainsFunc(listLocationArguments(name), p.hasIndirectProviderArgument) {
				origins[name] = cmp.Or(p.findSensitiveInput(), slices.Max(append(slices.Collect(maps.Keys(copies)), "")))
			}
			continue
		}
		graph := p.declarations.references
		references := slices.DeleteFunc(slices.Clone(graph[providerNode]), func(r sourceReference) bool {
			// In JSON syntax, a nested block is one argument.
			maySetRole := slices.Contains(roleBlocks, r.innerArgument) || r.argument == "dynamic" || slices.Contains(roleBlocks, r.argument) && r.innerArgument == "for_each"
			return !slices.Contains(listLocationArguments(name), r.innerArgument) && r.argument != "for_each" && (name != "account_id" || !maySetRole)
		})
		found, isFound := p.getStructureGraph().findReference(references, p.isSensitiveOperand)
		if !isFound {
			found, isFound = graph.findReference(references, func(r sourceReference) bool { return p.readsCopy(r, copies) })
		}
		if !isFound {
			found, isFound = p.findSensitiveSelector(references)
		}
		if isFound {
			origins[name] = cmp.Or(found.findRemoteOutput(), found.getOrigin())
		}
	}
	return origins
}

// hasIndirectProviderArgument reports whether the plan's JSON has a provider whose argument name refers to more than public root variables.
func (p *planMapper) hasIndirectProviderArgument(name string) bool {
	for key, provider := range p.document.Configuration.Providers {
		blocks := []any{provider["expressions"]}
		for _, blockType := range roleBlocks {
			blocks = append(blocks, listElements(findValue(provider, "expressions."+blockType))...)
		}
		var references []any
		for _, block := range blocks {
			blockReferences, _ := findValue(block, name+".references").([]any)
			references = append(references, blockReferences...)
		}
		for _, reference := range references {
			variable, isVariable := strings.CutPrefix(instanceKey().ReplaceAllString(fmt.Sprint(reference), ""), "var.")
			variable, _, _ = strings.Cut(variable, ".")
			declared := p.document.Configuration.RootModule.Variables[variable]
			if !isVariable || parseProviderKey(key).module != "" || (declared.Sensitive || declared.Ephemeral) && !p.isPublicOrigin("var."+variable) {
				return true
			}
		}
	}
	return false
}
