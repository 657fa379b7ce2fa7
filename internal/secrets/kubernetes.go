package secrets

import (
	"bytes"
	"slices"
)

const (
	kubernetesRuleID = "kubernetes-secret"
	// maxObjectBytes holds the largest Secret, 1 MiB, in base64.
	maxObjectBytes = 2 << 20
	// maxDataMemberCount bounds the work on an invalid object that repeats a member.
	maxDataMemberCount = 4
	listKind           = "SecretList"
)

var (
	dataMembers          = []string{"data:", "stringData:", `"data":`, `"stringData":`, `"data" :`, `"stringData" :`, "'data':", "'stringData':"}
	kindMembers          = []string{"kind:", `"kind":`, `"kind" :`, "'kind':"}
	memberPrefixAlphabet = newAlphabet(" \t\r\n{,")
)

// findDataMembers returns the offsets of data and stringData in the JSON or YAML object that has its member kind at kindOffset.
// The distance alone cannot tell them from the data of a ConfigMap in the same file.
func findDataMembers(text []byte, kindOffset int) (offsets []int, readBytes int) {
	visitSiblings := visitYAMLSiblings
	if text[kindOffset] == '"' || text[kindOffset] == '\'' {
		visitSiblings = visitJSONSiblings
	}
	if nameOffset := bytes.Index(text[kindOffset:min(kindOffset+len(`"kind" : "`+listKind), len(text))], []byte(listKind)); nameOffset >= 0 {
		return findItemDataMembers(text, kindOffset, kindOffset+nameOffset+len(listKind), visitSiblings)
	}
	start := max(kindOffset-maxObjectBytes, 0)
	text, kindOffset = text[start:min(kindOffset+maxObjectBytes, len(text))], kindOffset-start
	for _, step := range []int{-1, 1} {
		readBytes += visitSiblings(text, kindOffset, step, func(offset int) bool {
			if hasAnyPrefix(text[offset:], dataMembers...) {
				offsets = append(offsets, start+offset)
			}
			return len(offsets) < maxDataMemberCount && !hasAnyPrefix(text[offset:], kindMembers...)
		})
	}
	return offsets, readBytes
}

// findItemDataMembers is findDataMembers for all items of a SecretList, whose member kind ends at kindEnd.
// It stops at the kinds of other lists, which bounds the work on nested ones.
func findItemDataMembers(text []byte, kindOffset, kindEnd int, visitSiblings func([]byte, int, int, func(int) bool) int) (offsets []int, readBytes int) {
	start := bytes.LastIndex(text[:kindOffset], []byte(listKind)) + 1
	following, _, _ := bytes.Cut(text[kindEnd:], []byte(listKind))
	text, kindOffset = text[start:kindEnd+len(following)], kindOffset-start
	isInList := func(offset int) bool { return !hasAnyPrefix(text[offset:], kindMembers...) }
	end := min(kindOffset+visitSiblings(text, kindOffset, 1, isInList), len(text))
	for offset := max(kindOffset-visitSiblings(text, kindOffset, -1, isInList), 1); offset < end; offset++ {
		if memberPrefixAlphabet[text[offset-1]] && text[offset] != ' ' && hasAnyPrefix(text[offset:], dataMembers...) {
			offsets = append(offsets, start+offset)
		}
	}
	return offsets, len(text)
}

func hasAnyPrefix(text []byte, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(text, []byte(prefix)) })
}

// visitJSONSiblings visits the quotation marks at the depth of memberOffset, in the direction of step, until visit returns false.
func visitJSONSiblings(text []byte, memberOffset, step int, visit func(offset int) bool) (readBytes int) {
	for offset, depth := memberOffset+step, 0; 0 <= offset && offset < len(text) && depth >= 0; offset += step {
		switch readBytes++; {
		case text[offset] == '{':
			depth += step
		case text[offset] == '}':
			depth -= step
		case text[offset] == text[memberOffset] && depth == 0 && !visit(offset):
			return readBytes
		}
	}
	return readBytes
}

// visitYAMLSiblings is visitJSONSiblings for the column of memberOffset. Lines may have a prefix of constant width, such as a timestamp.
func visitYAMLSiblings(text []byte, memberOffset, step int, visit func(offset int) bool) (readBytes int) {
	lineStart := bytes.LastIndexAny(text[:memberOffset], "\r\n") + 1
	column := memberOffset - lineStart
	isListItem := bytes.HasSuffix(text[lineStart:memberOffset], []byte("- "))
	readBytes = column
	for lineStart += step; 0 <= lineStart && lineStart+column < len(text) && (step > 0 || !isListItem); lineStart += step {
		if readBytes++; lineStart > 0 && !lineBreakAlphabet[text[lineStart-1]] || lineBreakAlphabet[text[lineStart]] || text[lineStart] == '#' {
			continue
		}
		indentation := text[lineStart : lineStart+column]
		isListItem = bytes.HasSuffix(indentation, []byte("- "))
		isOutside := column > 0 && indentation[column-1] != ' ' || bytes.ContainsAny(indentation, "\r\n") || hasAnyPrefix(text[lineStart+column:], "---")
		if isOutside || isListItem && step > 0 || !visit(lineStart+column) {
			break
		}
	}
	return readBytes
}
