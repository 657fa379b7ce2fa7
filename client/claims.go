package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	maxParallelRefreshes = 16
	// grantSearchTime is the time after the execute-by time up to which ListExecution looks for a grant.
	grantSearchTime = 24 * time.Hour
)

// ClaimChanges claims all of the verified decisions or none, and returns the entry that granted the claim.
// Apply their changes only if the error is nil. A call with the same options.ClaimID and decisions passes again,
// until one of them is withdrawn or expires, or the claim is recorded as applied. The decisions on a Terraform plan need options.PlanChanges.
// A pass rests on an answer to a claim that is at most 20 s old.
func (c *Client) ClaimChanges(ctx context.Context, options verify.GateOptions, decisions ...*verify.Decision) (*verify.Decision, error) {
	return c.ClaimChangesIf(ctx, options, nil, decisions...)
}

// ClaimChangesIf is ClaimChanges whose pass also rests on a check of precondition that is at most 20 s old, unless that is nil.
func (c *Client) ClaimChangesIf(ctx context.Context, options verify.GateOptions, precondition *Precondition, decisions ...*verify.Decision) (*verify.Decision, error) {
	options.ClaimID = cmp.Or(options.ClaimID, rand.Text())
	return repeatWhileLate(ctx, func() (*verify.Decision, time.Time, error) {
		checkedEpoch := c.GetLatestEpoch().GetEpoch()
		claim, answer, sentAt, err := c.requestClaim(ctx, options, precondition, decisions)
		if err != nil {
			return nil, sentAt, err
		}
		granted := answer
		if err = answer.CheckAccepted(); errors.Is(err, verify.ErrClaimed) {
			granted, err = c.findUnappliedClaim(ctx, claim, err)
		}
		if err == nil {
			err = c.checkAfterClaim(ctx, options, decisions, answer, checkedEpoch)
		}
		return granted, sentAt, err
	})
}

// requestClaim checks the decisions, and returns a claim on them with the log's answer, which may be a denial. That answer and the check of precondition are later than sentAt.
func (c *Client) requestClaim(ctx context.Context, options verify.GateOptions, precondition *Precondition, decisions []*verify.Decision) (_ *pb.Claim, answer *verify.Decision, sentAt time.Time, _ error) {
	var indexes []uint64
	for _, decision := range decisions {
		indexes = append(indexes, decision.Index)
	}
	claim, err := c.buildClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, options.ClaimID, "", indexes)
	if err != nil {
		return nil, nil, sentAt, err
	}
	if err := c.checkBeforeClaim(ctx, options, decisions); err != nil {
		return nil, nil, sentAt, err
	}
	if sentAt, err = precondition.refreshCheck(ctx); err != nil {
		return nil, nil, sentAt, err
	}
	if answer, err = c.submitClaim(ctx, claim); err != nil {
		return nil, nil, sentAt, fmt.Errorf("claim with ID %q: %w", claim.GetClaimId(), err)
	}
	return claim, answer, sentAt, nil
}

func (c *Client) checkBeforeClaim(ctx context.Context, options verify.GateOptions, decisions []*verify.Decision) error {
	checkExecutable := func(decision *verify.Decision) error { return decision.CheckExecutable(options, time.Now()) }
	return cmp.Or(c.checkDecisions(ctx, decisions, checkExecutable), verify.CheckWholePlan(options.PlanChanges, decisions...))
}

// RecordResult logs whether the client applied the changes that it claimed with claimID, and returns that entry.
// entryIndexes are those of all decisions of the claim. Repeating it is safe: each failure gets an entry, and a success only one.
// A failure after the claim was recorded as applied gives verify.ErrNotClaimed.
// The timeout of ctx must exceed GetMaxClockWait.
func (c *Client) RecordResult(ctx context.Context, claimID string, isApplied bool, note string, entryIndexes ...uint64) (*verify.Decision, error) {
	kind := pb.ClaimKind_CLAIM_KIND_FAILED
	if isApplied {
		kind = pb.ClaimKind_CLAIM_KIND_APPLIED
	}
	result, err := c.buildClaim(kind, claimID, note, entryIndexes)
	if err != nil {
		return nil, err
	}
	_, err = c.findAccepted(ctx, result, pb.ClaimKind_CLAIM_KIND_ACQUIRE)
	if errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("%w: %q has not claimed exactly these %d entries with claim ID %q", verify.ErrNotClaimed, c.name, len(result.GetEntryIndexes()), claimID)
	} else if err != nil {
		return nil, err
	}
	if earlier, err := c.findRepeatedResult(ctx, result); !errors.Is(err, ErrNotFound) {
		return earlier, err
	}
	recorded, err := c.submitClaim(ctx, result)
	if err != nil {
		return nil, err
	}
	if errors.Is(recorded.CheckAccepted(), verify.ErrNotClaimed) { // A concurrent try may have closed the claim.
		if earlier, err := c.findRepeatedResult(ctx, result); !errors.Is(err, ErrNotFound) {
			return earlier, err
		}
	}
	return recorded, recorded.CheckAccepted()
}

// findRepeatedResult returns the final result that result repeats, verify.ErrNotClaimed if it contradicts that, or else ErrNotFound.
// A failure repeats no earlier one, because the holder may have passed the gate between them.
func (c *Client) findRepeatedResult(ctx context.Context, result *pb.Claim) (*verify.Decision, error) {
	final, err := c.findFinalResult(ctx, result)
	if err == nil && final.GetClaim().GetKind() != result.GetKind() {
		return nil, fmt.Errorf("%w: %s", verify.ErrNotClaimed, describeFinalResult(final))
	}
	return final, err
}

// ListExecution returns the entry that granted the claim on decision, followed by the results that its holder recorded.
// It is empty if nobody has claimed decision. Without the reader role, the error is ErrPermission unless the claim is the client's own.
func (c *Client) ListExecution(ctx context.Context, decision *verify.Decision) ([]*verify.Decision, error) {
	if decision.Outcome == pb.Outcome_OUTCOME_EMERGENCY {
		return c.listEmergencyResults(ctx, decision.Index)
	}
	grantQuery := &pb.SearchQuery{ClaimOf: &decision.Index, Outcome: pb.Outcome_OUTCOME_CLAIMED, EndTimeMs: decision.GetExecuteBy().Add(grantSearchTime).UnixMilli()}
	for granted, err := range c.Search(ctx, grantQuery, decision.Index) {
		if err != nil {
			return nil, err
		}
		return c.listResults(ctx, decision.Index, granted)
	}
	return nil, c.requireReaderRole(ctx, "other clients' claims")
}

// listResults returns granted, followed by its results.
func (c *Client) listResults(ctx context.Context, claimedIndex uint64, granted *verify.Decision) ([]*verify.Decision, error) {
	entries := []*verify.Decision{granted}
	for found, err := range c.Search(ctx, &pb.SearchQuery{ClaimOf: &claimedIndex}, granted.Index+1) {
		if err != nil {
			return nil, err
		}
		if identifyAccepted(found.GetClaim(), pb.ClaimKind_CLAIM_KIND_ACQUIRE) != granted.ProposalID {
			continue
		}
		if entries = append(entries, found); genesis.IsFinalResult(found.GetClaim()) {
			break
		}
	}
	return entries, nil
}

func (c *Client) newClaim(kind pb.ClaimKind, claimID, note string, entryIndexes []uint64) *pb.Claim {
	claim := &pb.Claim{
		Kind: kind, Client: c.name, ClaimId: claimID, Note: note,
		EntryIndexes: slices.Compact(slices.Sorted(slices.Values(entryIndexes))), Nonce: make([]byte, genesis.ClaimNonceLength),
	}
	rand.Read(claim.Nonce)
	return claim
}

func (c *Client) buildClaim(kind pb.ClaimKind, claimID, note string, entryIndexes []uint64) (*pb.Claim, error) {
	claim := c.newClaim(kind, claimID, note, entryIndexes)
	if err := genesis.ValidateClaim(claim); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return claim, nil
}

// checkDecisions also fetches again each decision that a retired committee signed, because the ledger vouches only for its index.
func (c *Client) checkDecisions(ctx context.Context, decisions []*verify.Decision, checkDecision func(*verify.Decision) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRefreshes)
	for _, decision := range decisions {
		group.Go(func() error {
			if err := checkDecision(decision); err != nil {
				return err
			}
			_, err := c.renewCertificate(ctx, decision)
			return err
		})
	}
	return group.Wait()
}

// renewCertificate returns decision once the current committee is known to certify its entry.
// Any committee may have signed the page of a decision without a certificate.
func (c *Client) renewCertificate(ctx context.Context, decision *verify.Decision) (*verify.Decision, error) {
	if decision.Certificate == nil && c.GetLatestEpoch().HasGenesisCommittee() || decision.Certificate != nil && c.verifier.CheckCommittee(decision.Certificate) == nil {
		return decision, c.confirmCertificate(ctx, decision.Certificate)
	}
	request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: decision.Index}}
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (*verify.Decision, error) {
		current, err := c.requestDecision(ctx, target, request)
		if err != nil {
			return nil, err
		}
		return current, c.verifier.CheckCommittee(current.Certificate)
	}
	current, err := execute(ctx, c.pool, operation[*verify.Decision]{send: send, hedgeDelay: baseHedgeDelay, first: c.pool.getReadSource(time.Now()), rankEndpoint: c.pool.rankWitness})
	if err == nil && !proto.Equal(current.Entry, decision.Entry) {
		return nil, fmt.Errorf("%w: the log has another entry at index %d", verify.ErrRetiredEpoch, decision.Index)
	}
	return current, err
}

// submitClaim returns the entry that answers claim. The nonce proves that it was appended during this call.
func (c *Client) submitClaim(ctx context.Context, claim *pb.Claim) (*verify.Decision, error) {
	if err := secrets.ScanClaim(claim); err != nil {
		return nil, err
	}
	if datesWrite(claim) {
		if c.pool.waitForValidatorClocks(ctx); ctx.Err() != nil {
			return nil, fmt.Errorf("the result was not sent, because it waits up to %v for the local clock to pass those of f+1 validators: %w", c.pool.getMaxClockWait(), ctx.Err())
		}
	}
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (*verify.Decision, error) {
		expiresAtMs := time.Now().UnixMilli() + c.GetLatestEpoch().Parameters.GetMaxProposalLifetimeMs()/2
		signed, err := signing.SignWithKey(ctx, c.key, func(signer signing.Signer) *pb.SignedClaim {
			return signing.SignClaim(c.log.ID, signer, claim, expiresAtMs)
		})
		if err != nil {
			return nil, err
		}
		response, err := target.getService().SubmitClaim(ctx, &pb.SubmitClaimRequest{SignedClaim: signed})
		if err != nil {
			return nil, err
		}
		answer, err := c.verifyCertificate(response.GetCertificate())
		if err != nil {
			return nil, err
		}
		if !proto.Equal(answer.GetClaim(), claim) {
			return nil, newVerificationError("entry %d does not answer the claim with request ID %s", answer.Index, signing.HashClaim(claim))
		}
		return answer, c.verifier.CheckCommittee(answer.Certificate)
	}
	return execute(ctx, c.pool, operation[*verify.Decision]{
		send: send, hedgeDelay: baseHedgeDelay, first: c.pool.findConnectedIngress(), rankEndpoint: c.pool.rankIngress,
		usesFallbacks: true,
	})
}

// findUnappliedClaim returns the entry that granted an earlier try of claim, or denial if there is none.
func (c *Client) findUnappliedClaim(ctx context.Context, claim *pb.Claim, denial error) (*verify.Decision, error) {
	granted, err := c.findAccepted(ctx, claim, pb.ClaimKind_CLAIM_KIND_ACQUIRE)
	if errors.Is(err, ErrNotFound) {
		return nil, denial
	} else if err != nil {
		return nil, err
	}
	switch result, err := c.findFinalResult(ctx, claim); {
	case err == nil:
		return nil, fmt.Errorf("%w: %s", verify.ErrClaimed, describeFinalResult(result))
	case errors.Is(err, ErrNotFound):
		return c.renewCertificate(ctx, granted)
	default:
		return nil, err
	}
}

// findAccepted returns the accepted entry of the given kind with the client, claim ID and indexes of claim, or ErrNotFound.
func (c *Client) findAccepted(ctx context.Context, claim *pb.Claim, kind pb.ClaimKind) (*verify.Decision, error) {
	id := identifyAccepted(claim, kind)
	for found, err := range c.Search(ctx, &pb.SearchQuery{ProposalId: id[:], Client: c.name}, slices.Max(claim.GetEntryIndexes())) {
		return found, err
	}
	return nil, ErrNotFound
}

func identifyAccepted(claim *pb.Claim, kind pb.ClaimKind) signing.Digest {
	claim = proto.CloneOf(claim)
	claim.Kind = kind
	return signing.HashAcceptedClaim(claim)
}
