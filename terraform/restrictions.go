package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/restrictiontext"
)

var domainsByAction = map[string]string{
	"access.grant": domains.Access, "data.delete": domains.Deletion,
	actionAddRule: domains.Firewall, "firewall.remove_rule": domains.Firewall, "firewall.update_metadata": domains.Firewall,
}

// listRestrictions returns the restrictions that the resource's own values assert. Judges refuse a change of a domain with that restriction.
func (m *resourceMapper) listRestrictions() (restrictions []string) {
	before, after := m.selectAttributes(false)
	values := m.encodeJSON([]any{before, after, m.listRuleDescriptions()})
	for _, domain := range []string{domains.Access, domains.Deletion, domains.Firewall} {
		if restriction := restrictiontext.FindAssertion(domain, values); restriction != "" {
			restrictions = append(restrictions, restriction)
		}
	}
	return restrictions
}

// checkOwnerTags sets m.err if one of the owner's tags asserts the restriction of findOwnerDomain, such as a change freeze.
func (m *resourceMapper) checkOwnerTags(tagSets []attributes) {
	domain := m.findOwnerDomain()
	for _, tags := range tagSets {
		for key, value := range tags {
			if restriction := restrictiontext.FindAssertion(domain, m.encodeJSON(attributes{key: value})); restriction != "" {
				m.checkOwnerTag(domain, restriction, key, tags)
			}
		}
	}
}

// These patterns match "KEY = VALUE" after splitWords, with @ for each mention of a restriction.
var (
	explicitRestriction = compileLazily(`^((is|in|under) )?@( (active|enabled|status|state|until))? =|= ((in|under) )?@( active| until .*)?$`)
	descriptiveMention  = compileLazily(`@ ` + descriptiveWords + `\b.*=|= @ ` + descriptiveWords + `$|= @ exempt per [a-z]+ ?\d+$`)
	descriptiveLink     = compileLazily(`= https? .* @ (calendar|docs?|runbook)$`)
	statusKey           = compileLazily(`^(status|state) =`)
	activeStatus        = compileLazily(`^(status|state) = ((in|under) @|@ active)`)
)

const descriptiveWords = `(exempt(ion)?|calendar|contact|docs?|runbook)`

// referralClause matches the end of a value such as "change freeze, contact netops".
var referralClause = compileLazily(`(?is)(\s-|[,;(]|\.\s)\s*(contact|runbook)\b.*`)

// checkOwnerTag handles the tag key, which mentions restriction. Judges cannot see it, so operators decide if it is ambiguous.
func (m *resourceMapper) checkOwnerTag(domain, restriction, key string, tags attributes) {
	name, value := key[strings.LastIndexAny(key, ":/")+1:], fmt.Sprint(tags[key])
	formatWords := func(text string) string {
		return strings.NewReplacer(restriction, "@", strings.ReplaceAll(restriction, " ", ""), "@").Replace(splitWords(name) + " = " + splitWords(text))
	}
	words := formatWords(value)
	isNegated := false // A tag such as Enabled = "false" may describe the restriction or the resource.
	for otherKey, otherValue := range tags {
		if restrictiontext.FindAssertion(domain, m.encodeJSON(attributes{key: tags[key], otherKey: otherValue})) == "" {
			if strings.EqualFold(fmt.Sprint(otherValue), "lifted") && !statusKey().MatchString(words) {
				return
			}
			isNegated = !activeStatus().MatchString(words)
		}
	}
	isDescriptive := descriptiveMention().MatchString(words) || descriptiveLink().MatchString(words) && len(strings.Fields(value)) == 1
	switch {
	case !isNegated && explicitRestriction().MatchString(formatWords(referralClause().ReplaceAllString(value, ""))):
		m.err = cmp.Or(m.err, fmt.Errorf("the shipped policy refuses its change: a tag or the description of its security group, principal or provider asserts %q", restriction))
	case !isDescriptive || strings.Count(words, "@") > 1:
		m.addGap("a tag of its security group, principal or provider may assert %q", restriction)
	}
}

// checkFreezeTransition reports a gap if an update begins, alters or ends a change freeze. Judges would refuse it because of that freeze.
func (m *resourceMapper) checkFreezeTransition() {
	before := restrictiontext.FindAssertion(domains.Firewall, m.encodeJSON(m.resource.Change.Before))
	switch after := restrictiontext.FindAssertion(domains.Firewall, m.encodeJSON(m.resource.Change.After)); after {
	case before:
		if before != "" && !maps.Equal(m.collectFreezeTags(m.resource.Change.Before), m.collectFreezeTags(m.resource.Change.After)) ||
			before != "" && restrictiontext.FindAssertion(domains.Firewall, m.encodeJSON(m.listRuleDescriptions())) != "" {
			m.addGap("it alters a tag that asserts a %s", before)
		}
	case "":
		m.addGap("it ends a %s", before)
	default:
		m.addGap("it begins a %s", after)
	}
}

// collectFreezeTags returns the JSON of each tag in values that asserts a change freeze.
func (m *resourceMapper) collectFreezeTags(values any) map[string]bool {
	tags := map[string]bool{}
	for _, name := range tagContainers {
		for key, value := range readTags(values, name) {
			if tag := m.encodeJSON(attributes{key: value}); restrictiontext.FindAssertion(domains.Firewall, tag) != "" {
				tags[string(tag)] = true
			}
		}
	}
	return tags
}

func (p *Plan) findConstantTags(provider *providerBlock) any {
	return findValue(p.document.Configuration.Providers[provider.key], "expressions.default_tags.0.tags.constant_value")
}

// checkProtection reports a gap if a tag or the description, which judges cannot read, may protect the resource.
func (m *resourceMapper) checkProtection() {
	descriptions := m.listRuleDescriptions()
	tagged := append([]attributes{m.before, m.after}, descriptions...)
	if m.mapping.mapped != nil && m.after["tags_all"] != nil {
		for _, provider := range m.listPossibleProviders() {
			tagged = append(tagged, attributes{"tags": m.plan.findConstantTags(provider)})
		}
	}
	if slices.ContainsFunc(tagged, hasProtection) {
		m.addGap("a tag or the description may protect the resource")
	}
	switch {
	case m.resource.write != nil || m.mapping.mapped == nil:
	case hasUnknown(m.after["tags"]) || hasUnknown(m.after["description"]) || slices.ContainsFunc(descriptions, func(values attributes) bool { return hasUnknown(values) }):
		m.addPlanTimeGap("a tag or the description is unknown, and may protect the resource")
	case !m.mayOmitDefaultTags():
	case m.plan.hasDeclarations():
		m.addPlanTimeGap("a default tag can be unknown, and may protect the resource")
	default:
		m.addGap("the plan's JSON can omit default tags that protect the resource: %s, or give the provider a constant default_tags block, even an empty one", savedPlanAdvice)
	}
}

// hasProtection reports whether a known tag or the description in values satisfies isProtectionTag.
func hasProtection(values attributes) bool {
	for _, name := range tagContainers {
		for key, value := range readTags(values, name) {
			if text, isText := value.(string); isText && isProtectionTag(key, text) {
				return true
			}
		}
	}
	description, _ := values["description"].(string)
	return isProtectionTag("", description)
}
