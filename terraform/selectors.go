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
				if name == "can" || name == "try" && index < len(node.Args)-1 {
					selectors = append(selectors, listFailureOperands(argument)...)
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

// listFailureOperands returns the expressions whose values decide whether an argument of can or try fails.
func listFailureOperands(argument hclsyntax.Expression) []hclsyntax.Expression {
	if _, isReference := argument.(*hclsyntax.ScopeTraversalExpr); isReference { // Its failure depends on no scalar.
		return nil
	}
	if template := findDecodedTemplate(argument); template != nil { // Nothing outside the template tests a scalar of its result.
		return template.Args
	}
	return []hclsyntax.Expression{argument}
}

// findDecodedTemplate returns the call of templatefile or templatestring if expression only decodes its result and selects constant members, and otherwise nil.
func findDecodedTemplate(expression hclsyntax.Expression) *hclsyntax.FunctionCallExpr {
	switch node := expression.(type) {
	case *hclsyntax.RelativeTraversalExpr:
		return findDecodedTemplate(node.Source)
	case *hclsyntax.FunctionCallExpr:
		switch strings.TrimPrefix(node.Name, "core::") {
		case "templatefile", "templatestring":
			return node
		case "csvdecode", "jsondecode", "yamldecode":
			if len(node.Args) == 1 {
				return findDecodedTemplate(node.Args[0])
			}
		}
	}
	return nil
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

// listUnlistedInputs returns the references that buildLoggedGraph removes from the resource that r reads, and that can determine r.attribute.
// A selected value has no mark, so listUnmarkedCopies does not find its copies.
func (p *planMapper) listUnlistedInputs(r sourceReference) []sourceReference {
	if p.declarations.resources[r.target] == nil {
		return nil
	}
	names := strings.Split(r.target, ".")
	isAWS := strings.HasPrefix(names[len(names)-2], "aws_")
	isManaged := len(names) < 3 || names[len(names)-3] != "data"
	return slices.DeleteFunc(slices.Clone(p.declarations.references[r.target]), func(input sourceReference) bool {
		switch {
		case !isAWS || input.argument == r.attribute:
			return false
		case inertAttributes[input.argument] && isManaged:
			return true
		}
		return isManaged && r.attribute != "" && !p.getIdentifierArguments()[r.target+"."+input.argument]
	})
}

// listIdentifierArguments returns ADDRESS.NAME, without instance keys, for each text attribute that the ID or ARN of its resource contains or, if it is new, can contain.
func (p *planMapper) listIdentifierArguments() map[string]bool {
	arguments := map[string]bool{}
	for _, r := range p.getResourceValues() {
		identifiers := fmt.Sprintln(r.Values["id"], r.Values["arn"])
		for name, value := range r.Values {
			isNewName := r.Values["id"] == unknownValue && (strings.HasSuffix(name, "_name") || strings.HasSuffix(name, "_identifier"))
			if text, _ := value.(string); isNewName || text != "" && strings.Contains(identifiers, text) {
				arguments[instanceKey().ReplaceAllString(r.Address, "")+"."+name] = true
			}
		}
	}
	return arguments
}

// isSensitiveOperand is isSensitiveReference, except for the call of a provider's function, whose result has only the marks of its arguments.
func (p *planMapper) isSensitiveOperand(r sourceReference) bool {
	return !strings.HasPrefix(r.declaration, "provider::") && p.isSensitiveReference(r)
}

// checkSelectors returns ErrSensitiveValue if a listed argument or an instance key of the resource can depend on a sensitive selector.
func (m *resourceMapper) checkSelectors() error {
	if !m.plan.hasDeclarations() {
		return m.checkHiddenSelectors()
	}
	var origin sourceReference
	graph, isFound, isVisited := m.plan.getLoggedGraph(), false, map[string]bool{}
	for pending := m.listLoggedReferences(m.isLoggedArgument); len(pending) > 0 && !isFound; {
		var inputs []sourceReference
		_, isFound = graph.findReference(pending, func(r sourceReference) (isSensitive bool) {
			if !isVisited[r.getAddress()] {
				isVisited[r.getAddress()], inputs = true, append(inputs, m.plan.listUnlistedInputs(r)...)
			}
			if r.isSelector {
				origin, isSensitive = graph.findReference([]sourceReference{r}, m.plan.isSensitiveOperand)
			}
			return isSensitive
		})
		pending = inputs
	}
	if !isFound {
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
