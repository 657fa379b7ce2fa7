package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const tick = 200 * time.Millisecond

func TestFewLateBundlesDoNotProlongTheLimitOfABacklog(t *testing.T) {
	var backlog EvidenceBacklog
	freeCount := backlog.CountFreeSlots(MissingEvidence{Count: 500, MaxAge: 5 * time.Second}, tick)
	if freeCount >= 0 {
		t.Errorf("a backlog leaves %d free slots, expected a negative count", freeCount)
	}
	for range stateTimeout / tick {
		freeCount = backlog.CountFreeSlots(MissingEvidence{Count: 3, MaxAge: 5 * time.Second}, tick)
	}
	if freeCount != math.MaxInt32 {
		t.Errorf("three late bundles leave %d free slots, expected no limit", freeCount)
	}
}

func TestLiarsCannotLowerTheLimitNorReplayACredit(t *testing.T) {
	credits, needsAll := NewCredits(0, 6), func(_, others validatorset.Set) bool { return others.IsEmpty() }
	for validator, limit := range []uint32{5000, 0, 0, 100, 200, 5000} {
		credits.RecordBallot(validator, 2, &pb.Credit{MaxPending: limit}, 0)
	}
	credits.RecordBallot(3, 1, &pb.Credit{}, 0)
	limit, waivedLimit := credits.GetMaxPending(2, validatorset.Set{}, needsAll), credits.GetMaxPending(2, validatorset.New(3), needsAll)
	if limit != 100 || waivedLimit != 200 {
		t.Errorf("the limit is %d, and %d without validator 3; expected 100 and 200", limit, waivedLimit)
	}
}

func TestCreditIsSentWhenItChangesAndIsUrgentOnlyNearTheLimit(t *testing.T) {
	t.Parallel()
	credits, now := NewCredits(0, 4), time.Duration(0)
	for index, step := range []struct {
		maxPending       uint32
		pendingCount     int
		delay            time.Duration
		isSent, isUrgent bool
	}{
		{5000, 0, tick, true, false}, {4900, 0, tick, false, false}, {3000, 10, tick, true, false},
		{3000, 10, creditInterval, true, false}, {20, 20, tick, true, true}, {3000, 20, tick, true, true},
	} {
		now += step.delay
		isUrgent := credits.UpdateOwn(&pb.Credit{MaxPending: step.maxPending}, step.pendingCount, now)
		if isSent := credits.TakeUnsent(now) != nil; isSent != step.isSent || isUrgent != step.isUrgent {
			t.Errorf("step %d has isSent = %t and isUrgent = %t, expected %+v", index, isSent, isUrgent, step)
		}
	}
}

func TestPinnedSizeIsBroadcastWhenItChangesAndExpires(t *testing.T) {
	t.Parallel()
	sizes := NewPinnedSizes(0, 4)
	sizes.RecordSize(1, 5000, 0)
	if !sizes.UpdateOwn(5000, time.Second) || sizes.UpdateOwn(4900, 2*time.Second) || sizes.CountAbove(1<<20) != 2 {
		t.Errorf("%d sizes exceed 1 MiB, expected 2 and a broadcast for the large change only", sizes.CountAbove(1<<20))
	}
	if sizes.UpdateOwn(0, 3*maxPinnedInterval); sizes.CountAbove(0) != 0 {
		t.Errorf("%d expired sizes still count, expected 0", sizes.CountAbove(0))
	}
}

func TestSteeringFollowsLoadAndHealth(t *testing.T) {
	steering, credits := NewSteering([]int{7, 6, 5, 4, 3, 2, 1, 0}), NewCredits(0, 8)
	requirePreferred := func(rate int, avoided validatorset.Set, expected ...uint32) {
		t.Helper()
		var preferred []uint32
		for range 50 {
			preferred, _ = steering.SelectIngresses(Sample{Interval: tick, ClusterStoredCount: rate / 5}, credits, avoided, 0)
		}
		if !slices.Equal(preferred, expected) {
			t.Errorf("the preferred ingresses are %d, expected %d", preferred, expected)
		}
	}
	requirePreferred(380, validatorset.Set{}, 0, 1, 2, 3, 4)
	requirePreferred(100, validatorset.NewRange(1), 1, 2, 3)
	requirePreferred(100, validatorset.NewRange(7), 7, 0, 1)
	for validator, delayMs := range []uint32{1, 200, 50} {
		credits.RecordBallot(validator, 1, &pb.Credit{StorageDelayMs: delayMs}, 0)
	}
	requirePreferred(100, validatorset.Set{}, 0, 2, 3)
}

// queueHarness runs a JudgeQueue with a concurrency of 2.
type queueHarness struct {
	*JudgeQueue
	started []*Call
}

func newQueueHarness() *queueHarness {
	return &queueHarness{JudgeQueue: NewJudgeQueue(func() int { return 2 })}
}

func (h *queueHarness) addCalls(client string, count int, deadline time.Duration) (calls []*Call) {
	for range count {
		call := &Call{Client: client, Deadline: deadline}
		call.Start = func() { h.started = append(h.started, call) }
		h.AddCall(call, 0)
		calls = append(calls, call)
	}
	return calls
}

func TestEndOfAConcealedCallIsReportedOnlyOnceItIsRevealed(t *testing.T) {
	queue, call := NewJudgeQueue(func() int { return 1 }), &Call{IsConcealed: true, Start: func() {}}
	queue.AddCall(call, 0)
	freeCount := queue.CountFreeSlots()
	if queue.FinishCall(call, nil, time.Second); queue.CountFreeSlots() != freeCount || queue.GetCallDuration() != 0 {
		t.Fatalf("%d slots are free and a call takes %v, expected %d and 0", queue.CountFreeSlots(), queue.GetCallDuration(), freeCount)
	}
	if queue.RevealCall(call, time.Second); queue.CountFreeSlots() != freeCount+1 || queue.GetCallDuration() != time.Second {
		t.Fatalf("after RevealCall, %d slots are free and a call takes %v, expected %d and 1s", queue.CountFreeSlots(), queue.GetCallDuration(), freeCount+1)
	}
}

func TestJudgeThatHangsAfterFastCallsHasNoFreeSlots(t *testing.T) {
	h := newQueueHarness()
	h.FinishCall(h.addCalls("client", 1, time.Hour)[0], nil, 10*time.Millisecond)
	calls := h.addCalls("client", 10, time.Hour)
	if h.Tick(10 * time.Millisecond); h.CountFreeSlots() != 392 {
		t.Errorf("%d slots are free while calls take 10 ms, expected 392", h.CountFreeSlots())
	}
	if h.Tick(2 * time.Second); h.CountFreeSlots() != -6 {
		t.Errorf("%d slots are free after 2 s without an answer, expected -6", h.CountFreeSlots())
	}
	if h.FinishCall(calls[0], nil, 2*time.Second); h.CountFreeSlots() <= 0 {
		t.Errorf("%d slots are free after an answer, expected some", h.CountFreeSlots())
	}
}

func TestJudgeQueueIsFairAndStartsOverdueCallsLast(t *testing.T) {
	h := newQueueHarness()
	flood := h.addCalls("flood", 6, time.Hour)
	overdue, quiet := h.addCalls("late", 1, 15*time.Second), h.addCalls("quiet", 1, time.Hour)
	if h.RemoveCall(flood[4]); len(h.started) != 2 || h.CountFreeSlots() != -1 {
		t.Fatalf("%d calls run with %d free slots, expected 2 and -1", len(h.started), h.CountFreeSlots())
	}
	for index := 0; index < len(h.started); index++ {
		h.FinishCall(h.started[index], nil, 10*time.Second)
	}
	if !slices.Equal(h.started, []*Call{flood[0], flood[1], flood[2], quiet[0], flood[3], flood[5], overdue[0]}) || h.CountFreeSlots() != 3 {
		t.Errorf("the order of the %d calls is wrong, or the %d free slots, expected 3", len(h.started), h.CountFreeSlots())
	}
}

func TestRateLimitPausesTheJudgeQueue(t *testing.T) {
	h := newQueueHarness()
	calls := h.addCalls("a", 4, time.Hour)
	h.FinishCall(calls[0], &judge.TransientError{IsRateLimit: true, RetryAfter: 2 * tick}, 0)
	h.AddCall(calls[0], tick)
	if h.Tick(tick); len(h.started) != 2 {
		t.Fatalf("%d calls started during the pause", len(h.started)-2)
	}
	if h.Tick(2 * tick); !slices.Equal(h.started[2:], calls[:1]) {
		t.Errorf("%d calls started after the pause, expected only the repeated one", len(h.started)-2)
	}
}

func TestFalseStorageDelaysCannotExcludeTheHonestIngresses(t *testing.T) {
	const validatorCount, preferredCount = 64, 8
	leaders := slices.Collect(validatorset.NewRange(validatorCount).All())
	slices.Reverse(leaders)
	for name, test := range map[string]struct {
		liars validatorset.Set
		// maxIndex bounds the preferred validators, and so the number of exclusions.
		maxIndex uint32
	}{
		"other liars":     {validatorset.New(50, 51, 52, 53, 54), preferredCount - 1},
		"preferred liars": {validatorset.NewRange(5), preferredCount - 1 + validatorCount/2},
	} {
		steering := NewSteering(leaders)
		var preferred []uint32
		for range 1000 {
			credits := NewCredits(0, validatorCount)
			for _, active := range preferred[max(len(preferred)-minPreferredCount, 0):] {
				credits.RecordBallot(int(active), 1, &pb.Credit{StorageDelayMs: 60}, 0)
			}
			for liar := range test.liars.All() {
				credits.RecordBallot(liar, 2, &pb.Credit{StorageDelayMs: 1}, 0)
			}
			if preferred, _ = steering.SelectIngresses(Sample{Interval: tick}, credits, validatorset.Set{}, preferredCount); slices.Max(preferred) > test.maxIndex {
				t.Errorf("%s: the preferred ingresses are %d, expected none above %d", name, preferred, test.maxIndex)
				break
			}
		}
	}
}
