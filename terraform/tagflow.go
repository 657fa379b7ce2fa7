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

// listReferences returns the references of each argument of body. Those of nested blocks are under the blocks' type.
// An argument that satisfies selectsMergedTags gets a reference to aws_default_tags.
func listReferences(body hcl.Body) map[string][]hcl.Traversal {
	references := map[string][]hcl.Traversal{}
	arguments, _ := body.JustAttributes() // Nested blocks give an error, and all attributes.
	for name, argument := range arguments {
		references[name] = argument.Expr.Variables()
		if selectsMergedTags(argument.Expr) {
			references[name] = append(references[name], hcl.Traversal{hcl.TraverseRoot{Name: "data"}, hcl.TraverseAttr{Name: "aws_default_tags"}})
		}
	}
	if native, isNativeSyntax := body.(*hclsyntax.Body); isNativeSyntax {
		for _, block := range native.Blocks {
			name := block.Type
			if name == "dynamic" && len(block.Labels) > 0 {
				name = block.Labels[0]
			}
			for _, nested := range listReferences(block.Body) {
				references[name] = append(references[name], nested...)
			}
		}
	}
	return references
}

// selectsMergedTags reports whether expression selects an attribute that includes a provider's tags from any object.
func selectsMergedTags(expression hcl.Expression) (isFound bool) {
	hasMergedName := func(steps hcl.Traversal) bool {
		return slices.ContainsFunc(listSelectors(steps), func(name selector) bool {
			return name == "tags_all" || name == "effective_labels" || name == "terraform_labels"
		})
	}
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

func (d *declarations) addReferences(key blockKey, body hcl.Body) {
	if d.references == nil {
		d.references = map[blockKey]map[string][]hcl.Traversal{}
	}
	references := listReferences(body)
	for name, earlier := range d.references[key] {
		references[name] = append(references[name], earlier...)
	}
	d.references[key] = references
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
				if isValue && !slices.Contains(flow[key], name) && slices.ContainsFunc(references, func(reference hcl.Traversal) bool { return flow.reachesTags(key, reference) }) {
					flow[key], isComplete = append(flow[key], name), false
				}
			}
		}
	}
	return flow
}

// reachesTags reports whether a reference in the block key selects aws_default_tags or an argument in f.
func (f tagFlow) reachesTags(key blockKey, reference hcl.Traversal) bool {
	names := listReferenceNames(reference)
	hasArgument := func(block blockKey, name string) bool {
		return slices.Contains(f[block], name) || name == "" && f[block] != nil
	}
	block, attribute := "resource."+names[0]+"."+names[1], names[2]
	switch names[0] {
	case "each":
		return hasArgument(key, "for_each")
	case "local":
		return hasArgument(blockKey{key.module, "locals"}, names[1])
	case "var":
		return hasArgument(findModuleCall(key.module), names[1])
	case "module":
		return slices.ContainsFunc(slices.Collect(maps.Keys(f)), func(other blockKey) bool {
			output, isOutput := strings.CutPrefix(other.name, "output.")
			return isOutput && other.module == joinAddress(key.module, "module."+names[1]) && (attribute == "" || attribute == output)
		})
	case "data":
		block, attribute = "data."+names[1]+"."+names[2], names[3]
	}
	return strings.HasPrefix(block, "data.aws_default_tags.") || f.mayAffectAttribute(blockKey{key.module, block}, attribute)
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
