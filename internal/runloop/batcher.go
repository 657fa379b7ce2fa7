package runloop

// maxBatchedJobs lets a backlog spread over the workers of a pool.
const maxBatchedJobs = 16

// Batcher runs the short jobs of one turn of the loop as one job, which saves a hand-off to a worker and back for each.
// Its methods are called on the loop.
type Batcher struct {
	scheduler Scheduler
	pool      Pool
	jobs      []job
}

// NewBatcher returns a Batcher whose jobs run in pool.
func NewBatcher(scheduler Scheduler, pool Pool) *Batcher {
	return &Batcher{scheduler: scheduler, pool: pool}
}

// RunJob runs work outside the loop, then done on the loop.
func (b *Batcher) RunJob(work, done func()) {
	switch b.jobs = append(b.jobs, job{work: work, done: done}); len(b.jobs) {
	case 1:
		b.scheduler.RunAfter(0, b.flushJobs)
	case maxBatchedJobs:
		b.flushJobs()
	}
}

func (b *Batcher) flushJobs() {
	jobs := b.jobs
	if len(jobs) == 0 {
		return
	}
	b.jobs = make([]job, 0, maxBatchedJobs/2)
	b.scheduler.RunJob(b.pool, func() {
		for _, j := range jobs {
			j.work()
		}
	}, func() {
		for _, j := range jobs {
			j.done()
		}
	})
}
