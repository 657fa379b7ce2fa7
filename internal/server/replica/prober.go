package replica

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxSyncAge is the age up to which a synced write lets a validator answer probes. At a third of it, a probe starts a new write.
const maxSyncAge = 3 * time.Second

// maxFaultLength bounds the characters of an error in the status, which an agent chooses.
const maxFaultLength = 300

// probeRecord is the content of a write that only tests the disk. It is stored like a rationale, which nothing refers to.
var probeRecord = []byte("probe")

// proberHost is what a prober needs of its replica.
type proberHost interface {
	// hasQuorumContact reports whether the replica follows the blocks of an ordering quorum.
	hasQuorumContact() bool
	IsParticipating() bool
	getOrderedSequence(validator int) uint64
	getLoggedUnusable() validatorset.Set
	hasReportedJudgeFailure() bool
	getJudgeVersion() string
	// syncProbeWrite writes a record, and runs done once that is durable.
	syncProbeWrite(done func())
	requestHeartbeat()
	handleJudgeRecovery()
	queueFailureNotices(isJudgeWorking bool)
}

// prober sends and answers the probes behind the reports of lineage outages.
type prober struct {
	config *Config
	host   proberHost
	peers  *probe.PeerDetector
	judge  probe.JudgeDetector
	// report is the value of Ballot.unusable_validators at the last tick.
	report validatorset.Set

	// syncValidUntil is maxSyncAge after the last synced write.
	syncValidUntil time.Duration
	isSyncing      bool
	// waiting holds the peers whose probes wait for a synced write, and answered those that got an answer in this tick.
	waiting, answered validatorset.Set
	// hasStatedFailure is the content of the last broadcast answer, which was sent at statedAt.
	hasStatedFailure bool
	statedAt         time.Duration
}

func newProber(config *Config, host proberHost, timeout time.Duration) *prober {
	return &prober{config: config, host: host, peers: probe.NewPeerDetector(config.Self, config.Log.Committee.GetSize(), timeout, host.getLoggedUnusable)}
}

// hasJudgeFailed takes the state before a restart or an epoch change from the ledger, until the judge has responded.
func (p *prober) hasJudgeFailed() bool {
	return p.judge.HasFailed() || !p.judge.HasResponded() && p.host.IsParticipating() && p.host.hasReportedJudgeFailure()
}

// getReport returns the validators that this one observes to be unusable.
func (p *prober) getReport() validatorset.Set {
	report := p.peers.GetUnusable()
	if p.hasJudgeFailed() {
		report.Add(p.config.Self)
	}
	return report
}

// runTick is called every probe.TickInterval.
func (p *prober) runTick() {
	p.answered = validatorset.Set{}
	p.probeJudge()
	if !p.host.hasQuorumContact() {
		p.peers.DiscardObservations()
		return
	}
	for peer := range p.peers.Tick(p.host.getOrderedSequence).All() {
		p.config.Network.Send(peer, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Probe{Probe: &pb.Probe{}}})
	}
	if report := p.getReport(); report != p.report {
		p.report = report
		p.host.requestHeartbeat()
	}
}

// handleProposed records the evidence that the ingresses of a block's attempts are sending.
func (p *prober) handleProposed(batch *ledger.Batch) {
	for _, attempt := range batch.Attempts {
		p.peers.AddEvidenceBytes(attempt.Attempt.GetEncoding().GetPackedSize())
	}
}

func (p *prober) probeJudge() {
	p.judge.Tick()
	p.judge.SyncBaseline(p.config.ProbeBaseline, p.host.getJudgeVersion())
	if faults, isWorking := p.listFaults(); !isWorking { // A call that hangs has no result that would start a probe.
		p.judge.HandleLiveResult(judge.Judgment{}, faults[0])
	}
	if p.judge.TakeRecovery() {
		p.host.handleJudgeRecovery()
	}
	if isWorking := p.judge.IsHealthy() || p.config.ProbeJudge == nil; isWorking || p.judge.RefusesProbe() {
		p.host.queueFailureNotices(isWorking)
	}
	p.stateJudgeHealth()
	if p.config.ProbeJudge == nil || !p.judge.StartProbe(cmp.Or(p.config.IdleProbeInterval, probe.DefaultIdleInterval)) {
		return
	}
	p.config.ProbeJudge(probe.NewCase(p.host.getJudgeVersion(), p.config.Scheduler.GetWallClockMs()), func(judgment judge.Judgment, err error) {
		p.judge.HandleProbeResult(judgment, err)
		p.stateJudgeHealth()
	})
}

func (p *prober) listFaults() (faults []error, hasWorkingEndpoint bool) {
	if p.config.ListJudgeFaults == nil {
		return nil, true
	}
	return p.config.ListJudgeFaults(p.host.getJudgeVersion())
}

// describeFaults returns judge_fault and degraded_judge_endpoints of GetStatusResponse.
func (p *prober) describeFaults() (judgeFault string, degradedEndpoints []string) {
	faults, isWorking := p.listFaults()
	for _, fault := range faults {
		degradedEndpoints = append(degradedEndpoints, strings.ToValidUTF8(fmt.Sprintf("%.*s", maxFaultLength, fault), "?"))
	}
	switch {
	case !isWorking:
		return strings.Join(degradedEndpoints, "; "), nil
	case p.hasJudgeFailed():
		return "the judge fails on the probe case", degradedEndpoints
	default:
		return "", degradedEndpoints
	}
}

// stateJudgeHealth broadcasts each change of the judge's health, and repeats a failure every second.
func (p *prober) stateJudgeHealth() {
	hasFailed, now := p.hasJudgeFailed(), p.config.Scheduler.GetElapsed()
	if hasFailed != p.hasStatedFailure {
		p.config.Logger.Warn("the judge's health changed", "failed", hasFailed)
	} else if !hasFailed || now-p.statedAt < time.Second {
		return
	}
	p.hasStatedFailure, p.statedAt = hasFailed, now
	p.config.Network.Broadcast(runloop.LaneOrdering, p.buildAnswer())
}

func (p *prober) buildAnswer() *pb.PeerMessage {
	answer := &pb.ProbeAnswer{JudgeFailed: p.hasJudgeFailed(), CatchingUp: !p.host.IsParticipating()}
	return &pb.PeerMessage{Body: &pb.PeerMessage_ProbeAnswer{ProbeAnswer: answer}}
}

// handleProbe answers whether or not the replica receives blocks, because a leader can withhold those.
func (p *prober) handleProbe(peer int) {
	if p.answered.Contains(peer) {
		return
	}
	p.waiting.Add(peer)
	remaining := p.syncValidUntil - p.config.Scheduler.GetElapsed()
	if remaining > 0 {
		p.answerWaiting()
	}
	if remaining < maxSyncAge*2/3 && !p.isSyncing {
		p.isSyncing = true
		p.host.syncProbeWrite(func() {
			p.isSyncing = false
			p.recordSync()
		})
	}
}

// handleAnswer keeps reporting a peer until it can vote again. Being behind never starts a report, because load can cause that.
func (p *prober) handleAnswer(peer int, answer *pb.ProbeAnswer) {
	if !answer.GetCatchingUp() || !p.report.Contains(peer) {
		p.peers.HandleAnswer(peer, answer.GetJudgeFailed())
	}
}

func (p *prober) handleDisconnect(peer int) { p.peers.HandleDisconnect(peer) }

func (p *prober) observeJudgment(judgment judge.Judgment, err error) {
	p.judge.HandleLiveResult(judgment, err)
}

// recordSync is called when a write has become durable.
func (p *prober) recordSync() {
	p.syncValidUntil = p.config.Scheduler.GetElapsed() + maxSyncAge
	p.answerWaiting()
}

func (p *prober) answerWaiting() {
	for peer := range p.waiting.All() {
		p.config.Network.Send(peer, runloop.LaneOrdering, p.buildAnswer())
	}
	p.waiting, p.answered = validatorset.Set{}, p.answered.Union(p.waiting)
}

func (r *Replica) hasQuorumContact() bool { return r.IsParticipating() && !r.finalized.IsCutOff() }

func (r *Replica) getOrderedSequence(validator int) uint64 {
	return r.speculative.GetSequence(validator)
}

func (r *Replica) getLoggedUnusable() validatorset.Set { return r.speculative.GetUnusable() }

func (r *Replica) hasReportedJudgeFailure() bool {
	return r.speculative.HasReportedJudgeFailure(r.config.Self)
}

func (r *Replica) getJudgeVersion() string {
	return r.GetGovernance().Log.Validators[r.config.Self].GetJudgeVersion()
}

func (r *Replica) syncProbeWrite(done func()) {
	r.config.Store.AppendRationale(sha256.Sum256(probeRecord), probeRecord)
	r.syncer.RunAfterSync(done)
}

func (r *Replica) handleJudgeRecovery() { r.voter.HandleJudgeRecovery() }

func (r *Replica) queueFailureNotices(isJudgeWorking bool) {
	r.voter.QueueFailureNotices(isJudgeWorking)
}

func (r *Replica) requestHeartbeat() { r.outbox.RequestHeartbeat() }
