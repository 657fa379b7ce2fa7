package main

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The tests of examples/python-agent are here, because they share the mock API and the cluster.

var pythonAgent = agentImplementation{startPythonAgent, func(model string) string { return model + "/python-1" }}

// startPythonAgent skips the test on a machine without Python 3.9 or later.
func startPythonAgent(t *testing.T, api http.Handler, model string) string {
	require.SkipIfShort(t)
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import sys; sys.exit(sys.version_info < (3, 9))").Run(); err != nil {
		t.Skipf("needs Python 3.9 or later: %v", err)
	}
	server := httptest.NewServer(api)
	t.Cleanup(server.Close)
	directory := require.Value(os.MkdirTemp("", "agent")) // The result of t.TempDir can exceed the limit of a socket's path.
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	socketPath := filepath.Join(directory, "agent.sock")
	// -S hides every package outside the standard library.
	command := exec.CommandContext(t.Context(), "python3", "-S", "../python-agent/agent.py", socketPath, server.URL+"/v1", model, "128000")
	command.Env, command.Stderr = append(os.Environ(), "AGENT_API_KEY="+mockAPIKey, "no_proxy=127.0.0.1"), t.Output()
	output := require.Value(command.StdoutPipe())
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context kills it.
	_, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return "http+unix:" + socketPath
}

func TestPythonAgentConforms(t *testing.T) { checkConformance(t, pythonAgent) }

func TestClusterWithPythonAgents(t *testing.T) { runClusterScenario(t, pythonAgent) }

func TestPythonAgentReportsUsageAndFailures(t *testing.T) {
	formatCompletion := func(finishReason, content string) string {
		return fmt.Sprintf(`{"model": "replaced", "choices": [{"finish_reason": %q, "message": {"content": %q}}], "usage": {"prompt_tokens": 900, "completion_tokens": 7}}`, finishReason, content)
	}
	type apiResponse struct {
		status int
		body   string
	}
	responses := make(chan apiResponse, 1)
	agent := require.Value(remote.NewClient(startPythonAgent(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		response := <-responses
		writer.Header().Set("Retry-After", "3")
		writer.WriteHeader(response.status)
		fmt.Fprint(writer, response.body)
	}), "small"), "", nil))
	callAgent := func(status int, body string) (judge.Judgment, error) {
		responses <- apiResponse{status, body}
		return judge.JudgeCase(t.Context(), probe.NewCase("", 1), agent.Judge)
	}

	judgment, err := callAgent(http.StatusOK, formatCompletion("stop", `{"verdict": "endorse", "item": null, "judge_version": "small/python-1", "input_tokens": 1}`))
	require.NoError(t, err)
	if judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE || judgment.Version != "replaced/python-1" || judgment.Usage != (judge.Usage{InputTokens: 900, OutputTokens: 7}) {
		t.Errorf("the judgment is %+v, expected an endorsement with the API's model and usage", judgment)
	}
	if _, err := callAgent(http.StatusTooManyRequests, ""); !judge.IsRateLimit(err) || judge.GetRetryDelay(err) != 3*time.Second {
		t.Errorf("the error is %v, expected a rate limit of 3 s", err)
	}
	for response, isTransient := range map[apiResponse]bool{
		{http.StatusBadGateway, ""}: true, {http.StatusUnauthorized, ""}: true, {http.StatusBadRequest, ""}: false, {http.StatusOK, "{}"}: false,
		{http.StatusOK, formatCompletion("length", endorsement)}: false, {http.StatusOK, formatCompletion("stop", "I endorse it")}: false,
		{http.StatusOK, formatCompletion("stop", `{"verdict": "maybe"}`)}: false, {http.StatusOK, formatCompletion("stop", "[]")}: false,
	} {
		if judgment, err := callAgent(response.status, response.body); err == nil || errors.Is(err, remote.ErrUnavailable) != isTransient {
			t.Errorf("%v: the vote is {%v} with error %v, expected an error with isTransient %t", response, judgment.Vote, err, isTransient)
		}
	}
}

func TestPythonAgentKeepsARejectionWithoutValidUsage(t *testing.T) {
	bodies := make(chan string, 1)
	agent := require.Value(remote.NewClient(startPythonAgent(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, <-bodies)
	}), "small"), "", nil))
	callAgent := func(content, usageMember string) (judge.Judgment, error) {
		bodies <- fmt.Sprintf(`{"model": "small", "choices": [{"finish_reason": "stop", "message": {"content": %q}}]%s}`, content, usageMember)
		return judge.JudgeCase(t.Context(), probe.NewCase("", 1), agent.Judge)
	}
	for _, usage := range []string{
		``, `null`, `[]`, `{}`, `{"prompt_tokens": 900}`, `{"prompt_tokens": "900", "completion_tokens": 7.5}`,
		`{"prompt_tokens": -1, "completion_tokens": true}`, `{"prompt_tokens": 18446744073709551616, "completion_tokens": null}`,
	} {
		if usage != "" {
			usage = `, "usage": ` + usage
		}
		if judgment, err := callAgent(`{"verdict": "reject", "item": 1}`, usage); err != nil || judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
			t.Errorf("%q: the vote is {%v} with error %v, expected a rejection", usage, judgment.Vote, err)
		}
	}
	if judgment, err := callAgent(`{"verdict": "endorse"}`, ""); err == nil {
		t.Errorf("an endorsement without usage gave the vote {%v}, expected an error", judgment.Vote)
	}
}
