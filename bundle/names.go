package bundle

import (
	"path"
	"regexp"
	"strings"
)

// Restrictions and conflicts compare names through ListSpellings. It uses no Unicode table, because those differ between builds.

// Wildcards holds the characters with which a name can stand for several resources.
const Wildcards = "*?"

// arnHeadFieldCount is the number of fields that precede the resource in an ARN.
const arnHeadFieldCount = 5

// secretSuffixPattern matches the random characters that end the full ARN of a secret, or a wildcard for them.
var secretSuffixPattern = regexp.MustCompile(`-([A-Za-z0-9?]{6}|\*)$`)

// Spellings holds the names under which one resource is known. An element equals its predecessor if that has no other form.
type Spellings struct {
	// Literal is the name as it was written. An object store takes empty and dot segments literally.
	Literal string
	// Normalized has no trailing slash and no empty or dot segment, and "/" for each ":" in the resource of an ARN.
	Normalized string
	// Alias is Normalized without the suffix of a secret, or the ":*" of a log group. Two different names can share it.
	Alias string
}

// splitARN returns an empty head if name is no ARN.
func splitARN(name string) (head, resource string) {
	if !strings.HasPrefix(name, "arn:") {
		return "", name
	}
	resource = name
	for range arnHeadFieldCount {
		var isFound bool
		if _, resource, isFound = strings.Cut(resource, ":"); !isFound {
			return "", name
		}
	}
	return name[:len(name)-len(resource)], resource
}

// ListSpellings parses the name of a resource, or a pattern of such names.
func ListSpellings(name string) Spellings {
	spellings := Spellings{Literal: name, Normalized: name, Alias: name}
	head, resource := splitARN(name)
	if resource == "" {
		return spellings
	}
	normalized := resource
	if head != "" {
		normalized = strings.ReplaceAll(resource, ":", "/")
	}
	if normalized = path.Clean(normalized); normalized != resource {
		spellings.Normalized = head + normalized
	}
	switch spellings.Alias = spellings.Normalized; {
	case head == "":
	case strings.HasPrefix(normalized, "secret/"):
		spellings.Alias = head + secretSuffixPattern.ReplaceAllString(normalized, "")
	case strings.HasPrefix(resource, "log-group:") && strings.HasSuffix(resource, ":*"):
		spellings.Alias = strings.TrimSuffix(spellings.Normalized, SubtreeSuffix)
	}
	return spellings
}

// IsPlain reports whether the name has no other spelling.
func (s Spellings) IsPlain() bool { return s == Spellings{s.Literal, s.Literal, s.Literal} }

// ListNames returns all three spellings, which need not be distinct.
func (s Spellings) ListNames() []string { return []string{s.Literal, s.Normalized, s.Alias} }

// AppendAncestors appends the names of the resources that contain the named one, innermost first.
func AppendAncestors(names []string, name string) []string {
	for offset := len(strings.TrimRight(name, "/")) - 1; offset > 0; offset-- {
		if name[offset] == '/' && name[offset-1] != '/' {
			names = append(names, name[:offset])
		}
	}
	return names
}
