package mempool

import (
	"cmp"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/leadermonitor"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// overdueBallots holds the ballots that their authors have broadcast as overdue, while the monitor times them.
// Thus a leader that omits the ballots of a few validators draws complaints from all.
//
// A holder offers the ballot to each leader itself. Any later ballot of the author stops its timer, and so does
// an author that exceeds its quota. Thus a faulty author cannot incriminate an honest leader.
type overdueBallots struct {
	config  Config
	pool    *ballotPool
	quotas  *quotas
	monitor *leadermonitor.Monitor
	fetcher *ballotFetcher
	held    []heldBallot
	// ignoredUntil holds, by peer, the end of the penalty for an invalid ballot.
	ignoredUntil []time.Duration
}

// heldBallot is the zero value unless a ballot is being timed.
type heldBallot struct {
	signed   *pb.SignedBallot
	sequence uint64
	// isVerified is set before the first offer. Most overdue ballots are executed before that.
	isVerified bool
	// isOffered permits one request.
	isOffered bool
}

func wrapOverdueBallot(signed *pb.SignedBallot) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}}
}

// handleBallot takes an author's broadcast or the answer to a request. It drops a duplicate without decoding it.
func (o *overdueBallots) handleBallot(peer int, signed *pb.SignedBallot) {
	author := int(ballot.PeekValidator(signed))
	if author >= len(o.held) || o.config.GetElapsed() < o.ignoredUntil[peer] {
		return
	}
	if offered, isRequested := o.fetcher.takeRequest(peer, author); isRequested {
		if o.isNeeded(offered) {
			o.poolBallot(peer, signed)
		}
		return
	}
	if peer != author || o.held[author].signed != nil || !o.quotas.allowsOverdue(author) {
		return
	}
	// The leader need not hurry for a ballot without content.
	body, err := ballot.Decode(signed)
	err = cmp.Or(err, ballot.CheckFields(o.config.Log.Committee.GetVersion(), signed)) // No leader would order it.
	if err != nil || !ballot.HasContent(body) || body.GetSequence() <= o.config.Speculative.GetSequence(author) {
		return
	}
	o.held[author] = heldBallot{signed: signed, sequence: body.GetSequence()}
	o.monitor.StartTimer(o.config.GetElapsed(), author, !hasPriority(signed))
	if o.config.isLeader() {
		o.offerBallots(validatorset.New(author))
	}
}

// isNeeded reports whether the leader has neither executed nor pooled a ballot that satisfies the holders of reference in time.
func (o *overdueBallots) isNeeded(reference *pb.BallotReference) bool {
	return reference.GetSequence() > o.config.Speculative.GetSequence(int(reference.GetAuthor())) && o.pool.acceptsOverdue(reference)
}

func buildReference(author int, sequence uint64, signed *pb.SignedBallot) *pb.BallotReference {
	return &pb.BallotReference{Author: uint32(author), Sequence: sequence, HasPriority: hasPriority(signed)}
}

// verifyBallot returns nil, and penalizes peer, unless the ballot is valid.
func (o *overdueBallots) verifyBallot(peer int, signed *pb.SignedBallot) *pb.Ballot {
	body, err := ballot.Verify(o.config.Log.Committee, signed)
	if err != nil {
		o.ignoredUntil[peer] = o.config.GetElapsed() + o.config.GetOrderingTimeout()
	}
	return body
}

func (o *overdueBallots) poolBallot(peer int, signed *pb.SignedBallot) {
	if body := o.verifyBallot(peer, signed); body != nil && o.isNeeded(buildReference(int(body.GetValidator()), body.GetSequence(), signed)) {
		o.pool.addOverdue(int(body.GetValidator()), body.GetSequence(), signed)
	}
}

// offerBallots names the held ballots of authors to the leader, in one message.
func (o *overdueBallots) offerBallots(authors validatorset.Set) {
	var offers []*pb.BallotReference
	for author := range authors.All() {
		held := &o.held[author]
		held.isVerified = held.isVerified || o.verifyBallot(author, held.signed) != nil
		switch reference := buildReference(author, held.sequence, held.signed); {
		case !held.isVerified:
			o.dropBallot(author)
		case !o.config.isLeader():
			held.isOffered = true
			offers = append(offers, reference)
		case o.isNeeded(reference):
			o.pool.addOverdue(author, held.sequence, held.signed)
		}
	}
	if len(offers) > 0 {
		o.config.sendToLeader(&pb.PeerMessage{Body: &pb.PeerMessage_BallotOffer{BallotOffer: &pb.BallotOffer{Ballots: offers}}})
	}
}

func (o *overdueBallots) handleOffer(peer int, offer *pb.BallotOffer) {
	if !o.config.isLeader() || len(offer.GetBallots()) > len(o.held) {
		return
	}
	for _, offered := range offer.GetBallots() {
		if int(offered.GetAuthor()) < len(o.held) && o.isNeeded(offered) {
			o.fetcher.addOffer(peer, offered)
		}
	}
	o.requestBallots()
}

func (o *overdueBallots) requestBallots() {
	for peer, reference := range o.fetcher.takeDueRequests(o.config.GetElapsed(), o.isNeeded) {
		o.config.Network.Send(peer, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_BallotRequest{BallotRequest: reference}})
	}
}

func (o *overdueBallots) handleRequest(peer int, reference *pb.BallotReference) {
	if author := int(reference.GetAuthor()); author < len(o.held) && o.held[author].isOffered && peer == o.config.Consensus.GetLeader() {
		o.held[author].isOffered = false
		o.config.sendToLeader(wrapOverdueBallot(o.held[author].signed))
	}
}

func (o *overdueBallots) dropSatisfied() {
	for author := range o.monitor.GetWatched().All() {
		if o.held[author].sequence <= o.config.Speculative.GetSequence(author) || !o.quotas.allowsOverdue(author) {
			o.dropBallot(author)
		}
	}
}

func (o *overdueBallots) dropBallot(author int) {
	o.held[author] = heldBallot{}
	o.monitor.StopTimer(author)
}

// enterTerm lets a new leader order the ballots that it holds itself.
func (o *overdueBallots) enterTerm() {
	o.fetcher = newBallotFetcher(o.fetcher.timeout)
	if o.config.isLeader() {
		o.offerBallots(o.monitor.GetWatched())
	}
}
