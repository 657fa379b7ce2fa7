package terraform

import (
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// This file follows the tags of provider blocks back to their inputs.

// tagFunctions give a sensitive result only for a sensitive argument.
var tagFunctions = []string{"format", "join", "lookup", "lower", "merge", "tomap", "tostring", "upper"}

// impureFunction matches the functions whose result can be unknown although their arguments are known.
var impureFunction = compileLazily(`^(bcrypt|(plan)?timestamp|template(file|string)|uuid)$|::`)

// mayHaveSensitiveProviderTags is false only if the sources show the tags of all provider blocks to be loggable.
func (p *Plan) mayHaveSensitiveProviderTags() bool { return p.mayHaveOtherTagInputs(false) }

// mayHaveUnknownProviderTags is false only if the sources show the tags of all provider blocks to be known while planning.
func (p *Plan) mayHaveUnknownProviderTags() bool { return p.mayHaveOtherTagInputs(true) }

// mayHaveOtherTagInputs applies hasOtherInputs to the tags of all provider blocks.
func (p *Plan) mayHaveOtherTagInputs(allowsSensitive bool) bool {
	search := inputSearch{plan: p, allowsSensitive: allowsSensitive, loggableVariables: p.listFixedVariables(), isVisited: map[*hcl.Attribute]bool{}}
	return !p.hasDeclarations() || slices.ContainsFunc(p.declarations.providers, func(provider providerDeclaration) bool {
		return provider.hasDynamicTags || search.hasOtherInputs(provider.module, provider.arguments["tags"]) ||
			search.hasOtherInputs(provider.module, provider.arguments["default_labels"])
	})
}

// inputSearch finds the inputs that can be unknown while planning and, unless allowsSensitive is set, those that can be sensitive.
type inputSearch struct {
	plan              *Plan
	allowsSensitive   bool
	loggableVariables attributes
	isVisited         map[*hcl.Attribute]bool
}

// hasOtherInputs reports whether argument, which can be nil, has such an input. It skips an argument that it has visited.
func (s *inputSearch) hasOtherInputs(module string, argument *hcl.Attribute) (isFound bool) {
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
			isFound = isFound || impureFunction().MatchString(call.Name) || !s.allowsSensitive && !slices.Contains(tagFunctions, call.Name)
		}
		return nil
	})
	return isFound || slices.ContainsFunc(root.Variables(), func(reference hcl.Traversal) bool { return s.isOtherInput(module, reference) })
}

func (s *inputSearch) searchBlock(key blockKey, argumentName string) bool {
	declared := s.plan.declarations.arguments[key]
	return len(declared) != 1 || s.hasOtherInputs(key.module, declared[0][argumentName])
}

func (s *inputSearch) isOtherInput(module string, reference hcl.Traversal) bool {
	names := listReferenceNames(reference)
	switch root, name := names[0], names[1]; {
	case root == "local":
		return s.searchBlock(blockKey{module, "local." + name}, name)
	case root == "terraform":
		return name != "workspace"
	case root == "var" && module == "":
		_, isLoggable := s.loggableVariables[name]
		isSensitive := s.plan.document.Configuration.RootModule.Variables[name].Sensitive
		return !isLoggable && (!s.allowsSensitive || !isSensitive || slices.Contains(s.plan.declarations.ephemeralVariables, name))
	case !s.allowsSensitive || name == "":
		return true
	case root == "var":
		return s.searchBlock(findModuleCall(module), name)
	case root == "module":
		return s.searchOutputs(joinAddress(module, "module."+name))
	case root == "data":
		return !s.plan.wasReadWhilePlanning(joinAddress(module, strings.Join(names[:3], ".")))
	default:
		return root != "path"
	}
}

// searchOutputs reports whether any output of module has other inputs, or the sources have none of its outputs.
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
