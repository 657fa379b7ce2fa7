package client

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// pacingDivisor shortens the interval after an admission, and a refusal doubles it. So a lasting overload costs two refusals per admission.
	pacingDivisor = 4
	// With admissionDecayTime, a client may always attempt twice as often as it was recently admitted.
	admissionDecayTime = 2 * maxOverloadBackoff
	// Only a refusal that names more than maxUnpacedRetryDelay indicates a shortage of CPU time. One for full judges does not.
	maxUnpacedRetryDelay = 250 * time.Millisecond
	// pacingTimeout is the time after the latest refusal at which pacing ends.
	pacingTimeout = 10 * time.Second
	// A call asks for its turn later by its age divided by ageDivisor, so the newest goes first, as in window.
	ageDivisor = 100
)

// pacer makes the submissions of one client share their backoff once refusalQuorum endpoints have refused in a row.
// A client with few calls never fills its window, so the retries of many such clients would take the validators' CPU time.
type pacer struct {
	refusalQuorum int

	mutex sync.Mutex
	// interval is the mean time between attempts, or 0 if they are not paced.
	interval               time.Duration
	attemptedAt, refusedAt time.Time
	// jitter is the factor of interval until the next attempt.
	jitter   float64
	refusers map[*endpoint]bool
	// admissionCount is the decayed number of admissions at admittedAt.
	admissionCount float64
	admittedAt     time.Time
}

func newPacer(refusalQuorum int) *pacer {
	return &pacer{refusalQuorum: refusalQuorum, refusers: map[*endpoint]bool{}}
}

// reserveAttempt returns 0 if a call that began at startedAt may send now, and otherwise the time after which it should ask again. p may be nil.
func (p *pacer) reserveAttempt(startedAt time.Time) time.Duration {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.refusedAt) > pacingTimeout {
		p.interval = 0
		clear(p.refusers)
	}
	interval := min(float64(p.interval), float64(maxOverloadBackoff)/(1+p.countRecentAdmissions()))
	if remaining := time.Duration(p.jitter*interval) - now.Sub(p.attemptedAt); p.interval > 0 && remaining > 0 {
		// An admission may shorten the interval meanwhile.
		return min(remaining, congestionInterval) + min(now.Sub(startedAt)/ageDivisor, minOverloadBackoff)
	}
	p.attemptedAt, p.jitter = now, (1+rand.Float64())/2
	return 0
}

// recordRefusal takes the backoff of the call that source has refused.
func (p *pacer) recordRefusal(source *endpoint, backoff time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.refusers[source], p.refusedAt = true, time.Now(); p.interval > 0 || len(p.refusers) >= p.refusalQuorum {
		p.interval = min(max(2*p.interval, backoff), maxOverloadBackoff)
	}
}

func (p *pacer) recordAdmission() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.refusers)
	p.admissionCount, p.admittedAt = p.countRecentAdmissions()+1, time.Now()
	if p.interval /= pacingDivisor; p.interval < minOverloadBackoff {
		p.interval = 0
	}
}

func (p *pacer) countRecentAdmissions() float64 {
	return p.admissionCount * math.Exp(-float64(time.Since(p.admittedAt))/float64(admissionDecayTime))
}
