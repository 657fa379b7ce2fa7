package voting

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/justification"
)

const (
	// A check is costly from this estimate on, which is about 200 records.
	minCostlyCheckTime = 500 * time.Microsecond
	// These are the estimates for a byte that a predicate may read, and for any other byte of a bundle.
	checkTimePerEvaluatedByte, checkTimePerByte = 20 * time.Nanosecond, time.Nanosecond
	// After a check that took minSlowCheckTime, the client's next one counts as costly, whatever its estimate.
	minSlowCheckTime = 20 * time.Millisecond
	maxSlowClients   = 1024
)

// checkQueue runs the checks of cases outside the loop. Its methods are called on the loop.
//
// Invariant: costly checks share no job with others, start after the jobs of PoolVerdict, and occupy at most
// maxRunningCount workers. Among them the client with the least recent check time goes first.
// So a client's costly evidence delays that client. The tasks bound the number of waiting checks.
type checkQueue struct {
	scheduler                     runloop.Scheduler
	cheap                         *runloop.Batcher
	runningCount, maxRunningCount int
	// clients has those with waiting or running costly checks, in order of arrival.
	clients []*checkClient
	// virtualTime is that of the client that started last.
	virtualTime time.Duration
	slowClients map[string]bool
}

type checkClient struct {
	name         string
	waiting      []check
	runningCount int
	virtualTime  time.Duration
}

type check struct {
	client        string
	estimatedTime time.Duration
	work, done    func()
}

func newCheckQueue(scheduler runloop.Scheduler, coreCount int) *checkQueue {
	return &checkQueue{
		scheduler: scheduler, cheap: runloop.NewBatcher(scheduler, runloop.PoolVerdict),
		maxRunningCount: max(coreCount/2, 1), slowClients: map[string]bool{},
	}
}

// estimateCheckTime takes a case with its bundle, and reads only the manifest.
func estimateCheckTime(judged *justification.Case) time.Duration {
	total := time.Duration(len(judged.Change.GetContent())) * checkTimePerEvaluatedByte
	for _, item := range judged.Bundle.Manifest.GetItems() {
		byteTime := checkTimePerByte
		for _, obligation := range judged.Policy.Source.GetObligations() {
			if obligation.GetItemKind() == item.GetKind() {
				byteTime = checkTimePerEvaluatedByte
			}
		}
		total += time.Duration(item.GetSize()) * byteTime
	}
	return total
}

// runCheck runs c.work outside the loop, and then c.done.
func (q *checkQueue) runCheck(c check) {
	if c.estimatedTime < minCostlyCheckTime && !q.slowClients[c.client] {
		q.cheap.RunJob(q.measureCheck(c, func(time.Duration) {}))
		return
	}
	index := slices.IndexFunc(q.clients, func(client *checkClient) bool { return client.name == c.client })
	if index < 0 {
		index, q.clients = len(q.clients), append(q.clients, &checkClient{name: c.client, virtualTime: q.virtualTime})
	}
	q.clients[index].waiting = append(q.clients[index].waiting, c)
	q.startWaiting()
}

// measureCheck returns the two parts of a job for c. recordTime runs before c.done.
func (q *checkQueue) measureCheck(c check, recordTime func(time.Duration)) (work, done func()) {
	var duration time.Duration
	work = func() {
		startedAt := q.scheduler.GetElapsed()
		c.work()
		duration = q.scheduler.GetElapsed() - startedAt
	}
	return work, func() {
		if duration < minSlowCheckTime {
			delete(q.slowClients, c.client)
		} else {
			if len(q.slowClients) == maxSlowClients {
				clear(q.slowClients)
			}
			q.slowClients[c.client] = true
		}
		recordTime(duration)
		c.done()
	}
}

func (q *checkQueue) startWaiting() {
	for q.runningCount < q.maxRunningCount {
		var next *checkClient
		for _, client := range q.clients {
			if len(client.waiting) > 0 && (next == nil || client.virtualTime < next.virtualTime) {
				next = client
			}
		}
		if next == nil {
			return
		}
		q.startFirst(next)
	}
}

// startFirst charges the estimate at once, and any further time when the check ends.
func (q *checkQueue) startFirst(client *checkClient) {
	first := client.waiting[0]
	client.waiting[0], client.waiting = check{}, client.waiting[1:]
	q.virtualTime, client.virtualTime = max(q.virtualTime, client.virtualTime), client.virtualTime+first.estimatedTime
	q.runningCount, client.runningCount = q.runningCount+1, client.runningCount+1
	work, done := q.measureCheck(first, func(duration time.Duration) {
		client.virtualTime += max(duration-first.estimatedTime, 0)
		q.runningCount, client.runningCount = q.runningCount-1, client.runningCount-1
		if client.runningCount == 0 && len(client.waiting) == 0 {
			q.clients = slices.DeleteFunc(q.clients, func(other *checkClient) bool { return other == client })
		}
		q.startWaiting()
	})
	q.scheduler.RunJob(runloop.PoolEvidence, work, done)
}
