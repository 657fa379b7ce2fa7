package gateway

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/justification"
)

const (
	maxRequestBytes  = 4 << 20
	maxArgumentDepth = 24
	maxExactInteger  = 1<<53 - 1
	// maxInlineBytes leaves room in the content for its other members.
	maxInlineBytes = justification.MaxContentBytes - 1024
)

// arguments are the input of a call. Only canonical is decided and forwarded, so no two parsers can read different values.
type arguments struct {
	// canonical is a JSON object in the form of RFC 8785.
	canonical jsontext.Value
	values    map[string]any
}

func parseArguments(encoded []byte) (parsed arguments, _ error) {
	parsed.canonical = slices.Clone(encoded)
	if len(encoded) == 0 || string(encoded) == "null" {
		parsed.canonical = jsontext.Value("{}")
	}
	err := json.Unmarshal(parsed.canonical, &parsed.values)
	if err == nil {
		err = visitValues(parsed.values, 1, func(value any) error { return cmp.Or(checkNumber(value), checkMemberNames(value)) })
	}
	if err == nil {
		err = parsed.canonical.Canonicalize()
	}
	if err != nil {
		return arguments{}, newAnswer(statusInvalid, "arguments: %v", err)
	}
	return parsed, nil
}

// visitValues calls check for value, which is at the given depth, and for all values inside it.
func visitValues(value any, depth int, check func(any) error) error {
	if depth > maxArgumentDepth {
		return fmt.Errorf("values are nested more than %d levels deep", maxArgumentDepth)
	}
	children, _ := value.([]any)
	if object, isObject := value.(map[string]any); isObject {
		children = slices.Collect(maps.Values(object))
	}
	for _, child := range children {
		if err := visitValues(child, depth+1, check); err != nil {
			return err
		}
	}
	return check(value)
}

// checkNumber refuses an integer that canonicalization could change.
func checkNumber(value any) error {
	if number, _ := value.(float64); math.Abs(number) > maxExactInteger {
		return fmt.Errorf("the number %g exceeds 2^53-1; write it as a string", number)
	}
	return nil
}

// checkMemberNames refuses an object in which a server that ignores case could read another member than the mapping does.
func checkMemberNames(value any) error {
	object, _ := value.(map[string]any)
	namesByFoldedName := map[string]string{}
	for name := range object {
		folded := strings.ToLower(strings.ToUpper(name))
		if other, isDuplicate := namesByFoldedName[folded]; isDuplicate {
			return fmt.Errorf("the member names %.64q and %.64q differ only in case", min(name, other), max(name, other))
		}
		namesByFoldedName[folded] = name
	}
	return nil
}

// abbreviateMembers replaces the largest members of object with their digests, until it fits in a change's content.
func abbreviateMembers(object jsontext.Value) (_ map[string]jsontext.Value, isComplete bool, _ error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(object, &members); err != nil {
		return nil, false, err
	}
	byteCount := len(object)
	for _, name := range slices.SortedFunc(maps.Keys(members), func(a, b string) int { return cmp.Or(len(members[b])-len(members[a]), cmp.Compare(a, b)) }) {
		if byteCount <= maxInlineBytes {
			break
		}
		digest := fmt.Appendf(nil, `{"bytes":%d,"sha256":"%x"}`, len(members[name]), sha256.Sum256(members[name]))
		byteCount += len(digest) - len(members[name])
		members[name] = digest
	}
	return members, len(object) <= maxInlineBytes, nil
}

// getMemberName returns the name in a change's content for a result of abbreviateMembers. Under the usual name,
// a digest would satisfy a predicate such as !has(change.content.object.spec.ingress).
func getMemberName(name string, isComplete bool) string {
	if isComplete {
		return name
	}
	return "abbreviated_" + name
}
