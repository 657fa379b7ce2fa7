package consensus

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The replica has finalized height 4 and has a certificate for height 5. A later term continues from parentHeight.
func TestReplicaHaltsOnlyAtACertificateThatConflictsWithAFinalizedBlock(t *testing.T) {
	for _, parentHeight := range []int{1, 3, 4, 5} {
		for _, blockCount := range []int{2, 3, 8} {
			t.Run(fmt.Sprintf("parent=%d,blocks=%d", parentHeight, blockCount), func(t *testing.T) {
				r, chain := newVotingReplica(t, 6)
				chain = chain[:parentHeight]
				for range blockCount {
					chain = append(chain, r.buildBlock(chain[len(chain)-1], 2, "later term"))
				}
				certificate := r.certifyBlock(chain[len(chain)-1])
				r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: certificate}, nil))
				if len(chain) > 4 {
					r.deliver(r.core.peers.order[r.core.fetcher.cursor], wrapBlockResponse(certificate, chain[4:]...))
				}
				if isExpected := parentHeight < 4; r.core.hasDiverged != isExpected {
					t.Errorf("the replica has halted: %t, expected %t", r.core.hasDiverged, isExpected)
				}
			})
		}
	}
}

// A restore has dropped the blocks above height 1. Only a peer that still has them serves the replica before a quorum replies.
func TestRecoveringReplicaContinuesAfterOnePeerServesADroppedChain(t *testing.T) {
	r := newScriptedReplica(t)
	dropped := r.buildChain(4)
	certificate := r.certifyBlock(dropped[3])
	r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: certificate}, r.core.config.Nonce[:]))
	r.deliver(r.core.peers.order[r.core.fetcher.cursor], wrapBlockResponse(certificate, dropped...))
	if r.core.recovery.isComplete || r.core.hasDiverged {
		t.Fatal("the replica has recovered or halted after one reply")
	}
	tip := r.buildBlock(r.buildBlock(dropped[0], 2, "later term"), 2, "later term")
	r.deliver(3, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(tip)}, r.core.config.Nonce[:]))
	var violation error
	if r.core.hasDiverged {
		violation = errors.New("the replica has finalized the dropped chain and halted at the quorum's certificate")
	}
	knownbug.ExpectFailure(t, "MK4", violation)
}
