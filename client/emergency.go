package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// AppendEmergency returns the entry of an emergency authorization that names this client. It needs no operator role.
// Repeating it is safe.
func (c *Client) AppendEmergency(ctx context.Context, signed *pb.SignedAction) (*verify.Decision, error) {
	signature, err := signing.SignWithKey(ctx, c.key, func(signer signing.Signer) []byte {
		return signer.Sign(signing.BuildExecutorMessage(c.log.ID, signed.GetAction()))
	})
	if err != nil {
		return nil, err
	}
	return c.SubmitAction(ctx, &pb.SignedAction{
		Action: signed.GetAction(), Signatures: signed.GetSignatures(), ExecutorSignature: signature,
	})
}

// RecordEmergencyResult logs the result of the change that an entry of AppendEmergency passed. The error is
// verify.ErrNotClaimed if it already has one. A gate's kind is CLAIM_KIND_APPLIED or CLAIM_KIND_ABORTED.
func (c *Client) RecordEmergencyResult(
	ctx context.Context, action *pb.Action, entryIndex uint64, kind pb.ClaimKind, note string,
) (*verify.Decision, error) {
	claimID := genesis.GetEmergencyClaimID(action)
	if action.GetEmergency().GetExecutionId() == "" {
		return c.CloseClaim(ctx, claimID, entryIndex, kind == pb.ClaimKind_CLAIM_KIND_APPLIED, note)
	}
	return c.submitResult(ctx, ExclusiveClaim{
		Kind: kind, ClaimID: claimID, EntryIndexes: []uint64{entryIndex}, PreviousIndex: &entryIndex, Note: note,
	})
}

// listEmergencyResults is ListExecution for the entry of an emergency authorization, which is its own grant.
func (c *Client) listEmergencyResults(ctx context.Context, entryIndex uint64) (results []*verify.Decision, _ error) {
	for found, err := range c.Search(ctx, &pb.SearchQuery{ClaimOf: &entryIndex}, entryIndex) {
		if err != nil {
			return nil, err
		}
		if found.CheckAccepted() != nil {
			continue
		}
		if results = append(results, found); genesis.IsFinalResult(found.GetClaim()) {
			break
		}
	}
	return results, nil
}

// isEmergencyInDomain reports whether the domain's policy names the action. The entry itself has no domain.
func (c *Client) isEmergencyInDomain(ctx context.Context, change *pb.Change, domainName string) (bool, error) {
	state, err := c.GetBackupGovernance(ctx)
	if err != nil {
		return false, fmt.Errorf("read the policy of domain %q: %w", domainName, err)
	}
	domain := state.Log.FindDomain(domainName)
	return domain != nil && slices.Contains(domain.Policy.Source.GetActions(), change.GetAction()), nil
}
