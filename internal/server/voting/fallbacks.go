package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// pullDelay is the time after admission for which a missing push is assumed to be in transit.
	pullDelay = 400 * time.Millisecond
	// It grows by the lateness of the ingress's pushes, up to maxPushLateness, because a pull would be as slow.
	maxPushLateness = 3 * time.Second
	// checkWideningDelay is the time after which every reader of a bundle checks an attempt that lacks only checks.
	checkWideningDelay = 300 * time.Millisecond
	// outsideCheckDelay replaces it outside the panel. It is long because a check needs a pull there.
	outsideCheckDelay = 2 * time.Second

	// A reconciliation starts baseFallbackCount pulls and extra checks, and one more for each attemptsPerFallback new attempts.
	baseFallbackCount   = 32
	attemptsPerFallback = 16
)

// queueFallback queues the pull or the extra check that an admitted attempt needs at this age, if any.
func (v *Voter) queueFallback(t *task, age time.Duration) {
	attempt := t.admitted
	isReader := t.header != nil || v.isAsked(t)
	needsCheck := !t.isEvidenceChecked && !attempt.IsAvailable() && attempt.StoredBy.Count() >= v.config.Log.Committee.GetQuorumSize() &&
		(isReader && age >= checkWideningDelay || age >= outsideCheckDelay)
	// A bundle that arrived before its configuration is authenticated by a check.
	needsCheck = needsCheck || t.judged != nil && !t.isAuthentic
	lacksEvidence := t.shardSyncNumber == 0 || t.header == nil && isReader
	for ingress := range attempt.GetIngresses().All() {
		if lacksEvidence && age >= pullDelay+min(v.evidence.GetPushLateness(ingress), maxPushLateness) || needsCheck && !lacksEvidence {
			v.fallbacks.queueFallback(ingress, func() bool { return v.evidence.Require(t.id, attempt.Header, attempt.StoredBy, needsCheck) })
		}
	}
}

// fallbackBudget bounds the work that timeouts cause. Under overload everything is late, so without a bound
// the fallbacks would multiply the load. Each ingress gets an equal share, so a faulty one delays only its own attempts.
type fallbackBudget struct {
	// admittedCount counts the attempts that were admitted since the last run.
	admittedCount int
	// queues holds, by ingress, functions that report whether they started any work.
	queues      [validatorset.MaxValidators][]func() bool
	queuedCount int
	nextIngress int
}

func (b *fallbackBudget) queueFallback(ingress int, start func() bool) {
	b.queues[ingress] = append(b.queues[ingress], start)
	b.queuedCount++
}

// runFallbacks starts the queued fallbacks round-robin by ingress, and discards those that exceed the budget.
func (b *fallbackBudget) runFallbacks() {
	remainingCount := baseFallbackCount + b.admittedCount/attemptsPerFallback
	for ; remainingCount > 0 && b.queuedCount > 0; b.nextIngress = (b.nextIngress + 1) % len(b.queues) {
		for queue, isStarted := &b.queues[b.nextIngress], false; len(*queue) > 0 && !isStarted; *queue = (*queue)[1:] {
			b.queuedCount--
			if isStarted = (*queue)[0](); isStarted {
				remainingCount--
			}
		}
	}
	*b = fallbackBudget{nextIngress: b.nextIngress}
}
