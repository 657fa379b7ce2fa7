package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxRecordDelay = 10 * time.Second

// outcome is the result of a forwarded call.
type outcome struct {
	// kind is that of the result. It is unspecified if the effect may still begin, and the claim then stays open.
	kind pb.ClaimKind
	// note enters the log, so it quotes nothing that the upstream server has sent.
	note string
}

var unsentOutcome = outcome{kind: pb.ClaimKind_CLAIM_KIND_UNSENT, note: "not forwarded"}

func buildResult(grant *verify.Decision, result outcome) client.ExclusiveClaim {
	claim := grant.GetClaim()
	return client.ExclusiveClaim{Kind: result.kind, ClaimID: claim.GetClaimId(), EntryIndexes: claim.GetEntryIndexes(), PreviousIndex: new(grant.Index), Note: result.note}
}

// recordUnforwarded takes the entry that grant follows, or nil. If that is a grant too, its call was forwarded.
func (e *exchange) recordUnforwarded(grant, previous *verify.Decision) {
	if isGrantWithClaimID(previous, grant.GetClaim().GetClaimId()) {
		e.recordOutcome(grant, outcome{kind: pb.ClaimKind_CLAIM_KIND_ENDED, note: "forwarded by an earlier request"})
	} else {
		e.recordOutcome(grant, unsentOutcome)
	}
}

// recordOutcome records in the background, so that the response does not wait for another entry.
// A result can wait for the validators' clocks, so it does not count against the caller's limit. Each needs a grant, so an outage adds none.
func (e *exchange) recordOutcome(grant *verify.Decision, result outcome) {
	switch {
	case result.kind == pb.ClaimKind_CLAIM_KIND_UNSPECIFIED:
		e.reportUnrecorded(grant, fmt.Errorf("%s proves neither a success nor a failure", result.note))
	case result.kind != pb.ClaimKind_CLAIM_KIND_UNSENT && e.call.effectTimeout > 0:
		e.background.Go(func() {
			time.Sleep(time.Until(e.arrivedAt.Add(e.call.effectTimeout)))
			e.submitResult(grant, result)
		})
	default:
		e.background.Go(func() { e.submitResult(grant, result) })
	}
}

// submitResult tries for as long as the gateway runs, because only this process knows the result.
func (e *exchange) submitResult(grant *verify.Decision, result outcome) {
	ctx, cancel := e.outlastShutdown()
	defer cancel()
	answer, err := e.cluster.SubmitExclusiveClaim(ctx, buildResult(grant, result))
	for delay := firstPollDelay; err != nil && waitForDelay(ctx, delay); delay = min(2*delay, maxRecordDelay) {
		answer, err = e.cluster.SubmitExclusiveClaim(ctx, buildResult(grant, result))
	}
	if err != nil {
		e.reportUnrecorded(grant, fmt.Errorf("record %v with the note %q: %w", result.kind, result.note, err))
		return
	}
	e.raiseKnownLogSize(answer.Index + 1)
	if err := answer.CheckAccepted(); errors.Is(err, verify.ErrNotClaimed) && e.call.effectTimeout == 0 {
		e.logger.Warn("claim already has a result", "claim_id", grant.GetClaim().GetClaimId(), "kind", result.kind, "note", result.note, "error", err)
	}
}

// outlastShutdown returns a context that ends shutdownTimeout after the gateway's lifetime.
func (p *pipeline) outlastShutdown() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	stop := context.AfterFunc(p.lifetime, func() {
		waitForDelay(ctx, p.shutdownTimeout)
		cancel()
	})
	return ctx, func() {
		stop()
		cancel()
	}
}

func (p *pipeline) reportUnrecorded(grant *verify.Decision, cause error) {
	p.metrics.unrecordedResults.Inc()
	p.logger.Error("claim has no result; check the upstream server, then run declog record", "grant_entry", grant.Index, "claim_id", grant.GetClaim().GetClaimId(), "error", cause)
}
