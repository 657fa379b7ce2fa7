package leadermonitor

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// minLostShare is the share of its time from which a leader's host lengthens the rounds by about a third.
	minLostShare = 0.1
	// Half of lossWindow exceeds the second for which one pause can raise the share of stolen time.
	lossWindow = 2400 * time.Millisecond
	// minSpeedup is the factor of running time from which a successor is better even if it loses much time itself.
	minSpeedup = 1.5
	// The reports to a poll count from minPollAge, when most have arrived, until minPollInterval. Each poll costs a
	// message between all pairs of validators, so the interval doubles until the leader's loss grows by minLostShare.
	minPollAge, minPollInterval, maxPollInterval = 300 * time.Millisecond, time.Second, 16 * time.Second
	// maxPassedCount bounds the slow or silent leaders whose terms end on the way to a better one.
	maxPassedCount = 2
	// minHandoverInterval bounds the changes of the leader that one validator causes.
	minHandoverInterval = time.Minute
)

// Handover decides whether a leader resigns because its host loses time, to its neighbors or to a quota of CPU time.
// A processor that is slower than most counts as the loss of the time that it needs in addition.
// No follower can tell that from a slow network, and none has a reason to complain while the leader meets its timeouts.
//
// A slow leader broadcasts a poll, and each follower repeats it to all. A follower that has it from a quorum reports
// its own losses to the leader. Invariants:
//
//  1. The leader resigns only with reports from a quorum. The poll has then taken the paths that a change of the term
//     needs. While the followers reach only the leader, no other term could begin.
//  2. It resigns only if the next leader that will stay loses less than half as much, or runs minSpeedup times as much.
//     The leader counts the lesser of its median and latest shares, and a follower the greater, so a loss that all
//     hosts share causes no handover even if they notice it at different moments.
type Handover struct {
	self int
	// losses holds this host's shares of the last lossWindow and one earlier, oldest first.
	losses []lossSample
	speed  speedComparison

	// heardPollIDs holds each validator's latest poll. The own one is the latest that was started or repeated.
	heardPollIDs []uint64
	nextRepeatAt time.Duration
	owesReport   bool

	// reports is indexed by validator, and answers the own poll of polledAt.
	reports                []*pb.LostTimeReport
	polledAt, pollInterval time.Duration
	// backoffShare is the loss at the poll from which pollInterval has doubled.
	backoffShare float64
	// allowedAt is the earliest time of a further resignation.
	allowedAt time.Duration
}

type lossSample struct {
	share float64
	at    time.Duration
}

// NewHandover returns the Handover of validator self.
func NewHandover(self, validatorCount int) *Handover {
	return &Handover{
		self: self, heardPollIDs: make([]uint64, validatorCount), reports: make([]*pb.LostTimeReport, validatorCount),
	}
}

// RecordLoss takes the share of its time that this host has recently lost, several times a second.
func (h *Handover) RecordLoss(now time.Duration, lostShare float64) {
	h.losses = append(h.losses, lossSample{share: lostShare, at: now})
	for len(h.losses) > 1 && now-h.losses[1].at >= lossWindow {
		h.losses = h.losses[1:]
	}
}

// RecordWorkTime takes pb.LostTimeReport.work_time_ns of this host.
func (h *Handover) RecordWorkTime(workTime time.Duration) { h.speed.ownWorkTime = workTime }

// getOwnShare returns the loss by which this validator judges itself as the leader.
func (h *Handover) getOwnShare() float64 {
	share, _ := h.getShareRange()
	return h.speed.addSlowdown(share, h.speed.ownWorkTime)
}

// getShareRange returns the latest share and the lower median of the last lossWindow, in ascending order.
// Both are 0 until the shares span half of it.
func (h *Handover) getShareRange() (minShare, maxShare float64) {
	if len(h.losses) == 0 || h.losses[len(h.losses)-1].at-h.losses[0].at < lossWindow/2 {
		return 0, 0
	}
	sorted := slices.Clone(h.losses)
	slices.SortFunc(sorted, func(a, b lossSample) int { return cmp.Compare(a.share, b.share) })
	median, latest := sorted[(len(sorted)-1)/2].share, h.losses[len(h.losses)-1].share
	return min(median, latest), max(median, latest)
}

// EnterTerm ends the polls of the previous leader.
func (h *Handover) EnterTerm() {
	clear(h.reports)
	h.pollInterval, h.nextRepeatAt, h.owesReport = 0, 0, false
}

// StartPoll returns the poll that a leader with work must broadcast, or nil.
func (h *Handover) StartPoll(now time.Duration) *pb.HandoverPoll {
	share := h.getOwnShare()
	if share < minLostShare && !h.speed.needsReports() || now < max(h.allowedAt, h.polledAt+min(h.pollInterval, minPollInterval)) {
		return nil
	}
	if h.pollInterval == 0 || now >= h.polledAt+2*maxPollInterval || share >= h.backoffShare+minLostShare {
		h.pollInterval, h.backoffShare = 0, share
	}
	if now < h.polledAt+h.pollInterval {
		return nil
	}
	clear(h.reports)
	h.polledAt, h.pollInterval = now, min(max(2*h.pollInterval, minPollInterval), maxPollInterval)
	h.heardPollIDs[h.self] = uint64(now)
	return &pb.HandoverPoll{Id: uint64(now)}
}

// HandlePoll takes a poll at a follower. The caller broadcasts it if mustRepeat, and sends any report to the leader.
func (h *Handover) HandlePoll(
	now time.Duration, peer, leader int, poll *pb.HandoverPoll,
) (mustRepeat bool, report *pb.LostTimeReport) {
	id := poll.GetId()
	if h.heardPollIDs[peer] = id; peer == leader && now >= h.nextRepeatAt {
		h.heardPollIDs[h.self], h.nextRepeatAt, h.owesReport, mustRepeat = id, now+minPollInterval/2, true, true
	}
	if !h.owesReport || id != h.heardPollIDs[h.self] {
		return mustRepeat, nil
	}
	heardCount := 0
	for _, heardID := range h.heardPollIDs {
		if heardID == id {
			heardCount++
		}
	}
	if heardCount >= signing.GetQuorumSize(len(h.heardPollIDs)) {
		h.owesReport, report = false, &pb.LostTimeReport{PollId: id, WorkTimeNs: uint64(h.speed.ownWorkTime)}
		_, report.LostShare = h.getShareRange()
	}
	return mustRepeat, report
}

// RecordReport takes a follower's answer to a poll.
func (h *Handover) RecordReport(peer int, report *pb.LostTimeReport) {
	if h.pollInterval > 0 && report.GetPollId() == uint64(h.polledAt) {
		h.reports[peer] = report
	}
}

// ShouldResign takes genesis.Log.Leaders. The leader must resign if the result is true.
func (h *Handover) ShouldResign(now time.Duration, leaders []int) bool {
	if age := now - h.polledAt; age < minPollAge || age >= minPollInterval || now < h.allowedAt {
		return false
	}
	reportCount := 1
	for _, report := range h.reports {
		if report != nil {
			reportCount++
		}
	}
	if reportCount < signing.GetQuorumSize(len(h.reports)) {
		return false
	}
	if h.speed.recordReports(h.reports); !h.hasBetterSuccessor(leaders) {
		return false
	}
	h.allowedAt = now + minHandoverInterval
	return true
}

// hasBetterSuccessor passes over a silent leader, which the others skip, and over one that will resign by this rule.
func (h *Handover) hasBetterSuccessor(leaders []int) bool {
	leastShare := h.getOwnShare()
	position := slices.Index(leaders, h.self)
	for offset := 1; offset <= min(maxPassedCount+1, len(leaders)-1) && leastShare >= minLostShare; offset++ {
		report := h.reports[leaders[(position+offset)%len(leaders)]]
		if report == nil {
			continue
		}
		share := h.speed.addSlowdown(report.GetLostShare(), time.Duration(report.GetWorkTimeNs()))
		if share < leastShare/2 || 1-share > minSpeedup*(1-leastShare) {
			return true
		}
		leastShare = min(leastShare, share)
	}
	return false
}
