package terraform

import (
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"
)

// pureFunctions return a sensitive value only if an argument has one. A call of any other function counts as a call of sensitive:
// templatefile and templatestring evaluate text that no saved plan has, and a function of a provider or of a later version is not known.
var pureFunctions = newNameSet(`abs abspath alltrue anytrue base64decode base64encode base64gunzip base64gzip base64sha256 base64sha512 basename bcrypt can
	ceil chomp chunklist cidrcontains cidrhost cidrnetmask cidrsubnet cidrsubnets coalesce coalescelist compact concat contains csvdecode dirname distinct element
	endswith ephemeralasnull file filebase64 filebase64sha256 filebase64sha512 fileexists filemd5 fileset filesha1 filesha256 filesha512 flatten floor format
	formatdate formatlist indent index issensitive join jsondecode jsonencode keys length log lookup lower matchkeys max md5 merge min nonsensitive one parseint
	pathexpand plantimestamp pow range regex regexall replace reverse rsadecrypt setintersection setproduct setsubtract setunion sha1 sha256 sha512 signum slice
	sort split startswith strcontains strrev substr sum textdecodebase64 textencodebase64 timeadd timecmp timestamp title tobool tolist tomap tonumber toset
	tostring transpose trim trimprefix trimspace trimsuffix try upper urldecode urlencode uuid uuidv5 values yamldecode yamlencode zipmap
	list map object optional set tuple`) // The last line has the constructors of a variable's type.

// markingCall is a call whose result can be sensitive although its arguments are not.
type markingCall struct {
	// origin is the name under which publicOutput can list the call, such as templatefile().
	origin string
	// argument is nil except in a call of sensitive.
	argument hclsyntax.Expression
	location hcl.Range
}

// listMarkingCalls takes an expression in either syntax. The ranges of a result from JSON syntax are not those of the file.
func listMarkingCalls(expression hcl.Expression) (calls []markingCall) {
	for _, root := range listNativeExpressions(expression) {
		if root == nil {
			calls = append(calls, markingCall{origin: sensitiveCallOrigin})
		} else {
			calls = append(calls, listNativeCalls(root)...)
		}
	}
	return calls
}

// listNativeExpressions returns an expression in native syntax itself, and otherwise the template of each string in it, or nil for an invalid one.
func listNativeExpressions(expression hcl.Expression) (roots []hclsyntax.Expression) {
	if root, isNativeSyntax := expression.(hclsyntax.Expression); isNativeSyntax {
		return []hclsyntax.Expression{root}
	}
	elements, _ := hcl.ExprList(expression)
	members, _ := hcl.ExprMap(expression)
	for _, member := range members {
		elements = append(elements, member.Key, member.Value)
	}
	for _, element := range elements {
		roots = append(roots, listNativeExpressions(element)...)
	}
	if len(elements) > 0 {
		return roots
	}
	value, _ := expression.Value(nil) // Without a context, a string stays a template.
	if value.Type() != cty.String || !value.IsKnown() || value.IsNull() {
		return nil
	}
	template, diagnostics := hclsyntax.ParseTemplate([]byte(value.AsString()), "", hcl.InitialPos)
	if diagnostics.HasErrors() {
		template = nil
	}
	return []hclsyntax.Expression{template}
}

func listNativeCalls(root hclsyntax.Node) (calls []markingCall) {
	_ = hclsyntax.VisitAll(root, func(node hclsyntax.Node) hcl.Diagnostics {
		if call, isCall := node.(*hclsyntax.FunctionCallExpr); isCall {
			switch name := strings.TrimPrefix(call.Name, "core::"); {
			case name == "sensitive" && len(call.Args) == 1:
				calls = append(calls, markingCall{sensitiveCallOrigin, call.Args[0], call.Range()})
			case !pureFunctions[name]:
				calls = append(calls, markingCall{origin: name + "()", location: call.Range()})
			}
		}
		return nil
	})
	return calls
}

// listSensitiveConstants returns the argument of each call of the function sensitive in a file's body, with nil for what is not constant.
func listSensitiveConstants(body hcl.Body) (constants []any) {
	var calls []markingCall
	if native, isNativeSyntax := body.(*hclsyntax.Body); isNativeSyntax {
		calls = listNativeCalls(native)
	} else {
		arguments, _ := body.JustAttributes() // Each block looks like an attribute.
		for _, argument := range arguments {
			calls = append(calls, listMarkingCalls(argument.Expr)...)
		}
	}
	for _, call := range calls {
		if call.argument != nil {
			constants = append(constants, evaluateSource(call.argument, nil))
		}
	}
	return constants
}
