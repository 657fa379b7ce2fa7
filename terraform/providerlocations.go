package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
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
			return fmt.Errorf("a provider can derive its %s from %s, which is %w; if the %[1]s is no secret, list its value in the root output %[4]s",
				name, origin, ErrSensitiveValue, publicOutput)
		}
	}
	return nil
}

// listLocations returns, in lower case, the values that the resource has for name, which is one of locationAttributes.
func (m *resourceMapper) listLocations(name string) []string {
	values := []any{m.before[name], m.after[name]}
	if name == "region" {
		values = append(values, m.findRegion(), parseRegion(m.before["arn"]))
	}
	if name == "account_id" && IsAWSProvider(m.resource.ProviderName) {
		values = append(values, m.findBoundAccount(), parseAccount(m.before["arn"]))
	}
	return listMarkedTexts(values, true)
}

// parseRegion returns "" unless arn is an ARN with a region.
func parseRegion(arn any) string {
	const regionField = 3
	if fields := strings.Split(fmt.Sprint(arn), ":"); len(fields) > regionField {
		return fields[regionField]
	}
	return ""
}

// listLocations returns, in lower case, the known values that r has for name, which is one of locationAttributes.
func (r stateResource) listLocations(name string) []string {
	values := []any{r.Values[name]}
	switch {
	case name == "region" && r.Type == "aws_region":
		values = append(values, r.Values["id"])
	case name == "region":
		values = append(values, parseRegion(r.Values["arn"]))
	case name == "account_id":
		values = append(values, parseAccount(r.Values["arn"]))
	}
	return listMarkedTexts(slices.DeleteFunc(values, func(value any) bool { return !isKnownText(value) }), true)
}

// independentSources has, for each of locationAttributes, the types of data sources whose results do not depend on it.
var independentSources = map[string]map[string]bool{
	"account_id": newNameSet(`aws_iam_policy_document aws_partition aws_region`),
	"region":     newNameSet(`aws_caller_identity aws_iam_policy_document`),
}

// addLocationCopies adds to origins each attribute that can reveal a location that is sensitive and not declared public:
// one that contains it, and each one that a data source has read there. A data source without a location can have any of the plan's.
func (p *planMapper) addLocationCopies(origins map[string]string) {
	locationOrigins, publicTexts := p.listLocationOrigins(origins), p.listPublicTexts()
	isPrivate := func(text string) bool { return !slices.Contains(publicTexts, strings.ToLower(text)) }
	for _, name := range slices.Sorted(maps.Keys(locationOrigins)) {
		origin := locationOrigins[name]
		if origin == "" {
			continue
		}
		var planLocations []string
		for _, r := range p.getResourceValues() {
			planLocations = append(planLocations, r.listLocations(name)...)
		}
		planLocations = slices.Compact(slices.Sorted(slices.Values(planLocations)))
		for _, r := range p.getResourceValues() {
			address, locations := instanceKey().ReplaceAllString(r.Address, ""), r.listLocations(name)
			if len(locations) == 0 {
				locations = planLocations
			}
			private := slices.DeleteFunc(slices.Clone(locations), func(text string) bool { return !isPrivate(text) })
			isReadThere := !r.isManaged() && !independentSources[name][r.Type] && (len(locations) == 0 || len(private) > 0)
			for attribute, value := range r.Values {
				hasLocation := slices.ContainsFunc(listMarkedTexts(value, len(private) > 0), func(text string) bool {
					return slices.ContainsFunc(private, func(location string) bool { return strings.Contains(text, location) })
				})
				if (isReadThere || hasLocation) && isPrivate(address+"."+attribute) && !p.isConfigured(r.Address, attribute) {
					origins[address], origins[address+"."+attribute] = origin, origin
				}
			}
		}
	}
}

// splitRoleBlocks takes the arguments and references of a provider. In JSON syntax, a nested block is one argument,
// so it replaces the references of each of roleBlocks by those of its members.
func splitRoleBlocks(module string, arguments hcl.Attributes, references []sourceReference) []sourceReference {
	for _, name := range roleBlocks {
		if arguments[name] == nil {
			continue
		}
		if _, isNativeSyntax := arguments[name].Expr.(hclsyntax.Expression); isNativeSyntax {
			continue
		}
		references = slices.DeleteFunc(references, func(r sourceReference) bool { return r.argument == name })
		blocks, _ := hcl.ExprList(arguments[name].Expr)
		if len(blocks) == 0 {
			blocks = []hcl.Expression{arguments[name].Expr}
		}
		for _, block := range blocks {
			members, diagnostics := hcl.ExprMap(block)
			if diagnostics.HasErrors() {
				references = append(references, listArgumentReferences(module, name, &hcl.Attribute{Name: name, Expr: block})...)
			}
			for _, member := range members {
				key, _ := evaluateSource(member.Key, nil).(string)
				references = append(references, listArgumentReferences(module, name, &hcl.Attribute{Name: cmp.Or(key, name), Expr: member.Value})...)
			}
		}
	}
	return references
}

// listLocationReferences returns the references of all provider blocks that can determine name, which is one of locationAttributes.
func (p *planMapper) listLocationReferences(name string) (references []sourceReference) {
	all := p.declarations.references[providerNode]
	iterators := slices.DeleteFunc(slices.Clone(all), func(r sourceReference) bool {
		return r.innerArgument != "role_arn" || !slices.Contains([]string{"value", "key", ""}, r.target[strings.LastIndex(r.target, ".")+1:])
	})
	for _, r := range all {
		switch {
		case slices.Contains(listLocationArguments(name), r.innerArgument), r.argument == "for_each":
			references = append(references, r)
		case name != "account_id":
		case slices.Contains(roleBlocks, r.innerArgument), r.argument == "dynamic": // In JSON syntax, a dynamic block is one argument.
			references = append(references, r)
		case slices.Contains(roleBlocks, r.argument) && r.innerArgument == "for_each":
			references = append(references, narrowCollection(r, iterators)...)
		}
	}
	return references
}

// listLocationOrigins returns, for each of locationAttributes, a sensitive value or one of copies from which a provider's argument can derive, or "".
func (p *planMapper) listLocationOrigins(copies map[string]string) map[string]string {
	origins := map[string]string{}
	for name := range locationAttributes {
		if !p.hasDeclarations() {
			if slices.ContainsFunc(listLocationArguments(name), p.hasIndirectProviderArgument) {
				origins[name] = cmp.Or(p.findSensitiveInput(), slices.Max(append(slices.Collect(maps.Keys(copies)), "")))
			}
			continue
		}
		graph, references := p.declarations.references, p.listLocationReferences(name)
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
