package terraform

import (
	"slices"
	"strings"

	"github.com/zclconf/go-cty/cty"
)

// modulePrefix matches the module instances at the start of an address.
var modulePrefix = compileLazily(`^(module\.[^.\[]+(` + instanceKeyPattern + `)?\.)*`)

// findReferencedResource returns the resource of type targetType whose attribute, one of targetAttributes, is the value of
// the attribute name, or nil. Only the configuration files prove that: the JSON omits the templates and functions around a reference.
func (m *resourceMapper) findReferencedResource(name, targetType string, targetAttributes ...string) *resourceMapper {
	if !m.plan.hasDeclarations() {
		return nil
	}
	reference, isResolved := m.plan.declarations.resolveAttribute(m.resource.Address, name)
	if !isResolved || !slices.Contains(targetAttributes, reference.attribute) {
		return nil
	}
	return m.plan.findResource(reference.address, targetType)
}

func (p *planMapper) findResource(address, resourceType string) *resourceMapper {
	if other := p.resources[address]; other != nil && other.resource.Type == resourceType && normalizeProvider(other.resource.ProviderName) == awsProvider {
		return other
	}
	return nil
}

// findUnchangedText returns the attribute name, even if it is sensitive, or "" unless it is known and equal before and after the plan.
func (m *resourceMapper) findUnchangedText(name string) string {
	change := m.resource.Change
	if text, _ := findValue(change.Before, name).(string); text == findValue(maskValue(change.After, change.AfterUnknown, unknownValue), name) {
		return text
	}
	return ""
}

// findReplacedGroupID returns the old ID of the group that gets the resource's new rules, or "" unless the plan replaces it within its VPC.
func (m *resourceMapper) findReplacedGroupID() string {
	group := m.findGroupResource()
	if group == nil || group.findUnchangedText("vpc_id") == "" && !group.staysInDefaultVPC() {
		return ""
	}
	groupID, _ := group.before["id"].(string)
	return groupID
}

// findGroupResource returns the security group that gets the resource's new rules, or nil if the plan does not show it.
func (m *resourceMapper) findGroupResource() *resourceMapper {
	if m.isSecurityGroup() {
		return m
	}
	scope, _ := parseAddress(m.resource.Address)
	if configured := m.plan.findConfiguration(m.resource.Address); m.plan.sources == nil && configured != nil {
		return m.plan.findOnlyReferencedGroup(scope, configured.Expressions["security_group_id"])
	}
	if group := m.findReferencedResource("security_group_id", "aws_security_group", "id"); group != nil || !m.plan.hasDeclarations() {
		return group
	}
	return m.findEvaluatedResource("security_group_id", "aws_security_group")
}

// findEvaluatedResource returns the resource of type targetType to whose unknown ID argument evaluates, or nil.
func (m *resourceMapper) findEvaluatedResource(argument, targetType string) *resourceMapper {
	if !m.plan.hasDeclarations() {
		return nil
	}
	scope, name := parseAddress(m.resource.Address)
	id := m.plan.evaluator.computeOnce(sourceContext{}, m.resource.Address+" "+argument, func() cty.Value {
		return m.plan.evaluator.evaluateArgument(sourceContext{expressionScope: scope, block: "resource." + name}, argument)
	})
	return m.plan.findResource(parseUnknownID(id), targetType)
}

// findOnlyReferencedGroup returns the group whose ID is the only reference of an expression in the JSON, also through the variables and outputs of modules, or nil.
// Unlike the name of a role, an ID is random, so no template turns it into that of another group. A function can discard it,
// but can equally make the CIDR unknown, and either rule escalates.
func (p *planMapper) findOnlyReferencedGroup(scope expressionScope, expression any) *resourceMapper {
	for range maxResolutionSteps {
		reference := findOnlyReference(expression)
		if name, isVariable := strings.CutPrefix(reference, "var."); isVariable && len(scope.calls) > 0 {
			call := scope.calls[len(scope.calls)-1]
			scope.calls = scope.calls[:len(scope.calls)-1]
			expression = p.findModuleConfiguration(scope).ModuleCalls[call.name].Expressions[name]
		} else if module := modulePrefix().FindString(reference); module != "" {
			called, _ := parseAddress(module + "output." + reference[len(module):])
			scope.calls = slices.Concat(scope.calls, called.calls)
			expression = p.findModuleConfiguration(scope).Outputs[reference[len(module):]]["expression"]
		} else if instance, isID := strings.CutSuffix(reference, ".id"); isID {
			return p.findResource(scope.formatAddress(instance), "aws_security_group")
		} else {
			break
		}
	}
	return nil
}

// findOnlyReference returns "" unless expression has one reference. The JSON also lists the instance and the resource or module of each attribute.
func findOnlyReference(expression any) string {
	references := listElements(findValue(expression, "references"))
	for _, reference := range references {
		text, _ := reference.(string)
		instance := text[:max(strings.LastIndex(text, "."), 0)]
		expected := slices.Compact([]any{text, instance, instanceKey().ReplaceAllString(instance, "")})
		if instance == "var" {
			expected = []any{text}
		} else if strings.HasPrefix(instance, "module.") {
			expected = []any{text, instance}
		}
		if len(references) == len(expected) && !slices.ContainsFunc(expected, func(name any) bool { return !slices.Contains(references, name) }) {
			return text
		}
	}
	return ""
}

func (p *Plan) findModuleConfiguration(scope expressionScope) moduleConfiguration {
	module := p.document.Configuration.RootModule
	for _, call := range scope.calls {
		module = module.ModuleCalls[call.name].Module
	}
	return module
}

// staysInDefaultVPC reports whether a group without the argument vpc_id was in a VPC that the state shows to be the default one.
func (m *resourceMapper) staysInDefaultVPC() bool {
	configured, change := m.plan.findConfiguration(m.resource.Address), m.resource.Change
	vpcID, _ := findValue(change.Before, "vpc_id").(string)
	if configured == nil || configured.Expressions["vpc_id"] != nil || vpcID == "" || findValue(change.Before, "region") != nil && m.findUnchangedText("region") == "" {
		return false
	}
	return slices.ContainsFunc(m.plan.document.PriorState.Values.RootModule.listResources(), func(vpc stateResource) bool {
		return vpc.Values["id"] == vpcID && (vpc.Type == "aws_default_vpc" || vpc.Type == "aws_vpc" && vpc.Values["default"] == true)
	})
}

func (m *resourceMapper) isSecurityGroup() bool {
	return strings.HasSuffix(m.resource.Type, "_security_group")
}

// findReplacedPrincipal returns the old principal of an inline policy whose new one is unknown only because
// the plan replaces it under the same name, or postpones its data source. Otherwise it returns principal.
func (m *resourceMapper) findReplacedPrincipal(principal string) string {
	kind, isUnknown := strings.CutSuffix(principal, "/"+unknownPrincipal)
	if !isUnknown {
		return principal
	}
	owner := m.findReferencedResource(kind, "aws_iam_"+kind, "id", "name")
	if evaluated := m.findEvaluatedResource(kind, "aws_iam_"+kind); owner == nil && evaluated != nil && evaluated.resource.isManaged() {
		owner = evaluated
	}
	if owner == nil {
		// A module's depends_on makes both attributes of an unchanged policy unknown. Either is a gap, so the resource escalates.
		if findValue(m.resource.Change.AfterUnknown, "policy") == true && len(m.oldEffects.policies) == 1 && m.plan.mayHideExistingPrincipal("aws_iam_"+kind) {
			return m.oldEffects.policies[0].principal
		}
		return principal
	}
	name := owner.findUnchangedText("name")
	if !owner.resource.isManaged() {
		name, _ = findValue(owner.resource.Change.After, "name").(string)
	}
	if name == "" || mayChangeInConversion(name) {
		return principal
	}
	return kind + "/" + name
}

// mayHideExistingPrincipal reports whether the name of an existing principal can be unknown: the plan postpones a data source
// other than a policy document, or replaces a resource of principalType under the same name, or creates none.
func (p *planMapper) mayHideExistingPrincipal(principalType string) bool {
	createsPrincipal := slices.ContainsFunc(p.document.ResourceChanges, func(resource resourceChange) bool {
		return resource.Type == principalType && slices.Contains(resource.Change.Actions, "create")
	})
	return !createsPrincipal || slices.ContainsFunc(p.document.ResourceChanges, func(resource resourceChange) bool {
		if !resource.isManaged() {
			return resource.Type != policyDocumentType
		}
		principal := p.findResource(resource.Address, principalType)
		return principal != nil && slices.Contains(resource.Change.Actions, "create") && principal.findUnchangedText("name") != ""
	})
}
