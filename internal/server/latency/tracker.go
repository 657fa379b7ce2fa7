// Package latency finds the validators that are slow, and the phase in which they are. It does no I/O and reads no
// clock, and nothing but monitoring depends on it. docs/operations/slow-validators.md has the rules.
package latency

import (
	"math"
	"slices"
	"sync"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// TickInterval is a prime number of milliseconds, so that ticks do not follow the period of a CPU quota.
	TickInterval = 97 * time.Millisecond
	// ticksPerProbe gives each validator the same few messages per second, whatever the committee and the load.
	ticksPerProbe = 2
	// maxMissedTicks keeps one pause of any length below a quarter of hostWindow.
	maxMissedTicks = 24
	// linkWindowTime is covered by the samples of a link, unless those would be fewer than minLinkCount.
	linkWindowTime             = 10 * time.Second
	minLinkCount, maxLinkCount = 4, 16
)

var (
	hostWindow  = window{minCount: 100, maxCount: 128, maxAge: math.MaxInt64}
	diskWindow  = window{minCount: 8, maxCount: 16, minSpacing: 500 * time.Millisecond, maxAge: 2 * time.Minute}
	judgeWindow = window{minCount: 8, maxCount: 12, maxAge: 15 * time.Minute}
)

// Config describes the committee of one epoch.
type Config struct {
	Validators []*pb.Validator
	// Self is not an index of Validators in a node that is no member.
	Self, ByzantineCount int
}

// Tracker is one validator's view of the latency of all. It is safe for concurrent use.
//
// Invariant: a peer's messages change only the record of that peer. Its judge, disk and host are its own account, and
// its link and its terms are measured here. So a liar can name itself, and affects others only as one of their peers.
type Tracker struct {
	config Config
	// silenceTimeout is the time after which a peer's last answer no longer describes it.
	silenceTimeout time.Duration

	mutex                              sync.Mutex
	host, logSync, safetySync, judging series
	judgeVersion                       string
	peers                              []peerRecord
	leaders                            leaderTracker
	// dueAt is the scheduled time of the next tick, or 0.
	dueAt     time.Duration
	tickCount int
	// report answers all probes until the next tick, unless it is nil.
	report *pb.LatencyReport
}

type peerRecord struct {
	roundTrips series
	report     *pb.LatencyReport
	answeredAt time.Duration
}

// NewTracker returns a Tracker without samples.
func NewTracker(config Config) *Tracker {
	cycleTime := time.Duration(max(len(config.Validators)-1, 1)) * ticksPerProbe * TickInterval
	t := &Tracker{
		config: config, silenceTimeout: 2*cycleTime + 5*time.Second, peers: make([]peerRecord, len(config.Validators)),
		host: series{window: hostWindow}, judging: series{window: judgeWindow},
		logSync: series{window: diskWindow}, safetySync: series{window: diskWindow},
	}
	linkCount := min(max(int(linkWindowTime/cycleTime), minLinkCount), maxLinkCount)
	for index := range t.peers {
		t.peers[index].roundTrips.window = window{
			minCount: max(linkCount/2, minLinkCount), maxCount: linkCount,
			maxAge: time.Duration(linkCount)*cycleTime + t.silenceTimeout,
		}
	}
	return t
}

// RecordLogSync takes the duration of a write and fsync of the write-ahead log.
func (t *Tracker) RecordLogSync(now, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logSync.addSample(now, duration)
}

// RecordSafetySync takes the duration of a write of the safety file.
func (t *Tracker) RecordSafetySync(now, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.safetySync.addSample(now, duration)
}

// RecordJudgeCall takes the duration of a call that has ended by itself. Another judgeVersion begins a new series.
func (t *Tracker) RecordJudgeCall(now, duration time.Duration, judgeVersion string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if judgeVersion != t.judgeVersion {
		t.judgeVersion, t.judging = judgeVersion, series{window: judgeWindow}
	}
	t.judging.addSample(now, duration)
}

// RestartTicks must precede the first Tick of each replica, so that the time without one is no delay of the host.
func (t *Tracker) RestartTicks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dueAt = 0
}

// Tick returns the delay of the next call. The caller sends probe to peer, unless it is nil.
func (t *Tracker) Tick(now time.Duration, state OrderingState) (delay time.Duration, peer int, probe *pb.TimingProbe) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.report = nil; t.dueAt == 0 {
		t.dueAt = now
	}
	state.LocalCost += now - t.dueAt // A stall of this process may be one of the whole machine.
	// Each tick that a stall has omitted counts with its own delay, so the samples are uniform in time.
	for t.dueAt = max(t.dueAt, now-(maxMissedTicks-1)*TickInterval); t.dueAt <= now; t.dueAt += TickInterval {
		t.host.addSample(now, now-t.dueAt)
	}
	t.leaders.recordState(now, state, func() (time.Duration, bool) { return t.estimateRoundTime(now, state) })
	if t.tickCount++; t.tickCount%ticksPerProbe == 0 && len(t.peers) > 1 {
		peer = (t.config.Self + 1 + t.tickCount/ticksPerProbe%(len(t.peers)-1)) % len(t.peers)
		probe = &pb.TimingProbe{SentAtNs: int64(now)}
	}
	return t.dueAt - now, peer, probe
}

// HandleProbe takes a probe or an answer. It returns the answer to a probe, and otherwise nil.
func (t *Tracker) HandleProbe(now time.Duration, peer int, probe *pb.TimingProbe) *pb.TimingProbe {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch sentAt := time.Duration(probe.GetSentAtNs()); {
	case peer >= len(t.peers):
	case probe.GetReport() == nil:
		return &pb.TimingProbe{SentAtNs: probe.GetSentAtNs(), Report: t.getOwnReport(now)}
	case sentAt >= 0 && sentAt <= now:
		record := &t.peers[peer]
		record.roundTrips.addSample(now, now-sentAt)
		record.report, record.answeredAt = probe.GetReport(), now
	}
	return nil
}

func (t *Tracker) getOwnReport(now time.Duration) *pb.LatencyReport {
	if t.report != nil {
		return t.report
	}
	t.report = &pb.LatencyReport{Disk: t.logSync.summarizeRecent(now), Judge: t.judging.summarizeRecent(now)}
	if safety := t.safetySync.summarizeRecent(now); safety.GetMedianUs() > t.report.GetDisk().GetMedianUs() {
		t.report.Disk = safety
	}
	if delays := t.host.listRecent(now); len(delays) >= hostWindow.minCount {
		t.report.HostDelayUs = max(delays[len(delays)*3/4].Microseconds(), 1)
	}
	return t.report
}

// getReport returns nil for a silent peer.
func (t *Tracker) getReport(now time.Duration, validator int) *pb.LatencyReport {
	if validator == t.config.Self {
		return t.getOwnReport(now)
	}
	if record := &t.peers[validator]; now-record.answeredAt <= t.silenceTimeout {
		return record.report
	}
	return nil
}

// estimateRoundTime returns the time in which a correct leader gets the votes of a quorum of correct validators.
// It is unknown unless f validators beyond a quorum answer, because liars could otherwise delay any leader's rounds.
func (t *Tracker) estimateRoundTime(now time.Duration, state OrderingState) (roundTime time.Duration, isKnown bool) {
	var voteTimes []time.Duration
	for validator := range t.peers {
		report := t.getReport(now, validator)
		if report == nil || state.Unusable.Contains(validator) && validator != state.Leader {
			continue
		}
		voteTime := getMedian(t.peers[validator].roundTrips.listRecent(now)) +
			ConvertMicroseconds(report.GetDisk().GetMedianUs())
		if validator == state.Leader { // Its distance and its disk are phases of their own.
			roundTime = voteTime
		} else {
			voteTime += ConvertMicroseconds(report.GetHostDelayUs())
		}
		voteTimes = append(voteTimes, voteTime)
	}
	requiredCount := signing.GetQuorumSize(len(t.peers)) + t.config.ByzantineCount
	if len(voteTimes) < requiredCount {
		return 0, false
	}
	slices.Sort(voteTimes)
	ownCost := state.LocalCost + ConvertMicroseconds(t.getOwnReport(now).GetHostDelayUs())
	return max(roundTime, voteTimes[requiredCount-1]) + ownCost, true
}

// GetStatus returns the validator's own latency, and its findings. It leaves the fields on decisions unset.
func (t *Tracker) GetStatus(now time.Duration) *pb.LatencyStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	newSummaries := func() []*pb.LatencySummary { return make([]*pb.LatencySummary, len(t.peers)) }
	hosts, disks, judges, links := newSummaries(), newSummaries(), newSummaries(), newSummaries()
	var roundTrips []time.Duration
	for validator := range t.peers {
		report := t.getReport(now, validator)
		if report == nil {
			continue
		}
		disks[validator], judges[validator] = report.GetDisk(), report.GetJudge()
		if delayUs := report.GetHostDelayUs(); delayUs > 0 {
			hosts[validator] = &pb.LatencySummary{LowerQuartileUs: delayUs, MedianUs: delayUs}
		}
		if record := &t.peers[validator]; record.report != nil {
			links[validator] = record.roundTrips.summarizeRecent(now)
			roundTrips = append(roundTrips, getMedian(record.roundTrips.listRecent(now)))
		}
	}
	findings := hostRule.findOutliers(&t.config, hosts)
	for _, stalled := range findings { // A host that does not run the process lengthens all of its operations.
		disks[stalled.validator], links[stalled.validator] = nil, nil
	}
	findings = slices.Concat(findings, diskRule.findOutliers(&t.config, disks), linkRule.findOutliers(&t.config, links),
		judgeRule.findOutliers(&t.config, judges), t.leaders.listFindings(now))

	slices.Sort(roundTrips)
	status := &pb.LatencyStatus{Own: t.getOwnReport(now), RoundTripUs: getMedian(roundTrips).Microseconds()}
	for _, found := range findings {
		if t.getReport(now, found.validator) != nil { // A silent validator is down, not slow.
			status.SlowValidators = append(status.SlowValidators, &pb.SlowValidator{
				Validator: t.config.Validators[found.validator].GetName(), Phase: found.phase,
				ObservedUs: found.observed.Microseconds(), ExpectedUs: found.expected.Microseconds(),
			})
		}
	}
	return status
}
