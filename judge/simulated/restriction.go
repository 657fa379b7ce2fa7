package simulated

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/restrictiontext"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// searchBundle scans every item and returns an objection that cites the first assertion, or nil.
func searchBundle(r *restrictiontext.Restriction, c *justification.Case) *objection {
	var first *objection
	for index, item := range c.Bundle.Manifest.GetItems() {
		content := justification.TrimByteOrderMark(c.Bundle.Contents[index])
		isUTF16 := bytes.HasPrefix(content, []byte{0xff, 0xfe}) || bytes.HasPrefix(content, []byte{0xfe, 0xff})
		if isUTF16 {
			content, _ = io.ReadAll(textfile.NewReader(bytes.NewReader(content))) // The decoder replaces what is invalid.
		}
		start := r.FindMention(content)
		if start < 0 || first != nil || item.GetKind() == bundle.KindErrorInjection || isToolArgument(c, item) {
			continue
		}
		subject := getSubject(r, c)
		var location string
		var isAsserted bool
		if document, err := c.ParseItem(uint32(index + 1)); err == nil {
			location, isAsserted = r.SearchJSON(subject, document)
		} else {
			location, isAsserted = r.SearchLines(subject, content, start)
		}
		if len(location) > justification.MaxLocationLength || isUTF16 {
			location = ""
		}
		if isAsserted {
			first = &objection{
				citation:  &pb.Citation{Item: uint32(index + 1), Location: location},
				rationale: fmt.Sprintf("item %q asserts %q for %s", item.GetName(), r, subject),
			}
		}
	}
	return first
}

// isToolArgument reports whether item repeats an agent's text, such as a file that it writes.
func isToolArgument(c *justification.Case, item *pb.Item) bool {
	return c.Policy.Source.GetDomain() == domains.ToolCall && slices.Contains([]string{"call", "call-arguments", domains.KindApproval}, item.GetKind())
}

// searchPlannedValues searches the values of a Terraform resource, such as its tags.
func searchPlannedValues(r *restrictiontext.Restriction, c *justification.Case) (pointer string, isAsserted bool) {
	values := gjson.Get(c.Change.GetContent(), "terraform")
	if !values.Exists() {
		return "", false
	}
	return r.SearchJSON(getSubject(r, c), values)
}

func getSubject(r *restrictiontext.Restriction, c *justification.Case) string {
	if r.SubjectKey == "resource" {
		return c.Change.GetResource()
	}
	return gjson.Get(c.Change.GetContent(), r.SubjectKey).String()
}
