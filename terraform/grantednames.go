package terraform

import (
	"path"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
)

// listGrantedNames returns the result of listGrantNames for each resource on which a new or changed identity policy allows actions.
func (m *resourceMapper) listGrantedNames(hidesSensitiveValues bool) (names []string) {
	addResource := func(attribute, pattern string) {
		if hidesSensitiveValues && (hasMark(selectMarks(m.resource.Change.AfterSensitive, attribute)) || m.checkCopies("", pattern) != nil) {
			pattern = "*"
		}
		names = append(names, listGrantNames(pattern)...)
	}
	if m.writesPolicies() {
		for _, granted := range mergePolicies(m.newEffects.policies).grants {
			addResource("policy", granted.resource)
		}
	}
	for attribute := range policyAttributes {
		text, _ := m.after[attribute].(string)
		if m.mapping.readEffects != nil || m.isUpdate && m.before[attribute] == text || !m.resource.isListed(nil, attribute) {
			continue
		}
		for _, statement := range gjson.Get(text, "Statement").Array() {
			if statement.Get("Effect").Str == "Deny" || statement.Get("Principal").Exists() { // A resource policy concerns its own resource.
				continue
			}
			if statement.Get("NotResource").Exists() {
				addResource(attribute, "*")
			}
			for _, resource := range statement.Get("Resource").Array() {
				addResource(attribute, resource.Str)
			}
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); hidesSensitiveValues && len(m.encodeJSON(names)) > maxValueBytes/2 {
		return []string{governance.GrantPrefix + "*"}
	}
	return names
}

// listGrantNames returns, with governance.GrantPrefix, the names under which a restriction can refer to a statement's resource.
// A policy variable counts as a wildcard.
func listGrantNames(pattern string) (names []string) {
	arn := findGrantResource(policyVariable().ReplaceAllString(pattern, "*"))
	for _, name := range append(listKindNames(arn), arn) {
		names = append(names, governance.GrantPrefix+name)
	}
	slices.Sort(names)
	return names
}

// listKindNames returns the name of an ARN, which can have wildcards, in each kind of servicesByKind that it can select.
func listKindNames(arn string) (names []string) {
	const serviceField, resourceField = 2, 5
	if !strings.HasPrefix(arn, "arn:") {
		return nil
	}
	fields := append(strings.SplitN(arn, ":", resourceField+1), slices.Repeat([]string{"*"}, resourceField)...)
	canBeginWith := func(text, prefix string) bool {
		offset := strings.IndexAny(text, bundle.Wildcards)
		return strings.HasPrefix(text, prefix) || offset >= 0 && strings.HasPrefix(prefix, text[:offset])
	}
	for kind, service := range servicesByKind {
		switch resource := fields[resourceField]; {
		case !canBeginWith(fields[serviceField]+":", service+":"):
		case service == "s3":
			names = append(names, kind+"/"+resource)
		case strings.HasPrefix(resource, kind+"/"): // The name of a principal omits its path.
			names = append(names, kind+"/"+path.Base(resource))
		case canBeginWith(resource, kind+"/"):
			names = append(names, kind+"/*")
		}
	}
	return names
}
