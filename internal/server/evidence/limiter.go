package evidence

// limiter runs multi-step operations in arrival order, with a bounded number and total size at one time.
type limiter struct {
	maxActiveCount int
	activeCount    int
	activeBytes    uint64
	waiting        []operation
}

type operation struct {
	size uint64
	// start must lead to exactly one call of finish, which may be immediate.
	start func(finish func())
}

// submitOperation reports false if too many operations are waiting.
func (l *limiter) submitOperation(size uint64, start func(finish func())) bool {
	if len(l.waiting) >= maxWaitingPulls {
		return false
	}
	l.waiting = append(l.waiting, operation{size: size, start: start})
	l.startOperations()
	return true
}

func (l *limiter) startOperations() {
	for len(l.waiting) > 0 && l.activeCount < l.maxActiveCount && l.activeBytes < maxActivePullBytes {
		next := l.waiting[0]
		l.waiting[0] = operation{}
		l.waiting = l.waiting[1:]
		l.activeCount++
		l.activeBytes += next.size
		next.start(func() {
			l.activeCount--
			l.activeBytes -= next.size
			l.startOperations()
		})
	}
}
