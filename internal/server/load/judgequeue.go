package load

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
)

const (
	// The queue may hold what the judge completes in half of a call's duration, or in minQueueTime if that is longer.
	minQueueTime        = 2 * time.Second
	initialCallDuration = time.Second
	// A rate limit pauses the queue. If it lasts longer than maxPause, the calls fail instead, and are repeated after it.
	minPause, maxPause = 50 * time.Millisecond, time.Second
)

type callState uint8

const (
	callIdle callState = iota
	callQueued
	callRunning
	// callConcealed has ended, but keeps its slot and is reported as if it were running.
	callConcealed
	callRateLimited
)

// Call is one case for the judge. It keeps its position in the queue when it is repeated.
type Call struct {
	Client string
	// Deadline is the time after which a verdict is probably too late.
	Deadline time.Duration
	// Start calls the judge, and must lead to JudgeQueue.FinishCall after it has returned.
	Start func()
	// IsConcealed keeps the end of the call from affecting other calls, CountFreeSlots and GetCallDuration until RevealCall or RemoveCall,
	// because its duration can indicate its verdict. It may be set only if CanConcealCall.
	IsConcealed bool

	state                        callState
	hasFailed                    bool
	round, sequence, startNumber uint64
	startedAt, endedAt           time.Duration
}

// GetStartTime returns the time at which the call last left the queue.
func (c *Call) GetStartTime() time.Duration { return c.startedAt }

func compareCalls(a, b *Call) int {
	return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.sequence, b.sequence))
}

// JudgeQueue starts calls within the judge's concurrency limit and rate limits. Each round has one call of each
// waiting client, so one client's backlog does not delay another.
type JudgeQueue struct {
	getMaxConcurrency func() int
	// timely is sorted by compareCalls. overdue holds the calls that would miss their deadlines. They only get idle capacity,
	// and are not dropped because an outage extends a deadline.
	timely, overdue []*Call
	// lastRounds holds, while calls wait, the round of each client's latest.
	lastRounds      map[string]uint64
	round, sequence uint64
	// counts holds the number of calls in each state but callIdle.
	counts [callRateLimited + 1]int
	// concealedCount is the number of calls with IsConcealed that hold a slot.
	concealedCount int
	concurrency    concurrencyLimit
	callDuration   time.Duration
	// startTimeSum covers the running calls without IsConcealed, which would wait for finality. It may wrap around.
	startTimeSum time.Duration
	pausedUntil  time.Duration
	// saturatedTime is the time from lastStartedAt to the last Tick if all slots were in use then, and otherwise 0.
	lastStartedAt, saturatedTime time.Duration
}

// NewJudgeQueue returns an empty queue. getMaxConcurrency returns 0 if the judge has no known limit.
func NewJudgeQueue(getMaxConcurrency func() int) *JudgeQueue {
	return &JudgeQueue{
		getMaxConcurrency: getMaxConcurrency, lastRounds: map[string]uint64{}, concurrency: newConcurrencyLimit(),
	}
}

func (q *JudgeQueue) getConcurrency() int {
	return min(int(q.concurrency.value), cmp.Or(q.getMaxConcurrency(), math.MaxInt32))
}

func (q *JudgeQueue) setState(call *Call, state callState) {
	q.counts[call.state]--
	q.counts[state]++
	if call.IsConcealed {
		q.concealedCount += countSlots(state) - countSlots(call.state)
	} else {
		q.startTimeSum += time.Duration(countSlots(state)-countSlots(call.state)) * call.startedAt
	}
	call.state = state
}

func countSlots(state callState) int {
	if state == callRunning || state == callConcealed {
		return 1
	}
	return 0
}

func (q *JudgeQueue) countUsedSlots() int { return q.counts[callRunning] + q.counts[callConcealed] }

// CanConcealCall reports whether a concealed call would start at once. Such calls get at most half of the slots,
// because those of an orphaned block keep theirs until they are removed.
func (q *JudgeQueue) CanConcealCall(now time.Duration) bool {
	return q.counts[callQueued] == 0 && q.canStartCall(now) && q.concealedCount < q.getConcurrency()/2
}

func (q *JudgeQueue) canStartCall(now time.Duration) bool {
	return now >= q.pausedUntil && q.countUsedSlots() < q.getConcurrency()
}

func (q *JudgeQueue) startCall(call *Call, now time.Duration) {
	call.startedAt, q.round = now, max(q.round, call.round)
	q.setState(call, callRunning)
	q.concurrency.recordStart(call)
	q.lastStartedAt, q.saturatedTime = now, 0
	call.Start()
}

// AddCall starts or queues a call that is neither queued nor running.
func (q *JudgeQueue) AddCall(call *Call, now time.Duration) {
	isNew := call.sequence == 0
	if isNew {
		q.sequence++
		call.sequence = q.sequence
	}
	if q.counts[callQueued] == 0 && q.canStartCall(now) {
		q.startCall(call, now)
		return
	}
	if isNew {
		call.round = max(q.round, q.lastRounds[call.Client]) + 1
		q.lastRounds[call.Client] = call.round
	}
	q.setState(call, callQueued)
	index, _ := slices.BinarySearchFunc(q.timely, call, compareCalls)
	q.timely = slices.Insert(q.timely, index, call)
	q.startQueued(now)
}

// RemoveCall withdraws a call unless it is running.
func (q *JudgeQueue) RemoveCall(call *Call) (wasQueued bool) {
	if wasQueued = call.state == callQueued; wasQueued {
		if index, isFound := slices.BinarySearchFunc(q.timely, call, compareCalls); isFound {
			q.timely = slices.Delete(q.timely, index, index+1)
		} else {
			q.overdue = slices.DeleteFunc(q.overdue, func(other *Call) bool { return other == call })
		}
	}
	if call.state != callRunning {
		q.setState(call, callIdle)
	}
	return wasQueued
}

// FinishCall records the end of a running call. After a rate limit it counts as load until AddCall or RemoveCall.
func (q *JudgeQueue) FinishCall(call *Call, err error, now time.Duration) {
	q.setState(call, callIdle)
	switch call.endedAt, call.hasFailed = now, err != nil; {
	case call.IsConcealed && !judge.IsRateLimit(err):
		q.setState(call, callConcealed)
	case err == nil:
		q.recordSuccess(call, now)
	case judge.IsRateLimit(err):
		q.setState(call, callRateLimited)
		delay := max(judge.GetRetryDelay(err), minPause)
		if q.concurrency.recordRateLimit(call, now, delay, q.countUsedSlots()); delay <= maxPause {
			q.pausedUntil = max(q.pausedUntil, now+delay)
		}
	}
	q.startQueued(now)
}

func (q *JudgeQueue) recordSuccess(call *Call, now time.Duration) {
	duration := call.endedAt - call.startedAt
	q.callDuration = cmp.Or(q.callDuration, duration)
	q.callDuration = max(q.callDuration+(duration-q.callDuration)/16, time.Millisecond)
	q.concurrency.raiseValue(now, 1)
}

// RevealCall clears IsConcealed, and records the end of the call if that has passed.
func (q *JudgeQueue) RevealCall(call *Call, now time.Duration) {
	if !call.IsConcealed {
		return
	}
	q.concealedCount -= countSlots(call.state)
	q.startTimeSum += time.Duration(countSlots(call.state)) * call.startedAt
	if call.IsConcealed = false; call.state == callConcealed {
		if q.setState(call, callIdle); !call.hasFailed {
			q.recordSuccess(call, now)
		}
		q.startQueued(now)
	}
}

// Tick must be called a few times per second.
func (q *JudgeQueue) Tick(now time.Duration) {
	q.concurrency.raiseValue(now, recoveryFactor)
	q.startQueued(now)
	if q.saturatedTime = 0; q.countUsedSlots() >= q.getConcurrency() {
		q.saturatedTime = now - q.lastStartedAt
	}
}

func (q *JudgeQueue) startQueued(now time.Duration) {
	for q.counts[callQueued] > 0 && q.canStartCall(now) {
		if len(q.timely) == 0 {
			q.startCall(takeFirst(&q.overdue), now)
		} else if call := takeFirst(&q.timely); now+q.callDuration > call.Deadline {
			q.overdue = append(q.overdue, call)
		} else {
			q.startCall(call, now)
		}
	}
	if q.counts[callQueued] == 0 {
		clear(q.lastRounds)
	}
}

func takeFirst(calls *[]*Call) *Call {
	first := (*calls)[0]
	(*calls)[0] = nil
	*calls = (*calls)[1:]
	return first
}

// CountFreeSlots returns the number of further cases that the judge would start soon. It is negative if the queue is too long.
func (q *JudgeQueue) CountFreeSlots() int {
	// A call that hangs never enters callDuration, but each running call has taken at least saturatedTime.
	queuedPerCall := max(float64(minQueueTime)/float64(max(cmp.Or(q.callDuration, initialCallDuration), q.saturatedTime)), 0.5)
	return int(float64(q.getConcurrency())*(1+queuedPerCall)) - q.counts[callQueued] - q.countUsedSlots() - q.counts[callRateLimited]
}

// GetCallDuration returns the moving average of the duration of a successful call, or 0.
func (q *JudgeQueue) GetCallDuration() time.Duration { return q.callDuration }

// GetJudgeTime returns GetCallDuration or, if that is longer, the mean age of the running calls that are not concealed.
// It therefore shows a slow judge before its first answer.
func (q *JudgeQueue) GetJudgeTime(now time.Duration) time.Duration {
	count := time.Duration(q.countUsedSlots() - q.concealedCount)
	return max(q.callDuration, (count*now-q.startTimeSum)/max(count, 1))
}
