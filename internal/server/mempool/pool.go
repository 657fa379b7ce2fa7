package mempool

import (
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	maxPooledBallotsPerAuthor = 16
	// ballotFramingBytes bounds what a SignedBallot adds to its body inside a payload, even in a zstd frame of its own.
	ballotFramingBytes = signing.SignatureSize + len(signing.Digest{}) + 32
	// minShareBytes is the space that each author has in every block, however little the others have queued.
	minShareBytes = 16 << 10
	// maxExcessBytes is the total size from which a block takes no further ballot that exceeds its author's share.
	maxExcessBytes = 128 << 10
	// maxOverdueBytes is the size up to which an overdue ballot need not take turns.
	maxOverdueBytes = 64 << 10
	// firstPayloadBytes is the size from which the first block of a term takes no further ballot.
	firstPayloadBytes = 128 << 10
)

func hasPriority(overdue *pb.SignedBallot) bool { return len(overdue.GetBody()) <= maxOverdueBytes }

// getTargetPayloadBytes doubles in each round, so that a term starts equally fast with any backlog.
func getTargetPayloadBytes(round uint64) int {
	return min(firstPayloadBytes<<min(round-1, 8), ballot.MaxPayloadBytes-ballot.MaxBytes-ballotFramingBytes)
}

// isBlockFull reports whether takeBallots may have deferred a ballot when it built batch.
func isBlockFull(round uint64, batch *ledger.Batch) bool {
	var authorBytes [validatorset.MaxValidators]int
	totalBytes, excessBytes := 0, 0
	for _, included := range batch.Ballots {
		size, author := getBallotBytes(included.Signed), included.Ballot.GetValidator()%validatorset.MaxValidators
		if authorBytes[author] += size; authorBytes[author] > minShareBytes {
			excessBytes += size
		}
		totalBytes += size
	}
	return excessBytes >= maxExcessBytes || totalBytes >= getTargetPayloadBytes(round)
}

// ballotPool holds the ballots that wait for a block. Every replica keeps one, because a ballot for a new
// leader can arrive before that leader enters its term. Signatures are checked when a block is executed.
type ballotPool struct {
	queues [][]pooledBallot
	// overdueSequences holds, per author, the highest overdue ballot of this term that a block has taken or that has priority.
	overdueSequences []uint64
	// Each author has a slot for an overdue ballot with priority, and one for a later ballot that takes turns.
	// With one slot, a faulty author could make the leader defer a large ballot while the followers time a small one.
	priorityBallots, deferrableBallots []overdueBallot
	// contentCount counts the pooled ballots that are not mere heartbeats.
	contentCount int
	nextAuthor   int
	// taken describes the ballots that the next block already has.
	taken takenBallots
	// shareBytes and blockBytes are an author's share of the previous block, and the size of its ballots.
	shareBytes, blockBytes int
}

type takenBallots struct {
	authorBytes       [validatorset.MaxValidators]int
	totalBytes, count int
	hasContent        bool
}

func getBallotBytes(signed *pb.SignedBallot) int { return len(signed.GetBody()) + ballotFramingBytes }

func (t *takenBallots) addBallot(author, size int) {
	t.authorBytes[author], t.totalBytes, t.count = t.authorBytes[author]+size, t.totalBytes+size, t.count+1
}

type pooledBallot struct {
	signed     *pb.SignedBallot
	receivedAt time.Duration
	hasContent bool
}

type overdueBallot struct {
	signed   *pb.SignedBallot
	sequence uint64
}

func newBallotPool(validatorCount int) *ballotPool {
	return &ballotPool{
		queues:            make([][]pooledBallot, validatorCount),
		overdueSequences:  make([]uint64, validatorCount),
		priorityBallots:   make([]overdueBallot, validatorCount),
		deferrableBallots: make([]overdueBallot, validatorCount),
	}
}

// add queues a ballot that author sent itself.
func (p *ballotPool) add(author int, signed *pb.SignedBallot, now time.Duration) {
	if len(p.queues[author]) >= maxPooledBallotsPerAuthor {
		return
	}
	body, err := ballot.Decode(signed)
	if err != nil || int(body.GetValidator()) != author {
		return
	}
	p.queues[author] = append(p.queues[author], pooledBallot{signed: signed, receivedAt: now, hasContent: ballot.HasContent(body)})
	if ballot.HasContent(body) {
		p.contentCount++
	}
}

func (p *ballotPool) acceptsOverdue(reference *pb.BallotReference) bool {
	author, sequence := reference.GetAuthor(), reference.GetSequence()
	return sequence > p.overdueSequences[author] && (reference.GetHasPriority() || sequence > p.deferrableBallots[author].sequence)
}

// addOverdue stores a verified ballot that acceptsOverdue allowed.
func (p *ballotPool) addOverdue(author int, sequence uint64, signed *pb.SignedBallot) {
	slot := &p.deferrableBallots[author]
	if hasPriority(signed) {
		slot, p.overdueSequences[author] = &p.priorityBallots[author], sequence
	}
	if slot.signed == nil {
		p.contentCount++
	}
	*slot = overdueBallot{signed: signed, sequence: sequence}
}

// resetOverdue accepts each overdue ballot again, because its block may have been orphaned.
func (p *ballotPool) resetOverdue() { clear(p.overdueSequences) }

// dropOverdue empties the slots of a replica that does not lead. The holders offer their ballots to each leader themselves.
func (p *ballotPool) dropOverdue() {
	for author := range p.queues {
		p.removeOverdueUpTo(author, math.MaxUint64)
	}
}

func (p *ballotPool) hasContent() bool { return p.contentCount > 0 || p.taken.hasContent }

func (p *ballotPool) dropOlderThan(oldest time.Duration) {
	for author, queue := range p.queues {
		for ; len(queue) > 0 && queue[0].receivedAt < oldest; queue = p.queues[author] {
			p.removeQueued(author)
		}
	}
}

// dropIneligibleBallots removes the ordinary ballots of authors that are over their quota, and overdue ballots that a later one
// has satisfied. The overdue ballot of an author that is over its quota waits.
func (p *ballotPool) dropIneligibleBallots(allowed *quotas, state *execution.SpeculativeLedger) {
	for author := range p.queues {
		for !allowed.allowsUnverified(author) && len(p.queues[author]) > 0 {
			p.removeQueued(author)
		}
		p.removeOverdueUpTo(author, state.GetSequence(author))
	}
}

// takePart removes the first ballots of the next block ahead of takeBallots, if they have at least minBytes.
// It takes only what fits in each author's share and in half of the block, so it does not affect the turns.
func (p *ballotPool) takePart(minBytes, targetBytes int) (ballots []*pb.SignedBallot) {
	var authors validatorset.Set
	partBytes := 0
	for author, queue := range p.queues {
		if len(queue) > 0 && p.taken.authorBytes[author]+getBallotBytes(queue[0].signed) <= p.shareBytes {
			authors.Add(author)
			partBytes += getBallotBytes(queue[0].signed)
		}
	}
	if partBytes < minBytes || p.taken.totalBytes+partBytes > targetBytes/2 || p.taken.count+authors.Count() > ballot.MaxPayloadBallots/2 {
		return nil
	}
	for author := range authors.All() {
		pooled := p.queues[author][0]
		ballots, p.taken.hasContent = append(ballots, pooled.signed), p.taken.hasContent || pooled.hasContent
		p.taken.addBallot(author, getBallotBytes(pooled.signed))
		p.removeQueued(author)
	}
	return ballots
}

// takeBallots removes the remaining ballots of a block: one per author in turn, so that no author can starve another.
// Authors also take turns, across blocks, at exceeding their share. Otherwise a few could make a block so large
// that its round outlasts the leader timeout, before any quota applies.
func (p *ballotPool) takeBallots(allowed *quotas, targetBytes int) []*pb.SignedBallot {
	var ballots []*pb.SignedBallot
	p.shareBytes = p.getShareBytes()
	excessBytes, firstDeferred := 0, -1
	for emptyCount := 0; emptyCount < len(p.queues) && p.taken.count < ballot.MaxPayloadBallots && p.taken.totalBytes < targetBytes; {
		author := p.nextAuthor
		p.nextAuthor = (author + 1) % len(p.queues)
		isFull := excessBytes >= maxExcessBytes
		signed, remove := p.findNext(author, allowed, isFull)
		size := getBallotBytes(signed)
		isExcess := p.taken.authorBytes[author]+size > p.shareBytes
		isDeferred := isFull && isExcess && signed != p.priorityBallots[author].signed
		if signed != nil && firstDeferred < 0 && (isDeferred || isFull && p.deferrableBallots[author].signed != nil) {
			firstDeferred = author
		}
		if signed == nil || isDeferred {
			emptyCount++
			continue
		}
		if isExcess {
			excessBytes += size
		}
		remove(author)
		ballots, emptyCount = append(ballots, signed), 0
		p.taken.addBallot(author, size)
	}
	p.blockBytes, p.taken = p.taken.totalBytes, takenBallots{}
	if firstDeferred >= 0 {
		p.nextAuthor = firstDeferred
	}
	return ballots
}

// getShareBytes returns an author's share of the next block. It follows the load, by the median of the queued bytes.
func (p *ballotPool) getShareBytes() int {
	queuedBytes := slices.Clone(p.taken.authorBytes[:len(p.queues)])
	for author, queue := range p.queues {
		for _, pooled := range queue {
			queuedBytes[author] += len(pooled.signed.GetBody())
		}
	}
	slices.Sort(queuedBytes)
	return max(2*queuedBytes[len(queuedBytes)/2], minShareBytes)
}

// findNext returns the author's next ballot, or nil, and the function that removes it. isFull means that the block takes no further excess.
func (p *ballotPool) findNext(author int, allowed *quotas, isFull bool) (signed *pb.SignedBallot, remove func(author int)) {
	overdue := p.priorityBallots[author]
	if deferrable := p.deferrableBallots[author]; overdue.signed == nil || !isFull && deferrable.sequence > overdue.sequence {
		overdue = deferrable
	}
	if overdue.signed != nil && allowed.allowsOverdue(author) {
		sequence := overdue.sequence
		return overdue.signed, func(author int) {
			p.overdueSequences[author] = max(p.overdueSequences[author], sequence)
			p.removeOverdueUpTo(author, sequence)
		}
	}
	if queue := p.queues[author]; len(queue) > 0 {
		return queue[0].signed, p.removeQueued
	}
	return nil, nil
}

func (p *ballotPool) removeOverdueUpTo(author int, sequence uint64) {
	for _, slot := range [...]*overdueBallot{&p.priorityBallots[author], &p.deferrableBallots[author]} {
		if slot.signed != nil && slot.sequence <= sequence {
			*slot = overdueBallot{}
			p.contentCount--
		}
	}
}

func (p *ballotPool) removeQueued(author int) {
	if p.queues[author][0].hasContent {
		p.contentCount--
	}
	p.queues[author] = slices.Delete(p.queues[author], 0, 1)
}
