package justification

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxRecords limits the attested records for one obligation. A validator evaluates the predicate on all of them to find a denial.
// For an obligation without attestors, it limits the JSON values and lines that a validator searches for support.
const MaxRecords = 4096

// CheckRecordCounts refuses a bundle that has more than MaxRecords attested records for an obligation.
func (p *Policy) CheckRecordCounts(b *bundle.Bundle) error {
	attestedBytes := 0
	for index, item := range b.Manifest.GetItems() {
		if item.GetAttestation() != nil {
			attestedBytes += len(b.Contents[index])
		}
	}
	if attestedBytes <= MaxRecords { // A record has at least one byte.
		return nil
	}
	for _, obligation := range p.Source.GetObligations() {
		if sumRecordCounts(b, obligation, computeRecordCountBound) > MaxRecords && sumRecordCounts(b, obligation, countRecords) > MaxRecords {
			return fmt.Errorf("the attested items of kind %q have more than %d records (array elements or lines), which is the limit that a validator checks "+
				"for obligation %q; attest only the relevant records", obligation.GetItemKind(), MaxRecords, obligation.GetName())
		}
	}
	return nil
}

func isAttestedFor(obligation *pb.Obligation, item *pb.Item) bool {
	return item.GetKind() == obligation.GetItemKind() && slices.Contains(obligation.GetAttestors(), item.GetAttestation().GetAttestor())
}

func sumRecordCounts(b *bundle.Bundle, obligation *pb.Obligation, getCount func(content []byte) int) (recordCount int) {
	for index, item := range b.Manifest.GetItems() {
		if isAttestedFor(obligation, item) {
			recordCount += getCount(TrimByteOrderMark(b.Contents[index]))
		}
	}
	return recordCount
}

// computeRecordCountBound is at least countRecords, and parses nothing.
func computeRecordCountBound(content []byte) int {
	return 1 + max(bytes.Count(content, []byte{','}), bytes.Count(content, []byte{'\n'}))
}

func countRecords(content []byte) (recordCount int) {
	document, err := parseDocument(content)
	switch {
	case err != nil:
		for range bytes.Lines(content) {
			recordCount++
		}
		return recordCount
	case document.IsArray():
		return int(document.Get("#").Int())
	}
	return 1
}

// iterateCitableRecords yields the location and the value of each record that passes checkRecord, in one pass over the item.
func (c *Case) iterateCitableRecords(item uint32) iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) {
		content := c.getContent(item)
		document, documentErr := c.ParseItem(item)
		if errors.Is(documentErr, jsontext.ErrDuplicateName) {
			return
		}
		if document.IsArray() { // Most predicates are about an element, so the whole array comes last.
			for index, record := range document.ForEach {
				if !yield("/"+strconv.Itoa(int(index.Num)), record) {
					return
				}
			}
		}
		if whole, err := c.parseWholeItem(item, MaxAttestedValueBytes); err == nil && !yield("", whole) || documentErr == nil {
			return
		}
		parsed := c.lockAndParseItem(item)
		for line := range parsed.iterateLines(content) {
			isRecord := line.isValid && (line.value.Type == gjson.String || parsed.hasOnlyJSONLines(content))
			if isRecord && !yield(line.location, line.value) {
				return
			}
		}
	}
}
