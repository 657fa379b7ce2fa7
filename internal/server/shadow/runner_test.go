package shadow

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// mockCandidate endorses after 0.5 to 1.5 times its latency.
type mockCandidate struct {
	latency   time.Duration
	callCount atomic.Int64
}

func (m *mockCandidate) JudgeIfPermitted(ctx context.Context, _ *justification.Case, checkDelivery func(context.Context) error) (judge.Judgment, error) {
	if err := checkDelivery(ctx); err != nil {
		return judge.Judgment{}, err
	}
	m.callCount.Add(1)
	select {
	case <-time.After(m.latency/2 + rand.N(m.latency)):
		return judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, DelegatesCitations: true}, nil
	case <-ctx.Done():
		return judge.Judgment{}, ctx.Err()
	}
}

func buildOptions(candidate Candidate) Options {
	return Options{
		Config: Config{JudgeVersion: "next", SampleRate: 1}, Candidate: candidate, MaxEvidenceBytes: 1 << 20,
		Directory: storage.NewObjectDirectory(vfs.NewMem(), "data"), Logger: slog.New(slog.DiscardHandler),
		CheckRedactions: func(context.Context, uint64, *pb.Manifest) error { return nil },
		ReadCase: func(_ context.Context, _ uint64, version string) (*justification.Case, error) {
			return probe.NewCase(version, 1), nil
		},
	}
}

func startRunner(t *testing.T, options Options) (runner *Runner, stopRunner func()) {
	runner = NewRunner(options)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { runner.Run(ctx) })
	t.Cleanup(running.Wait)
	return runner, func() {
		cancel()
		running.Wait()
	}
}

func sampleEntries(runner *Runner, firstIndex, endIndex uint64) {
	decision := &pb.Decision{Votes: &pb.VoteTable{EndorsedBy: []byte{1}}}
	for index := firstIndex; index < endIndex; index++ {
		runner.SampleEntry(signing.Digest{}, &pb.Entry{Index: index, LedgerTimeMs: time.Now().UnixMilli(), Decision: decision})
	}
}

func TestHangingCandidateHoldsBoundedSlotsAndMemory(t *testing.T) {
	caseBytes := int64(probe.NewCase("next", 1).Bundle.GetSize())
	for maxEvidenceBytes, expectedCallCount := range map[int64]int64{100 * caseBytes: defaultMaxConcurrency, 2 * caseBytes: 2} {
		synctest.Test(t, func(t *testing.T) {
			candidate := &mockCandidate{latency: 100 * time.Hour}
			options := buildOptions(candidate)
			options.MaxEvidenceBytes = maxEvidenceBytes
			runner, _ := startRunner(t, options)
			sampleEntries(runner, 0, 10_000)
			time.Sleep(time.Minute)
			if count, results := candidate.callCount.Load(), runner.GetResults(); count != expectedCallCount || results.GetSkippedCount() < 10_000-maxQueueLength {
				t.Errorf("the candidate has %d calls and the results %v, expected %d calls and at most %d queued entries", count, results, expectedCallCount, maxQueueLength)
			}
		})
	}
}

func TestResultsSurviveARestartUnlessDamagedOrOfAnotherVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := buildOptions(&mockCandidate{latency: time.Millisecond})
		options.SampleRate = 0.25
		runner, stopRunner := startRunner(t, options)
		sampleEntries(runner, 0, 2000)
		time.Sleep(time.Minute)
		results := NewRunner(options).GetResults().GetResults() // As after a crash.
		if len(results) < 430 || len(results) > 570 || results[0].GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
			t.Fatalf("%d of 2000 entries have a saved verdict, expected about 500 endorsements", len(results))
		}
		for batch := uint64(1); batch < 6; batch++ {
			sampleEntries(runner, 2000*batch, 2000*(batch+1))
			time.Sleep(15 * time.Second)
		}
		stopRunner()
		if results = NewRunner(options).GetResults().GetResults(); len(results) != MaxResultCount || results[MaxResultCount-1].GetIndex() < 11_900 {
			t.Errorf("%d verdicts are saved, expected the latest %d", len(results), MaxResultCount)
		}
		otherOptions := options
		otherOptions.JudgeVersion = "other"
		otherCount := len(NewRunner(otherOptions).GetResults().GetResults())
		data := require.Value(options.Directory.Get(resultsFileName))
		data[len(data)-1] ^= 1
		require.NoError(t, options.Directory.Put(resultsFileName, data))
		if damagedCount := len(NewRunner(options).GetResults().GetResults()); otherCount+damagedCount != 0 {
			t.Errorf("another version starts with %d verdicts and a damaged file with %d, expected 0", otherCount, damagedCount)
		}
	})
}

func TestOverloadedValidatorsJudgeTheSameEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, _ := startRunner(t, buildOptions(&mockCandidate{latency: 2 * time.Second}))
		second, _ := startRunner(t, buildOptions(&mockCandidate{latency: 2 * time.Second}))
		for index := uint64(0); index < 30_000; index += 10 { // 50 times the capacity.
			sampleEntries(first, index, index+10)
			sampleEntries(second, index, index+10)
			time.Sleep(100 * time.Millisecond)
		}
		results, commonCount := first.GetResults().GetResults(), 0
		for _, result := range results {
			if second.results.hasResult(result.GetIndex()) {
				commonCount++
			}
		}
		if t.Logf("%d of %d verdicts are on common entries", commonCount, len(results)); len(results) < 500 || commonCount < len(results)*3/4 {
			t.Error("expected three quarters of at least 500")
		}
	})
}

func TestCaseWithAnUnmetObligationIsNotInTheSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, base := buildOptions(&mockCandidate{latency: time.Millisecond}), probe.NewCase("next", 1)
		policy := require.Value(justification.CompilePolicy(&pb.Policy{
			Domain: "a", Actions: []string{"a"}, Obligations: []*pb.Obligation{{Name: "approved", ItemKind: "absent", Predicate: "true"}},
		}))
		options.ReadCase = func(context.Context, uint64, string) (*justification.Case, error) {
			return &justification.Case{Change: base.Change, Bundle: base.Bundle, Policy: policy}, nil
		}
		runner, _ := startRunner(t, options)
		sampleEntries(runner, 0, 10)
		time.Sleep(time.Second)
		if results := runner.GetResults(); len(results.GetResults()) > 0 || results.GetSkippedCount() > 0 {
			t.Errorf("the results are %v, expected none", results)
		}
	})
}

func TestInvalidConfigNamesItsKey(t *testing.T) {
	for config, key := range map[*Config]string{
		{SampleRate: 1}: "judge_version", {JudgeVersion: "a"}: "sample_rate", {JudgeVersion: "a", SampleRate: 10}: "sample_rate",
		{JudgeVersion: "a", SampleRate: math.NaN()}: "sample_rate", {JudgeVersion: "a", SampleRate: 1, MaxConcurrency: -1}: "max_concurrency",
	} {
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%+v has the error %v, expected one about %s", config, err, key)
		}
	}
}
