package terraform

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
)

// A plan lacks the values of ephemeral objects, and those of most variables and outputs of modules.
// Whether a reference reads a sensitive value therefore follows from the declarations as well as from the marked values.

// addSensitiveDeclaration adds a marked element to the node of block if that is a sensitive or ephemeral variable or output.
func (g referenceGraph) addSensitiveDeclaration(module string, block *hcl.Block, arguments hcl.Attributes) {
	isSet := func(name string) bool {
		return arguments[name] != nil && evaluateSource(arguments[name].Expr, nil) != false
	}
	switch {
	case block.Type != "variable" && block.Type != "output", !isSet("sensitive") && !isSet("ephemeral"):
	case block.Type == "variable":
		address := joinAddress(module, "var."+block.Labels[0])
		g[address] = append(g[address], sourceReference{isMarked: true, declaration: address})
	default:
		g[module] = append(g[module], sourceReference{argument: block.Labels[0], isMarked: true, declaration: joinAddress(module, block.Labels[0])})
	}
}

// getOrigin returns the name under which publicOutput can list what r reads.
func (r sourceReference) getOrigin() string {
	if r.isMarked {
		return cmp.Or(r.declaration, sensitiveCallOrigin)
	}
	return r.getAddress()
}

// isSensitiveReference reports whether r reads a sensitive value of any length, or a part of one, that is not declared public.
func (p *planMapper) isSensitiveReference(r sourceReference) bool {
	if (r.isMarked || strings.HasPrefix(trimModules(r.target), "ephemeral.")) && !p.isPublicOrigin(r.getOrigin()) {
		return true
	}
	return slices.ContainsFunc(p.sensitiveValues, func(v sensitiveValue) bool {
		attribute, isAttribute := strings.CutPrefix(v.origin, r.target+".")
		return v.origin == r.target || v.origin == r.getAddress() || r.attribute == "" && isAttribute && !strings.Contains(attribute, ".")
	}) && !p.isPublicOrigin(r.getAddress())
}

// isPublicOrigin reports whether publicOutput lists origin or, for a root variable, each text in its value.
func (p *planMapper) isPublicOrigin(origin string) bool {
	publicTexts := append(p.listPublicTexts(), "")
	if slices.Contains(publicTexts, strings.ToLower(origin)) {
		return true
	}
	name, isRootVariable := strings.CutPrefix(origin, "var.")
	variable, hasValue := p.document.Variables[name]
	if !isRootVariable || !hasValue || slices.Contains(p.declarations.ephemeralVariables, name) || p.document.Configuration.RootModule.Variables[name].Ephemeral {
		return false
	}
	texts := listMarkedTexts(variable.Value, true)
	return isUnset(variable.Value) || strings.Join(texts, "") != "" && !slices.ContainsFunc(texts, func(text string) bool { return !slices.Contains(publicTexts, text) })
}

// addDefaultTagCopies adds to origins each attribute that can hold a default tag with a sensitive origin. A plan marks no default tag.
func (p *planMapper) addDefaultTagCopies(origins map[string]string) {
	origin := p.findDefaultTagOrigin(origins)
	if origin == "" {
		return
	}
	for _, r := range p.listResourceValues() {
		for name, value := range r.Values {
			if (name == "tags_all" || name == "tags" && !r.isManaged()) && !isUnset(value) {
				address := instanceKey().ReplaceAllString(r.Address, "")
				origins[address], origins[address+"."+name] = origin, origin
			}
		}
	}
}

// findDefaultTagOrigin returns a sensitive value from which a default tag can derive, also through one of copies, or "".
func (p *planMapper) findDefaultTagOrigin(copies map[string]string) string {
	if p.hasDeclarations() {
		graph := p.declarations.references
		references := slices.DeleteFunc(slices.Clone(graph[providerNode]), func(r sourceReference) bool { return r.argument != "default_tags" && r.argument != "dynamic" })
		found, _ := graph.findReference(references, func(r sourceReference) bool { return p.isSensitiveReference(r) || copies[r.getAddress()] != "" })
		return cmp.Or(copies[found.getAddress()], found.getOrigin())
	}
	if !p.mayHaveComputedDefaultTags() {
		return ""
	}
	// The JSON omits local values and function calls, so tags that are not constant can have any origin.
	origins := listSensitiveDeclarations("", p.document.Configuration.RootModule)
	for _, value := range p.sensitiveValues {
		origins = append(origins, value.origin)
	}
	origins = append(origins, sensitiveCallOrigin)
	return cmp.Or(slices.DeleteFunc(origins, func(origin string) bool { return strings.HasPrefix(origin, "output.") || p.isPublicOrigin(origin) })...)
}

// mayHaveComputedDefaultTags is false only if the plan's JSON shows that the default tags of each provider are constant or absent.
func (p *Plan) mayHaveComputedDefaultTags() bool {
	resources := slices.DeleteFunc(p.listResourceValues(), func(r stateResource) bool { return !r.mayShowDefaultTag() })
	for _, provider := range p.document.Configuration.Providers {
		block, isStatic := findValue(provider, "expressions.default_tags.0").(attributes)
		if block["tags"] != nil && !isConstantExpression(block["tags"]) {
			return true
		}
		// The JSON omits a dynamic block, so only the values of the provider's resources reveal one. Older formats lack full_name.
		name, _ := findValue(provider, "full_name").(string)
		usesProvider := func(r stateResource) bool {
			return name == "" || normalizeProvider(name) == normalizeProvider(r.ProviderName)
		}
		if !isStatic && slices.ContainsFunc(resources, usesProvider) {
			return true
		}
	}
	return false
}

// mayShowDefaultTag, unlike hasDefaultTag, counts a tag with an empty value, because its key can be sensitive.
func (r stateResource) mayShowDefaultTag() bool {
	ownTags := readTags(r.Values, "tags")
	for key := range readTags(r.Values, "tags_all") {
		if ownTags[key] == nil {
			return true
		}
	}
	return r.Type == "aws_default_tags" && len(ownTags) > 0
}

// listSensitiveDeclarations returns the addresses of the sensitive or ephemeral variables and module outputs in a plan's JSON.
func listSensitiveDeclarations(address string, module moduleConfiguration) (addresses []string) {
	for _, name := range slices.Sorted(maps.Keys(module.Variables)) {
		if variable := module.Variables[name]; variable.Sensitive || variable.Ephemeral {
			addresses = append(addresses, joinAddress(address, "var."+name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(module.Outputs)) {
		if output := module.Outputs[name]; address != "" && (findValue(output, "sensitive") == true || findValue(output, "ephemeral") == true) {
			addresses = append(addresses, joinAddress(address, name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(module.ModuleCalls)) {
		addresses = append(addresses, listSensitiveDeclarations(joinAddress(address, "module."+name), module.ModuleCalls[name].Module)...)
	}
	return addresses
}
