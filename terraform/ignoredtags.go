package terraform

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// The AWS provider removes the tags that its block ignore_tags selects from the state, so a plan can lack a hold or a freeze.

// reservedTagPrefixes begin the keys that only AWS or Kubernetes defines. Any other prefix can begin the key of a protection tag.
var reservedTagPrefixes = []string{"aws:*", "k8s.io*", "kubernetes.io*"}

// mayIgnoreProtectionTag is false only if each ignore_tags block is known to select no key that can name a protection.
func (p *Plan) mayIgnoreProtectionTag() bool {
	for key, provider := range p.document.Configuration.Providers {
		block, _ := findValue(provider, "expressions.ignore_tags.0").(attributes)
		for name := range block {
			elements, isKnown := p.evaluateArgument(key, block, name).([]any)
			if !isKnown && !isConstantExpression(block[name]) || slices.ContainsFunc(elements, func(element any) bool { return maySelectProtectionTag(name, element) }) {
				return true
			}
		}
	}
	return slices.ContainsFunc(p.declarations.providers, func(provider providerDeclaration) bool { return provider.hasDynamicIgnoredTags })
}

// maySelectProtectionTag takes an element of the argument keys or key_prefixes.
func maySelectProtectionTag(argument string, element any) bool {
	text, isText := element.(string)
	if !isText || argument != "keys" {
		return !matchesAny(reservedTagPrefixes, text)
	}
	name := text[strings.LastIndexAny(text, ":/")+1:]
	return isProtectionTag(text, "true") || isProtectionTag(text, "false") || statusKey().MatchString(splitWords(name)+" =")
}

// checkIgnoredTags reports a gap if a mapped change depends on the tags of an existing object, and the provider can hide one that protects it.
func (m *resourceMapper) checkIgnoredTags() {
	readsOwner := m.plan.isProxied && m.findOwnerDomain() != "" // The provider hides the same tags from readOwner.
	if (m.before != nil || m.hasPlannedOwner || readsOwner) && m.plan.mayIgnoreProtectionTag() {
		m.addGap("the provider's ignore_tags can hide a tag that protects the resource")
	}
}

// checkEnvironment is checkIgnoredTagVariables for a plan that uses the AWS provider.
func (p *Plan) checkEnvironment() error {
	if !slices.ContainsFunc(p.document.ResourceChanges, func(r resourceChange) bool { return IsAWSProvider(r.ProviderName) }) {
		return nil
	}
	return checkIgnoredTagVariables()
}

// checkIgnoredTagVariables returns an error if the environment makes the AWS provider hide tags, which no plan shows.
func checkIgnoredTagVariables() error {
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "TF_AWS_IGNORE_TAGS_") && value != "" {
			return fmt.Errorf("the environment variable %s can hide a tag that protects a resource; unset it, use the provider's block ignore_tags, and plan again", name)
		}
	}
	return nil
}
