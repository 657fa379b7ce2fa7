package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/emergency"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// An emergency authorization replaces the decision and the claim of one call at one instance.
//
// Invariant: the instance forwards a call at most once, in either way. It marks the call on disk before it forwards it
// under an authorization, and looks for that mark after each grant. For the other instances, the entry of the
// authorization becomes the grant of the call's claim ID.

const (
	// emergencyHeader and metaEmergency have the action ID of the authorization under which a call was forwarded.
	emergencyHeader = "Declog-Emergency"
	metaEmergency   = "declog/emergency"
	// emergencyStartTimeout replaces startTimeout for an instance that can start from its stored configuration.
	emergencyStartTimeout = 5 * time.Second
	// maxConsultationTime bounds the quarter of its wait for which an emergency call tries to reach the log.
	maxConsultationTime = 30 * time.Second
)

// emergencyExecutor is nil in an instance that accepts no emergency authorization.
type emergencyExecutor struct {
	*emergency.Directory
	cluster emergency.Cluster
}

// AcceptEmergencies lets the instance pass the authorizations that name directory. Call it before Connect.
func (g *Gateway) AcceptEmergencies(directory *emergency.Directory, cluster emergency.Cluster) {
	g.pipeline.emergency = &emergencyExecutor{Directory: directory, cluster: cluster}
}

// fetchStartConfiguration uses the stored configuration if there is one and the log does not answer.
func (p *pipeline) fetchStartConfiguration(ctx context.Context, cluster Cluster) (*genesis.Log, error) {
	state, err := cluster.GetGovernance(ctx)
	if p.emergency == nil {
		return state.Log, err
	} else if err == nil {
		return state.Log, p.emergency.SaveConfiguration(state.Log)
	}
	stored, _, storedErr := p.emergency.ReadConfiguration()
	if storedErr != nil || ctx.Err() == nil || errors.Is(err, client.ErrPermission) {
		return nil, err
	}
	p.logger.Warn("the log does not answer, so only emergency authorizations pass", "error", err)
	return stored, nil
}

func (p *pipeline) getStartTimeout() time.Duration {
	if p.emergency != nil {
		if _, _, err := p.emergency.ReadConfiguration(); err == nil {
			return emergencyStartTimeout
		}
	}
	return startTimeout
}

func (p *pipeline) followEmergencies() {
	p.logger.Info("emergency authorizations are accepted", "executor", p.emergency.GetExecutor())
	p.emergency.Follow(p.lifetime, p.emergency.cluster, func(entry *verify.Decision) {
		p.logger.Warn("appended an emergency record", "entry", entry.Index, "reason", entry.Describe())
	}, func(err error) {
		p.logger.Error("emergency directory is not synchronized with the log; retrying", "error", err)
	})
}

func (e *exchange) buildEmergencyRequest() *pb.EmergencyAuthorization {
	request := e.emergency.NewRequest(e.call.change)
	request.Caller, request.ExecutionId = e.caller.name, e.call.getClaimID()
	request.Arguments = string(e.call.omittedArguments)
	return request
}

// executeWithEmergency is executeClaimed for an instance that accepts emergency authorizations. An invalid one does
// not keep the call from getting a decision.
func (e *exchange) executeWithEmergency(ctx context.Context, forward forwardFunc) error {
	if err := e.checkEmergencyMark(); err != nil {
		return err
	}
	request := e.buildEmergencyRequest()
	signed, refusal := e.emergency.FindAuthorization(request)
	if signed != nil {
		if refusal = e.emergency.Check(signed, request, e.allowsSimulation); refusal == nil {
			return e.executeEmergency(ctx, signed, request, forward)
		}
	}
	err := e.executeClaimed(ctx, forward)
	a := convertError(err)
	if a == nil || a.Status != statusPending && a.Status != statusRefused && a.Status != statusUnavailable {
		return err
	}
	if errors.Is(refusal, emergency.ErrUsed) { // A concurrent request may have passed the call.
		if err := e.checkEmergencyMark(); err != nil {
			return err
		}
	}
	extended := *a // Concurrent requests can share an answer.
	if refusal != nil {
		extended.Message += "; its emergency authorization does not pass: " + refusal.Error()
	}
	if path, err := e.emergency.SaveRequest(request); err == nil {
		extended.Message += fmt.Sprintf("; emergency request %s of executor %s", path, e.emergency.GetExecutor())
	} else if !errors.Is(err, genesis.ErrMayDelete) {
		extended.Message += "; no emergency request is written: " + err.Error()
	}
	return &extended
}

// checkEmergencyMark returns an answer if an earlier request has passed the call under an emergency authorization.
func (e *exchange) checkEmergencyMark() error {
	if e.emergency == nil || e.call.isRecurring {
		return nil
	}
	result, err := e.emergency.FindCallResult(e.buildEmergencyRequest())
	if result == nil {
		return err
	}
	status := statusCompleted
	switch result.GetKind() {
	case pb.ClaimKind_CLAIM_KIND_UNSPECIFIED:
		status = statusUnknown
	case pb.ClaimKind_CLAIM_KIND_ABORTED, pb.ClaimKind_CLAIM_KIND_UNSENT:
		status = statusFailed
	}
	return e.newEmergencyAnswer(status, "an earlier request has passed this call (%s), so it was not forwarded again%s",
		cmp.Or(result.GetNote(), "no result"), e.call.describeRepetition())
}

func (e *exchange) newEmergencyAnswer(status status, format string, arguments ...any) *answer {
	a := newAnswer(status, "emergency authorization: "+format, arguments...)
	a.ClaimID = e.call.getClaimID()
	return a
}

// executeEmergency takes an authorization that has passed Directory.Check.
func (e *exchange) executeEmergency(
	ctx context.Context, signed *pb.SignedAction, request *pb.EmergencyAuthorization, forward forwardFunc,
) error {
	if err := cmp.Or(e.consultLog(ctx), e.checkWait()); err != nil {
		e.releaseEmergencyGrant()
		return err
	}
	action := signed.GetAction()
	err := e.emergency.Pass(signed, request, e.allowsSimulation)
	if err == nil && !e.call.isRecurring {
		err = e.emergency.MarkCall(action)
	}
	if errors.Is(err, emergency.ErrUsed) {
		if e.call.isRecurring { // Otherwise the entry of the concurrent request replaces any grant of this one.
			e.releaseEmergencyGrant()
		}
		return e.newEmergencyAnswer(statusUnknown, "a concurrent request has passed this call")
	} else if err != nil {
		e.releaseEmergencyGrant()
		return newAnswer(statusUnavailable, "the emergency authorization does not pass: %v", err)
	}
	e.emergencyID = signing.HashAction(action).String()
	e.logger.Warn("passed an emergency authorization", "action_id", e.emergencyID, "caller", e.caller.name)
	result, err := e.forwardWrite(ctx, forward, e.checkWait)
	switch {
	case errors.Is(err, errNotSent):
		e.recordEmergencyResult(action, unsentOutcome)
		return e.newEmergencyAnswer(statusFailed, "%v%s", err, e.call.describeRepetition())
	case err != nil:
		e.recordEmergencyResult(action, outcome{note: "no answer"})
		return e.newEmergencyAnswer(statusUnknown, "the upstream server gave no result: %v", err)
	case e.call.effectTimeout > 0:
		e.background.Go(func() {
			time.Sleep(time.Until(e.arrivedAt.Add(e.call.effectTimeout)))
			e.recordEmergencyResult(action, result)
		})
	default:
		e.recordEmergencyResult(action, result)
	}
	return nil
}

// consultLog uses what a reachable log knows: newer operators, and an execution of the call under a decision.
// It sets e.grant if the log has granted the claim ID in time.
func (e *exchange) consultLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, min(e.waitTime/4, maxConsultationTime))
	defer cancel()
	if err := e.emergency.RefreshConfiguration(ctx, e.emergency.cluster); err != nil {
		return err
	}
	if _, err := e.checkExecution(ctx, nil); isExecutionState(err) || errors.Is(err, client.ErrPermission) {
		return err
	} else if err != nil {
		return nil
	}
	grant, err := e.cluster.SubmitExclusiveClaim(ctx, client.ExclusiveClaim{
		Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, ClaimID: e.call.getClaimID(), PreviousIndex: e.getPreviousIndex(),
		Note: "for an emergency authorization",
	})
	if err != nil {
		return nil
	} else if err := grant.CheckAccepted(); err != nil {
		return newAnswer(statusUnavailable, "the call has an emergency authorization, but %v; repeat the call", err)
	}
	e.grant = grant
	return nil
}

func (e *exchange) releaseEmergencyGrant() {
	if e.grant != nil {
		e.recordUnforwarded(e.grant, e.previous)
	}
}

func (e *exchange) recordEmergencyResult(action *pb.Action, result outcome) {
	err := fmt.Errorf("%s proves neither a success nor a failure", result.note)
	if result.kind != pb.ClaimKind_CLAIM_KIND_UNSPECIFIED {
		err = e.emergency.RecordResult(action, result.kind, result.note)
	}
	if err != nil {
		e.metrics.unrecordedResults.Inc()
		e.logger.Error("emergency call has no result; check the upstream server, then run declog record",
			"claim_id", e.call.getClaimID(), "error", err)
	}
}

// convertEmergencyGrant returns the grant for which the entry of an emergency authorization stands.
func convertEmergencyGrant(entry *verify.Decision) *verify.Decision {
	claim := &pb.Claim{
		Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, ClaimId: genesis.GetEmergencyClaimID(entry.GetAction()),
		EntryIndexes: []uint64{entry.Index},
	}
	return &verify.Decision{
		Index: entry.Index,
		Entry: &pb.Entry{LedgerTimeMs: entry.Entry.GetLedgerTimeMs(), Claim: &pb.ClaimRecord{Claim: claim}},
	}
}
