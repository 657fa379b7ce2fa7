package replica

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxPooledBallotsPerAuthor = 16
	// ballotFramingBytes bounds what a SignedBallot adds to its body inside a payload.
	ballotFramingBytes = signing.SignatureSize + 16
)

// ballotPool holds the ballots that wait for a block. Every replica keeps one, because a ballot for a new
// leader can arrive before that leader enters its term. Signatures are checked when a block is executed.
type ballotPool struct {
	queues [][]pooledBallot
	// overdueSequences holds, per author, the highest overdue ballot accepted in this term.
	overdueSequences []uint64
	// overdueBallots has one slot per author, which ordinary ballots cannot displace.
	overdueBallots []overdueBallot
	// contentCount counts the pooled ballots that are not mere heartbeats.
	contentCount int
	nextAuthor   int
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
		queues:           make([][]pooledBallot, validatorCount),
		overdueSequences: make([]uint64, validatorCount),
		overdueBallots:   make([]overdueBallot, validatorCount),
	}
}

func hasContent(body *pb.Ballot) bool {
	return len(body.GetAttempts()) > 0 || len(body.GetStatements()) > 0 || len(body.GetSignedAction()) > 0 || len(body.GetSegment()) > 0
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
	p.queues[author] = append(p.queues[author], pooledBallot{signed: signed, receivedAt: now, hasContent: hasContent(body)})
	if hasContent(body) {
		p.contentCount++
	}
}

func (p *ballotPool) acceptsOverdue(author int, sequence uint64) bool {
	return sequence > p.overdueSequences[author]
}

// addOverdue stores a verified ballot that acceptsOverdue allowed.
func (p *ballotPool) addOverdue(author int, sequence uint64, signed *pb.SignedBallot) {
	if p.overdueBallots[author].signed == nil {
		p.contentCount++
	}
	p.overdueSequences[author], p.overdueBallots[author] = sequence, overdueBallot{signed: signed, sequence: sequence}
}

// resetOverdue accepts each overdue ballot again, because its block may have been orphaned.
func (p *ballotPool) resetOverdue() { clear(p.overdueSequences) }

func (p *ballotPool) hasContent() bool { return p.contentCount > 0 }

func (p *ballotPool) dropOlderThan(oldest time.Duration) {
	for author, queue := range p.queues {
		for ; len(queue) > 0 && queue[0].receivedAt < oldest; queue = p.queues[author] {
			p.takeQueued(author)
		}
	}
}

// dropUseless removes the ordinary ballots of authors that are over their quota, and overdue ballots that a later one
// has satisfied. The overdue ballot of an author that is over its quota waits.
func (p *ballotPool) dropUseless(allowed *quotas, state *ledger.Ledger) {
	for author := range p.queues {
		for !allowed.allowsUnverified(author) && len(p.queues[author]) > 0 {
			p.takeQueued(author)
		}
		if p.overdueBallots[author].signed != nil && p.overdueBallots[author].sequence <= state.GetSequence(author) {
			p.takeOverdue(author)
		}
	}
}

// takeBallots removes one block's ballots: one per author in turn, so that no author can crowd out another.
func (p *ballotPool) takeBallots(allowed *quotas) []*pb.SignedBallot {
	var ballots []*pb.SignedBallot
	freeBytes := ballot.MaxPayloadBytes
	for emptyCount := 0; emptyCount < len(p.queues) && len(ballots) < ballot.MaxPayloadBallots && freeBytes >= ballot.MaxBytes+ballotFramingBytes; {
		signed := p.takeNext(p.nextAuthor, allowed)
		p.nextAuthor = (p.nextAuthor + 1) % len(p.queues)
		if signed == nil {
			emptyCount++
			continue
		}
		emptyCount = 0
		ballots = append(ballots, signed)
		freeBytes -= len(signed.GetBody()) + ballotFramingBytes
	}
	return ballots
}

func (p *ballotPool) takeNext(author int, allowed *quotas) *pb.SignedBallot {
	if p.overdueBallots[author].signed != nil && allowed.allowsOverdue(author) {
		return p.takeOverdue(author)
	}
	if len(p.queues[author]) > 0 {
		return p.takeQueued(author)
	}
	return nil
}

func (p *ballotPool) takeOverdue(author int) *pb.SignedBallot {
	signed := p.overdueBallots[author].signed
	p.overdueBallots[author] = overdueBallot{}
	p.contentCount--
	return signed
}

func (p *ballotPool) takeQueued(author int) *pb.SignedBallot {
	first := p.queues[author][0]
	p.queues[author] = slices.Delete(p.queues[author], 0, 1)
	if first.hasContent {
		p.contentCount--
	}
	return first.signed
}
