package terraform

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"slices"
)

// maxValueBytes bounds the old and the new values in a change's content, each.
const maxValueBytes = 4 << 10

// resourceDescription shows a resource to judges and operators, and binds a change to it.
type resourceDescription struct {
	Address    string   `json:"address"`
	Type       string   `json:"type"`
	Operations []string `json:"operations"`
	Deposed    string   `json:"deposed,omitempty"`
	Target     target   `json:"target"`
	// Affects is the result of listAffectedNames, which the ledger reads with genesis.ListAffectedNames.
	Affects []string `json:"affects"`
	// Old has only the attributes that differ from New.
	Old attributes `json:"old,omitempty"`
	New attributes `json:"new,omitempty"`
	// Restrictions are those that the old or new values assert, such as "legal hold". Tags appear only as digests.
	Restrictions []string `json:"restrictions,omitempty"`
	// ValuesFile is the digest of Change.Values.
	ValuesFile string `json:"values_file,omitempty"`
	Digest     string `json:"digest"`
	// Plan identifies the plan, whose changes are resolved and claimed together.
	Plan string `json:"plan"`
}

// describeResource sets m.description. If values do not fit into it, it returns all of them as a JSON document.
func (m *resourceMapper) describeResource(isUnmapped bool) (values []byte) {
	r := m.resource
	m.description = resourceDescription{
		Address: shortenText(r.formatAddress()), Type: shortenText(r.Type), Operations: r.Change.Actions, Deposed: r.Deposed, Target: m.findTarget(),
		Plan: m.plan.computeID(m.plan.digestKey), Restrictions: m.listRestrictions(), Affects: m.listAffectedNames(true),
	}
	m.setDigest(isUnmapped)
	oldValues, newValues := m.selectAttributes(isUnmapped)
	oldSide, newSide := projection{resourceMapper: m, isOld: true}, projection{resourceMapper: m}
	before, after := oldSide.projectBlock(oldValues), newSide.projectNewValues(newValues)
	oldSide.hideStateValues(before, m.before)
	newSide.hideStateValues(after, m.after)
	err := m.hideCopies(before, after)
	m.err = cmp.Or(m.err, err)
	m.addUnsetPaths("old", oldValues, before)
	m.addUnsetPaths("new", newValues, after)
	var isOldComplete, isNewComplete bool
	m.description.Old, isOldComplete = m.fitAttributes(before)
	m.description.New, isNewComplete = m.fitAttributes(after)
	if !isOldComplete || !isNewComplete {
		values = m.encodeJSON(attributes{"old": before, "new": after})
		m.description.ValuesFile = fmt.Sprintf("sha256:%x", sha256.Sum256(values))
	}
	return values
}

// selectAttributes returns copies of m.before and m.after with the attributes that a description covers.
func (m *resourceMapper) selectAttributes(isUnmapped bool) (oldValues, newValues attributes) {
	oldValues, newValues = maps.Clone(m.before), maps.Clone(m.after)
	changed := m.resource.listChangedAttributes()
	maps.DeleteFunc(oldValues, func(name string, _ any) bool { return m.after != nil && !slices.Contains(changed, name) })
	// Each inline rule is a change of its own. A group's state repeats the sensitive rules of other resources without the mark.
	hasSensitiveRule := slices.ContainsFunc(m.oldEffects.rules, func(rule firewallRule) bool { return m.plan.sensitiveRules[rule] })
	for _, direction := range directions {
		if !isUnmapped || hasSensitiveRule {
			delete(oldValues, direction)
		}
		if !isUnmapped || hasSensitiveRule && !slices.Contains(changed, direction) {
			delete(newValues, direction)
		}
	}
	return oldValues, newValues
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

// setDigest covers the whole plan, so that the change belongs to no other: the resources of a plan act together.
func (m *resourceMapper) setDigest(isUnmapped bool) {
	inputs := []any{m.description.Target}
	if m.resource.writeKey != "" { // A decision is claimed once, and different writes can have the same description.
		inputs = append(inputs, m.resource.writeKey)
	}
	if isUnmapped { // This makes Change.CreatedAt true.
		inputs = append(inputs, m.plan.ReferenceTime.Unix())
	}
	digest := m.plan.startDigest(m.plan.digestKey)
	digest.Write(m.encodeJSON(inputs))
	m.description.Digest = fmt.Sprintf("hmac-sha256:%x", digest.Sum(nil))
}

func (p *Plan) startDigest(digestKey []byte) hash.Hash {
	digest := hmac.New(sha256.New, digestKey)
	fmt.Fprintf(digest, "%x%q", p.digest, p.Account)
	return digest
}

// computeID returns 12 hexadecimal digits that identify the plan in one workspace.
func (p *Plan) computeID(digestKey []byte) string {
	return fmt.Sprintf("%.6x", p.startDigest(digestKey).Sum(nil))
}
