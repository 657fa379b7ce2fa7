package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// pullDelay is the time after admission for which a missing push is assumed to be in transit.
	pullDelay = 400 * time.Millisecond
	// It grows by twice the lateness of the ingress's pushes, up to maxPushLateness, because a pull would be as slow.
	maxPushLateness = 5 * time.Second
	// After as long again, a push that enough others have received is lost, so its pull is no additional work.
	// maxLossDelay bounds that second wait, which would otherwise end after the default evidence timeout.
	maxLossDelay = time.Second
	// After each checkWideningDelay, a further group of a bundle's readers checks an attempt that lacks only checks.
	checkWideningDelay = 300 * time.Millisecond
	checkGroupSize     = 16
	// outsideCheckDelay replaces it outside the panel. It is long because a check needs a pull there.
	outsideCheckDelay = 3 * time.Second

	// A reconciliation starts baseFallbackCount pulls and extra checks, one more for each attemptsPerFallback new attempts,
	// and one for each lost push, up to maxLostCount.
	baseFallbackCount   = 16
	attemptsPerFallback = 16
	maxLostCount        = 512
	// If pulls take longer than maxPullDelay, the count falls with the square of their delay, down to minFallbackCount.
	maxPullDelay     = 300 * time.Millisecond
	minFallbackCount = 2
)

// queueFallback queues the pull or the extra check that an admitted attempt needs at this age, if any.
func (v *Voter) queueFallback(t *task, age time.Duration) {
	attempt := t.admitted
	if t.promptHolders.IsEmpty() && attempt.StoredBy.Count() > v.config.Log.Committee.GetFaultTolerance()+v.config.Log.ByzantineCount {
		t.promptHolders = attempt.StoredBy
	}
	isReader := t.header != nil || v.isAsked(t)
	checkGroup := (int(t.id[0]) + v.config.Self) % len(v.config.Log.Validators) / checkGroupSize
	needsCheck := !t.isEvidenceChecked && !attempt.IsAvailable() && attempt.StoredBy.Count() >= v.config.Log.Committee.GetQuorumSize() &&
		(isReader && age >= time.Duration(1+checkGroup)*checkWideningDelay || age >= outsideCheckDelay)
	// A bundle that arrived before its configuration is authenticated by a check.
	needsCheck = needsCheck || t.judged != nil && !t.isAuthentic
	lacksEvidence := t.shardSyncNumber == 0 || t.lacksBundle() && isReader
	if !lacksEvidence && !needsCheck {
		return
	}
	linkDelay := evidence.EstimateLinkDelay(attempt.Header.GetEncoding().GetPackedSize(), v.config.Log.Parameters)
	if linkDelay > 0 && v.config.IsReceivingBulk != nil && !v.config.IsReceivingBulk() { // On an idle link, the push is not in transit.
		linkDelay = 0
	}
	for ingress := range attempt.GetIngresses().All() {
		delay := pullDelay + linkDelay + min(2*v.evidence.GetPushLateness(ingress), maxPushLateness)
		if lacksEvidence && age >= delay+min(delay, maxLossDelay) && attempt.StoredBy.Count() > v.config.Log.Committee.GetFaultTolerance() {
			v.fallbacks.lostCount++
		}
		if lacksEvidence && age >= delay || needsCheck && !lacksEvidence {
			v.fallbacks.responseTime = v.evidence.GetPullDelay()
			v.fallbacks.queueFallback(ingress, func() bool { return v.evidence.Require(t.id, attempt.Header, attempt.StoredBy, needsCheck) })
		}
	}
}

// fallbackBudget bounds the work that timeouts cause. Under overload everything is late, so without a bound
// the fallbacks would multiply the load. Each ingress gets an equal share, so a faulty one delays only its own attempts.
type fallbackBudget struct {
	// admittedCount counts the attempts that were admitted since the last run.
	admittedCount int
	// lostCount counts the queued fallbacks that replace a lost push.
	lostCount int
	// responseTime is the time that pulls currently take.
	responseTime time.Duration
	// queues holds, by ingress, functions that report whether they started any work.
	queues      [validatorset.MaxValidators][]func() bool
	queuedCount int
	nextIngress int
	// missing lists the tasks that TakeMissingEvidence counted last.
	missing []*task
}

func (b *fallbackBudget) queueFallback(ingress int, start func() bool) {
	b.queues[ingress] = append(b.queues[ingress], start)
	b.queuedCount++
}

// runFallbacks starts the queued fallbacks round-robin by ingress, and discards those that exceed the budget.
func (b *fallbackBudget) runFallbacks() {
	scale := float64(maxPullDelay) / float64(max(b.responseTime, maxPullDelay))
	remainingCount := max(int(float64(baseFallbackCount+b.admittedCount/attemptsPerFallback+min(b.lostCount, maxLostCount))*scale*scale), minFallbackCount)
	for ; remainingCount > 0 && b.queuedCount > 0; b.nextIngress = (b.nextIngress + 1) % len(b.queues) {
		for queue, isStarted := &b.queues[b.nextIngress], false; len(*queue) > 0 && !isStarted; *queue = (*queue)[1:] {
			b.queuedCount--
			if isStarted = (*queue)[0](); isStarted {
				remainingCount--
			}
		}
	}
	*b = fallbackBudget{nextIngress: b.nextIngress, missing: b.missing}
}
