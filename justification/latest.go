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
			isWrapper := wrapsMember(record, obligation.GetLatestBy())
			if order < 0 && !isWrapper {
				continue
			}
			if triedCount++; triedCount > maxTriedRecords {
				return fmt.Errorf("over %d records of kind %q are not older than it; submit only the relevant ones", maxTriedRecords, item.GetKind())
			}
			switch {
			case c.evaluatePredicate(c.Policy, key, record) == nil:
			case isWrapper || slices.ContainsFunc(c.Policy.loadSubjectPolicy().subjectMembers[key.obligation-1], func(member string) bool { return wrapsMember(record, member) }):
				return fmt.Errorf("%w in item %q that wraps other records, which may be newer; attest them as an array or as JSON Lines: %.200s", errSuperseded, item.GetName(), record.Raw)
			case c.mayHaveSubject(key, record):
				return fmt.Errorf("%w in item %q that is not older and does not meet the obligation: %.200s", errSuperseded, item.GetName(), cmp.Or(record.Raw, record.Str))
			}
		}
	}
	return nil
}

// mayHaveSubject is false only for an object within the limits that is empty or names another subject than the change.
func (c *Case) mayHaveSubject(key citationKey, record gjson.Result) bool {
	return !record.IsObject() || strings.Contains(record.Raw, ":") && !errors.Is(c.evaluatePredicate(c.Policy.loadSubjectPolicy(), key, record), errPredicateFalse)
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
