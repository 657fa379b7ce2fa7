package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestGoAgentKeepsRejections(t *testing.T) { checkRejections(t, goAgent) }

func TestPythonAgentKeepsRejections(t *testing.T) { checkRejections(t, pythonAgent) }

func checkRejections(t *testing.T, implementation agentImplementation) {
	answers := make(chan string, 1)
	agent := require.Value(remote.NewClient(implementation.startAgent(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, formatCompletion(<-answers, "stop", 100_000))
	}), "m"), "", nil))
	// An error gives VERDICT_UNSPECIFIED.
	requestVerdict := func(answer string) pb.Verdict {
		answers <- answer
		judgment, _ := judge.JudgeCase(t.Context(), probe.NewCase("", 1), agent.Judge)
		return judgment.Vote.GetVerdict()
	}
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
	for _, members := range []string{`"item": "1.json"`, `"item": -1`, `"item": 1.5`} {
		if actual := requestVerdict(`{"verdict": "reject", ` + members + "}"); actual != pb.Verdict_VERDICT_ABSTAIN {
			t.Errorf("a rejection with %s gives %v, expected an abstention", members, actual)
		}
	}
	for _, name := range []string{"verdict", "Verdict", `\u0076erdict`} {
		if answer := strings.Replace(rejection, "verdict", name, 1); requestVerdict(strings.Replace(answer, "}", `, "verdict": "endorse"}`, 1)) == pb.Verdict_VERDICT_ENDORSE {
			t.Errorf("the keys %s and verdict give an endorsement", name)
		}
	}
}

func TestRejectionWithoutAnItemCounts(t *testing.T) {
	agent, _ := startFixedAgent(t, http.StatusOK, formatCompletion(`{"verdict": "reject"}`, "stop", 100_000))
	var violation error
	if verdict := require.Value(judge.JudgeCase(t.Context(), probe.NewCase("", 1), agent.Judge)).Vote.GetVerdict(); verdict != pb.Verdict_VERDICT_REJECT {
		violation = fmt.Errorf("the verdict is %v", verdict)
	}
	knownbug.ExpectFailure(t, "V5-15", violation, "VERDICT_ABSTAIN")
}
