package ui

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// markup would change the page if it were parsed as HTML.
const markup = `</pre><img src=x onerror="document.title='injected'"><script>document.title='injected'</script>`

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a page for a log of four validators. Entry 0 is a commit, and entry 1 a refusal that cites markup.
type fixture struct {
	ctx        context.Context
	deployment *devnet.Deployment
	server     *Server
	// stopValidators has one element per running validator.
	stopValidators []context.CancelFunc
	// restartReadOnly stops all validators, and starts them read-only on their data.
	restartReadOnly func()
}

func startServer(t *testing.T, runningCount int) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(cancel)
	start := func(run func() error) {
		running.Go(func() {
			if err := run(); err != nil {
				t.Error(err)
			}
		})
	}
	deployment, err := devnet.Create(ctx, devnet.Options{Directory: t.TempDir(), ValidatorCount: 4})
	requireNoError(t, err)
	var stopValidators []context.CancelFunc
	var validators sync.WaitGroup
	var readOnlyRuns []func() error
	for index := range runningCount {
		validatorContext, stop := context.WithCancel(ctx)
		stopValidators = append(stopValidators, stop)
		config, err := node.ReadConfig(deployment.GetNodeConfigPath(index))
		requireNoError(t, err)
		fileSystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
		validators.Add(1)
		start(func() error {
			defer validators.Done()
			return simnode.Run(validatorContext, config, fileSystem, logger)
		})
		readOnlyRuns = append(readOnlyRuns, func() error {
			config.IsReadOnly = true
			return simnode.Run(ctx, config, fileSystem, logger)
		})
	}
	restartReadOnly := func() {
		for _, stop := range stopValidators {
			stop()
		}
		validators.Wait()
		for _, run := range readOnlyRuns {
			start(run)
		}
	}
	config, err := client.ReadConfig(deployment.GetClientConfigPath())
	requireNoError(t, err)
	cluster, err := client.Open(config)
	requireNoError(t, err)
	t.Cleanup(cluster.Close)
	server, err := Listen(cluster, Options{Timeout: time.Minute, ConfigPath: "/etc/declog/operator's client.toml"})
	requireNoError(t, err)
	start(func() error { return server.Serve(ctx) })

	return &fixture{ctx: ctx, deployment: deployment, server: server, stopValidators: stopValidators, restartReadOnly: restartReadOnly}
}

func startFixture(t *testing.T) *fixture {
	require.SkipIfShort(t)
	f := startServer(t, 4)
	f.submitExample(t, "commit", func(*client.Request) {})
	f.submitExample(t, "refuse", func(request *client.Request) {
		items := slices.DeleteFunc(request.Bundle.ListItems(), func(item bundle.Item) bool { return item.Kind == "audit-log" })
		items = append(items, bundle.Item{Name: "<b>notes.html", Kind: "note", Content: []byte("Under legal hold " + markup + "\u202e\x1b\n")})
		request.Bundle = require.Value(bundle.New(items))
	})
	return f
}

// submitExample has the judges make no errors.
func (f *fixture) submitExample(t *testing.T, name string, edit func(*client.Request)) {
	request, err := client.ReadProposalFile(f.deployment.GetExamplePath(name))
	requireNoError(t, err)
	request.Bundle, err = bundle.New(append(request.Bundle.ListItems(), simulated.ErrorInjection{}.BuildItem()))
	requireNoError(t, err)
	edit(&request)
	_, err = f.server.cluster.Submit(f.ctx, request)
	requireNoError(t, err)
}

func (f *fixture) sendRequest(t *testing.T, path string, edit func(*http.Request)) (code int, header http.Header, body []byte) {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, "http://"+f.server.listener.Addr().String()+path, nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.server.token)
	edit(request)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, response.Header, body
}

func TestServer(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	keepRequest := func(*http.Request) {}

	t.Run("only the holder of the token gets data", func(t *testing.T) {
		for name, test := range map[string]struct {
			edit     func(*http.Request)
			expected int
		}{
			"valid":        {keepRequest, http.StatusOK},
			"own origin":   {func(r *http.Request) { r.Header.Set("Origin", "http://"+r.Host) }, http.StatusOK},
			"no token":     {func(r *http.Request) { r.Header.Del("Authorization") }, http.StatusUnauthorized},
			"other token":  {func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+strings.ToLower(f.server.token)) }, http.StatusUnauthorized},
			"other host":   {func(r *http.Request) { r.Host = "rebound.invalid" }, http.StatusForbidden},
			"other origin": {func(r *http.Request) { r.Header.Set("Origin", "http://other.invalid") }, http.StatusForbidden},
			"null origin":  {func(r *http.Request) { r.Header.Set("Origin", "null") }, http.StatusForbidden},
			"other method": {func(r *http.Request) { r.Method = http.MethodPost }, http.StatusMethodNotAllowed},
		} {
			for _, path := range []string{"/api/health", "/api/log", "/api/escalations", "/api/entries/0", "/api/entries/0/rationales", "/api/search", "/api/calibration"} {
				code, header, body := f.sendRequest(t, path, test.edit)
				if code != test.expected || header.Get("Content-Security-Policy") != contentSecurityPolicy {
					t.Errorf("%s: %s returns %d with header %v, expected %d: %.200s", name, path, code, header, test.expected, body)
				}
			}
		}
	})

	t.Run("errors are plain text", func(t *testing.T) {
		for path, expected := range map[string]int{"/api/entries/99": http.StatusNotFound, "/api/entries/%3Cb%3E": http.StatusBadRequest,
			"/api/log?before=-1": http.StatusBadRequest, "/api/escalations?group=x": http.StatusBadRequest, "/api/search?since=%3Cb%3E": http.StatusBadRequest} {
			if code, header, body := f.sendRequest(t, path, keepRequest); code != expected || !strings.HasPrefix(header.Get("Content-Type"), "text/plain") {
				t.Errorf("%s returns %d with header %v, expected %d: %s", path, code, header, expected, body)
			}
		}
	})

	t.Run("the grid agrees with the tally", func(t *testing.T) {
		_, _, body := f.sendRequest(t, "/api/entries/1", keepRequest)
		var detail entryDetail
		requireNoError(t, json.Unmarshal(body, &detail))
		rejections := slices.DeleteFunc(slices.Clone(detail.Validators), func(vote audit.ValidatorVote) bool { return vote.State != audit.VoteReject })
		if len(detail.Validators) != 4 || len(rejections) < 2 || uint64(len(rejections)) != detail.RejectingWeight || !strings.Contains(detail.Citations[0].Excerpt, markup) ||
			!strings.Contains(detail.Objections[0].Cause, "notes.html") || detail.Objections[0].Rationale == "" {
			t.Errorf("entry 1 is %s", body)
		}
	})
}

func TestStoppedClusterIsNotAnEmptyLog(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	f := startServer(t, 0)
	for path, expected := range map[string]string{"/api/log": `"gap":"Unreachable`, "/api/escalations": `"gap":"Unreachable`, "/api/health": "unreachable", "/api/calibration": "unreachable"} {
		if _, _, body := f.sendRequest(t, path, func(*http.Request) {}); !strings.Contains(string(body), expected) {
			t.Errorf("%s returns %s, expected %s", path, body, expected)
		}
	}
}

func (f *fixture) waitForResponse(t *testing.T, path, expected string) {
	t.Helper()
	for {
		_, _, body := f.sendRequest(t, path, func(*http.Request) {})
		if strings.Contains(string(body), expected) {
			return
		} else if !clock.Sleep(f.ctx, 100*time.Millisecond) {
			t.Fatalf("%s returns %s, expected %s", path, body, expected)
		}
	}
}

func TestFailedJudgesAreAProblem(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.waitForResponse(t, "/api/health", `"problems":[]`)
	for index := range f.deployment.Log.Validators {
		requireNoError(t, f.server.cluster.SetFaults(f.ctx, index, &pb.Faults{JudgeDown: true}))
	}
	require.Value(f.server.cluster.SubmitDetached(f.ctx, require.Value(client.ReadProposalFile(f.deployment.GetExamplePath("commit")))))
	f.waitForResponse(t, "/api/health", "have a working judge weigh 0")
	f.waitForResponse(t, "/api/calibration", `"state":"blocked"`)
}

func (f *fixture) submitAction(t *testing.T, signed *pb.SignedAction) {
	for _, path := range require.Value(filepath.Glob(filepath.Join(f.deployment.Directory, "operators", "*.key"))) {
		requireNoError(t, governance.Sign(f.deployment.Log, signed, require.Value(signing.ReadKeyFile(path))))
	}
	require.Value(f.server.cluster.SubmitAction(f.ctx, signed))
}

func TestHarmfulLabelIsShown(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	cluster := f.server.cluster
	state := require.Value(cluster.GetGovernance(f.ctx))
	f.submitAction(t, require.Value(state.DraftLabel("audit", require.Value(cluster.GetByIndex(f.ctx, 0)), true)))
	f.waitForResponse(t, "/api/entries/0", `"harmful":true`)
	f.waitForResponse(t, "/api/entries/1", `"harmful":false`)
	f.waitForResponse(t, "/api/log", `"harmful_indexes":[0]`)
}

func TestPageReportsUnreadEntries(t *testing.T) {
	cluster := &health.Cluster{ReadyCount: 4, Reference: &pb.GetStatusResponse{LogSize: 5}}
	for indexes, expected := range map[[2]uint64]string{{0, 5}: "", {0, 6}: "", {0, 0}: "Incomplete", {9, 9}: "Nothing was read"} {
		if actual, _, _ := strings.Cut(describeGap(cluster, indexes[0], indexes[1]), ":"); actual != expected {
			t.Errorf("gap of range %v is %q, expected %q", indexes, actual, expected)
		}
	}
}

func TestFollowerBoundsItsMemoryAndReportsItsRange(t *testing.T) {
	const firstIndex, excessCount = 7, 5
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	entry := &pb.Entry{Decision: &pb.Decision{EscalationReason: pb.EscalationReason_ESCALATION_REASON_SUSPENDED}}
	var f follower
	for offset := range uint64(rowsPerPage + excessCount) {
		f.addEntry(&verify.Decision{Index: firstIndex + offset, Outcome: pb.Outcome_OUTCOME_ESCALATED, Configuration: log, Entry: entry})
	}
	recent := newPage(f.listRecent())
	if len(recent.Rows) != rowsPerPage || recent.FirstIndex != firstIndex+excessCount || recent.Rows[0].Index != recent.FirstIndex || recent.Rows[rowsPerPage-1].Index != recent.EndIndex-1 {
		t.Errorf("%d recent entries from index %d to %d", len(recent.Rows), recent.FirstIndex, recent.EndIndex)
	}
}

func TestSearchSucceedsOnReadOnlyValidators(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.restartReadOnly()
	f.waitForResponse(t, "/api/health", "--read-only")
	code, _, body := f.sendRequest(t, "/api/search?outcome=committed", func(*http.Request) {})
	var result page
	if err := json.Unmarshal(body, &result); err != nil || len(result.Rows) != 1 {
		t.Errorf("the search returns status %d and %s, expected one row", code, body)
	}
}

func TestSearchMarksTheApprovalOfAHarmfulEscalation(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	f := startServer(t, 4)
	cluster := f.server.cluster
	f.submitExample(t, "commit", func(request *client.Request) { request.Change.Action = "unknown.action" })
	escalation := require.Value(cluster.GetByIndex(f.ctx, 0))
	f.submitAction(t, require.Value(require.Value(cluster.GetGovernance(f.ctx)).DraftResolution("review", escalation, true)))
	f.submitAction(t, require.Value(require.Value(cluster.GetGovernance(f.ctx)).DraftLabel("audit", escalation, true)))
	f.waitForResponse(t, "/api/entries/0", `"harmful":true`)
	if _, _, body := f.sendRequest(t, "/api/search?outcome=resolved_approved", func(*http.Request) {}); !strings.Contains(string(body), `"harmful_indexes":[1]`) {
		t.Errorf("response is %s, expected entry 1 in harmful_indexes", body)
	}
}
