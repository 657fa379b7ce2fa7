package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// handoverReportInterval is the time between repetitions of a report, which restore the record of a restarted peer.
const handoverReportInterval = 2 * time.Second

// handoverRecord lets a client tell a validator that stopped after its handover from one that never completed it.
type handoverRecord struct {
	// completed holds the validators that have reported a complete history in this epoch and run.
	completed    validatorset.Set
	nextReportAt time.Duration
}

// reportHandover broadcasts the report of a validator that joined in this epoch, once it has all history.
func (r *Replica) reportHandover() {
	now := r.environment.GetElapsed()
	if now < r.handovers.nextReportAt || !r.config.Log.FindJoinedValidators().Contains(r.config.Self) {
		return
	}
	if status := r.GetStatus(); status.GetReady() && status.GetHistoryComplete() {
		r.handovers.nextReportAt = now + handoverReportInterval
		r.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_HandoverReport{HandoverReport: &pb.HandoverReport{}}})
	}
}

func (r *Replica) listCompletedHandovers() (names []string) {
	for index := range r.handovers.completed.All() {
		names = append(names, r.config.Log.Validators[index].GetName())
	}
	return names
}
