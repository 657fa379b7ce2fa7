package main

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/operator/notify"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var sinkSecret = bytes.Repeat([]byte{7}, 32)

// runWebhookSink serves the address os.Args[1], and appends the index of each escalation that it acknowledges to the file os.Args[2].
// It fails one request in fifty, and exits at an invalid one.
func runWebhookSink() {
	record := require.Value(os.OpenFile(os.Args[2], os.O_APPEND|os.O_WRONLY, 0))
	server := &http.Server{Addr: os.Args[1], ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if time.Sleep(rand.N(10 * time.Millisecond)); err != nil || request.Context().Err() != nil || rand.IntN(50) == 0 {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var event notify.Event
		signer, messageID := hmac.New(sha256.New, sinkSecret), request.Header.Get("Webhook-Id")
		signer.Write([]byte(messageID + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		if request.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(signer.Sum(nil)) ||
			json.Unmarshal(body, &event) != nil || messageID != fmt.Sprint(event.LogID, "-", event.Escalation.Index) {
			fmt.Fprintln(os.Stderr, "request is invalid:", request.Header, string(body))
			os.Exit(1)
		}
		require.Value(fmt.Fprintln(record, event.Escalation.Index))
	})}
	panic(server.ListenAndServe())
}

// startProcess returns the function that sends SIGKILL to the process and waits for its end.
func startProcess(t *testing.T, name string, arguments ...string) (killProcess func()) {
	var output bytes.Buffer
	process := exec.Command(name, arguments...)
	process.Stderr = &output
	require.NoError(t, process.Start())
	killProcess = func() {
		if _, _ = process.Process.Kill(), process.Wait(); process.ProcessState.Exited() {
			t.Errorf("%s exited by itself: %s", name, &output)
		}
	}
	t.Cleanup(killProcess)
	return killProcess
}

func TestWebhookAnnouncesEveryEscalationAcrossKillsOfSenderAndSink(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	const escalationCount, backlogCount, killInterval = 500, 200, 25
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{Directory: t.TempDir(), ValidatorCount: 4, LoadClientCount: 1}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, require.Value(exec.LookPath("declog"))))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	evidence := require.Value(client.ReadProposalFile(filepath.Join(deployment.Directory, "examples", "commit.json"))).Bundle
	expected := make([]uint64, escalationCount)
	submitChanges := func(first, end int) error {
		var group errgroup.Group
		group.SetLimit(16)
		for number := first; number < end; number++ {
			group.Go(func() error {
				change := &pb.Change{Action: "dns.update", Resource: fmt.Sprint("zone/", number), Content: "{}"}
				decision, err := cluster.Client.Submit(t.Context(), client.Request{Change: change, Bundle: evidence})
				if err == nil {
					expected[number] = decision.Index
				}
				return err
			})
		}
		return group.Wait()
	}

	address, directory := fmt.Sprint("127.0.0.1:", require.Value(ports.Reserve(1))), t.TempDir()
	recordPath, secretPath := filepath.Join(directory, "record"), filepath.Join(directory, "secret")
	require.NoError(t, os.WriteFile(recordPath, nil, 0o600))
	require.NoError(t, os.WriteFile(secretPath, []byte("\ufeff"+base64.StdEncoding.EncodeToString(sinkSecret)+"\r\n"), 0o600))
	commands := [][]string{
		{"webhook-sink", address, recordPath},
		{"declog", "escalations", "notify", "--config", deployment.GetClientConfigPath(), "--url", "http://" + address, "--secret-file", secretPath, "--cursor", filepath.Join(directory, "cursor")},
	}
	var requestCount int
	waitForDeliveries := func(count int) []uint64 {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			var indexes []uint64
			for line := range strings.FieldsSeq(string(require.Value(os.ReadFile(recordPath)))) {
				indexes = append(indexes, require.Value(strconv.ParseUint(line, 10, 64)))
			}
			if requestCount, indexes = len(indexes), slices.Compact(indexes); len(indexes) >= count {
				return indexes
			} else if time.Now().After(deadline) {
				t.Fatalf("the sink has %d escalations, expected %d", len(indexes), count)
			}
		}
	}

	require.NoError(t, submitChanges(0, backlogCount))
	killers := []func(){startProcess(t, commands[0][0], commands[0][1:]...), startProcess(t, commands[1][0], commands[1][1:]...)}
	waitForDeliveries(1)
	submitted := make(chan error, 1)
	go func() { submitted <- submitChanges(backlogCount, escalationCount) }()
	const killCount = escalationCount/killInterval - 1
	for number := range killCount {
		waitForDeliveries((number + 1) * killInterval)
		time.Sleep(rand.N(5 * time.Millisecond))
		side := number % 2
		killers[side]()
		killers[side] = startProcess(t, commands[side][0], commands[side][1:]...)
	}
	require.NoError(t, <-submitted)
	slices.Sort(expected)
	if actual := waitForDeliveries(escalationCount); !slices.Equal(actual, expected) || requestCount > escalationCount+killCount {
		t.Fatalf("the sink has %v in %d requests, expected %v with at most one repetition per kill", actual, requestCount, expected)
	}
	t.Logf("%d kills caused %d repetitions", killCount, requestCount-escalationCount)
}
