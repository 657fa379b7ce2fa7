package consensus

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This file holds the only code that changes the term or the highest certified view. The merge functions take a
// peer's certificate and verify it only if it is news; the adopt functions take a verified one.

func (c *Core) getCertificates() *pb.CertificateSet {
	return &pb.CertificateSet{
		HighestCertificate:   c.highest.certificate,
		TimeoutCertificate:   c.timeoutCertificate,
		ComplaintCertificate: c.complaintCertificate,
	}
}

func (c *Core) isTermAbandoned() bool { return c.complaintCertificate != nil }

func (c *Core) mergeCertificates(certificates *pb.CertificateSet) error {
	if err := c.mergeQuorumCertificate(certificates.GetHighestCertificate()); err != nil {
		return err
	}
	if err := c.mergeTimeoutCertificate(certificates.GetTimeoutCertificate()); err != nil {
		return err
	}
	return c.mergeComplaintCertificate(certificates.GetComplaintCertificate())
}

func (c *Core) mergeQuorumCertificate(certificate *pb.QuorumCertificate) error {
	if !getView(certificate.GetHeader()).isAfter(c.highest.getView()) {
		return nil
	}
	certified, err := c.verifyCertificate(certificate)
	if err != nil {
		return err
	}
	c.adoptQuorumCertificate(certified)
	return nil
}

func (c *Core) mergeTimeoutCertificate(certificate *pb.TimeoutCertificate) error {
	if certificate == nil || certificate.GetTerm() < c.term {
		return nil
	}
	// Otherwise a leader could enter its term without a block that it may extend.
	if locked := getLockedView(certificate); locked.isAfter(c.highest.getView()) {
		return fmt.Errorf("timeout certificate arrived without a quorum certificate for its view %v", locked)
	}
	if err := verifyTimeoutCertificate(c.committee, certificate); err != nil {
		return err
	}
	c.adoptTimeoutCertificate(certificate)
	return nil
}

func (c *Core) mergeComplaintCertificate(certificate *pb.ComplaintCertificate) error {
	if certificate == nil || certificate.GetTerm() < c.term || certificate.GetTerm() == c.term && c.isTermAbandoned() {
		return nil
	}
	if err := verifyComplaintCertificate(c.committee, certificate); err != nil {
		return err
	}
	c.adoptComplaintCertificate(certificate)
	return nil
}

func (c *Core) adoptQuorumCertificate(certified certifiedBlock) {
	if c.haltIfForked(certified.certificate.GetHeader()) {
		return
	}
	if certifiedView := certified.getView(); certifiedView.isAfter(c.highest.getView()) {
		checkpointView := view{term: c.term, round: firstCheckpointRound}
		if checkpointView.isAfter(c.highest.getView()) && !checkpointView.isAfter(certifiedView) {
			c.pacemaker.resetComplaints()
		}
		c.highest = certified
		c.enterTerm(certifiedView.term)
		if certifiedView.term == c.term {
			c.timeoutCertificate = nil
			c.recordProgress(certifiedView)
			c.prepareSafetyFile()
		}
	}
	c.certifyNode(certified)
}

func (c *Core) adoptTimeoutCertificate(certificate *pb.TimeoutCertificate) {
	if certificate != nil && certificate.GetTerm() >= c.term {
		c.enterTerm(certificate.GetTerm() + 1)
		c.timeoutCertificate = certificate
	}
}

// adoptComplaintCertificate abandons the certificate's term. One of its t+1 signers is honest, so that term has begun.
func (c *Core) adoptComplaintCertificate(certificate *pb.ComplaintCertificate) {
	if certificate != nil && certificate.GetTerm() >= c.term {
		c.enterTerm(certificate.GetTerm())
		c.complaintCertificate, c.termTimer.abandonedAt = certificate, c.now
	}
}

// enterTerm moves to term if it is later than the current one.
func (c *Core) enterTerm(term uint64) {
	if term <= c.term {
		return
	}
	c.term = term
	c.timeoutCertificate, c.complaintCertificate = nil, nil
	c.voter = voter{votedView: c.voter.votedView, reservedView: c.voter.reservedView}
	c.endDeferral()
	c.proposer = proposer{}
	c.pacemaker = pacemaker{}
	if c.isStarted {
		c.startTerm()
	}
}

// startTerm starts the timer of the current term and announces the term to the host.
func (c *Core) startTerm() {
	c.startTermTimer()
	leader := c.getLeader(c.term)
	c.config.Logger.Info("entered term", "term", c.term, "leader", leader, "certified_height", c.highest.getHeight())
	c.config.Preverifier.setLeader(leader)
	c.emitEffect(EnterTerm{c.term, leader})
}
