package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// reportedLagRounds is the lag at which a progress report is answered. A lag of one round is a proposal in flight.
const reportedLagRounds = 2

// servedGossipFactor multiplies the time between the progress reports of a replica that receives proposals.
const servedGossipFactor = 5

// peerState is all that a replica keeps per validator, apart from one signature in each collector.
type peerState struct {
	isDisconnected bool
	disconnectedAt time.Duration
	heardAt        time.Duration
	complainedAt   time.Duration
	// promptUntil is the expiry of the peer's last prompt answer to a latency probe.
	promptUntil time.Duration
	// enteredTerm follows the last term that the peer has announced as abandoned.
	enteredTerm uint64
	// awaitedUntil is the time until which the leader expects the validator's votes before the straggler deadline.
	awaitedUntil time.Duration
	// ignoredUntil ends the penalty for invalid input, which bounds the CPU time that a peer can waste.
	ignoredUntil time.Duration
	// avoidedUntil is the time until which other peers are preferred for block requests.
	avoidedUntil time.Duration
	// askedAt is the time of the oldest block request that the peer has not answered.
	askedAt time.Duration
	// nextUpdateAt limits the rate of certificate updates to the peer.
	nextUpdateAt time.Duration
	// nextResponseAt limits the rate of block responses that bypass SendBlocks.
	nextResponseAt time.Duration
	// readOnlyUntil is the expiry of the peer's last report that it is read-only.
	readOnlyUntil time.Duration
}

type peerTable struct {
	states []peerState
	// order lists the peers in a sequence that differs between replicas, so that a run of faulty indexes delays nobody for long.
	order        []int
	gossipCursor int
	reportedAt   time.Duration
}

func newPeerTable(config Config) peerTable {
	order := rand.New(rand.NewChaCha8(config.Nonce)).Perm(config.Committee.GetSize())
	return peerTable{
		states: make([]peerState, len(order)),
		order:  slices.DeleteFunc(order, func(peer int) bool { return peer == config.Self }),
	}
}

// HandleDisconnect notes that the connection to peer was reset. If peer is or becomes the leader and
// sends nothing, the replica complains without waiting for the leader timeout.
func (c *Core) HandleDisconnect(now time.Duration, peer int) {
	c.now = now
	if c.isPeer(peer) && !c.peers.states[peer].isDisconnected {
		c.peers.states[peer].isDisconnected, c.peers.states[peer].disconnectedAt = true, now
	}
}

func (c *Core) isPeer(index int) bool {
	return index >= 0 && index < c.committee.GetSize() && index != c.config.Self
}

// penalizePeer ignores a peer for a while. The cause must be input that no honest replica sends.
func (c *Core) penalizePeer(peer int, cause error) {
	state := &c.peers.states[peer]
	state.ignoredUntil, state.avoidedUntil = c.now+c.timers.penalty, c.now+c.timers.avoidance
	state.awaitedUntil = 0 // Its votes are ignored too.
	c.config.Logger.Warn("ignoring a peer that sent an invalid consensus message", "peer", peer, "error", cause)
}

// sendToOthers sends to every peer that is not in excluded.
func (c *Core) sendToOthers(excluded validatorset.Set, message *pb.ConsensusMessage) {
	for _, peer := range c.peers.order {
		if !excluded.Contains(peer) {
			c.emitEffect(Send{peer, message})
		}
	}
}

// getGossipInterval is longer while proposals arrive, because those bring the certificates.
func (c *Core) getGossipInterval() time.Duration {
	if c.isTermAbandoned() || c.now > c.termTimer.progressAt+c.termTimer.progressTimeout {
		return c.timers.gossip
	}
	interval, maxProposalGap := c.timers.idleGossip, c.timers.idle+c.timers.grace
	if c.demand.HasWork {
		interval, maxProposalGap = c.timers.gossip, c.timers.retransmit
	}
	if c.voter.proposedAt != 0 && !c.checkDeadline(c.voter.proposedAt+maxProposalGap) {
		return servedGossipFactor * interval
	}
	return interval
}

// advanceGossip reports the replica's progress to one peer per interval.
func (c *Core) advanceGossip() {
	p, interval := &c.peers, c.getGossipInterval()
	if len(p.order) == 0 || !c.checkDeadline(p.reportedAt+interval) {
		return
	}
	p.reportedAt, c.nextTick = c.now, min(c.nextTick, c.now+interval)
	p.gossipCursor = (p.gossipCursor + 1) % len(p.order)
	report := &pb.ProgressReport{Term: c.term, CertifiedView: c.highest.getView().encode()}
	c.emitEffect(Send{p.order[p.gossipCursor], &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Progress{Progress: report}}})
}

// handleProgressReport helps a peer that is behind. A peer that claims to be ahead changes nothing: only certificates do.
func (c *Core) handleProgressReport(peer int, report *pb.ProgressReport) {
	own, reported := c.highest.getView(), getView(report.GetCertifiedView())
	isLagging := own.isAfter(reported) && (own.term > reported.term || own.round-reported.round >= reportedLagRounds)
	if report.GetTerm() < c.term || isLagging {
		c.sendCertificates(peer, nil)
	}
}

// sendCertificates sends the proof of the replica's term and highest view, at most once per peer and block interval.
func (c *Core) sendCertificates(peer int, nonce []byte) {
	state := &c.peers.states[peer]
	if c.now < state.nextUpdateAt {
		return
	}
	state.nextUpdateAt = c.now + c.config.BlockInterval
	message := wrapCertificates(c.getCertificates(), nonce)
	update := message.GetUpdate()
	update.IsRecovered, update.IsWitness, update.IsReadOnly = c.recovery.isComplete, c.isWitness(), c.config.IsReadOnly
	c.emitEffect(Send{peer, message})
}
