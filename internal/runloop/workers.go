package runloop

import (
	"runtime"
	"sync"
)

type job struct{ work, done func() }

// workerPool starts jobs in order of arrival on a fixed number of goroutines.
type workerPool struct {
	loop           *Loop
	completionLane Lane

	mutex   sync.Mutex
	changed sync.Cond
	jobs    []job
}

func startWorkerPool(loop *Loop, completionLane Lane, workerCount int) *workerPool {
	p := &workerPool{loop: loop, completionLane: completionLane}
	p.changed.L = &p.mutex
	for range workerCount {
		loop.goroutines.Go(p.runWorker)
	}
	return p
}

func (p *workerPool) add(j job) {
	p.mutex.Lock()
	p.jobs = append(p.jobs, j)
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
			p.loop.Post(p.completionLane, j.done)
		}
		// Without a yield, a backlog of bulk jobs holds every core until the runtime preempts after 10 ms.
		if hasBacklog && p.completionLane == LaneBulk {
			runtime.Gosched()
		}
	}
}

// takeJob blocks until a job is queued. It returns the zero job once the loop has stopped.
func (p *workerPool) takeJob() (j job, hasBacklog bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.loop.isStopped.Load() {
		if len(p.jobs) > 0 {
			j, p.jobs[0] = p.jobs[0], job{}
			p.jobs = p.jobs[1:]
			return j, len(p.jobs) > 0
		}
		p.changed.Wait()
	}
	return job{}, false
}
