package justification

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"time"

	"github.com/tidwall/gjson"
)

var memberSyntax = regexp.MustCompile(`^\w+$`)

var errSuperseded = errors.New("it is superseded by a record")

// checkLatest applies the obligation's latest_by to the cited record, which meets the predicate. It requires c.mutex.
func (c *Case) checkLatest(key citationKey, cited gjson.Result) error {
	obligation, items := c.Policy.Source.GetObligations()[key.obligation-1], c.Bundle.Manifest.GetItems()
	if obligation.GetLatestBy() == "" {
		return nil
	}
	citedTime, triedCount := parseRecordTime(cited, obligation.GetLatestBy()), 0
	for index, item := range items {
		if item.GetKind() != obligation.GetItemKind() || CheckItem(c, obligation, item) != nil {
			continue
		}
		itemOrder := cmp.Compare(item.GetAttestation().GetIssuedAtMs(), items[key.item-1].GetAttestation().GetIssuedAtMs())
		for record := range c.iterateRecords(uint32(index + 1)) {
			if record.Raw == cited.Raw && record.Str == cited.Str {
				continue
			}
			order := itemOrder
			if recordTime := parseRecordTime(record, obligation.GetLatestBy()); !recordTime.IsZero() && !citedTime.IsZero() {
				order = cmp.Or(recordTime.Compare(citedTime), itemOrder)
			} else if recordTime.IsZero() && record.Get(obligation.GetLatestBy()).Exists() || citedTime.IsZero() && cited.Get(obligation.GetLatestBy()).Exists() {
				order = 0 // A time in another format can contradict the order of the attestations.
			}
			if order < 0 {
				continue
			}
			if triedCount++; triedCount > maxTriedRecords {
				return fmt.Errorf("over %d records of kind %q are not older than it; submit only the relevant ones", maxTriedRecords, item.GetKind())
			}
			if c.evaluatePredicate(c.Policy, key, record) != nil && c.mayHaveSubject(key, record) {
				return fmt.Errorf("%w in item %q that is not older and does not meet the obligation: %.200s", errSuperseded, item.GetName(), cmp.Or(record.Raw, record.Str))
			}
		}
	}
	return nil
}

// mayHaveSubject is false only for an object within the limits that names another subject than the change, or none.
func (c *Case) mayHaveSubject(key citationKey, record gjson.Result) bool {
	return !record.IsObject() || checkValueLimits(record.Raw, MaxAttestedValueBytes) != nil || c.evaluatePredicate(c.Policy.loadSubjectPolicy(), key, record) == nil
}

// parseRecordTime returns the zero time unless the member is an RFC 3339 timestamp.
func parseRecordTime(record gjson.Result, member string) (parsed time.Time) {
	if text := record.Get(member).Str; text != "" {
		parsed, _ = time.Parse(time.RFC3339, text)
	}
	return parsed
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
