package client

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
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
	// refusalLifetime is the time for which a refusal counts toward the quorum, so liars prolong pacing by at most that.
	refusalLifetime = 5 * time.Second
	// A call asks for its turn later by its age divided by ageDivisor, so the newest goes first, as in window.
	ageDivisor = 100
)

// pacer makes the submissions of one client share their backoff once a quorum of endpoints has refused in a row,
// and for as long as a quorum has refused recently.
// A client with few calls never fills its window, so the retries of many such clients would take the validators' CPU time.
type pacer struct {
	// getQuorum returns a number of endpoints that includes an honest one.
	getQuorum func() int

	mutex sync.Mutex
	// interval is the mean time between attempts, or 0 if they are not paced.
	interval    time.Duration
	attemptedAt time.Time
	// jitter is the factor of interval until the next attempt.
	jitter float64
	// refusals holds the latest refusal of each endpoint.
	refusals map[*endpoint]refusal
	// admissionSequence is the number of admissions so far.
	admissionSequence uint64
	// admissionCount is the decayed number of admissions at admittedAt.
	admissionCount float64
	admittedAt     time.Time
}

type refusal struct {
	receivedAt        time.Time
	admissionSequence uint64
}

func newPacer(getQuorum func() int) *pacer {
	return &pacer{getQuorum: getQuorum, refusals: map[*endpoint]refusal{}}
}

// hasRecentQuorum reports whether a quorum has refused within refusalLifetime. The caller holds the mutex.
func (p *pacer) hasRecentQuorum() bool {
	maps.DeleteFunc(p.refusals, func(_ *endpoint, latest refusal) bool { return time.Since(latest.receivedAt) > refusalLifetime })
	return len(p.refusals) >= p.getQuorum()
}

// listRefusers returns the endpoints whose refusals keep the attempts paced.
func (p *pacer) listRefusers() []*endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.interval == 0 || !p.hasRecentQuorum() {
		return nil
	}
	return slices.Collect(maps.Keys(p.refusals))
}

// reserveAttempt returns 0 if a call that began at startedAt may send now, and otherwise the time after which it should ask again. p may be nil.
func (p *pacer) reserveAttempt(startedAt time.Time) time.Duration {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	interval := min(float64(p.interval), float64(maxOverloadBackoff)/(1+p.countRecentAdmissions()))
	if remaining := time.Duration(p.jitter*interval) - now.Sub(p.attemptedAt); p.interval > 0 && remaining > 0 && p.hasRecentQuorum() {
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
	p.refusals[source] = refusal{receivedAt: time.Now(), admissionSequence: p.admissionSequence}
	if !p.hasRecentQuorum() {
		return
	}
	consecutiveCount := 0
	for _, latest := range p.refusals {
		if latest.admissionSequence == p.admissionSequence {
			consecutiveCount++
		}
	}
	if p.interval > 0 || consecutiveCount >= p.getQuorum() {
		p.interval = min(max(2*p.interval, backoff), maxOverloadBackoff)
	}
}

func (p *pacer) recordAdmission() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.admissionSequence++
	p.admissionCount, p.admittedAt = p.countRecentAdmissions()+1, time.Now()
	if p.interval /= pacingDivisor; p.interval < minOverloadBackoff {
		p.interval = 0
	}
}

func (p *pacer) countRecentAdmissions() float64 {
	return p.admissionCount * math.Exp(-float64(time.Since(p.admittedAt))/float64(admissionDecayTime))
}
