package terraform

import (
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// The data source aws_default_tags and the attribute tags_all drop the sensitivity marks of a provider's tags.
// This file follows their values through the sources.

var (
	generatedID = compileLazily(`^(sg|sgr|vpc|subnet)-[0-9a-f]+$`)
	// tagArgument matches the arguments that no attribute of another name repeats.
	tagArgument = compileLazily(`^(tag|tags|tags_all|tag_specifications)$`)
)

var defaultTagsReference = hcl.Traversal{hcl.TraverseRoot{Name: "data"}, hcl.TraverseAttr{Name: "aws_default_tags"}}

// listExpressions returns the expression of each argument of body. Those of nested blocks are under the blocks' type.
func listExpressions(body hcl.Body) map[string][]hcl.Expression {
	expressions := map[string][]hcl.Expression{}
	arguments, _ := body.JustAttributes() // Nested blocks give an error, and all attributes.
	for name, argument := range arguments {
		expressions[name] = []hcl.Expression{argument.Expr}
	}
	if native, isNativeSyntax := body.(*hclsyntax.Body); isNativeSyntax {
		for _, block := range native.Blocks {
			name := block.Type
			if name == "dynamic" && len(block.Labels) > 0 {
				name = block.Labels[0]
			}
			for _, nested := range listExpressions(block.Body) {
				expressions[name] = append(expressions[name], nested...)
			}
		}
	}
	return expressions
}

func hasMergedTagName(path []selector) bool {
	return slices.ContainsFunc(mergedTagAttributes, func(name string) bool { return slices.Contains(path, selector(name)) })
}

// selectsMergedTags reports whether expression selects an attribute that includes a provider's tags from any object.
func selectsMergedTags(expression hcl.Expression) (isFound bool) {
	hasMergedName := func(steps hcl.Traversal) bool { return hasMergedTagName(listSelectors(steps)) }
	if root, isNativeSyntax := expression.(hclsyntax.Expression); isNativeSyntax {
		_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
			switch node := node.(type) {
			case *hclsyntax.RelativeTraversalExpr:
				isFound = isFound || hasMergedName(node.Traversal)
			case *hclsyntax.LiteralValueExpr: // A function such as lookup takes the name as a string.
				isFound = isFound || hasMergedName(hcl.Traversal{hcl.TraverseIndex{Key: node.Val}})
			}
			return nil
		})
	}
	return isFound || slices.ContainsFunc(expression.Variables(), func(reference hcl.Traversal) bool { return hasMergedName(reference[min(2, len(reference)):]) })
}

// listReferenceNames returns the root and the attribute names of reference, followed by three empty names.
func listReferenceNames(reference hcl.Traversal) []string {
	names := []string{reference.RootName()}
	for _, step := range reference[1:] {
		if attribute, isAttribute := step.(hcl.TraverseAttr); isAttribute {
			names = append(names, attribute.Name)
		}
	}
	return append(names, "", "", "")
}

// findModuleCall returns the block that calls module.
func findModuleCall(module string) blockKey {
	steps := strings.Split(module, ".")
	callStart := max(len(steps)-2, 0)
	return blockKey{strings.Join(steps[:callStart], "."), strings.Join(steps[callStart:], ".")}
}

// addReferences gives an argument that satisfies selectsMergedTags a further reference, to aws_default_tags.
func (d *declarations) addReferences(key blockKey, body hcl.Body) {
	if d.references == nil {
		d.references, d.expressions = map[blockKey]map[string][]hcl.Traversal{}, map[blockKey]map[string][]hcl.Expression{}
	}
	if d.references[key] == nil {
		d.references[key], d.expressions[key] = map[string][]hcl.Traversal{}, map[string][]hcl.Expression{}
	}
	for name, expressions := range listExpressions(body) {
		d.expressions[key][name] = append(d.expressions[key][name], expressions...)
		references := d.references[key][name]
		for _, expression := range expressions {
			if references = append(references, expression.Variables()...); selectsMergedTags(expression) {
				references = append(references, defaultTagsReference)
			}
		}
		d.references[key][name] = references
	}
}

// findSelectedMember returns the attribute or output that path selects from a resource or module call, or "" for all, and the rest of path.
// An instance key and a member can each be written as an index or as a name.
func (d *declarations) findSelectedMember(block blockKey, path []selector) (name string, rest []selector) {
	if len(path) > 0 && (d.expressions[block]["count"] != nil || d.expressions[block]["for_each"] != nil) {
		path = path[1:]
	}
	if len(path) == 0 {
		return "", nil
	}
	return joinNames(path[:1]), path[1:]
}

// isSelectedOutput reports whether k is the output name of module, or any of its outputs if name is empty.
func (k blockKey) isSelectedOutput(module, name string) bool {
	output, isOutput := strings.CutPrefix(k.name, "output.")
	return isOutput && k.module == module && (name == "" || name == output)
}

// tagFlow has the arguments of each block that can derive from aws_default_tags.
type tagFlow map[blockKey][]string

func (d *declarations) computeTagFlow() tagFlow {
	flow := tagFlow{}
	for isComplete := false; !isComplete; {
		isComplete = true
		for key, arguments := range d.references {
			for name, references := range arguments {
				isValue := key.name == "locals" || !slices.Contains([]string{"count", "depends_on", "lifecycle"}, name)
				if isValue && !slices.Contains(flow[key], name) && slices.ContainsFunc(references, func(reference hcl.Traversal) bool { return flow.reachesTags(d, key, reference) }) {
					flow[key], isComplete = append(flow[key], name), false
				}
			}
		}
	}
	return flow
}

// reachesTags reports whether a reference in the block key selects aws_default_tags or an argument in f.
func (f tagFlow) reachesTags(d *declarations, key blockKey, reference hcl.Traversal) bool {
	names, path := listReferenceNames(reference), listSelectors(reference)
	hasArgument := func(block blockKey, name string) bool {
		return slices.Contains(f[block], name) || name == "" && f[block] != nil
	}
	block, nameCount := blockKey{key.module, "resource." + names[0] + "." + names[1]}, 2
	switch names[0] {
	case "each":
		return hasArgument(key, "for_each")
	case "local":
		return hasArgument(blockKey{key.module, "locals"}, names[1])
	case "var":
		return hasArgument(findModuleCall(key.module), names[1])
	case "module":
		block.name = "module." + names[1]
	case "data":
		block.name, nameCount = "data."+names[1]+"."+names[2], 3
	}
	member, _ := d.findSelectedMember(block, path[min(nameCount, len(path)):])
	if names[0] == "module" {
		return slices.ContainsFunc(slices.Collect(maps.Keys(f)), func(other blockKey) bool { return other.isSelectedOutput(joinAddress(key.module, block.name), member) })
	}
	return strings.HasPrefix(block.name, "data.aws_default_tags.") || f.mayAffectAttribute(block, member)
}

// mayAffectAttribute reports whether a provider can copy an argument in f to the attribute name, or to any if name is empty.
func (f tagFlow) mayAffectAttribute(key blockKey, name string) bool {
	return slices.ContainsFunc(f[key], func(argument string) bool {
		return name == "" || tagArgument().MatchString(name) || !tagArgument().MatchString(argument)
	})
}

// maskDerivedValues returns a copy of values with sensitiveValue for each attribute that can derive from sensitive default tags.
func (p *Plan) maskDerivedValues(r *resourceChange, values attributes) attributes {
	if len(p.tagFlow) == 0 {
		return values
	}
	address := instanceKey().ReplaceAllString(r.Address, "")
	module := modulePrefix().FindString(address)
	key := blockKey{strings.TrimSuffix(module, "."), address[len(module):]}
	if r.isManaged() {
		key.name = "resource." + key.name
	}
	masked := maps.Clone(values)
	for name, value := range values {
		_, isConfigured := p.declarations.references[key][name]
		isDerived := slices.Contains(p.tagFlow[key], name) || !isConfigured && p.tagFlow.mayAffectAttribute(key, name)
		if text, _ := value.(string); isDerived && !isEmpty(value) && value != true && !generatedID().MatchString(text) {
			masked[name] = maskValue(value, true, sensitiveValue)
		}
	}
	return masked
}
