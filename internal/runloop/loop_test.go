package runloop

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// runWithLoop runs test with a started loop and a fake clock.
func runWithLoop(t *testing.T, test func(*testing.T, *Loop)) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		loop := StartWithClock(func() time.Duration { return time.Since(startTime) })
		defer loop.Wait()
		defer loop.Stop()
		test(t, loop)
	})
}

func TestTimersRunAtTheirDeadlinesInOrderOfCreation(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		var events []string
		loop.Post(LaneBulk, func() {
			for index, delay := range []time.Duration{3 * time.Second, time.Second, time.Second, 0, -time.Second} {
				loop.RunAfter(delay, func() { events = append(events, fmt.Sprint(index, " ", loop.GetElapsed())) })
			}
			events = append(events, "returned")
		})
		time.Sleep(time.Minute)
		synctest.Wait()
		if expected := []string{"returned", "3 0s", "4 0s", "1 1s", "2 1s", "0 3s"}; !slices.Equal(events, expected) {
			t.Errorf("events are %q, expected %q", events, expected)
		}
	})
}

func TestOrderingCallbackOvertakesABulkBacklog(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		bulkCount, bulkCountAtOrdering := 0, -1
		loop.Post(LaneOrdering, func() {
			loop.Post(LaneBulk, func() { loop.Post(LaneOrdering, func() { bulkCountAtOrdering = bulkCount }) })
			for range 1000 {
				loop.Post(LaneBulk, func() { bulkCount++ })
			}
		})
		synctest.Wait()
		if bulkCount != 1000 || bulkCountAtOrdering < 0 || bulkCountAtOrdering > maxBulkBatch {
			t.Errorf("the ordering callback ran after %d of %d bulk callbacks, expected at most %d of 1000", bulkCountAtOrdering, bulkCount, maxBulkBatch)
		}
	})
}

func TestCompletionsOvertakeABulkBacklogWithoutStarvingIt(t *testing.T) {
	t.Parallel()
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		const backlogCount = 1000
		bulkCount, bulkCountAtCompletion := 0, -1
		var repost func()
		repost = func() {
			if bulkCount < backlogCount {
				loop.PostCompletion(LaneBulk, repost)
			}
		}
		loop.Post(LaneOrdering, func() {
			loop.Post(LaneBulk, func() {
				loop.PostCompletion(LaneBulk, func() { bulkCountAtCompletion = bulkCount })
				for range 2 * maxBulkBatch {
					repost()
				}
			})
			for range backlogCount {
				loop.Post(LaneBulk, func() { bulkCount++ })
			}
		})
		synctest.Wait()
		if bulkCount != backlogCount || bulkCountAtCompletion < 0 || bulkCountAtCompletion > maxBulkBatch {
			t.Errorf("the completion ran after %d of %d bulk callbacks, expected at most %d of %d",
				bulkCountAtCompletion, bulkCount, maxBulkBatch, backlogCount)
		}
	})
}

func TestEndlessOrderingCallbacksAndTimersDoNotStarveBulk(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		var repost, rearm func()
		repost = func() { loop.Post(LaneOrdering, repost) }
		rearm = func() { loop.RunAfter(0, rearm) }
		loop.Post(LaneOrdering, repost)
		loop.Post(LaneOrdering, rearm)
		bulkCount := 0
		for range 100 {
			loop.Post(LaneBulk, func() { bulkCount++ })
		}
		loop.Post(LaneBulk, loop.Stop)
		loop.Wait()
		if bulkCount != 100 {
			t.Errorf("%d bulk callbacks ran, expected 100", bulkCount)
		}
	})
}

func TestConcurrentPostsRunOnceAndInOrder(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		const postCount = 2000
		counts := make([]int, 8)
		var posters sync.WaitGroup
		for poster := range counts {
			posters.Go(func() {
				for sequence := range postCount {
					loop.Post(Lane(poster%2), func() {
						if counts[poster] == sequence {
							counts[poster]++
						}
					})
				}
			})
		}
		posters.Wait()
		synctest.Wait()
		if slices.Min(counts) != postCount {
			t.Errorf("callbacks in order are %v, expected %d for each poster", counts, postCount)
		}
	})
}

func TestOrderingJobRunsWhileOtherPoolsAreBlocked(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		release := make(chan struct{})
		jobCount := 2 * max(runtime.GOMAXPROCS(0), diskWorkers)
		completed := map[Pool]int{}
		loop.Post(LaneBulk, func() {
			for range jobCount {
				loop.RunJob(PoolEvidence, func() { <-release }, func() { completed[PoolEvidence]++ })
				loop.RunJob(PoolDisk, func() { <-release }, func() { completed[PoolDisk]++ })
			}
			loop.RunJob(PoolOrdering, func() {}, func() { completed[PoolOrdering]++ })
		})
		synctest.Wait()
		if len(completed) != 1 || completed[PoolOrdering] != 1 {
			t.Errorf("completed jobs by pool are %v, expected only the ordering job", completed)
		}
		close(release)
		synctest.Wait()
		if completed[PoolEvidence] != jobCount || completed[PoolDisk] != jobCount {
			t.Errorf("completed jobs by pool are %v, expected %d in each blocked pool", completed, jobCount)
		}
	})
}

func TestStopDropsCallbacksAndWaitAwaitsRunningJobs(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		reportCallback := func() { t.Error("a callback ran after Stop") }
		isJobFinished := false
		loop.Post(LaneBulk, func() {
			loop.RunJob(PoolDisk, func() { time.Sleep(time.Minute); isJobFinished = true }, reportCallback)
			loop.RunAfter(time.Second, func() {
				loop.Post(LaneOrdering, reportCallback)
				loop.Stop()
			})
			loop.RunAfter(time.Second, reportCallback)
		})
		<-loop.GetStopped()
		loop.Post(LaneBulk, reportCallback)
		loop.Wait()
		if !isJobFinished {
			t.Error("Wait returned before the running job")
		}
	})
}

func TestObserverGetsUtilizationAndQueueingDelay(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		var totals [IntervalBulkWait + 1]time.Duration
		loop.Post(LaneOrdering, func() {
			loop.SetObserver(func(interval Interval, duration time.Duration) { totals[interval] += duration })
		})
		time.Sleep(7 * time.Second)
		loop.Post(LaneOrdering, func() {
			time.Sleep(time.Second)
			loop.Post(LaneBulk, func() {})
			time.Sleep(time.Second)
			loop.Post(LaneOrdering, func() {})
			time.Sleep(time.Second)
		})
		time.Sleep(3 * time.Second)
		synctest.Wait()
		if expected := [...]time.Duration{3 * time.Second, 7 * time.Second, time.Second, 2 * time.Second}; totals != expected {
			t.Errorf("the totals of the intervals are %v, expected %v", totals, expected)
		}
	})
}

func TestVerdictJobsOvertakeQueuedEvidenceJobs(t *testing.T) {
	runWithLoop(t, func(t *testing.T, loop *Loop) {
		release, isCompleted := make(chan struct{}), false
		defer close(release)
		loop.Post(LaneBulk, func() {
			for range runtime.GOMAXPROCS(0) + 10 {
				loop.RunJob(PoolEvidence, func() { <-release }, func() {})
			}
		})
		synctest.Wait()
		loop.Post(LaneBulk, func() { loop.RunJob(PoolVerdict, func() {}, func() { isCompleted = true }) })
		synctest.Wait()
		release <- struct{}{}
		if synctest.Wait(); !isCompleted {
			t.Error("the first free worker took an evidence job, expected the verdict job")
		}
	})
}

// In a bubble, time.Now has no monotonic reading, as after the year 2157, and a sleep steps only the wall clock.
func TestElapsedTimeIgnoresAStepOfTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := Start()
		defer loop.Wait()
		defer loop.Stop()
		time.Sleep(160 * 365 * 24 * time.Hour)
		if elapsed := loop.GetElapsed(); elapsed < 0 || elapsed > time.Hour {
			t.Errorf("the elapsed time is %v, expected that of the test", elapsed)
		}
	})
}
