package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/tidwall/gjson"
	"github.com/zclconf/go-cty/cty"
)

// Terraform tracks a marked value through every function, but not a copy that a provider returned without the mark.
// A comparison of values misses such a copy once the configuration has cut or encoded it. This file therefore refuses each
// listed argument from which references lead to a copy. It compares names only, and evaluates nothing.

// providerNode stands for all provider blocks.
const providerNode = "provider"

// indirectArguments can supply the value of any other argument of their block.
var indirectArguments = []string{"for_each", "dynamic", "_"}

// sourceReference is a reference, a markingCall, or the declaration that a variable or output is sensitive.
type sourceReference struct {
	// argument is the block's top-level argument or nested block that has the reference.
	argument string
	// innerArgument is the argument whose expression has the reference, also in a nested block.
	innerArgument string
	// memberPath is the result of findMemberPath for the reference within its argument.
	memberPath []string
	// path has the names that follow target, up to the first numeric index. It can contain anyElement.
	path []string
	// isWholeArgument is set if the argument consists only of target and path.
	isWholeArgument bool
	// hasConstantIndex is set if a number follows target.
	hasConstantIndex bool
	// isMerged and selectsNull are set within the respective result of listMergeOperands.
	isMerged, selectsNull bool
	// target is the address of a resource, data source, local value, variable or module call. Only a reference has one.
	target string
	// attribute is empty if the reference can read any attribute of target.
	attribute string
	// elementAttribute replaces attribute if target has count or for_each. It is NAME in TARGET[KEY].NAME and in TARGET.KEY.NAME.
	elementAttribute string
	// splatAttribute is NAME in TARGET[*].NAME. It replaces attribute only if target has count: with for_each, NAME is an instance key.
	splatAttribute string
	// isMarked is set within a call of sensitive, and for a declaration.
	isMarked bool
	// selector is the greatest kind of the results of listSelectors that contain the reference.
	selector selectorKind
	// declaration is an address such as var.a, module.m.var.a or module.m.OUTPUT, or the origin of a markingCall.
	declaration string
}

// referenceGraph has the references of each block by its address. A module call stands for the module's outputs.
// A block with count or for_each also has the key ADDRESS + instancesSuffix, and one with for_each the key ADDRESS + keysSuffix.
type referenceGraph map[string][]sourceReference

const instancesSuffix, keysSuffix = "[*]", `["*"]`

func (g referenceGraph) addBlock(module string, block *hcl.Block) {
	address := joinAddress(module, strings.TrimPrefix(strings.Join(append([]string{block.Type}, block.Labels...), "."), "resource."))
	arguments, _ := block.Body.JustAttributes()
	if arguments["count"] != nil || arguments["for_each"] != nil {
		g[address+instancesSuffix] = nil
	}
	if arguments["for_each"] != nil {
		g[address+keysSuffix] = nil
	}
	g.addSensitiveDeclaration(module, block, arguments)
	references := listSourceReferences(module, "", block.Body)
	if block.Type == "provider" {
		references = splitRoleBlocks(module, arguments, references)
	}
	for _, reference := range addIteratedSelectors(references) {
		if reference.argument == "depends_on" && block.Type != "locals" { // It passes no value.
			continue
		}
		node := address
		switch block.Type {
		case "provider":
			node = providerNode
		case "locals":
			node = joinAddress(module, "local."+reference.argument)
		case "output":
			node, reference.argument = module, block.Labels[0]
		case "module":
			node = address + ".var." + reference.argument
			if reference.target == joinAddress(module, "each.key") || reference.target == joinAddress(module, "each.value") {
				reference.target, reference.attribute, reference.path = address+".var.for_each", "", nil
			}
		}
		g[node] = append(g[node], reference)
	}
}

// listSourceReferences takes the name of the top-level block that encloses body, or "".
func listSourceReferences(module, enclosing string, body hcl.Body) (references []sourceReference) {
	arguments, _ := body.JustAttributes() // Nested blocks give an error, and all attributes. In JSON syntax, they look like attributes.
	for name, argument := range arguments {
		if enclosing != "" {
			name = enclosing
		}
		references = append(references, listArgumentReferences(module, name, argument)...)
	}
	if native, isNativeSyntax := body.(*hclsyntax.Body); isNativeSyntax {
		for _, block := range native.Blocks {
			name := block.Type
			switch {
			case enclosing != "" || name == "_":
				name = enclosing
			case name == "dynamic" && len(block.Labels) == 1:
				name = block.Labels[0]
			}
			references = append(references, listSourceReferences(module, name, block.Body)...)
		}
	}
	return references
}

// listArgumentReferences takes the name of the top-level argument or block that has argument.
func listArgumentReferences(module, name string, argument *hcl.Attribute) (references []sourceReference) {
	var markedRanges []hcl.Range
	_, isNativeSyntax := argument.Expr.(hclsyntax.Expression)
	selectors := listSelectors(argument.Expr)
	findKind := func(location hcl.Range) selectorKind {
		return findSelectorKind(selectors, func(s selector) bool { return !isNativeSyntax || s.Range().ContainsOffset(location.Start.Byte) })
	}
	mergeArguments, nullConditions := listMergeOperands(argument.Expr)
	isWithin := func(ranges []hcl.Range, location hcl.Range) bool {
		return slices.ContainsFunc(ranges, func(outer hcl.Range) bool { return !isNativeSyntax || outer.Overlaps(location) })
	}
	for _, call := range listMarkingCalls(argument.Expr) {
		references = append(references, sourceReference{
			argument: name, innerArgument: argument.Name, isMarked: true, selector: findKind(call.location), declaration: call.origin,
			memberPath: findMemberPath(argument.Expr, call.location), isMerged: isWithin(mergeArguments, call.location), selectsNull: isWithin(nullConditions, call.location),
		})
		if call.argument != nil && isNativeSyntax {
			markedRanges = append(markedRanges, call.argument.Range())
		}
	}
	elementAttributes, splatAttributes := listElementAttributes(argument.Expr)
	for _, traversal := range argument.Expr.Variables() {
		reference, nameCount := sourceReference{argument: name, innerArgument: argument.Name, target: traversal.RootName() + "." + getReferenceName(traversal, 1)}, 2
		if traversal.RootName() == "data" {
			reference.target, nameCount = reference.target+"."+getReferenceName(traversal, 2), 3
		}
		reference.elementAttribute, reference.path = getReferenceName(traversal, nameCount+1), listPathNames(traversal, nameCount)
		_, isReference := argument.Expr.(*hclsyntax.ScopeTraversalExpr)
		reference.isWholeArgument = isReference && len(traversal) == nameCount+len(reference.path)
		if len(traversal) <= nameCount {
			reference.elementAttribute, reference.splatAttribute = elementAttributes[traversal.SourceRange()], splatAttributes[traversal.SourceRange()]
		} else if index, isIndex := traversal[nameCount].(hcl.TraverseIndex); isIndex && index.Key.Type() == cty.Number {
			nameCount, reference.hasConstantIndex = nameCount+1, true
		}
		reference.target, reference.attribute = joinAddress(module, reference.target), getReferenceName(traversal, nameCount)
		reference.memberPath = findMemberPath(argument.Expr, traversal.SourceRange())
		reference.isMerged, reference.selectsNull = isWithin(mergeArguments, traversal.SourceRange()), isWithin(nullConditions, traversal.SourceRange())
		reference.isMarked = slices.ContainsFunc(markedRanges, traversal.SourceRange().Overlaps)
		reference.selector = findKind(traversal.SourceRange())
		references = append(references, reference)
	}
	return references
}

// listElementAttributes returns NAME of each COLLECTION[EXPRESSION].NAME and of each COLLECTION[*].NAME in expression, by the range of COLLECTION.
func listElementAttributes(expression hcl.Expression) (names, splatNames map[hcl.Range]string) {
	root, isNativeSyntax := expression.(hclsyntax.Expression)
	if !isNativeSyntax {
		return nil, nil
	}
	names, splatNames = map[hcl.Range]string{}, map[hcl.Range]string{}
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		if splat, isSplat := node.(*hclsyntax.SplatExpr); isSplat {
			collection, isReference := splat.Source.(*hclsyntax.ScopeTraversalExpr)
			if selection, isSelection := splat.Each.(*hclsyntax.RelativeTraversalExpr); isReference && isSelection && selection.Source == splat.Item {
				splatNames[collection.Traversal.SourceRange()] = getReferenceName(selection.Traversal, 0)
			}
		}
		if selection, isSelection := node.(*hclsyntax.RelativeTraversalExpr); isSelection {
			if index, isIndex := selection.Source.(*hclsyntax.IndexExpr); isIndex {
				if collection, isReference := index.Collection.(*hclsyntax.ScopeTraversalExpr); isReference {
					names[collection.Traversal.SourceRange()] = getReferenceName(selection.Traversal, 0)
				}
			}
		}
		return nil
	})
	return names, splatNames
}

// findReference returns the first reference that satisfies isFound among pending and those that they lead to without a mark.
func (g referenceGraph) findReference(pending []sourceReference, isFound func(sourceReference) bool) (sourceReference, bool) {
	isVisited := map[[3]string]bool{}
	for pending = slices.Clip(pending); len(pending) > 0; pending = pending[1:] {
		reference := pending[0]
		if _, hasInstances := g[reference.target+instancesSuffix]; hasInstances {
			if _, hasKeys := g[reference.target+keysSuffix]; !hasKeys {
				reference.elementAttribute = cmp.Or(reference.elementAttribute, reference.splatAttribute)
			}
			reference.attribute = reference.elementAttribute
		}
		if isFound(reference) {
			return reference, true
		}
		key := [3]string{reference.target, reference.attribute, fmt.Sprintf("%q", reference.path)}
		if reference.isMarked || isVisited[key] {
			continue
		}
		isVisited[key] = true
		names := strings.Split(reference.target, ".")
		isOneOutput := names[len(names)-2] == "module" && reference.attribute != ""
		// The AWS provider copies no tag or password into a listed attribute.
		skipsInert := strings.HasPrefix(names[len(names)-2], "aws_") && listedAttributes[reference.attribute]
		hasMembers := names[len(names)-2] == "local" || names[len(names)-2] == "var"
		for _, next := range g[reference.target] {
			if hasMembers && !mayOverlap(reference.path, next.memberPath) {
				continue
			}
			if (!isOneOutput || next.argument == reference.attribute) && (!skipsInert || !inertAttributes[next.argument]) {
				pending = append(pending, next)
			}
		}
	}
	return sourceReference{}, false
}

// listUnmarkedCopies returns the origin of each copy by the address of its resource, and by that address with its attribute.
func (p *planMapper) listUnmarkedCopies() map[string]string {
	origins := map[string]string{}
	for _, r := range p.listResourceValues() {
		address := instanceKey().ReplaceAllString(r.Address, "")
		computedCopies := p.listComputedCopies(r)
		for name, value := range r.Values {
			texts, markedTexts := listMarkedTexts(value, len(p.sensitiveValues) > 0), listMarkedTexts(value, selectMarks(r.SensitiveValues, name))
			texts = slices.DeleteFunc(texts, func(text string) bool { return slices.Contains(markedTexts, text) })
			origin := ""
			if argument := computedCopies[name]; argument != "" {
				origin = address + "." + argument
			}
			for _, sensitive := range p.sensitiveValues { // Nothing reads a root output, so its value is the copy.
				if !strings.HasPrefix(sensitive.origin, "output.") && slices.ContainsFunc(texts, sensitive.isCopiedIn) && !p.hasListedConstant(r.Address, sensitive) {
					origin = sensitive.origin
				}
			}
			if origin != "" {
				origins[address], origins[address+"."+name] = origin, origin
			}
		}
	}
	p.addRemoteOutputs(origins)
	p.addDefaultTagCopies(origins)
	p.addLocationCopies(origins)
	return origins
}

// readsCopy reports whether r reads an element of copies, the result of listUnmarkedCopies, without marking it.
func (p *planMapper) readsCopy(r sourceReference, copies map[string]string) bool {
	if r.isMarked || copies[r.getAddress()] == "" {
		return false
	}
	output := r.findRemoteOutput()
	return output == "" || !p.isPublicOrigin(output)
}

// mayDeriveFromCopy reports whether a reference of the resource that satisfies isSelected can lead to an unmarked copy, or to a sensitive selector.
func (m *resourceMapper) mayDeriveFromCopy(isSelected func(sourceReference) bool) bool {
	if m.mayDependOnSelector(isSelected) {
		return true
	}
	copies := m.plan.getUnmarkedCopies()
	if len(copies) == 0 {
		return false
	}
	if !m.plan.hasDeclarations() {
		paths, _ := m.plan.findArgumentPaths(m.resource.Address)
		return slices.ContainsFunc(paths.expressions, func(name string) bool { return isSelected(sourceReference{argument: name}) })
	}
	_, isFound := m.plan.declarations.references.findReference(m.selectReferences(isSelected), func(r sourceReference) bool { return m.plan.readsCopy(r, copies) })
	return isFound
}

func (m *resourceMapper) selectReferences(isSelected func(sourceReference) bool) []sourceReference {
	references := m.plan.declarations.references[instanceKey().ReplaceAllString(m.resource.Address, "")]
	return slices.DeleteFunc(slices.Clone(references), func(r sourceReference) bool { return !isSelected(r) })
}

// hasDerivedIdentifier reports whether the old ID or ARN can contain an unlisted argument that derives from an unmarked copy or a sensitive selector.
// An AWS identifier has its arguments in clear text, and another provider can encode any argument.
func (m *resourceMapper) hasDerivedIdentifier() bool {
	if m.before == nil || !m.resource.hasEffect() {
		return false
	}
	return m.mayDeriveFromCopy(func(r sourceReference) bool {
		text, _ := m.before[r.argument].(string)
		isInIdentifier := text != "" && strings.Contains(fmt.Sprintln(m.before["id"], m.before["arn"]), text)
		return !m.isListedArgument(r.argument) && !m.resource.isInert(r.argument) && (isInIdentifier || !IsAWSProvider(m.resource.ProviderName))
	})
}

func (r sourceReference) getAddress() string {
	return strings.TrimSuffix(r.target+"."+r.attribute, ".")
}

// listLoggedReferences returns the references of the selected arguments, and those of the instance keys of the resource and its modules.
func (m *resourceMapper) listLoggedReferences(isSelected func(argument string) bool) (references []sourceReference) {
	graph, address := m.plan.declarations.references, instanceKey().ReplaceAllString(m.resource.Address, "")
	for _, reference := range graph[address] {
		if slices.Contains(indirectArguments, reference.argument) || isSelected(reference.argument) {
			references = append(references, reference)
		}
	}
	names := strings.Split(address, ".")
	for end := 2; end < len(names) && names[end-2] == "module"; end += 2 {
		references = append(references, graph[strings.Join(names[:end], ".")+".var.for_each"]...)
	}
	return references
}

func (m *resourceMapper) isListedArgument(name string) bool {
	return m.resource.isListed(m.after, name) || m.resource.isListed(m.before, name)
}

func (m *resourceMapper) isLoggedArgument(name string) bool {
	return m.state != stateExempt && m.isListedArgument(name) && (!isUnset(m.after[name]) || !isUnset(m.before[name]))
}

// checkDerivedValues returns ErrSensitiveValue if a listed argument or an instance key of the resource can derive from an unmarked copy, or from a sensitive selector.
// Of an exempt resource, only the instance keys enter the log.
func (m *resourceMapper) checkDerivedValues() error {
	copies := m.plan.getUnmarkedCopies()
	if err := cmp.Or(m.checkSelectors(), m.checkProviderLocations()); err != nil {
		return err
	}
	if len(copies) == 0 {
		return nil
	}
	if !m.plan.hasDeclarations() {
		mayDerive := strings.Contains(m.resource.Address, `["`)
		for name, value := range m.after {
			mayDerive = mayDerive || m.isLoggedArgument(name) && value != unknownValue && m.plan.mayConfigure(m.resource, name)
		}
		if !mayDerive {
			return nil
		}
		copyAddress := slices.Max(slices.Collect(maps.Keys(copies)))
		return fmt.Errorf("an argument can derive from %s, an unmarked copy of %s, which is %w; %s, or list the value or its origins in the root output %s",
			copyAddress, copies[copyAddress], ErrSensitiveValue, savedPlanAdvice, publicOutput)
	}
	for _, logged := range m.listLoggedReferences(m.isLoggedArgument) {
		isCopy := func(r sourceReference) bool {
			return m.plan.readsCopy(r, copies) && !m.isUnchangedDocument(logged.argument, r)
		}
		if found, isFound := m.plan.declarations.references.findReference([]sourceReference{logged}, isCopy); isFound {
			if output := found.findRemoteOutput(); output != "" {
				return fmt.Errorf("an argument can derive from %s, which can be %w; a plan does not show which outputs of a remote state are sensitive, "+
					"so if it is no secret, list %[1]q in the root output %[3]s", output, ErrSensitiveValue, publicOutput)
			}
			return fmt.Errorf("an argument can derive from %s, an unmarked copy of %s, which is %w; enclose the references to the copy in sensitive(), "+
				"or list the copy, the value or its origins in the root output %s", found.getAddress(), copies[found.getAddress()], ErrSensitiveValue, publicOutput)
		}
	}
	return nil
}

// isUnchangedDocument reports whether the argument is the very policy that reference reads from an aws_iam_policy_document.
// The projection then hides its sensitive values, such as an sts:ExternalId, and findSensitiveDocument refuses listed ones.
func (m *resourceMapper) isUnchangedDocument(argument string, reference sourceReference) bool {
	policy, _ := m.after[argument].(string)
	if !policyAttributes[argument] || !strings.Contains(reference.target, "data.aws_iam_policy_document.") || m.plan.hasSensitiveConditionKey(reference.target) {
		return false
	}
	return m.after == nil || slices.ContainsFunc(m.plan.listResourceValues(), func(r stateResource) bool { // An old policy is a digest.
		document, _ := r.Values["json"].(string)
		return document != "" && instanceKey().ReplaceAllString(r.Address, "") == reference.target && reflect.DeepEqual(gjson.Parse(document).Value(), gjson.Parse(policy).Value())
	})
}

// hasSensitiveConditionKey reports whether test or variable of a policy document can be sensitive. Both become member names, which are logged.
// The marks do not show it, because a sensitive value marks the whole set of conditions.
func (p *planMapper) hasSensitiveConditionKey(address string) bool {
	graph := p.declarations.references
	selectReferences := func(names ...string) []sourceReference {
		return slices.DeleteFunc(slices.Clone(graph[address]), func(r sourceReference) bool { return !slices.Contains(names, r.innerArgument) })
	}
	references := selectReferences("test", "variable", "statement", "dynamic") // In JSON syntax, a block is one argument.
	if len(references) == 0 {
		return false
	}
	_, isFound := graph.findReference(append(references, selectReferences("for_each")...), p.isSensitiveReference)
	return isFound
}

// checkFinalValues returns ErrSensitiveValue if a listed argument of a write was unknown in the plan and can derive from a sensitive value.
// A write has no marks, and a plan has none on the unknown result of try, lookup, an index, a for expression or terraform_data.
func (m *resourceMapper) checkFinalValues() error {
	if m.resource.write == nil {
		return nil
	}
	return m.checkFinalReferences(m.listLoggedReferences(func(name string) bool {
		return m.isListedArgument(name) && hasMark(selectMarks(m.resource.plannedUnknowns, name))
	}))
}

// checkFinalReferences takes the references of arguments that were unknown in the plan.
func (m *resourceMapper) checkFinalReferences(references []sourceReference) error {
	graph := maps.Clone(m.plan.declarations.references)
	wasUnknown := map[[2]string]bool{} // Such an argument of another resource can lack its mark too.
	for _, r := range m.plan.plannedChanges {
		unknowns, _ := r.Change.AfterUnknown.(attributes)
		address := instanceKey().ReplaceAllString(r.Address, "")
		for name, flags := range unknowns {
			if hasMark(flags) {
				wasUnknown[[2]string{address, name}] = true
			}
		}
	}
	for _, r := range m.plan.listResourceValues() { // listUnmarkedCopies finds what a provider copies from a marked argument.
		address := instanceKey().ReplaceAllString(r.Address, "")
		if len(graph[address]) == 0 {
			continue
		}
		graph[address] = slices.DeleteFunc(slices.Clone(graph[address]), func(next sourceReference) bool {
			if r.Type == "terraform_data" {
				return next.argument == "triggers_replace"
			}
			return r.isManaged() && !wasUnknown[[2]string{address, next.argument}] && !slices.Contains(indirectArguments, next.argument) ||
				r.isStateOnly() && triggerArguments[next.argument] || hasMark(selectMarks(r.SensitiveValues, next.argument))
		})
	}
	found, isFound := graph.findReference(references, m.plan.isSensitiveReference)
	if !isFound {
		return nil
	}
	return fmt.Errorf("an argument that was unknown in the plan can derive from %s, which is %w; keep the secret out of the local values and variables "+
		"that the argument refers to, or, if it is no secret, list its origin in the root output %s", found.getOrigin(), ErrSensitiveValue, publicOutput)
}
