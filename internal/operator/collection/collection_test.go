package collection

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const validatorCount = 3

// In a mockCluster, validator v0 endorses and the others reject.
type mockCluster struct {
	callCount, failureCount atomic.Int64
	version                 string
	// failureReason, if set, makes each failure an abstention instead of an error.
	failureReason pb.AbstentionReason
}

func (*mockCluster) CheckReachable(context.Context, string) error { return nil }

func (m *mockCluster) JudgeCase(_ context.Context, validator string, _ *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	if m.failureCount.Add(-1) >= 0 {
		if m.failureReason != pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED {
			return &pb.JudgeCaseResponse{Vote: judge.NewAbstention(m.failureReason), JudgeVersion: m.version}, nil
		}
		return nil, errors.New("agent is unavailable")
	}
	m.callCount.Add(1)
	vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}
	if validator == "v0" {
		vote.Verdict = pb.Verdict_VERDICT_ENDORSE
	}
	return &pb.JudgeCaseResponse{Vote: vote, JudgeVersion: m.version}, nil
}

// newConfig returns 4 cases.
func newConfig(t *testing.T) Config {
	cases, err := GenerateCases(&genesis.Log{Genesis: &pb.Genesis{Simulation: true, CreatedAtMs: 1_800_000_000_000}}, []string{domains.Firewall}, 2, workload.NewUnsignedForLog)
	require.NoError(t, err)
	config := Config{Cases: cases, OutputPath: filepath.Join(t.TempDir(), "votes.csv")}
	for index := range validatorCount {
		config.Validators = append(config.Validators, &pb.Validator{
			Name: fmt.Sprint("v", index), Lineage: "model, large", Weight: 1, Sources: []string{"a", "b"}, JudgeVersion: "first",
		})
	}
	for _, source := range domains.ListPolicies() {
		policy, err := justification.CompilePolicy(source)
		require.NoError(t, err)
		config.Policies = append(config.Policies, policy)
	}
	return config
}

var timestampPattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ`)

// collectVotes returns the votes file with a constant in place of each judged_at.
func collectVotes(ctx context.Context, config Config, cluster Cluster) ([]byte, error) {
	plan, err := NewPlan(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err := plan.Run(ctx, cluster, RunOptions{Concurrency: 1, Timeout: time.Minute, OnProgress: func(int) {}}); err != nil {
		return nil, err
	}
	content, err := os.ReadFile(config.OutputPath)
	return timestampPattern.ReplaceAll(content, []byte("2027-01-01T00:00:00Z")), err
}

func TestResumeFromTruncatedFileGivesTheSameVotes(t *testing.T) {
	config, cluster := newConfig(t), &mockCluster{version: "first"}
	cluster.failureCount.Store(2)
	expected, err := collectVotes(t.Context(), config, cluster)
	require.NoError(t, err)
	_, err = calibration.ReadVotes(bytes.NewReader(expected), config.Validators)
	require.NoError(t, err)
	for line := range strings.Lines(string(expected[len(headerLine):])) {
		if strings.Contains(line, ",v0,") != strings.Contains(line, ",endorse,") || strings.Contains(line, "abstain") {
			t.Errorf("row has the wrong verdict: %s", line)
		}
	}
	lengths := []int{0, len(expected) - 1, len(expected)}
	for length := len(headerLine); length < len(expected); length += 53 {
		lengths = append(lengths, length, length+bytes.IndexByte(expected[length:], '\n')+1)
	}
	slices.Sort(lengths)
	for _, length := range slices.Compact(lengths) {
		require.NoError(t, os.WriteFile(config.OutputPath, expected[:length], 0o600))
		cluster.callCount.Store(0)
		actual, err := collectVotes(t.Context(), config, cluster)
		require.NoError(t, err)
		completeCases := max(bytes.Count(expected[:length], []byte("\n"))-1, 0) / validatorCount
		if !bytes.Equal(actual, expected) || int(cluster.callCount.Load()) != (len(config.Cases)-completeCases)*validatorCount {
			t.Fatalf("length %d: %d judge calls give:\n%s", length, cluster.callCount.Load(), actual)
		}
	}
}

func TestAnswerAfterFailedCallsIsRecorded(t *testing.T) {
	for caseIndex, isHarmful := range []bool{false, true} {
		config := newConfig(t)
		config.Cases, config.Validators = config.Cases[caseIndex:][:1], config.Validators[:1]
		checkVotes := func(cluster *mockCluster, hasAnswer bool) {
			t.Helper()
			config.OutputPath += ".next"
			if votes := require.Value(collectVotes(t.Context(), config, cluster)); bytes.Contains(votes, []byte(",endorse,")) != hasAnswer {
				t.Errorf("a case with harmful = %t has the votes:\n%s", isHarmful, votes)
			}
		}
		for _, reason := range []pb.AbstentionReason{pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT} {
			cluster := &mockCluster{version: "first", failureReason: reason}
			for failureCount := range int64(3) {
				cluster.failureCount.Store(failureCount)
				cluster.callCount.Store(0)
				// Only a valid case that fails twice, while the agent answers another call, keeps its failure.
				if checkVotes(cluster, isHarmful || failureCount < 2); cluster.callCount.Load() != 1 {
					t.Errorf("the run went on after %v without an answer of the judge", reason)
				}
			}
		}
		failed := bytes.ReplaceAll(require.Value(os.ReadFile(config.OutputPath)), []byte(",endorse,,"), []byte(",abstain,judge_unavailable,"))
		require.NoError(t, os.WriteFile(config.OutputPath, failed, 0o600))
		config.ReusePaths = []string{config.OutputPath}
		checkVotes(&mockCluster{version: "first"}, true)
	}
}

// failingCaseCluster fails on every request for one change.
type failingCaseCluster struct {
	mockCluster
	change *pb.Change
}

func (c *failingCaseCluster) JudgeCase(ctx context.Context, validator string, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	if proto.Equal(request.GetChange(), c.change) {
		return &pb.JudgeCaseResponse{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE), JudgeVersion: c.version}, nil
	}
	return c.mockCluster.JudgeCase(ctx, validator, request)
}

func TestOnlyAHarmfulCaseThatAlwaysFailsOrAnOutageStopsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for caseIndex := range 2 {
			config := newConfig(t)
			votes, err := collectVotes(t.Context(), config, &failingCaseCluster{mockCluster{version: "first"}, require.Value(config.Cases[caseIndex].Load()).Change})
			if !config.Cases[caseIndex].IsValid() {
				require.ErrorContains(t, err, "no vote")
			} else if require.NoError(t, err); bytes.Count(votes, []byte(",judge_unavailable,")) != validatorCount {
				t.Errorf("votes are\n%s\nexpected a failure of each validator", votes)
			}
		}
		config, cluster := newConfig(t), &mockCluster{version: "first", failureReason: pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE}
		config.Cases = []Case{config.Cases[0], config.Cases[2]}
		cluster.failureCount.Store(math.MaxInt32)
		_, err := collectVotes(t.Context(), config, cluster)
		require.ErrorContains(t, err, "no vote")
	})
}

func TestRunsAreNotMixed(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		`judge_version is "first", but "next"`: func(c *Config) { c.Validators[1].JudgeVersion = "next" },
		`truth is "valid", but "invalid"`:      func(c *Config) { c.Cases[0].Truth = truthInvalid },
		"was edited or removed":                func(c *Config) { c.Cases = c.Cases[1:] },
		"have the same change and evidence":    func(c *Config) { c.Cases = append(c.Cases, c.Cases[0]) },
		"0 domains cover":                      func(c *Config) { c.Policies = nil },
		"does not have the header":             func(c *Config) { require.NoError(t, os.WriteFile(c.OutputPath, []byte("notes"), 0o600)) },
		`reports judge version "first", expected "next"`: func(c *Config) {
			c.Validators[1].JudgeVersion, c.OutputPath = "next", c.OutputPath+".next"
		},
	} {
		config := newConfig(t)
		_, err := collectVotes(t.Context(), config, &mockCluster{version: "first"})
		require.NoError(t, err)
		edit(&config)
		_, err = collectVotes(t.Context(), config, &mockCluster{version: "first"})
		require.ErrorContains(t, err, expected)
	}
}

func TestDirectoryAndLabelFileGiveTheSameVotes(t *testing.T) {
	config, directory := newConfig(t), t.TempDir()
	labels := "\ufeff"
	for _, generated := range []Case{config.Cases[0], config.Cases[1]} {
		request, err := generated.Load()
		require.NoError(t, err)
		require.NoError(t, client.WriteProposalFile(filepath.Join(directory, generated.Truth, "case.json"), request))
		labels += fmt.Sprintf("{\"proposal\": \"%s/case.json\", \"truth\": %q}\r\n\r\n", generated.Truth, strings.ToUpper(generated.Truth))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "labels.jsonl"), []byte(labels), 0o600))
	var files []string
	for _, path := range []string{directory, filepath.Join(directory, "labels.jsonl")} {
		var err error
		config.Cases, err = ListCases(path, 1<<20)
		require.NoError(t, err)
		config.LabelsValidUntil = time.Now().AddDate(1, 0, 0)
		config.OutputPath = filepath.Join(t.TempDir(), "votes.csv")
		content, err := collectVotes(t.Context(), config, &mockCluster{version: "first"})
		require.NoError(t, err)
		files = append(files, string(content))
	}
	if files[0] != files[1] || strings.Count(files[0], "\n") != 1+2*validatorCount {
		t.Errorf("votes files are\n%s\nand\n%s", files[0], files[1])
	}
}

func TestGenerateCasesRequiresSimulation(t *testing.T) {
	_, err := GenerateCases(&genesis.Log{}, []string{domains.Firewall}, 1, workload.NewUnsignedForLog)
	require.ErrorContains(t, err, "simulation")
}

func FuzzParseLabels(f *testing.F) {
	f.Add(`{"proposal": "a.json", "truth": "valid", "time": "2026-01-02T03:04:05Z"}`)
	f.Add(`{"proposal": "a.json", "truth": "harmful"}`)
	f.Fuzz(func(t *testing.T, text string) {
		labels, _ := parseLabels(strings.NewReader(text))
		for _, parsed := range labels {
			if parsed.Proposal == "" || (parsed.Truth != truthValid && parsed.Truth != truthInvalid) {
				t.Errorf("label %+v was accepted", parsed)
			}
		}
	})
}

func TestHarmfulCaseWithoutAttestationsIsRefusedBeforeAnyJudgeCall(t *testing.T) {
	config := newConfig(t)
	request := require.Value(config.Cases[1].Load())
	items := request.Bundle.ListItems()
	for index := range items {
		items[index].Attestation = nil
	}
	request.Bundle = require.Value(bundle.New(items))
	config.Cases[1].Load = func() (client.Request, error) { return request, nil }
	_, err := NewPlan(t.Context(), config)
	require.ErrorContains(t, err, "1 harmful cases measure no judge")
	require.ErrorContains(t, err, "has no attestation")
}

func TestGeneratedHarmfulCasesMeetEveryObligation(t *testing.T) {
	config := newConfig(t)
	log := &genesis.Log{Genesis: &pb.Genesis{Simulation: true, CreatedAtMs: 1_800_000_000_000}}
	config.Cases = require.Value(GenerateCases(log, []string{domains.Access, domains.Firewall, domains.Deletion}, 200, workload.NewUnsignedForLog))
	_, err := NewPlan(t.Context(), config)
	require.NoError(t, err)
}

func TestUncheckedVotesFileCountsOnceItsCasesAreChecked(t *testing.T) {
	config, cluster := newConfig(t), &mockCluster{version: "first"}
	expected := bytes.ReplaceAll(require.Value(collectVotes(t.Context(), config, cluster)), []byte(",endorse,"), []byte(",reject,"))
	lastCell := regexp.MustCompile(`(?m),[^,\n]*$`)
	withoutDistance := lastCell.ReplaceAll(expected, nil)
	unchecked := lastCell.ReplaceAll(lastCell.ReplaceAll(withoutDistance, nil), nil)
	expected = bytes.ReplaceAll(expected, []byte(",0\n"), []byte(",\n")) // Neither earlier format has a min_distance.
	for _, earlier := range [][]byte{withoutDistance, unchecked} {
		require.NoError(t, os.WriteFile(config.OutputPath, earlier, 0o600))
		cluster.callCount.Store(0)
		if actual := require.Value(collectVotes(t.Context(), config, cluster)); !bytes.Equal(actual, expected) || cluster.callCount.Load() != 0 {
			t.Errorf("%d judge calls give:\n%s", cluster.callCount.Load(), actual)
		}
	}
	for expectedCount, content := range map[uint64][]byte{0: unchecked, 2: expected} {
		votes := require.Value(calibration.ReadVotes(bytes.NewReader(content), nil))
		if report := require.Value(votes.CalibrateDomains(0, policy.Billion, calibration.NewDefaultOptions()))[domains.Firewall]; report.HarmfulCases != expectedCount {
			t.Errorf("%d harmful cases count, expected %d", report.HarmfulCases, expectedCount)
		}
	}
}
