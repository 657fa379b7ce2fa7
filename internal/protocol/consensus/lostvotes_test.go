package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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

// The absent leader holds the votes of three reinstalled validators, and two running witnesses can complete its quorum.
func TestReinstalledVotersWaitForALeaderThatHoldsTheirVotes(t *testing.T) {
	reinstalled, running := recoveryRole{hasSigned: true, record: RecordMissing}, recoveryRole{isRunning: true}
	roles := []recoveryRole{reinstalled, reinstalled, reinstalled, running, running, running, running, running, {isAbsent: true}}
	var violation error
	if runRecovery(roles, 1, false)[0].recovery.isComplete {
		violation = errors.New("validator 0 recovered without a vote that the leader can still certify")
	}
	knownbug.ExpectFailure(t, "MH3", violation)
}
