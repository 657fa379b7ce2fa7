package ingress

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// minClaimCostBytes is what a small claim takes of a ballot, which has limits on both their number and their size.
	minClaimCostBytes = ballot.MaxClaimBytes / ballot.MaxClaims
	// maxQueuedClaimBytes is the content of 16 ballots.
	maxQueuedClaimBytes = 16 * ballot.MaxClaimBytes
	// claimOverheadBytes is the disk space of the blocks that a lone claim causes.
	claimOverheadBytes = 4 << 10
)

// ClaimSubmitter orders the claims of this validator's clients.
type ClaimSubmitter struct {
	config Config
	// claims is oldest first. A claim stays until a finalized block answers it.
	claims        []*queuedClaim
	byteCount     int
	bytesByClient map[string]int
	// reservedBytesByClient is the disk space of the claims that were admitted since the hot window became full.
	reservedBytesByClient map[string]uint64
	pacer                 *claimPacer
}

// NewClaimSubmitter returns a ClaimSubmitter with an empty queue.
func NewClaimSubmitter(config Config) *ClaimSubmitter {
	return &ClaimSubmitter{
		config: config, bytesByClient: map[string]int{}, reservedBytesByClient: map[string]uint64{}, pacer: newClaimPacer(),
	}
}

// Claim is a claim with a valid signature.
type Claim struct {
	requestID   signing.Digest
	client      string
	expiresAtMs int64
	encoded     []byte
	entryCount  int
	isQuery     bool
	// answeredIndex is set if the log already has the claim's entry.
	answeredIndex *uint64
}

func (c *Claim) getCostBytes() int { return max(len(c.encoded), minClaimCostBytes) }

// PrepareClaim does the blocking part of SubmitClaim. It changes no state and is safe for concurrent use.
func (s *ClaimSubmitter) PrepareClaim(signed *pb.SignedClaim) (*Claim, error) {
	if s.config.Finalized.GetView() == nil {
		return nil, ErrCatchingUp
	}
	claim := &Claim{client: signed.GetClaim().GetClient(), expiresAtMs: signed.GetExpiresAtMs(), encoded: signing.Marshal(signed)}
	claim.entryCount = len(signed.GetClaim().GetEntryIndexes())
	claim.isQuery = signed.GetClaim().GetKind() == pb.ClaimKind_CLAIM_KIND_QUERY
	inspected := ledger.InspectClaims(s.config.Finalized.GetGovernance().Log, claim.encoded)[0]
	if errors.Is(inspected.Err, ledger.ErrClaimant) {
		return nil, fmt.Errorf("%w: %w", ErrPermission, inspected.Err)
	} else if inspected.Err != nil {
		return nil, inspected.Err
	}
	claim.requestID = inspected.RequestID
	// After a failed lookup, the ledger refuses a repeated claim.
	if index, err := s.config.Store.FindKey(claim.requestID); err == nil {
		claim.answeredIndex = &index
	} else if err := secrets.ScanClaim(signed.GetClaim()); err != nil {
		return nil, fmt.Errorf("%w: %w", ledger.ErrInvalidClaim, err)
	}
	return claim, nil
}

// SubmitClaim orders a prepared claim. It runs done once, on the loop, with an error or with the index of the
// claim's entry, which GetView may not cover yet.
func (s *ClaimSubmitter) SubmitClaim(claim *Claim, done func(index uint64, err error)) {
	if claim.answeredIndex != nil {
		done(*claim.answeredIndex, nil)
		return
	}
	err := s.config.CheckReadiness()
	if err == nil {
		err = convertClaimError(s.config.Speculative.CheckClaim(claim.requestID, claim.expiresAtMs))
	}
	if err == nil {
		err = s.addClaim(&queuedClaim{Claim: claim, done: done, queuedAt: s.config.GetElapsed()})
	}
	if err != nil {
		done(0, err)
		return
	}
	s.config.Outbox.RequestBallot()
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

type queuedClaim struct {
	*Claim
	done     func(index uint64, err error)
	queuedAt time.Duration
	// sentSequence is the latest ballot that carried the claim, or 0.
	sentSequence uint64
	// isHeld belongs to the claimPacer.
	isHeld bool
}

func (s *ClaimSubmitter) awaitsBallot(claim *queuedClaim) bool {
	return !claim.isHeld && s.config.Outbox.IsSettled(claim.sentSequence)
}

// addClaim lets no client hold more than the free space, so that a flood leaves room for the others.
func (s *ClaimSubmitter) addClaim(claim *queuedClaim) error {
	costBytes := claim.getCostBytes()
	if s.bytesByClient[claim.client]+costBytes > maxQueuedClaimBytes-s.byteCount {
		return fmt.Errorf("%w: %d claims are queued", ErrOverloaded, len(s.claims))
	}
	if err := s.checkBlockSpace(claim); err != nil {
		return err
	}
	if err := s.reserveDiskSpace(claim.Claim); err != nil {
		return err
	}
	s.claims, s.byteCount = append(s.claims, claim), s.byteCount+costBytes
	s.bytesByClient[claim.client] += costBytes
	s.pacer.addClaim(claim, claim.queuedAt)
	return nil
}

// reserveDiskSpace lets no client take more of a full hot window's reserve than remains, so that the gates of the others keep working.
// It assumes that the client does the same at every validator.
func (s *ClaimSubmitter) reserveDiskSpace(claim *Claim) error {
	usage := s.config.Store.GetWindowUsage()
	if !usage.IsFull {
		return nil
	}
	reservedBytes := s.reservedBytesByClient[claim.client]
	costBytes := uint64(2*len(claim.encoded) + claimOverheadBytes) // The block and the entry each hold the claim.
	reserveBytes := usage.ReserveBytes
	if claim.isQuery { // A client that polls must still be able to acquire its claim and to record the result.
		reserveBytes /= 2
	}
	if reservedBytes*uint64(len(s.config.Log.Validators))+costBytes > reserveBytes {
		return fmt.Errorf("%w: its hot window of %d bytes is full, and client %q has no share left of the remaining reserve of %d bytes",
			ErrUnavailable, usage.LimitBytes, claim.client, reserveBytes)
	}
	s.reservedBytesByClient[claim.client] += costBytes
	return nil
}

// HasUnsent reports whether a claim waits for a ballot.
func (s *ClaimSubmitter) HasUnsent() bool {
	return s.config.Outbox.AllowsClaimsAndActions() && slices.ContainsFunc(s.claims, s.awaitsBallot)
}

// TakeUnsent returns the encoded claims for the ballot with this sequence, and a bound of their size in it.
func (s *ClaimSubmitter) TakeUnsent(sequence uint64) (encodedClaims [][]byte, byteCount int) {
	const framingBytes = 5
	if !s.config.Outbox.AllowsClaimsAndActions() {
		return nil, 0
	}
	for _, claim := range s.claims {
		if !s.awaitsBallot(claim) {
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

// HandleFinalized answers the claims of a finalized block.
// It ignores what the ledger rejected in other validators' ballots, which may have altered the signature.
func (s *ClaimSubmitter) HandleFinalized(result *ledger.Result) {
	s.chargeClients(result)
	if len(s.claims) == 0 {
		return
	}
	indexes, errs := map[signing.Digest]uint64{}, map[signing.Digest]error{}
	for _, entry := range result.Entries {
		if entry.Entry.GetClaim() != nil {
			indexes[entry.KeyID] = entry.Entry.GetIndex()
		}
	}
	for _, rejected := range result.RejectedClaims {
		if _, isAnswered := indexes[rejected.RequestID]; !isAnswered && rejected.Ingress == s.config.Self {
			errs[rejected.RequestID] = convertClaimError(rejected.Err)
		}
	}
	s.claims = slices.DeleteFunc(s.claims, func(claim *queuedClaim) bool {
		index, isAnswered := indexes[claim.requestID]
		err := errs[claim.requestID]
		if !isAnswered && err == nil && claim.sentSequence == 0 {
			err = s.checkUnsent(claim)
		}
		isFinished := isAnswered || err != nil
		if isFinished {
			s.finishClaim(claim, index, err)
		}
		return isFinished
	})
	if s.pacer.releaseClaims(s.config.GetElapsed()); s.HasUnsent() {
		s.config.Outbox.RequestBallot()
	}
}

// chargeClients charges nothing while the validator catches up, because those blocks are old.
func (s *ClaimSubmitter) chargeClients(result *ledger.Result) {
	for _, entry := range result.Entries {
		if entry.ClaimTime > 0 && s.config.CheckReadiness() == nil {
			s.pacer.chargeClient(entry.Entry.GetClaim().GetClaim().GetClient(), entry.ClaimTime, s.config.GetElapsed())
		}
	}
}

// checkUnsent returns an error if a queued claim would only waste this validator's quota of block space.
func (s *ClaimSubmitter) checkUnsent(claim *queuedClaim) error {
	if err := s.config.Speculative.CheckClaim(claim.requestID, claim.expiresAtMs); errors.Is(err, ledger.ErrExpired) {
		return convertClaimError(err)
	}
	return s.checkBlockSpace(claim)
}

func (s *ClaimSubmitter) checkBlockSpace(claim *queuedClaim) error {
	return cmp.Or(s.config.BlockSpace.CheckClient(claim.client), s.config.BlockSpace.CheckRequestSize(len(claim.encoded)))
}

// Reconcile abandons the claims that were not ordered in time, so that their clients turn to another validator.
// It also releases the held claims whose client has a share again.
func (s *ClaimSubmitter) Reconcile() {
	if len(s.reservedBytesByClient) > 0 && !s.config.Store.GetWindowUsage().IsFull {
		clear(s.reservedBytesByClient)
	}
	oldest := s.config.GetElapsed() - 4*s.config.GetOrderingTimeout()
	for len(s.claims) > 0 && s.claims[0].queuedAt < oldest {
		s.finishClaim(s.claims[0], 0, fmt.Errorf("%w: the claim was not ordered in time", ErrUnavailable))
		s.claims = slices.Delete(s.claims, 0, 1)
	}
	if s.pacer.releaseClaims(s.config.GetElapsed()) {
		s.config.Outbox.RequestBallot()
	}
}

func (s *ClaimSubmitter) finishClaim(claim *queuedClaim, index uint64, err error) {
	s.pacer.removeClaim(claim)
	s.byteCount -= claim.getCostBytes()
	if s.bytesByClient[claim.client] -= claim.getCostBytes(); s.bytesByClient[claim.client] == 0 {
		delete(s.bytesByClient, claim.client)
	}
	claim.done(index, err)
}
