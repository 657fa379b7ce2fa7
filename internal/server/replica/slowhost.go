package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This file connects a leadermonitor.Handover to the replica.

// checkLostTime records the time that the host loses. A leader with work polls for a better successor, and resigns.
func (r *Replica) checkLostTime() {
	if r.config.GetLostShare == nil {
		return
	}
	now, lostShare := r.environment.GetElapsed(), r.config.GetLostShare()
	r.slowHost.RecordLoss(now, lostShare)
	var workTime time.Duration
	if r.config.GetWorkTime != nil {
		workTime = r.config.GetWorkTime()
	}
	r.slowHost.RecordWorkTime(workTime)
	if r.leader != r.config.Self || !r.IsParticipating() || !r.HasUnfinalizedContent() {
		return
	}
	if r.slowHost.ShouldResign(now, r.config.Log.Leaders) {
		r.config.Logger.Warn("resigning, because this host is slower than a successor's",
			"lost_share", lostShare, "signature_check_time", workTime)
		r.core.ResignTerm()
	} else if poll := r.slowHost.StartPoll(now); poll != nil {
		r.broadcastHandoverPoll(poll)
	}
}

func (r *Replica) broadcastHandoverPoll(poll *pb.HandoverPoll) {
	body := &pb.PeerMessage_HandoverPoll{HandoverPoll: poll}
	r.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: body})
}

func (r *Replica) handleHandoverPoll(peer int, poll *pb.HandoverPoll) {
	if r.leader == r.config.Self || !r.IsParticipating() {
		return
	}
	mustRepeat, report := r.slowHost.HandlePoll(r.environment.GetElapsed(), peer, r.leader, poll)
	if mustRepeat {
		r.broadcastHandoverPoll(poll)
	}
	if report != nil {
		body := &pb.PeerMessage_LostTimeReport{LostTimeReport: report}
		r.config.Network.Send(r.leader, runloop.LaneOrdering, &pb.PeerMessage{Body: body})
	}
}
