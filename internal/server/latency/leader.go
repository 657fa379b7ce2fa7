package latency

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A ballot is late beyond minLateAge plus allowedRoundCount rounds. A correct leader needs two or three.
	minLateAge, allowedRoundCount = 100 * time.Millisecond, 6
	// A leader is slow if minLateCount of its recent samples, and at least half of them, are late.
	minLateCount = 16
	// It was slow if its term ends within maxReplacementTime of minFinalLateCount late samples. The validators replace
	// a very slow leader after about one round, so there are few.
	minFinalLateCount, maxReplacementTime = 2, 2 * time.Second
	// replacedLeaderLifetime lets a command and an alert see a leader that was replaced within seconds.
	replacedLeaderLifetime = 2 * time.Minute
)

var leaderWindow = window{maxCount: 64, maxAge: 30 * time.Second}

// OrderingState is what a replica observes of its leader at one moment.
type OrderingState struct {
	Leader int
	// BallotAge is that of the replica's oldest ballot with content that no certified block has, or 0.
	BallotAge time.Duration
	// LocalCost is the replica's own time for the sync and the execution of a block, or that of a longer running sync.
	LocalCost time.Duration
	// Unusable holds the validators that do not answer.
	Unusable validatorset.Set
}

type leaderSample struct {
	at, age, expectedAge time.Duration
	isLate               bool
}

// leaderTracker samples the age of ballots by time, so that many quick rounds cannot hide a long wait.
type leaderTracker struct {
	leader int
	// samples are those of leader, oldest first.
	samples []leaderSample
	// replaced has at most one element for each validator.
	replaced []replacedLeader
}

type replacedLeader struct {
	finding
	at time.Duration
}

// recordState calls getRoundTime only for a ballot that may be late. That returns false if no leader could be fast.
func (t *leaderTracker) recordState(now time.Duration, state OrderingState, getRoundTime func() (time.Duration, bool)) {
	if state.Leader != t.leader {
		t.endTerm(now)
		t.leader, t.samples = state.Leader, nil
	}
	// A leader that has stopped is down rather than slow.
	t.replaced = slices.DeleteFunc(t.replaced, func(earlier replacedLeader) bool {
		return state.Unusable.Contains(earlier.validator)
	})
	if state.BallotAge == 0 {
		return
	}
	next := leaderSample{at: now, age: state.BallotAge}
	if state.BallotAge > minLateAge {
		roundTime, isKnown := getRoundTime()
		next.isLate = isKnown && state.BallotAge > minLateAge+allowedRoundCount*roundTime
		next.expectedAge = allowedRoundCount / 2 * roundTime
	}
	t.samples = append(slices.Delete(t.samples, 0, len(t.samples)/leaderWindow.maxCount), next)
}

func (t *leaderTracker) endTerm(now time.Duration) {
	if late, _ := t.listLateSamples(now - maxReplacementTime); len(late) >= minFinalLateCount {
		t.replaced = slices.DeleteFunc(t.replaced, func(earlier replacedLeader) bool { return earlier.validator == t.leader })
		t.replaced = append(t.replaced, replacedLeader{t.buildFinding(late), now})
	}
}

// listLateSamples also returns the number of all samples from since on.
func (t *leaderTracker) listLateSamples(since time.Duration) (late []leaderSample, totalCount int) {
	for _, recorded := range t.samples {
		if recorded.at < since {
			continue
		}
		if totalCount++; recorded.isLate {
			late = append(late, recorded)
		}
	}
	return late, totalCount
}

// buildFinding reorders late.
func (t *leaderTracker) buildFinding(late []leaderSample) finding {
	slices.SortFunc(late, func(a, b leaderSample) int { return int(a.age - b.age) })
	median := late[len(late)/2]
	return finding{t.leader, pb.SlowPhase_SLOW_PHASE_LEADER, median.age, median.expectedAge}
}

func (t *leaderTracker) listFindings(now time.Duration) (findings []finding) {
	late, totalCount := t.listLateSamples(now - leaderWindow.maxAge)
	isSlow := len(late) >= minLateCount && 2*len(late) >= totalCount
	if isSlow {
		findings = append(findings, t.buildFinding(late))
	}
	for _, earlier := range t.replaced {
		if now-earlier.at <= replacedLeaderLifetime && (!isSlow || earlier.validator != t.leader) {
			findings = append(findings, earlier.finding)
		}
	}
	return findings
}
