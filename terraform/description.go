package terraform

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// maxValueBytes bounds the old and the new values in a change's content, each.
const maxValueBytes = 4 << 10

// generatedAttributes are identifiers that AWS assigns, so that nothing else in the plan decides their values.
var generatedAttributes = []string{"arn", "id", "name_prefix", "owner_id", "security_group_rule_id", "source_security_group_id"}

// resourceDescription shows a resource to judges and operators, and binds a change to it.
type resourceDescription struct {
	Address    string   `json:"address"`
	Type       string   `json:"type"`
	Operations []string `json:"operations"`
	Deposed    string   `json:"deposed,omitempty"`
	Target     target   `json:"target"`
	// Old has only the attributes that differ from New.
	Old attributes `json:"old,omitempty"`
	New attributes `json:"new,omitempty"`
	// ValuesFile is the digest of Change.Values.
	ValuesFile string `json:"values_file,omitempty"`
	Digest     string `json:"digest"`
	// Plan identifies the plan, if Digest covers all of it. Operators resolve the escalations of one plan together.
	Plan string `json:"plan,omitempty"`
}

// describeResource sets m.description. If values do not fit into it, it returns all of them as a JSON document.
func (m *resourceMapper) describeResource(isUnmapped bool) (values []byte) {
	r := m.resource
	m.description = resourceDescription{
		Address: shortenText(r.Address), Type: shortenText(r.Type), Operations: r.Change.Actions, Deposed: r.Deposed, Target: m.findTarget(),
	}
	m.setDigest(isUnmapped)
	before, after, changed := maps.Clone(m.before), maps.Clone(m.after), r.listChangedAttributes()
	maps.DeleteFunc(before, func(name string, _ any) bool { return after != nil && !slices.Contains(changed, name) })
	if !isUnmapped { // Each inline rule is a change of its own.
		for _, direction := range directions {
			delete(before, direction)
			delete(after, direction)
		}
	}
	before, after = m.plan.showAttributes(before, showContext{}), m.plan.showAttributes(after, showContext{})
	var isOldComplete, isNewComplete bool
	m.description.Old, isOldComplete = m.fitAttributes(before)
	m.description.New, isNewComplete = m.fitAttributes(after)
	if !isOldComplete || !isNewComplete {
		values = m.encodeJSON(attributes{"old": before, "new": after})
		m.description.ValuesFile = fmt.Sprintf("sha256:%x", sha256.Sum256(values))
	}
	return values
}

// fitAttributes returns the attributes that fit into maxValueBytes, smallest first.
func (m *resourceMapper) fitAttributes(values attributes) (fitted attributes, isComplete bool) {
	sizes, names := map[string]int{}, slices.Sorted(maps.Keys(values))
	for name, value := range values {
		sizes[name] = len(m.encodeJSON(attributes{name: value}))
	}
	slices.SortStableFunc(names, func(a, b string) int { return sizes[a] - sizes[b] })
	fitted, totalBytes := attributes{}, 0
	for _, name := range names {
		if totalBytes += sizes[name]; totalBytes <= maxValueBytes {
			fitted[name] = values[name]
		}
	}
	return fitted, len(fitted) == len(values)
}

// setDigest covers all values of the resource, including sensitive ones, and its target. If anything else in the
// plan can decide a value or the account, it covers the whole plan.
func (m *resourceMapper) setDigest(isUnmapped bool) {
	inputs := []any{m.resource.digest[:], m.plan.providersDigest[:], m.plan.Account, m.description.Target}
	// The identifier of a security group implies its account.
	hasAccount := len(m.description.Target.Accounts) > 0 || m.after["security_group_id"] != nil || m.before["arn"] != nil
	if m.plan.hasConfiguration {
		hasAccount = m.description.Target.isConstant || m.hasUniqueID()
	}
	marks, _ := m.resource.Change.AfterUnknown.(attributes)
	hasUnknownInput := slices.ContainsFunc(slices.Collect(maps.Keys(marks)), func(name string) bool {
		return hasMark(marks[name]) && !slices.Contains(generatedAttributes, name)
	})
	if isUnmapped || hasUnknownInput || !hasAccount || m.plan.hasComputedProvider {
		inputs = append(inputs, m.plan.digest[:])
		m.description.Plan = m.plan.computeID(m.plan.digestKey)
	}
	if isUnmapped { // This makes Change.CreatedAt true.
		inputs = append(inputs, m.plan.ReferenceTime.Unix())
	}
	digest := hmac.New(sha256.New, m.plan.digestKey)
	digest.Write(m.encodeJSON(inputs))
	m.description.Digest = fmt.Sprintf("hmac-sha256:%x", digest.Sum(nil))
}

// computeID returns 12 hexadecimal digits that identify the plan in one workspace.
func (p *Plan) computeID(digestKey []byte) string {
	digest := hmac.New(sha256.New, digestKey)
	digest.Write(p.digest[:])
	return fmt.Sprintf("%.6x", digest.Sum(nil))
}
