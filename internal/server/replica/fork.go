package replica

import (
	"errors"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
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
	}
}

func (r *Replica) reportFork(proof error) {
	if r.config.ReportFork != nil {
		r.config.ReportFork(proof)
	}
}
