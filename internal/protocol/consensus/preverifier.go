package consensus

import (
	"slices"
	"sync"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// preverifiedCount is the number of rounds by which a Core may trail its connection without verifying anything twice.
const preverifiedCount = 16

// Preverifier lets the host verify the leader's certificates before they reach the Core, on another goroutine.
// It changes no result of the Core. It is safe for concurrent use, and a nil Preverifier has verified nothing.
//
// It recognizes a certificate by its address, because messages are immutable. It verifies only ascending views from the
// current leader, and nothing more in a term after one invalid certificate, so a liar cannot make it waste a core.
type Preverifier struct {
	committee *signing.Committee

	mutex sync.Mutex
	// leader is -1 while no certificate is accepted.
	leader     int
	latestView view
	verified   [preverifiedCount]*pb.QuorumCertificate
	nextIndex  int
}

// NewPreverifier returns a Preverifier for the Config of one Core.
func NewPreverifier(committee *signing.Committee) *Preverifier {
	return &Preverifier{committee: committee, leader: -1}
}

// VerifyCertificate takes any certificate, or nil, from a message of peer that the Core has yet to handle.
func (p *Preverifier) VerifyCertificate(peer int, certificate *pb.QuorumCertificate) {
	if certificate == nil {
		return
	}
	certifiedView := getView(certificate.GetHeader())
	p.mutex.Lock()
	isExpected := peer == p.leader && certifiedView.isAfter(p.latestView)
	p.mutex.Unlock()
	if !isExpected {
		return
	}
	err := p.committee.VerifyCertificate(certificate)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.latestView = maxView(p.latestView, certifiedView)
		p.verified[p.nextIndex], p.nextIndex = certificate, (p.nextIndex+1)%preverifiedCount
	} else if peer == p.leader {
		p.leader = -1
	}
}

func (p *Preverifier) setLeader(leader int) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.leader = leader
	}
}

// hasVerified requires a certificate that is not nil.
func (p *Preverifier) hasVerified(certificate *pb.QuorumCertificate) bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.verified[:], certificate)
}
