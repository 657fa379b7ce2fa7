package runloop

import (
	"runtime"
	"sync"
)

type job struct {
	work, done func()
	pool       Pool
}

// getLane returns the priority of the job and of its completion.
func (j job) getLane() Lane {
	if j.pool == PoolOrdering || j.pool == PoolVerdict {
		return LaneOrdering
	}
	return LaneBulk
}

// workerPool starts jobs by lane and then in order of arrival, on a fixed number of goroutines.
type workerPool struct {
	loop *Loop

	mutex   sync.Mutex
	changed sync.Cond
	jobs    [LaneBulk + 1][]job
}

func startWorkerPool(loop *Loop, workerCount int) *workerPool {
	p := &workerPool{loop: loop}
	p.changed.L = &p.mutex
	for range workerCount {
		loop.goroutines.Go(p.runWorker)
	}
	return p
}

func (p *workerPool) add(j job) {
	p.mutex.Lock()
	p.jobs[j.getLane()] = append(p.jobs[j.getLane()], j)
	p.mutex.Unlock()
	p.changed.Signal()
}

func (p *workerPool) wakeWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.changed.Broadcast()
}

func (p *workerPool) runWorker() {
	for {
		j, hasBacklog := p.takeJob()
		if j.work == nil {
			return
		}
		j.work()
		if j.done != nil {
			p.loop.PostCompletion(j.getLane(), j.done)
		}
		// Without a yield, a backlog of bulk jobs holds every core until the runtime preempts after 10 ms.
		if hasBacklog && j.pool != PoolOrdering {
			runtime.Gosched()
		}
	}
}

// takeJob blocks until a job is queued. It returns the zero job once the loop has stopped.
func (p *workerPool) takeJob() (j job, hasBacklog bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.loop.isStopped.Load() {
		for lane, jobs := range p.jobs {
			if len(jobs) > 0 {
				j, jobs[0], p.jobs[lane] = jobs[0], job{}, jobs[1:]
				return j, len(p.jobs[LaneOrdering])+len(p.jobs[LaneBulk]) > 0
			}
		}
		p.changed.Wait()
	}
	return job{}, false
}
