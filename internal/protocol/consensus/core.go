// Package consensus orders opaque payloads with two-chain HotStuff under a stable leader.
//
// A Core is a single-threaded state machine without I/O, clock or unseeded randomness. Its Handle methods record
// events, Tick takes every step that has become possible, and the host applies TakeEffects. docs/internals/protocol.md specifies the
// protocol and argues its safety and liveness.
package consensus

import (
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// caughtUpBlocks is the number of certified blocks that a replica may lack and still count as caught up.
const caughtUpBlocks = 4

// Core is one replica's state in the ordering protocol. It is not safe for concurrent use.
//
// Invariants:
//
//  1. term and the view of highest never decrease, and only a certificate raises them.
//  2. voter.votedView never decreases, and each vote is for a later view, so the replica votes at most once per view.
//  3. A vote is signed, and an abandoned term announced, only after HandlePersisted has confirmed the Persist that records it.
//  4. The replica neither votes nor proposes in a term that it has abandoned.
//  5. enterTerm discards all state of voter, proposer and pacemaker except voter.votedView and voter.reservedView.
//  6. A vote is signed only for the checkpoint that HandleExecuted has delivered, never for that of HandleLookahead.
//
// States:
//
//	State       First matching condition     Signs                                       Next state
//	halted      hasDiverged                  nothing                                     none
//	recovering  !recovery.isComplete         no vote, proposal or timeout                abandoned or active, by decideRecovery
//	abandoned   complaintCertificate != nil  a timeout, after a quorum's announcements   active, when a certificate starts a later term
//	active      otherwise                    votes, complaints and a leader's proposals  abandoned, at a complaint certificate
//
// A certified checkpoint that differs from the local one halts the Core in any state. So can a second history; see fork.go and trusted.go.
type Core struct {
	config    Config
	committee *signing.Committee
	timers    timers

	// effects[takenCount:] are pending.
	effects    []Effect
	takenCount int

	demand   Demand
	now      time.Duration
	nextTick time.Duration
	// isStarted is set by the first Tick.
	isStarted bool
	// isResigned is set by Resign.
	isResigned bool
	// hasDiverged is set with the Halt effect.
	hasDiverged bool
	// hasStoredTrusted reports that the stored state lists a trusted checkpoint.
	hasStoredTrusted bool
	// forkError is set by the proof of a second history with earlier views, and cleared by the next new checkpoint.
	forkError    error
	forkProvedAt time.Duration
	lastToken    uint64
	// trusted is described in trusted.go.
	trusted []*pb.Checkpoint

	// term is the highest term that the three certificates below prove.
	term    uint64
	highest certifiedBlock
	// timeoutCertificate ends term-1. It is nil once term has a certified block.
	timeoutCertificate *pb.TimeoutCertificate
	// complaintCertificate is non-nil if the replica has abandoned term.
	complaintCertificate *pb.ComplaintCertificate

	tree        blockTree
	executor    executor
	voter       voter
	proposer    proposer
	termTimer   termTimer
	pacemaker   pacemaker
	recovery    recovery
	fetcher     fetcher
	peers       peerTable
	latency     latencyMonitor
	stall       stallDetector
	missedViews missedViewReports
}

// New returns a replica whose last executed block is base. Call Restore, if there is stored state, and then Tick.
func New(config Config, base Base) *Core {
	c := &Core{
		config:    config,
		committee: config.Committee,
		timers:    deriveTimers(config),
		highest:   certifiedBlock{id: config.Committee.GetOriginID()},
		peers:     newPeerTable(config),
	}
	c.setBase(base)
	return c
}

// Tick takes every step that is possible at now, and returns the latest time for the next call.
// The host also calls it after each other event, once it has applied the pending effects.
func (c *Core) Tick(now time.Duration, demand Demand) (next time.Duration) {
	if c.hasDiverged {
		return now + c.timers.idle
	}
	c.now, c.demand = now, demand
	if !c.isStarted {
		c.isStarted = true
		c.startTerm()
	} else {
		c.compensateLocalStall(now - c.nextTick)
	}
	c.nextTick = now + c.timers.idle

	if c.advanceFetch(); c.hasDiverged {
		return c.nextTick
	}
	c.persistDroppedTrusted()
	c.advanceRecovery()
	c.limitDeferral()
	c.advanceExecutor()
	c.advanceVoter()
	c.advanceTermTimer()
	c.advanceLatencyProbe()
	c.advancePacemaker()
	c.advanceProposer()
	c.advanceGossip()
	return c.nextTick
}

// HandleMessage processes a message from an authenticated peer. Any content is safe.
func (c *Core) HandleMessage(now time.Duration, peer int, message *pb.ConsensusMessage) {
	c.now = now
	if c.hasDiverged || !c.isPeer(peer) || now < c.peers.states[peer].ignoredUntil {
		return
	}
	c.peers.states[peer].isDisconnected, c.peers.states[peer].heardAt = false, now

	var err error
	switch body := message.GetBody().(type) {
	case *pb.ConsensusMessage_Proposal:
		err = c.handleProposal(peer, body.Proposal)
	case *pb.ConsensusMessage_Vote:
		c.handleVote(peer, body.Vote)
	case *pb.ConsensusMessage_Complaint:
		c.handleComplaint(peer, body.Complaint)
	case *pb.ConsensusMessage_Timeout:
		err = c.handleTimeout(peer, body.Timeout)
	case *pb.ConsensusMessage_Progress:
		c.handleProgressReport(peer, body.Progress)
	case *pb.ConsensusMessage_RecoveryRequest:
		err = c.handleRecoveryRequest(peer, body.RecoveryRequest)
	case *pb.ConsensusMessage_Update:
		err = c.handleCertificateUpdate(peer, body.Update)
	case *pb.ConsensusMessage_BlockRequest:
		c.handleBlockRequest(peer, body.BlockRequest)
	case *pb.ConsensusMessage_BlockResponse:
		c.handleBlockResponse(peer, body.BlockResponse)
	case *pb.ConsensusMessage_MissedView:
		c.handleMissedView(peer, getView(body.MissedView))
	case *pb.ConsensusMessage_LatencyProbe:
		c.handleLatencyProbe(peer, body.LatencyProbe)
	case *pb.ConsensusMessage_LatencyAnswer:
		c.handleLatencyAnswer(peer, body.LatencyAnswer)
	}
	if err != nil {
		c.penalizePeer(peer, err)
	}
}

// HandlePersisted releases the vote or timeout that waited for Persist with token or an earlier one.
// It returns that vote, whose signature also covers ballotDigest, or nil.
func (c *Core) HandlePersisted(now time.Duration, token uint64, ballotDigest signing.Digest) *pb.BlockVote {
	c.latency.finishSync(now, token, c.lastToken)
	if c.hasDiverged {
		return nil
	}
	c.now = now
	c.releaseAnnouncement(token)
	return c.releaseVote(token, ballotDigest)
}

// GetStatus returns the replica's progress.
func (c *Core) GetStatus() Status {
	return Status{
		Term:            c.term,
		Leader:          c.getLeader(c.term),
		FinalizedHeight: c.tree.root.getHeight(),
		CertifiedID:     c.highest.id,
		IsRecovered:     c.recovery.hasCaughtUp,
		IsCaughtUp:      c.isCaughtUp(),
		IsTermAbandoned: c.isTermAbandoned(),
		Backoff:         c.getBackoff(),
		StartBackoff:    min(c.getBackoff(), c.timers.getMaxOmissionBackoff(c.term)),
		QuorumDelay:     c.getQuorumDelay(),
	}
}

func (c *Core) isCaughtUp() bool {
	return !c.hasDiverged && !c.isBeforeOrigin() && !c.executor.isRollingBack && c.highest.getHeight() <= c.tree.tip.getHeight()+caughtUpBlocks
}

func (c *Core) getLeader(term uint64) int {
	return c.config.Leaders[term%uint64(len(c.config.Leaders))]
}

func (c *Core) isLeader() bool { return c.getLeader(c.term) == c.config.Self }

// persistState writes the safety state and returns the token of the write.
func (c *Core) persistState() uint64 {
	c.lastToken++
	c.hasStoredTrusted = len(c.trusted) > 0
	c.latency.startSync(c.now, c.lastToken)
	effect := Persist{State: c.GetSafetyState(), Token: c.lastToken, MaySign: c.recovery.isComplete}
	if c.recovery.file.hasAllVotes() {
		effect.FileState = c.GetSafetyState()
	}
	c.emitEffect(effect)
	return c.lastToken
}

// GetSafetyState returns the state that a Persist would carry now. The host may store it at any time.
func (c *Core) GetSafetyState() *pb.SafetyState {
	return &pb.SafetyState{
		Version:      signing.FormatVersion,
		Certificates: c.getCertificates(),
		VotedView:    c.getStoredView().encode(),
		Epoch:        c.committee.Epoch,

		TrustedCheckpoints: c.trusted,
	}
}

// checkDeadline reports whether deadline has passed. If not, it schedules a Tick for it.
func (c *Core) checkDeadline(deadline time.Duration) bool {
	if c.now >= deadline {
		return true
	}
	c.nextTick = min(c.nextTick, deadline)
	return false
}

// checkPeriod reports whether *deadline has passed, and if so moves it to interval from now.
// It schedules a Tick for the resulting deadline.
func (c *Core) checkPeriod(deadline *time.Duration, interval time.Duration) bool {
	isDue := c.now >= *deadline
	if isDue {
		*deadline = c.now + interval
	}
	c.nextTick = min(c.nextTick, *deadline)
	return isDue
}
