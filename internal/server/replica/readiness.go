package replica

import (
	"cmp"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var errDraining = fmt.Errorf("%w: it is shutting down", ingress.ErrUnavailable)

// Drain prepares for a shutdown: the replica admits no more proposals and resigns whenever it leads.
// It continues to vote, and to complete the submissions that it has admitted.
func (r *Replica) Drain() {
	r.isDraining = true
	r.ingress.UpdateCapacity()
	r.core.Resign()
	r.Tick()
}

// checkReadiness returns an error unless the replica is up to date with a chain that makes progress.
func (r *Replica) checkReadiness() error {
	if r.isDraining {
		return errDraining
	}
	if err := cmp.Or(r.checkSingleHistory(), r.ingress.CheckOverflow()); err != nil {
		return err
	}
	err := r.checkProgress()
	if err != nil { // A refusal only explains a stall, so validators with another history cannot stop a working log.
		if refusal := r.snapshots.CheckRefusals(); refusal != nil {
			return fmt.Errorf("%w; %w", err, refusal)
		}
	}
	return err
}

func (r *Replica) checkProgress() error {
	if err := r.checkRecovery(); err != nil {
		return err
	}
	if err := r.syncer.CheckProgress(); err != nil {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, err)
	}
	if err := r.safetyWriter.checkProgress(); err != nil {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, err)
	}
	if r.GetView() == nil || !r.IsParticipating() || r.finalized.GetTimeMs() == 0 {
		return ingress.ErrCatchingUp
	}
	// Operators who reinstall one host after another would otherwise remove the peers that this replica still needs.
	if err := r.core.CheckSafetyFile(); err != nil {
		return fmt.Errorf("%w: %w", ingress.ErrUnavailable, err)
	}
	if stall := r.finalized.GetStallDuration(); stall > 2*r.environment.GetOrderingTimeout() {
		return fmt.Errorf("%w: no block was finalized for %v", ingress.ErrUnavailable, stall)
	}
	return nil
}

// IsParticipating reports whether the replica may send ballots: it has recovered, is not behind, and the epoch has not ended.
// A replica whose block votes wait for a stalled safety file sends none, because it would count toward the quorum margin.
func (r *Replica) IsParticipating() bool {
	if r.core == nil || r.haltCause != nil || r.finalized.HasEpochEnded() {
		return false
	}
	status := r.core.GetStatus()
	return status.IsRecovered && status.IsCaughtUp && r.safetyWriter.checkProgress() == nil
}

// isDroppedForOverflow reports whether message would add to a hot window that has overflowed. The replica still serves its data.
func (r *Replica) isDroppedForOverflow(message *pb.PeerMessage) bool {
	return r.ingress.CheckOverflow() != nil && (message.GetEvidence().GetPushBatch() != nil || message.GetRationale() != nil ||
		message.GetConsensus() != nil && message.GetConsensus().GetRecoveryRequest() == nil)
}
