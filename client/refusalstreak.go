package client

import "time"

// An ingress is suspect once its streak has reached both limits. The refusals of one burst reach only the first.
const (
	maxRefusalStreakCount    = 8
	maxRefusalStreakDuration = 3 * time.Second
)

// refusalStreak counts the overload errors of an ingress since it last admitted a submission of this client.
type refusalStreak struct {
	count     int
	startedAt time.Time
}

// extendRefusalStreak makes later calls avoid an ingress that admits nothing. If the preferred ingresses are liars,
// each call would otherwise back off at all of them, and their refusals would keep the window at its minimum.
func (p *pool) extendRefusalStreak(ingress *endpoint) {
	p.mutex.Lock()
	streak := &ingress.refusals
	if streak.count++; streak.count == 1 {
		streak.startedAt = time.Now()
	}
	isSuspect := streak.count >= maxRefusalStreakCount && time.Since(streak.startedAt) >= maxRefusalStreakDuration
	p.mutex.Unlock()
	if isSuspect {
		p.markSuspect(ingress)
	}
}

func (p *pool) endRefusalStreaks(ingresses ...*endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, ingress := range ingresses {
		ingress.refusals = refusalStreak{}
	}
}
