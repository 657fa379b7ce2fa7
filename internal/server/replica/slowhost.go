package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/leadermonitor"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// slowHostState connects a leadermonitor.Handover to the replica.
type slowHostState struct {
	handover     *leadermonitor.Handover
	nextReportAt time.Duration
}

// enterTerm makes the next report to the new leader due.
func (s *slowHostState) enterTerm(now time.Duration) {
	s.handover.EnterTerm(now)
	s.nextReportAt = now
}

// checkLostTime makes a follower report the time that its host loses, and a leader resign for it while there is work.
func (r *Replica) checkLostTime() {
	if r.config.GetLostShare == nil || !r.IsParticipating() {
		return
	}
	now, lostShare := r.environment.GetElapsed(), r.config.GetLostShare()
	if r.leader == r.config.Self {
		if r.HasUnfinalizedContent() && r.slowHost.handover.ShouldResign(now, lostShare) {
			r.config.Logger.Warn("resigning, because this host loses more time than most", "lost_share", lostShare)
			r.core.ResignTerm()
		}
	} else if leadermonitor.IsLossReportable(lostShare) && now >= r.slowHost.nextReportAt {
		r.slowHost.nextReportAt = now + leadermonitor.LossReportInterval
		report := &pb.PeerMessage_LostTimeReport{LostTimeReport: &pb.LostTimeReport{Share: lostShare}}
		r.config.Network.Send(r.leader, runloop.LaneOrdering, &pb.PeerMessage{Body: report})
	}
}
