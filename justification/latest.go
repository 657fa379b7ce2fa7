package justification

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var memberSyntax = regexp.MustCompile(`^\w+$`)

var errSuperseded = errors.New("it is superseded by a record")

// datedRecord is an attested record for an obligation with latest_by.
type datedRecord struct {
	value gjson.Result
	item  *pb.Item
	// time is zero unless the member is an RFC 3339 timestamp. hasUnreadableTime means that it has another format.
	time              time.Time
	hasUnreadableTime bool
	// isWrapper means that it contains objects with a time or a subject, so that its own do not apply to all of it.
	isWrapper bool
	// isContrary means that the record may be about the change and fails the predicate. It is valid once isEvaluated is set.
	isEvaluated, isContrary bool
}

func newDatedRecord(value gjson.Result, item *pb.Item, member string) datedRecord {
	record, text := datedRecord{value: value, item: item}, value.Get(member)
	if text.Str != "" {
		record.time, _ = time.Parse(time.RFC3339, text.Str)
	}
	record.hasUnreadableTime = record.time.IsZero() && text.Exists()
	return record
}

func (r *datedRecord) isOlder(other *datedRecord) bool {
	if r.isWrapper || r.hasUnreadableTime || other.hasUnreadableTime { // Such a time can contradict the order of the attestations.
		return false
	}
	if !r.time.IsZero() && !other.time.IsZero() && !r.time.Equal(other.time) {
		return r.time.Before(other.time)
	}
	return r.item.GetAttestation().GetIssuedAtMs() < other.item.GetAttestation().GetIssuedAtMs()
}

// listDatedRecords requires c.mutex. It parses the records once, however many of them are cited.
func (c *Case) listDatedRecords(number uint32) []datedRecord {
	if c.datedRecords == nil {
		c.datedRecords = make([][]datedRecord, len(c.Policy.predicates))
	}
	records, obligation := &c.datedRecords[number-1], c.Policy.Source.GetObligations()[number-1]
	if *records != nil {
		return *records
	}
	for index, item := range c.Bundle.Manifest.GetItems() {
		if item.GetKind() != obligation.GetItemKind() || CheckItem(c, obligation, item) != nil {
			continue
		}
		for value := range c.iterateRecords(uint32(index + 1)) {
			record := newDatedRecord(value, item, obligation.GetLatestBy())
			record.isWrapper = wrapsMember(value, obligation.GetLatestBy()) ||
				slices.ContainsFunc(c.Policy.loadSubjectPolicy().subjectMembers[number-1], func(member string) bool { return wrapsMember(value, member) })
			if *records = append(*records, record); len(*records) > MaxRecords {
				return *records
			}
		}
	}
	return *records
}

// checkLatest applies the obligation's latest_by to the cited value, which meets the predicate. It requires c.mutex.
func (c *Case) checkLatest(key citationKey, value gjson.Result) error {
	obligation := c.Policy.Source.GetObligations()[key.obligation-1]
	if obligation.GetLatestBy() == "" {
		return nil
	}
	records, cited := c.listDatedRecords(key.obligation), newDatedRecord(value, c.Bundle.Manifest.GetItems()[key.item-1], obligation.GetLatestBy())
	if len(records) > MaxRecords {
		return fmt.Errorf("the evidence has more than %d records of kind %q; attest only the relevant records", MaxRecords, obligation.GetItemKind())
	}
	for index := range records {
		record := &records[index]
		if record.isEvaluated && !record.isContrary || record.isOlder(&cited) || record.value.Raw == value.Raw && record.value.Str == value.Str {
			continue
		}
		if !record.isEvaluated {
			record.isEvaluated, record.isContrary = true, c.evaluateMemoized(key, record.value) != nil && (record.isWrapper || c.mayHaveSubject(key, record.value))
		}
		if record.isContrary && record.isWrapper {
			return fmt.Errorf("%w in item %q that wraps other records, which may be newer; attest them as an array or as JSON Lines: %.200s", errSuperseded, record.item.GetName(), record.value.Raw)
		}
		if record.isContrary {
			return fmt.Errorf("%w in item %q that is not older and does not meet the obligation: %.200s", errSuperseded, record.item.GetName(), cmp.Or(record.value.Raw, record.value.Str))
		}
	}
	return nil
}

// mayHaveSubject is false only for an object within the limits that is empty or names another subject than the change.
func (c *Case) mayHaveSubject(key citationKey, record gjson.Result) bool {
	return !record.IsObject() || strings.Contains(record.Raw, ":") && !errors.Is(c.evaluatePredicate(c.Policy.loadSubjectPolicy(), key, record, nil), errPredicateFalse)
}

// wrapsMember reports whether an object inside record has the member. It skips "content", which repeats a proposer's text.
func wrapsMember(record gjson.Result, member string) bool {
	if record.Type != gjson.JSON || !strings.Contains(record.Raw[1:], "{") {
		return false
	}
	isFound := false
	record.ForEach(func(name, value gjson.Result) bool {
		isFound = name.Str != "content" && value.Type == gjson.JSON && containsMember(value.Raw, member)
		return !isFound
	})
	return isFound
}

// containsMember scans the JSON text once, whatever its depth.
func containsMember(text, member string) bool {
	for decoder := jsontext.NewDecoder(strings.NewReader(text)); ; {
		token, err := decoder.ReadToken()
		if err != nil {
			return false
		}
		if parent, tokenCount := decoder.StackIndex(decoder.StackDepth()); parent == '{' && tokenCount%2 == 1 && token.String() == member {
			return true
		}
	}
}

// iterateRecords yields a JSON document, the elements of an array, or the lines of any other item, with null for an invalid one. It requires c.mutex.
func (c *Case) iterateRecords(item uint32) iter.Seq[gjson.Result] {
	return func(yield func(gjson.Result) bool) {
		switch parsed := c.parseItemLocked(item); {
		case parsed.err != nil:
			for line := range bytes.Lines(c.getContent(item)) {
				if record, _ := parseText(bytes.TrimRight(line, "\r\n"), MaxAttestedValueBytes); len(bytes.TrimSpace(line)) > 0 && !yield(record) {
					return
				}
			}
		case parsed.root.IsArray():
			parsed.root.ForEach(func(_, record gjson.Result) bool { return yield(record) })
		default:
			yield(parsed.root)
		}
	}
}
