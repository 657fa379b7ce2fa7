package probe

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

type call struct {
	judgment judge.Judgment
	err      error
}

func newAbstainingCall(reason pb.AbstentionReason) call {
	return call{judgment: judge.Judgment{Vote: judge.NewAbstention(reason)}}
}

var (
	assessed    = newAbstainingCall(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
	timedOut    = newAbstainingCall(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT)
	caseError   = newAbstainingCall(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)
	mismatched  = newAbstainingCall(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH)
	failed      = call{err: errors.New("connection refused")}
	rateLimited = call{err: &judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}}
)

func TestOnlyConsecutiveProbeFailuresCount(t *testing.T) {
	for name, test := range map[string]struct {
		probes   []call
		expected bool
	}{
		"model down":                 {[]call{failed, failed, failed}, true},
		"model replaced":             {[]call{mismatched, mismatched, mismatched}, true},
		"errors on a known case":     {[]call{assessed, caseError, caseError, caseError}, true},
		"probe case never supported": {[]call{caseError, caseError, caseError}, false},
		"rate limit":                 {[]call{rateLimited, rateLimited, rateLimited}, false},
		"hanging":                    {[]call{timedOut, timedOut, timedOut}, true},
		"intermittent":               {[]call{failed, failed, assessed, failed, failed}, false},
		"recovered":                  {[]call{failed, failed, failed, assessed}, false},
		"only live cases fail":       {[]call{assessed, assessed, assessed}, false},
	} {
		var detector JudgeDetector
		for _, result := range test.probes {
			detector.HandleLiveResult(failed.judgment, failed.err)
			for range repeatTicks {
				detector.Tick()
			}
			if !detector.StartProbe(DefaultIdleInterval) {
				t.Fatalf("%s: no probe is due after a failed live call", name)
			}
			detector.HandleProbeResult(result.judgment, result.err)
		}
		if detector.HasFailed() != test.expected {
			t.Errorf("%s: HasFailed is %t, expected %t", name, detector.HasFailed(), test.expected)
		}
	}
}

func TestOnlyAnIdleJudgeIsProbedWithoutAFailure(t *testing.T) {
	const idleTicks = int(DefaultIdleInterval / TickInterval)
	var idle, busy JudgeDetector
	idle.HandleProbeResult(assessed.judgment, nil)
	busy.HandleProbeResult(assessed.judgment, nil)
	for tick := range idleTicks {
		idle.Tick()
		busy.Tick()
		busy.HandleLiveResult(assessed.judgment, nil)
		if isIdleDue, isBusyDue := idle.StartProbe(DefaultIdleInterval), busy.StartProbe(DefaultIdleInterval); isBusyDue || isIdleDue != (tick == idleTicks-1) {
			t.Fatalf("at tick %d, StartProbe is %t for the idle judge and %t for the busy one", tick, isIdleDue, isBusyDue)
		}
	}
}

// runTicks gives result to a live call in each tick, and to each probe that is due.
func runTicks(detector *JudgeDetector, tickCount int, result call) (probeCount int) {
	for range tickCount {
		detector.Tick()
		if detector.StartProbe(DefaultIdleInterval) {
			probeCount++
			detector.HandleProbeResult(result.judgment, result.err)
		}
		detector.HandleLiveResult(result.judgment, result.err)
	}
	return probeCount
}

func TestJudgeThatWasNeverIdleFailsAndRecovers(t *testing.T) {
	var detector JudgeDetector
	if probeCount := runTicks(&detector, 3*baselineIntervalTicks, assessed); probeCount != 1 {
		t.Errorf("a busy judge got %d probes, expected 1", probeCount)
	}
	if runTicks(&detector, repeatTicks, caseError); !detector.HasFailed() || detector.TakeRecovery() {
		t.Error("a judge that fails every call is not reported as failed")
	}
	if runTicks(&detector, 1, assessed); detector.HasFailed() || !detector.TakeRecovery() || detector.TakeRecovery() {
		t.Error("the recovery is not reported exactly once")
	}
}

func TestPeersWhoseBallotsAreOrderedAreNotProbed(t *testing.T) {
	detector := NewPeerDetector(0, 4, 0, func() validatorset.Set { return validatorset.Set{} })
	for tick := range uint64(100) {
		if targets := detector.Tick(func(validator int) uint64 { return (tick + uint64(validator)) / 4 }); !targets.IsEmpty() {
			t.Fatalf("tick %d probes %v, expected nobody", tick, targets)
		}
	}
}

func TestJudgeWithOnlyCaseErrorsSinceTheStartFails(t *testing.T) {
	for _, hasVerdict := range []bool{false, true} {
		var detector JudgeDetector
		if hasVerdict {
			detector.HandleLiveResult(assessed.judgment, nil)
		}
		if runTicks(&detector, 3*repeatTicks, caseError); detector.HasFailed() == hasVerdict {
			t.Errorf("HasFailed is %t with hasVerdict %[1]t, expected the opposite", hasVerdict)
		}
	}
}
