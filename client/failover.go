package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

const (
	// baseHedgeDelay is the silence after which another validator is asked as well.
	baseHedgeDelay = time.Second
	// maxParallelRequests bounds the requests of one call, unless all of them have been unanswered for abandonFactor
	// hedge delays: then the slowest, or else the oldest, is replaced. With those to silent validators, the bound is maxRacingRequests.
	maxParallelRequests = 3
	abandonFactor       = 4
	// A submission replaces its oldest lookup after lookupTimeout instead.
	lookupTimeout = 400 * time.Millisecond
	// maxProgressDelay bounds the interval between the checks of a call that makes progress.
	maxProgressDelay = 3 * time.Second

	// A request over a new connection waits for the Go scheduler about goroutineSwitchesPerRequest times.
	goroutineSwitchesPerRequest = 30
	maxNormalSchedulingDelay    = 10 * time.Millisecond
	maxLocalBacklogDelay        = 10 * time.Second

	minBackoff         = 10 * time.Millisecond
	minOverloadBackoff = 100 * time.Millisecond
	maxBackoff         = time.Second
	// maxOverloadBackoff applies once many validators have refused. The retries of waiting calls take their CPU time.
	maxOverloadBackoff = 3 * time.Second
	// maxDomainBackoff is long because the submissions to a waiting domain accumulate.
	maxDomainBackoff = 5 * time.Second
	// slowTransferRate, in bytes per second, extends the hedge delay of large transfers.
	slowTransferRate = 2 << 20
	// defaultResponseBytes exceeds a page of the log or of a search.
	defaultResponseBytes = 6 << 20
)

// errHedgeUnneeded ends a hedged request that found no reason to distrust the requests in flight.
var errHedgeUnneeded = errors.New("request is still in progress")

// errNoAgreement ends an operation in which every endpoint made a claim, but too few the same one.
var errNoAgreement = errors.New("validators disagree")

func getTransferTime(transferBytes uint64) time.Duration {
	return time.Duration(transferBytes/(slowTransferRate/1000)) * time.Millisecond
}

func getHedgeDelay(transferBytes uint64) time.Duration {
	return baseHedgeDelay + getTransferTime(transferBytes)
}

// operation is one idempotent call that any validator can answer.
type operation[T any] struct {
	// send makes one request and verifies its answer. inFlight lists the other requests, oldest first.
	send       func(ctx context.Context, target *endpoint, inFlight []*sentRequest) (T, error)
	hedgeDelay time.Duration
	// getMaxBytes bounds an honest response, by default to defaultResponseBytes. A longer one is no progress, so it suppresses no hedge.
	getMaxBytes func() uint64
	// first, if not nil, is asked first.
	first *endpoint
	// getDeadline, if not nil, replaces hedgeDelay as the timeout of a request. Its result may change while the request runs.
	getDeadline func(*sentRequest) time.Time
	// rankEndpoint, if not nil, returns a number of requests that counts as already sent to an endpoint.
	rankEndpoint func(target *endpoint) int
	// excluded lists endpoints that are not asked. It must not contain all.
	excluded []*endpoint
	// usesFallbacks lets the operation turn to unlisted members.
	usesFallbacks bool
	// agreementCount, if not 0, replaces the pool's.
	agreementCount int
	// confirmsInParallel asks the rest of the claim quorum at once after a first claim, because each claim takes some blocks.
	confirmsInParallel bool
	// budget, if not nil, pays for each request that follows a failure.
	budget *retryBudget
	// failures, if not nil, is shared with the other operations of the same call.
	failures *failureRecord
	// siblings, if not nil, is shared with the parallel operations of the same call, which need distinct validators.
	siblings *siblingRequests
}

type sentRequest struct {
	target    *endpoint
	startedAt time.Time
	cancel    context.CancelFunc
	responder *responder
	// recentBytes arrived before the latest expiry of the hedge timer, and after the previous one.
	recentBytes int64
	totalBytes  uint64
	// promisedBytes is the value of recentBytes for which another download was last canceled.
	promisedBytes int64
	// hasSlowedDown is set once recentBytes was below half of promisedBytes. The request then neither cancels nor delays a hedge.
	hasSlowedDown bool
}

func (r *sentRequest) isUpload() bool { return r.responder.phase.Load() != nil }

type answer[T any] struct {
	request *sentRequest
	value   T
	err     error
}

// execution is the state of one operation. Only the goroutine in run uses it.
//
// Invariants:
//
//  1. inFlight is oldest first, and has at most one request per endpoint. The answer to a request that has left it is ignored.
//  2. A value is returned only if send has verified it. An error without a proof needs the claims of getAgreementCount validators,
//     which are counted by key, so several endpoints of one validator count once.
//  3. An endpoint in terminalErrors is asked again only after findFinalError has noticed a change of the epoch.
//  4. When execute returns, all requests are canceled.
//
// States:
//
//	State        Condition              The timer starts                           Next state
//	requesting   inFlight is not empty  a hedge at another endpoint                backing off, if all fail; polling, at errHedgeUnneeded
//	backing off  inFlight is empty      a retry, for which budget pays if isRetry  requesting
//	polling      isInProgress           the next query                             none; a failure backs off as above
//
// The execution ends in any state with a verified answer, a provenError, an error of findFinalError or the end of its context.
type execution[T any] struct {
	operation[T]
	pool     *pool
	answers  chan answer[T]
	inFlight []*sentRequest
	useCount map[*endpoint]int
	race     connectionRace
	// terminalErrors holds, by endpoint, its claim of a final error or its verification failure. It is not asked again.
	terminalErrors map[*endpoint]error
	// claims holds the latest claim of each validator.
	claims map[serverKey]*unverifiedError
	// deferring lists the endpoints that said that the domain waits.
	deferring []*endpoint
	backoff   time.Duration
	// isRetry means that the next request follows a failure or an overload error.
	isRetry bool
	// No hedge starts before pausedUntil while a response arrives. downloadPause is the length of the latest pause.
	pausedUntil   time.Time
	downloadPause time.Duration
	// isInProgress is set once a hedged request has ended with errHedgeUnneeded, or requests run in parallel on purpose.
	isInProgress bool
}

// execute returns the first verified answer to op. It fails when ctx ends, when enough validators claim the same
// final error, or when every endpoint has made such a claim or failed verification.
func execute[T any](ctx context.Context, pool *pool, op operation[T]) (T, error) {
	op.failures = cmp.Or(op.failures, &failureRecord{})
	if op.getMaxBytes == nil {
		op.getMaxBytes = func() uint64 { return defaultResponseBytes }
	}
	e := &execution[T]{
		operation: op, pool: pool, answers: make(chan answer[T]),
		useCount: map[*endpoint]int{}, terminalErrors: map[*endpoint]error{}, claims: map[serverKey]*unverifiedError{},
	}
	if pool.racesConnections && op.getDeadline == nil {
		e.race = newConnectionRace()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return e.run(ctx)
}

func (e *execution[T]) run(ctx context.Context) (T, error) {
	var zero T
	startedAt := time.Now()
	e.startRequest(ctx)
	timer := time.NewTimer(e.getTimeout())
	defer timer.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-timer.C:
			if len(e.inFlight) == 0 && e.isRetry && e.budget != nil {
				if e.budget.waitForRetry(ctx); ctx.Err() != nil {
					continue
				}
			}
			if delay := e.getRemainingTime(); delay > 0 {
				timer.Reset(delay)
				continue
			}
			if delay := e.getLocalBacklogDelay(); delay > 0 {
				timer.Reset(delay)
				continue
			}
			if e.cancelSlowerDownloads() {
				e.downloadPause = abandonFactor * max(e.downloadPause, e.hedgeDelay)
				e.pausedUntil = time.Now().Add(e.downloadPause)
			}
			if time.Now().After(e.pausedUntil) || !slices.ContainsFunc(e.inFlight, func(pending *sentRequest) bool { return pending.recentBytes > 0 && !pending.hasSlowedDown }) {
				e.startRequest(ctx)
			}
			timer.Reset(e.getTimeout())
		case <-e.race.ticks:
			e.extendRace(ctx)
		case winner := <-e.race.connected:
			e.endRace(winner)
		case received := <-e.answers:
			received.request.cancel()
			position := slices.Index(e.inFlight, received.request)
			if position < 0 { // Abandoned.
				continue
			}
			if received.err == nil {
				e.recordSuccess(position)
				return received.value, nil
			}
			e.inFlight = slices.Delete(e.inFlight, position, position+1)
			if errors.Is(received.err, errHedgeUnneeded) {
				timer.Reset(e.recordProgress(time.Since(startedAt)))
				continue
			}
			if ctx.Err() != nil {
				continue
			}
			delay, err := e.recordFailure(received.request, received.err)
			if err != nil {
				return zero, err
			}
			if e.confirmsInParallel && findUnverifiedError(received.err) != nil {
				e.isInProgress, delay = true, e.hedgeDelay
				for range max(e.getAgreementCount()-len(e.terminalErrors), 1) - len(e.inFlight) {
					e.sendRequest(ctx)
				}
			}
			timer.Reset(delay)
		}
	}
	for _, pending := range e.inFlight { // A repeated call would otherwise begin with the same endpoints.
		if e.isUnconnectedWitness(pending) && time.Since(pending.startedAt) >= e.hedgeDelay {
			e.pool.openCircuit(pending.target)
		}
	}
	return zero, e.failures.wrapError(ctx.Err())
}

// getLocalBacklogDelay returns the time by which to postpone a hedge because this process is short of CPU time.
// The answer is then probably waiting here, and a further request would delay it more.
func (e *execution[T]) getLocalBacklogDelay() time.Duration {
	if len(e.inFlight) == 0 {
		return 0
	}
	yieldedAt := time.Now()
	runtime.Gosched()
	schedulingDelay := time.Since(yieldedAt) - maxNormalSchedulingDelay
	return min(goroutineSwitchesPerRequest*schedulingDelay, maxLocalBacklogDelay) - time.Since(e.inFlight[len(e.inFlight)-1].startedAt)
}

// getRemainingTime returns the time until each request in flight has passed the result of getDeadline, or 0.
func (e *execution[T]) getRemainingTime() (remaining time.Duration) {
	for _, pending := range e.inFlight {
		if e.getDeadline != nil {
			remaining = max(remaining, time.Until(e.getDeadline(pending)))
		}
	}
	return remaining
}

// getTimeout returns the time from the start of a request to the next one.
func (e *execution[T]) getTimeout() time.Duration {
	if e.getDeadline == nil {
		return e.hedgeDelay
	}
	return cmp.Or(e.getRemainingTime(), lookupTimeout)
}

// recordProgress returns the delay before the next request, after one has ended with errHedgeUnneeded. It grows with the call's age.
func (e *execution[T]) recordProgress(age time.Duration) time.Duration {
	if e.isInProgress = true; len(e.inFlight) == 0 {
		return minPollInterval
	}
	return min(max(age, minPollInterval), maxProgressDelay)
}

// isUnconnectedWitness reports whether a request of collectAnswers has no connection yet. Such a request is no load on a validator,
// and the call ends only with its slowest operation, so it does not count toward maxParallelRequests. With racesConnections, no unconnected request does.
func (e *execution[T]) isUnconnectedWitness(pending *sentRequest) bool {
	return (e.siblings != nil || e.pool.racesConnections) && pending.responder.connection.Load() == nil
}

// isSilent reports whether the validator has sent nothing since the request began. A busy one answers other requests, or at least pings.
func (r *sentRequest) isSilent() bool {
	connection := r.responder.connection.Load()
	return connection == nil || connection.GetLastReadTime().Before(r.startedAt)
}

func (e *execution[T]) startRequest(ctx context.Context) {
	counted := slices.DeleteFunc(slices.Clone(e.inFlight), e.isUnconnectedWitness)
	if len(counted) < maxRacingRequests {
		counted = slices.DeleteFunc(counted, (*sentRequest).isSilent)
	}
	if len(counted) >= maxParallelRequests {
		silence, timeout := time.Since(counted[len(counted)-1].startedAt), abandonFactor*e.hedgeDelay
		if lookups := slices.DeleteFunc(slices.Clone(counted), (*sentRequest).isUpload); e.getDeadline != nil && len(lookups) > 0 {
			counted, timeout = lookups, lookupTimeout
		}
		if silence < timeout {
			return
		}
		slowest := slices.MinFunc(counted, func(a, b *sentRequest) int { return cmp.Compare(a.recentBytes, b.recentBytes) })
		slowest.cancel()
		e.pool.openCircuit(slowest.target)
		e.inFlight = slices.DeleteFunc(e.inFlight, func(pending *sentRequest) bool { return pending == slowest })
	}
	e.sendRequest(ctx)
}

func (e *execution[T]) sendRequest(ctx context.Context) {
	inFlight := slices.Clone(e.inFlight)
	target := e.first
	if e.first = nil; target == nil {
		target = e.selectFallback()
	}
	if target == nil {
		target = e.siblings.selectEndpoint(e.pool, func(candidate *endpoint) int {
			if !e.mayAsk(candidate) || e.isInFlight(candidate) {
				return -1
			}
			if e.isInProgress && e.getDeadline != nil { // The validators that a liar has hinted could all report false progress.
				return e.useCount[candidate] + e.pool.rankStandby(candidate)
			}
			if e.rankEndpoint != nil {
				return e.useCount[candidate] + e.rankEndpoint(candidate)
			}
			return e.useCount[candidate]
		})
	}
	if target == nil {
		return
	}
	e.useCount[target]++
	e.isRetry = false
	requestCtx, cancel := context.WithCancel(ctx)
	started := &sentRequest{target: target, startedAt: time.Now(), cancel: cancel}
	requestCtx, started.responder = trackResponder(e.race.watchConnection(requestCtx, started))
	e.inFlight = append(e.inFlight, started)
	go func() {
		growStack(0)
		value, err := e.send(requestCtx, target, inFlight)
		if err != nil {
			e.siblings.releaseEndpoint(target)
		}
		select {
		case e.answers <- answer[T]{request: started, value: value, err: err}:
		case <-ctx.Done():
		}
	}()
}

// recordSuccess suspects the endpoints that the winner overtook. A winner that needed a hedge is not cleared:
// an ingress that drops evidence also answers once another validator has done its work.
//
// While slow judges work, a periodic query overtakes a healthy ingress by chance. Suspecting it would soon
// leave few endpoints to carry the whole load.
func (e *execution[T]) recordSuccess(position int) {
	if e.backoff < maxBackoff { // The domain was open moments later.
		for _, target := range e.deferring {
			e.pool.openCircuit(target)
		}
	}
	if e.isInProgress && position > 0 {
		return
	}
	for _, overtaken := range e.inFlight[:position] {
		e.pool.openCircuit(overtaken.target)
	}
	if len(e.inFlight) == 1 {
		e.pool.closeCircuit(e.inFlight[0].target)
	}
}

// recordFailure returns the delay before the next request, or the error that ends the operation.
func (e *execution[T]) recordFailure(failed *sentRequest, err error) (time.Duration, error) {
	target := failed.target
	if proven, isProven := errors.AsType[*provenError](err); isProven {
		return 0, proven.error
	}
	e.failures.addFailure(target, err)
	lowerBound, upperBound := minBackoff, maxBackoff
	switch claim := findUnverifiedError(err); {
	case claim != nil:
		if target.isFallback { // A shorter list of endpoints lowers the count only for the listed ones.
			e.agreementCount = countWitnesses(e.pool.verifier.GetLatestEpoch())
		}
		e.terminalErrors[target], e.claims[failed.responder.getKey()] = claim, claim
		return 0, e.findFinalError()
	case errors.Is(err, ErrVerification):
		e.pool.verificationFailureCount.Add(1)
		e.pool.openCircuit(target)
		e.terminalErrors[target] = describeFailure(target, err)
		return 0, e.findFinalError()
	case isDomainWaiting(err):
		e.pool.retryCount.Add(1)
		e.deferring = append(e.deferring, target)
		e.limitUseCount(target)
		e.backoff = min(max(4*e.backoff, minOverloadBackoff), maxDomainBackoff)
		return e.drawBackoff(), nil
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		e.limitUseCount(target)
		if lowerBound = minOverloadBackoff; e.pool.recordRefusal(target) { // Otherwise a liar may have named the delay.
			lowerBound, upperBound = max(lowerBound, 2*rpc.GetRetryDelay(err, maxBackoff)), maxOverloadBackoff
		}
	default:
		e.pool.openCircuit(target)
	}
	e.pool.retryCount.Add(1)
	e.backoff, e.isRetry = min(max(2*e.backoff, lowerBound), upperBound), true
	return e.drawBackoff(), nil
}

// limitUseCount keeps an endpoint that asks for a later retry ahead of the lowest ranks. Those would give the same answer,
// and a long overload would connect every client to every validator.
func (e *execution[T]) limitUseCount(target *endpoint) {
	const maxRank = 4
	if e.rankEndpoint != nil {
		e.pool.mutex.Lock()
		defer e.pool.mutex.Unlock()
		e.useCount[target] = min(e.useCount[target], max(maxRank-e.rankEndpoint(target), 1))
	}
}

func (e *execution[T]) drawBackoff() time.Duration { return e.backoff/2 + rand.N(e.backoff/2) }

// getAgreementCount follows a membership change that an answer reveals.
func (e *execution[T]) getAgreementCount() int {
	return cmp.Or(e.agreementCount, e.pool.getAgreementCount())
}

func (e *execution[T]) mayAsk(target *endpoint) bool {
	return e.terminalErrors[target] == nil && !slices.Contains(e.excluded, target)
}

func (e *execution[T]) isInFlight(target *endpoint) bool {
	return slices.ContainsFunc(e.inFlight, func(pending *sentRequest) bool { return pending.target == target })
}

// findFinalError returns a claim that enough distinct validators have made, or an error if no endpoint is left to ask.
// Otherwise it returns nil.
func (e *execution[T]) findFinalError() error {
	counts := map[error]int{}
	for key, claim := range e.claims {
		if !e.pool.isCurrentValidator(key) { // The epoch has changed, so each endpoint may have another key now.
			clear(e.claims)
			clear(e.terminalErrors)
			return nil
		}
		// Honest validators can differ in their memory budgets.
		if counts[claim.kind]++; counts[claim.kind] >= e.getAgreementCount() && (!errors.Is(claim, ErrMemoryBudget) || 2*counts[claim.kind] > e.pool.countValidators()) {
			return claim
		}
	}
	var verificationFailure error
	for _, terminalErr := range e.terminalErrors {
		if findUnverifiedError(terminalErr) == nil {
			verificationFailure = terminalErr
		}
	}
	switch {
	case slices.ContainsFunc(e.pool.listEndpoints(), e.mayAsk),
		e.usesFallbacks && slices.ContainsFunc(e.pool.current.Load().fallbacks, e.mayAsk):
		return nil
	case verificationFailure != nil:
		return verificationFailure
	default:
		return fmt.Errorf("%w: %d must give the same answer; the last was %s", errNoAgreement, e.getAgreementCount(), e.failures.getLast().Error())
	}
}
