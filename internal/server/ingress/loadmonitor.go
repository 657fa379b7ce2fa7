package ingress

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// shardOverheadBytes covers the proof, the root and the index key that are stored with a shard.
const shardOverheadBytes = 512

const defaultCoreCount = 4

const refusalLogInterval = 10 * time.Second

// maxBlockGap bounds what the time between two blocks adds to a pause, because a stall of the ordering is no lasting
// delay.
const maxBlockGap = 200 * time.Millisecond

// loadMonitor connects the state machines of package load to the ledger. Its work follows the blocks, never the
// backlog.
type loadMonitor struct {
	config     Config
	controller *load.Controller
	credits    *load.Credits
	votes      load.VoteWindow
	decisions  load.DecisionTimer
	backlog    load.EvidenceBacklog
	steering   *load.Steering
	hint       atomic.Pointer[pb.IngressHint]
	pending    pendingAttempts
	sample     load.Sample
	sampledAt  time.Duration
	// storagePause and decisionPause are those of load.Conditions, at the last block.
	lastBlockAt, storagePause, decisionPause time.Duration
	roundTrip                                time.Duration
	// largeAttemptTimes has the time at which each ingress last ordered an attempt of a large bundle.
	largeAttemptTimes map[int]time.Duration
	// refusalCount counts the refusals that the log does not have yet.
	refusalCount     int
	nextRefusalLogAt time.Duration
	// groupSource is the configuration whose groups the controller has.
	groupSource *pb.Configuration
	// voteDelays is reused for each block.
	voteDelays map[signing.Digest]time.Duration
}

func newLoadMonitor(config Config) *loadMonitor {
	validatorCount := len(config.Log.Validators)
	m := &loadMonitor{
		config:            config,
		credits:           load.NewCredits(config.Self, validatorCount),
		steering:          load.NewSteering(config.Log.Leaders),
		pending:           pendingAttempts{attempts: map[signing.Digest]pendingAttempt{}},
		sampledAt:         config.GetElapsed(),
		largeAttemptTimes: map[int]time.Duration{},
		voteDelays:        map[signing.Digest]time.Duration{},
		controller: load.NewController(load.ControllerConfig{
			MemoryBytes:    config.MemoryBytes,
			CoreCount:      cmp.Or(config.CoreCount, defaultCoreCount),
			ValidatorCount: validatorCount,
			IsRestart:      config.IsRestart,
			Seed:           uint64(config.Self),
			GetElapsed:     config.Scheduler.GetElapsed,
		}),
	}
	m.adoptLedger()
	return m
}

func getClient(attempt *pb.Attempt) string {
	return attempt.GetSignedProposal().GetProposal().GetClient()
}

// GetIngressHint returns an immutable hint, or nil. It is safe for concurrent use.
func (in *Ingress) GetIngressHint() *pb.IngressHint { return in.monitor.hint.Load() }

func (m *loadMonitor) handleFinalized(batch *ledger.Batch, result *ledger.Result) {
	now := m.config.GetElapsed()
	m.updateGroups()
	gap := min(now-m.lastBlockAt, maxBlockGap)
	m.lastBlockAt, m.storagePause, m.decisionPause = now, m.storagePause+gap, m.decisionPause+gap
	for _, included := range batch.Ballots {
		if body := included.Ballot; included.IsValid && body.GetCredit() != nil &&
			int(body.GetValidator()) != m.config.Self {
			m.credits.RecordBallot(int(body.GetValidator()), body.GetSequence(), body.GetCredit(), now)
		}
	}
	ingresses := make([]int, 0, len(batch.Attempts))
	for _, attempt := range batch.Attempts {
		if attempt.Ingress == ledger.UnknownIngress || attempt.Ingress >= len(m.config.Log.Validators) {
			continue
		}
		ingresses = append(ingresses, attempt.Ingress)
		if attempt.Attempt.GetEncoding().GetPackedSize() >= load.MinLargeBundleBytes {
			m.largeAttemptTimes[attempt.Ingress] = now
		}
	}
	m.decisions.RecordBlock(result.Checkpoint.GetHeight(), now)
	m.controller.RecordAttempts(ingresses, m.recordProposals(result, now))
}

// recordProposals takes the proposals that a block has stored, dropped or decided, and returns the clients of the first.
func (m *loadMonitor) recordProposals(result *ledger.Result, now time.Duration) (storedClients []string) {
	decidedClients := make([]string, 0, len(result.Entries))
	clear(m.voteDelays)
	for _, id := range result.Available {
		if attempt := m.config.Speculative.FindAttempt(id); attempt != nil {
			// A faulty ingress must not use up a group's rate with further attempts of its proposals.
			if m.addPending(attempt); attempt.IsFirstAvailable() {
				storedClients = append(storedClients, getClient(attempt.Header))
			}
		}
		m.sample.ClusterStoredCount, m.storagePause = m.sample.ClusterStoredCount+1, 0
	}
	for _, id := range result.Closed {
		if attempt, wasPending := m.pending.removeAttempt(id); wasPending {
			m.voteDelays[attempt.proposalID] = now - attempt.storedAt
		}
	}
	for _, entry := range result.Entries {
		decision := entry.Entry.GetDecision()
		if decision == nil {
			continue
		}
		client := decision.GetSignedProposal().GetProposal().GetClient()
		voteDelay, wasPending := m.voteDelays[entry.ProposalID]
		if decidedClients = append(decidedClients, client); !wasPending { // This block has also stored it.
			storedClients = append(storedClients, client)
		}
		m.sample.ClusterPackedBytes += decision.GetEncoding().GetPackedSize()
		m.decisionPause = 0
		if decision.GetOutcome() != pb.Outcome_OUTCOME_ESCALATED { // An escalation may have waited for a timeout.
			m.sample.VoteDelays = append(m.sample.VoteDelays, voteDelay)
			m.decisions.RecordDecision(decision.GetFirstHeight())
		}
	}
	m.controller.RecordBlock(m.pending.takeChanges(), decidedClients)
	return storedClients
}

func (m *loadMonitor) addPending(attempt *ledger.Attempt) {
	if _, isPending := m.pending.attempts[attempt.ID]; isPending {
		return
	}
	packedSize := attempt.Header.GetEncoding().GetPackedSize()
	contentSize, _ := m.config.Evidence.GetContentSize(attempt.ID)
	m.pending.addAttempt(attempt.ID, pendingAttempt{
		client:      getClient(attempt.Header),
		domain:      string(attempt.Header.GetPolicyDigest()),
		proposalID:  attempt.ProposalID,
		storedAt:    m.config.GetElapsed(),
		bundleBytes: int64(max(packedSize, contentSize)),
		diskBytes:   int64(packedSize)/int64(m.config.Log.Committee.GetFaultTolerance()+1) + shardOverheadBytes,
		isOwn:       attempt.GetIngresses().Contains(m.config.Self),
	})
}

// adoptLedger is for a ledger that was restored from a snapshot.
func (m *loadMonitor) adoptLedger() {
	m.updateGroups()
	for attempt := range m.config.Speculative.ListAttempts() {
		if attempt.IsAvailable() {
			m.addPending(attempt)
		}
	}
	for id := range m.pending.attempts {
		if m.config.Speculative.FindAttempt(id) == nil {
			m.pending.removeAttempt(id)
		}
	}
	m.controller.RecordBlock(m.pending.takeChanges(), nil)
}

// updateLimits ends the current sample.
func (m *loadMonitor) updateLimits() {
	now, sample, faultyCount := m.config.GetElapsed(), m.sample, m.config.Log.ByzantineCount
	sample.Interval, sample.PendingCount = max(now-m.sampledAt, time.Millisecond), len(m.pending.attempts)
	sample.IsClusterOverloaded = m.credits.CountOverloaded() > faultyCount
	sample.JudgeTime = m.credits.GetJudgeTime(faultyCount)
	m.config.Panels.SetJudgeTime(sample.JudgeTime)
	if now/time.Second != m.sampledAt/time.Second && m.config.GetRoundTrip != nil {
		m.updateDistances()
	}
	m.sample, m.sampledAt = load.Sample{}, now
	for _, id := range m.config.Evidence.TakeLargeBundleIDs() {
		contentSize, _ := m.config.Evidence.GetContentSize(id)
		m.pending.updateSize(id, contentSize)
	}
	m.controller.RecordBlock(m.pending.takeChanges(), nil)

	credit := &pb.Credit{
		MaxPending:  m.computeCredit(sample.Interval),
		JudgeTimeMs: uint32(m.config.Voter.GetJudgeTime().Milliseconds()),
	}
	status := m.controller.Update(m.buildConditions(sample))
	credit.StorageDelayMs, credit.Overloaded = uint32(status.StorageDelay.Milliseconds()), status.IsOverloaded
	// A closed cluster has no blocks that would carry the credit which opens it.
	if isUrgent := m.credits.UpdateOwn(credit, sample.PendingCount, now); isUrgent ||
		status.NeedsBlocks && now-m.lastBlockAt > maxBlockGap/2 {
		m.config.Outbox.RequestHeartbeat()
	}
	m.updateHint(sample, status.StorageDelay)
	if m.refusalCount += status.RefusalCount; status.RefusalCount > 0 && now >= m.nextRefusalLogAt {
		m.config.Logger.Info("submissions were refused because of the load", "count", m.refusalCount,
			"last_error", status.LastRefusal, "pending", sample.PendingCount, "own_credit", credit.GetMaxPending(),
			"cluster_credit", m.evaluateCredits(), "free_slots", m.config.Voter.CountFreeSlots())
		m.refusalCount, m.nextRefusalLogAt = 0, now+refusalLogInterval
	}
}

func (m *loadMonitor) updateDistances() {
	roundTrips := make([]time.Duration, len(m.config.Log.Validators))
	for validator := range roundTrips {
		roundTrips[validator] = m.config.GetRoundTrip(validator)
	}
	m.steering.UpdateDistances(func(validator int) time.Duration { return roundTrips[validator] })
	slices.Sort(roundTrips)
	m.roundTrip = roundTrips[m.config.Log.Committee.GetQuorumSize()-1]
}

func (m *loadMonitor) buildConditions(sample load.Sample) load.Conditions {
	now, parameters := m.config.GetElapsed(), m.config.Speculative.GetGovernance().Log.Parameters
	maps.DeleteFunc(
		m.largeAttemptTimes,
		func(_ int, seenAt time.Duration) bool { return now-seenAt > load.TransferIdleTimeout },
	)
	return load.Conditions{
		MaxPending: min(m.evaluateCredits(), m.votes.Update(sample)), MaxOwn: int(parameters.GetMaxPendingPerIngress()),
		Transfers: load.TransferLimits{
			TargetDelay: load.GetTargetTransferDelay(
				parameters.GetEvidenceTimeoutMs(),
			),
			IngressCount: len(m.largeAttemptTimes),
		},
		RoundTrip: m.roundTrip, StallTime: m.config.Finalized.GetStallDuration(), JudgeTime: sample.JudgeTime,
		StoragePause: m.storagePause, DecisionPause: m.decisionPause,
		DecisionDelay:       m.decisions.TakeMean(),
		IsUnavailable:       m.config.CheckReadiness() != nil && m.config.Finalized.GetCheckpoint().GetLogSize() > 0,
		IsClusterOverloaded: sample.IsClusterOverloaded,
	}
}

func (m *loadMonitor) updateHint(sample load.Sample, storageDelay time.Duration) {
	log, state := m.config.Log, m.config.Speculative
	avoided := validatorset.NewRange(len(log.Validators)).Subtract(state.GetResponsive()).
		Union(m.config.GetUnusablePeers()).Union(m.config.Panels.GetLagging())
	// The leader's blocks would queue behind the evidence.
	avoided.Add(log.Leaders[state.GetHeader().GetTerm()%uint64(len(log.Leaders))])
	storageDelay = cmp.Or(storageDelay, m.credits.GetMedianStorageDelay(log.ByzantineCount))
	hint := &pb.IngressHint{Epoch: log.GetEpoch(), StorageDelayMs: uint32(storageDelay.Milliseconds())}
	// A quarter of the validators absorbs a sudden peak until the hints follow it.
	minCount := max(
		len(log.Validators)/4,
		3*sample.PendingCount/int(state.GetGovernance().Log.Parameters.GetMaxPendingPerIngress()),
	)
	if m.config.CoreCount == 1 {
		// Few such ingresses would fall behind as readers. See journal/decisions/validator-capacity.md.
		minCount = max(minCount, 3*len(log.Validators)/4)
	}
	hint.Preferred, hint.Spare = m.steering.SelectIngresses(sample, m.credits, avoided, minCount)
	m.hint.Store(hint)
}
