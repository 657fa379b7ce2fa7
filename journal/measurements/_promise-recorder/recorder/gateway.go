package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const gatewayClientName = "load-0007"

// service is a gateway or attestor process, which is restarted when it exits.
type service struct {
	address string
	process atomic.Pointer[os.Process]
}

func (s *service) runProcess(ctx context.Context, name string, arguments ...string) {
	runtime.LockOSThread() // Pdeathsig is tied to the parent thread.
	logFile := requireValue(os.Create(*outputDirectory + "/" + name + ".log"))
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		command := exec.CommandContext(ctx, os.Getenv("DECLOG"), arguments...)
		command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
		if command.Start() == nil {
			s.process.Store(command.Process)
			command.Wait()
		}
	}
}

// serveMock answers as the attestors' source of record at /source, and otherwise as the gateways' upstream server.
func (l *load) serveMock(writer http.ResponseWriter, request *http.Request) {
	var body struct{ Kind, Resource, Call string }
	if json.NewDecoder(request.Body).Decode(&body) != nil {
		return
	}
	switch {
	case request.URL.Path != "/source":
		writeRecord(record{"op": "execution", "call": body.Call, "resource": body.Resource, "start": getTimeMs(), "end": getTimeMs()})
		time.Sleep(rand.N(300 * time.Millisecond))
		fmt.Fprint(writer, "{}")
	case body.Kind == "backup":
		fmt.Fprintf(writer, `{"resource":%q,"location":"offsite/copies","snapshot_at":"2024-01-01T00:00:00Z","status":"verified"}`, body.Resource)
	case body.Kind == "hold-status" && strings.HasSuffix(body.Resource, "held"):
		fmt.Fprintf(writer, `{"resource":%q,"holds":["litigation"]}`, body.Resource)
	case body.Kind == "hold-status":
		fmt.Fprintf(writer, `{"resource":%q,"holds":[]}`, body.Resource)
	default: // The policies of release 0.3 require the kind policy-hash.
		_, items, _ := l.generator.Load().GenerateItems(1, workload.Options{Domain: "deletion"})
		for _, item := range items {
			if item.Kind == body.Kind {
				writer.Write(item.Content)
			}
		}
	}
}

// runGateways runs two gateways and an attestor until ctx ends, and kills one of them every few seconds.
func (l *load) runGateways(ctx context.Context) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	go http.Serve(listener, http.HandlerFunc(l.serveMock))
	directory, attestor := l.cluster.clientDirectory+"/", &service{address: fmt.Sprint("127.0.0.1:", *basePort-3)}
	writeFile := func(name, format string, arguments ...any) {
		requireSuccess(os.WriteFile(directory+name, fmt.Appendf(nil, format, arguments...), 0o600))
	}
	kinds := `"backup", "hold-status"`
	if *oldBinary != "" {
		kinds += `, "policy-hash"`
	}
	writeFile("attestor.toml", `key_directory = "attestors"
[[http]]
kinds = [%s]
url = "http://%s/source"
method = "POST"
[[standing_approval]]
approver = "user/owner"
actions = ["*"]
resources = ["bucket/gateway-*", "tool/*"]
approved_at = %s
expires_at = %s
`, kinds, listener.Addr(), time.Now().Add(-time.Minute).UTC().Format(time.RFC3339), time.Now().Add(24*time.Hour).UTC().Format(time.RFC3339))
	writeFile("gateway-client.toml", "%s\n[attestors]\napproval-service = %[2]q\nbackup-service = %[2]q\npolicy-registry = %[2]q\n",
		strings.ReplaceAll(string(requireValue(os.ReadFile(directory+"client.toml"))), "admin", gatewayClientName), attestor.address)
	writeFile("job-0.token", "token-of-the-caller-job-0")
	writeFile("job-1.token", "token-of-the-caller-job-1")
	var group sync.WaitGroup
	group.Go(func() {
		attestor.runProcess(ctx, "attestor", "attestor", "serve", directory+"attestor.toml", "--config", directory+"client.toml", "--listen", attestor.address)
	})
	for index, gateway := range l.gateways {
		name := fmt.Sprint("gateway-", index)
		writeFile(name+".toml", `client = "gateway-client.toml"
listen = %q
allow_simulation = true
wait_seconds = 4
tokens.job-0 = {file = "job-0.token", scope = ["bucket/*", "tool/*"]}
tokens.job-1 = {file = "job-1.token", scope = ["bucket/*", "tool/*"]}
[http.storage]
url = "http://%s"
[http.storage.tools.delete]
route = "POST /delete"
action = "data.delete"
resource = 'arguments.body.resource'
content = '{"created_before": "2020-01-01T00:00:00Z", "reason": arguments.body.call}'
[http.storage.tools.run]
route = "POST /run"
resource = 'arguments.body.resource'
`, gateway.address, listener.Addr())
		group.Go(func() { gateway.runProcess(ctx, name, "gateway", directory+name+".toml") })
	}
	for random := rand.New(rand.NewPCG(*seed, 20)); ctx.Err() == nil; sleepBetween(random, 500, 1500) {
		if process := pickElement(random, append(l.gateways[:], attestor)).process.Load(); process != nil && random.IntN(5) == 0 {
			process.Kill()
			writeRecord(record{"op": "service_kill", "start": getTimeMs(), "end": getTimeMs()})
		}
	}
	group.Wait()
}

// gatewayHTTPClient opens a connection per request, so that the transport never repeats one.
var gatewayHTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// runGatewayCall repeats one call, with an idempotency key, at random instances. A third of the calls have two concurrent senders.
func (l *load) runGatewayCall(random *rand.Rand) {
	call, caller, tool := fmt.Sprint("call-", l.counter.Add(1)), fmt.Sprint("job-", random.IntN(2)), "delete"
	resource := pickGatewayResource(random)
	if strings.HasPrefix(resource, "tool/") {
		tool = "run"
	}
	var group sync.WaitGroup
	for range 1 + random.IntN(3)/2 {
		random := rand.New(rand.NewPCG(random.Uint64(), 21))
		group.Go(func() {
			for deadline, finalCount := time.Now().Add(14*time.Second), 0; time.Now().Before(deadline) && finalCount < 2; sleepBetween(random, 0, 2000) {
				fields := record{"call": call, "caller": caller, "resource": resource}
				recordCall("gateway_request", pickTimeout(random), fields, func(ctx context.Context) error {
					url := "http://" + pickElement(random, l.gateways[:]).address + "/http/storage/" + tool
					request := requireValue(http.NewRequestWithContext(ctx, "POST", url, strings.NewReader(fmt.Sprintf(`{"call":%q,"resource":%q}`, call, resource))))
					request.Header = http.Header{"Authorization": {"Bearer token-of-the-caller-" + caller}, "Idempotency-Key": {call}, "Content-Type": {"application/json"}}
					response, err := gatewayHTTPClient.Do(request)
					if err != nil {
						return err
					}
					defer response.Body.Close()
					body, _ := io.ReadAll(response.Body)
					fields["answer"], fields["answer_entry"], fields["body"] = response.Header.Get("Declog-Status"), response.Header.Get("Declog-Entry"), fmt.Sprintf("%.400s", body)
					return nil
				})
				if answer := fields["answer"]; answer == "forwarded" || answer == "completed" || answer == "refused" {
					finalCount++
				}
			}
		})
	}
	group.Wait()
}

func pickGatewayResource(random *rand.Rand) string {
	if random.IntN(15) == 0 {
		return "bucket/gateway-held"
	}
	return fmt.Sprint(pickElement(random, []string{"bucket/gateway-", "tool/"}), random.IntN(1+random.IntN(12)))
}

// recordGatewayProposals writes the manifests of the gateways' decisions, which the recorder did not build.
func (l *load) recordGatewayProposals() {
	var group sync.WaitGroup
	slots := make(chan struct{}, 8)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for index, entry := range storedEntries.Range {
		proposal := entry.(*pb.Entry).GetDecision().GetSignedProposal().GetProposal()
		if proposal.GetClient() != gatewayClientName {
			continue
		}
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			fields := record{"index": index}
			recordCall("gateway_manifest", time.Minute, fields, func(context.Context) error {
				decision, err := l.cluster.admin.GetByIndex(ctx, index.(uint64))
				if err != nil {
					return err
				}
				manifest, err := l.cluster.admin.GetManifest(ctx, decision)
				fields["manifest"] = encodeMessage(manifest)
				return err
			})
		})
	}
	group.Wait()
}
