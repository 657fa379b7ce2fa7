package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/schema"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The reasons for which a claim gets no entry, beside ErrExpired and ErrExpiryTooLate.
var (
	ErrInvalidClaim = errors.New("claim is invalid")
	// ErrClaimant means that the configuration in force does not accept the claim's client or its signature.
	ErrClaimant = errors.New("claimant is not authenticated")
	// ErrDuplicateClaim means that the log already has an entry for the request ID. The caller looks it up.
	ErrDuplicateClaim = errors.New("claim is already answered")
)

// A block's claims are verified by up to maxClaimChunks goroutines. A smaller batch of signatures costs more for each.
const minClaimChunk, maxClaimChunks = 32, 3

// InspectedClaim is a signed claim after the checks that need no state of the ledger.
type InspectedClaim struct {
	RequestID signing.Digest
	Ingress   int
	// Err is set if the claim gets no entry.
	Err error

	signed *pb.SignedClaim
	// ballotTimeMs is the timestamp of the ballot that has the claim.
	ballotTimeMs int64
	// acceptedID is the result of signing.HashAcceptedClaim, and executionKey that of getExecutionKey.
	acceptedID   signing.Digest
	executionKey conflictKey
	// encodedClaim is the canonical encoding of signed.Claim.
	encodedClaim []byte
}

// InspectClaims decodes claims, and verifies their signatures in one batch. It leaves Ingress unset.
func InspectClaims(log *genesis.Log, encodedClaims ...[]byte) []InspectedClaim {
	inspected := make([]InspectedClaim, len(encodedClaims))
	var signatures []signing.Claim
	var owners []*InspectedClaim
	for index, encoded := range encodedClaims {
		claim := &inspected[index]
		var signature signing.Claim
		if signature, claim.Err = claim.decodeClaim(log, encoded); claim.Err == nil {
			signatures, owners = append(signatures, signature), append(owners, claim)
		}
	}
	for index, isValid := range log.Committee.Verifier.Verify(signatures...) {
		if !isValid {
			owners[index].Err = fmt.Errorf("%w: the signature of client %q is invalid", ErrClaimant, owners[index].signed.GetClaim().GetClient())
		}
	}
	return inspected
}

// decodeClaim returns the signature that must be valid.
func (c *InspectedClaim) decodeClaim(log *genesis.Log, encoded []byte) (signing.Claim, error) {
	if len(encoded) > ballot.MaxClaimBytes {
		return signing.Claim{}, fmt.Errorf("%w: it has %d bytes, limit is %d", ErrInvalidClaim, len(encoded), ballot.MaxClaimBytes)
	}
	c.signed = &pb.SignedClaim{}
	if err := cmp.Or(schema.Unmarshal(log.Committee.GetVersion(), encoded, c.signed), genesis.ValidateClaim(c.signed.GetClaim())); err != nil {
		return signing.Claim{}, fmt.Errorf("%w: %w", ErrInvalidClaim, err)
	}
	c.encodedClaim = signing.Marshal(c.signed.GetClaim())
	c.RequestID = signing.HashEncodedClaim(c.encodedClaim)
	c.acceptedID, c.executionKey = signing.HashAcceptedClaim(c.signed.GetClaim()), getExecutionKey(c.signed.GetClaim())
	client, err := log.FindClaimant(c.signed.GetClaim())
	if err != nil {
		return signing.Claim{}, fmt.Errorf("%w: %w", ErrClaimant, err)
	}
	return signing.Claim{Key: client.Key, Message: signing.BuildClaimMessage(log.ID, c.RequestID, c.signed.GetExpiresAtMs()), Signature: c.signed.GetSignature()}, nil
}

// inspectClaims takes the first ballot.MaxClaims claims of each validator in the block, which bounds the work that one can cause.
func (b *Batch) inspectClaims(log *genesis.Log) []InspectedClaim {
	var encodedClaims [][]byte
	var sources []*pb.Ballot
	claimCounts := map[int]int{}
	for _, record := range b.Ballots {
		for _, encoded := range record.Ballot.GetClaims() {
			if ingress := int(record.Ballot.GetValidator()); record.IsValid && claimCounts[ingress] < ballot.MaxClaims {
				encodedClaims, sources = append(encodedClaims, encoded), append(sources, record.Ballot)
				claimCounts[ingress]++
			}
		}
	}
	inspected := make([]InspectedClaim, len(encodedClaims))
	chunkSize := max(minClaimChunk, len(encodedClaims)/maxClaimChunks+1)
	inspectChunk := func(start int) {
		copy(inspected[start:], InspectClaims(log, encodedClaims[start:min(start+chunkSize, len(inspected))]...))
	}
	var group sync.WaitGroup
	for start := chunkSize; start < len(inspected); start += chunkSize {
		group.Go(func() { inspectChunk(start) })
	}
	inspectChunk(0)
	group.Wait()
	for index, source := range sources {
		inspected[index].Ingress, inspected[index].ballotTimeMs = int(source.GetValidator()), source.GetTimestampMs()
	}
	return inspected
}

// applyClaims follows all other entries of the block, so that a withdrawal in the same block comes first.
func (l *Ledger) applyClaims(batch *Batch) {
	l.trackAuthorizations()
	if l.successor != nil { // The change that ends an epoch is its last entry.
		return
	}
	claims := batch.getClaims()
	if batch.sequence != l.log.Sequence {
		claims = batch.inspectClaims(l.log)
	}
	if len(claims) > 0 {
		l.trackRefusals()
	}
	for _, takesResults := range []bool{false, true} { // No answer then waits for the writes of a result.
		for index := range claims {
			claim := &claims[index]
			if isPlainResult(claim.signed.GetClaim()) != takesResults {
				continue
			}
			err := claim.Err
			if err == nil {
				err = l.applyClaim(claim)
			}
			if err != nil {
				rejected := InspectedClaim{RequestID: claim.RequestID, Ingress: claim.Ingress, Err: err}
				l.result.RejectedClaims = append(l.result.RejectedClaims, rejected)
			}
		}
	}
}

// isPlainResult reports whether claim is a final result that is not exclusive.
func isPlainResult(claim *pb.Claim) bool {
	return genesis.IsFinalResult(claim) && !claim.GetIsExclusive()
}

// CheckClaim returns the error for which the current state would give an authentic claim no entry.
func (l *Ledger) CheckClaim(requestID signing.Digest, expiresAtMs int64) error {
	if l.decidedKeys.getCount(requestID) > 0 {
		return ErrDuplicateClaim
	}
	return l.checkExpiry(expiresAtMs)
}

func (l *Ledger) applyClaim(inspected *InspectedClaim) error {
	signed, requestID, timeMs := inspected.signed, inspected.RequestID, l.getClaimTimeMs(inspected)
	if err := l.CheckClaim(requestID, signed.GetExpiresAtMs()); err != nil {
		return err
	}
	l.decidedKeys.addDigest(requestID, l.timeMs)
	buckets := l.decidedKeys.buckets
	buckets[len(buckets)-1].usedAtSteadyMs = l.steadyMs
	l.history.recordAdmission(l.timeMs)
	claim := signed.GetClaim()
	if indexes := claim.GetEntryIndexes(); len(indexes) > 0 {
		l.trackCommits(min(slices.Max(indexes), l.frontier.End()) + 1) // Only a guess names a commit of this block.
	}
	entry := &pb.Entry{Claim: &pb.ClaimRecord{Claim: claim}}
	switch previous := l.findExecutionByKey(inspected.executionKey); {
	case claim.GetKind() == pb.ClaimKind_CLAIM_KIND_EXEMPT:
		entry.Configuration = l.log.Reference
	case claim.GetIsExclusive() || previous != nil:
		l.trackResults()
		entry.Claim = l.answerExecutionClaim(claim, previous, timeMs)
	case claim.GetKind() == pb.ClaimKind_CLAIM_KIND_ACQUIRE:
		l.trackResults()
		entry.Claim = l.acquireClaim(claim, timeMs)
	default:
		if l.authorizations.recordResult(claim) {
			mayBeReplay := l.history.checkExpiry(signed.GetExpiresAtMs()) != nil
			l.untracked.results = append(l.untracked.results, untrackedResult{claim, timeMs, mayBeReplay})
		} else {
			entry.Claim.Denial, entry.Claim.DeniedIndex = pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, claim.GetEntryIndexes()[0]
		}
	}
	l.appendClaim(entry, inspected)
	return nil
}

// acquireClaim returns the answer to a claim of kind CLAIM_KIND_ACQUIRE, and applies its effects.
func (l *Ledger) acquireClaim(claim *pb.Claim, timeMs int64) *pb.ClaimRecord {
	record := l.decideClaim(claim)
	isClaimed := record.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED
	isRetry := isClaimed && l.authorizations.recordResult(claim) // It changes nothing for this kind of claim.
	if record.GetDenial() != pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED && !isRetry {
		return record
	}
	footprints := l.conflicts.listFootprints(claim.GetEntryIndexes()...)
	denial := cmp.Or(l.denyExecutionIDs(claim, footprints, isRetry), l.validateClaim(claim, footprints))
	if denial != nil {
		denial.Claim = claim
		return denial
	}
	if !isRetry {
		l.authorizations.grantClaim(claim, l.getMonotonicTimeMs())
		l.consumeExecutionIDs(claim, footprints)
	}
	l.openFootprints(footprints, timeMs)
	return record
}

// decideClaim reports CLAIM_DENIAL_ALREADY_CLAIMED only if no other denial applies, because the holder's retry passes with it.
func (l *Ledger) decideClaim(claim *pb.Claim) *pb.ClaimRecord {
	record, claimant := &pb.ClaimRecord{Claim: claim}, l.log.FindClient(claim.GetClient())
	for _, index := range claim.GetEntryIndexes() {
		switch denial, withdrawalIndex := l.findDenial(claimant, index); denial {
		case pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED, record.GetDenial():
		case pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED:
			record.Denial, record.DeniedIndex = denial, index
		default:
			record.Denial, record.DeniedIndex, record.WithdrawalIndex = denial, index, withdrawalIndex
			return record
		}
	}
	return record
}

func (l *Ledger) findDenial(claimant *genesis.Client, index uint64) (denial pb.ClaimDenial, withdrawalIndex *uint64) {
	a := &l.authorizations
	number, isClaimed := a.pages.findEntry(index)
	switch group := a.Groups[number]; {
	case l.isAuthorizationExpired(index):
		denial = pb.ClaimDenial_CLAIM_DENIAL_EXPIRED
	case number == noGroup:
		denial = pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED
	case group.GetWithdrawal() == pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED && a.hasUnknownDomain(group):
		denial = pb.ClaimDenial_CLAIM_DENIAL_PRECEDES_UPGRADE
	case isWithdrawn(group):
		return group.GetWithdrawal(), group.WithdrawalIndex
	case group.GetClient() != claimant.Name && !claimant.HasRole(pb.Role_ROLE_EXECUTOR):
		denial = pb.ClaimDenial_CLAIM_DENIAL_NOT_PERMITTED
	case isClaimed && l.isRetryExpired(index):
		denial = pb.ClaimDenial_CLAIM_DENIAL_EXPIRED
	case isClaimed:
		denial = pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED
	case l.isFootprintExpired(index):
		denial = pb.ClaimDenial_CLAIM_DENIAL_EXPIRED
	}
	return denial, nil
}

// isRetryExpired reports whether the execution window of a claimed authorization has ended. A client takes
// CLAIM_DENIAL_ALREADY_CLAIMED as a pass of the holder, so this does not depend on whether the ledger still knows the holder.
// A final result also removes the footprint, so only the cutoff tells that apart from an expiry.
func (l *Ledger) isRetryExpired(index uint64) bool {
	return l.isFootprintExpired(index) && l.isPastCutoff(index)
}
