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

// Of four validators, one can have missed a certified view. The committee has no liars.
func TestOnlyDeniedVotesOfASignerProveAFork(t *testing.T) {
	r, _ := newVotingReplica(t, 6)
	certified := r.core.highest.getView()
	for _, step := range []struct {
		peer     int
		missed   view
		isForked bool
	}{{1, certified, false}, {1, certified, false}, {2, certified.getSuccessor(1), false}, {2, view{term: 1, round: 1}, false}, {2, certified, true}} {
		r.deliver(step.peer, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_MissedView{MissedView: step.missed.encode()}})
		if isForked := r.core.forkError != nil; isForked != step.isForked {
			t.Fatalf("after validator %d missed view %v, forkError is %v", step.peer, step.missed, r.core.forkError)
		}
	}
}
