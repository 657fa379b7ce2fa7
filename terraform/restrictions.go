package terraform

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/judge/simulated"
)

var domainsByAction = map[string]string{
	"access.grant": domains.Access, "data.delete": domains.Deletion,
	actionAddRule: domains.Firewall, "firewall.remove_rule": domains.Firewall, "firewall.update_metadata": domains.Firewall,
}

// redaction records what a description hides from judges and operators.
type redaction struct {
	// actual and shown are JSON documents with the old and new values. actual must stay out of the log.
	actual, shown       []byte
	hasHiddenProtection bool
	// ownerTags is the result of listOwnerTags.
	ownerTags []any
}

// checkRestriction sets m.err if the resource's values assert the restriction of the domain of action, such as a change freeze,
// and judges cannot read it: the value is hidden, or isSensitive keeps the change out of the log.
func (m *resourceMapper) checkRestriction(action string, isSensitive bool) {
	domain := domainsByAction[action]
	if restriction := simulated.FindRestriction(domain, m.redaction.actual); restriction != "" {
		if isSensitive || simulated.FindRestriction(domain, m.redaction.shown) == "" {
			m.setRestrictionError(action, restriction)
		}
		return
	}
	for _, element := range m.redaction.ownerTags {
		tags, _ := element.(attributes)
		for key, value := range tags {
			if restriction := simulated.FindRestriction(domain, m.encodeJSON(attributes{key: value})); restriction != "" {
				m.checkOwnerTag(action, restriction, key, tags)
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
func (m *resourceMapper) checkOwnerTag(action, restriction, key string, tags attributes) {
	name, value := key[strings.LastIndexAny(key, ":/")+1:], fmt.Sprint(tags[key])
	formatWords := func(text string) string {
		return strings.NewReplacer(restriction, "@", strings.ReplaceAll(restriction, " ", ""), "@").Replace(splitWords(name) + " = " + splitWords(text))
	}
	words := formatWords(value)
	isNegated := false // A tag such as Enabled = "false" may describe the restriction or the resource.
	for otherKey, otherValue := range tags {
		if simulated.FindRestriction(domainsByAction[action], m.encodeJSON(attributes{key: tags[key], otherKey: otherValue})) == "" {
			if strings.EqualFold(fmt.Sprint(otherValue), "lifted") && !statusKey().MatchString(words) {
				return
			}
			isNegated = !activeStatus().MatchString(words)
		}
	}
	isDescriptive := descriptiveMention().MatchString(words) || descriptiveLink().MatchString(words) && len(strings.Fields(value)) == 1
	switch {
	case !isNegated && explicitRestriction().MatchString(formatWords(referralClause().ReplaceAllString(value, ""))):
		m.setRestrictionError(action, restriction)
	case !isDescriptive || strings.Count(words, "@") > 1:
		m.addGap("a tag of its security group, principal or provider may assert %q", restriction)
	}
}

func (m *resourceMapper) setRestrictionError(action, restriction string) {
	if m.err == nil {
		m.err = fmt.Errorf("the shipped policy refuses its change %s: a tag or another attribute asserts %q, "+
			"which judges cannot see because a value may be sensitive, is too large, or is a tag of its security group, principal or provider", action, restriction)
	}
}

// checkFreezeTransition reports a gap if an update begins, alters or ends a change freeze. Judges would refuse it because of that freeze.
func (m *resourceMapper) checkFreezeTransition() {
	before := simulated.FindRestriction(domains.Firewall, m.encodeJSON(m.resource.Change.Before))
	switch after := simulated.FindRestriction(domains.Firewall, m.encodeJSON(m.resource.Change.After)); after {
	case before:
		if before != "" && !maps.Equal(m.collectFreezeTags(m.resource.Change.Before), m.collectFreezeTags(m.resource.Change.After)) {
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
			if tag := m.encodeJSON(attributes{key: value}); simulated.FindRestriction(domains.Firewall, tag) != "" {
				tags[string(tag)] = true
			}
		}
	}
	return tags
}

// ownerReference says which attribute of a resource has the ID or name of the resource that it changes.
type ownerReference struct{ attribute, ownerType, ownerAttribute string }

func findOwnerReference(resourceType string) ownerReference {
	if ownerType, isPolicy := strings.CutSuffix(resourceType, "_policy"); isPolicy {
		return ownerReference{strings.TrimPrefix(ownerType, "aws_iam_"), ownerType, "name"}
	}
	return ownerReference{"security_group_id", "aws_security_group", "id"}
}

// listOwnerTags returns the old and new tags of a rule's security group or of an inline policy's principal, whose restrictions apply to the resource.
// For a rule type without tags, it adds the provider's constant ones.
func (m *resourceMapper) listOwnerTags() (tags []any) {
	if m.mapping.readEffects == nil {
		return nil
	}
	reference := findOwnerReference(m.resource.Type)
	addTags := func(owner resourceIdentity, values any) {
		name, _ := findValue(values, reference.ownerAttribute).(string)
		isNamed := findValue(m.resource.Change.Before, reference.attribute) == name || findValue(m.resource.Change.After, reference.attribute) == name
		if !isNamed || strings.Replace(owner.Type, "_default_", "_", 1) != reference.ownerType {
			return
		}
		if other := m.plan.resources[owner.Address]; other == nil || m.mayShareAccount(other) {
			tags = append(tags, findValue(values, "tags"), findValue(values, "tags_all"))
		}
	}
	for _, resource := range m.plan.document.ResourceChanges {
		addTags(resource.resourceIdentity, resource.Change.Before)
		addTags(resource.resourceIdentity, resource.Change.After)
	}
	for _, resource := range m.plan.document.PriorState.Values.RootModule.listResources() {
		addTags(resource.resourceIdentity, resource.Values)
	}
	if m.resource.Type == "aws_security_group_rule" && m.after["tags_all"] == nil && len(m.providers) == 1 {
		tags = append(tags, findValue(m.plan.document.Configuration.Providers[m.providers[0].key], "expressions.default_tags.0.tags.constant_value"))
	}
	return tags
}

func (m *resourceMapper) checkHiddenProtection() {
	if m.redaction.hasHiddenProtection {
		m.addGap("a hidden tag or description may protect the resource")
	}
	// One unknown tag makes all of tags_all unknown, as does the absence of any tag.
	// With one unknown default tag, the provider plans none of them.
	merged, isKnown := findValue(maskValue(m.resource.Change.After, m.resource.Change.AfterUnknown, unknownValue), "tags_all").(attributes)
	keys, ownTags := slices.Collect(maps.Keys(merged)), readTags(m.resource.Change.After, "tags")
	hasDefaults := hasDefaultTag(m.resource.Change.After) && !m.mayKeepOldDefaultTags()
	hasUnknownDefault := slices.ContainsFunc(keys, func(key string) bool { return ownTags[key] == nil && merged[key] == unknownValue })
	mayOmitDefaults := m.after["tags_all"] == unknownValue || hasUnknownDefault || isKnown && !m.plan.hasKnownProviderTags && !hasDefaults
	switch {
	case isKnown && mayOmitDefaults && !m.plan.hasDeclarations() && m.plan.mayHaveProviderProtectionTag():
		m.addGap("the plan's JSON omits default tags if the tags are unknown, and one may protect the resource: %s", savedPlanAdvice)
	case m.after["tags"] == unknownValue || mayOmitDefaults && m.plan.mayHaveProviderProtectionTag():
		m.addGap("the tags are unknown, and one may protect the resource")
	case mayOmitDefaults && m.mayOmitDefaultTags():
		m.addGap("the plan's JSON can omit default tags that protect the resource: %s, or give the provider a default_tags block, even an empty one", savedPlanAdvice)
	}
}

// mayKeepOldDefaultTags reports whether the planned tags_all can be a copy of the state's, which the provider plans
// for a security group if a default tag is unknown.
func (m *resourceMapper) mayKeepOldDefaultTags() bool {
	return m.isUpdate && m.resource.Type == "aws_security_group" && !slices.Contains(m.resource.listChangedAttributes(), "tags_all") &&
		(m.plan.hasDeclarations() || m.plan.hasComputedProviderTags())
}

// mayHaveProviderProtectionTag reports whether a provider block has default tags that are not constant, or that satisfy isProtectionTag.
func (p *Plan) mayHaveProviderProtectionTag() bool {
	for _, provider := range p.document.Configuration.Providers {
		expression := findValue(provider, "expressions.default_tags.0.tags")
		tags, isConstant := findValue(expression, "constant_value").(attributes)
		if expression != nil && !isConstant || hasHiddenProtection(attributes{"tags": tags}, nil) {
			return true
		}
	}
	return slices.ContainsFunc(p.declarations.providers, func(provider providerDeclaration) bool { return provider.hasDynamicTags })
}

// hasHiddenProtection reports whether a tag or the description in actual satisfies isProtectionTag and differs in shown.
func hasHiddenProtection(actual, shown attributes) bool {
	isHiddenProtection := func(key string, value, shownValue any) bool {
		text, isText := value.(string)
		return isText && shownValue != text && isProtectionTag(key, text) && (shownValue != nil || !negatesRestriction(key, text))
	}
	for _, name := range tagContainers {
		shownTags := readTags(shown, name)
		for key, value := range readTags(actual, name) {
			if isHiddenProtection(key, value, shownTags[key]) {
				return true
			}
		}
	}
	return isHiddenProtection("", actual["description"], shown["description"])
}

// negatesRestriction reports whether key names a restriction and text is a word such as "false" or "lifted".
// With a placeholder for text, the tag would assert the restriction.
func negatesRestriction(key, text string) bool {
	assertsRestriction := func(value string) bool {
		tag, err := json.Marshal(attributes{key: value})
		return err != nil || slices.ContainsFunc([]string{domains.Access, domains.Deletion, domains.Firewall}, func(domain string) bool {
			return simulated.FindRestriction(domain, tag) != ""
		})
	}
	return assertsRestriction(withheldText) && !assertsRestriction(text)
}
