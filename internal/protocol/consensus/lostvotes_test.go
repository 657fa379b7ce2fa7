package consensus

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// endTerm delivers announcements of a quorum, and then the timeouts of peers 1 to 3, which have peerCertificates.
// It returns the replica's signed timeout and the number of timeouts that preceded it.
func (r *scriptedReplica) endTerm(term uint64, peerCertificates [3]*pb.QuorumCertificate) (timeout *pb.Timeout, precedingCount int) {
	complaints := r.buildComplaintCertificate(term)
	r.deliver(1, wrapTimeout(&pb.Timeout{ComplaintCertificate: complaints}))
	sent := r.deliver(2, wrapTimeout(&pb.Timeout{ComplaintCertificate: complaints}))
	for ; ; precedingCount++ {
		for _, message := range sent {
			if len(message.GetTimeout().GetSignature()) > 0 {
				return message.GetTimeout(), precedingCount
			}
		}
		if precedingCount == len(peerCertificates) {
			return nil, precedingCount
		}
		peer := precedingCount + 1
		sent = r.deliver(peer, SignTimeout(r.committee, r.signers[peer], complaints, peerCertificates[precedingCount]))
	}
}

// Peer 2 gets the certificate of round 4 after it has answered the recovery request.
func TestTimeoutAfterALostSafetyFileFollowsABlockingSet(t *testing.T) {
	for _, state := range []*pb.SafetyState{stateWithoutVotes, {}, nil} {
		for _, hasVoted := range []bool{false, true} {
			r := newScriptedReplica(t)
			r.core.RestoreSafetyFile(state)
			chain := r.buildChain(6)
			recoveredCertificate := r.certifyBlock(chain[2])
			reply := wrapUpdate(&pb.CertificateSet{HighestCertificate: recoveredCertificate}, r.core.config.Nonce[:])
			reply.GetUpdate().IsRecovered = true
			for peer := 1; peer <= 3; peer++ {
				r.deliver(peer, reply)
			}
			expectedCount, expectedRound := 0, uint64(3)
			if hasVoted {
				for _, block := range chain {
					r.requireVote(block == chain[5], block, r.buildTimeoutCertificate(0, view{}))
				}
				expectedRound = 5
			} else if state == nil {
				expectedCount, expectedRound = 2, 4
			}
			if err := r.core.CheckSafetyFile(); (err != nil) != (expectedCount > 0) {
				t.Errorf("state {%v}, hasVoted %t: CheckSafetyFile returned %v", state, hasVoted, err)
			}
			timeout, precedingCount := r.endTerm(1, [3]*pb.QuorumCertificate{recoveredCertificate, r.certifyBlock(chain[3]), recoveredCertificate})
			if round := timeout.GetHighestCertificate().GetHeader().GetRound(); precedingCount != expectedCount || round != expectedRound {
				t.Errorf("state {%v}, hasVoted %t: the timeout has round %d and follows %d others, expected round %d after %d",
					state, hasVoted, round, precedingCount, expectedRound, expectedCount)
			}
		}
	}
}

// Peer 2 has also recovered without a safety file, and peer 3 is absent or in the same state, so only peer 1 signs a timeout.
// Peer 3 could be a leader that has certified the forgotten votes of both.
func TestTimeoutBeforeTheFirstVoteWaitsForALostWitness(t *testing.T) {
	r := newScriptedReplica(t)
	r.core.RestoreSafetyFile(nil)
	certificate, complaints := r.certifyBlock(r.buildChain(3)[2]), r.buildComplaintCertificate(1)
	for peer := 1; peer <= 3; peer++ {
		r.deliver(peer, wrapUpdate(&pb.CertificateSet{HighestCertificate: certificate}, r.core.config.Nonce[:]))
	}
	r.deliver(1, SignTimeout(r.committee, r.signers[1], complaints, certificate))
	for peer := 2; peer <= 3; peer++ {
		r.now += time.Hour
		r.deliver(peer, wrapTimeout(&pb.Timeout{ComplaintCertificate: complaints}))
	}
	if r.core.pacemaker.timeouts.signers.Contains(0) {
		t.Fatal("the replica has signed a timeout after one other, expected it to wait for two")
	}
	require.ErrorContains(t, r.core.CheckSafetyFile(), "needs 2 other validators")
	if r.deliver(3, SignTimeout(r.committee, r.signers[3], complaints, certificate)); r.core.term != 2 {
		t.Errorf("the term is %d after the return of the witness, expected 2", r.core.term)
	}
}

// Rounds 1 and 2 repeat a checkpoint, as all blocks do after the end of an epoch.
func TestLostSafetyFileIsReplacedOnlyAtANewCheckpoint(t *testing.T) {
	r := newScriptedReplica(t)
	r.core.RestoreSafetyFile(nil)
	for peer := 1; peer <= 3; peer++ {
		r.deliver(peer, wrapUpdate(nil, r.core.config.Nonce[:]))
	}
	for _, block := range r.buildChain(4) {
		r.requireVote(true, block, r.buildTimeoutCertificate(0, view{}))
		if round := block.GetHeader().GetRound(); (r.fileState != nil) != (round >= firstCheckpointRound) {
			t.Errorf("the vote in round %d has FileState {%v}, expected one from round %d on", round, r.fileState, firstCheckpointRound)
		}
	}
}

// Peer 1 lies and peer 2 lags, so only peer 3 reports the certificate of round 4.
func TestTimeoutAfterALostSafetyFileAllowsForLiars(t *testing.T) {
	r := newScriptedReplica(t)
	r.core.config.ByzantineCount = 1
	r.core.RestoreSafetyFile(nil)
	chain := r.buildChain(4)
	recoveredCertificate := r.certifyBlock(chain[2])
	for peer := 1; peer <= 3; peer++ {
		r.deliver(peer, wrapUpdate(&pb.CertificateSet{HighestCertificate: recoveredCertificate}, r.core.config.Nonce[:]))
	}
	timeout, precedingCount := r.endTerm(1, [3]*pb.QuorumCertificate{recoveredCertificate, recoveredCertificate, r.certifyBlock(chain[3])})
	if timeout != nil || r.core.term != 2 {
		t.Errorf("after %d timeouts the replica has signed {%v} and is in term %d, expected term 2 without its signature", precedingCount, timeout, r.core.term)
	}
}
