package justification

import (
	"bytes"
	"fmt"
	"iter"
	"math"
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
		number := uint32(index + 1)
		if !c.lacksSupport(number, math.MaxInt, math.MinInt64) {
			continue
		}
		cause := fmt.Errorf("no item of kind %q satisfies the predicate within its cost limit", obligation.GetItemKind())
		if faults := ListFaults(c, &pb.Citation{Obligation: number}); len(faults) > 0 {
			cause = faults[0] // It names the failing term of the predicate.
		}
		unmet = append(unmet, UnmetObligation{Number: index + 1, Name: obligation.GetName(), Cause: cause})
	}
	return unmet
}

// maxTriedLocations bounds the work of FindUnmetObligation for an obligation without attestors, whose items the proposer writes.
const maxTriedLocations = 64

// FindUnmetObligation returns the 1-based number of an obligation that nothing in the case supports, or 0 if it finds none.
// It prefers one that fails whatever the evidence. Its work is bounded for a bundle that passes Policy.CheckRecordCounts, so it suits the input of a validator.
func FindUnmetObligation(c *Case) uint32 {
	obligationCount := uint32(len(c.Policy.predicates))
	for index := range obligationCount {
		if c.Policy.BreaksRule(index+1, c.Change) {
			return index + 1
		}
	}
	for index := range obligationCount {
		if c.lacksSupport(index+1, maxTriedLocations, math.MinInt64) {
			return index + 1
		}
	}
	return 0
}

// lacksSupport reports whether no location in the items that were attested after issuedAfterMs supports the obligation.
// It tries every attested record, and returns false if there are more than maxCount other locations.
func (c *Case) lacksSupport(number uint32, maxCount int, issuedAfterMs int64) bool {
	triedCount := 0
	for index, item := range c.Bundle.Manifest.GetItems() {
		obligation := c.Policy.Source.GetObligations()[number-1]
		if item.GetAttestation().GetIssuedAtMs() <= issuedAfterMs || CheckItem(c, obligation, item) != nil {
			continue
		}
		if len(obligation.GetAttestors()) > 0 && !c.IsDecided && c.IsApplicable(obligation) {
			if c.hasSupportingRecord(number, uint32(index+1)) {
				return false
			}
			continue
		}
		for location := range c.iterateLocations(uint32(index + 1)) {
			citation := &pb.Citation{Obligation: number, Item: uint32(index + 1), Location: location}
			if triedCount++; triedCount > maxCount || CheckCitation(c, pb.Verdict_VERDICT_ENDORSE, citation) == nil {
				return false
			}
		}
	}
	return true
}

func (c *Case) hasSupportingRecord(obligation, item uint32) bool {
	for location, record := range c.iterateCitableRecords(item) {
		c.mutex.Lock()
		err := c.checkPredicate(citationKey{isEndorsement: true, obligation: obligation, item: item, location: location}, record)
		c.mutex.Unlock()
		if err == nil {
			return true
		}
	}
	return false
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
