package replica

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// forkExitDelay lets the announcements of a fork reach the peers, also those that have yet to connect, before the process ends.
const forkExitDelay = 4 * statesync.ForkAnnouncementInterval

// selectLargerCertificate returns the argument whose checkpoint has more entries, or else first.
func selectLargerCertificate(first, second *pb.QuorumCertificate) *pb.QuorumCertificate {
	if second.GetHeader().GetCheckpoint().GetLogSize() > first.GetHeader().GetCheckpoint().GetLogSize() {
		return second
	}
	return first
}

// holdCertificate makes certificate the one that an announcement of a fork carries, if it has more entries.
func (r *Replica) holdCertificate(certificate *pb.QuorumCertificate) {
	r.heldCertificate = selectLargerCertificate(r.heldCertificate, certificate)
}

// holdState skips a state whose certificate may be of another history than its trusted checkpoints.
func (r *Replica) holdState(state *pb.SafetyState) {
	if len(state.GetTrustedCheckpoints()) == 0 {
		r.holdCertificate(state.GetCertificates().GetHighestCertificate())
	}
}

// halt stops serving at once, and ends the replica. cause wraps consensus.ErrForked or consensus.ErrDiverged.
func (r *Replica) halt(cause error) {
	if r.haltCause != nil {
		return
	}
	r.haltCause = cause
	r.executor.ClearView()
	if !errors.Is(cause, consensus.ErrForked) {
		r.environment.Fail(cause)
		return
	}
	r.announceFork()
	r.config.Scheduler.RunAfter(forkExitDelay, func() { r.environment.Fail(cause) })
}

// announceFork lets the peers compare their logs with this replica's, while it has found a second history.
func (r *Replica) announceFork() {
	if r.haltCause != nil || r.core.CheckFork() != nil {
		r.forks.AnnounceCertificate(r.heldCertificate)
	} else if proof := r.forks.GetProof(); proof != nil { // A peer may have been down while the holder ran.
		r.forks.AnnounceCertificate(proof.Certificate)
	}
}

// HandleEpochFork takes a second proof of a known epoch. cause wraps consensus.ErrForked, and certificate is that of the proof.
func (r *Replica) HandleEpochFork(cause error, certificate *pb.QuorumCertificate) {
	r.core.RecordFork(cause)
	r.forks.HandleEpochEnd(certificate)
}

// checkSingleHistory returns an error once the replica has a statesync.ForkProof. It then admits and checks nothing.
// It continues to order blocks, because the reads with which operators compare the histories need a read barrier.
func (r *Replica) checkSingleHistory() error {
	if proof := r.forks.GetProof(); proof != nil {
		return fmt.Errorf("%w: it admits nothing, because %w; check the log with 'declog audit --receipt' (docs/operations/backup.md)", ingress.ErrUnavailable, proof)
	}
	return nil
}

func (r *Replica) reportFork(proof error) {
	if r.config.ReportFork != nil {
		r.config.ReportFork(proof)
	}
}
