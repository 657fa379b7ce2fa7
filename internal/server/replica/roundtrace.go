package replica

import (
	"bytes"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// roundTracer times the rounds that the replica leads.
type roundTracer struct {
	environment      *environment.Environment
	latest, previous tracedProposal
}

type tracedProposal struct {
	id         signing.Digest
	proposedAt time.Duration
	// isCollecting is set until the certificate.
	isCollecting bool
	// hasWork is set if the leader had work at the certificate, so that no idle interval followed.
	hasWork      bool
	ballotCount  int
	lastBallotAt time.Duration
}

func (t *roundTracer) recordProposal(startedAt time.Duration, id signing.Digest) {
	t.environment.RecordStepSince(trace.LeaderProposal, startedAt)
	if t.latest.hasWork && t.latest.ballotCount > 0 {
		t.environment.RecordStepSince(trace.LeaderLastBallot, t.latest.lastBallotAt)
	}
	if t.latest.hasWork {
		t.environment.RecordStepSince(trace.LeaderRound, t.latest.proposedAt)
	}
	t.previous, t.latest = t.latest, tracedProposal{id: id, proposedAt: t.environment.GetElapsed(), isCollecting: true}
}

func (t *roundTracer) isCollecting() bool { return t.latest.isCollecting }

func (t *roundTracer) recordCertificate(id signing.Digest, hasWork bool) {
	if id == t.latest.id {
		t.latest.isCollecting, t.latest.hasWork = false, hasWork
		t.environment.RecordStepSince(trace.LeaderCertificate, t.latest.proposedAt)
	}
}

func (t *roundTracer) recordLookahead(id signing.Digest) {
	if id == t.latest.id && t.latest.isCollecting {
		t.environment.RecordStepSince(trace.LeaderLookahead, t.latest.proposedAt)
	}
}

func (t *roundTracer) recordBallot(peer int, signed *pb.SignedBallot) {
	if bytes.Equal(signed.GetVotedBlockId(), t.latest.id[:]) {
		t.environment.RecordStepSince(trace.LeaderTimelyBallot, t.latest.proposedAt)
		committee := t.environment.Log.Committee
		if t.latest.ballotCount, t.latest.lastBallotAt = t.latest.ballotCount+1, t.environment.GetElapsed(); t.latest.ballotCount == committee.GetQuorumSize()-1 {
			t.environment.RecordStepSince(trace.LeaderQuorum, t.latest.proposedAt)
		}
		switch 4 * peer / committee.GetSize() {
		case 0:
			t.environment.RecordStepSince(trace.LeaderFirstPeers, t.latest.proposedAt)
		case 3:
			t.environment.RecordStepSince(trace.LeaderLastPeers, t.latest.proposedAt)
		}
	} else if bytes.Equal(signed.GetVotedBlockId(), t.previous.id[:]) {
		t.environment.RecordStepSince(trace.LeaderLateBallot, t.previous.proposedAt)
	}
}
