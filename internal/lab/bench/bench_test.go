package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func newLogAndKeys(clientCount int) (*genesis.Log, *devnet.LoadKeys) {
	keys := &devnet.LoadKeys{Attestors: map[string]signing.PrivateKey{}}
	for index := range clientCount {
		name := fmt.Sprint("load-", index)
		keys.Clients = append(keys.Clients, devnet.NamedKey{Name: name, Key: genesistest.DeriveKey(name)})
	}
	for _, name := range domains.ListAttestors() {
		keys.Attestors[name] = genesistest.DeriveKey(name)
	}
	return genesistest.New(6, signing.Ed25519Verifier{}).Log, keys
}

func TestGeneratedArrivalsHaveTheRateAndSkewedClients(t *testing.T) {
	log, keys := newLogAndKeys(50)
	healthy, err := scenario.Load(scenario.DefaultName)
	require.NoError(t, err)
	sequence, err := GenerateArrivals(Load{Rate: 400, Duration: 2500 * time.Millisecond, Shape: workload.Small, Seed: 1, Scenario: healthy}, log, keys)
	require.NoError(t, err)
	arrivals := slices.Collect(sequence)
	countByClient, countByOutcome, idempotencyKeys := map[string]int{}, map[pb.Outcome]int{}, map[string]bool{}
	for index, arrival := range arrivals {
		proposal, err := arrival.Build()
		if err != nil || (index > 0 && arrival.Offset < arrivals[index-1].Offset) {
			t.Fatalf("arrival %d at %v has error %v or is out of order", index, arrival.Offset, err)
		}
		countByClient[arrival.Client.Name]++
		countByOutcome[proposal.Expected]++
		idempotencyKeys[proposal.IdempotencyKey] = true
	}
	if len(arrivals) != 1000 || len(idempotencyKeys) != 1000 || countByClient["load-0"] < 10*countByClient["load-30"] {
		t.Errorf("%d arrivals with %d keys from clients %v, expected 1000 distinct ones and a skew", len(arrivals), len(idempotencyKeys), countByClient)
	}
	if harmfulCount := countByOutcome[pb.Outcome_OUTCOME_REFUSED]; harmfulCount < 20 || harmfulCount > 80 {
		t.Errorf("%d of 1000 proposals are harmful, expected about 50", harmfulCount)
	}
}

func TestDriveDoesNotWaitForEarlierSubmissions(t *testing.T) {
	arrivals := make([]Arrival, 10)
	for index := range arrivals {
		arrivals[index] = Arrival{Offset: time.Duration(index) * time.Millisecond, Build: func() (Proposal, error) { return Proposal{}, nil }}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var startedCount atomic.Int32
	allStarted := make(chan struct{})
	err := Drive(ctx, time.Now(), slices.Values(arrivals), func(ctx context.Context, _ Arrival, _ Proposal) {
		if int(startedCount.Add(1)) == len(arrivals) {
			close(allStarted)
		}
		select {
		case <-allStarted:
		case <-ctx.Done():
		}
	})
	require.NoError(t, err)
}

func TestReportCountsHarmAndFailures(t *testing.T) {
	log, _ := newLogAndKeys(1)
	results := &recorder{log: log, start: time.Now()}
	record := func(expected, outcome pb.Outcome, endorserCount int, err error) {
		votes := &pb.VoteTable{EndorsedBy: validatorset.NewRange(endorserCount).Encode()}
		decision := &verify.Decision{Outcome: outcome, Entry: &pb.Entry{Decision: &pb.Decision{Votes: votes}}}
		results.addResult(sample{Scheduled: time.Hour, Expected: expected}, decision, err, func() time.Duration { return 0 })
	}
	const committed, refused, escalated = pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_REFUSED, pb.Outcome_OUTCOME_ESCALATED
	record(committed, committed, 6, nil)
	record(committed, escalated, 3, nil)
	record(committed, committed, 0, errors.New("timeout"))
	record(committed, committed, 6, nil)
	record(refused, committed, 6, nil)
	record(refused, escalated, 5, nil)
	record(refused, refused, 4, nil) // Exactly two thirds are no quorum.

	results.record.Timeout, results.record.GeneratorCount = time.Minute, 1
	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, WriteRecords(path, []*Record{&results.record}))
	report := require.Value(MergeRecords([]string{path}, Window{}))[0]
	if _, err := MergeRecords([]string{path, path}, Window{}); err == nil || !strings.Contains(err.Error(), "has 2 records") {
		t.Errorf("error for a repeated file is %v", err)
	}
	if merged := BuildReport([]*Record{&results.record, &results.record}, Window{}); merged.Submitted != 14 || merged.CommitP99Ms != 60_000 {
		t.Errorf("two records give %+v, expected 14 proposals and the timeout as the p99", merged)
	}
	if early := BuildReport([]*Record{&results.record}, Window{To: time.Minute}); early.Submitted != 0 {
		t.Errorf("the first minute has %d proposals, expected none", early.Submitted)
	}
	if report.HarmfulCommitted != 1 || report.PlainQuorumHarmful != 2 || report.ValidCommittedFraction != 0.5 ||
		report.Undecided != 1 || report.UnexpectedOutcomes != 3 || report.FirstError != "timeout" || report.ResumeMs != nil {
		t.Errorf("unexpected report %+v", report)
	}
	if report.MaxCommitGapMs < 3_000_000 {
		t.Errorf("longest gap is %v ms, expected the stall until the last scheduled proposal", report.MaxCommitGapMs)
	}
}

func TestPercentileIsNearestRank(t *testing.T) {
	var samples []time.Duration
	for value := 200; value > 0; value-- {
		samples = append(samples, time.Duration(value)*time.Millisecond)
	}
	if p50, p99 := getPercentileMs(samples, 50), getPercentileMs(samples, 99); p50 != 100 || p99 != 198 {
		t.Errorf("p50 is %v and p99 is %v, expected 100 and 198", p50, p99)
	}
}

func TestReadTrace(t *testing.T) {
	log, keys := newLogAndKeys(2)
	const proposal = `"proposal": {"change": {"action": "data.delete", "resource": "r", "content": {"b": 1, "a": 2}},` +
		`"evidence": [{"kind": "approval", "content": {"ok": true}, "attestor": "approval-service"}, {"kind": "log", "content": "a\nb"}]}`
	readTrace := func(content string) ([]Arrival, error) {
		path := filepath.Join(t.TempDir(), "trace.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return ReadTrace(path, log, keys)
	}
	formatLine := func(atMs int, client, expected string) string {
		return fmt.Sprintf(`{"at_ms": %d, "client": %q, "expected": %q, %s}`+"\r\n", atMs, client, expected, proposal)
	}

	arrivals, err := readTrace("\ufeff" + formatLine(20, "x", "refused") + "\r\n" + formatLine(10, "y", "committed"))
	require.NoError(t, err)
	first, _ := arrivals[0].Build()
	if arrivals[0].Offset != 10*time.Millisecond || arrivals[0].Client.Name == arrivals[1].Client.Name || first.Expected != pb.Outcome_OUTCOME_COMMITTED ||
		first.Change.GetContent() != `{"a":2,"b":1}` || string(first.Bundle.Contents[1]) != "a\nb" {
		t.Errorf("first arrival is %+v with proposal %+v", arrivals[0], first)
	}
	if err := first.Bundle.VerifyAttestations(log.ID, log.Committee.Verifier, log.FindAttestorKey); err != nil {
		t.Error(err)
	}

	valid := formatLine(0, "x", "refused")
	for expectedText, content := range map[string]string{
		"has no lines":                     "\n",
		`:2: field "expected" is "maybe"`:  valid + formatLine(0, "x", "maybe"),
		`unknown field "at"`:               strings.Replace(valid, "at_ms", "at", 1),
		`no key for attestor "unknown"`:    strings.Replace(valid, "approval-service", "unknown", 1),
		`"z" exceeds the cluster's 2 load`: valid + formatLine(0, "y", "refused") + formatLine(0, "z", "refused"),
		"missing.json":                     `{"proposal": "missing.json", "expected": "refused"}`,
	} {
		if _, err := readTrace(content); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}

func TestExampleTraceMeetsTheShippedPolicies(t *testing.T) {
	log, keys := newLogAndKeys(2)
	arrivals, err := ReadTrace("../../../examples/trace.jsonl", log, keys)
	require.NoError(t, err)
	proposal, err := arrivals[0].Build()
	require.NoError(t, err)
	change := require.Value(justification.ParseChange(proposal.Change))
	judged := &justification.Case{Change: change, Bundle: proposal.Bundle, Policy: log.MatchDomain(change).Policy, ExpiresAtMs: time.Now().UnixMilli()}
	if unmet := justification.ListUnmetObligations(judged); len(unmet) > 0 {
		t.Errorf("the first proposal does not meet %v", unmet)
	}
}
