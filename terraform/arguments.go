package terraform

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// A plan shows the same unknown value for an attribute that the provider computes and for one that the configuration sets.
// This file tells them apart by the names in the resource's block. It follows no reference.

// argumentPaths are the dotted paths at which a resource's block can set a value that is not constant.
type argumentPaths struct {
	// expressions can set any value at or below their path. The empty path stands for all attributes.
	expressions []string
	// dynamicBlocks can make their whole list of blocks unknown.
	dynamicBlocks []string
	// ignoredNames are the top-level attributes in ignore_changes, or ignoredAll.
	ignoredNames []string
}

const ignoredAll = "all"

// mayIgnoreChange is false only if the sources show that ignore_changes does not select the top-level attribute name.
func (p *Plan) mayIgnoreChange(address, name string) bool {
	paths, _ := p.findArgumentPaths(address)
	return !p.hasDeclarations() || slices.Contains(paths.ignoredNames, name) || slices.Contains(paths.ignoredNames, ignoredAll)
}

// listIgnoredNames takes the argument ignore_changes. An element that is no reference, such as a quoted name, counts as ignoredAll.
func listIgnoredNames(expression hcl.Expression) (names []string) {
	elements, diagnostics := hcl.ExprList(expression)
	if diagnostics.HasErrors() {
		return []string{ignoredAll}
	}
	for _, element := range elements {
		traversal, diagnostics := hcl.AbsTraversalForExpr(element)
		if diagnostics.HasErrors() {
			return []string{ignoredAll}
		}
		names = append(names, traversal.RootName())
	}
	return names
}

// mayConfigure is false only if the provider chooses the unknown value at path.
func (p *Plan) mayConfigure(r *resourceChange, path string) bool {
	if r.write != nil { // A final configuration has no unknown value.
		return false
	}
	paths, isDeclared := p.findArgumentPaths(r.Address)
	// The JSON omits dynamic blocks. after_sensitive has a member for each list and object, and for a scalar only if that is sensitive.
	name, _, _ := strings.Cut(path, ".")
	if marks, hasMarks := r.Change.AfterSensitive.(attributes); !isDeclared && (hasMarks && marks[name] != nil || name != path) {
		return true
	}
	isBelow := func(other string) bool { return hasPathPrefix(other, path) }
	return path == "" || slices.ContainsFunc(paths.dynamicBlocks, isBelow) ||
		slices.ContainsFunc(paths.expressions, func(other string) bool { return isBelow(other) || hasPathPrefix(path, other) })
}

// isNullArgument reports whether the resource's block sets the top-level argument name to a variable that is null, which leaves it to the provider.
func (p *Plan) isNullArgument(r *resourceChange, name string) bool {
	module := instanceKey().ReplaceAllString(r.getModuleInstance(), "")
	declared := p.declarations.arguments[blockKey{module, "resource." + r.Type + "." + r.Name}]
	return p.hasDeclarations() && r.isManaged() && len(declared) == 1 && declared[0][name] != nil && p.isNullVariable(module, declared[0][name].Expr)
}

// isNullVariable follows a reference to a whole variable through the calls of module and its ancestors.
func (p *Plan) isNullVariable(module string, expression hcl.Expression) bool {
	reference, isReference := expression.(*hclsyntax.ScopeTraversalExpr)
	if !isReference || len(reference.Traversal) != 2 || reference.Traversal.RootName() != "var" {
		return false
	}
	name := getReferenceName(reference.Traversal, 1)
	if module == "" {
		variable, exists := p.document.Variables[name]
		return exists && variable.Value == nil && !slices.Contains(p.declarations.ephemeralVariables, name)
	}
	names := strings.Split(module, ".")
	parent := strings.Join(names[:len(names)-2], ".")
	calls := p.declarations.arguments[blockKey{parent, "module." + names[len(names)-1]}]
	if len(calls) != 1 {
		return false
	} else if argument := calls[0][name]; argument != nil {
		return p.isNullVariable(parent, argument.Expr)
	}
	configuration, arguments := p.document.Configuration.RootModule, attributes(nil)
	for index := 1; index < len(names); index += 2 {
		call := configuration.ModuleCalls[names[index]]
		configuration, arguments = call.Module, call.Expressions // Unlike calls, it includes the escaping block "_".
	}
	variable, exists := configuration.Variables[name]
	return exists && variable.Default == nil && arguments[name] == nil
}

func hasPathPrefix(path, prefix string) bool {
	return prefix == "" || strings.HasPrefix(path+".", prefix+".")
}

// findArgumentPaths reads the sources if they declare the resource, and otherwise the plan's JSON.
func (p *Plan) findArgumentPaths(address string) (paths argumentPaths, isDeclared bool) {
	if declared := p.declarations.resources[instanceKey().ReplaceAllString(address, "")]; declared != nil && p.hasDeclarations() {
		return *declared, true
	}
	configured := p.findConfiguration(address)
	if configured == nil {
		return argumentPaths{expressions: []string{""}}, false
	}
	for name, expression := range configured.Expressions {
		if !isConstantExpression(expression) {
			paths.expressions = append(paths.expressions, name)
		}
	}
	return paths, false
}

// isConstantExpression takes an expression of the plan's JSON. For a .tf.json file, constant_value holds the unevaluated template.
func isConstantExpression(expression any) bool {
	members, _ := expression.(attributes)
	value, hasValue := members["constant_value"]
	text := fmt.Sprint(value)
	return hasValue && !strings.Contains(text, "${") && !strings.Contains(text, "%{")
}

// addBody adds the arguments of body, which is at path.
func (a *argumentPaths) addBody(path string, body hcl.Body) {
	native, isNativeSyntax := body.(*hclsyntax.Body)
	if !isNativeSyntax { // In JSON syntax, a block looks like an attribute.
		arguments, diagnostics := body.JustAttributes()
		if diagnostics.HasErrors() || arguments["dynamic"] != nil || arguments["_"] != nil {
			a.expressions = append(a.expressions, path)
		}
		for name := range arguments {
			a.expressions = append(a.expressions, joinAddress(path, name))
		}
		if arguments["lifecycle"] != nil || diagnostics.HasErrors() {
			a.ignoredNames = append(a.ignoredNames, ignoredAll)
		}
		return
	}
	for name, argument := range native.Attributes {
		if path == "lifecycle" && name == "ignore_changes" {
			a.ignoredNames = append(a.ignoredNames, listIgnoredNames(argument.Expr)...)
		}
		if value, diagnostics := argument.Expr.Value(nil); diagnostics.HasErrors() || !value.IsWhollyKnown() {
			a.expressions = append(a.expressions, joinAddress(path, name))
		}
	}
	for _, block := range native.Blocks {
		switch {
		case block.Type == "_": // The escaping block has further arguments of its parent.
			a.addBody(path, block.Body)
		case block.Type == "dynamic" && len(block.Labels) == 1:
			blockPath := joinAddress(path, block.Labels[0])
			a.dynamicBlocks = append(a.dynamicBlocks, blockPath)
			for _, content := range block.Body.Blocks {
				a.addBody(blockPath, content.Body)
			}
		default:
			a.addBody(joinAddress(path, block.Type), block.Body)
		}
	}
}

// isConfigured reports whether the block of the resource at address sets the top-level attribute name.
func (p *Plan) isConfigured(address, name string) bool {
	paths, _ := p.findArgumentPaths(address)
	configured := p.findConfiguration(address)
	return configured != nil && configured.Expressions[name] != nil ||
		slices.ContainsFunc(slices.Concat(paths.expressions, paths.dynamicBlocks),
			func(path string) bool { return hasPathPrefix(path, name) })
}
