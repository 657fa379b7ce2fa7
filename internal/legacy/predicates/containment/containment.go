// Package containment implements the function mayContain of predicates. It is frozen: only stored policies call it, and
// their votes must stay valid or invalid. Its answer is wrong for some pairs of names. It uses no Unicode table.
package containment

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
)

var (
	escapePattern = regexp.MustCompile(`%[0-9a-f]{2}`)
	wordPattern   = regexp.MustCompile(`[a-z0-9_\x{80}-\x{10ffff}-]+`)
	// bucketPathPattern captures the bucket of BUCKET[/PATH].
	bucketPathPattern = regexp.MustCompile(`^([a-z0-9][a-z0-9._-]*)(/|$)`)
)

// MayContain reports whether inner can name the resource outer or a part of it, in the same notation or in another.
// It is false only if the kinds of store differ, if comparable paths diverge, or if one name lacks the words that identify the other.
func MayContain(outer, inner string) bool {
	outer, inner = foldName(outer), foldName(inner)
	a, b := parseAddress(outer), parseAddress(inner)
	switch {
	case len(a.literal) > 0 && hasPrefixSegments(b.literal, a.literal):
		return true
	case a.kinds&b.kinds == 0, a.scheme != "" && a.scheme == b.scheme && a.port != 0 && b.port != 0 && a.port != b.port:
		return false
	case a.isPathPrefixOf(b), a.mayContainWithOtherHostRole(b), a.notation == relativeNotation && len(a.path) == 1 && strings.HasPrefix(inner, outer+"."):
		return true
	case a.notation != "" && a.notation == b.notation:
		return false
	}
	switch isOuterParsed, isInnerParsed := a.isComparableWith(b), b.isComparableWith(a); {
	case isOuterParsed && isInnerParsed:
		return false
	case isOuterParsed && len(a.path) > 0:
		return b.hasWordsOf(a.path...)
	case isOuterParsed:
		return b.hasWordsOf(a.getHostLabel())
	case isInnerParsed && a.notation == "" && b.form == endpointForm && len(b.path) > 1 && hasPrefixSegments(b.path, a.literal[max(len(a.literal)-1, 0):]):
		return true // a can be REMOTE:BUCKET, and b a URL at the endpoint of REMOTE.
	case isInnerParsed:
		return slices.ContainsFunc(b.listRootNames(), func(name string) bool { return a.hasWordsOf(name) })
	}
	return !divergesAfterSharedPrefix(outer, inner) && slices.ContainsFunc(listWords(a.literal...), func(word string) bool { return b.words[word] })
}

// divergesAfterSharedPrefix reports whether both names are one prefix followed by BUCKET[/PATH], with different buckets.
// Either bucket can instead be a host, so the rest of each name must not continue the other.
func divergesAfterSharedPrefix(outer, inner string) bool {
	prefixLength := 0
	for index := 0; index < min(len(outer), len(inner)) && outer[index] == inner[index]; index++ {
		if outer[index] == '/' || outer[index] == ':' {
			prefixLength = index + 1
		}
	}
	outerMatch, innerMatch := bucketPathPattern.FindStringSubmatch(outer[prefixLength:]), bucketPathPattern.FindStringSubmatch(inner[prefixLength:])
	if prefixLength == 0 || outerMatch == nil || innerMatch == nil || cloudHostPattern.MatchString(outerMatch[1]) || cloudHostPattern.MatchString(innerMatch[1]) {
		return false
	}
	outerLabels, innerLabels := listWords(outerMatch[1]), listWords(innerMatch[1])
	if hasPrefixSegments(outerLabels, innerLabels) || hasPrefixSegments(innerLabels, outerLabels) {
		return false
	}
	a, b := splitSegments(outer[prefixLength:]), splitSegments(inner[prefixLength:])
	return b[len(b)-1] == a[0] || !hasSubsequence(b, a) && (len(a) == 1 || !hasPrefixSegments(b, a[1:]))
}

// mayContainWithOtherHostRole reports whether a contains inner if the host of one of them is or begins with a bucket, or is the local machine.
func (a storeAddress) mayContainWithOtherHostRole(inner storeAddress) bool {
	hasPathPrefix := func(segments []string) bool { return len(a.path) > 0 && hasPrefixSegments(segments, a.path) }
	if bucket, isSubdomain := strings.CutSuffix(inner.host, "."+a.host); isSubdomain && hasPathPrefix(append([]string{bucket}, inner.path...)) {
		return true
	}
	if bucket, isSubdomain := strings.CutSuffix(a.host, "."+inner.host); isSubdomain && hasPrefixSegments(inner.path, append([]string{bucket}, a.path...)) {
		return true
	}
	if a.mayHaveBucketAsHost(inner) && inner.form != parsedForm && hasSubsequence(listWords(inner.listSegments()...), listWords(a.listSegments()...)) {
		return true
	}
	return a.mayHaveBucketAsHost(inner) && hasPrefixSegments(inner.path, a.listSegments()) ||
		inner.mayHaveBucketAsHost(a) && (hasPathPrefix(inner.listSegments()) || a.form == endpointForm && hasSubsequence(listWords(a.path...), listWords(inner.host))) ||
		(a.mayBeOnHostOf(inner) || inner.mayBeOnHostOf(a)) && len(inner.path) > len(a.path) && hasPathPrefix(inner.path) // An equal path is that of a mirror.
}

// mayHaveBucketAsHost reports whether a is a URL with an unlisted scheme, which can stand for the object store of other.
func (a storeAddress) mayHaveBucketAsHost(other storeAddress) bool {
	return a.kinds == allStores && a.notation == "" && a.host != "" && a.scheme != "" && a.scheme != other.scheme && other.kinds&objectStores != 0
}

// mayBeOnHostOf reports whether a is a local path, and other a path on a named machine.
func (a storeAddress) mayBeOnHostOf(other storeAddress) bool {
	return a.isListedStore && a.kinds&localStore != 0 && (other.notation == remotePathNotation || other.kinds == remoteStores)
}

// isPathPrefixOf reports whether the host and the path of a can be a prefix of those of inner.
func (a storeAddress) isPathPrefixOf(inner storeAddress) bool {
	if strings.HasPrefix(a.host, inner.host+".") || strings.HasPrefix(inner.host, a.host+".") { // One of them omits its domain.
		inner.host = a.host
	}
	switch {
	case hasPrefixSegments(inner.listSegments(), a.listSegments()):
		return true
	case len(a.path) == 0:
		return a.isListedStore && inner.isListedStore && inner.host == ""
	}
	return (a.mayImplyHostOf(inner) || inner.mayImplyHostOf(a)) && hasPrefixSegments(inner.path, a.path) ||
		a.mayHaveSchemeAsHost(inner) && hasPrefixSegments(inner.listSegments(), a.path) ||
		inner.mayHaveSchemeAsHost(a) && hasPrefixSegments(inner.path, a.listSegments())
}

// mayImplyHostOf reports whether a has no host, and the path of other can have the same root as that of a.
func (a storeAddress) mayImplyHostOf(other storeAddress) bool {
	isRelative := a.notation == relativeNotation
	return a.host == "" && (other.scheme == "" || other.scheme == a.scheme || !isRelative && (other.isListedStore || other.notation == httpNotation))
}

// mayHaveSchemeAsHost reports whether a has the form HOST:/PATH, and HOST can instead be a scheme for the store of other.
func (a storeAddress) mayHaveSchemeAsHost(other storeAddress) bool {
	return a.notation == remotePathNotation && other.notation != remotePathNotation && (a.scheme == other.scheme || other.kinds&^objectStores == 0)
}

// isComparableWith reports whether a.path is known to begin at the same level as a parsed path of other.
func (a storeAddress) isComparableWith(other storeAddress) bool {
	isServedByEndpoints := other.isListedStore && other.kinds&(objectStores|webHDFSStore) != 0
	return a.form == parsedForm || a.form == endpointForm && !isServedByEndpoints
}

// hasWordsOf reports whether the name has every word of segments, in any order.
func (a storeAddress) hasWordsOf(segments ...string) bool {
	return !slices.ContainsFunc(listWords(segments...), func(word string) bool { return !a.words[word] })
}

// listRootNames returns the names of which each resource that contains a states at least one.
func (a storeAddress) listRootNames() (names []string) {
	if a.host != "" {
		names = append(names, a.getHostLabel())
	}
	if len(a.path) > 0 && (a.host == "" || a.isListedStore) {
		names = append(names, a.path[0])
	}
	return names
}

func listWords(segments ...string) []string {
	return wordPattern.FindAllString(strings.Join(segments, "/"), -1)
}

// foldName converts ASCII letters to lowercase, and removes spaces and the characters below them.
func foldName(name string) string {
	return strings.Join(strings.FieldsFunc(lowerASCII(name), func(character rune) bool { return character <= ' ' }), "")
}

// splitSegments decodes percent escapes, and omits empty segments and trailing dots.
func splitSegments(text string) (segments []string) {
	text = foldName(escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		decoded, _ := url.PathUnescape(escape) // escapePattern matches only valid escapes.
		return decoded
	}))
	for segment := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(`/\:@?#;`, character) }) {
		if segment = strings.TrimRight(segment, "."); segment != "" {
			segments = append(segments, segment)
		}
	}
	return segments
}

func hasPrefixSegments(segments, prefix []string) bool {
	return len(prefix) <= len(segments) && slices.Equal(segments[:len(prefix)], prefix)
}

// hasSubsequence reports whether segments has all elements of subsequence in their order.
func hasSubsequence(segments, subsequence []string) bool {
	for _, segment := range segments {
		if len(subsequence) > 0 && segment == subsequence[0] {
			subsequence = subsequence[1:]
		}
	}
	return len(subsequence) == 0
}

// lowerASCII does not depend on the Unicode version, unlike strings.ToLower.
func lowerASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}
