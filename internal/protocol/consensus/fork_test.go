package consensus

import (
	"fmt"
	"testing"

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
