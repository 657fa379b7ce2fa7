package consensus

import (
	"testing"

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
