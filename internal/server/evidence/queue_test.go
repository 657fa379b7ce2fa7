package evidence

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

// blockedLoop starts jobs, and takes none of their results.
type blockedLoop struct {
	runloop.Scheduler
	startedCount int
}

func (l *blockedLoop) RunJob(runloop.Pool, func(), func()) { l.startedCount++ }

func TestBlockedLoopLeavesTheWorkersTheJobsOfManyAccounts(t *testing.T) {
	t.Parallel()
	const faultyCount, accountCount = 5, 32
	loop, maxRunningCount := &blockedLoop{}, getMaxRunningComputeJobs(64)
	queue := newJobQueue(loop, runloop.PoolEvidence, maxRunningCount, accountCount)
	submitJobs := func(firstAccount, endAccount, count int) {
		for index := range count * (endAccount - firstAccount) {
			queue.submitJob(firstAccount+index%(endAccount-firstAccount), &job{})
		}
	}
	if submitJobs(0, faultyCount, 1000); loop.startedCount != faultyCount*maxRunningAccountJobs || queue.hasBacklog(faultyCount) {
		t.Fatalf("%d flooding accounts have started %d jobs, expected %d each and no backlog",
			faultyCount, loop.startedCount, maxRunningAccountJobs)
	}
	if submitJobs(faultyCount, accountCount, 4); len(queue.waiting) != faultyCount {
		t.Fatalf("%d accounts wait, expected only the %d flooding ones", len(queue.waiting), faultyCount)
	}
	if submitJobs(faultyCount, accountCount, 4); loop.startedCount != maxRunningCount || !queue.hasBacklog(faultyCount) {
		t.Fatalf("%d jobs have started, expected %d and a backlog", loop.startedCount, maxRunningCount)
	}
}
