package terraform

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// A selector is an operand that determines a result without passing its mark to it: the key of an object's element, and an argument of
// can or try that can fail. The result reveals something about the selector, so it counts as sensitive if the selector does.

// listSelectorRanges takes an expression in either syntax. The ranges of a result from JSON syntax are not those of the file.
func listSelectorRanges(expression hcl.Expression) (ranges []hcl.Range) {
	for _, root := range listNativeExpressions(expression) {
		if root == nil {
			continue
		}
		for _, selector := range listSelectors(root) {
			ranges = append(ranges, selector.Range())
		}
	}
	return ranges
}

// listSelectors includes the collection of a for expression whose element is in a selector.
func listSelectors(root hclsyntax.Expression) (selectors []hclsyntax.Expression) {
	var loops []*hclsyntax.ForExpr
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		switch node := node.(type) {
		case *hclsyntax.ForExpr:
			loops = append(loops, node)
		case *hclsyntax.IndexExpr:
			selectors = append(selectors, node.Key)
		case *hclsyntax.FunctionCallExpr:
			name := strings.TrimPrefix(node.Name, "core::")
			for index, argument := range node.Args {
				_, isReference := argument.(*hclsyntax.ScopeTraversalExpr) // Its failure depends on no scalar.
				if !isReference && (name == "can" || name == "try" && index < len(node.Args)-1) {
					selectors = append(selectors, argument)
				}
			}
		}
		return nil
	})
	for _, loop := range slices.Backward(loops) { // An inner loop can iterate over the element of an outer one.
		isElement := func(variable hcl.Traversal) bool { return variable.RootName() == loop.ValVar }
		if slices.ContainsFunc(selectors, func(selector hclsyntax.Expression) bool { return slices.ContainsFunc(selector.Variables(), isElement) }) {
			selectors = append(selectors, loop.CollExpr)
		}
	}
	return selectors
}

// markIteratedSelectors takes the references of one block. If a selector has each.value, or the value of a dynamic block, each for_each becomes a selector.
func markIteratedSelectors(references []sourceReference) []sourceReference {
	if slices.ContainsFunc(references, func(r sourceReference) bool { return r.isSelector && strings.HasSuffix(r.target, ".value") }) {
		for index, r := range references {
			references[index].isSelector = r.isSelector || r.innerArgument == "for_each"
		}
	}
	return references
}

// buildLoggedGraph returns the references without those in the unlisted arguments of resources. listUnmarkedCopies finds what a provider copies from these.
func (p *Plan) buildLoggedGraph() referenceGraph {
	graph := maps.Clone(p.declarations.references)
	for address := range p.declarations.resources {
		if !strings.Contains("."+address, ".terraform_data.") && len(graph[address]) > 0 {
			graph[address] = slices.DeleteFunc(slices.Clone(graph[address]), func(r sourceReference) bool {
				return !listedAttributes[r.argument] && !policyAttributes[r.argument] && !slices.Contains(indirectArguments, r.argument)
			})
		}
	}
	return graph
}

// checkSelectors returns ErrSensitiveValue if a listed argument or an instance key of the resource can depend on a sensitive selector.
func (m *resourceMapper) checkSelectors() error {
	if !m.plan.hasDeclarations() {
		return m.checkHiddenSelectors()
	}
	var origin sourceReference
	graph := m.plan.getLoggedGraph()
	if _, isFound := graph.findReference(m.listLoggedReferences(m.isLoggedArgument), func(r sourceReference) (isSensitive bool) {
		if r.isSelector {
			origin, isSensitive = graph.findReference([]sourceReference{r}, m.plan.isSensitiveReference)
		}
		return isSensitive
	}); !isFound {
		return nil
	}
	return fmt.Errorf("an argument can depend on %s, which is %w; an index, try and can drop its mark, so keep it out of them, or, if it is no secret, "+
		"list its origin in the root output %s", origin.getOrigin(), ErrSensitiveValue, publicOutput)
}

// checkHiddenSelectors is checkSelectors for the JSON alone, which has only the references of an argument, and none of a local value.
func (m *resourceMapper) checkHiddenSelectors() error {
	configured := m.plan.findConfiguration(m.resource.Address)
	index := slices.IndexFunc(m.plan.sensitiveValues, func(v sensitiveValue) bool { return !strings.HasPrefix(v.origin, "output.") })
	if configured == nil || index < 0 {
		return nil
	}
	mayBeSensitive := func(reference any) bool {
		names := strings.Split(instanceKey().ReplaceAllString(fmt.Sprint(reference), ""), ".")
		isIndirect := slices.Contains([]string{"each", "local", "module"}, names[0]) || names[0] == "var" && m.resource.getModuleInstance() != ""
		address := joinAddress(instanceKey().ReplaceAllString(m.resource.getModuleInstance(), ""), strings.Join(names, "."))
		return isIndirect || slices.ContainsFunc(m.plan.sensitiveValues, func(v sensitiveValue) bool { return v.origin == address })
	}
	for _, name := range slices.Sorted(maps.Keys(configured.Expressions)) {
		if m.isLoggedArgument(name) && slices.ContainsFunc(listElements(findValue(configured.Expressions[name], "references")), mayBeSensitive) {
			return fmt.Errorf("attribute %s can depend on %s, which is %w; %s, or list the value or its origins in the root output %s",
				name, m.plan.sensitiveValues[index].origin, ErrSensitiveValue, savedPlanAdvice, publicOutput)
		}
	}
	return nil
}
