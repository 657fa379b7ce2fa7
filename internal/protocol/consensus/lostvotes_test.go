package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestTermIsRecordedWithItsFirstCheckpointOrAtItsEnd(t *testing.T) {
	for _, test := range []struct {
		round, expectedTerm uint64
		voted               *pb.Checkpoint
	}{{2, 0, &pb.Checkpoint{}}, {3, 7, &pb.Checkpoint{}}, {2, 7, nil}} {
		highest := &pb.QuorumCertificate{Header: &pb.BlockHeader{Term: 7, Round: test.round - 1}}
		state := &pb.SafetyState{Epoch: 1, VotedView: view{7, test.round}.encode(), Certificates: &pb.CertificateSet{HighestCertificate: highest}}
		if _, lastVote := (Persist{State: state, VotedCheckpoint: test.voted}).GetVotePositions(); lastVote.getTerm() != test.expectedTerm {
			t.Errorf("%+v: lastVote has term %d", test, lastVote.getTerm())
		}
	}
}

// A vote on the end of an epoch has the height that all disks have reached.
func TestUncertifiedVoteOnAnEpochEndDoesNotEndTheLog(t *testing.T) {
	cores := runRecovery([]recoveryRole{{hasSigned: true}, {}, {}, {hasSigned: true}}, 0, false)
	cores[0].highest.certificate = &pb.QuorumCertificate{Header: &pb.BlockHeader{Height: 10, Round: 5}}
	cores[0].SetWatermark(Watermark{Height: 10, EntryVote: newVotePosition(cores[0].committee.Epoch, 0, view{round: 6})})
	var violation error
	if deliverRecoveryReplies(24*time.Hour, cores[0], cores); !cores[0].recovery.isComplete {
		violation = errors.New("validator 0 has not recovered, although two disks have every certified entry")
	}
	knownbug.ExpectFailure(t, "MG5", violation)
}

// Validator 1 missed the certified entry, and validator 2 signed it before its watermark was restored.
func TestOneRestoredWatermarkDoesNotOverrideAnIntactOne(t *testing.T) {
	if recoversOneBlockAhead([]recoveryRole{{hasSigned: true}, {}, {}, {hasSigned: true}}, 0) {
		t.Error("validator 0 recovered without a certified entry that its watermark covers")
	}
}

// recoversOneBlockAhead reports whether validator 0 recovers with a watermark that is one block above all replies.
func recoversOneBlockAhead(roles []recoveryRole, byzantineCount int) bool {
	cores := runRecovery(roles, byzantineCount, false)
	cores[0].SetWatermark(Watermark{Height: 1})
	deliverRecoveryReplies(24*time.Hour, cores[0], cores)
	return cores[0].recovery.isComplete
}

func TestVoteThatTheLeaderCanStillCertifyIsNotDropped(t *testing.T) {
	for byzantineCount, leader := range []recoveryRole{{isAbsent: true}, {isRunning: true}} {
		if recoversOneBlockAhead([]recoveryRole{{hasSigned: true}, {hasSigned: true}, {}, {}, {}, leader}, byzantineCount) {
			t.Errorf("validator 0 recovered with f = %d and the leader %+v", byzantineCount, leader)
		}
	}
}

func TestUncertifiedVoteOnEntriesDoesNotBlockAQuorum(t *testing.T) {
	var violation error
	if !recoversOneBlockAhead([]recoveryRole{{hasSigned: true}, {}, {}, {isAbsent: true}}, 0) {
		violation = errors.New("validator 0 waits for the absent one, although only t disks are lost")
	}
	knownbug.ExpectFailure(t, "MG3", violation)
}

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
func TestTimeoutAfterALostWatermarkFollowsABlockingSet(t *testing.T) {
	for _, record := range []LocalRecord{RecordPresent, RecordAssumed, RecordMissing, RecordCorrupt, RecordEpochsOnly} {
		for _, hasVoted := range []bool{false, true} {
			r, watermark := newScriptedReplica(t), Watermark{Local: record}
			r.core.SetWatermark(watermark)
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
			} else if !watermark.hasRecord() {
				expectedCount, expectedRound = 2, 4
			}
			if err := r.core.CheckFirstVote(); (err != nil) != (expectedCount > 0) {
				t.Errorf("record %d, hasVoted %t: CheckFirstVote returned %v", record, hasVoted, err)
			}
			timeout, precedingCount := r.endTerm(1, [3]*pb.QuorumCertificate{recoveredCertificate, r.certifyBlock(chain[3]), recoveredCertificate})
			if round := timeout.GetHighestCertificate().GetHeader().GetRound(); precedingCount != expectedCount || round != expectedRound {
				t.Errorf("record %d, hasVoted %t: the timeout has round %d and follows %d others, expected round %d after %d",
					record, hasVoted, round, precedingCount, expectedRound, expectedCount)
			}
		}
	}
}

// buildWitnessReply returns a recovery reply with the certificate of a block at height, in round 1 of term.
func (r *scriptedReplica) buildWitnessReply(term, height uint64, checkpoint *pb.Checkpoint) *pb.ConsensusMessage {
	block := r.buildBlock(nil, term, "")
	block.Header.Height, block.Header.Checkpoint = height, checkpoint
	return wrapUpdate(&pb.CertificateSet{HighestCertificate: r.certifyBlock(block)}, r.core.config.Nonce[:])
}

func (r *scriptedReplica) requestRecoveryReply() *pb.CertificateUpdate {
	r.now += testBlockInterval
	request := &pb.RecoveryRequest{Nonce: r.core.config.Nonce[:]}
	return r.deliver(3, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_RecoveryRequest{RecoveryRequest: request}})[0].GetUpdate()
}

func TestWitnessWithAnEntryPreventsRecoveryOnADroppedChain(t *testing.T) {
	for name, test := range map[string]struct {
		height, checkpointHeight, logSize uint64
		isRecovered                       bool
	}{
		"longer dropped chain":           {height: 148, checkpointHeight: 147, logSize: 1},
		"dropped chain of equal length":  {height: 17, checkpointHeight: 16, logSize: 1},
		"shorter dropped chain":          {height: 16, checkpointHeight: 15, logSize: 1},
		"repeated checkpoint":            {height: 17, checkpointHeight: 15, logSize: 1, isRecovered: true},
		"later checkpoint with an entry": {height: 148, checkpointHeight: 147, logSize: 2, isRecovered: true},
	} {
		for firstIndex := range 2 {
			r := newScriptedReplica(t)
			r.core.SetWatermark(Watermark{Local: RecordMissing})
			replies := []*pb.ConsensusMessage{
				r.buildWitnessReply(2, 17, &pb.Checkpoint{Height: 16, LogSize: 2}),
				r.buildWitnessReply(9, test.height, &pb.Checkpoint{Height: test.checkpointHeight, LogSize: test.logSize}),
			}
			r.deliver(1, replies[firstIndex])
			r.deliver(2, replies[1-firstIndex])
			if r.deliver(3, replies[1]); r.core.recovery.isComplete != test.isRecovered {
				t.Errorf("%s, firstIndex %d: isComplete is %t, expected %t", name, firstIndex, !test.isRecovered, test.isRecovered)
			}
		}
	}
}

func TestForgedLogSizeDoesNotPreventRecovery(t *testing.T) {
	r := newScriptedReplica(t)
	valid, forged := r.buildWitnessReply(9, 148, &pb.Checkpoint{Height: 147, LogSize: 1}), r.buildWitnessReply(2, 17, &pb.Checkpoint{Height: 16, LogSize: 1})
	forged.GetUpdate().GetCertificates().GetHighestCertificate().GetHeader().GetCheckpoint().LogSize++
	r.deliver(1, valid)
	r.deliver(2, forged)
	if r.deliver(3, valid); !r.core.recovery.isComplete {
		t.Error("a certificate with invalid signatures prevented the recovery")
	}
}

func TestRunningReplicaDoesNotVouchForADroppedChain(t *testing.T) {
	r := newScriptedReplica(t)
	r.completeRecovery(r.buildWitnessReply(2, 17, &pb.Checkpoint{Height: 16, LogSize: 2}).GetUpdate().GetCertificates())
	if reply := r.requestRecoveryReply(); !reply.GetIsWitness() || !reply.GetIsRecovered() {
		t.Fatalf("the reply is {%v}, expected that of a recovered witness", reply)
	}
	r.deliver(1, r.buildWitnessReply(9, 148, &pb.Checkpoint{Height: 147, LogSize: 1}))
	if reply := r.requestRecoveryReply(); reply.GetIsWitness() || reply.GetIsRecovered() {
		t.Errorf("the reply is {%v}, expected neither is_witness nor is_recovered", reply)
	}
}

// Peer 2 has also recovered without a watermark, and peer 3 is absent or in the same state, so only peer 1 signs a timeout.
func TestTermEndsAfterTheLossOfAWitnessBeforeTheFirstVote(t *testing.T) {
	r := newScriptedReplica(t)
	r.core.SetWatermark(Watermark{Local: RecordMissing})
	certificate, complaints := r.certifyBlock(r.buildChain(3)[2]), r.buildComplaintCertificate(1)
	for peer := 1; peer <= 3; peer++ {
		r.deliver(peer, wrapUpdate(&pb.CertificateSet{HighestCertificate: certificate}, r.core.config.Nonce[:]))
	}
	r.deliver(1, SignTimeout(r.committee, r.signers[1], complaints, certificate))
	for peer := 2; peer <= 3; peer++ {
		r.now += time.Hour
		r.deliver(peer, wrapTimeout(&pb.Timeout{ComplaintCertificate: complaints}))
	}
	var violation error
	if !r.core.pacemaker.timeouts.signers.Contains(0) {
		violation = r.core.CheckFirstVote()
		require.ErrorContains(t, violation, "needs 2 other validators")
	}
	knownbug.ExpectFailure(t, "MJ2", violation)
}

// Peer 1 lies and peer 2 lags, so only peer 3 reports the certificate of round 4.
func TestTimeoutAfterALostWatermarkAllowsForLiars(t *testing.T) {
	r := newScriptedReplica(t)
	r.core.config.ByzantineCount = 1
	r.core.SetWatermark(Watermark{Local: RecordMissing})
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
