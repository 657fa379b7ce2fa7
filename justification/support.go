package justification

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckObligations returns an error unless some endorsement of the case passes CheckVote. It tries every location of
// every item, so it is for an operator's own cases, not for the input of a validator.
func CheckObligations(c *Case) error {
	for index, obligation := range c.Policy.Source.GetObligations() {
		if err := c.findSupport(uint32(index+1), obligation); err != nil {
			return fmt.Errorf("obligation %d (%s) is not met: %w", index+1, obligation.GetName(), err)
		}
	}
	return nil
}

func (c *Case) findSupport(number uint32, obligation *pb.Obligation) error {
	cause := fmt.Errorf("no item has kind %q", obligation.GetItemKind())
	for index, item := range c.Bundle.Manifest.GetItems() {
		if item.GetKind() != obligation.GetItemKind() {
			continue
		}
		if cause = CheckItem(c, obligation, item); cause != nil {
			continue
		}
		for location := range c.iterateLocations(uint32(index + 1)) {
			if CheckCitation(c, pb.Verdict_VERDICT_ENDORSE, &pb.Citation{Obligation: number, Item: uint32(index + 1), Location: location}) == nil {
				return nil
			}
		}
		cause = fmt.Errorf("no value in item %q satisfies the predicate", item.GetName())
	}
	return cause
}

// iterateLocations yields the whole item, each JSON Pointer into it and each of its lines.
func (c *Case) iterateLocations(item uint32) iter.Seq[string] {
	return func(yield func(string) bool) {
		document, _ := c.ParseItem(item) // An item that is not JSON has only the empty pointer.
		if !yieldPointers(document, "", yield) {
			return
		}
		lineNumber := 0
		for range bytes.Lines(c.getContent(item)) {
			if lineNumber++; !yield("L" + strconv.Itoa(lineNumber)) {
				return
			}
		}
	}
}

func yieldPointers(value gjson.Result, pointer jsontext.Pointer, yield func(string) bool) bool {
	continues := yield(string(pointer))
	if continues && len(pointer) < MaxLocationLength && (value.IsObject() || value.IsArray()) {
		value.ForEach(func(key, element gjson.Result) bool {
			continues = yieldPointers(element, pointer.AppendToken(key.String()), yield)
			return continues
		})
	}
	return continues
}
