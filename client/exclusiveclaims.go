package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ExclusiveClaim is a claim whose ID the log grants once, whatever its authorization. It needs the gateway role.
type ExclusiveClaim struct {
	// Kind is CLAIM_KIND_ACQUIRE, CLAIM_KIND_QUERY or a result.
	Kind    pb.ClaimKind
	ClaimID string
	// EntryIndexes has one authorization, or none for a change of an observed domain.
	EntryIndexes []uint64
	// PreviousIndex is the last entry of ClaimID that this claim follows, or nil. A result names its grant.
	PreviousIndex *uint64
	// CheckedEndIndex, unless nil, denies a claim without an authorization while a restriction or suspension from this index on is in force.
	CheckedEndIndex *uint64
	Note            string
}

// SubmitExclusiveClaim returns the log's answer, which may be a denial. It checks no authorization, so use ClaimExclusively to acquire one.
func (c *Client) SubmitExclusiveClaim(ctx context.Context, request ExclusiveClaim) (*verify.Decision, error) {
	claim := c.newClaim(request.Kind, request.ClaimID, request.Note, request.EntryIndexes)
	claim.IsExclusive, claim.PreviousIndex, claim.CheckedEndIndex = true, request.PreviousIndex, request.CheckedEndIndex
	if err := genesis.ValidateClaim(claim); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return c.submitClaim(ctx, claim)
}

// ClaimExclusively is ClaimOnce with an exclusive options.ClaimID. It sets Kind, ClaimID and EntryIndexes of request.
// A nil decision claims only the ID. It returns the log's answer even with an error, if there is one.
func (c *Client) ClaimExclusively(ctx context.Context, options verify.GateOptions, decision *verify.Decision, request ExclusiveClaim) (*verify.Decision, error) {
	request.Kind, request.ClaimID, request.EntryIndexes = pb.ClaimKind_CLAIM_KIND_ACQUIRE, options.ClaimID, nil
	var decisions []*verify.Decision
	if decision != nil {
		decisions, request.EntryIndexes = []*verify.Decision{decision}, []uint64{decision.Index}
	}
	checkedEpoch := c.GetLatestEpoch().GetEpoch()
	if err := c.checkBeforeClaim(ctx, options, decisions); err != nil {
		return nil, err
	}
	sentAt := time.Now()
	answer, err := c.SubmitExclusiveClaim(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("claim with ID %q: %w", options.ClaimID, err)
	} else if err := answer.CheckAccepted(); err != nil {
		return answer, err
	}
	if err = c.checkAfterClaim(ctx, options, decisions, answer, checkedEpoch); err == nil && isLate(sentAt) {
		err = fmt.Errorf("the grant of claim ID %q took more than %v, so a withdrawal or a restriction may have followed it", options.ClaimID, maxClaimAge)
	}
	return answer, err
}

// RecordExclusiveResult is RecordResult for the last grant of an exclusive claim ID. Unlike that, it needs no entry index, and a failure is final.
func (c *Client) RecordExclusiveResult(ctx context.Context, claimID string, isApplied bool, note string) (*verify.Decision, error) {
	state, err := c.SubmitExclusiveClaim(ctx, ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_QUERY, ClaimID: claimID})
	if err != nil {
		return nil, err
	} else if state.Entry.GetClaim().BlockingIndex == nil {
		return nil, fmt.Errorf("%w: %q has no exclusive claim with claim ID %q; any other claim needs the certificate of its authorization", verify.ErrNotClaimed, c.name, claimID)
	}
	record := state.Entry.GetClaim()
	result := ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_FAILED, ClaimID: claimID, PreviousIndex: record.BlockingIndex, Note: note}
	if isApplied {
		result.Kind = pb.ClaimKind_CLAIM_KIND_APPLIED
	}
	if record.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_KEY_CLOSED { // An open grant is not read, because retention may have deleted it.
		if last, err := c.GetByIndex(ctx, record.GetBlockingIndex()); err == nil && last.GetClaim().GetKind() == result.Kind {
			return last, nil
		} else if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	if record.GetDeniedIndex() == 0 { // The grant has no authorization, or that is entry 0.
		if recorded, err := c.submitResult(ctx, result); !errors.Is(err, verify.ErrNotClaimed) {
			return recorded, err
		}
	}
	result.EntryIndexes = []uint64{record.GetDeniedIndex()}
	return c.submitResult(ctx, result)
}

func (c *Client) submitResult(ctx context.Context, result ExclusiveClaim) (*verify.Decision, error) {
	recorded, err := c.SubmitExclusiveClaim(ctx, result)
	if err != nil {
		return nil, err
	}
	return recorded, recorded.CheckAccepted()
}
