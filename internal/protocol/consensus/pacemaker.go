package consensus

import (
	"cmp"
	"errors"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// pacemaker ends the current term in three steps:
//
//  1. Replicas complain. A complaint expires, and its signer continues to vote.
//  2. A replica with t+1 complaints abandons the term: it stops voting, persists that, and announces it.
//  3. A replica that has a quorum of announcements signs a timeout. A quorum of timeouts starts the next term.
//
// Because of step 2, a replica that signed a timeout and then lost its disk learns from any quorum that the term is abandoned.
type pacemaker struct {
	complaint  *pb.ConsensusMessage
	complainAt time.Duration
	complaints collector

	// token belongs to the write that records the abandonment. It is zero before that write.
	token     uint64
	announced validatorset.Set
	// timeout is the announcement or the signed timeout. It is nil until the abandonment is durable.
	timeout      *pb.ConsensusMessage
	retransmitAt time.Duration
	timeouts     collector
	// certifiedViews holds, by signer, the view that the signature in timeouts covers.
	certifiedViews []view
}

// resetComplaints runs once per term, at the first certificate of a round of at least firstCheckpointRound.
// Complaints of replicas whose recovery skipped round 1 are then stale, and must not count toward t+1 with a faulty
// replica's. A replica that still has cause to complain retransmits immediately.
func (p *pacemaker) resetComplaints() { p.complaints, p.complainAt = collector{}, 0 }

func (c *Core) broadcastComplaint() {
	p := &c.pacemaker
	if !c.checkPeriod(&p.complainAt, min(c.getBroadcastInterval(), c.timers.leader/2)) { // It must not expire.
		return
	}
	if p.complaint == nil {
		p.complaint = SignComplaint(c.committee, c.config.Signer, c.term)
	}
	c.emitEffect(Broadcast{p.complaint})
	c.handleComplaint(c.config.Self, p.complaint.GetComplaint())
}

func (c *Core) handleComplaint(signer int, complaint *pb.Complaint) {
	switch {
	case complaint.GetTerm() < c.term:
		c.sendCertificates(signer, nil)
		return
	case complaint.GetTerm() > c.term || c.isTermAbandoned():
		return
	case signer == c.getLeader(c.term):
		c.SuspectLeader(c.now) // The leader resigns.
	}
	complaints := &c.pacemaker.complaints
	c.peers.states[signer].complainedAt = c.now
	c.collectSignature(complaints, signer, buildComplaintMessage(c.committee, c.term), complaint.GetSignature())
	for complainer := range complaints.signers.All() {
		if c.now-c.peers.states[complainer].complainedAt > c.timers.leader {
			complaints.remove(complainer)
		}
	}
	if c.verifyThreshold(complaints, c.getComplaintThreshold()) {
		certificate := &pb.ComplaintCertificate{Term: c.term}
		certificate.Signers, certificate.Signatures = complaints.encode()
		c.adoptComplaintCertificate(certificate)
	}
}

// getComplaintThreshold returns t+1, except for a while after a start. A validator that completes its recovery in an
// abandoned term must skip the first round of the next. If all have started together, t+1 complaints would thus leave
// that round without a quorum, whereas a quorum of complainers has recovered and can vote in it.
func (c *Core) getComplaintThreshold() int {
	r, threshold := &c.recovery, c.committee.GetFaultTolerance()+1
	isStarting := !r.isComplete || c.term == r.skippedView.term && !c.getNextView().isAfter(r.skippedView)
	if !isStarting || c.pacemaker.complaints.signers.Count() < threshold {
		return threshold
	}
	if r.quorumAwaitedUntil = cmp.Or(r.quorumAwaitedUntil, c.now+c.timers.leader); c.now < r.quorumAwaitedUntil {
		return c.committee.GetQuorumSize()
	}
	return threshold
}

func (c *Core) advancePacemaker() {
	p := &c.pacemaker
	if !c.isTermAbandoned() {
		return
	}
	if p.token == 0 {
		p.token = c.persistState()
	}
	if p.timeout == nil {
		return
	}
	maySignTimeout := c.recovery.isComplete && p.announced.Count() >= c.committee.GetQuorumSize() && !c.isAwaitingPeerTimeouts()
	if maySignTimeout && !p.timeouts.signers.Contains(c.config.Self) {
		p.timeout = SignTimeout(c.committee, c.config.Signer, c.complaintCertificate, c.highest.certificate)
		p.retransmitAt = c.now + c.getBroadcastInterval()
		c.emitEffect(Broadcast{p.timeout})
		c.collectTimeout(c.config.Self, p.timeout.GetTimeout())
		c.nextTick = c.now // The term may have changed.
	} else if c.checkPeriod(&p.retransmitAt, c.getBroadcastInterval()) {
		c.emitEffect(Broadcast{p.timeout})
	}
}

// releaseAnnouncement prepares the announcement if durableToken covers the abandonment.
func (c *Core) releaseAnnouncement(durableToken uint64) {
	p := &c.pacemaker
	if p.token != 0 && durableToken >= p.token && p.timeout == nil {
		p.timeout = wrapTimeout(&pb.Timeout{ComplaintCertificate: c.complaintCertificate})
		p.announced.Add(c.config.Self)
	}
}

func (c *Core) handleTimeout(peer int, timeout *pb.Timeout) error {
	complaints := timeout.GetComplaintCertificate()
	if complaints == nil {
		return errors.New("timeout has no complaint certificate")
	}
	err := c.mergeCertificates(&pb.CertificateSet{HighestCertificate: timeout.GetHighestCertificate(), ComplaintCertificate: complaints})
	if err != nil {
		return err
	}
	c.peers.states[peer].enteredTerm = max(c.peers.states[peer].enteredTerm, complaints.GetTerm()+1)
	if complaints.GetTerm() < c.term {
		c.sendCertificates(peer, nil)
		return nil
	}
	c.pacemaker.announced.Add(peer)
	c.collectTimeout(peer, timeout)
	return nil
}

// collectTimeout records a timeout of the current term whose certificate is not above the replica's highest.
func (c *Core) collectTimeout(signer int, timeout *pb.Timeout) {
	p := &c.pacemaker
	certified := getView(timeout.GetHighestCertificate().GetHeader())
	if !c.collectSignature(&p.timeouts, signer, buildTimeoutMessage(c.committee, c.term, certified, pendingPayload{}), timeout.GetSignature()) {
		return
	}
	if p.certifiedViews == nil {
		p.certifiedViews = make([]view, c.committee.GetSize())
	}
	p.certifiedViews[signer] = certified
	if !c.verifyThreshold(&p.timeouts, c.committee.GetQuorumSize()) {
		return
	}
	certificate := &pb.TimeoutCertificate{Term: c.term}
	certificate.Signers, certificate.Signatures = p.timeouts.encode()
	for member := range p.timeouts.signers.All() {
		certificate.CertifiedViews = append(certificate.CertifiedViews, p.certifiedViews[member].encode())
	}
	c.adoptTimeoutCertificate(certificate)
}
