package terraform

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
)

// permanentGrantHours, 100 years, is the duration of a grant that does not expire.
const permanentGrantHours = 876_000

// defaultPolicyVersion is the version of the policy language in which ${...} is literal text.
const defaultPolicyVersion = "2008-10-17"

var accessTypes = map[string]resourceType{
	"aws_iam_group_policy": newInlinePolicyType("group"),
	"aws_iam_role_policy":  newInlinePolicyType("role"),
	"aws_iam_user_policy":  newInlinePolicyType("user"),
}

// statementMembers are the members of an IAM statement that the mapping accounts for.
var statementMembers = []string{"Sid", "Effect", "Action", "Resource", "Condition"}

// grant is what one Allow statement permits on one resource pattern.
type grant struct {
	principal, resource string
	actions             []string
	condition           attributes
}

// inlinePolicy is a policy document, split into grants and all other statements.
type inlinePolicy struct {
	version         string
	grants          []grant
	otherStatements []any
}

func newInlinePolicyType(principalAttribute string) resourceType {
	return resourceType{
		mapValues: func(m *resourceMapper, before, after attributes) {
			addGrantChanges(m, readInlinePolicy(m, before, principalAttribute), readInlinePolicy(m, after, principalAttribute))
		},
		mapped:  []string{"policy", principalAttribute},
		ignored: []string{"id", "name", "name_prefix"},
	}
}

func readInlinePolicy(m *resourceMapper, values attributes, principalAttribute string) (policy inlinePolicy) {
	if values == nil {
		return policy
	}
	principal, text := readIdentifier(m, values, principalAttribute), readIdentifier(m, values, "policy")
	if principal == "" || text == "" {
		return policy
	}
	var document struct {
		Version   string `json:"Version"`
		ID        string `json:"Id"`
		Statement any    `json:"Statement"`
	}
	if json.Unmarshal([]byte(text), &document, json.RejectUnknownMembers(true)) != nil {
		m.addGap("attribute policy is not an IAM policy document")
		return policy
	}
	policy.version = cmp.Or(document.Version, defaultPolicyVersion)
	statements, isList := document.Statement.([]any)
	if !isList {
		statements = []any{document.Statement}
	}
	for _, element := range statements {
		statement, _ := element.(attributes)
		if !isPlainGrant(statement) {
			policy.otherStatements = append(policy.otherStatements, element)
			continue
		}
		actions := slices.Compact(slices.Sorted(slices.Values(readStrings(m, statement, "Action"))))
		for _, resource := range readStrings(m, statement, "Resource") {
			policy.grants = append(policy.grants, grant{
				principal: principalAttribute + "/" + principal, resource: resource,
				actions: actions, condition: readAttribute[attributes](m, statement, "Condition"),
			})
		}
	}
	return policy
}

func isPlainGrant(statement attributes) bool {
	for name := range maps.Keys(statement) {
		if !slices.Contains(statementMembers, name) {
			return false
		}
	}
	return statement["Effect"] == "Allow" && !isEmpty(statement["Action"]) && !isEmpty(statement["Resource"])
}

func addGrantChanges(m *resourceMapper, before, after inlinePolicy) {
	if before.version != "" && after.version != "" && before.version != after.version {
		m.addGap("the policy's Version changes, and with it the meaning of policy variables")
	}
	if !reflect.DeepEqual(before.otherStatements, after.otherStatements) {
		m.addGap("a statement with Deny, NotAction or NotResource changes")
	}
	for _, old := range before.grants {
		for _, action := range old.actions {
			if !slices.ContainsFunc(after.grants, func(g grant) bool {
				return g.principal == old.principal && g.resource == old.resource && slices.Contains(g.actions, action)
			}) {
				m.addGap("no domain covers the revocation of access")
			}
		}
	}
	for _, added := range after.grants {
		if !slices.ContainsFunc(before.grants, func(old grant) bool { return reflect.DeepEqual(old, added) }) {
			addGrantChange(m, added)
		}
	}
}

// addGrantChange omits every condition but the expiry. Conditions only narrow a grant, and some hold secrets.
func addGrantChange(m *resourceMapper, added grant) {
	hours, reason := float64(permanentGrantHours), m.formatReason()
	if expiry, hasExpiry := findExpiry(added.condition); hasExpiry {
		if m.planTime.IsZero() {
			m.addGap("the plan has no timestamp, which an expiring grant needs")
			return
		}
		hours, reason = max(math.Ceil(expiry.Sub(m.planTime).Hours()), 1), reason+" until "+expiry.UTC().Format(time.RFC3339)
	}
	if strings.Contains(added.resource, "${") {
		m.addGap("a statement's resource has a policy variable")
		return
	}
	// For objects in a bucket, the change's resource is the path above the first segment with a wildcard.
	resource := added.resource
	if wildcard := strings.IndexAny(resource, "*?"); wildcard >= 0 {
		if slash := strings.LastIndexByte(resource[:wildcard], '/'); slash > 0 && isBucketPath(resource) {
			resource = resource[:slash]
		}
	}
	m.addChange("access.grant", resource, attributes{
		"principal": added.principal, "actions": added.actions, "resources": []string{added.resource},
		"duration_hours": hours, "reason": reason,
	})
}

// isBucketPath reports whether arn starts with a bucket's name. In other services, the first segment is a type,
// so that table/* would look like the contents of one resource.
func isBucketPath(arn string) bool {
	fields := strings.SplitN(arn, ":", 6)
	return len(fields) == 6 && fields[2] == "s3" && fields[3] == "" && fields[4] == ""
}

// findExpiry returns the time from which a DateLessThan condition on aws:CurrentTime is false.
func findExpiry(condition attributes) (time.Time, bool) {
	for _, operator := range []string{"DateLessThan", "DateLessThanEquals"} {
		operands, _ := condition[operator].(attributes)
		text, _ := operands["aws:CurrentTime"].(string)
		if expiry, err := time.Parse(time.RFC3339, text); err == nil {
			return expiry, true
		}
	}
	return time.Time{}, false
}
