package consensus

import (
	"maps"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// latencyMonitor shortens an extended leader timeout within a term. A faulty leader provides no fast rounds,
// so without it the term that runs at a heal would keep the whole extension.
type latencyMonitor struct {
	// syncToken belongs to the write that began at syncStartedAt. It is zero while no write is measured.
	syncToken                   uint64
	syncStartedAt, syncDuration time.Duration
	probeAt                     time.Duration
}

func (m *latencyMonitor) startSync(now time.Duration, token uint64) {
	if m.syncToken == 0 {
		m.syncToken, m.syncStartedAt = token, now
	}
}

// finishSync continues with the write of lastToken, if that is outstanding.
func (m *latencyMonitor) finishSync(now time.Duration, durableToken, lastToken uint64) {
	if m.syncToken != 0 && durableToken >= m.syncToken {
		m.syncToken, m.syncDuration = 0, now-m.syncStartedAt
		if lastToken > durableToken {
			m.startSync(now, lastToken)
		}
	}
}

// getSyncDuration returns the duration of the last sync, or the age of the outstanding one if that is greater.
func (m *latencyMonitor) getSyncDuration(now time.Duration) time.Duration {
	if m.syncToken == 0 {
		return m.syncDuration
	}
	return max(m.syncDuration, now-m.syncStartedAt)
}

func (c *Core) isTimeoutExtended() bool { return c.timers.leader > c.config.LeaderTimeout }

func (c *Core) advanceLatencyProbe() {
	if c.isTimeoutExtended() && c.checkPeriod(&c.latency.probeAt, c.config.LeaderTimeout/2) {
		c.emitEffect(Broadcast{&pb.ConsensusMessage{Body: &pb.ConsensusMessage_LatencyProbe{LatencyProbe: &pb.LatencyProbe{SentAtNs: int64(c.now)}}}})
	}
}

func (c *Core) handleLatencyProbe(peer int, probe *pb.LatencyProbe) {
	if !c.recovery.isComplete { // The replica signs nothing, so it is part of no quorum.
		return
	}
	answer := &pb.LatencyProbe{SentAtNs: probe.GetSentAtNs(), SyncDurationNs: int64(c.latency.getSyncDuration(c.now))}
	c.emitEffect(Send{peer, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_LatencyAnswer{LatencyAnswer: answer}}})
}

// handleLatencyAnswer estimates how long a change of the term would take among the fastest quorum.
// Liars can thus affect it only as they affect a real change.
func (c *Core) handleLatencyAnswer(peer int, answer *pb.LatencyProbe) {
	t, sentAt, syncDuration := &c.termTimer, time.Duration(answer.GetSentAtNs()), time.Duration(answer.GetSyncDurationNs())
	if !c.isTimeoutExtended() || sentAt < 0 || sentAt > c.now || syncDuration < 0 {
		return
	}
	if t.peerLatencies == nil {
		t.peerLatencies = map[int]time.Duration{}
	}
	t.peerLatencies[peer], t.peerLatencies[c.config.Self] = c.now-sentAt+min(syncDuration, maxExtendedTimeout), min(c.latency.getSyncDuration(c.now), maxExtendedTimeout)
	if len(t.peerLatencies) < c.committee.GetQuorumSize() {
		return
	}
	timeout := changesPerTimeout * slices.Sorted(maps.Values(t.peerLatencies))[c.committee.GetQuorumSize()-1]
	if timeout <= max(c.timers.leader/2, c.config.LeaderTimeout) { // A smaller difference may be jitter.
		c.timers = deriveTimers(c.config, timeout)
		t.waitingSince, t.deadline = c.now, min(t.deadline, c.now+c.timers.getProgressTimeout())
	}
}
