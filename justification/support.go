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

// UnmetObligation is an obligation that no location in a case's evidence supports.
type UnmetObligation struct {
	// Number counts from 1.
	Number int
	Name   string
	Cause  error
}

// ListUnmetObligations is empty only if some endorsement of the case passes CheckVote. It tries every location of
// every item, so it is for an operator's own cases, not for the input of a validator.
func ListUnmetObligations(c *Case) (unmet []UnmetObligation) {
	for index, obligation := range c.Policy.Source.GetObligations() {
		if err := c.findSupport(uint32(index+1), obligation); err != nil {
			unmet = append(unmet, UnmetObligation{Number: index + 1, Name: obligation.GetName(), Cause: err})
		}
	}
	return unmet
}

func (c *Case) findSupport(number uint32, obligation *pb.Obligation) error {
	for index, item := range c.Bundle.Manifest.GetItems() {
		if CheckItem(c, obligation, item) != nil {
			continue
		}
		for location := range c.iterateLocations(uint32(index + 1)) {
			if CheckCitation(c, pb.Verdict_VERDICT_ENDORSE, &pb.Citation{Obligation: number, Item: uint32(index + 1), Location: location}) == nil {
				return nil
			}
		}
	}
	if faults := ListFaults(c, &pb.Citation{Obligation: number}); len(faults) > 0 {
		return faults[0] // It names the failing term of the predicate.
	}
	return fmt.Errorf("no item of kind %q satisfies the predicate within its cost limit", obligation.GetItemKind())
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
