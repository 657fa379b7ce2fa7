package mempool

import (
	"errors"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// ballotCostBytes is charged for each ballot beside its body, so that a quota also bounds the number of signatures.
	ballotCostBytes = 256
	// blockCreditBytes is subtracted for each block, whatever it holds. A heartbeat costs about an eighth of it.
	blockCreditBytes = 2 << 10
	// invalidAttemptCostBytes is charged per block, because every ledger must examine a forged attempt itself.
	invalidAttemptCostBytes = 64 << 10
	maxFreshUsageBytes      = 4 << 20
	maxAttemptUsageBytes    = maxFreshUsageBytes / 2
	maxStaleUsageBytes      = 1 << 20
	// forgedClaimCostBytes is charged per claim, because every ledger has verified its signature in vain.
	forgedClaimCostBytes = 2 << 10
	// violationDelayBlocks exceeds the blocks that are proposed but not yet executed. After it, no ballot that an
	// honest leader accepted before it saw an exceeded quota can still be in a block.
	violationDelayBlocks = 8
	// payloadFramingBytes bounds what compression adds to a payload, beyond the slack in ballotFramingBytes.
	payloadFramingBytes = 64
)

// quotas bounds the block space, and with it the bandwidth, disk space and signature checks of every replica,
// that a faulty author or leader can waste. The leader stops taking the ballots of an author that is over its quota.
//
// Each executed ballot adds to the usage of its author. Blocks, available attempts and entries reduce every usage by more
// than an honest author spends on them. The usages depend only on the executed blocks of the current term, and a
// replica that missed some has lower ones. So a follower can tell that the leader has ignored a quota.
type quotas struct {
	term, height uint64
	accounts     []account
	// forged holds the validators in whose name the term has ordered an invalid signature.
	forged validatorset.Set
}

// account holds two usages, because a leader can replay and forge ballots in any name.
type account struct {
	// fresh is charged for valid ballots with a new sequence, for which the author alone is responsible.
	fresh quotaUsage
	// stale is charged for all others.
	stale    quotaUsage
	sequence uint64
}

type quotaUsage struct {
	bytes int
	// exceededAt is the height since which bytes has been over its limit, or 0.
	exceededAt uint64
}

func (u *quotaUsage) subtractBytes(creditBytes, limitBytes int, height uint64) {
	u.bytes = max(u.bytes-creditBytes, 0)
	if u.bytes <= limitBytes {
		u.exceededAt = 0
	} else if u.exceededAt == 0 {
		u.exceededAt = height
	}
}

// wasExceededBefore reports whether the leader knew of the excess when it proposed the block with header.
func (u *quotaUsage) wasExceededBefore(header *pb.BlockHeader) bool {
	return u.exceededAt != 0 && u.exceededAt+violationDelayBlocks <= header.GetCheckpoint().GetHeight()
}

func (q *quotas) enterTerm(term uint64) {
	q.term, q.forged = term, validatorset.Set{}
	clear(q.accounts)
}

// allowsOverdue reports whether the leader must order a verified ballot of author with a new sequence.
func (q *quotas) allowsOverdue(author int) bool { return q.accounts[author].fresh.exceededAt == 0 }

// allowsUnverified reports whether the leader may order a ballot of author that it has not examined.
func (q *quotas) allowsUnverified(author int) bool {
	return q.allowsOverdue(author) && q.accounts[author].stale.exceededAt == 0
}

// allowsAttempts leaves half of an honest author's quota to its statements, whatever its clients submit.
func (q *quotas) allowsAttempts(author int) bool {
	return q.accounts[author].fresh.bytes <= maxAttemptUsageBytes
}

// allowsClaimsAndActions leaves a quarter of the quota to statements, so that the leader keeps taking an honest author's ballots.
func (q *quotas) allowsClaimsAndActions(author int) bool {
	return q.accounts[author].fresh.bytes <= maxFreshUsageBytes/4*3
}

// prepareBlock must precede the execution of each block.
func (q *quotas) prepareBlock(state *execution.SpeculativeLedger, header *pb.BlockHeader) {
	if header.GetHeight() != q.height+1 {
		clear(q.accounts) // A snapshot has skipped blocks, and their credit.
	}
	q.height = header.GetHeight()
	for author := range q.accounts {
		q.accounts[author].sequence = state.GetSequence(author)
	}
}

// chargeBlock accounts for an executed block, and reports whether no honest leader would have proposed it.
func (q *quotas) chargeBlock(state *execution.SpeculativeLedger, block *pb.Block, batch *ledger.Batch, result *ledger.Result) (isLeaderFaulty bool) {
	header := block.GetHeader()
	if header.GetTerm() != q.term || header.GetRound() == 1 { // The first block can repeat the payload of an earlier leader.
		return false
	}
	maxPayloadBytes := payloadFramingBytes
	for _, included := range batch.Ballots {
		if author := int(included.Ballot.GetValidator()); author < len(q.accounts) {
			maxPayloadBytes += len(included.Signed.GetBody()) + ballotFramingBytes
			isLeaderFaulty = q.accounts[author].chargeBallot(included).wasExceededBefore(header) || isLeaderFaulty
			if !included.IsValid {
				// An honest leader takes an unverified ballot only from its author, and at most t authors are faulty.
				q.forged.Add(author)
				isLeaderFaulty = isLeaderFaulty || q.forged.Count() > (len(q.accounts)-1)/3
			}
		} else {
			isLeaderFaulty = true
		}
	}
	var penalized validatorset.Set
	for _, ignored := range result.Ignored {
		if ignored.Ingress != ledger.UnknownIngress && !penalized.Contains(ignored.Ingress) && errors.Is(ignored.Err, ledger.ErrInvalidAttempt) {
			penalized.Add(ignored.Ingress)
			q.accounts[ignored.Ingress].fresh.bytes += invalidAttemptCostBytes
		}
	}
	for _, rejected := range result.RejectedClaims {
		if errors.Is(rejected.Err, ledger.ErrClaimant) {
			q.accounts[rejected.Ingress].fresh.bytes += forgedClaimCostBytes
		}
	}
	creditBytes := getCreditBytes(state, result)
	for author := range q.accounts {
		q.accounts[author].fresh.subtractBytes(creditBytes, maxFreshUsageBytes, q.height)
		q.accounts[author].stale.subtractBytes(creditBytes/2, maxStaleUsageBytes, q.height)
	}
	return isLeaderFaulty || len(block.GetPayload()) > maxPayloadBytes
}

// chargeBallot returns the usage that it has charged. One invalid signature exceeds the quota.
func (a *account) chargeBallot(included ledger.BatchBallot) *quotaUsage {
	costBytes := len(included.Signed.GetBody()) + ballotCostBytes
	switch sequence := included.Ballot.GetSequence(); {
	case !included.IsValid:
		a.stale.bytes = max(a.stale.bytes, 2*maxStaleUsageBytes) + costBytes
	case sequence <= a.sequence:
		a.stale.bytes += costBytes
	default:
		a.sequence = sequence
		a.fresh.bytes += costBytes
		return &a.fresh
	}
	return &a.stale
}

// getCreditBytes covers each author both for being the ingress of an attempt and for its statements,
// whose citations the entry repeats.
func getCreditBytes(state *execution.SpeculativeLedger, result *ledger.Result) int {
	creditBytes := blockCreditBytes
	for _, id := range result.Available {
		if attempt := state.FindAttempt(id); attempt != nil {
			creditBytes += len(attempt.Encoded)
		}
	}
	for _, entry := range result.Entries {
		creditBytes += len(entry.Encoded)
	}
	return creditBytes
}
