//go:build linux

package integration

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var (
	validatorCount = flag.Int("validators", 64, "size of the cluster of BenchmarkOperations")
	largeLogSize   = flag.Uint64("entries", 100_000, "size of the large log of BenchmarkOperations")
	cliPath        = flag.String("cli", "", "executable that BenchmarkOperations times (default: a build of the source)")
)

const smallLogSize, planSize = 10, 500

// BenchmarkOperations times the main operations on a local cluster. The CLI's times include the start of its process.
// The Go client keeps its connections. HTTP is JSON over HTTP/1.1 to one validator, without verification.
//
//	go test ./integration -run NONE -bench Operations -benchtime 7x
func BenchmarkOperations(b *testing.B) {
	o := startOperations(b)
	o.measureReads(b, smallLogSize)
	o.measureLogCommands(b, smallLogSize)
	o.measureChanges(b, "1KB", 1, 0)
	o.measureEntry(b, "1KB", 0)
	o.measureChanges(b, "16MiB", 1, 16<<20-8<<10)
	o.measureEntry(b, "16MiB", 16<<20-8<<10)
	o.measureChanges(b, "plan", planSize, 0)
	o.measureReads(b, *largeLogSize)
	o.measureLogCommands(b, *largeLogSize)
}

// measureCall reports the median and the longest time of the calls that prepare returns, after one untimed call.
func measureCall(b *testing.B, name string, prepare func(*testing.B) (call func())) {
	b.Run(name, func(b *testing.B) {
		prepare(b)()
		var timesMs []float64
		for b.Loop() {
			call := prepare(b)
			startedAt := time.Now()
			call()
			timesMs = append(timesMs, time.Since(startedAt).Seconds()*1000)
		}
		slices.Sort(timesMs)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(timesMs[len(timesMs)/2], "median-ms")
		b.ReportMetric(timesMs[len(timesMs)-1], "worst-ms")
	})
}

type operations struct {
	deployment *devnet.Deployment
	client     *client.Client
	config     client.Config
	key        signing.PrivateKey
	http       declogv1connect.DecisionServiceClient
	generator  *workload.Generator
	caseCount  uint64
}

func startOperations(b *testing.B) *operations {
	executable := buildExecutable(b)
	*cliPath = cmp.Or(*cliPath, executable)
	o := &operations{deployment: require.Value(devnet.Create(b.Context(), devnet.Options{
		Directory: b.TempDir(), ValidatorCount: *validatorCount, LoadClientCount: devnet.DefaultLoadClientCount, Scenario: require.Value(scenario.Load("../cmd/declog/testdata/error-free-judges.toml")),
	}))}
	cluster := require.Value(devnet.Start(b.Context(), o.deployment, executable))
	b.Cleanup(func() { require.NoError(b, cluster.Stop()) })
	o.client, o.generator = cluster.Client, require.Value(o.deployment.NewGenerator())
	o.config = require.Value(client.ReadConfig(o.deployment.GetClientConfigPath()))
	o.key = require.Value(signing.ReadKeyFile(o.config.KeyFile))
	transport := &http.Transport{TLSClientConfig: require.Value(identity.NewClientConfig(o.key, func([]byte) error { return nil })), MaxIdleConnsPerHost: planSize}
	o.http = declogv1connect.NewDecisionServiceClient(&http.Client{Transport: transport}, "https://"+o.client.GetEndpoints()[1], connect.WithProtoJSON())
	return o
}

// runCLI returns the number of lines that the command prints. In arguments, CONFIG, GENESIS and CLUSTER stand for those paths.
func (o *operations) runCLI(b *testing.B, directory, arguments string) int {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(b.Context(), *cliPath)
	paths := strings.NewReplacer("CONFIG", o.deployment.GetClientConfigPath(), "GENESIS", o.deployment.GetGenesisPath(), "CLUSTER", o.deployment.Directory)
	for argument := range strings.FieldsSeq(arguments) {
		command.Args = append(command.Args, paths.Replace(argument))
	}
	command.Dir, command.Stdout, command.Stderr = directory, &stdout, &stderr
	if err := command.Run(); err != nil {
		b.Fatalf("%s: %v\n%s%.2000s", command, err, &stderr, &stdout)
	}
	return bytes.Count(stdout.Bytes(), []byte("\n"))
}

// newRequests returns valid changes with 1 KB of attested evidence each, and an audit log of paddingBytes.
func (o *operations) newRequests(count, paddingBytes int) (requests []client.Request) {
	for range count {
		o.caseCount++
		change := require.Value(o.generator.Generate(o.caseCount, workload.Options{Domain: domains.Firewall})).Change
		items := require.Value(o.generator.FabricateEvidence(change)).ListItems()
		if paddingBytes > 0 {
			var content []byte
			for len(content) < paddingBytes {
				content = fmt.Appendf(content, `{"event":"config.read","resource":%q,"actor":"user/alice","request_id":"%016x%016x","result":"success"}`+"\n",
					change.GetResource(), rand.Uint64(), rand.Uint64())
			}
			items = append(items, bundle.Item{Name: "audit.jsonl", Kind: "audit-log", Content: content})
		}
		requests = append(requests, client.Request{Change: change, Bundle: require.Value(bundle.New(items))})
	}
	return requests
}

// writeInput returns a directory with a new proposal.json, or for several changes with a plan.json and its evidence.
func (o *operations) writeInput(b *testing.B, count, paddingBytes int) (directory string) {
	directory = b.TempDir()
	if count == 1 {
		require.NoError(b, client.WriteProposalFile(filepath.Join(directory, "proposal.json"), o.newRequests(1, paddingBytes)[0]))
		return directory
	}
	changes, groups := make([]string, count), make([]string, count)
	for index := range changes {
		o.caseCount++
		groups[index] = fmt.Sprintf(`{"address":"data.aws_security_group.g[%[1]d]","mode":"data","type":"aws_security_group","values":{"id":"sg-%[1]d"}}`, o.caseCount)
		changes[index] = fmt.Sprintf(`{"address":"%[1]s.r[%[2]d]","mode":"managed","type":"%[1]s","name":"r","provider_name":"registry.terraform.io/hashicorp/aws",
"change":{"actions":["create"],"after":{"security_group_id":"sg-%[2]d","ip_protocol":"tcp","from_port":443,"to_port":443,"cidr_ipv4":"10.0.0.0/16"},"after_unknown":{"id":true}}}`,
			"aws_vpc_security_group_ingress_rule", o.caseCount)
	}
	plan := fmt.Sprintf(`{"format_version":"1.2","terraform_version":"1.11.4","timestamp":%q,"planned_values":{},"resource_changes":[%s],
"configuration":{"root_module":{"resources":[{"address":"aws_vpc_security_group_ingress_rule.r"}]}},"prior_state":{"values":{"root_module":{"resources":[%s]}}}}`,
		time.Now().UTC().Format(time.RFC3339), strings.Join(changes, ","), strings.Join(groups, ","))
	require.NoError(b, os.WriteFile(filepath.Join(directory, "plan.json"), []byte(plan), 0o600))
	require.NoError(b, os.WriteFile(filepath.Join(directory, "declog-disclosure.toml"), []byte("[['*']]\n'*' = '*'\n"), 0o600))
	o.runCLI(b, directory, "plan plan.json --simulate-evidence CLUSTER")
	return directory
}

// mapConcurrently returns the results of call, of which up to planSize run at once.
func mapConcurrently[In, Out any](b *testing.B, inputs []In, call func(context.Context, In) (Out, error)) []Out {
	outputs := make([]Out, len(inputs))
	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(planSize)
	for index, input := range inputs {
		group.Go(func() (err error) {
			outputs[index], err = call(ctx, input)
			return err
		})
	}
	require.NoError(b, group.Wait())
	return outputs
}

func checkCommitted(certificate *pb.Certificate) error {
	if outcome := certificate.GetEntry().GetDecision().GetOutcome(); outcome != pb.Outcome_OUTCOME_COMMITTED {
		return fmt.Errorf("outcome is %v, expected a commit", outcome)
	}
	return nil
}

func (o *operations) submitByClient(ctx context.Context, request client.Request) (*verify.Decision, error) {
	decision, err := o.client.Submit(ctx, request)
	if err != nil {
		return nil, err
	}
	return decision, checkCommitted(decision.Certificate)
}

// submitByHTTP obeys Retry-After.
func (o *operations) submitByHTTP(ctx context.Context, request client.Request) (*pb.SubmitResponse, error) {
	for {
		response, err := o.http.Submit(ctx, require.Value(o.client.SignRequest(request, false)))
		if connect.CodeOf(err) != connect.CodeResourceExhausted {
			return response, cmp.Or(err, checkCommitted(response.GetCertificate()))
		}
		time.Sleep(rpc.GetRetryDelay(err, time.Second))
	}
}

func (o *operations) measureChanges(b *testing.B, inputName string, count, paddingBytes int) {
	submitLine, gateLine := "submit proposal.json --certificate receipt.json --config CONFIG", "gate receipt.json --proposal proposal.json"
	verifyLine := "verify receipt.json --proposal proposal.json --genesis GENESIS"
	if count > 1 {
		submitLine, gateLine = "submit --terraform-plan plan.json --config CONFIG", "gate --terraform-plan plan.json"
		verifyLine = gateLine + " --offline --genesis GENESIS --allow-simulation"
	}
	measureCLI := func(operation string, lines ...string) {
		measureCall(b, operation+"/"+inputName+"/cli", func(b *testing.B) func() {
			directory := o.writeInput(b, count, paddingBytes)
			for _, line := range lines[:len(lines)-1] {
				o.runCLI(b, directory, line)
			}
			return func() { o.runCLI(b, directory, lines[len(lines)-1]) }
		})
	}
	decideRequests := func(b *testing.B) []*verify.Decision {
		return mapConcurrently(b, o.newRequests(count, paddingBytes), o.submitByClient)
	}

	measureCLI("submit", submitLine)
	measureCall(b, "submit/"+inputName+"/go", func(b *testing.B) func() {
		requests := o.newRequests(count, paddingBytes)
		return func() { mapConcurrently(b, requests, o.submitByClient) }
	})
	measureCall(b, "submit/"+inputName+"/http", func(b *testing.B) func() {
		requests := o.newRequests(count, paddingBytes)
		return func() { mapConcurrently(b, requests, o.submitByHTTP) }
	})

	measureCLI("gate", submitLine, gateLine+" --config CONFIG --allow-simulation")
	measureCall(b, "gate/"+inputName+"/go", func(b *testing.B) func() {
		decisions := decideRequests(b)
		return func() {
			require.Value(o.client.ClaimChanges(b.Context(), verify.GateOptions{AllowSimulation: true}, decisions...))
		}
	})
	measureCall(b, "gate/"+inputName+"/http", func(b *testing.B) func() {
		claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: o.config.Client, ClaimId: "benchmark", Nonce: make([]byte, genesis.ClaimNonceLength)}
		for _, decision := range decideRequests(b) {
			claim.EntryIndexes = append(claim.EntryIndexes, decision.Index)
		}
		slices.Sort(claim.EntryIndexes)
		return func() {
			signed := signing.SignClaim(o.deployment.Log.ID, o.key, claim, time.Now().Add(time.Minute).UnixMilli())
			response := require.Value(o.http.SubmitClaim(b.Context(), &pb.SubmitClaimRequest{SignedClaim: signed}))
			if denial := response.GetCertificate().GetEntry().GetClaim().GetDenial(); denial != 0 {
				b.Fatalf("the claim is denied: %v", denial)
			}
		}
	})

	measureCLI("verify", submitLine, verifyLine)
	measureCall(b, "verify/"+inputName+"/go", func(b *testing.B) func() {
		decisions := decideRequests(b)
		return func() {
			verifier := verify.New(o.deployment.Log)
			for _, decision := range decisions {
				require.Value(verifier.VerifyCertificate(decision.Certificate))
			}
		}
	})
	// Verification is offline, so over HTTP this is the download of the receipts.
	measureCall(b, "verify/"+inputName+"/http", func(b *testing.B) func() {
		decisions := decideRequests(b)
		return func() {
			mapConcurrently(b, decisions, func(ctx context.Context, decision *verify.Decision) (*pb.GetDecisionResponse, error) {
				return o.http.GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: decision.Index}, WaitMs: 1000})
			})
		}
	})
}

func countDecisions(b *testing.B, decisions iter.Seq2[*verify.Decision, error]) (count int) {
	for _, err := range decisions {
		require.NoError(b, err)
		count++
	}
	return count
}

// measureReads extends the log to logSize entries, reads all of them, and searches for the resource of the first.
func (o *operations) measureReads(b *testing.B, logSize uint64) {
	var query *pb.SearchQuery
	measureRead := func(operation, interfaceName string, minCount uint64, countEntries func(*testing.B) int) {
		measureCall(b, fmt.Sprint(operation, "/", logSize, "/", interfaceName), func(b *testing.B) func() {
			if query == nil {
				missingCount := logSize - min(logSize, require.Value(o.client.GetLogSize(b.Context())))
				mapConcurrently(b, o.newRequests(int(missingCount), 0), func(ctx context.Context, request client.Request) (any, error) {
					_, err := o.client.Submit(ctx, request)
					return nil, err
				})
				require.Value(o.http.ReadLog(b.Context(), &pb.ReadLogRequest{FirstIndex: logSize - 1, WaitMs: 10_000}))
				query = &pb.SearchQuery{Resource: require.Value(o.client.GetByIndex(b.Context(), 0)).GetProposal().GetChange().GetResource()}
			}
			return func() {
				if count := countEntries(b); count < int(minCount) {
					b.Fatalf("read %d entries, expected at least %d", count, minCount)
				}
			}
		})
	}
	measureRead("log", "cli", logSize, func(b *testing.B) int { return o.runCLI(b, "", "log --config CONFIG") })
	measureRead("log", "go", logSize, func(b *testing.B) int { return countDecisions(b, o.client.ReadLog(b.Context(), 0)) })
	measureRead("log", "http", logSize, func(b *testing.B) (count int) {
		for {
			page := require.Value(o.http.ReadLog(b.Context(), &pb.ReadLogRequest{FirstIndex: uint64(count)}))
			if count += len(page.GetRange().GetEntries()); uint64(count) >= page.GetCheckpoint().GetHeader().GetCheckpoint().GetLogSize() {
				return count
			}
		}
	})
	measureRead("search", "cli", 1, func(b *testing.B) int {
		return o.runCLI(b, "", "search --config CONFIG --resource "+query.GetResource())
	})
	measureRead("search", "go", 1, func(b *testing.B) int { return countDecisions(b, o.client.Search(b.Context(), query, 0)) })
	measureRead("search", "http", 1, func(b *testing.B) (count int) {
		for nextIndex, endIndex := uint64(0), logSize; nextIndex < endIndex; {
			page := require.Value(o.http.Search(b.Context(), &pb.SearchRequest{Query: query, FirstIndex: nextIndex}))
			count, nextIndex, endIndex = count+len(page.GetCertificates()), page.GetNextIndex(), page.GetEndIndex()
		}
		return count
	})
}
