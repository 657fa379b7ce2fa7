package gateway

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/verify"
)

// submissionTimeout exceeds the default decision deadline. A stored proposal is decided even without its submitter.
const submissionTimeout = 3 * time.Minute

// callItemName is the gateway's own evidence item.
const callItemName = "call.json"

// decideGeneration submits g. If another request has used its key, it returns the latest decision of the series.
func (e *exchange) decideGeneration(ctx context.Context, g generation) (*verify.Decision, error) {
	if err := e.collectEvidence(ctx); err != nil {
		return nil, err
	}
	e.isStateCurrent, e.proposalKey = false, g.getKey()
	defer e.times.addTimeSince(stepSubmission, time.Now())
	isObserved, err := e.isRecentlyObserved(ctx)
	if isObserved {
		err = e.submitObservation(ctx, g)
	}
	if a, isAnswer := errors.AsType[*answer](err); isAnswer && a.Status == statusRefused { // Only its proposal reveals a call that release 0.4 has executed.
		if earlier, err := e.findDecision(ctx, g); err != nil {
			return nil, err
		} else if earlier != nil {
			return e.findLatest(ctx, earlier)
		}
	}
	if err != nil {
		return nil, err
	}
	decision, err := e.startSubmission(g).waitForValue(ctx)
	if errors.Is(err, client.ErrKeyConflict) {
		if isObserved { // Its call may be executed long before its decision.
			if _, err := e.checkExecution(ctx, nil); err != nil {
				return nil, err
			}
		}
		if decision, err = e.cluster.WaitByKey(ctx, g.getKey()); err == nil {
			decision, err = e.findLatest(ctx, decision)
		}
		e.isStateCurrent = false
	}
	if err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)) {
		undecided := newAnswer(statusPending, "the validators have not decided yet, and this request executed nothing; repeat the same call later")
		undecided.ProposalKey = g.getKey()
		return nil, undecided
	}
	return decision, err
}

func (e *exchange) buildRequest(g generation) client.Request {
	return client.Request{
		IdempotencyKey: g.getKey(), Caller: e.call.caller.name, ExecutionID: e.call.getClaimID(),
		ProposedAt: e.collectedAt, Change: e.call.change, Bundle: e.evidence,
	}
}

// startSubmission joins the submission of g that an earlier request has left running, if there is one.
func (e *exchange) startSubmission(g generation) *task[*verify.Decision] {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.submissions[g] == nil {
		request := e.buildRequest(g)
		e.submissions[g] = startTask(e.lifetime, &e.tasks, submissionTimeout, func(ctx context.Context) (*verify.Decision, error) {
			decision, err := e.cluster.Submit(ctx, request)
			e.mutex.Lock()
			defer e.mutex.Unlock()
			delete(e.submissions, g)
			return decision, err
		})
	}
	return e.submissions[g]
}

// collectEvidence sets e.evidence to the attestors' items and the gateway's own, unless it is set.
func (e *exchange) collectEvidence(ctx context.Context) error {
	if e.evidence != nil {
		return nil
	}
	e.isStateCurrent = false
	// The request ID makes each proposal unique, so that Submit never returns the decision of an evicted series.
	var requestID [16]byte
	rand.Read(requestID[:])
	record, err := json.Marshal(map[string]string{"caller": e.call.caller.name, "server": e.server, "request_id": hex.EncodeToString(requestID[:]), "claim_id": e.call.getClaimID()}, json.Deterministic(true))
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	ownItems := []bundle.Item{{Name: callItemName, Kind: "call", Content: record}}
	if e.call.omittedArguments != nil {
		ownItems = append(ownItems, bundle.Item{Name: "call-arguments.json", Kind: "call-arguments", Content: e.call.omittedArguments})
	}
	defer e.times.addTimeSince(stepEvidence, time.Now())
	evidence, err := e.cluster.CollectEvidence(ctx, e.call.change, e.call.caller.name, ownItems...)
	if err != nil {
		return newAnswer(statusUnavailable, "collect evidence: %v", err)
	}
	e.evidence, e.collectedAt = evidence, time.Now()
	return nil
}
