package terraform

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// A selector is an operand that determines a result without passing its mark to it: the key of an object's element, an argument of
// can or try that can fail, an argument of templatestring, a count, and a condition that passes null to merge.
// The result reveals something about the selector, so it counts as sensitive if the selector does.

// selectorKind says how much of a value can determine a result without its mark. A greater kind includes the lesser ones.
type selectorKind int

const (
	noSelector selectorKind = iota
	// templateSelector is an argument of templatestring. The call of another template is no secret for it (V5-453).
	templateSelector
	// structureSelector is a plain reference in can or try. It fails if a member or an element is absent.
	structureSelector
	// valueSelector is an index, or any other argument of can or try.
	valueSelector
)

// selector is an operand with its kind.
type selector struct {
	hclsyntax.Expression
	kind selectorKind
}

// listSelectors takes an expression in either syntax. The ranges of a result from JSON syntax are not those of the file.
func listSelectors(expression hcl.Expression) (selectors []selector) {
	for _, root := range listNativeExpressions(expression) {
		if root != nil {
			selectors = append(selectors, listNativeSelectors(root)...)
		}
	}
	return selectors
}

// findSelectorKind returns the greatest kind among the selectors that satisfy isMatch.
func findSelectorKind(selectors []selector, isMatch func(selector) bool) (kind selectorKind) {
	for _, s := range selectors {
		if s.kind > kind && isMatch(s) {
			kind = s.kind
		}
	}
	return kind
}

// listNativeSelectors includes the collection of a for expression whose element is in a selector.
func listNativeSelectors(root hclsyntax.Expression) (selectors []selector) {
	var loops []*hclsyntax.ForExpr
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		switch node := node.(type) {
		case *hclsyntax.ForExpr:
			loops = append(loops, node)
		case *hclsyntax.IndexExpr:
			selectors = append(selectors, selector{node.Key, valueSelector})
		case *hclsyntax.FunctionCallExpr:
			name := strings.TrimPrefix(node.Name, "core::")
			for index, argument := range node.Args {
				kind := valueSelector
				if _, isReference := argument.(*hclsyntax.ScopeTraversalExpr); isReference {
					kind = structureSelector
				}
				if name == "templatestring" { // The template can use each variable as an index.
					selectors = append(selectors, selector{argument, templateSelector})
				}
				if name == "can" || name == "try" && index < len(node.Args)-1 {
					selectors = append(selectors, selector{argument, kind})
				}
			}
		}
		return nil
	})
	for _, loop := range slices.Backward(loops) { // An inner loop can iterate over the element of an outer one.
		isElement := func(variable hcl.Traversal) bool { return variable.RootName() == loop.ValVar }
		selectors = append(selectors, selector{loop.CollExpr, findSelectorKind(selectors, func(s selector) bool { return slices.ContainsFunc(s.Variables(), isElement) })})
	}
	return selectors
}

// addIteratedSelectors takes the references of one block. If a selector has the value of a dynamic block, or each.value,
// the for_each that supplies it becomes a selector of the same top-level argument.
func addIteratedSelectors(references []sourceReference) []sourceReference {
	kinds, readers, isNested := map[string]selectorKind{}, map[string][]sourceReference{}, map[string]bool{}
	for _, r := range references {
		if strings.HasSuffix(r.target, ".value") {
			readers[r.argument] = append(readers[r.argument], r)
			if r.selector != noSelector {
				kinds[r.argument] = max(kinds[r.argument], r.selector)
			}
		}
		isNested[r.argument] = isNested[r.argument] || r.innerArgument != r.argument
	}
	var added []sourceReference
	for _, argument := range slices.Sorted(maps.Keys(kinds)) {
		selecting := slices.DeleteFunc(slices.Clone(readers[argument]), func(r sourceReference) bool { return r.selector == noSelector })
		for _, r := range references {
			if r.innerArgument == "for_each" && (r.argument == argument || r.argument == "for_each") {
				r.argument, r.memberPath, r.selector = argument, nil, kinds[argument]
				r.isWholeArgument = r.isWholeArgument && !isNested[argument] // An inner iterator has another path.
				added = append(added, narrowCollection(r, selecting)...)
			}
		}
	}
	for _, argument := range slices.Sorted(maps.Keys(readers)) {
		merged := slices.DeleteFunc(slices.Clone(readers[argument]), func(r sourceReference) bool { return !r.isMerged })
		for _, r := range references {
			if len(merged) > 0 && r.innerArgument == "for_each" && (r.argument == argument || r.argument == "for_each") {
				r.argument, r.memberPath, r.isMerged, r.isWholeArgument = argument, nil, true, r.isWholeArgument && !isNested[argument]
				added = append(added, narrowCollection(r, merged)...)
			}
		}
	}
	return append(references, added...)
}

// listMergeOperands returns the arguments of merge that are no object constructors, and the operands that can select a literal null:
// a condition, and the key of lookup. merge drops the mark of a null argument.
func listMergeOperands(expression hcl.Expression) (arguments, conditions []hcl.Range) {
	isNull := func(operand hclsyntax.Expression) bool {
		value, diagnostics := operand.Value(nil)
		return !diagnostics.HasErrors() && value.IsNull()
	}
	visitNode := func(node hclsyntax.Node) hcl.Diagnostics {
		switch node := node.(type) {
		case *hclsyntax.ConditionalExpr:
			if isNull(node.TrueResult) || isNull(node.FalseResult) {
				conditions = append(conditions, node.Condition.Range())
			}
		case *hclsyntax.FunctionCallExpr:
			name := strings.TrimPrefix(node.Name, "core::")
			if name == "lookup" && len(node.Args) == 3 && isNull(node.Args[2]) {
				conditions = append(conditions, node.Args[1].Range())
			}
			for _, argument := range node.Args {
				if _, isObject := argument.(*hclsyntax.ObjectConsExpr); name == "merge" && !isObject {
					arguments = append(arguments, argument.Range())
				}
			}
		}
		return nil
	}
	for _, root := range listNativeExpressions(expression) {
		if root != nil {
			_ = hclsyntax.VisitAll(root, visitNode)
		}
	}
	return arguments, conditions
}

// buildGraph returns the references without those in the arguments of resources that do not satisfy isKept.
// listUnmarkedCopies finds what a provider copies from these.
func (p *Plan) buildGraph(isKept func(argument string) bool) referenceGraph {
	graph := maps.Clone(p.declarations.references)
	for address := range p.declarations.resources {
		if !strings.HasPrefix(trimModules(address), "terraform_data.") && len(graph[address]) > 0 {
			graph[address] = slices.DeleteFunc(slices.Clone(graph[address]), func(r sourceReference) bool { return !isKept(r.argument) })
		}
	}
	return graph
}

// buildLoggedGraph omits the unlisted arguments of resources.
func (p *Plan) buildLoggedGraph() referenceGraph {
	return p.buildGraph(func(argument string) bool {
		return listedAttributes[argument] || policyAttributes[argument] || slices.Contains(indirectArguments, argument)
	})
}

// buildStructureGraph omits all arguments of resources. A secret can determine the structure of an attribute only if that is marked or is a copy.
func (p *Plan) buildStructureGraph() referenceGraph {
	return p.buildGraph(func(string) bool { return false })
}

// listUnlistedInputs returns the references that buildLoggedGraph removes from the resource that r reads, and that can determine r.attribute.
// A selected value has no mark, so listUnmarkedCopies does not find its copies. Each argument counts, except that
// a listed attribute, an ID or an ARN of a managed AWS resource has only the argument of its own name and those in the resource's identifiers.
func (p *planMapper) listUnlistedInputs(r sourceReference) []sourceReference {
	if p.declarations.resources[r.target] == nil {
		return nil
	}
	inputs := slices.Clone(p.declarations.references[r.target])
	if !strings.HasPrefix(trimModules(r.target), "aws_") || !listedAttributes[r.attribute] && !isIdentifierName(r.attribute) {
		return inputs
	}
	return slices.DeleteFunc(inputs, func(input sourceReference) bool {
		return input.argument != r.attribute && (inertAttributes[input.argument] || !p.getIdentifierArguments()[r.target+"."+input.argument])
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

// listCountInputs returns the references in the count of the block that r reads, unless r fails without its instance and has no fallback.
func (p *planMapper) listCountInputs(r sourceReference) []sourceReference {
	graph := p.declarations.references
	if _, hasInstances := graph[r.target+instancesSuffix]; !hasInstances || r.hasConstantIndex && r.selector == noSelector {
		return nil
	}
	if inputs := graph[r.target+".var.count"]; inputs != nil {
		return inputs
	}
	return slices.DeleteFunc(slices.Clone(graph[r.target]), func(input sourceReference) bool { return input.argument != "count" })
}

// listNullConditions returns the references that can make r null, if r is an argument of merge.
func (p *planMapper) listNullConditions(r sourceReference) (conditions []sourceReference) {
	if r.isMerged {
		p.getStructureGraph().findReference([]sourceReference{r}, func(next sourceReference) bool {
			if next.selectsNull {
				conditions = append(conditions, next)
			}
			return false
		})
	}
	return conditions
}

// isKnownSecret is isSensitiveOperand, except for the call of a template, which need not have a secret (V5-453).
func (p *planMapper) isKnownSecret(r sourceReference) bool {
	return r.declaration != "templatefile()" && r.declaration != "templatestring()" && p.isSensitiveOperand(r)
}

// findSensitiveSelector returns a sensitive value that is in a selector to which one of pending leads.
func (p *planMapper) findSensitiveSelector(pending []sourceReference) (origin sourceReference, isFound bool) {
	isVisited := map[string]bool{}
	for len(pending) > 0 && !isFound {
		var inputs []sourceReference
		_, isFound = p.getLoggedGraph().findReference(pending, func(r sourceReference) (isSensitive bool) {
			if !isVisited[r.getAddress()] {
				isVisited[r.getAddress()], inputs = true, append(inputs, p.listUnlistedInputs(r)...)
			}
			countInputs := p.listCountInputs(r)
			if key := r.target + instancesSuffix; len(countInputs) > 0 && !isVisited[key] {
				isVisited[key], inputs = true, append(inputs, countInputs...)
			}
			if origin, isSensitive = p.getStructureGraph().findReference(slices.Concat(countInputs, p.listNullConditions(r)), p.isKnownSecret); isSensitive {
				return true
			}
			switch r.selector {
			case valueSelector:
				origin, isSensitive = p.getLoggedGraph().findReference([]sourceReference{r}, p.isSensitiveOperand)
			case structureSelector:
				origin, isSensitive = p.getStructureGraph().findReference([]sourceReference{r}, p.isSensitiveOperand)
			case templateSelector:
				origin, isSensitive = p.getLoggedGraph().findReference([]sourceReference{r}, p.isKnownSecret)
			case noSelector:
			}
			return isSensitive
		})
		pending = inputs
	}
	return origin, isFound
}

// checkSelectors returns ErrSensitiveValue if a listed argument or an instance key of the resource can depend on a sensitive selector.
func (m *resourceMapper) checkSelectors() error {
	if !m.plan.hasDeclarations() {
		if name := m.findHiddenSelector(m.isLoggedArgument); name != "" {
			return fmt.Errorf("attribute %s can depend on %s, which is %w; %s, or list the value or its origins in the root output %s",
				name, m.plan.findSensitiveInput(), ErrSensitiveValue, savedPlanAdvice, publicOutput)
		}
		return nil
	}
	origin, isFound := m.plan.findSensitiveSelector(m.listLoggedReferences(m.isLoggedArgument))
	if !isFound {
		return nil
	}
	return fmt.Errorf("an argument can depend on %s, which is %w; an index, try, can, count, templatestring and a null argument of merge drop its mark, "+
		"so keep it out of them and out of the values that they read; only if %[1]s is no secret, list it in the root output %[3]s", origin.getOrigin(), ErrSensitiveValue, publicOutput)
}

// mayDependOnSelector reports whether a reference of the resource that satisfies isSelected can lead to a sensitive selector.
func (m *resourceMapper) mayDependOnSelector(isSelected func(sourceReference) bool) bool {
	if !m.plan.hasDeclarations() {
		return m.findHiddenSelector(func(name string) bool { return isSelected(sourceReference{argument: name}) }) != ""
	}
	_, isFound := m.plan.findSensitiveSelector(m.selectReferences(isSelected))
	return isFound
}

// findSensitiveInput returns the origin of a sensitive value that an expression can read, or "".
func (p *planMapper) findSensitiveInput() string {
	for _, value := range p.sensitiveValues {
		if !strings.HasPrefix(value.origin, "output.") {
			return value.origin
		}
	}
	return ""
}

// findHiddenSelector returns an argument that satisfies isSelected and can depend on a sensitive selector, or "".
// It is for the JSON alone, which has only the references of an argument, and none of a local value.
func (m *resourceMapper) findHiddenSelector(isSelected func(argument string) bool) string {
	configured := m.plan.findConfiguration(m.resource.Address)
	if configured == nil || m.plan.findSensitiveInput() == "" {
		return ""
	}
	mayBeSensitive := func(reference any) bool {
		names := strings.Split(instanceKey().ReplaceAllString(fmt.Sprint(reference), ""), ".")
		isIndirect := slices.Contains([]string{"each", "local", "module"}, names[0]) || names[0] == "var" && m.resource.getModuleInstance() != ""
		address := joinAddress(instanceKey().ReplaceAllString(m.resource.getModuleInstance(), ""), strings.Join(names, "."))
		return isIndirect || slices.ContainsFunc(m.plan.sensitiveValues, func(v sensitiveValue) bool { return v.origin == address })
	}
	for _, name := range slices.Sorted(maps.Keys(configured.Expressions)) {
		if isSelected(name) && slices.ContainsFunc(listElements(findValue(configured.Expressions[name], "references")), mayBeSensitive) {
			return name
		}
	}
	return ""
}
