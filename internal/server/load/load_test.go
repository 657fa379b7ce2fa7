package load

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const tick = 200 * time.Millisecond

// reserveAll returns the number of submissions, up to maxCount, that the gate admits.
func reserveAll(gate *Gate, client string, maxCount int) (count int) {
	for ; count < maxCount; count++ {
		if _, err := gate.Reserve(client); err != nil {
			break
		}
	}
	return count
}

func TestGateSharesAFullWindow(t *testing.T) {
	gate := NewGate()
	gate.SetLimits(Limits{MaxUnstored: 100, MaxPending: math.MaxInt32})
	if flood, second := reserveAll(gate, "flood", 1000), reserveAll(gate, "second", 1000); flood != 100 || second != 50 {
		t.Errorf("two clients got %d and %d slots, expected 100 and 50", flood, second)
	}
	overload, isOverload := errors.AsType[*OverloadError](gate.CheckClient("flood"))
	if !isOverload || overload.RetryAfter == 0 || !gate.TakeRefusal() || gate.CheckClient("quiet") != nil {
		t.Errorf("the flooding client gets %v and a quiet one %v, expected only the first to be refused, with a delay", overload, gate.CheckClient("quiet"))
	}
}

func TestGateTellsAQuietClientFromOnesThatFloodAllIngresses(t *testing.T) {
	gate := NewGate()
	gate.SetLimits(Limits{MaxUnstored: 2, MaxPending: math.MaxInt32})
	gate.RecordDecisions(append(slices.Repeat([]string{"a", "b", "c"}, 100), "quiet"))
	if counts := []int{reserveAll(gate, "a", 1), reserveAll(gate, "b", 1), reserveAll(gate, "c", 1), reserveAll(gate, "quiet", 1)}; !slices.Equal(counts, []int{1, 1, 0, 1}) {
		t.Errorf("the admitted counts are %d, expected a refusal of the third flooding client only", counts)
	}
}

func TestGateCountsAClientsProposalsAtAllIngresses(t *testing.T) {
	gate := NewGate()
	gate.SetLimits(Limits{MaxUnstored: 100, MaxPending: 90})
	gate.AddPending("flood", 500)
	gate.AddPending("quiet", 10)
	if !errors.Is(gate.CheckClient("flood"), ErrOverloaded) || gate.CheckClient("quiet") != nil {
		t.Errorf("the flooding client gets %v and the quiet one %v, expected only the first to be refused", gate.CheckClient("flood"), gate.CheckClient("quiet"))
	}
	if gate.AddPending("flood", -430); gate.CheckClient("flood") != nil {
		t.Errorf("error below the limit is %v", gate.CheckClient("flood"))
	}
}

// runPipeline offers one burst and a rate to a cluster that stores up to capacity per second after a constant delay, following 20 s
// of 500 per second at warmupDelay. It returns the refused count, and the mean rate and longest queue of the last 20 of 30 s.
func runPipeline(rate, burstSize, capacity int, warmupDelay, delay time.Duration) (refusedCount, storedRate, maxQueued int) {
	return runPipelineWithWindow(NewStorageWindow(16), rate, burstSize, capacity, warmupDelay, delay)
}

func runPipelineWithWindow(window *StorageWindow, rate, burstSize, capacity int, warmupDelay, delay time.Duration) (refusedCount, storedRate, maxQueued int) {
	const warmupTicks, ticksPerSecond = 100, int(time.Second / tick)
	var storedAt []time.Duration
	var admittedAt []time.Duration
	size := maxBurstSize
	for index := range warmupTicks + 150 {
		now, offeredCount, currentDelay := time.Duration(index)*tick, rate/ticksPerSecond, delay
		if index < warmupTicks {
			offeredCount, currentDelay = 500/ticksPerSecond, warmupDelay
		} else if index == warmupTicks+1 {
			offeredCount += burstSize
		}
		sample := Sample{Interval: tick, ActiveIngressCount: 5}
		measureOldest := func() Wait {
			earlierCount, _ := slices.BinarySearch(storedAt, admittedAt[0]+1)
			return Wait{Delay: now - admittedAt[0], QueueLength: len(storedAt) - earlierCount}
		}
		for ; len(admittedAt) > 0 && now-admittedAt[0] >= currentDelay && len(sample.Stored) < capacity/ticksPerSecond; admittedAt = admittedAt[1:] {
			sample.Stored, storedAt = append(sample.Stored, measureOldest()), append(storedAt, now)
		}
		admittedCount := min(max(size-len(admittedAt), 0), offeredCount)
		admittedAt = append(admittedAt, slices.Repeat([]time.Duration{now}, admittedCount)...)
		sample.ClusterOrderedCount = admittedCount
		sample.UnstoredCount, sample.IsClusterOverloaded = len(admittedAt), window.HasRefusedRecently()
		refusedCount += offeredCount - admittedCount
		sample.ClusterStoredCount, sample.HasRefused, sample.Oldest = len(sample.Stored), admittedCount < offeredCount, measureOldest()
		if size, _ = window.Update(sample); index >= warmupTicks+50 {
			storedRate, maxQueued = storedRate+len(sample.Stored), max(maxQueued, len(admittedAt))
		}
	}
	return refusedCount, storedRate / 20, maxQueued
}

func TestConstantDelayIsNotOverload(t *testing.T) {
	if refusedCount, _, _ := runPipeline(500, 0, 1000, tick, 1600*time.Millisecond); refusedCount != 0 {
		t.Errorf("%d submissions were refused, expected 0", refusedCount)
	}
}

func TestRefusedBurstDoesNotTurnAConstantDelayIntoAnOverload(t *testing.T) {
	if refusedCount, _, _ := runPipeline(500, 1000, 1000, tick, 1600*time.Millisecond); refusedCount == 0 || refusedCount > 1000 {
		t.Errorf("%d submissions were refused, expected only a part of the burst", refusedCount)
	}
}

func TestOverloadKeepsTheThroughputWithAShortQueue(t *testing.T) {
	if _, rate, maxQueued := runPipeline(5000, 0, 1000, tick, tick); rate < 950 || maxQueued > 500 {
		t.Errorf("%d per second were stored with up to %d waiting, expected at least 950 with at most 500", rate, maxQueued)
	}
	if _, rate, _ := runPipeline(5000, 0, 1000, tick, time.Second); rate < 400 {
		t.Errorf("with a longer delay too, %d per second were stored, expected at least 400", rate)
	}
}

func TestOverloadOfDistantValidatorsKeepsTheThroughput(t *testing.T) {
	if _, rate, _ := runPipeline(10_000, 0, 2000, 3*tick, 3*tick); rate < 1900 {
		t.Errorf("%d per second were stored, expected at least 1900", rate)
	}
}

func TestFalseDelayOfAnIdleClusterDoesNotThrottleDistantValidators(t *testing.T) {
	window := NewStorageWindow(16)
	window.Update(Sample{Interval: tick, ActiveIngressCount: 1, MedianDelay: time.Millisecond})
	if _, rate, _ := runPipelineWithWindow(window, 10_000, 0, 2000, 3*tick, 3*tick); rate < 1900 {
		t.Errorf("%d per second were stored, expected at least 1900", rate)
	}
}

func TestFewLateBundlesDoNotProlongTheLimitOfABacklog(t *testing.T) {
	var backlog EvidenceBacklog
	freeCount := backlog.CountFreeSlots(MissingEvidence{Count: 500, MaxAge: 5 * time.Second}, tick)
	if freeCount >= 0 {
		t.Errorf("a backlog leaves %d free slots, expected a negative count", freeCount)
	}
	for range overloadTimeout / tick {
		freeCount = backlog.CountFreeSlots(MissingEvidence{Count: 3, MaxAge: 5 * time.Second}, tick)
	}
	if freeCount != math.MaxInt32 {
		t.Errorf("three late bundles leave %d free slots, expected no limit", freeCount)
	}
}

func TestLiarsCannotLowerTheLimitAndReportsExpire(t *testing.T) {
	reports, needsAll := NewReports(0, 6), func(_, others validatorset.Set) bool { return others.IsEmpty() }
	for validator, limit := range []uint32{5000, 0, 0, 100, 200, 5000} {
		reports.RecordReport(validator, &pb.LoadReport{MaxPending: limit}, 0)
	}
	var waived validatorset.Set
	waived.Add(3)
	if limit, waivedLimit := reports.GetMaxPending(2, validatorset.Set{}, needsAll), reports.GetMaxPending(2, waived, needsAll); limit != 100 || waivedLimit != 200 {
		t.Errorf("the limit is %d, and %d without validator 3; expected 100 and 200", limit, waivedLimit)
	}
	if reports.UpdateOwn(&pb.LoadReport{MaxPending: 4900}, false, minReportInterval) || !reports.UpdateOwn(&pb.LoadReport{MaxPending: 3000}, false, minReportInterval) {
		t.Error("expected a broadcast for the large change only")
	}
	if reports.UpdateOwn(&pb.LoadReport{}, false, 3*idleReportInterval); reports.GetMaxPending(2, validatorset.Set{}, needsAll) != math.MaxInt32 {
		t.Error("expired reports still set a limit")
	}
}

func TestSteeringFollowsLoadAndHealth(t *testing.T) {
	steering, reports := NewSteering([]int{7, 6, 5, 4, 3, 2, 1, 0}), NewReports(0, 8)
	requirePreferred := func(rate int, avoided validatorset.Set, expected ...uint32) {
		t.Helper()
		var preferred []uint32
		for range 50 {
			preferred, _ = steering.SelectIngresses(Sample{Interval: tick, ClusterStoredCount: rate / 5}, reports, avoided, 0)
		}
		if !slices.Equal(preferred, expected) {
			t.Errorf("the preferred ingresses are %d, expected %d", preferred, expected)
		}
	}
	requirePreferred(380, validatorset.Set{}, 0, 1, 2, 3, 4)
	requirePreferred(100, validatorset.NewRange(1), 1, 2, 3)
	requirePreferred(100, validatorset.NewRange(7), 7, 0, 1)
	for validator, delayMs := range []uint32{1, 200, 50} {
		reports.RecordReport(validator, &pb.LoadReport{StorageDelayMs: delayMs}, 0)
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
			reports := NewReports(0, validatorCount)
			for _, active := range preferred[max(len(preferred)-minPreferredCount, 0):] {
				reports.RecordReport(int(active), &pb.LoadReport{StorageDelayMs: 60}, 0)
			}
			for liar := range test.liars.All() {
				reports.RecordReport(liar, &pb.LoadReport{StorageDelayMs: 1}, 0)
			}
			if preferred, _ = steering.SelectIngresses(Sample{Interval: tick}, reports, validatorset.Set{}, preferredCount); slices.Max(preferred) > test.maxIndex {
				t.Errorf("%s: the preferred ingresses are %d, expected none above %d", name, preferred, test.maxIndex)
				break
			}
		}
	}
}
