package justification

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// UnmetObligation is an obligation for which a validator finds no support in a case's evidence.
type UnmetObligation struct {
	// Number counts from 1.
	Number int
	Name   string
	Cause  error
}

// FindSupport returns the citations with which an endorsement passes CheckVote, or else an unmet obligation, preferably one that
// fails whatever the evidence. The results are memoized, and must not be modified.
// Its work is bounded for a bundle that passes Policy.CheckRecordCounts, so it suits the input of a validator.
func FindSupport(c *Case) ([]*pb.Citation, *UnmetObligation) {
	c.searchSupport.Do(func() {
		citations := make([]*pb.Citation, len(c.Policy.predicates))
		for index := range citations {
			var err error
			if citations[index], err = c.findCitation(uint32(index+1), math.MinInt64); err != nil {
				c.unmet = c.selectUnmetObligation(index, err)
				return
			}
		}
		c.support = citations
	})
	return c.support, c.unmet
}

// selectUnmetObligation takes the index of the first unmet obligation, and the cause of that.
func (c *Case) selectUnmetObligation(firstIndex int, cause error) *UnmetObligation {
	obligations := c.Policy.Source.GetObligations()
	for index := firstIndex; index < len(obligations); index++ {
		if c.Policy.BreaksRule(uint32(index+1), c.Change) {
			return &UnmetObligation{Number: index + 1, Name: obligations[index].GetName(), Cause: fmt.Errorf("the change breaks this rule: %s", obligations[index].GetDescription())}
		}
	}
	return &UnmetObligation{Number: firstIndex + 1, Name: obligations[firstIndex].GetName(), Cause: cause}
}

// ListUnmetObligations is empty exactly if FindSupport finds citations. It compiles each term of a failed predicate,
// so it is for an operator's own cases, not for the input of a validator.
func ListUnmetObligations(c *Case) (unmet []UnmetObligation) {
	for index, obligation := range c.Policy.Source.GetObligations() {
		number := uint32(index + 1)
		if _, err := c.findCitation(number, math.MinInt64); err == nil {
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

// valueIterator yields locations in an item, each with the value that checkLocation finds there.
type valueIterator func(c *Case, item uint32) iter.Seq2[string, gjson.Result]

// A search makes these passes over the items. Whole items come first, so that the limit on inner values cannot hide one.
var (
	attestedPasses   = []valueIterator{(*Case).iterateCitableRecords}
	unattestedPasses = []valueIterator{(*Case).iterateWholeItem, (*Case).iterateInnerValues}
)

// findCitation returns the first location that supports the obligation in the items that were attested after issuedAfterMs, or else the first fault.
func (c *Case) findCitation(number uint32, issuedAfterMs int64) (*pb.Citation, error) {
	obligation, items := c.Policy.Source.GetObligations()[number-1], c.Bundle.Manifest.GetItems()
	if !c.IsApplicable(obligation) && len(items) > 0 {
		return &pb.Citation{Obligation: number, Item: 1}, nil
	}
	passes := unattestedPasses
	if len(obligation.GetAttestors()) > 0 && !c.IsDecided {
		if err := c.lockAndCheckRecordCost(); err != nil {
			return nil, err
		}
		passes = attestedPasses
	}
	var firstErr error
	var innerValueCount, failureCount int
	var totalCost uint64
	for passIndex, iterateValues := range passes {
		for index, item := range items {
			if item.GetKind() != obligation.GetItemKind() || item.GetAttestation().GetIssuedAtMs() <= issuedAfterMs {
				continue
			}
			if err := c.checkCitableItem(obligation, uint32(index+1)); err != nil {
				firstErr = cmp.Or(firstErr, err)
				continue
			}
			for location, value := range iterateValues(c, uint32(index+1)) {
				if innerValueCount += passIndex; innerValueCount > MaxRecords {
					return nil, errTooManyLocations
				}
				key := citationKey{isEndorsement: true, obligation: number, item: uint32(index + 1), location: location}
				// The first value is usually the only one, so it takes the fast path, which counts no cost.
				if failureCount > 0 && !c.requiresAttestation(key) {
					if totalCost > maxSearchCost {
						return nil, errSearchCost
					} else if c.evaluateWithCost(key, value, &totalCost) != nil {
						continue
					}
				}
				if failureCount > 0 && c.isKnownFailure(key, value) {
					continue
				}
				err := c.memoizeCheck(key, func() error { return c.checkPredicate(key, value) })
				if err == nil {
					return &pb.Citation{Obligation: number, Item: key.item, Location: location}, nil
				}
				// A proposer must not multiply the cost of a rule on the change by adding values.
				if failureCount++; failureCount == 1 && len(obligation.GetAttestors()) == 0 && c.Policy.BreaksRule(number, c.Change) {
					return nil, err
				}
				firstErr = cmp.Or(firstErr, err)
			}
		}
	}
	if firstErr == nil {
		firstErr = fmt.Errorf("the bundle has no item of kind %q with a citable value", obligation.GetItemKind())
	}
	return nil, firstErr
}

func (c *Case) checkCitableItem(obligation *pb.Obligation, item uint32) error {
	source := c.Bundle.Manifest.GetItems()[item-1]
	if err := CheckItem(c, obligation, source); err != nil {
		return err
	}
	if _, err := c.ParseItem(item); errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("item %q: %w", source.GetName(), err)
	}
	return nil
}

// parseWholeItem is parseText for the content of an item. It does not parse a JSON document again.
func (c *Case) parseWholeItem(item uint32, maxBytes int) (gjson.Result, error) {
	content := c.getContent(item)
	if document, _ := c.ParseItem(item); document.Type == gjson.JSON && len(content) <= maxBytes {
		return document, nil
	}
	return parseText(content, maxBytes)
}

func (c *Case) iterateWholeItem(item uint32) iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) {
		if whole, err := c.parseWholeItem(item, MaxValueBytes); err == nil {
			yield("", whole)
		}
	}
}

// iterateInnerValues yields each JSON Pointer into the item, and then each of its lines.
func (c *Case) iterateInnerValues(item uint32) iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) {
		document, _ := c.ParseItem(item) // An item that is not JSON has no pointers.
		if !yieldDescendants(document, "", yield) {
			return
		}
		lineNumber := 0
		for line := range bytes.Lines(c.getContent(item)) {
			lineNumber++
			if value, err := parseText(bytes.TrimRight(line, "\r\n"), MaxValueBytes); err == nil && !yield("L"+strconv.Itoa(lineNumber), value) || lineNumber > MaxRecords {
				return
			}
		}
	}
}

func yieldDescendants(value gjson.Result, pointer jsontext.Pointer, yield func(string, gjson.Result) bool) bool {
	continues := true
	if value.Type == gjson.JSON {
		value.ForEach(func(key, element gjson.Result) bool {
			if child := pointer.AppendToken(key.String()); len(child) <= MaxLocationLength {
				continues = yield(string(child), element) && yieldDescendants(element, child, yield)
			}
			return continues
		})
	}
	return continues
}
