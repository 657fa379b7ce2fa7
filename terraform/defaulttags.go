package terraform

import (
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// With one unknown default tag, the provider plans none of them, and the plan has no trace of that.
// This file proves that the default tags are known. It evaluates no expression, and any doubt counts as unknown.

// impureFunction matches the functions whose result can be unknown although their arguments are known.
var impureFunction = compileLazily(`^(bcrypt|(plan)?timestamp|template(file|string)|uuid)$|::`)

// mayOmitDefaultTags reports whether the planned tags_all can lack a default tag.
func (m *resourceMapper) mayOmitDefaultTags() bool {
	if m.after["tags_all"] == nil || m.plan.hasKnownProviderTags {
		return false
	}
	// For a security group, the provider then plans the tags_all of the state.
	mayBeCopy := m.isUpdate && m.isSecurityGroup() && !slices.Contains(m.resource.listChangedAttributes(), "tags_all")
	if hasDefaultTag(m.after) && !hasUnknown(m.after["tags_all"]) && !mayBeCopy {
		return false
	}
	return m.plan.hasDeclarations() || slices.ContainsFunc(m.listPossibleProviders(), func(provider *providerBlock) bool {
		// The JSON omits a dynamic block. A static one excludes it.
		block, isStatic := findValue(m.plan.document.Configuration.Providers[provider.key], "expressions.default_tags.0").(attributes)
		return !isStatic || block["tags"] != nil && !isConstantExpression(block["tags"])
	})
}

// hasDefaultTag ignores empty values in tags_all, which the provider plans for the null values in tags.
func hasDefaultTag(values attributes) bool {
	ownTags := readTags(values, "tags")
	for key, value := range readTags(values, "tags_all") {
		if ownTags[key] == nil && !isEmpty(value) {
			return true
		}
	}
	return false
}

// mayHaveUnknownProviderTags is false only if the sources show the tags of all provider blocks to be known while planning.
func (p *Plan) mayHaveUnknownProviderTags() bool {
	search := inputSearch{plan: p, isVisited: map[*hcl.Attribute]bool{}}
	return !p.hasDeclarations() || slices.ContainsFunc(p.declarations.providers, func(provider providerDeclaration) bool {
		return provider.hasDynamicTags || search.hasUnknownInputs(provider.module, provider.arguments["tags"])
	})
}

// inputSearch finds the inputs that can be unknown while planning.
type inputSearch struct {
	plan      *Plan
	isVisited map[*hcl.Attribute]bool
}

// hasUnknownInputs reports whether argument, which can be nil, has such an input. It skips an argument that it has visited.
func (s *inputSearch) hasUnknownInputs(module string, argument *hcl.Attribute) (isFound bool) {
	if argument == nil || s.isVisited[argument] {
		return false
	}
	s.isVisited[argument] = true
	root, isNativeSyntax := argument.Expr.(hclsyntax.Expression)
	if !isNativeSyntax {
		return true
	}
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		if call, isCall := node.(*hclsyntax.FunctionCallExpr); isCall {
			isFound = isFound || impureFunction().MatchString(call.Name)
		}
		return nil
	})
	return isFound || slices.ContainsFunc(root.Variables(), func(reference hcl.Traversal) bool { return s.isUnknownInput(module, reference) })
}

func (s *inputSearch) searchBlock(key blockKey, argumentName string) bool {
	declared := s.plan.declarations.arguments[key]
	return len(declared) != 1 || s.hasUnknownInputs(key.module, declared[0][argumentName])
}

func (s *inputSearch) isUnknownInput(module string, reference hcl.Traversal) bool {
	switch root, name := reference.RootName(), getReferenceName(reference, 1); {
	case name == "":
		return true
	case root == "local":
		return s.searchBlock(blockKey{module, "local." + name}, name)
	case root == "terraform":
		return name != "workspace"
	case root == "var" && module == "":
		return slices.Contains(s.plan.declarations.ephemeralVariables, name)
	case root == "var":
		callStart := strings.LastIndex(module, ".") - len("module")
		return s.searchBlock(blockKey{strings.TrimSuffix(module[:callStart], "."), module[callStart:]}, name)
	case root == "module":
		return s.searchOutputs(joinAddress(module, "module."+name))
	case root == "data":
		return !s.plan.wasReadWhilePlanning(joinAddress(module, "data."+name+"."+getReferenceName(reference, 2)))
	default:
		return root != "path"
	}
}

// searchOutputs reports whether any output of module has unknown inputs, or the sources have none of its outputs.
func (s *inputSearch) searchOutputs(module string) bool {
	hasOutput := false
	for key := range s.plan.declarations.arguments {
		if key.module == module && strings.HasPrefix(key.name, "output.") {
			if hasOutput = true; s.searchBlock(key, "value") {
				return true
			}
		}
	}
	return !hasOutput
}

// wasReadWhilePlanning reports whether the state has the data source at address, and the plan postpones none of its instances.
func (p *Plan) wasReadWhilePlanning(address string) bool {
	isInstance := func(other string) bool { return instanceKey().ReplaceAllString(other, "") == address }
	return slices.ContainsFunc(p.document.PriorState.Values.RootModule.listResources(), func(resource stateResource) bool { return isInstance(resource.Address) }) &&
		!slices.ContainsFunc(p.document.ResourceChanges, func(resource resourceChange) bool { return isInstance(resource.Address) })
}
