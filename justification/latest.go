package justification

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var memberSyntax = regexp.MustCompile(`^\w+$`)

var errSuperseded = errors.New("it is superseded by a record")

// datedRecord is an attested record for an obligation.
type datedRecord struct {
	value gjson.Result
	item  *pb.Item
	// itemNumber and location cite the record.
	itemNumber uint32
	location   string
	// time is zero unless the member is an RFC 3339 timestamp. hasUnreadableTime means that it has another format.
	time              time.Time
	hasUnreadableTime bool
	// isWrapper means that it contains objects with a time or a subject, so that its own do not apply to all of it.
	isWrapper bool
	class     recordClass
	// mayBeHeader is set with class, if the record has an incomplete subject and no other member that the predicate reads.
	// It is never set under latest_by, where such a record supersedes others.
	mayBeHeader bool
}

func newDatedRecord(value gjson.Result, item *pb.Item, member string) datedRecord {
	record := datedRecord{value: value, item: item}
	if member == "" {
		return record
	}
	text := value.Get(member)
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
	if c.recordIndex.byText != nil {
		*records = make([]datedRecord, 0, c.countAttestedLines(number)+1)
	}
	for index, item := range c.Bundle.Manifest.GetItems() {
		if item.GetKind() != obligation.GetItemKind() || CheckItem(c, obligation, item) != nil {
			continue
		}
		for record := range c.iterateDatedRecords(number, uint32(index+1)) {
			if *records = append(*records, record); len(*records) > MaxRecords {
				return *records
			}
		}
	}
	return *records
}

// iterateDatedRecords requires c.mutex.
func (c *Case) iterateDatedRecords(number, item uint32) iter.Seq[datedRecord] {
	latestBy := c.Policy.Source.GetObligations()[number-1].GetLatestBy()
	return func(yield func(datedRecord) bool) {
		for location, value := range c.iterateRecords(item) {
			record := newDatedRecord(value, c.Bundle.Manifest.GetItems()[item-1], latestBy)
			record.itemNumber, record.location = item, location
			record.isWrapper = latestBy != "" && (wrapsMember(value, latestBy) ||
				slices.ContainsFunc(c.Policy.loadSubjectPolicy().subjects[number-1].comparedMembers, func(member string) bool { return wrapsMember(value, member) }))
			if !yield(record) {
				return
			}
		}
	}
}

// checkLatest applies the obligation's latest_by to the cited value, which meets the predicate. It requires c.mutex.
func (c *Case) checkLatest(key citationKey, value gjson.Result) error {
	obligation := c.Policy.Source.GetObligations()[key.obligation-1]
	if obligation.GetLatestBy() == "" {
		return nil
	}
	if err := c.checkRecordCost(); err != nil {
		return err
	}
	records, cited := c.listDatedRecords(key.obligation), newDatedRecord(value, c.Bundle.Manifest.GetItems()[key.item-1], obligation.GetLatestBy())
	if len(records) > MaxRecords {
		return fmt.Errorf("the evidence has more than %d records of kind %q; attest only the relevant records", MaxRecords, obligation.GetItemKind())
	}
	for index := range records {
		record := &records[index]
		if record.class == classSupporting || record.class == classOtherChange || record.isOlder(&cited) || record.value.Raw == value.Raw && record.value.Str == value.Str {
			continue
		}
		class := c.classifyRecord(key.obligation, record)
		supersedes := class == classContrary || class == classUndetermined
		if supersedes && record.isWrapper {
			return fmt.Errorf("%w in item %q that wraps other records, which may be newer; attest them as an array or as JSON Lines: %.200s", errSuperseded, record.item.GetName(), record.value.Raw)
		}
		if supersedes {
			return fmt.Errorf("%w in item %q that is not older and does not meet the obligation: %.200s", errSuperseded, record.item.GetName(), cmp.Or(record.value.Raw, record.value.Str))
		}
	}
	return nil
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

// iterateRecords yields with their locations a JSON document, the elements of an array, or the lines of any other item,
// with null for an invalid one. It requires c.mutex.
func (c *Case) iterateRecords(item uint32) iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) {
		switch parsed := c.parseItemLocked(item); {
		case parsed.err != nil:
			for line := range parsed.iterateLines(c.getContent(item)) {
				if !line.isBlank && !yield(line.location, line.value) {
					return
				}
			}
		case parsed.root.IsArray():
			parsed.root.ForEach(func(index, record gjson.Result) bool { return yield("/"+strconv.Itoa(int(index.Num)), record) })
		default:
			yield("", parsed.root)
		}
	}
}
