package load

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const blockInterval, maxOrderingDelay = 5 * time.Millisecond, 50 * time.Millisecond

// clusterModel connects the controllers of several ingresses to one queue with a fixed capacity. A proposal is stored
// half of baseDelay after its start, then passes the queue, which no storage delay shows, and then awaits its judges
// and the other half.
type clusterModel struct {
	controllers []*Controller
	random      *rand.Rand
	now         time.Duration
	// capacity is in proposals per second.
	capacity                        int
	baseDelay, judgeTime, roundTrip time.Duration
	// Nothing progresses before stalledUntil.
	stalledUntil, busyUntil, lastBlockAt time.Duration
	maxPending                           int

	events                      modelEvents
	changes                     []PendingChange
	ordered                     []int
	stored, decided             []string
	storagePause, decisionPause time.Duration
	statuses                    []Status
	pendingCount                int
	results                     map[string]*modelResult
}

// modelResult describes the proposals of one team that were decided or refused during one call of run.
type modelResult struct {
	latencies     []time.Duration
	refusedCount  int
	refusalDelays []time.Duration
	maxWait       time.Duration
}

func (r *modelResult) getPercentile(percent int) time.Duration {
	if slices.Sort(r.latencies); len(r.latencies) == 0 {
		return time.Hour
	}
	return r.latencies[(len(r.latencies)-1)*percent/100]
}

func (r *modelResult) String() string {
	return fmt.Sprintf("%d decided with a p50 of %v and a p99 of %v, %d refused, longest wait %v",
		len(r.latencies), r.getPercentile(50), r.getPercentile(99), r.refusedCount, r.maxWait)
}

type modelEvent struct {
	at  time.Duration
	run func()
}

type modelEvents []modelEvent

func (e modelEvents) Len() int           { return len(e) }
func (e modelEvents) Less(i, j int) bool { return e[i].at < e[j].at }
func (e modelEvents) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *modelEvents) Push(event any)    { *e = append(*e, event.(modelEvent)) }

func (e *modelEvents) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func newClusterModel(validatorCount, coreCount, ingressCount, capacity int, baseDelay time.Duration) *clusterModel {
	m := &clusterModel{
		random: rand.New(rand.NewPCG(1, 2)), capacity: capacity, baseDelay: baseDelay, maxPending: math.MaxInt32,
		statuses: make([]Status, ingressCount), results: map[string]*modelResult{},
	}
	for range ingressCount {
		m.controllers = append(m.controllers, NewController(ControllerConfig{
			CoreCount: coreCount, ValidatorCount: validatorCount, GetElapsed: func() time.Duration { return m.now },
		}))
	}
	return m
}

func (m *clusterModel) runAfter(delay time.Duration, run func()) {
	heap.Push(&m.events, modelEvent{m.now + delay, run})
}

func (m *clusterModel) getResult(team string) *modelResult {
	if m.results[team] == nil {
		m.results[team] = &modelResult{}
	}
	return m.results[team]
}

// submit offers one proposal, and drops it if it is refused.
func (m *clusterModel) submit(team, client string, ingress int, evaluationBytes int64) {
	controller, submittedAt := m.controllers[ingress], m.now
	var permit *Permit
	decide := func() {
		m.changes, m.decided = append(m.changes, PendingChange{Client: client, Count: -1}), append(m.decided, client)
		permit.RecordDecision()
		m.pendingCount--
		m.getResult(team).latencies = append(m.getResult(team).latencies, m.now-submittedAt)
	}
	refuse := func() {
		result := m.getResult(team)
		result.refusedCount++
		result.refusalDelays = append(result.refusalDelays, m.now-submittedAt)
	}
	store := func() {
		m.changes, m.stored = append(m.changes, PendingChange{Client: client, Count: 1}), append(m.stored, client)
		permit.RecordStorage()
		m.pendingCount++
		m.busyUntil = max(
			m.busyUntil,
			m.now,
		) + time.Duration(
			computeCost(evaluationBytes),
		)*time.Second/time.Duration(
			m.capacity,
		)
		m.runAfter(m.busyUntil-m.now+m.judgeTime+m.baseDelay/2, decide)
	}
	err := controller.CheckSubmission(client, 0, NoTimeout)
	if err == nil {
		permit, err = controller.AcquirePermit(client, 0, NoTimeout, func(err error) {
			if err != nil {
				refuse()
				return
			}
			m.getResult(team).maxWait = max(m.getResult(team).maxWait, m.now-submittedAt)
			m.runAfter(0, func() { permit.FinishPreparation(evaluationBytes) })
			orderingDelay := min(m.baseDelay/4, maxOrderingDelay+3*m.roundTrip)
			m.runAfter(orderingDelay, func() { m.ordered = append(m.ordered, ingress) })
			m.runAfter(m.baseDelay/2, store)
		})
	}
	if err != nil {
		refuse()
	}
}

// modelLoad has random arrivals at random ingresses. Its clients are named team-0, team-1 and so on.
type modelLoad struct {
	team              string
	rate, clientCount int
	evaluationBytes   int64
}

// run returns the results by team.
func (m *clusterModel) run(duration time.Duration, loads ...modelLoad) map[string]*modelResult {
	for _, load := range loads {
		m.getResult(load.team)
	}
	for end := m.now + duration; m.now < end; m.now += blockInterval {
		for _, load := range loads {
			for count := float64(load.rate) * blockInterval.Seconds(); count > m.random.Float64(); count-- {
				client := fmt.Sprint(load.team, "-", m.random.IntN(load.clientCount))
				m.submit(load.team, client, m.random.IntN(len(m.controllers)), load.evaluationBytes)
			}
		}
		if m.now >= m.stalledUntil {
			m.finalizeBlock()
		}
		if m.now%tick == 0 {
			m.updateControllers()
		}
	}
	results := m.results
	m.results = map[string]*modelResult{}
	return results
}

func (m *clusterModel) finalizeBlock() {
	m.lastBlockAt = m.now
	for len(m.events) > 0 && m.events[0].at <= m.now {
		heap.Pop(&m.events).(modelEvent).run()
	}
	if m.storagePause += blockInterval; len(m.stored) > 0 {
		m.storagePause = 0
	}
	if m.decisionPause += blockInterval; len(m.decided) > 0 {
		m.decisionPause = 0
	}
	for _, controller := range m.controllers {
		controller.RecordAttempts(m.ordered, m.stored)
		controller.RecordBlock(m.changes, m.decided)
	}
	m.changes, m.ordered, m.stored, m.decided = nil, nil, nil, nil
}

func (m *clusterModel) updateControllers() {
	conditions := Conditions{
		MaxPending:          m.maxPending,
		JudgeTime:           min(m.judgeTime, m.now/2),
		RoundTrip:           m.roundTrip,
		StallTime:           m.now - m.lastBlockAt,
		StoragePause:        m.storagePause,
		DecisionPause:       m.decisionPause,
		IsClusterOverloaded: slices.ContainsFunc(m.statuses, func(status Status) bool { return status.IsOverloaded }),
	}
	for index, controller := range m.controllers {
		m.statuses[index] = controller.Update(conditions)
	}
}
