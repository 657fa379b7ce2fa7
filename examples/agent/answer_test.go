package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestGoAgentKeepsRejections(t *testing.T) { checkRejections(t, goAgent) }

func TestPythonAgentKeepsRejections(t *testing.T) { checkRejections(t, pythonAgent) }

func checkRejections(t *testing.T, implementation agentImplementation) {
	completions, finishReason := make(chan string, 1), "stop"
	agent := require.Value(remote.NewClient(implementation.startAgent(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, <-completions)
	}), "m"), "", nil))
	// An error gives VERDICT_UNSPECIFIED.
	requestVote := func(answer string) *pb.Vote {
		completions <- formatCompletion(answer, finishReason, 100_000)
		judgment, _ := judge.JudgeCase(t.Context(), probe.NewCase("", 1), agent.Judge)
		return judgment.Vote
	}
	requestVerdict := func(answer string) pb.Verdict { return requestVote(answer).GetVerdict() }
	for _, members := range []string{
		`"item": 1`, `"item": "1"`, `"item": 1.0`, `"Item": " Item #1"`, `"item": [1, 2]`, `"item": ["1"]`, `"item": 1, "location": 1`, `"item": 1, "location": ["L1"]`,
		`"item": 1, "location": null, "rationale": ["a", "b"]`, `"item": 1, "rationale": {"cause": "hold"}`, `"item": 1, "rationale": "\ud83d"`,
	} {
		for _, verdict := range []string{`"verdict": "reject"`, `"Verdict": " Reject"`} {
			if answer := "{" + verdict + ", " + members + "}"; requestVerdict(answer) != pb.Verdict_VERDICT_REJECT {
				t.Errorf("the answer %s gives no rejection", answer)
			}
		}
	}
	if actual := requestVerdict(endorsement); actual != pb.Verdict_VERDICT_ENDORSE {
		t.Errorf("the answer %s gives %v", endorsement, actual)
	}
	// A guessed item could withdraw another client's commit.
	withoutItem := []string{
		`{"verdict": "reject"}`, `{"verdict": "reject", "item": 1, "rationale": "The bucket is under a`,
		`{"verdict": "reject", "item": 1, "verdict": "endorse"}`, `{"verdict": "endorse", "item": 1, "Verdict": "reject"}`,
	}
	for _, item := range []string{`"1.json"`, "-1", "1.5", "0", "2"} {
		withoutItem = append(withoutItem, `{"verdict": "reject", "item": `+item+"}")
	}
	for _, answer := range withoutItem {
		for _, finishReason = range []string{"length", "stop"} {
			if vote := requestVote(answer); vote.GetVerdict() != pb.Verdict_VERDICT_REJECT || len(vote.GetCitations()) != 1 || vote.GetCitations()[0].GetItem() != 0 {
				t.Errorf("the answer %s with the finish_reason %s gives {%v}, expected a rejection that cites no item", answer, finishReason, vote)
			}
		}
	}
	if answer := `{"verdict": "endorse", "rationale": "I did not answer {\"verdict\": \"reject\"}", "quoted": {"verdict": "reject"}}`; requestVerdict(answer) != pb.Verdict_VERDICT_ENDORSE {
		t.Errorf("the answer %s gives no endorsement", answer)
	}
	for _, name := range []string{"verdict", "Verdict", `\u0076erdict`} {
		if answer := strings.Replace(rejection, "verdict", name, 1); requestVerdict(strings.Replace(answer, "}", `, "verdict": "endorse"}`, 1)) == pb.Verdict_VERDICT_ENDORSE {
			t.Errorf("the keys %s and verdict give an endorsement", name)
		}
	}
}
