package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// minClaimCostBytes is what a small claim takes of a ballot, which has limits on both their number and their size.
	minClaimCostBytes = ballot.MaxClaimBytes / ballot.MaxClaims
	// maxQueuedClaimBytes is the content of 16 ballots.
	maxQueuedClaimBytes = 16 * ballot.MaxClaimBytes
)

// Claim is a claim with a valid signature.
type Claim struct {
	requestID   signing.Digest
	client      string
	expiresAtMs int64
	encoded     []byte
	// answeredIndex is set if the log already has the claim's entry.
	answeredIndex *uint64
}

func (c *Claim) getCostBytes() int { return max(len(c.encoded), minClaimCostBytes) }

// PrepareClaim does the blocking part of SubmitClaim. It changes no state and is safe for concurrent use.
func (r *Replica) PrepareClaim(signed *pb.SignedClaim) (*Claim, error) {
	if r.GetView() == nil {
		return nil, errCatchingUp
	}
	claim := &Claim{client: signed.GetClaim().GetClient(), expiresAtMs: signed.GetExpiresAtMs(), encoded: signing.Marshal(signed)}
	inspected := ledger.InspectClaims(r.GetGovernance().Log, claim.encoded)[0]
	if errors.Is(inspected.Err, ledger.ErrClaimant) {
		return nil, fmt.Errorf("%w: %w", ErrPermission, inspected.Err)
	} else if inspected.Err != nil {
		return nil, inspected.Err
	}
	claim.requestID = inspected.RequestID
	// After a failed lookup, the ledger refuses a repeated claim.
	if index, err := r.config.Store.FindKey(claim.requestID); err == nil {
		claim.answeredIndex = &index
	}
	return claim, nil
}

// SubmitClaim orders a prepared claim. It runs done once, on the loop, with an error or with the index of the
// claim's entry, which GetView may not cover yet.
func (r *Replica) SubmitClaim(claim *Claim, done func(index uint64, err error)) {
	if claim.answeredIndex != nil {
		done(*claim.answeredIndex, nil)
		return
	}
	err := r.ingress.checkReadiness()
	if err == nil {
		err = convertClaimError(r.ledger.CheckClaim(claim.requestID, claim.expiresAtMs))
	}
	if err == nil {
		err = r.claims.addClaim(&queuedClaim{Claim: claim, done: done, queuedAt: r.getElapsed()})
	}
	if err != nil {
		done(0, err)
		return
	}
	r.outbox.requestBallot()
}

// convertClaimError makes an error of the ledger retryable. If it is final, the retry's PrepareClaim says so.
func convertClaimError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ledger.ErrExpired):
		return fmt.Errorf("%w: %s", ErrExpired, err.Error())
	default:
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
}

// claimQueue holds the claims of this validator's clients until a finalized block answers them.
type claimQueue struct {
	// isSettled reports whether the ballot with a sequence was finalized or given up.
	isSettled func(sequence uint64) bool
	// claims is oldest first.
	claims        []*queuedClaim
	byteCount     int
	bytesByClient map[string]int
}

type queuedClaim struct {
	*Claim
	done     func(index uint64, err error)
	queuedAt time.Duration
	// sentSequence is the latest ballot that carried the claim, or 0.
	sentSequence uint64
}

func newClaimQueue(isSettled func(sequence uint64) bool) *claimQueue {
	return &claimQueue{isSettled: isSettled, bytesByClient: map[string]int{}}
}

// addClaim lets no client hold more than the free space, so that a flood leaves room for the others.
func (q *claimQueue) addClaim(claim *queuedClaim) error {
	costBytes := claim.getCostBytes()
	if q.bytesByClient[claim.client]+costBytes > maxQueuedClaimBytes-q.byteCount {
		return fmt.Errorf("%w: %d claims are queued", ErrOverloaded, len(q.claims))
	}
	q.claims, q.byteCount = append(q.claims, claim), q.byteCount+costBytes
	q.bytesByClient[claim.client] += costBytes
	return nil
}

func (q *claimQueue) hasUnsent() bool {
	return slices.ContainsFunc(q.claims, func(claim *queuedClaim) bool { return q.isSettled(claim.sentSequence) })
}

// takeUnsent returns the encoded claims for the ballot with this sequence, and a bound of their size in it.
func (q *claimQueue) takeUnsent(sequence uint64) (encodedClaims [][]byte, byteCount int) {
	const framingBytes = 5
	for _, claim := range q.claims {
		if !q.isSettled(claim.sentSequence) {
			continue
		}
		if byteCount+claim.getCostBytes() > ballot.MaxClaimBytes {
			break
		}
		claim.sentSequence = sequence
		encodedClaims, byteCount = append(encodedClaims, claim.encoded), byteCount+claim.getCostBytes()
	}
	return encodedClaims, byteCount + framingBytes*len(encodedClaims)
}

// handleExecuted ignores what the ledger rejected in other validators' ballots, which may have altered the signature.
func (q *claimQueue) handleExecuted(result *ledger.Result, self int) {
	if len(q.claims) == 0 {
		return
	}
	indexes, errs := map[signing.Digest]uint64{}, map[signing.Digest]error{}
	for _, entry := range result.Entries {
		if entry.Entry.GetClaim() != nil {
			indexes[entry.KeyID] = entry.Entry.GetIndex()
		}
	}
	for _, rejected := range result.RejectedClaims {
		if _, isAnswered := indexes[rejected.RequestID]; !isAnswered && rejected.Ingress == self {
			errs[rejected.RequestID] = convertClaimError(rejected.Err)
		}
	}
	q.claims = slices.DeleteFunc(q.claims, func(claim *queuedClaim) bool {
		index, isAnswered := indexes[claim.requestID]
		isFinished := isAnswered || errs[claim.requestID] != nil
		if isFinished {
			q.finishClaim(claim, index, errs[claim.requestID])
		}
		return isFinished
	})
}

// dropOlderThan gives up the claims that were not ordered in time, so that their clients turn to another validator.
func (q *claimQueue) dropOlderThan(oldest time.Duration) {
	for len(q.claims) > 0 && q.claims[0].queuedAt < oldest {
		q.finishClaim(q.claims[0], 0, fmt.Errorf("%w: the claim was not ordered in time", ErrUnavailable))
		q.claims = slices.Delete(q.claims, 0, 1)
	}
}

func (q *claimQueue) finishClaim(claim *queuedClaim, index uint64, err error) {
	q.byteCount -= claim.getCostBytes()
	if q.bytesByClient[claim.client] -= claim.getCostBytes(); q.bytesByClient[claim.client] == 0 {
		delete(q.bytesByClient, claim.client)
	}
	claim.done(index, err)
}
