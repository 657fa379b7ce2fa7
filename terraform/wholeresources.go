package terraform

import (
	"maps"
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// A whole resource includes tags_all, so a function can read the default tags without naming that attribute.

var (
	// memberReadingFunction matches the functions that can put any member of an argument into a text.
	memberReadingFunction = compileLazily(`^((json|yaml)encode|format(list)?|template(file|string))$|::`)
	// summaryFunction matches the functions whose result has no member of an argument.
	summaryFunction = compileLazily(`^(can|contains|keys|length)$`)
)

// resourceSearch finds the expressions whose value can include a whole resource with default tags.
type resourceSearch struct {
	declarations *declarations
	// taggedTypes are the plan's resource types that have default tags, and attributeNames all attributes of those.
	taggedTypes, attributeNames map[string]bool
	// containers are the arguments that are known to include a resource.
	containers map[blockKey][]string
}

// addWholeResourceReferences gives each argument that reads all members of such a resource a reference to aws_default_tags.
func (p *Plan) addWholeResourceReferences() {
	search := resourceSearch{&p.declarations, map[string]bool{}, map[string]bool{}, map[blockKey][]string{}}
	for _, resource := range slices.Concat(p.document.ResourceChanges, p.unplanned) {
		values, _ := maskValue(resource.Change.After, resource.Change.AfterUnknown, unknownValue).(attributes)
		if slices.ContainsFunc(mergedTagAttributes, func(name string) bool { return values[name] != nil }) {
			search.taggedTypes[resource.Type] = true
			for name := range values {
				search.attributeNames[name] = true
			}
		}
	}
	search.findContainers()
	for key, arguments := range p.declarations.expressions {
		for name, expressions := range arguments {
			if slices.ContainsFunc(expressions, func(expression hcl.Expression) bool { return search.readsMembers(key, expression) }) {
				p.declarations.references[key][name] = append(p.declarations.references[key][name], defaultTagsReference)
			}
		}
	}
}

func (s *resourceSearch) readsMembers(key blockKey, expression hcl.Expression) (isFound bool) {
	root, isNativeSyntax := expression.(hclsyntax.Expression)
	if !isNativeSyntax {
		return false
	}
	var iterators []string
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		switch node := node.(type) {
		case *hclsyntax.ForExpr:
			iterators = s.addIterator(key, node, iterators)
		case *hclsyntax.FunctionCallExpr:
			isFound = isFound || memberReadingFunction().MatchString(node.Name) && s.includesResource(key, iterators, node.Args...)
		}
		return nil
	})
	return isFound
}

// addIterator appends the value variable of loop if its collection can include a resource.
func (s *resourceSearch) addIterator(key blockKey, loop *hclsyntax.ForExpr, iterators []string) []string {
	if s.includesResource(key, iterators, loop.CollExpr) {
		return append(slices.Clone(iterators), loop.ValVar)
	}
	return iterators
}

func (s *resourceSearch) includesResource(key blockKey, iterators []string, expressions ...hclsyntax.Expression) bool {
	search := func(operands ...hclsyntax.Expression) bool { return s.includesResource(key, iterators, operands...) }
	return slices.ContainsFunc(expressions, func(expression hclsyntax.Expression) bool {
		switch node := expression.(type) {
		case *hclsyntax.ScopeTraversalExpr:
			if slices.Contains(iterators, node.Traversal.RootName()) {
				return !s.selectsAttribute(listSelectors(node.Traversal[1:])...)
			}
			return s.searchReference(key, listSelectors(node.Traversal))
		case *hclsyntax.RelativeTraversalExpr:
			return !s.selectsAttribute(listSelectors(node.Traversal)...) && search(node.Source)
		case *hclsyntax.IndexExpr:
			return search(node.Collection)
		case *hclsyntax.SplatExpr:
			return search(node.Source) && search(node.Each)
		case *hclsyntax.AnonSymbolExpr:
			return true
		case *hclsyntax.ForExpr:
			return s.includesResource(key, s.addIterator(key, node, iterators), node.ValExpr)
		case *hclsyntax.ConditionalExpr:
			return search(node.TrueResult, node.FalseResult)
		case *hclsyntax.ParenthesesExpr:
			return search(node.Expression)
		case *hclsyntax.TemplateWrapExpr:
			return search(node.Wrapped)
		case *hclsyntax.TupleConsExpr:
			return search(node.Exprs...)
		case *hclsyntax.ObjectConsExpr:
			return slices.ContainsFunc(node.Items, func(item hclsyntax.ObjectConsItem) bool { return search(item.ValueExpr) })
		case *hclsyntax.FunctionCallExpr:
			if node.Name == "lookup" && len(node.Args) > 1 && s.selectsAttribute(evaluateSelector(node.Args[1])) {
				return search(node.Args[2:]...)
			}
			return !summaryFunction().MatchString(node.Name) && search(node.Args...)
		}
		return false
	})
}

// selectsAttribute reports whether path leaves a resource for one of its attributes. tagFlow follows a selection of tags_all.
func (s *resourceSearch) selectsAttribute(path ...selector) bool {
	return slices.ContainsFunc(path, func(step selector) bool { name, _ := step.(string); return s.attributeNames[name] })
}

func (s *resourceSearch) searchReference(key blockKey, path []selector) bool {
	if len(path) < 2 {
		return false
	}
	root, name, rest := joinNames(path[:1]), joinNames(path[1:2]), path[2:]
	switch root {
	case "local":
		return !s.selectsAttribute(rest...) && slices.Contains(s.containers[blockKey{key.module, "locals"}], name)
	case "var":
		return !s.selectsAttribute(rest...) && slices.Contains(s.containers[findModuleCall(key.module)], name)
	case "each":
		return name == "value" && !s.selectsAttribute(rest...) && slices.Contains(s.containers[key], "for_each")
	case "module":
		selected, remainder := s.declarations.findSelectedMember(blockKey{key.module, "module." + name}, rest)
		return !s.selectsAttribute(remainder...) && slices.ContainsFunc(slices.Collect(maps.Keys(s.containers)), func(output blockKey) bool {
			return output.isSelectedOutput(joinAddress(key.module, "module."+name), selected)
		})
	}
	selected, _ := s.declarations.findSelectedMember(blockKey{key.module, "resource." + root + "." + name}, rest)
	return s.taggedTypes[root] && selected == ""
}

func (s *resourceSearch) findContainers() {
	for isComplete := false; !isComplete; {
		isComplete = true
		for key, arguments := range s.declarations.expressions {
			for name, expressions := range arguments {
				if !slices.Contains(s.containers[key], name) && slices.ContainsFunc(expressions, func(expression hcl.Expression) bool {
					native, isNativeSyntax := expression.(hclsyntax.Expression)
					return isNativeSyntax && s.includesResource(key, nil, native)
				}) {
					s.containers[key], isComplete = append(s.containers[key], name), false
				}
			}
		}
	}
}
