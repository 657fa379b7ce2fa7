package terraform

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
)

// Terraform tracks a marked value through every function, but not a copy that a provider returned without the mark.
// A comparison of values misses such a copy once the configuration has cut or encoded it. This file therefore refuses each
// listed argument from which references lead to a copy. It compares names only, and evaluates nothing.

// providerNode stands for all provider blocks.
const providerNode = "provider"

// sourceReference is a reference, or a call of the function sensitive, in one block.
type sourceReference struct {
	// argument is the block's top-level argument or nested block that has the reference.
	argument string
	// target is the address of a resource, data source, local value, variable or module call. It is empty for a call of sensitive.
	target string
	// attribute is empty if the reference can read any attribute of target.
	attribute string
	// isMarked is set within a call of sensitive.
	isMarked bool
}

// referenceGraph has the references of each block by its address. A module call stands for the module's outputs.
type referenceGraph map[string][]sourceReference

func (g referenceGraph) addBlock(module string, block *hcl.Block) {
	address := joinAddress(module, strings.TrimPrefix(strings.Join(append([]string{block.Type}, block.Labels...), "."), "resource."))
	for _, reference := range listSourceReferences(module, "", block.Body) {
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
				reference.target, reference.attribute = address+".var.for_each", ""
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
		var markedRanges []hcl.Range
		if root, isNativeSyntax := argument.Expr.(hclsyntax.Expression); isNativeSyntax {
			for _, call := range listSensitiveCalls(root) {
				markedRanges, references = append(markedRanges, call.Range()), append(references, sourceReference{argument: name, isMarked: true})
			}
		}
		for _, traversal := range argument.Expr.Variables() {
			reference, nameCount := sourceReference{argument: name, target: traversal.RootName() + "." + getReferenceName(traversal, 1)}, 2
			if traversal.RootName() == "data" {
				reference.target, nameCount = reference.target+"."+getReferenceName(traversal, 2), 3
			}
			if len(traversal) > nameCount {
				if index, isIndex := traversal[nameCount].(hcl.TraverseIndex); isIndex && index.Key.Type() == cty.Number {
					nameCount++
				}
			}
			reference.target, reference.attribute = joinAddress(module, reference.target), getReferenceName(traversal, nameCount)
			reference.isMarked = slices.ContainsFunc(markedRanges, traversal.SourceRange().Overlaps)
			references = append(references, reference)
		}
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

// findReference returns the first reference that satisfies isFound among pending and those that they lead to without a mark.
func (g referenceGraph) findReference(pending []sourceReference, isFound func(sourceReference) bool) (sourceReference, bool) {
	isVisited := map[[2]string]bool{}
	for pending = slices.Clip(pending); len(pending) > 0; pending = pending[1:] {
		reference := pending[0]
		if isFound(reference) {
			return reference, true
		}
		key := [2]string{reference.target, reference.attribute}
		if reference.isMarked || isVisited[key] {
			continue
		}
		isVisited[key] = true
		names := strings.Split(reference.target, ".")
		isOneOutput := names[len(names)-2] == "module" && reference.attribute != ""
		for _, next := range g[reference.target] {
			if !isOneOutput || next.argument == reference.attribute {
				pending = append(pending, next)
			}
		}
	}
	return sourceReference{}, false
}

// listUnmarkedCopies returns the origin of each copy by the address of its resource, and by that address with its attribute.
func (p *planMapper) listUnmarkedCopies() map[string]string {
	origins := map[string]string{}
	_, hasSensitiveProvider := p.declarations.references.findReference(slices.DeleteFunc(slices.Clone(p.declarations.references[providerNode]),
		func(r sourceReference) bool { return r.argument != "default_tags" && r.argument != "dynamic" }), func(r sourceReference) bool { return r.isMarked })
	hasSensitiveProvider = hasSensitiveProvider && !slices.Contains(p.listPublicTexts(), sensitiveCallOrigin)
	for _, r := range p.listResourceValues() {
		address := instanceKey().ReplaceAllString(r.Address, "")
		for name, value := range r.Values {
			texts, markedTexts := listMarkedTexts(value, len(p.sensitiveValues) > 0), listMarkedTexts(value, selectMarks(r.SensitiveValues, name))
			texts = slices.DeleteFunc(texts, func(text string) bool { return slices.Contains(markedTexts, text) })
			origin := ""
			if hasSensitiveProvider && (name == "tags_all" || name == "tags" && !r.isManaged()) { // A plan marks no default tag.
				origin = sensitiveCallOrigin
			}
			for _, sensitive := range p.sensitiveValues { // Nothing reads a root output, so its value is the copy.
				if !strings.HasPrefix(sensitive.origin, "output.") && slices.ContainsFunc(texts, sensitive.isContainedIn) && !p.hasListedConstant(r.Address, sensitive) {
					origin = sensitive.origin
				}
			}
			if origin != "" {
				origins[address], origins[address+"."+name] = origin, origin
			}
		}
	}
	return origins
}

// checkDerivedValues returns ErrSensitiveValue if a listed argument or an instance key of the resource can derive from an unmarked copy.
func (m *resourceMapper) checkDerivedValues() error {
	copies, graph := m.plan.getUnmarkedCopies(), m.plan.declarations.references
	isLogged := func(name string) bool {
		return slices.Contains([]string{"for_each", "dynamic", "_"}, name) || m.resource.isListed(nil, name) && !isUnset(m.after[name])
	}
	if len(copies) == 0 || m.after == nil {
		return nil
	}
	if !m.plan.hasDeclarations() {
		for name, value := range m.after {
			if isLogged(name) && value != unknownValue && m.plan.mayConfigure(m.resource, name) {
				copyAddress := slices.Max(slices.Collect(maps.Keys(copies)))
				return fmt.Errorf("an argument can derive from %s, an unmarked copy of %s, which is %w; %s, or list the value or its origins in the root output %s",
					copyAddress, copies[copyAddress], ErrSensitiveValue, savedPlanAdvice, publicOutput)
			}
		}
		return nil
	}
	getAddress := func(r sourceReference) string { return strings.TrimSuffix(r.target+"."+r.attribute, ".") }
	logged := slices.DeleteFunc(slices.Clone(graph[instanceKey().ReplaceAllString(m.resource.Address, "")]), func(r sourceReference) bool { return !isLogged(r.argument) })
	if found, isFound := graph.findReference(logged, func(r sourceReference) bool { return !r.isMarked && copies[getAddress(r)] != "" }); isFound {
		return fmt.Errorf("an argument can derive from %s, an unmarked copy of %s, which is %w; enclose the references to the copy in sensitive(), "+
			"or list the value or its origins in the root output %s", getAddress(found), copies[getAddress(found)], ErrSensitiveValue, publicOutput)
	}
	return nil
}
