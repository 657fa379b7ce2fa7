package evidence

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

// job is work for a pool.
type job struct {
	// cost is the number of bytes that work processes.
	cost uint64
	// prepare is optional and runs on the loop when the job leaves the queue.
	prepare    func()
	work, done func()
	next       *job
}

// jobQueue bounds the jobs in a pool and orders the others by start-time fair queuing over accounts,
// so a peer's backlog delays mostly that peer. Callers bound the number of waiting jobs.
type jobQueue struct {
	scheduler       runloop.Scheduler
	pool            runloop.Pool
	maxRunningCount int

	accounts     []jobAccount
	waiting      []*jobAccount // The accounts that have waiting jobs.
	virtualTime  uint64
	runningCount int
}

type jobAccount struct {
	first, last  *job
	virtualTime  uint64
	runningCost  uint64
	runningCount int
}

func newJobQueue(scheduler runloop.Scheduler, pool runloop.Pool, maxRunningCount, accountCount int) *jobQueue {
	return &jobQueue{scheduler: scheduler, pool: pool, maxRunningCount: maxRunningCount, accounts: make([]jobAccount, accountCount)}
}

func (q *jobQueue) submitJob(accountIndex int, j *job) {
	account := &q.accounts[accountIndex]
	if account.first == nil {
		account.first = j
		account.virtualTime = max(account.virtualTime, q.virtualTime)
		q.waiting = append(q.waiting, account)
	} else {
		account.last.next = j
	}
	account.last = j
	q.dispatchJobs()
}

func (q *jobQueue) isIdle() bool { return q.runningCount == 0 && len(q.waiting) == 0 }

// hasBacklog reports whether the pool is full and more than faultyCount accounts wait, which liars alone cannot cause.
func (q *jobQueue) hasBacklog(faultyCount int) bool {
	return q.runningCount >= q.maxRunningCount && len(q.waiting) > faultyCount
}

func (q *jobQueue) dispatchJobs() {
	for q.runningCount < q.maxRunningCount {
		selected := -1
		for index, account := range q.waiting {
			mayStart := account.runningCost < maxRunningCost && account.runningCount < maxRunningAccountJobs
			if mayStart && (selected < 0 || account.virtualTime < q.waiting[selected].virtualTime) {
				selected = index
			}
		}
		if selected < 0 {
			return
		}
		account := q.waiting[selected]
		j := account.first
		if account.first, j.next = j.next, nil; account.first == nil {
			account.last = nil
			q.waiting = slices.Delete(q.waiting, selected, selected+1)
		}
		q.startJob(account, j)
	}
}

func (q *jobQueue) startJob(account *jobAccount, j *job) {
	q.virtualTime = max(q.virtualTime, account.virtualTime)
	account.virtualTime += j.cost + recordOverhead
	account.runningCost += j.cost
	q.runningCount, account.runningCount = q.runningCount+1, account.runningCount+1
	if j.prepare != nil {
		j.prepare()
	}
	q.scheduler.RunJob(q.pool, j.work, func() {
		account.runningCost -= j.cost
		q.runningCount, account.runningCount = q.runningCount-1, account.runningCount-1
		j.done()
		q.dispatchJobs()
	})
}
