package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// GetGovernance returns the latest state among more validators than may lie, or among all that are reachable.
// The configuration is verified against the operators' signatures. The suspensions are the validators' own account.
func (c *Client) GetGovernance(ctx context.Context) (governance.State, error) {
	type account struct {
		governance.State
		source *endpoint
	}
	send := func(ctx context.Context, target *endpoint, _ []*endpoint) (account, error) {
		response, err := target.getService().GetConfiguration(ctx, &pb.GetConfigurationRequest{})
		if err != nil {
			return account{}, err
		}
		log, err := c.GetLatestEpoch().OpenVersion(response.GetVersion())
		if err != nil {
			return account{}, newVerificationError("%w", err)
		}
		if known := c.GetLatestEpoch().GetEpoch(); log.GetEpoch() < known {
			return account{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("validator has a configuration of epoch %d, expected %d", log.GetEpoch(), known))
		}
		return account{governance.State{Log: log, Suspensions: response.GetSuspensions()}, target}, nil
	}
	latest := governance.State{Log: c.log}
	for witnesses := []*endpoint(nil); len(witnesses) < c.pool.getClaimQuorum(); {
		received, err := execute(ctx, c.pool, operation[account]{send: send, hedgeDelay: baseHedgeDelay, avoided: witnesses})
		if err != nil {
			return governance.State{}, err
		}
		if sequence := received.Log.Sequence; sequence > latest.Log.Sequence || (sequence == latest.Log.Sequence && len(received.Suspensions) > len(latest.Suspensions)) {
			latest = received.State
		}
		if slices.Contains(witnesses, received.source) { // No other validator answers.
			break
		}
		witnesses = append(witnesses, received.source)
	}
	return latest, nil
}

// SubmitAction returns the verified entry of a governance action. It needs the operator role. Repeating it is safe.
// The error is ErrKeyConflict if another action came first, and ErrPermission if too few operators signed.
func (c *Client) SubmitAction(ctx context.Context, signed *pb.SignedAction) (*verify.Decision, error) {
	send := func(ctx context.Context, target *endpoint, _ []*endpoint) (*verify.Decision, error) {
		response, err := target.getService().SubmitAction(ctx, &pb.SubmitActionRequest{SignedAction: governance.OmitEpochs(signed)})
		if err != nil {
			return nil, err
		}
		return c.verifyProposalCertificate(response.GetCertificate(), signing.HashAction(signed.GetAction()))
	}
	return execute(ctx, c.pool, operation[*verify.Decision]{send: send, hedgeDelay: baseHedgeDelay})
}

// GetResolution returns the entry that resolves the escalation at the given index, or ErrNotFound.
func (c *Client) GetResolution(ctx context.Context, escalationIndex uint64) (*verify.Decision, error) {
	request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ResolutionOf{ResolutionOf: escalationIndex}, KnownLogSize: c.knownLogSize.Load()}
	send := func(ctx context.Context, target *endpoint, _ []*endpoint) (*verify.Decision, error) {
		response, err := target.getService().GetDecision(ctx, request)
		if err != nil {
			return nil, err
		}
		decision, err := c.verifyCertificate(response.GetCertificate())
		if err != nil {
			return nil, err
		}
		if resolution := decision.GetAction().GetResolution(); resolution == nil || resolution.GetEscalationIndex() != escalationIndex {
			return nil, newVerificationError("entry %d is not the resolution of entry %d", decision.Index, escalationIndex)
		}
		return decision, nil
	}
	return execute(ctx, c.pool, operation[*verify.Decision]{send: send, hedgeDelay: baseHedgeDelay, confirmsInParallel: true})
}

// verifyEntryFrom verifies an entry of a page. It asks the page's source for a configuration that is not yet known.
func (c *Client) verifyEntryFrom(ctx context.Context, source *endpoint, entry *pb.Entry) (*verify.Decision, error) {
	decision, err := c.verifier.VerifyEntry(entry)
	missing, isMissing := errors.AsType[*verify.MissingConfigurationError](err)
	if !isMissing {
		return decision, err
	}
	response, err := source.getService().GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: missing.EntryIndex}})
	if err != nil {
		return nil, &fetchError{requireExistence(err)}
	}
	if _, err := c.verifier.VerifyCertificate(response.GetCertificate()); err != nil {
		return nil, err
	}
	return c.verifier.VerifyEntry(entry)
}

// fetchError is the failure of a request that a verification needed. It does not show that the source lied.
type fetchError struct{ error }
