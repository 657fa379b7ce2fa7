package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// modelAnswer is the object that instructions asks for.
type modelAnswer struct {
	Verdict   string `json:"verdict"`
	Item      uint32 `json:"item"`
	Location  string `json:"location"`
	Rationale string `json:"rationale"`
}

var (
	// preamble matches a byte order mark and the reasoning that some servers leave before the answer.
	preamble  = regexp.MustCompile(`(?s)^\x{feff}?\s*(<think>.*?</think>)?`)
	codeFence = regexp.MustCompile("(?is)^```(?:json)?(.*)```$")
	// rejectionMember also matches in an object that is incomplete or has a duplicate key.
	rejectionMember = regexp.MustCompile(`(?i)"verdict"\s*:\s*"\s*reject\s*"`)
	// leadingNumber matches the item or the line in values such as 2.0, "2", "item #2" and [2, 3], and no name such as "2.json".
	leadingNumber = regexp.MustCompile(`(?i)^[\[\s]*(?:item|L)?[\s#]*(\d+)(?:$|[\s,\]])`)
)

// parseAnswer accepts one JSON object without duplicate keys, in any letter case. A rejection counts without that, and then names no item.
func parseAnswer(text string) (vote *pb.Vote, rationale string, err error) {
	text = strings.TrimSpace(preamble.ReplaceAllString(text, ""))
	text = strings.TrimSpace(codeFence.ReplaceAllString(text, "$1"))
	object := text
	if start, end := strings.Index(text, "{"), strings.LastIndex(text, "}"); 0 <= start && start < end {
		object = text[start : end+1]
	}
	if vote, rationale = parseRejection(object); vote != nil {
		return vote, rationale, nil
	}
	var answer modelAnswer
	if err := json.Unmarshal([]byte(object), &answer, json.MatchCaseInsensitiveNames(true)); err != nil {
		if rejectionMember.MatchString(text) && !strings.HasPrefix(text, "<think>") {
			return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}, strings.ToValidUTF8(text, ""), nil
		}
		return nil, "", fmt.Errorf("the model's answer is not the requested JSON object: %w", err)
	}
	switch strings.ToLower(strings.TrimSpace(answer.Verdict)) {
	case "endorse":
		if object != text { // The text could retract the object, or quote it from the evidence.
			return nil, "", fmt.Errorf("the model's endorsement has other text around it: %.500q", text)
		}
		return &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, answer.Rationale, nil
	case "abstain":
		return judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN), answer.Rationale, nil
	}
	return nil, "", fmt.Errorf("the model's verdict is %.100q, expected endorse, reject or abstain", answer.Verdict)
}

// parseRejection returns nil unless the verdict of object is reject. Its other members can have any type, as JSON mode allows.
func parseRejection(object string) (vote *pb.Vote, rationale string) {
	var answer struct {
		Verdict                   string
		Item, Location, Rationale any
	}
	err := json.Unmarshal([]byte(object), &answer, json.MatchCaseInsensitiveNames(true), jsontext.AllowInvalidUTF8(true))
	if err != nil || !strings.EqualFold(strings.TrimSpace(answer.Verdict), "reject") {
		return nil, ""
	}
	item, _ := strconv.ParseUint(findLeadingNumber(answer.Item), 10, 32) // The validator refuses the item 0.
	location, isText := answer.Location.(string)
	if line := findLeadingNumber(answer.Location); !isText && line != "" {
		location = "L" + line
	}
	if answer.Rationale != nil {
		rationale = fmt.Sprint(answer.Rationale)
	}
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: uint32(item), Location: location}}}, rationale
}

// findLeadingNumber returns the digits that leadingNumber finds in a decoded JSON value, or an empty string.
func findLeadingNumber(value any) string {
	if match := leadingNumber.FindStringSubmatch(fmt.Sprint(value)); match != nil {
		return match[1]
	}
	return ""
}
