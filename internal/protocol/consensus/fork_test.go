package consensus

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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

// The replica has finalized height 4. The second history continues from height 1, and its peers serve only a snapshot.
func TestReplicaHaltsAtAForkWhoseBlocksAreNoLongerServed(t *testing.T) {
	r, chain := newVotingReplica(t, 6)
	tip := chain[0]
	for range 8 {
		tip = r.buildBlock(tip, 2, "later term")
	}
	r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(r.buildBlock(tip, 2, ""))}, nil))
	r.core.InstallSnapshot(r.now, Base{Header: tip.GetHeader(), Checkpoint: r.results[signing.HashBlockHeader(tip.GetHeader())]})
	var violation error
	if !r.core.hasDiverged {
		violation = errors.New("the replica has replaced its finalized blocks by a snapshot of the second history")
	}
	knownbug.ExpectFailure(t, "MD4", violation)
}
