package ingress

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// minProposalBytes is the memory that a further pending proposal is assumed to take at least.
	minProposalBytes = 48 << 10
	// outlierCount unstored submissions may be late, as after a lost push, without raising the storage delay.
	outlierCount = 3
)

// loadMonitor connects the state machines of package load to the ledger and the peers.
type loadMonitor struct {
	config   Config
	gate     *load.Gate
	window   load.StorageWindow
	reports  *load.Reports
	steering *load.Steering
	hint     atomic.Pointer[pb.IngressHint]
	// pending holds the available attempts. No faulty ingress can add one without a client's signature and evidence.
	pending      map[signing.Digest]*pb.Attempt
	pendingBytes int64
	sample       load.Sample
	sampledAt    time.Duration
}

func newLoadMonitor(config Config) *loadMonitor {
	return &loadMonitor{
		config: config, gate: load.NewGate(), reports: load.NewReports(config.Self, len(config.Log.Validators)),
		steering: load.NewSteering(config.Log.Leaders), pending: map[signing.Digest]*pb.Attempt{}, sampledAt: config.GetElapsed(),
	}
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

func (m *loadMonitor) recordStorage(delay time.Duration) {
	m.sample.StoredCount++
	m.sample.TotalDelay += delay
}

func (m *loadMonitor) handleFinalized(result *ledger.Result) {
	m.sample.ClusterOrderedCount += len(result.Admitted)
	m.sample.ClusterStoredCount += len(result.Available)
	clients := make([]string, 0, len(result.Entries))
	for _, entry := range result.Entries {
		clients = append(clients, entry.Entry.GetDecision().GetSignedProposal().GetProposal().GetClient())
		m.sample.ClusterPackedBytes += entry.Entry.GetDecision().GetEncoding().GetPackedSize()
	}
	m.gate.RecordDecisions(clients)
	for _, id := range result.Closed {
		m.removePending(id)
	}
	for _, id := range result.Available {
		if attempt := m.config.Speculative.FindAttempt(id); attempt != nil && m.pending[id] == nil {
			m.pending[id] = attempt.Header
			m.countPending(attempt.Header, 1)
		}
	}
}

func (m *loadMonitor) removePending(id signing.Digest) {
	if attempt := m.pending[id]; attempt != nil {
		delete(m.pending, id)
		m.countPending(attempt, -1)
	}
}

func (m *loadMonitor) countPending(attempt *pb.Attempt, change int) {
	m.pendingBytes += int64(change) * int64(attempt.GetEncoding().GetPackedSize())
	m.gate.AddPending(getClient(attempt), change)
}

// removeClosed is for a ledger that has skipped blocks.
func (m *loadMonitor) removeClosed() {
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
	sample.HasRefused, sample.ActiveIngressCount = m.gate.TakeRefusal(), len(m.reports.ListStorageDelays())
	sample.IsClusterOverloaded, sample.MedianDelay = m.reports.CountOverloaded() > log.ByzantineCount, m.reports.GetMedianStorageDelay(log.ByzantineCount)
	sample.LacksFallbackBudget = m.config.Panels.IsFallbackBudgetExhausted()
	if len(unstored) > outlierCount {
		sample.WaitingTime = now - unstored[outlierCount].startedAt
	}
	if now/time.Second != m.sampledAt/time.Second {
		m.gate.DecayDecisions()
	}
	m.sample, m.sampledAt = load.Sample{}, now

	maxUnstored, delay := m.window.Update(sample)
	report := &pb.LoadReport{MaxPending: m.computeMaxPending(), StorageDelayMs: uint32(delay.Milliseconds()), Overloaded: m.window.HasRefusedRecently()}
	if m.reports.UpdateOwn(report, now) {
		m.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_LoadReport{LoadReport: report}})
	}
	m.gate.SetLimits(load.Limits{MaxUnstored: maxUnstored, MaxPending: m.reports.GetMaxPending(log.Validators, log.ByzantineCount, m.findUnneededVoters()), StorageDelay: delay})

	// The leader's blocks would queue behind the evidence.
	avoided := validatorset.NewRange(len(log.Validators)).Subtract(m.config.Speculative.GetResponsive()).Union(m.config.GetUnusablePeers()).Union(m.config.Panels.GetLagging())
	avoided.Add(log.Leaders[m.config.Speculative.GetHeader().GetTerm()%uint64(len(log.Leaders))])
	hint := &pb.IngressHint{Epoch: log.GetEpoch(), StorageDelayMs: uint32(cmp.Or(delay, sample.MedianDelay).Milliseconds())}
	// A quarter of the validators absorbs a sudden peak until the hints follow it.
	minCount := max(len(log.Validators)/4, 3*len(m.pending)/int(log.Parameters.GetMaxPendingPerIngress()))
	hint.Preferred, hint.Spare = m.steering.SelectIngresses(sample, m.reports, avoided, minCount)
	m.hint.Store(hint)
}

// computeMaxPending assumes that this validator judges every further proposal.
func (m *loadMonitor) computeMaxPending() uint32 {
	pendingCount, freeCount := int64(len(m.pending)), int64(m.config.Voter.CountFreeSlots())
	if m.config.GetFreeMemoryBytes != nil {
		freeCount = min(freeCount, m.config.GetFreeMemoryBytes()/max(m.pendingBytes/(pendingCount+1), minProposalBytes))
	}
	return uint32(min(max(pendingCount+freeCount, 0), math.MaxInt32))
}

// findUnneededVoters returns the validators for which no commit waits, because they are unusable or their lineage is waived.
func (m *loadMonitor) findUnneededVoters() validatorset.Set {
	unneeded, log := m.config.Speculative.GetUnusable(), m.config.Speculative.GetGovernance().Log
	for _, domain := range log.ListDomains() {
		if lineage := m.config.Speculative.GetWaivedLineage(domain); lineage != "" {
			for index, validator := range log.Validators {
				if validator.GetLineage() == lineage {
					unneeded.Add(index)
				}
			}
		}
	}
	return unneeded
}
