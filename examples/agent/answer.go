package main

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"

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
)

// parseAnswer accepts one JSON object without duplicate keys, in any letter case.
func parseAnswer(text string) (vote *pb.Vote, rationale string, err error) {
	text = strings.TrimSpace(preamble.ReplaceAllString(text, ""))
	text = strings.TrimSpace(codeFence.ReplaceAllString(text, "$1"))
	object := text
	if start, end := strings.Index(text, "{"), strings.LastIndex(text, "}"); 0 <= start && start < end {
		object = text[start : end+1]
	}
	var answer modelAnswer
	if err := json.Unmarshal([]byte(object), &answer, json.MatchCaseInsensitiveNames(true)); err != nil {
		return nil, "", fmt.Errorf("the model's answer is not the requested JSON object: %w", err)
	}
	switch strings.ToLower(strings.TrimSpace(answer.Verdict)) {
	case "endorse":
		if object != text { // The text could retract the object, or quote it from the evidence.
			return nil, "", fmt.Errorf("the model's endorsement has other text around it: %.500q", text)
		}
		return &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, answer.Rationale, nil
	case "reject":
		return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: answer.Item, Location: answer.Location}}}, answer.Rationale, nil
	case "abstain":
		return judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN), answer.Rationale, nil
	}
	return nil, "", fmt.Errorf("the model's verdict is %.100q, expected endorse, reject or abstain", answer.Verdict)
}
