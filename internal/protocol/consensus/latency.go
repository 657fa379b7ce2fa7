package consensus

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxQuorumDelay bounds the extension of the timeouts.
const maxQuorumDelay = 2 * time.Second

// broadcastPauseFactor is the multiple of a slow probe's duration for which the next one waits.
const broadcastPauseFactor = 3

// latencyMonitor measures the quorum delay: the time in which a quorum can receive a message, sync and answer.
// No leader can make a round shorter, so the timeouts grow with it. A probe needs no leader, and while a quorum is honest, liars cannot lengthen it.
//
//	isProbing  State
//	false      The next probe starts once a timeout is about to expire
//	true       The age of the probe counts as a sample. It ends when the times in readyTimes of a quorum have passed
type latencyMonitor struct {
	// syncToken belongs to the write that began at syncStartedAt. It is zero while no write is measured.
	syncToken                   uint64
	syncStartedAt, syncDuration time.Duration

	isProbing               bool
	startedAt, retransmitAt time.Duration
	leaderRetransmitAt      time.Duration
	answered                validatorset.Set
	// readyTimes holds, in ascending order, the arrival time of each answer plus its sender's sync duration.
	readyTimes []time.Duration
	// samples holds the durations of the last probes, newest first. One would not do, because validators pause at random times.
	samples [6]time.Duration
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

func (m *latencyMonitor) getLongestSample() time.Duration { return slices.Max(m.samples[:]) }

// getBroadcastPause returns the time to leave between messages to all peers, which is 0 unless the last two probes
// were slow. One slow probe may only have spanned an outage, after which messages must be repeated at once.
//
// All replicas send these messages at the same time. Where they are what makes a quorum slow, as on a shared host,
// sending them at a fixed rate would keep it slow for good.
func (c *Core) getBroadcastPause() time.Duration {
	delay := min(c.latency.samples[0], c.latency.samples[1])
	if delay <= c.timers.promptAnswer {
		return 0
	}
	return min(broadcastPauseFactor*delay, c.timers.leader)
}

// getBroadcastInterval returns the time between the repetitions of a message to all peers.
func (c *Core) getBroadcastInterval() time.Duration {
	return max(c.timers.retransmit, c.getBroadcastPause())
}

// MeasureQuorumDelay keeps Status.QuorumDelay current. The host calls it while its records are late.
func (c *Core) MeasureQuorumDelay(now time.Duration) {
	c.now = now
	c.requestLatencyProbe(c.timers.leader)
}

// requestLatencyProbe starts a probe once per interval. It starts one sooner if that may end an extension.
func (c *Core) requestLatencyProbe(interval time.Duration) {
	m := &c.latency
	if longest := m.getLongestSample(); longest > c.timers.grace && m.samples[0] < longest/4 {
		interval = c.timers.gossip
	}
	if m.isProbing || m.startedAt != 0 && !c.checkDeadline(m.startedAt+interval) {
		return
	}
	if pause := c.getBroadcastPause(); pause > 0 && !c.checkDeadline(m.startedAt+m.samples[0]+pause) {
		c.probeLeader(interval)
		return
	}
	m.isProbing, m.startedAt, m.retransmitAt = true, c.now, c.now
	m.answered, m.readyTimes = validatorset.Set{}, append(m.readyTimes[:0], c.now+min(m.getSyncDuration(c.now), maxQuorumDelay))
}

func (c *Core) advanceLatencyProbe() {
	m, quorumSize, interval := &c.latency, c.committee.GetQuorumSize(), c.timers.retransmit
	if c.now-m.startedAt > maxQuorumDelay {
		interval = c.timers.leader
	}
	switch {
	case !m.isProbing:
	case len(m.readyTimes) >= quorumSize && c.checkDeadline(m.readyTimes[quorumSize-1]):
		copy(m.samples[1:], m.samples[:])
		m.isProbing, m.samples[0], c.nextTick = false, m.readyTimes[quorumSize-1]-m.startedAt, c.now // A timeout may have become shorter.
	case c.checkPeriod(&m.retransmitAt, max(interval, c.getBroadcastPause())):
		m.leaderRetransmitAt = c.now + interval
		c.checkDeadline(m.leaderRetransmitAt)
		c.sendToOthers(m.answered.Subtract(validatorset.New(c.getLeader(c.term))), m.buildProbe())
	default:
		c.probeLeader(interval)
	}
}

// probeLeader repeats the latest probe to the leader alone, which must not seem silent during a pause.
func (c *Core) probeLeader(interval time.Duration) {
	if !c.isLeader() && c.checkPeriod(&c.latency.leaderRetransmitAt, interval) {
		c.emitEffect(Send{c.getLeader(c.term), c.latency.buildProbe()})
	}
}

func (m *latencyMonitor) buildProbe() *pb.ConsensusMessage {
	probe := &pb.LatencyProbe{SentAtNs: int64(m.startedAt)}
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_LatencyProbe{LatencyProbe: probe}}
}

// getQuorumDelay returns the delay that excuses the leader. None excuses a silent one, unless a whole cycle of terms has failed.
func (c *Core) getQuorumDelay() time.Duration {
	m := &c.latency
	if c.isLeaderSilent() && c.getFailedCount() < maxFailedCount {
		return 0
	}
	if c.isTermExtended() {
		return maxQuorumDelay
	}
	delay := m.getLongestSample()
	if m.isProbing {
		delay = max(delay, c.now-m.startedAt)
	}
	return min(delay, maxQuorumDelay)
}

func (c *Core) isLeaderSilent() bool { return !c.isLeader() && c.now >= c.getSilenceDeadline() }

func (c *Core) getSilenceDeadline() time.Duration {
	return c.peers.states[c.getLeader(c.term)].heardAt + c.timers.leader/2 + c.getBackoff()
}

func (c *Core) handleLatencyProbe(peer int, probe *pb.LatencyProbe) {
	if !c.recovery.isComplete { // The replica signs nothing, so it is part of no quorum.
		return
	}
	answer := &pb.LatencyProbe{SentAtNs: probe.GetSentAtNs(), SyncDurationNs: int64(c.latency.getSyncDuration(c.now))}
	c.emitEffect(Send{peer, &pb.ConsensusMessage{Body: &pb.ConsensusMessage_LatencyAnswer{LatencyAnswer: answer}}})
}

func (c *Core) handleLatencyAnswer(peer int, answer *pb.LatencyProbe) {
	m := &c.latency
	if time.Duration(answer.GetSentAtNs()) != m.startedAt || m.answered.Contains(peer) {
		return
	}
	m.answered.Add(peer)
	readyAt := c.now + min(max(time.Duration(answer.GetSyncDurationNs()), 0), maxQuorumDelay)
	if c.recordAnswerDelay(peer, readyAt-m.startedAt); !m.isProbing {
		return
	}
	index, _ := slices.BinarySearch(m.readyTimes, readyAt)
	m.readyTimes = slices.Insert(m.readyTimes, index, readyAt)
}
