package terraform

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	hcljson "github.com/hashicorp/hcl/v2/json"
	"github.com/zclconf/go-cty/cty"
	ctyjson "github.com/zclconf/go-cty/cty/json"
)

// declarations is what the configuration files of a saved plan show, and the plan's JSON omits.
type declarations struct {
	// hasErrors is set if a file could not be parsed, so that the other fields may be incomplete.
	hasErrors          bool
	providers          []providerDeclaration
	ephemeralVariables []string
	ephemeralResources []resourceIdentity
	// arguments has an element for each declaration of a resource, data source, module call, variable, output or local value.
	arguments map[blockKey][]hcl.Attributes
	// resources is indexed by the address without instance keys. It includes data sources and ephemeral resources.
	resources map[string]*argumentPaths
	// sensitiveConstants are the constant arguments of the function sensitive.
	sensitiveConstants []any
}

// blockKey has a name such as variable.a, module.a, output.a or local.a.
type blockKey struct{ module, name string }

// providerDeclaration is one provider block. Override files can add further ones for the same configuration.
type providerDeclaration struct {
	providerAddress
	localName      string
	hasDynamicRole bool
	hasDynamicTags bool
	// hasDynamicIgnoredTags is set if the JSON can omit the block ignore_tags.
	hasDynamicIgnoredTags bool
	// arguments includes role_arn of the last assume_role block, and the arguments of default_tags and ignore_tags.
	arguments hcl.Attributes
}

// parseFile reads a member of a saved plan, whose name is tfconfig/m-MODULE.CHILD/FILE.
func (d *declarations) parseFile(name string, text []byte) {
	moduleKey, isModuleFile := strings.CutPrefix(path.Dir(name), sourceDirectory+"m-")
	if !isModuleFile {
		return
	}
	var module string
	if moduleKey != "" {
		module = "module." + strings.ReplaceAll(moduleKey, ".", ".module.")
	}
	var file *hcl.File
	var diagnostics hcl.Diagnostics
	if strings.HasSuffix(name, ".json") {
		file, diagnostics = hcljson.Parse(text, name)
	} else {
		file, diagnostics = hclsyntax.ParseConfig(text, name, hcl.InitialPos)
	}
	if diagnostics.HasErrors() {
		d.hasErrors = true
		return
	}
	d.sensitiveConstants = append(d.sensitiveConstants, listSensitiveConstants(file.Body)...)
	for _, block := range d.readBody(file.Body, map[string]int{"provider": 1, "variable": 1, "ephemeral": 2, "resource": 2, "data": 2, "module": 1, "output": 1, "locals": 0}).Blocks {
		key := blockKey{module, strings.Join(append([]string{block.Type}, block.Labels...), ".")}
		switch block.Type {
		case "provider":
			d.providers = append(d.providers, d.readProvider(module, block))
		case "resource", "data":
			d.addResource(key, block.Body)
			fallthrough
		case "module", "output":
			arguments, _ := block.Body.JustAttributes() // Nested blocks give an error, and all attributes.
			d.addArguments(key, arguments)
		case "locals":
			arguments, diagnostics := block.Body.JustAttributes()
			d.hasErrors = d.hasErrors || diagnostics.HasErrors()
			for localName := range arguments {
				d.addArguments(blockKey{module, "local." + localName}, arguments)
			}
		case "variable":
			arguments := d.readBody(block.Body, nil, "ephemeral", "type").Attributes
			d.addArguments(blockKey{module, "variable." + block.Labels[0]}, arguments)
			if flag := arguments["ephemeral"]; flag != nil && evaluateSource(flag.Expr, nil) != false {
				d.ephemeralVariables = append(d.ephemeralVariables, joinAddress(module, block.Labels[0]))
			}
		case "ephemeral":
			d.addResource(key, block.Body)
			d.ephemeralResources = append(d.ephemeralResources, resourceIdentity{
				Address: joinAddress(module, "ephemeral."+strings.Join(block.Labels, ".")), Mode: "ephemeral", Type: block.Labels[0], Name: block.Labels[1],
			})
		}
	}
}

func (d *declarations) addArguments(key blockKey, arguments hcl.Attributes) {
	if d.arguments == nil {
		d.arguments = map[blockKey][]hcl.Attributes{}
	}
	d.arguments[key] = append(d.arguments[key], arguments)
}

// addResource adds the arguments of one block. Override files can have further blocks for the same resource.
func (d *declarations) addResource(key blockKey, body hcl.Body) {
	if d.resources == nil {
		d.resources = map[string]*argumentPaths{}
	}
	address := joinAddress(key.module, strings.TrimPrefix(key.name, "resource."))
	if d.resources[address] == nil {
		d.resources[address] = &argumentPaths{}
	}
	d.resources[address].addBody("", body)
}

// getReferenceName returns the name at index in a reference such as data.aws_region.a, or "".
func getReferenceName(reference hcl.Traversal, index int) string {
	if index >= len(reference) {
		return ""
	}
	attribute, _ := reference[index].(hcl.TraverseAttr)
	return attribute.Name
}

// mayContainType reports whether a type constraint, which can be nil, may contain one of typeNames.
func mayContainType(constraint *hcl.Attribute, typeNames ...string) (isFound bool) {
	if constraint == nil {
		return false
	}
	root, isNativeSyntax := constraint.Expr.(hclsyntax.Expression)
	if !isNativeSyntax {
		return true
	}
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		switch node := node.(type) {
		case *hclsyntax.ScopeTraversalExpr:
			isFound = isFound || slices.Contains(typeNames, node.Traversal.RootName())
		case *hclsyntax.FunctionCallExpr:
			isFound = isFound || slices.Contains(typeNames, node.Name)
		}
		return nil
	})
	return isFound
}

// stableInteger matches the canonical integers, except 0 and 1, which convert to booleans.
var stableInteger = compileLazily(`^([2-9]|[1-9]\d{1,14})$`)

// mayChangeInConversion reports whether text can differ after a conversion to a number or a boolean and back.
func mayChangeInConversion(text string) bool {
	return isNumeral(text) && !stableInteger().MatchString(text)
}

func isNumeral(text string) bool {
	_, err := cty.ParseNumberVal(text)
	return err == nil
}

// removeConvertibleTexts returns a copy of value with nil for each string that the conversion to constraint may change.
// A nil constraint stands for an unknown type.
func removeConvertibleTexts(value any, constraint *hcl.Attribute) any {
	if constraint != nil && !mayContainType(constraint, "number", "bool") {
		return value
	}
	switch value := value.(type) {
	case attributes:
		result := attributes{}
		for name, element := range value {
			result[name] = removeConvertibleTexts(element, findElementConstraint(constraint, name))
		}
		return result
	case []any:
		result := make([]any, len(value))
		for index, element := range value {
			result[index] = removeConvertibleTexts(element, findElementConstraint(constraint, ""))
		}
		return result
	case string:
		if mayChangeInConversion(value) {
			return nil
		}
	}
	return value
}

// findElementConstraint returns the type of a collection's elements or of an object's member name, and otherwise constraint itself.
func findElementConstraint(constraint *hcl.Attribute, name string) *hcl.Attribute {
	if constraint == nil {
		return nil
	}
	call, isCall := constraint.Expr.(*hclsyntax.FunctionCallExpr)
	if !isCall || len(call.Args) == 0 {
		return constraint
	}
	switch argument := (&hcl.Attribute{Expr: call.Args[0]}); call.Name {
	case "list", "map", "set":
		return argument
	case "optional":
		return findElementConstraint(argument, name)
	case "object":
		members, _ := hcl.ExprMap(argument.Expr)
		for _, member := range slices.Backward(members) { // The last of several members with one name applies.
			if hcl.ExprAsKeyword(member.Key) == name {
				return &hcl.Attribute{Expr: member.Value}
			}
		}
	}
	return constraint
}

func joinAddress(module, name string) string { return strings.TrimPrefix(module+"."+name, ".") }

// readBody returns the named attributes, and the blocks whose types are the keys of labelCounts.
func (d *declarations) readBody(body hcl.Body, labelCounts map[string]int, attributeNames ...string) *hcl.BodyContent {
	var schema hcl.BodySchema
	for blockType, labelCount := range labelCounts {
		schema.Blocks = append(schema.Blocks, hcl.BlockHeaderSchema{Type: blockType, LabelNames: make([]string, labelCount)})
	}
	for _, name := range attributeNames {
		schema.Attributes = append(schema.Attributes, hcl.AttributeSchema{Name: name})
	}
	content, _, diagnostics := body.PartialContent(&schema)
	d.hasErrors = d.hasErrors || diagnostics.HasErrors()
	return content
}

func (d *declarations) readProvider(module string, block *hcl.Block) providerDeclaration {
	content := d.readBody(block.Body, map[string]int{"assume_role": 0, "default_tags": 0, "ignore_tags": 0, "dynamic": 1, "_": 0}, "alias", "access_key", "allowed_account_ids", "region")
	provider := providerDeclaration{providerAddress: providerAddress{module: module}, localName: block.Labels[0], arguments: content.Attributes}
	if alias := content.Attributes["alias"]; alias != nil {
		provider.alias, _ = evaluateSource(alias.Expr, nil).(string)
		d.hasErrors = d.hasErrors || provider.alias == ""
	}
	for _, nested := range content.Blocks {
		switch nested.Type {
		case "assume_role":
			provider.arguments["role_arn"] = d.readBody(nested.Body, nil, "role_arn").Attributes["role_arn"]
		case "default_tags":
			provider.arguments["tags"] = d.readBody(nested.Body, nil, "tags").Attributes["tags"]
		case "ignore_tags":
			maps.Copy(provider.arguments, d.readBody(nested.Body, nil, "keys", "key_prefixes").Attributes)
		case "dynamic":
			provider.hasDynamicIgnoredTags = provider.hasDynamicIgnoredTags || nested.Labels[0] == "ignore_tags"
			provider.hasDynamicRole = provider.hasDynamicRole || slices.Contains(credentialArguments, nested.Labels[0])
			provider.hasDynamicTags = provider.hasDynamicTags || nested.Labels[0] == "default_tags"
		default: // The escaping block "_" can hold any argument or block.
			provider.hasDynamicRole, provider.hasDynamicTags, provider.hasDynamicIgnoredTags = true, true, true
		}
	}
	return provider
}

// resolveLocal returns the expression of a local value of the root module if expression is a reference to it, and otherwise expression.
func (d *declarations) resolveLocal(expression hcl.Expression) hcl.Expression {
	if reference, isReference := expression.(*hclsyntax.ScopeTraversalExpr); isReference && len(reference.Traversal) == 2 && reference.Traversal.RootName() == "local" {
		name := getReferenceName(reference.Traversal, 1)
		if declared := d.arguments[blockKey{"", "local." + name}]; len(declared) == 1 {
			return declared[0][name].Expr
		}
	}
	return expression
}

// evaluateSource returns the JSON value of expression, or nil if it depends on more than variables.
func evaluateSource(expression hcl.Expression, variables attributes) any {
	scope := &hcl.EvalContext{}
	if len(variables) > 0 {
		var converted ctyjson.SimpleJSONValue
		if text, err := json.Marshal(variables); err != nil || converted.UnmarshalJSON(text) != nil {
			return nil
		}
		scope.Variables = map[string]cty.Value{"var": converted.Value}
		if !isSubstitution(expression, scope) {
			scope.Variables = nil
		}
	}
	value, diagnostics := expression.Value(scope)
	if diagnostics.HasErrors() {
		return nil
	}
	var result any
	if text, err := (ctyjson.SimpleJSONValue{Value: value}).MarshalJSON(); err != nil || json.Unmarshal(text, &result) != nil {
		return nil
	}
	return result
}

// isSubstitution reports whether expression only selects, lists and concatenates values. A plan has each variable
// before the conversion to its declared type, so an operator such as == could give another result than in Terraform.
func isSubstitution(expression hcl.Expression, scope *hcl.EvalContext) bool {
	root, isSupported := expression.(hclsyntax.Expression)
	if !isSupported {
		return false
	}
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		switch node := node.(type) {
		case *hclsyntax.IndexExpr:
			for _, variable := range node.Key.Variables() { // A number was rounded to float64, and could select another element.
				if value, diagnostics := variable.TraverseAbs(scope); diagnostics.HasErrors() || hasNumber(value) {
					isSupported = false
				}
			}
		case *hclsyntax.LiteralValueExpr, *hclsyntax.ScopeTraversalExpr, *hclsyntax.RelativeTraversalExpr,
			*hclsyntax.TemplateExpr, *hclsyntax.TemplateWrapExpr, *hclsyntax.TupleConsExpr, *hclsyntax.ParenthesesExpr:
		default:
			isSupported = false
		}
		return nil
	})
	return isSupported
}

func hasNumber(value cty.Value) bool {
	return value.Type() == cty.Number || !value.IsNull() && value.CanIterateElements() && slices.ContainsFunc(value.AsValueSlice(), hasNumber)
}

// hasDeclarations reports whether p.declarations covers the whole configuration.
func (p *Plan) hasDeclarations() bool { return p.sources != nil && !p.declarations.hasErrors }

// listFixedVariables returns the root variables that may be logged and that cannot change between plan and application.
func (p *Plan) listFixedVariables() attributes {
	variables := attributes{}
	for name, variable := range p.document.Variables {
		declared := p.document.Configuration.RootModule.Variables[name]
		if !declared.Sensitive && !declared.Ephemeral && !slices.Contains(p.declarations.ephemeralVariables, name) {
			variables[name] = variable.Value
			for _, arguments := range p.declarations.arguments[blockKey{"", "variable." + name}] {
				if constraint := arguments["type"]; constraint != nil {
					variables[name] = removeConvertibleTexts(variables[name], constraint)
				}
			}
		}
	}
	return variables
}
