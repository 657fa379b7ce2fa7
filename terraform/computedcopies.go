package terraform

import (
	"maps"
	"slices"
	"strings"
)

// A comparison of values misses a copy that is short, or that a provider has encoded or hashed. This file therefore takes each
// attribute that a provider computes for a copy of each sensitive argument of its resource, unless the attribute is known not to be one.

// locationAttributes come from the provider's configuration, unless they are a part of an argument such as an ARN.
var locationAttributes = newNameSet(`account_id owner_id project region`)

// triggerArguments only decide when a state-only resource is replaced.
var triggerArguments = newNameSet(`keepers triggers triggers_replace`)

// isConfigured reports whether the block of the resource at address sets the top-level attribute name.
func (p *Plan) isConfigured(address, name string) bool {
	paths, _ := p.findArgumentPaths(address)
	configured := p.findConfiguration(address)
	return configured != nil && configured.Expressions[name] != nil ||
		slices.ContainsFunc(slices.Concat(paths.expressions, paths.dynamicBlocks), func(path string) bool { return hasPathPrefix(path, name) })
}

// listSensitiveArguments returns the sorted arguments of r that have a mark and are not declared public.
func (p *planMapper) listSensitiveArguments(r stateResource) (arguments []string) {
	if !hasMark(r.SensitiveValues) {
		return nil
	}
	publicTexts, address := p.listPublicTexts(), strings.ToLower(instanceKey().ReplaceAllString(r.Address, ""))
	isPrivate := func(text string) bool { return !slices.Contains(publicTexts, text) }
	_, isDeclared := p.findArgumentPaths(r.Address)
	isRemoved := !isDeclared && p.findConfiguration(r.Address) == nil
	for _, name := range slices.Sorted(maps.Keys(r.Values)) {
		marks := selectMarks(r.SensitiveValues, name)
		if !hasMark(marks) || isUnset(r.Values[name]) || !isRemoved && !p.isConfigured(r.Address, name) || r.isStateOnly() && triggerArguments[name] {
			continue
		}
		if texts := listMarkedTexts(r.Values[name], marks); isPrivate(address+"."+name) && (len(texts) == 0 || slices.ContainsFunc(texts, isPrivate)) {
			arguments = append(arguments, name)
		}
	}
	return arguments
}

// listComputedCopies returns a sensitive argument of r for each unmarked, computed attribute that can derive from one.
func (p *planMapper) listComputedCopies(r stateResource) map[string]string {
	arguments := p.listSensitiveArguments(r)
	if len(arguments) == 0 {
		return nil
	}
	copies, publicTexts, address := map[string]string{}, p.listPublicTexts(), strings.ToLower(instanceKey().ReplaceAllString(r.Address, ""))
	for name, value := range r.Values {
		if isUnset(value) || value == unknownValue || selectMarks(r.SensitiveValues, name) == true || p.isConfigured(r.Address, name) || slices.Contains(publicTexts, address+"."+name) {
			continue
		}
		if p.repeatsPublicArgument(r, value) {
			continue
		}
		if index := slices.IndexFunc(arguments, func(argument string) bool { return argument != name && r.mayDerive(name, argument) }); index >= 0 {
			copies[name] = arguments[index]
		}
	}
	return copies
}

// repeatsPublicArgument reports whether value equals a listed argument of r without a mark, as the ID of a database role equals its name.
func (p *Plan) repeatsPublicArgument(r stateResource, value any) bool {
	for name, argument := range r.Values {
		if isKnownText(argument) && argument == value && r.isListed(nil, name) && !hasMark(selectMarks(r.SensitiveValues, name)) && p.isConfigured(r.Address, name) {
			return true
		}
	}
	return false
}

// mayDerive reports whether the provider can compute attribute from argument.
// An AWS identifier is random or has its arguments in clear text, and no AWS attribute encodes a tag or a password.
func (r stateResource) mayDerive(attribute, argument string) bool {
	texts := listMarkedTexts(r.Values[attribute], true)
	sensitiveTexts := listMarkedTexts(r.Values[argument], selectMarks(r.SensitiveValues, argument))
	for _, sensitive := range sensitiveTexts {
		if sensitive != "" && slices.ContainsFunc(texts, sensitiveValue{text: sensitive}.isContainedIn) {
			return r.Type != "aws_ssm_parameter" || r.Values["type"] == "SecureString" || argument != "value"
		}
	}
	switch {
	case locationAttributes[attribute]:
		return len(texts) == 1 && texts[0] != "" && slices.ContainsFunc(sensitiveTexts, sensitiveValue{text: texts[0]}.isContainedIn)
	case !IsAWSProvider(r.ProviderName), attribute == "tags_all" && argument == "tags": // The key of a tag can be sensitive too.
		return true
	case r.isInert(argument) || slices.Contains(tagContainers, attribute):
		return false
	}
	id, _ := r.Values["id"].(string)
	arn, _ := r.Values["arn"].(string)
	return r.isListed(nil, argument) || !isIdentifierName(attribute) || attribute == "id" && !strings.Contains(arn, id)
}

// isIdentifierName reports whether an attribute of an AWS resource with this name is an ID or an ARN.
func isIdentifierName(name string) bool {
	return name == "arn" || name == "id" || strings.HasSuffix(name, "_arn") || strings.HasSuffix(name, "_id")
}

// hasComputedCopy reports whether an old, listed attribute of resource is in the result of listComputedCopies.
func (p *planMapper) hasComputedCopy(resource *resourceChange) bool {
	for _, marks := range []any{resource.Change.BeforeSensitive, resource.Change.AfterSensitive} {
		for name := range p.listComputedCopies(stateResource{resource.resourceIdentity, resource.getOldValues(), marks}) {
			if resource.isListed(nil, name) && (name == "id" || name == "arn" || !IsAWSProvider(resource.ProviderName)) {
				return true
			}
		}
	}
	return false
}
