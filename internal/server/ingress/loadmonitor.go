package ingress

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// minProposalBytes is the memory that a further pending proposal is assumed to take at least.
const minProposalBytes = 48 << 10

// shardOverheadBytes covers the proof, the root and the index key that are stored with a shard.
const shardOverheadBytes = 512

const defaultCoreCount = 4

// contentSizeTimeout is the time after an attempt's storage for which the monitor polls the size of its bundle.
// A validator that is no reader of the bundle never learns it, and holds only a shard.
const contentSizeTimeout = 2 * time.Second

type pendingAttempt struct {
	*pb.Attempt
	proposalID signing.Digest
	storedAt   time.Duration
	// bundleBytes is the packed size, or the uncompressed size if that is known and larger. Readers hold the latter until they vote.
	bundleBytes int
	// diskBytes is what the attempt takes of the hot window until it is decided.
	diskBytes int64
	// isOwn means that the attempt counts toward this validator's max_pending_per_ingress.
	isOwn bool
}

// loadMonitor connects the state machines of package load to the ledger and the peers.
type loadMonitor struct {
	config     Config
	controller *load.Controller
	window     *load.Window
	probe      queueProbe
	votes      load.VoteWindow
	backlog    load.EvidenceBacklog
	reports    *load.Reports
	steering   *load.Steering
	hint       atomic.Pointer[pb.IngressHint]
	// pending holds the available attempts. No faulty ingress can add one without a client's signature and evidence.
	pending      map[signing.Digest]pendingAttempt
	pendingBytes int64
	diskBacklog  load.DiskBacklog
	sample       load.Sample
	sampledAt    time.Duration
	// lastStoredAt is the time at which the cluster last stored an attempt.
	lastStoredAt time.Duration
	// unsizedIDs lists the pending attempts whose uncompressed size updateBundleSizes has yet to read.
	unsizedIDs []signing.Digest
	// overtakenUntil is the start of the newest submission that was stored.
	overtakenUntil time.Duration
	// largeAttemptTimes has the time at which each ingress was last seen with an attempt of a large bundle.
	largeAttemptTimes map[int]time.Duration
}

func newLoadMonitor(config Config) *loadMonitor {
	m := &loadMonitor{
		config: config, window: load.NewWindow(len(config.Log.Validators)), reports: load.NewReports(config.Self, len(config.Log.Validators)),
		steering: load.NewSteering(config.Log.Leaders), pending: map[signing.Digest]pendingAttempt{}, sampledAt: config.GetElapsed(),
		largeAttemptTimes: map[int]time.Duration{},
	}
	m.controller = load.NewController(
		load.ControllerConfig{Seed: uint64(config.Self), MemoryBytes: config.MemoryBytes, CoreCount: max(cmp.Or(config.CoreCount, defaultCoreCount), 2), GetElapsed: config.Scheduler.GetElapsed},
		m.window.Update(load.Sample{Interval: time.Millisecond, IsUnavailable: config.IsRestart}), // The replica can become ready before the first sample.
	)
	m.probe = queueProbe{scheduler: config.Scheduler, controller: m.controller, getEvidenceQueueTime: config.Evidence.GetQueueTime}
	m.probe.scheduleProbe(0)
	m.adoptLedger()
	return m
}

func getClient(attempt *pb.Attempt) string {
	return attempt.GetSignedProposal().GetProposal().GetClient()
}

// GetIngressHint returns an immutable hint, or nil. It is safe for concurrent use.
func (in *Ingress) GetIngressHint() *pb.IngressHint { return in.monitor.hint.Load() }

// HandleLoadReport records the report of a member of the committee.
func (in *Ingress) HandleLoadReport(peer int, report *pb.LoadReport) {
	in.monitor.reports.RecordReport(peer, report, in.config.GetElapsed())
}

func (m *loadMonitor) recordStorage(admittedAt, waitTime time.Duration) {
	m.sample.StoredCount++
	m.sample.TotalWaitTime += waitTime
	m.sample.TotalStorageDelay += m.config.GetElapsed() - admittedAt
	m.overtakenUntil = max(m.overtakenUntil, admittedAt)
}

func (m *loadMonitor) handleFinalized(result *ledger.Result) {
	now := m.config.GetElapsed()
	m.sample.ClusterStoredCount += len(result.Available)
	if len(result.Available) > 0 {
		m.lastStoredAt = now
		m.probe.recordActivity()
	}
	voteDelays := map[signing.Digest]time.Duration{}
	for _, id := range result.Closed {
		if attempt, isPending := m.pending[id]; isPending {
			voteDelays[attempt.proposalID] = now - attempt.storedAt
			m.removePending(id)
		}
	}
	clients := make([]string, 0, len(result.Entries))
	for _, entry := range result.Entries {
		decision := entry.Entry.GetDecision()
		if decision == nil {
			continue
		}
		clients = append(clients, decision.GetSignedProposal().GetProposal().GetClient())
		m.sample.ClusterPackedBytes += decision.GetEncoding().GetPackedSize()
		if decision.GetOutcome() != pb.Outcome_OUTCOME_ESCALATED { // An escalation may have waited for a timeout.
			m.sample.VoteDelays = append(m.sample.VoteDelays, voteDelays[entry.ProposalID])
		}
	}
	m.controller.RecordDecisions(clients)
	for _, id := range result.Available {
		if attempt := m.config.Speculative.FindAttempt(id); attempt != nil {
			m.addPending(attempt)
		}
	}
}

// updateBundleSizes replaces the packed size of each attempt in unsizedIDs whose bundle has been unpacked.
// Its cost follows the backlog, so it runs with each sample, and not with each block.
func (m *loadMonitor) updateBundleSizes(now time.Duration, getContentSize func(signing.Digest) (uint64, bool)) {
	m.unsizedIDs = slices.DeleteFunc(m.unsizedIDs, func(id signing.Digest) bool {
		attempt, isPending := m.pending[id]
		if !isPending {
			return true
		}
		size, isHeld := getContentSize(id)
		if int(size) > attempt.bundleBytes {
			m.countPending(attempt, -1)
			attempt.bundleBytes = int(size)
			m.pending[id] = attempt
			m.countPending(attempt, 1)
		}
		return isHeld || now-attempt.storedAt > contentSizeTimeout
	})
}

func (m *loadMonitor) addPending(attempt *ledger.Attempt) {
	if m.pending[attempt.ID].Attempt != nil {
		return
	}
	packedSize := attempt.Header.GetEncoding().GetPackedSize()
	contentSize, isHeld := m.config.Evidence.GetContentSize(attempt.ID)
	added := pendingAttempt{
		Attempt: attempt.Header, proposalID: attempt.ProposalID, storedAt: m.config.GetElapsed(),
		bundleBytes: int(max(packedSize, contentSize)), isOwn: attempt.GetIngresses().Contains(m.config.Self),
		diskBytes: int64(packedSize)/int64(m.config.Log.Committee.GetFaultTolerance()+1) + shardOverheadBytes,
	}
	m.pending[attempt.ID] = added
	m.countPending(added, 1)
	if !isHeld {
		m.unsizedIDs = append(m.unsizedIDs, attempt.ID)
	}
}

func (m *loadMonitor) removePending(id signing.Digest) {
	m.countPending(m.pending[id], -1)
	delete(m.pending, id)
}

func (m *loadMonitor) countPending(attempt pendingAttempt, change int) {
	m.pendingBytes += int64(change * attempt.bundleBytes)
	m.diskBacklog.AddBytes(string(attempt.GetPolicyDigest()), getClient(attempt.Attempt), int64(change)*attempt.diskBytes)
	m.controller.AddPending(getClient(attempt.Attempt), int64(attempt.bundleBytes), attempt.isOwn, change)
}

// adoptLedger is for a ledger that was restored from a snapshot.
func (m *loadMonitor) adoptLedger() {
	for attempt := range m.config.Speculative.ListAttempts() {
		if attempt.IsAvailable() {
			m.addPending(attempt)
		}
	}
	for id := range m.pending {
		if m.config.Speculative.FindAttempt(id) == nil {
			m.removePending(id)
		}
	}
}

// updateLimits ends the current sample. unstored lists the admissions that await storage, oldest first.
func (m *loadMonitor) updateLimits(unstored []*admission) {
	now, sample, log := m.config.GetElapsed(), m.sample, m.config.Log
	sample.Interval = max(now-m.sampledAt, time.Millisecond)
	m.controller.SampleQueue(&sample)
	sample.ActiveIngressCount, sample.IsClusterOverloaded = len(m.reports.ListStorageDelays()), m.reports.CountOverloaded() > log.ByzantineCount
	sample.PendingCount, sample.JudgeTime = len(m.pending), m.reports.GetJudgeTime(log.ByzantineCount)
	m.config.Panels.SetJudgeTime(sample.JudgeTime)
	sample.IsUnavailable = m.config.CheckReadiness() != nil && m.config.Finalized.GetCheckpoint().GetLogSize() > 0
	sample.LongestUnstored, sample.OrderingTime = m.findLongestWait(unstored, now), m.config.Finalized.GetOrderingTime()
	sample.StorageGap = min(sample.LongestUnstored, now-m.lastStoredAt)
	if now/time.Second != m.sampledAt/time.Second {
		m.controller.DecayDecisions()
		if m.config.GetRoundTrip != nil {
			m.steering.UpdateDistances(m.config.GetRoundTrip)
		}
	}
	m.sample, m.sampledAt = load.Sample{}, now

	m.updateBundleSizes(now, m.config.Evidence.GetContentSize)
	limits := m.window.Update(sample)
	delay := limits.Delay
	report := &pb.LoadReport{
		MaxPending: m.computeMaxPending(sample.Interval), StorageDelayMs: uint32(delay.Milliseconds()), Overloaded: m.window.IsOverloaded(),
		JudgeTimeMs: uint32(m.config.Voter.GetJudgeTime().Milliseconds()), PinnedKib: m.getPinnedKib(),
	}
	if m.reports.UpdateOwn(report, delay == 0 && sample.PendingCount+sample.ClusterStoredCount == 0, now) {
		m.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_LoadReport{LoadReport: report}})
	}
	parameters := m.config.Speculative.GetGovernance().Log.Parameters
	m.controller.SetLimits(load.Limits{
		WindowLimits: limits, MaxPending: min(m.evaluateReports(), m.votes.Update(sample)),
		MaxOwn: int(parameters.GetMaxPendingPerIngress()),
		Transfers: load.TransferLimits{
			TargetDelay: load.GetTargetTransferDelay(parameters.GetEvidenceTimeoutMs()), IngressCount: m.countLargeIngresses(sample, now), IsUnavailable: sample.IsUnavailable,
		},
	})

	// The leader's blocks would queue behind the evidence.
	avoided := validatorset.NewRange(len(log.Validators)).Subtract(m.config.Speculative.GetResponsive()).Union(m.config.GetUnusablePeers()).Union(m.config.Panels.GetLagging())
	avoided.Add(log.Leaders[m.config.Speculative.GetHeader().GetTerm()%uint64(len(log.Leaders))])
	hint := &pb.IngressHint{Epoch: log.GetEpoch(), StorageDelayMs: uint32(cmp.Or(delay, m.reports.GetMedianStorageDelay(log.ByzantineCount)).Milliseconds())}
	// A quarter of the validators absorbs a sudden peak until the hints follow it.
	minCount := max(len(log.Validators)/4, 3*len(m.pending)/int(log.Parameters.GetMaxPendingPerIngress()))
	if m.config.CoreCount == 1 { // Few such ingresses would fall behind as readers. See journal/decisions/validator-capacity.md.
		minCount = max(minCount, 3*len(log.Validators)/4)
	}
	hint.Preferred, hint.Spare = m.steering.SelectIngresses(sample, m.reports, avoided, minCount)
	m.hint.Store(hint)
}

// countLargeIngresses returns the number of ingresses that have had large bundles beside the recent ones of this validator.
func (m *loadMonitor) countLargeIngresses(sample load.Sample, now time.Duration) int {
	if sample.HasLargeTicket {
		for attempt := range m.config.Speculative.ListAttempts() {
			if attempt.Header.GetEncoding().GetPackedSize() >= load.MinLargeBundleBytes {
				for ingress := range attempt.GetIngresses().All() {
					m.largeAttemptTimes[ingress] = now
				}
			}
		}
	}
	maps.DeleteFunc(m.largeAttemptTimes, func(_ int, seenAt time.Duration) bool { return now-seenAt > load.TransferIdleTimeout })
	return len(m.largeAttemptTimes)
}

// findLongestWait ignores outliers, as after a lost push: submissions that a later one has overtaken, and that have waited
// far longer than all but outlierCount.
func (m *loadMonitor) findLongestWait(unstored []*admission, now time.Duration) time.Duration {
	const outlierCount, outlierFactor = 3, 4
	for _, admitted := range unstored {
		if age := now - admitted.startedAt; admitted.startedAt >= m.overtakenUntil || len(unstored) > outlierCount && age <= outlierFactor*(now-unstored[outlierCount].startedAt) {
			return age
		}
	}
	return 0
}

// computeMaxPending assumes that this validator judges every further proposal.
func (m *loadMonitor) computeMaxPending(interval time.Duration) uint32 {
	pendingCount, freeCount := int64(len(m.pending)), int64(min(m.config.Voter.CountFreeSlots(), m.backlog.CountFreeSlots(m.config.Voter.TakeMissingEvidence(), interval)))
	if m.config.GetFreeMemoryBytes != nil {
		freeCount = min(freeCount, m.config.GetFreeMemoryBytes()/max(m.pendingBytes/(pendingCount+1), minProposalBytes))
	}
	return uint32(min(max(pendingCount+freeCount, 0), math.MaxInt32))
}

// evaluateReports returns the number of pending proposals up to which validators with capacity can commit in every domain.
func (m *loadMonitor) evaluateReports() int {
	limit, log := math.MaxInt32, m.config.Speculative.GetGovernance().Log
	excluded := validatorset.NewRange(len(log.Validators)).Subtract(m.config.Speculative.GetResponsive()).Union(m.config.Speculative.GetUnusable()).Union(log.Quarantined)
	for _, domain := range log.ListDomains() {
		if domain.Rule == nil && !domain.IsObserved {
			continue
		}
		waivedLineage := m.config.Speculative.GetWaivedLineage(domain)
		canCommit := func(voters, others validatorset.Set) bool {
			if domain.IsObserved {
				return voters.Count() >= log.Committee.GetQuorumSize()
			}
			return domain.Rule.EvaluateTally(policy.Tally{Endorsers: voters, Outstanding: others, WaivedLineage: waivedLineage}).Outcome == pb.Outcome_OUTCOME_COMMITTED
		}
		limit = min(limit, m.reports.GetMaxPending(log.ByzantineCount, excluded, canCommit))
	}
	return limit
}
