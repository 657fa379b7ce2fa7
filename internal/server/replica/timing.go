package replica

import (
	"github.com/pilgrim-cloud/declog/internal/server/latency"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// GetOrderingState returns what the replica observes of its leader.
func (r *Replica) GetOrderingState() latency.OrderingState {
	localCost := max(r.mempool.GetLocalCost(), r.syncer.GetRunningTime())
	if r.safetyWriter.isWriting {
		localCost = max(localCost, r.environment.GetElapsed()-r.safetyWriter.startedAt)
	}
	return latency.OrderingState{
		Leader: r.leader, BallotAge: r.mempool.GetBallotAge(), LocalCost: localCost, Unusable: r.prober.getReport(),
	}
}

// FindTimeline returns nil unless the replica remembers that it was an ingress of the decision in entry.
func (r *Replica) FindTimeline(entry *pb.Entry, lastVoteHeight uint64) *pb.DecisionTimeline {
	return r.environment.Timelines.FindTimeline(entry.GetIndex(), entry.GetDecision().GetFirstHeight(), lastVoteHeight)
}
