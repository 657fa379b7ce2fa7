package terraform

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

// computeDigest overwrites text. The digest does not depend on white space, escapes, the order of members,
// or the order of the sets that `show -json` prints differently in each run.
func (p *Plan) computeDigest(text jsontext.Value) error {
	if err := text.Canonicalize(jsontext.CanonicalizeRawInts(false), jsontext.CanonicalizeRawFloats(false)); err != nil {
		return err
	}
	sortReferences(text, gjson.GetBytes(text, "configuration"))
	sortArray(text, gjson.GetBytes(text, "relevant_attributes"))
	p.digest = sha256.Sum256(text)
	return nil
}

// sortReferences sorts the references of each expression below value, which is a part of text.
func sortReferences(text []byte, value gjson.Result) {
	if value.Type != gjson.JSON {
		return
	}
	for name, member := range value.ForEach {
		if name.Str == "references" && member.IsArray() && member.Get("0").Type == gjson.String {
			sortArray(text, member)
		} else if name.Str != "constant_value" {
			sortReferences(text, member)
		}
	}
}

// sortArray sorts the elements of array within text, which is canonical JSON.
func sortArray(text []byte, array gjson.Result) {
	if !array.IsArray() || !bytes.HasPrefix(text[array.Index:], []byte(array.Raw)) {
		return
	}
	var elements []string
	for _, element := range array.ForEach {
		elements = append(elements, element.Raw)
	}
	slices.Sort(elements)
	copy(text[array.Index+1:], strings.Join(elements, ","))
}
