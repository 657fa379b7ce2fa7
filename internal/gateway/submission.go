package gateway

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/attestor"
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// submissionTimeout exceeds the default decision deadline. A stored proposal is decided even without its submitter.
const submissionTimeout = 3 * time.Minute

// decideGeneration submits g. If another request has used its key, it returns the latest decision of the series.
func (e *exchange) decideGeneration(ctx context.Context, g generation) (*verify.Decision, error) {
	if err := e.collectEvidence(ctx); err != nil {
		return nil, err
	}
	defer e.times.addTimeSince(stepSubmission, time.Now())
	isObserved, err := e.isRecentlyObserved(ctx)
	if isObserved {
		err = e.submitObservation(ctx, g)
	}
	if err != nil {
		return nil, err
	}
	decision, err := e.startSubmission(g).waitForValue(ctx)
	isKeyUsed := errors.Is(err, client.ErrKeyConflict)
	if isKeyUsed {
		if decision, err = e.cluster.WaitByKey(ctx, g.getKey()); err == nil {
			decision, err = e.findLatest(ctx, decision)
		}
	}
	if err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)) {
		undecided := newAnswer(statusPending, "the validators have not decided yet, and this request executed nothing; repeat the same call later")
		if isKeyUsed && isObserved && e.call.idempotencyKey != "" {
			undecided = newAnswer(statusUnknown, observedRetryMessage)
		}
		undecided.ProposalKey = g.getKey()
		return nil, undecided
	}
	return decision, err
}

func (e *exchange) buildRequest(g generation) client.Request {
	return client.Request{IdempotencyKey: g.getKey(), Caller: e.call.caller.name, Change: e.call.change, Bundle: e.evidence}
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
	// The request ID makes each proposal unique, so that Submit never returns the decision of an evicted series.
	var requestID [16]byte
	rand.Read(requestID[:])
	record, err := json.Marshal(map[string]string{"caller": e.call.caller.name, "server": e.server, "request_id": hex.EncodeToString(requestID[:])}, json.Deterministic(true))
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	ownItems := []bundle.Item{{Name: "call.json", Kind: "call", Content: record}}
	if e.call.omittedArguments != nil {
		ownItems = append(ownItems, bundle.Item{Name: "call-arguments.json", Kind: "call-arguments", Content: e.call.omittedArguments})
	}
	defer e.times.addTimeSince(stepEvidence, time.Now())
	evidence, err := e.cluster.CollectEvidence(ctx, e.call.change, e.call.caller.name, ownItems...)
	if err != nil {
		return newAnswer(statusUnavailable, "collect evidence: %v", err)
	}
	if items := evidence.Manifest.GetItems(); len(items) > len(ownItems) && !slices.ContainsFunc(items, func(item *pb.Item) bool { return item.GetAttestation().GetSingleUse() }) {
		if err := e.checkLacksApproval(ctx, items); err != nil {
			return err
		}
	}
	e.evidence = evidence
	return nil
}

// checkLacksApproval accepts evidence without a single-use attestation if the policy requires a single-use kind that items lack.
// Such a proposal cannot commit, and its refusal tells the caller what is missing.
func (e *exchange) checkLacksApproval(ctx context.Context, items []*pb.Item) error {
	log, err := e.cluster.GetRecentConfiguration(ctx)
	if err != nil {
		return fmt.Errorf("read the log's configuration: %w", err)
	}
	change, _ := justification.ParseChange(e.call.change) // CollectEvidence has parsed it.
	for _, obligation := range attestor.ListObligations(log, change) {
		if obligation.GetSingleUse() && !slices.ContainsFunc(items, func(item *pb.Item) bool { return item.GetKind() == obligation.GetItemKind() }) {
			return nil
		}
	}
	return errors.New("no collected attestation has single_use, without which the log could authorize a retry of an executed call")
}
