//go:build integration

package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/tidwall/gjson"
)

const putPolicyAction, addRuleAction = "PutRolePolicy", "AuthorizeSecurityGroupIngress"

// killPoint selects the step of `declog apply` at which it gets SIGKILL: a request to AWS, or else a file in its workspace.
type killPoint struct {
	action string
	// skippedCount is the number of earlier requests with action. hasEffect makes the mock execute the request, without a response.
	skippedCount int
	hasEffect    bool
	filePattern  string
}

// killingAWS is a mockAWS that kills process at point.
type killingAWS struct {
	*mockAWS
	point killPoint

	killMutex sync.Mutex
	// process is nil except between the start and the kill.
	process *os.Process
}

// T12: after a kill at each step and a rerun, every granted claim has a result that agrees with AWS, or says that its effect is unknown.
func TestKilledApplyRecordsEveryClaimInItsRerun(t *testing.T) {
	t.Parallel()
	for name, point := range map[string]killPoint{
		"after the first decision":     {filePattern: "*/certificate.json"},
		"during the claim of the plan": {filePattern: "open-claims/*.json"},
		"before the first write":       {action: "GetCallerIdentity"},
		"during a write":               {action: putPolicyAction},
		"after the effect of a write":  {action: putPolicyAction, hasEffect: true},
		"before a deferred decision":   {action: "DescribeSecurityGroups"},
		"after a deferred decision":    {filePattern: "aws_vpc_*/certificate.json"},
		"after a deferred claim":       {action: "DescribeSecurityGroups", skippedCount: 1},
		"during a deferred write":      {action: addRuleAction},
		"after a deferred effect":      {action: addRuleAction, hasEffect: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock := &killingAWS{mockAWS: &mockAWS{objects: map[string]string{}}, point: point}
			commands := mock.listCommands()
			commands["kill-declog"], commands["check-claims"] = mock.runUntilKill, mock.checkClaims
			runApplyScript(t, "testdata/opentofu/kill/rerun.txtar", mock, commands)
		})
	}
}

func (k *killingAWS) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	k.killMutex.Lock()
	isKillPoint := k.process != nil && k.point.action != "" && request.FormValue("Action") == k.point.action
	if isKillPoint && k.point.skippedCount > 0 {
		k.point.skippedCount, isKillPoint = k.point.skippedCount-1, false
	}
	k.killMutex.Unlock()
	if !isKillPoint {
		k.mockAWS.ServeHTTP(writer, request)
		return
	}
	if k.point.hasEffect {
		k.mockAWS.ServeHTTP(httptest.NewRecorder(), request)
	}
	k.killProcess()
	writer.WriteHeader(http.StatusForbidden)
}

func (k *killingAWS) killProcess() {
	k.killMutex.Lock()
	defer k.killMutex.Unlock()
	if k.process != nil {
		_ = k.process.Kill() // runUntilKill checks the wait status.
		k.process = nil
	}
}

// runUntilKill runs declog with arguments. It returns when OpenTofu, which inherits the output pipe, has ended too.
func (k *killingAWS) runUntilKill(script *testscript.TestScript, _ bool, arguments []string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var output strings.Builder
	command := exec.CommandContext(ctx, "declog", arguments...)
	command.Dir, command.Stdout, command.Stderr = script.MkAbs("."), &output, &output
	for name := range strings.FieldsSeq("PATH HOME TMPDIR AWS_ENDPOINT_URL HTTP_PROXY AWS_EC2_METADATA_DISABLED AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY") {
		command.Env = append(command.Env, name+"="+script.Getenv(name))
	}
	k.killMutex.Lock()
	err := command.Start()
	k.process = command.Process
	k.killMutex.Unlock()
	script.Check(err)
	if k.point.filePattern != "" {
		go k.killAfterFile(ctx, filepath.Join(command.Dir, "tfplan.declog", k.point.filePattern))
	}
	if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		script.Fatalf("declog ended with %v, expected SIGKILL:\n%s", err, &output)
	}
}

func (k *killingAWS) killAfterFile(ctx context.Context, pattern string) {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if paths, _ := filepath.Glob(pattern); len(paths) > 0 {
			k.killProcess()
			return
		}
	}
}

// checkClaims compares the last standard output, which has the log's entries, with the writes of the mock.
func (k *killingAWS) checkClaims(script *testscript.TestScript, _ bool, _ []string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	actionsByIndex, lastClaimEntries := map[int64]string{}, map[string]gjson.Result{}
	for line := range strings.Lines(script.ReadFile("stdout")) {
		entry := gjson.Parse(line)
		actionsByIndex[entry.Get("index").Int()] = entry.Get("change.action").Str
		if slices.Contains([]string{"claimed", "applied", "failed"}, entry.Get("outcome").Str) {
			for _, index := range entry.Get("claim.entry_indexes").Array() {
				lastClaimEntries[actionsByIndex[index.Int()]] = entry
			}
		}
	}
	if !lastClaimEntries["access.grant"].Exists() {
		script.Fatalf("neither run has claimed the grant")
	}
	for changeAction, awsAction := range map[string]string{"access.grant": putPolicyAction, "firewall.add_rule": addRuleAction} {
		writeCount := strings.Count(strings.Join(k.writes, ""), awsAction+" ")
		entry := lastClaimEntries[changeAction]
		outcome := entry.Get("outcome").Str
		isUnknown := outcome == "failed" && strings.Contains(entry.Raw, "some may have taken effect")
		script.Logf("%s has %d writes and the outcome %q", changeAction, writeCount, outcome)
		if writeCount > 1 || !isUnknown && (outcome != "applied" || writeCount != 1) && (entry.Exists() || writeCount != 0) {
			script.Fatalf("%s has %d writes, and its last claim entry is %q", changeAction, writeCount, entry.Raw)
		}
	}
}
