package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// GetGovernance returns the state on which more validators than may lie agree. It includes every action that the log had
// when the call began, so it needs a cluster that makes progress. The configuration is verified against the operators' signatures.
func (c *Client) GetGovernance(ctx context.Context) (governance.State, error) {
	return c.fetchGovernance(ctx, &pb.GetConfigurationRequest{RequireCurrent: true}, false)
}

// GetReportedGovernance is GetGovernance for the diagnosis of a cluster that may have stopped. Its result may be stale.
func (c *Client) GetReportedGovernance(ctx context.Context) (governance.State, error) {
	return c.fetchGovernance(ctx, &pb.GetConfigurationRequest{}, false)
}

// GetBackupGovernance is GetReportedGovernance for validators that serve a backup. Its result may precede the client's latest epoch.
func (c *Client) GetBackupGovernance(ctx context.Context) (governance.State, error) {
	return c.fetchGovernance(ctx, &pb.GetConfigurationRequest{}, true)
}

type governanceAnswer struct {
	response *pb.GetConfigurationResponse
	log      *genesis.Log
}

func (c *Client) fetchGovernance(ctx context.Context, request *pb.GetConfigurationRequest, allowsEarlierEpoch bool) (governance.State, error) {
	requestAnswer := func(ctx context.Context, target *endpoint) (governanceAnswer, error) {
		response, err := target.getService().GetConfiguration(ctx, request)
		if err != nil {
			return governanceAnswer{}, err
		}
		log, err := c.GetLatestEpoch().OpenVersion(response.GetVersion())
		if err != nil {
			return governanceAnswer{}, newVerificationError("%w", err)
		}
		if known := c.GetLatestEpoch().GetEpoch(); log.GetEpoch() < known && !allowsEarlierEpoch && !c.isReadOnly(ctx, target) {
			return governanceAnswer{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("validator has a configuration of epoch %d, expected %d", log.GetEpoch(), known))
		}
		return governanceAnswer{response, log}, nil
	}
	for { // Honest validators disagree if an action takes effect between their answers.
		answers := &answerSet[governanceAnswer]{}
		for _, getCount := range []func() int{c.pool.getAgreementCount, c.pool.getMajorityQuorum} {
			if err := collectAnswers(ctx, c.pool, answers, getCount, baseHedgeDelay, requestAnswer); err != nil {
				return governance.State{}, err
			}
			for _, candidate := range answers.byKey {
				isDifferent := func(other governanceAnswer) bool { return !proto.Equal(other.response, candidate.response) }
				if len(slices.DeleteFunc(answers.listValues(), isDifferent)) >= c.pool.getAgreementCount() {
					return governance.State{Log: candidate.log, Suspensions: candidate.response.GetSuspensions(), Restrictions: candidate.response.GetRestrictions()}, nil
				}
			}
		}
		if !clock.Sleep(ctx, minPollInterval) {
			return governance.State{}, fmt.Errorf("%w; %w on the configuration or the suspensions", ctx.Err(), errNoAgreement)
		}
	}
}

// isReadOnly reports whether target states that it serves a backup, whose epoch can precede that of the validators' keys.
func (c *Client) isReadOnly(ctx context.Context, target *endpoint) bool {
	status, err := c.fetchStatus(ctx, target)
	return err == nil && status.GetReadOnly()
}

// SubmitAction returns the verified entry of a governance action. It needs the operator role. Repeating it is safe.
// The error is ErrKeyConflict if another action came first, and ErrPermission if too few operators signed.
func (c *Client) SubmitAction(ctx context.Context, signed *pb.SignedAction) (*verify.Decision, error) {
	if scanErr := secrets.ScanAction(signed.GetAction()); scanErr != nil {
		entry, err := c.findRecentEntry(ctx, signing.HashAction(signed.GetAction()))
		return selectEntryOrRefusal(entry, err, scanErr)
	}
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (*verify.Decision, error) {
		if c.changesRegistration(signed.GetAction()) { // The comparison with the pin must precede such an action.
			if err := c.pool.confirmSource(ctx, target.getService()); err != nil {
				return nil, err
			}
			ctx = addPinExemption(ctx)
		}
		response, err := target.getService().SubmitAction(ctx, &pb.SubmitActionRequest{SignedAction: governance.AbridgeReceipt(signed)})
		if err != nil {
			return nil, explainDiscardedFields(err, signed.GetAction())
		}
		return c.verifyProposalCertificate(response.GetCertificate(), signing.HashAction(signed.GetAction()))
	}
	return execute(ctx, c.pool, operation[*verify.Decision]{send: send, hedgeDelay: baseHedgeDelay})
}

// GetResolution returns the entry that resolves the escalation at the given index, or ErrNotFound.
func (c *Client) GetResolution(ctx context.Context, escalationIndex uint64) (*verify.Decision, error) {
	request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ResolutionOf{ResolutionOf: escalationIndex}, KnownLogSize: c.knownLogSize.Load()}
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (*verify.Decision, error) {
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
