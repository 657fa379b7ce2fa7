package justification

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync/atomic"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxContentBytes limits the canonical content of a change.
const MaxContentBytes = 16 << 10

// maxExactInteger is the largest integer that no other integer rounds to in a float64.
const maxExactInteger = 1<<53 - 1

// Change is a change whose content is a JSON object in canonical form. It is immutable.
type Change struct {
	*pb.Change
	content    jsonObject
	isVersion1 bool
	// action and resource are CEL values.
	action, resource ref.Val
	// matchingPolicy caches the latest true result of Policy.Matches, for which a verifier asks twice.
	matchingPolicy atomic.Pointer[Policy]
}

func newChange(source *pb.Change, isVersion1 bool) *Change {
	return &Change{
		Change: source, content: jsonObject{text: source.GetContent()}, isVersion1: isVersion1,
		action: types.String(source.GetAction()), resource: types.String(source.GetResource()),
	}
}

// WithSource returns a copy that has no parsed content, and takes its text from source, which must equal c.Change.
func (c *Change) WithSource(source *pb.Change) *Change { return newChange(source, c.isVersion1) }

// WithProtocolVersion returns the change on which expressions give the results of that protocol version. In version 1,
// all numbers in evidence are doubles, and the cost of a call omits the size of most operands.
func (c *Change) WithProtocolVersion(version uint32) *Change {
	if c.isVersion1 == (version == 1) {
		return c
	}
	return newChange(c.Change, version == 1)
}

// ParseChange checks that change.Content is an RFC 8785 canonical JSON object of at most MaxContentBytes.
// It refuses a number above 2^53-1, which the canonical form could round.
func ParseChange(change *pb.Change) (*Change, error) {
	content := change.GetContent()
	if len(content) <= MaxContentBytes {
		if members, isPlain := splitPlainObject(content); isPlain {
			parsed := newChange(change, false)
			parsed.content.once.Do(func() { parsed.content.members = members })
			return parsed, nil
		}
	}
	if err := checkContentLimits(content); err != nil {
		return nil, err
	}
	if err := checkCanonicalObject(content); err != nil {
		return nil, err
	}
	return newChange(change, false), nil
}

func checkCanonicalObject(content string) error {
	canonical, err := canonicalizeObject(jsontext.Value(content))
	if err != nil {
		return err
	}
	if string(canonical) != content {
		return fmt.Errorf("change content is not in RFC 8785 canonical form, expected %.200s", canonical)
	}
	if !mayHaveLargeNumber(content) {
		return nil
	}
	return checkNumberRange(canonical)
}

// mayHaveLargeNumber saves every validator a second pass over most changes. In canonical form, a number above 2^53-1
// has at least 16 digits or a positive exponent.
func mayHaveLargeNumber(canonical string) bool {
	digitCount := 0
	for _, character := range []byte(canonical) {
		if digitCount++; character < '0' || character > '9' {
			digitCount = 0
		} else if digitCount == 16 {
			return true
		}
	}
	return strings.Contains(canonical, "e+")
}

// CanonicalizeContent converts a JSON object, as a user saved it, to the form that ParseChange accepts.
// It refuses numbers that the conversion could round to another integer.
func CanonicalizeContent(content []byte) (string, error) {
	content = TrimByteOrderMark(content)
	canonical, err := canonicalizeObject(bytes.Clone(content))
	if err != nil {
		return "", err
	}
	if err := errors.Join(checkContentLimits(string(canonical)), checkNumberRange(content)); err != nil {
		return "", err
	}
	return string(canonical), nil
}

// canonicalizeObject overwrites content.
func canonicalizeObject(content jsontext.Value) (jsontext.Value, error) {
	if err := content.Canonicalize(); err != nil {
		return nil, fmt.Errorf("change content is not valid JSON: %w", err)
	}
	if content.Kind() != '{' {
		return nil, fmt.Errorf("change content is %.40s, expected a JSON object", content)
	}
	return content, nil
}

func checkNumberRange(content []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(content))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("change content is not valid JSON: %w", err)
		}
		if token.Kind() != '0' {
			continue
		}
		if number, err := token.Float(); err != nil || math.Abs(number) > maxExactInteger {
			return fmt.Errorf("change content has the number %.40s at %q, whose magnitude exceeds 2^53-1; write it as a string",
				token.String(), decoder.StackPointer())
		}
	}
}

func checkContentLimits(content string) error {
	if len(content) > MaxContentBytes {
		return fmt.Errorf("change content has %d bytes, the limit is %d", len(content), MaxContentBytes)
	}
	if err := checkValueLimits(content, MaxContentBytes); err != nil {
		return fmt.Errorf("change content: %w", err)
	}
	return nil
}
