package consensus

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// newPreverifyingReplica returns a voter in term 1, a next block, and the count of all further signature checks.
func newPreverifyingReplica(t *testing.T) (*scriptedReplica, *pb.Block, *countingVerifier) {
	r := newScriptedReplica(t)
	r.core.config.Preverifier = NewPreverifier(r.committee)
	r.completeRecovery(nil)
	chain := r.buildChain(4)
	for _, block := range chain[:3] {
		r.requireVote(true, block, r.buildTimeoutCertificate(0, view{}))
	}
	verifier := &countingVerifier{Verifier: r.committee.Verifier}
	r.committee.Verifier = verifier
	return r, chain[3], verifier
}

func (v *countingVerifier) requireCount(t *testing.T, expected int) {
	t.Helper()
	if v.claimCount != expected {
		t.Fatalf("%d signatures were verified, expected %d", v.claimCount, expected)
	}
}

func TestPreverifiedCertificateIsNotVerifiedAgain(t *testing.T) {
	r, block, verifier := newPreverifyingReplica(t)
	r.core.config.Preverifier.VerifyCertificate(1, block.GetParentCertificate())
	verifier.requireCount(t, 3)
	r.requireVote(true, block, nil)
	verifier.requireCount(t, 3)
}

func TestPreverifierVouchesForNoForgedCertificate(t *testing.T) {
	for name, verifiesOriginal := range map[string]bool{"alone": false, "after the original": true} {
		t.Run(name, func(t *testing.T) {
			r, block, _ := newPreverifyingReplica(t)
			if verifiesOriginal {
				r.core.config.Preverifier.VerifyCertificate(1, block.GetParentCertificate())
			}
			forged := proto.CloneOf(block)
			forged.ParentCertificate.Signatures[0]++
			r.core.config.Preverifier.VerifyCertificate(1, forged.GetParentCertificate())
			r.requireVote(false, forged, nil)
		})
	}
}

func TestPreverifierBoundsTheWorkThatPeersCause(t *testing.T) {
	r, block, verifier := newPreverifyingReplica(t)
	preverifier, valid := r.core.config.Preverifier, block.GetParentCertificate()
	forged := r.certifyBlock(block)
	forged.Signatures[0]++
	preverifier.VerifyCertificate(2, valid)
	verifier.requireCount(t, 0)
	certificates := []*pb.QuorumCertificate{valid, proto.CloneOf(valid), forged, forged, r.certifyBlock(block)}
	for _, certificate := range certificates {
		preverifier.VerifyCertificate(1, certificate)
	}
	verifier.requireCount(t, 2*3)
}
