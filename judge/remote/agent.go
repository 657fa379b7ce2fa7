package remote

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/resumable"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrUnavailable means that the agent is down or busy and has not assessed the case. The call may be repeated.
var ErrUnavailable = errors.New("agent is unavailable")

// agent distributes the cases of one judge version over its endpoints.
//
// Invariant: a case is at one endpoint at a time, and moves only after a failure that the endpoint reports as independent
// of the case, or that its probe shows too. A race between two calls would favor the faster verdict, and so be a second draw.
type agent struct {
	options Options
	// mutex guards the remaining fields, and those of the endpoints, their connections and their calls.
	mutex     sync.Mutex
	endpoints []*endpoint
	// changed is closed when a call or a probe ends, or an endpoint fails. It is nil while nothing waits.
	changed                             chan struct{}
	maxQueued, queuedCount, shadowCount int
	// hasAssessedProbe makes every error on the probe case a failure.
	hasAssessedProbe bool
	// hasUsableProbeAnswer makes an unusable answer to the probe case a failure too.
	hasUsableProbeAnswer bool
	// hasAssessedCase is set by the first answer to any other case.
	hasAssessedCase bool
	// initialUnusableCount counts the unusable answers to cases. It matters only until hasAssessedCase.
	initialUnusableCount int
	clock                healthClock
}

// waitUntil requires the mutex, and releases it while it waits.
func (a *agent) waitUntil(ctx context.Context, isReady func() bool) error {
	for ctx.Err() == nil && !isReady() {
		if a.changed == nil {
			a.changed = make(chan struct{})
		}
		changed := a.changed
		a.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		a.mutex.Lock()
	}
	return ctx.Err()
}

func (a *agent) notifyWaiters() {
	if a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// selectEndpoint returns the usable endpoint outside excluded with the lowest share of its slots in use, which may be full.
// Without one, it returns the cause that ends first.
func (a *agent) selectEndpoint(excluded []*endpoint) (selected *endpoint, cause error) {
	now := time.Now()
	for _, candidate := range a.endpoints {
		switch err := candidate.checkUsable(now); {
		case slices.Contains(excluded, candidate):
		case err != nil:
			if cause == nil || judge.GetRetryDelay(err) < judge.GetRetryDelay(cause) {
				cause = err
			}
		case selected == nil || candidate.usedSlotCount*selected.maxConcurrency < selected.usedSlotCount*candidate.maxConcurrency:
			selected = candidate
		}
	}
	if selected != nil {
		return selected, nil
	}
	return nil, cause
}

// sumConcurrency leaves out the failed endpoints, unless all have failed.
func (a *agent) sumConcurrency() int {
	var total, working int
	for _, e := range a.endpoints {
		if total += e.maxConcurrency; e.fault == nil {
			working += e.maxConcurrency + e.slotlessCount + e.confirmingCount
		}
	}
	if working == 0 {
		return total
	}
	return working
}

// acquireEndpoint returns an endpoint with a free slot. Only a live case waits for one, in a bounded queue.
func (a *agent) acquireEndpoint(ctx context.Context, excluded []*endpoint, isLive bool) (selected *endpoint, err error) {
	isDecided := func() bool {
		selected, err = a.selectEndpoint(excluded)
		return selected == nil || selected.usedSlotCount < selected.maxConcurrency
	}
	switch {
	case isDecided() && (isLive || a.queuedCount == 0):
		return selected, err
	case !isLive:
		return nil, newOverloadError("live proposals use all of max_concurrency")
	case a.queuedCount >= a.maxQueued:
		selected.logWarning("the agent's queue is full")
		return nil, newOverloadError("max_queued cases are waiting")
	}
	a.queuedCount++
	defer func() { a.queuedCount-- }()
	if waitErr := a.waitUntil(ctx, isDecided); waitErr != nil {
		return nil, waitErr
	}
	return selected, err
}

// judgeWithFailover tries each endpoint at most once. It requires the mutex, and releases it while it waits.
func (a *agent) judgeWithFailover(ctx context.Context, c *justification.Case, isLive bool, checkDelivery func(context.Context) error) (judge.Judgment, error) {
	id := a.identifyCall(c, isLive)
	var tried []*endpoint
	hasAlternative := func() bool {
		next, _ := a.selectEndpoint(tried)
		return next != nil
	}
	for {
		target, err := a.acquireEndpoint(ctx, tried, isLive)
		if err != nil {
			return judge.Judgment{}, err
		}
		tried = append(tried, target)
		result := target.runCall(ctx, &call{id: id, isLive: isLive, hasAlternative: hasAlternative, checkDelivery: checkDelivery}, c)
		isDueToCase := result.kind == resultCaseError || result.kind == resultTimeout
		if isDueToCase || result.kind == resultAssessed || ctx.Err() != nil || !hasAlternative() {
			return result.judgment, result.err
		}
	}
}

// identifyCall is specific to the validator, so that validators which share an agent get independent verdicts.
func (a *agent) identifyCall(c *justification.Case, isLive bool) (id signing.Digest) {
	if !isLive || c.ProposalID == id || a.options.Key == nil {
		_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
		return id
	}
	caseID := resumable.IdentifyCase(c)
	return signing.Hash("judge-call", a.options.Key.GetPublicKey(), caseID[:])
}

func (a *agent) judgeLive(ctx context.Context, c *justification.Case, checkDelivery func(context.Context) error) (judge.Judgment, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.judgeWithFailover(ctx, c, true, checkDelivery)
}

// judgeShadow uses at most half of the slots, and takes none while a live case waits.
func (a *agent) judgeShadow(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.waitUntil(ctx, func() bool { return a.shadowCount < a.sumConcurrency()/2 }); err != nil {
		return judge.Judgment{}, err
	}
	a.shadowCount++
	defer a.notifyWaiters()
	defer func() { a.shadowCount-- }()
	a.mutex.Unlock()
	c = shiftToPresent(c, time.Now(), a.options.SignatureLifetime)
	a.mutex.Lock()
	return a.judgeWithFailover(ctx, c, false, nil)
}

func (a *agent) judgeProbe(ctx context.Context, _ *justification.Case) (judge.Judgment, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, e := range a.endpoints {
		// The probe that has ended a failure spares the validator the duration of another one.
		if e.hasUnreportedRecovery {
			e.hasUnreportedRecovery = false
			return e.probeResult.judgment, e.probeResult.err
		}
	}
	result := a.awaitProbe(ctx, a.endpoints...)
	return result.judgment, result.err
}

// awaitProbe probes the targets, and returns the first assessment or else the best result. It requires the mutex, and releases it while it waits.
func (a *agent) awaitProbe(ctx context.Context, targets ...*endpoint) (best callResult) {
	requestedAt := a.getHealthTime()
	for _, e := range targets {
		e.requestProbe()
	}
	err := a.waitUntil(ctx, func() bool {
		best = callResult{kind: resultCanceled}
		isComplete := true
		for _, e := range targets {
			if result, isKnown := e.findProbeResult(requestedAt); !isKnown {
				isComplete = false
			} else if result.kind < best.kind {
				best = result
			}
		}
		return isComplete || best.kind == resultAssessed
	})
	if err != nil {
		return callResult{kind: resultCanceled, err: err}
	}
	return best
}

func newFailureJudgment(version string, reason pb.AbstentionReason) judge.Judgment {
	return judge.Judgment{Version: version, Vote: judge.NewAbstention(reason)}
}
