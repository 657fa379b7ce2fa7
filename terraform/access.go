package terraform

import (
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/governance"
)

const (
	actionGrant = "access.grant"
	// permanentGrantHours, 100 years, is the duration of a grant that does not expire.
	permanentGrantHours = 876_000
	// defaultPolicyVersion is the version of the policy language in which ${...} is literal text.
	defaultPolicyVersion = "2008-10-17"
	// maxActionsPerGrant keeps the policy's predicates within the cost limit of CEL.
	maxActionsPerGrant = 50
)

var accessTypes = map[string]resourceType{
	"aws_iam_group_policy": newInlinePolicyType("group"),
	"aws_iam_role_policy":  newInlinePolicyType("role"),
	"aws_iam_user_policy":  newInlinePolicyType("user"),
	"aws_iam_role":         {readEffects: readRolePolicies, addChanges: addGrantChanges},
}

var (
	// statementMembers are the members of an IAM statement that a grant describes exactly.
	statementMembers = []string{"Sid", "Effect", "Action", "Resource", "Condition"}
	// dataAction matches the actions that only read, or use a resource's data. No list of the actions that lead to more
	// access can be complete, so operators decide on all others, unless the policy refuses them.
	dataAction = compileLazily(`(?i)^([a-z0-9-]+:(batch)?(get|list|describe|head|query|scan|select|search|filter|lookup|view)[a-z0-9]*|` +
		`s3:((put|delete|restore)object|deleteobjectversion|abortmultipartupload)|dynamodb:((put|update|delete|batchwrite|conditioncheck)item|partiql[a-z]+)|` +
		`sqs:((send|receive|delete)message|changemessagevisibility)|sns:publish|(kinesis|firehose):putrecord(s|batch)?|events:putevents|` +
		`logs:(createlog(group|stream)|putlogevents|(start|stop)(query|livetail))|cloudwatch:putmetricdata|xray:put(tracesegments|telemetryrecords)|` +
		`kms:(decrypt|encrypt|verify|generatedatakey[a-z]*)|lambda:invokefunction|states:startexecution|athena:(start|stop)queryexecution|` +
		`ec2:(start|stop|reboot)instances|rds:(start|stop|reboot)dbinstance|rds-db:connect|ecr:batchchecklayeravailability|ses:send(raw)?email)$`)
	// credentialAction matches the reads that issue credentials, which can outlast the grant.
	credentialAction = compileLazily(`(?i):(get[a-z0-9]*(credential|token|password|accessdetails|(access|url)$)|(get|list)[a-z]*(access|api)key|describeuserpoolclient$)`)
	// parentResource captures the one resource that contains all matches of an ARN pattern.
	parentResource = compileLazily(`^(?:(arn:[\w-]+:s3:::[^*?]+)/.*|` +
		`(arn:[^*?]+:(?:log-group|function):[^:*?]+):.*|(arn:[^*?]+:(?:table|stream|parameter)/[^*?]+)/.*|(arn:[^*?]+:secret:[^:*?]+)-\?{6})$`)
)

// grant is what one Allow statement permits on one resource pattern.
type grant struct {
	principal, resource string
	actions             []string
	// excludedActions and excludedResources are NotAction and NotResource. With them, the action or resource is "*".
	excludedActions, excludedResources []string
	conditions
}

// inlinePolicy is a policy document of one principal.
type inlinePolicy struct {
	// name is empty if it is not known.
	principal, name, version string
	grants                   []grant
	// otherStatements are those that grants describe in part or not at all.
	otherStatements []any
	// isInvalid is set if the text is no policy document, so that its statements are not known.
	isInvalid bool
}

func newInlinePolicyType(principalKind string) resourceType {
	return resourceType{
		readEffects: func(m *resourceMapper, values attributes) effects {
			principal := principalKind + "/" + cmp.Or(readIdentifier(m, values, principalKind), unknownText)
			return effects{policies: []inlinePolicy{readInlinePolicy(m, values, principal)}}
		},
		addChanges: addGrantChanges,
		mapped:     []string{"policy", principalKind},
		fixed:      []string{"id", "name", "name_prefix"},
	}
}

func readRolePolicies(m *resourceMapper, values attributes) (result effects) {
	m.addGap("no domain covers a role")
	name, _ := values["name"].(string)
	blocks, _ := values["inline_policy"].([]any)
	for _, element := range blocks {
		if block, _ := element.(attributes); !isEmpty(block["policy"]) {
			result.policies = append(result.policies, readInlinePolicy(m, block, "role/"+cmp.Or(name, unknownText)))
		}
	}
	return result
}

func readInlinePolicy(m *resourceMapper, values attributes, principal string) inlinePolicy {
	policy := inlinePolicy{principal: principal}
	policy.name, _ = values["name"].(string)
	text := readIdentifier(m, values, "policy")
	if text == "" {
		return policy
	}
	var document struct {
		Version   string `json:"Version"`
		ID        string `json:"Id"`
		Statement any    `json:"Statement"`
	}
	if json.Unmarshal([]byte(text), &document, json.RejectUnknownMembers(true)) != nil {
		m.addGap("attribute policy is not an IAM policy document")
		policy.isInvalid = true
		return policy
	}
	policy.version = cmp.Or(document.Version, defaultPolicyVersion)
	for _, element := range listElements(document.Statement) {
		statement, _ := element.(attributes)
		if !isPlainGrant(statement) {
			policy.otherStatements = append(policy.otherStatements, element)
		}
		if effect, _ := statement["Effect"].(string); strings.EqualFold(effect, "Allow") {
			policy.grants = append(policy.grants, readGrants(m, statement, principal)...)
		}
	}
	return policy
}

func isPlainGrant(statement attributes) bool {
	for name := range statement {
		if !slices.Contains(statementMembers, name) {
			return false
		}
	}
	return statement["Effect"] == "Allow" && !isEmpty(statement["Action"]) && !isEmpty(statement["Resource"])
}

func readGrants(m *resourceMapper, statement attributes, principal string) (grants []grant) {
	g := grant{
		principal: principal, actions: slices.Compact(slices.Sorted(slices.Values(readStrings(m, statement, "Action")))),
		excludedActions: readStrings(m, statement, "NotAction"), excludedResources: readStrings(m, statement, "NotResource"),
		conditions: readConditions(m, statement),
	}
	for index, action := range g.excludedActions {
		g.excludedActions[index] = strings.ToLower(action)
	}
	resources := readStrings(m, statement, "Resource")
	if statement["NotAction"] != nil {
		g.actions = []string{"*"}
	}
	if statement["NotResource"] != nil {
		resources = []string{"*"}
	}
	for _, g.resource = range resources {
		grants = append(grants, g)
	}
	return grants
}

// mergePolicies returns the grants and other statements of all policies, and the version of the first.
func mergePolicies(policies []inlinePolicy) (merged inlinePolicy) {
	for _, policy := range policies {
		merged.version = cmp.Or(merged.version, policy.version)
		merged.grants, merged.otherStatements = append(merged.grants, policy.grants...), append(merged.otherStatements, policy.otherStatements...)
	}
	return merged
}

// isEquivalent reports whether both policies have one principal, name and content, whatever the order of their grants.
func (p inlinePolicy) isEquivalent(other inlinePolicy) bool {
	containsAll := func(grants, subset []grant) bool {
		return !slices.ContainsFunc(subset, func(expected grant) bool {
			return !slices.ContainsFunc(grants, func(g grant) bool { return reflect.DeepEqual(g, expected) })
		})
	}
	return p.principal == other.principal && p.name == other.name && reflect.DeepEqual(p.otherStatements, other.otherStatements) &&
		containsAll(p.grants, other.grants) && containsAll(other.grants, p.grants)
}

// coversAction reports whether g permits one action of other on its resource, conditions aside.
func (g grant) coversAction(other grant, action string) bool {
	return g.principal == other.principal && coversPattern(g.resource, other.resource) &&
		slices.ContainsFunc(g.actions, func(pattern string) bool { return coversPattern(strings.ToLower(pattern), strings.ToLower(action)) }) &&
		avoidsExclusions(g.excludedActions, action, other.excludedActions) && avoidsExclusions(g.excludedResources, other.resource, other.excludedResources)
}

// avoidsExclusions reports whether each of exclusions is covered by one in kept, or differs from pattern before the first wildcard.
func avoidsExclusions(exclusions []string, pattern string, kept []string) bool {
	getPrefix := func(text string) string { return strings.ToLower(text[:strings.IndexAny(text+"*", "*?$")]) }
	return !slices.ContainsFunc(exclusions, func(excluded string) bool {
		first, second := getPrefix(excluded), getPrefix(pattern)
		isKept := slices.ContainsFunc(kept, func(wider string) bool { return coversPattern(wider, excluded) })
		return !isKept && (strings.HasPrefix(first, second) || strings.HasPrefix(second, first))
	})
}

// writesPolicies is false for the update of another attribute of a role, whose state repeats the policies of its policy resources.
func (m *resourceMapper) writesPolicies() bool {
	return m.resource.Type != "aws_iam_role" || !m.isUpdate || slices.Contains(m.resource.listChangedAttributes(), "inline_policy")
}

func addGrantChanges(m *resourceMapper) {
	if !m.writesPolicies() {
		return
	}
	before, after := mergePolicies(m.oldEffects.policies), mergePolicies(m.newEffects.policies)
	if before.version != "" && after.version != "" && before.version != after.version {
		m.addGap("the policy's Version changes, and with it the meaning of policy variables")
	}
	// A replacement removes each Deny statement for a while.
	if !reflect.DeepEqual(before.otherStatements, after.otherStatements) || !m.isUpdate && before.otherStatements != nil {
		m.addGap("a statement with Deny, NotAction or NotResource changes")
	}
	for _, old := range before.grants {
		for _, action := range old.actions {
			if !m.isUpdate || !slices.ContainsFunc(after.grants, func(g grant) bool { return g.coversAction(old, action) }) {
				m.addGap("no domain covers the revocation of access")
			}
		}
	}
	for _, policy := range m.newEffects.policies {
		if policy.isInvalid {
			m.err = errors.New("attribute policy is not an IAM policy document: it has invalid JSON, or a duplicate or unexpected member")
		}
		checkPolicyName(m, policy)
	}
	// An update writes the whole document, so it also restores a kept statement that was revoked outside the state.
	for _, added := range after.grants {
		actionsByNarrowing := map[bool][]string{}
		for _, action := range added.actions {
			isNarrowing := wasGranted(m, added, action)
			actionsByNarrowing[isNarrowing] = append(actionsByNarrowing[isNarrowing], action)
		}
		for _, isNarrowing := range []bool{true, false} {
			for added.actions = range slices.Chunk(actionsByNarrowing[isNarrowing], maxActionsPerGrant) {
				addGrantChange(m, added, changeTraits{isNarrowing: isNarrowing})
			}
		}
	}
}

// wasGranted reports whether an inline policy of the principal permitted one action of added before the plan.
func wasGranted(m *resourceMapper, added grant, action string) bool {
	var oldConditions []conditions
	for _, other := range m.plan.principals[strings.ToLower(added.principal)] {
		for _, old := range mergePolicies(other.oldEffects.policies).grants {
			if old.coversAction(added, action) && m.sharesAccount(other) {
				oldConditions = append(oldConditions, old.conditions)
			}
		}
	}
	return added.isCoveredByUnion(oldConditions, maxConditionCases)
}

// checkPolicyName reports a gap if policy can overwrite another one, which AWS does without an error.
func checkPolicyName(m *resourceMapper, policy inlinePolicy) {
	// The provider generates a name that the configuration does not set.
	if policy.name == "" {
		return
	}
	if m.after != nil && !m.isUpdate && !m.plan.isProxied && m.mapping.mapped != nil && !m.hasAllPolicies(policy.principal) {
		m.addGap("it can overwrite an inline policy of the same name outside the state: use name_prefix or 'declog apply'")
	}
	for _, other := range m.plan.principals[strings.ToLower(policy.principal)] {
		for _, existing := range slices.Concat(other.oldEffects.policies, other.newEffects.policies) {
			// A role's state repeats the policies of its policy resources.
			isOwnCopy := other.resource.Type == "aws_iam_role" && slices.ContainsFunc(m.oldEffects.policies, existing.isEquivalent)
			if other != m && !isOwnCopy && m.mayShareAccount(other) && strings.EqualFold(existing.name, policy.name) {
				m.addGap("it can overwrite the inline policy of %s, which has the same name", other.resource.Address)
			}
		}
	}
}

// hasAllPolicies reports whether the plan shows every inline policy of principal: it creates the principal, or has it as a role.
func (m *resourceMapper) hasAllPolicies(principal string) bool {
	kind, name, _ := strings.Cut(principal, "/")
	for _, other := range m.plan.resources {
		if other.resource.Type == "aws_iam_"+kind && other.resource.isManaged() && other.after["name"] == name &&
			(kind == "role" || other.before == nil) && m.sharesAccount(other) {
			return true
		}
	}
	return false
}

func addGrantChange(m *resourceMapper, added grant, traits changeTraits) {
	hours, reason := float64(permanentGrantHours), m.formatReason()
	if !added.expiry.IsZero() {
		hours, reason = max(math.Ceil(added.expiry.Sub(m.plan.ReferenceTime).Hours()), 1), reason+" until "+added.expiry.Format(time.RFC3339)
	}
	if strings.Contains(added.resource, "${") {
		m.addGap("a statement's resource has a policy variable")
	}
	for _, action := range added.actions {
		if !dataAction().MatchString(action) || credentialAction().MatchString(action) {
			m.addGap("action %s may lead to further access", action)
		}
	}
	// The names of a whole policy can exceed their limit, and their wildcard would match every restriction.
	policyNames := m.description.Affects
	defer func() { m.description.Affects = policyNames }()
	m.description.Affects = append(listGrantNames(added.resource), slices.DeleteFunc(slices.Clone(policyNames), func(name string) bool { return strings.HasPrefix(name, governance.GrantPrefix) })...)
	m.addChange(actionGrant, findGrantResource(added.resource), attributes{
		"principal": added.principal, "actions": added.actions, "resources": []string{added.resource},
		"duration_hours": hours, "reason": reason,
	}, traits)
}

// findGrantResource returns the one resource that contains all matches of pattern, or else pattern.
func findGrantResource(pattern string) string {
	if groups := parentResource().FindStringSubmatch(pattern); groups != nil && strings.ContainsAny(pattern, "*?") {
		return cmp.Or(groups[1:]...)
	}
	return pattern
}
