package consensus

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestOneVotePerView(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	r.requireVote(false, r.buildBlock(chain[1], 1, "conflicting"), nil)
	r.requireVote(false, r.buildBlock(chain[0], 1, "earlier conflicting"), nil)
	r.requireVote(true, chain[2], nil) // A retransmitted proposal gets the same vote.
}

func TestInvalidProposalGetsNoVote(t *testing.T) {
	for name, corrupt := range map[string]func(*scriptedReplica, *pb.Block){
		"version":          func(_ *scriptedReplica, b *pb.Block) { b.Header.Version++ },
		"epoch":            func(_ *scriptedReplica, b *pb.Block) { b.Header.Epoch++ },
		"height":           func(_ *scriptedReplica, b *pb.Block) { b.Header.Height++ },
		"skipped round":    func(_ *scriptedReplica, b *pb.Block) { b.Header.Round++ },
		"skipped term":     func(_ *scriptedReplica, b *pb.Block) { b.Header.Term++ },
		"parent ID":        func(_ *scriptedReplica, b *pb.Block) { b.Header.ParentId[0]++ },
		"payload":          func(_ *scriptedReplica, b *pb.Block) { b.Payload = []byte("other") },
		"payload size":     func(_ *scriptedReplica, b *pb.Block) { setPayload(b, make([]byte, MaxPayloadBytes+1)) },
		"checkpoint root":  func(_ *scriptedReplica, b *pb.Block) { b.Header.Checkpoint.LogRoot[0] ^= 1 },
		"stale checkpoint": func(_ *scriptedReplica, b *pb.Block) { b.Header.Checkpoint = b.ParentCertificate.Header.Checkpoint },
		"no checkpoint":    func(_ *scriptedReplica, b *pb.Block) { b.Header.Checkpoint = nil },
		"no certificate":   func(_ *scriptedReplica, b *pb.Block) { b.ParentCertificate = nil },
		"signature":        func(_ *scriptedReplica, b *pb.Block) { b.ParentCertificate.Signatures[0]++ },
		"quorum": func(r *scriptedReplica, b *pb.Block) {
			message := r.committee.BuildBlockVoteMessage(signing.Digest(b.Header.ParentId))
			b.ParentCertificate.Signers, b.ParentCertificate.Signatures = r.signAll(message, 1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, chain := newVotingReplica(t, 3)
			block := proto.CloneOf(r.buildBlock(chain[2], 1, ""))
			corrupt(r, block)
			r.requireVote(false, block, nil)
			expectedCount, expectedView := len(chain), getView(chain[2].GetHeader())
			if strings.Contains(name, "checkpoint") { // The write overlaps the execution that shows the fault.
				expectedCount, expectedView = len(chain)+1, getView(block.GetHeader())
			}
			storedView := getView(r.state.GetVotedView())
			if len(r.stored) != expectedCount || storedView != expectedView {
				t.Errorf("%d blocks and view %v are stored, expected %d and %v",
					len(r.stored), storedView, expectedCount, expectedView)
			}
		})
	}
}

func TestProposalFromFollowerGetsNoVote(t *testing.T) {
	r, chain := newVotingReplica(t, 1)
	if block := r.buildBlock(chain[0], 1, ""); hasVote(r.deliver(2, wrapProposal(block, nil)), block) {
		t.Error("voted for a block from validator 2 in term 1")
	}
}

func TestFirstBlockOfTermMustExtendTheLock(t *testing.T) {
	for name, test := range map[string]struct {
		parentIndex  int
		timeoutTerm  uint64
		corrupt      func(*pb.TimeoutCertificate)
		expectedVote bool
	}{
		"locked parent": {parentIndex: 1, timeoutTerm: 1, expectedVote: true},
		"higher parent": {parentIndex: 2, timeoutTerm: 1, expectedVote: true},
		"lower parent":  {parentIndex: 0, timeoutTerm: 1},
		"earlier term":  {parentIndex: 1, timeoutTerm: 0},
		"lowered views": {parentIndex: 0, timeoutTerm: 1, corrupt: func(certificate *pb.TimeoutCertificate) {
			for _, certified := range certificate.CertifiedViews {
				certified.Round = 1
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, chain := newVotingReplica(t, 3)
			certificate := r.buildTimeoutCertificate(test.timeoutTerm, view{term: 1, round: 2})
			if test.corrupt != nil {
				test.corrupt(certificate)
			}
			r.requireVote(test.expectedVote, r.buildBlock(chain[test.parentIndex], 2, ""), certificate)
		})
	}
}

func TestFinalityNeedsConsecutiveRoundsOfOneTerm(t *testing.T) {
	r, chain := newVotingReplica(t, 1)
	first := r.buildBlock(chain[0], 2, "")
	second := r.buildBlock(first, 2, "")
	r.requireVote(true, first, r.buildTimeoutCertificate(1, view{}))
	r.requireVote(true, second, nil)
	if len(r.finalized) != 0 {
		t.Fatalf("certificates of two terms finalized %d blocks", len(r.finalized))
	}
	r.requireVote(true, r.buildBlock(second, 2, ""), nil)
	if len(r.finalized) != 2 {
		t.Fatalf("finalized %d blocks, expected 2", len(r.finalized))
	}
}

func TestVoteWaitsForItsOwnWrite(t *testing.T) {
	r, chain := newVotingReplica(t, 1)
	r.defersSync = true
	block := r.buildBlock(chain[0], 1, "")
	r.requireVote(false, block, nil)
	r.requireVote(false, block, nil)
	r.core.HandlePersisted(r.now, r.token-1, signing.Digest{})
	if r.applyEffects(); hasVote(r.sent, block) {
		t.Fatal("an earlier write released the vote")
	}
	if r.completeSync(); !hasVote(r.sent, block) {
		t.Fatal("no vote after the write")
	}
}

func TestTimeoutSequence(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	findTimeout := func() *pb.Timeout {
		if index := slices.IndexFunc(r.sent, func(message *pb.ConsensusMessage) bool { return message.GetTimeout() != nil }); index >= 0 {
			return r.sent[index].GetTimeout()
		}
		return nil
	}
	announcement := wrapTimeout(&pb.Timeout{ComplaintCertificate: r.buildComplaintCertificate(1)})
	r.defersSync = true
	if r.deliver(2, announcement); findTimeout() != nil {
		t.Fatal("announced the abandonment before it was durable")
	}
	r.defersSync = false
	if r.completeSync(); findTimeout() == nil || findTimeout().GetSignature() != nil {
		t.Fatalf("sent %v with 2 of 3 announcements, expected an unsigned timeout", findTimeout())
	}
	r.requireVote(false, r.buildBlock(chain[2], 1, ""), nil)
	r.deliver(3, announcement)
	if timeout := findTimeout(); timeout.GetSignature() == nil || timeout.GetHighestCertificate().GetHeader().GetRound() != 3 {
		t.Fatalf("sent %v, expected a signed timeout with the certificate of round 3", timeout)
	}
}

func TestInvalidCertificateChangesNothing(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	complaintMessage := buildComplaintMessage(r.committee, 1)
	timeoutMessage := buildTimeoutMessage(r.committee, 1, view{}, pendingPayload{})
	otherLog := &signing.Committee{Scope: signing.Scope{Epoch: r.committee.Epoch}}
	buildComplaints := func(term uint64, message signing.Digest, validators ...int) *pb.CertificateSet {
		signers, signatures := r.signAll(message, validators...)
		return &pb.CertificateSet{ComplaintCertificate: &pb.ComplaintCertificate{Term: term, Signers: signers, Signatures: signatures}}
	}
	buildTimeouts := func(term uint64, message signing.Digest, validators ...int) *pb.CertificateSet {
		signers, signatures := r.signAll(message, validators...)
		views := slices.Repeat([]*pb.ConsensusView{{}}, len(validators))
		return &pb.CertificateSet{TimeoutCertificate: &pb.TimeoutCertificate{Term: term, Signers: signers, Signatures: signatures, CertifiedViews: views}}
	}
	otherRound := proto.CloneOf(r.certifyBlock(chain[2]))
	otherRound.Header.Round++
	for name, certificates := range map[string]*pb.CertificateSet{
		"t complaints":              buildComplaints(1, complaintMessage, 2),
		"repeated complaint":        buildComplaints(1, complaintMessage, 2, 2),
		"complaints of other term":  buildComplaints(2, complaintMessage, 2, 3),
		"complaints of other log":   buildComplaints(1, buildComplaintMessage(otherLog, 1), 2, 3),
		"timeouts as complaints":    buildComplaints(1, timeoutMessage, 2, 3),
		"too few timeouts":          buildTimeouts(1, timeoutMessage, 2, 3),
		"repeated timeout":          buildTimeouts(1, timeoutMessage, 2, 3, 3),
		"timeouts of other term":    buildTimeouts(2, timeoutMessage, 1, 2, 3),
		"complaints as timeouts":    buildTimeouts(1, complaintMessage, 1, 2, 3),
		"timeouts without the lock": {TimeoutCertificate: r.buildTimeoutCertificate(1, view{term: 1, round: 9})},
		"votes of other round":      {HighestCertificate: otherRound},
	} {
		t.Run(name, func(t *testing.T) {
			replica, _ := newVotingReplica(t, 3)
			expected := replica.core.getCertificates()
			replica.deliver(2, wrapUpdate(certificates, nil))
			if actual := replica.core.getCertificates(); !proto.Equal(actual, expected) {
				t.Errorf("certificates changed to %v", actual)
			}
		})
	}
}

func TestRecoveryNeedsAQuorumOfFreshReplies(t *testing.T) {
	r := newScriptedReplica(t)
	nonce := r.core.config.Nonce[:]
	r.deliver(2, wrapUpdate(nil, nonce))
	r.deliver(2, wrapUpdate(nil, nonce))
	r.deliver(3, wrapUpdate(nil, make([]byte, len(nonce))))
	r.requireVote(false, r.buildChain(1)[0], r.buildTimeoutCertificate(0, view{}))
	for peer := 1; peer < 4; peer++ {
		for _, message := range r.deliver(peer, wrapTimeout(&pb.Timeout{ComplaintCertificate: r.buildComplaintCertificate(1)})) {
			if message.GetTimeout().GetSignature() != nil {
				t.Fatal("signed a timeout before recovery")
			}
		}
	}
	if r.core.GetStatus().IsRecovered {
		t.Fatal("recovered with one fresh reply")
	}
	if r.deliver(3, wrapUpdate(nil, nonce)); !r.core.GetStatus().IsRecovered {
		t.Fatal("not recovered with two fresh replies")
	}
}

func TestRecoverySkipsTwoRoundsAboveTheCertifiedOne(t *testing.T) {
	r := newScriptedReplica(t)
	chain := r.buildChain(5)
	r.core.Restore(chain[:2], nil)
	r.applyEffects()
	r.completeRecovery(&pb.CertificateSet{HighestCertificate: r.certifyBlock(chain[1])})
	r.requireVote(false, chain[2], nil)
	r.requireVote(false, chain[3], nil)
	r.requireVote(true, chain[4], nil)
}

func TestRecoverySkipsTheViewAfterAnAbandonedTerm(t *testing.T) {
	r := newScriptedReplica(t)
	r.completeRecovery(&pb.CertificateSet{ComplaintCertificate: r.buildComplaintCertificate(1)})
	first := r.buildBlock(nil, 2, "")
	r.requireVote(false, first, r.buildTimeoutCertificate(1, view{}))
	r.requireVote(true, r.buildBlock(first, 2, ""), nil)
}

func TestRestoreToleratesOrphansDuplicatesAndHoles(t *testing.T) {
	r := newScriptedReplica(t)
	chain := r.buildChain(7)
	r.core.Restore([]*pb.Block{chain[0], r.buildBlock(chain[0], 1, "orphan"), chain[1], chain[1], chain[2], chain[3], chain[5], chain[6]}, nil)
	r.applyEffects()
	if !slices.Equal(r.finalized, chain[:2]) || len(r.stored) != 0 {
		t.Errorf("finalized %d blocks and stored %d, expected 2 and 0", len(r.finalized), len(r.stored))
	}
}

func TestStoredBlockHasAVerifiedParentCertificate(t *testing.T) {
	r, chain := newVotingReplica(t, 2)
	r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(chain[1])}, nil))
	block := r.buildBlock(chain[1], 1, "")
	block.ParentCertificate.Signatures = []byte("invalid")
	r.requireVote(true, block, nil)
	if err := VerifyBlock(r.committee, r.stored[2]); err != nil {
		t.Error(err)
	}
}

func TestCertificateFinalizesTheCheckpointThatItSigns(t *testing.T) {
	r, chain := newVotingReplica(t, 4)
	for _, certificate := range r.certified {
		if height := certificate.GetHeader().GetCheckpoint().GetHeight(); height > uint64(len(r.finalized)) {
			t.Errorf("published a checkpoint at height %d, expected at most the finalized height %d", height, len(r.finalized))
		}
	}
	r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(chain[3])}, nil))
	if height := r.certified[len(r.certified)-1].GetHeader().GetCheckpoint().GetHeight(); height != 3 || len(r.finalized) != 3 {
		t.Errorf("published height %d and finalized %d blocks, expected 3 and 3", height, len(r.finalized))
	}
}

func TestOrphanedExecutionIsRolledBack(t *testing.T) {
	r, chain := newVotingReplica(t, 4) // The last vote needed the result of chain[2], which is not final.
	first := r.buildBlock(chain[1], 2, "fork")
	second := r.buildBlock(first, 2, "")
	third := r.buildBlock(second, 2, "")
	r.requireVote(true, first, r.buildTimeoutCertificate(1, getView(chain[1].GetHeader())))
	r.requireVote(true, second, nil)
	r.requireVote(false, third, nil)
	if r.rollbackCount != 1 || len(r.finalized) != 2 || r.core.GetStatus().IsCaughtUp {
		t.Fatalf("%d rollbacks, %d finalized blocks and status %+v, expected 1, 2 and not caught up", r.rollbackCount, len(r.finalized), r.core.GetStatus())
	}
	r.core.InstallSnapshot(r.now, Base{Header: chain[1].GetHeader(), Checkpoint: r.checkpoint})
	r.applyEffects()
	if len(r.finalized) != 3 || !proto.Equal(r.finalized[2], first) {
		t.Fatalf("finalized %d blocks after the rollback, expected 3 that end with the first of term 2", len(r.finalized))
	}
	r.sent = nil
	r.runTick()
	if r.completeSync(); !hasVote(r.sent, third) {
		t.Error("no vote for the proposal that arrived during the rollback")
	}
}

func TestDivergedReplicaPublishesNoCheckpoint(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	r.checkpoint = &pb.Checkpoint{Height: r.checkpoint.GetHeight(), LogRoot: []byte("corrupt")}
	block := r.buildBlock(chain[2], 1, "")
	r.requireVote(false, block, nil)
	certifiedCount := len(r.certified)
	r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(block)}, nil))
	for peer := range r.core.fetcher.asked.All() {
		r.deliver(peer, wrapBlockResponse(r.certifyBlock(block), block))
	}
	if len(r.stored) != 4 || len(r.certified) != certifiedCount {
		t.Errorf("stored %d blocks and published %d checkpoints, expected 4 and 0", len(r.stored), len(r.certified)-certifiedCount)
	}
}

func TestDivergedReplicaFinalizesAndSignsNothing(t *testing.T) {
	r, chain := newVotingReplica(t, 3)
	r.checkpoint = &pb.Checkpoint{Height: r.checkpoint.GetHeight(), LogRoot: []byte("corrupt")}
	block := r.buildBlock(chain[2], 1, "")
	r.deliver(2, wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(block)}, nil))
	for peer := range r.core.fetcher.asked.All() {
		r.deliver(peer, wrapBlockResponse(r.certifyBlock(block), block))
	}
	if len(r.finalized) != 2 {
		t.Errorf("finalized %d blocks, expected only the 2 before the divergence", len(r.finalized))
	}
	// Round 1 repeats the parent's checkpoint, so no comparison with the local one prevents this vote.
	r.requireVote(false, r.buildBlock(block, 2, ""), r.buildTimeoutCertificate(1, getView(block.GetHeader())))
	r.now += 10 * testLeaderTimeout
	if r.runTick(); len(r.sent) > 0 {
		t.Errorf("sent %v after the divergence, expected nothing", r.sent)
	}
}
