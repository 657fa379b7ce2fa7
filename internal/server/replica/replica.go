// Package replica joins consensus, the ledger, evidence and storage into one validator.
// All of its state belongs to one run loop, so the deterministic simulator runs the same code as a process.
package replica

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/leadermonitor"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/mempool"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Config holds a replica's identity and environment.
type Config struct {
	// Log is the start of the epoch in which the replica runs.
	Log       *genesis.Log
	Self      int
	Signer    signing.Signer
	Store     *storage.Store
	Recovered *storage.Recovered
	// Bucket is this validator's own object store.
	Bucket archive.Bucket
	// SafetyFile may be nil only if IsReadOnly.
	SafetyFile SafetyFile
	// WatermarkMemory, if not nil, is shared by the successive replicas of one process.
	WatermarkMemory *WatermarkMemory
	// IsReadOnly makes the replica sign nothing, and serve the history that it and its peers have, however old.
	IsReadOnly     bool
	ArchiveOptions archive.Options
	Scheduler      runloop.Scheduler
	Network        runloop.Network
	Judge          voting.JudgeFunc
	// HasDependentJudgeCalls reports that one call of Judge can delay another, so that none may start before the ledger has counted it.
	HasDependentJudgeCalls bool
	// CancelJudge, if not nil, is called on the loop when the result of a call of Judge is no longer needed.
	CancelJudge func(judged *justification.Case)
	// GetJudgeConcurrency, if not nil, returns the limit on the calls of Judge in progress for a judge version, or 0.
	GetJudgeConcurrency func(judgeVersion string) int
	// MemoryBytes is the memory budget, or 0 if none applies.
	MemoryBytes int64
	// GetRoundTrip, if not nil, returns the network's round-trip time to a peer, or 0.
	GetRoundTrip func(peer int) time.Duration
	// IsReceivingBulk is environment.Environment.IsReceivingBulk.
	IsReceivingBulk func() bool
	// GetFreeMemoryBytes, if not nil, returns what remains of the memory budget.
	GetFreeMemoryBytes func() int64
	// ProbeJudge, if not nil, is Judge for the probe case. It must not fail because of the calls of Judge.
	ProbeJudge voting.JudgeFunc
	// IdleProbeInterval replaces probe.DefaultIdleInterval, unless it is 0.
	IdleProbeInterval time.Duration
	// ListJudgeFaults, if not nil, returns the faults of the endpoints of a judge version.
	ListJudgeFaults func(judgeVersion string) (faults []error, hasWorkingEndpoint bool)
	// ProbeBaseline and DroppedPanels, if not nil, are shared with the replicas of the process's other epochs.
	ProbeBaseline *probe.Baseline
	DroppedPanels *voting.DroppedPanels
	// HasSingleCore reports that jobs and sends cannot run in parallel with the loop.
	HasSingleCore bool
	// GetLostShare, if not nil, returns the share of the last seconds in which the host has not run the process.
	GetLostShare func() float64
	// GetWorkTime, if not nil, returns pb.LostTimeReport.work_time_ns. It is read only with GetLostShare.
	GetWorkTime func() time.Duration
	// Preverifier, if not nil, must be new and have the committee of Log.
	Preverifier *consensus.Preverifier
	// InlinesSmallCuts is that of rationale.Config. Only the simulator clears it, to test batches at a light load.
	InlinesSmallCuts bool
	// CoreCount is runloop.GetCoreCount, or 0 in the simulator.
	CoreCount int
	// Nonce must differ on every start. It makes the replies to recovery queries fresh.
	Nonce [32]byte
	// NewSalt is nil except in the simulator.
	NewSalt func() [32]byte
	Logger  *slog.Logger
	// Fail reports a storage failure. The owner must stop the loop, reopen the store and start a new Replica.
	Fail func(error)
	// ReportFork, if not nil, receives the description of each proof that the log has a second history.
	ReportFork func(proof error)
	// ForkCertificate is that of a statesync.ForkProof that an earlier run has reported, or nil.
	ForkCertificate *pb.QuorumCertificate
	// EndEpoch delivers the proof of the next epoch. The owner must stop the loop, save the proof and start anew.
	EndEpoch func(*pb.EpochProof)
	// ObserveEntries, if not nil, receives the entries of each block that is executed after the replica has caught up.
	ObserveEntries func([]ledger.Entry)
}

// Replica is one validator. Methods must be called on the loop unless their comment says otherwise.
//
// Invariants:
//
//  1. A Replica runs in one epoch on one open store. After Config.Fail or Config.EndEpoch, its owner replaces it.
//  2. speculative is at most one certified block ahead of finalized. Whatever is irreversible or promised to a client relies on finalized.
//  3. A block vote leaves only after runWhenPersisted has synced both the data directory and the safety file.
//  4. Unless the replica is read-only, GetView is nil until IsParticipating has been true, so a restart serves no outdated log.
//
// States:
//
//	State     Condition                                  IsParticipating     Admits proposals
//	starting  GetView() == nil, !IsParticipating         no                  no
//	ready     checkReadiness() == nil                    yes                 yes
//	behind    has a view, !IsParticipating               no                  no
//	stalled   IsParticipating, but checkReadiness fails  yes                 no
//	draining  isDraining                                 possibly            no
//	ended     finalized.HasEpochEnded()                  no                  no
//
// A replica moves freely among ready, behind and stalled. It never returns to them from draining or ended, or after halt.
type Replica struct {
	config      Config
	environment *environment.Environment
	syncer      *environment.Syncer
	core        *consensus.Core

	executor    *execution.Executor
	speculative *execution.SpeculativeLedger
	finalized   *execution.FinalizedLedger

	mempool *mempool.Mempool
	outbox  *mempool.Outbox

	evidence *evidence.Service
	voter    *voting.Voter
	panels   *voting.PanelChooser
	prober   *prober

	rationales rationaleParts

	ingress *ingress.Ingress
	actions *ingress.ActionSubmitter
	claims  *ingress.ClaimSubmitter

	transfer    *statesync.Transfer
	snapshots   *statesync.Snapshots
	history     *statesync.HistoryRepair
	shardRepair *statesync.ShardRepair
	forks       *statesync.ForkProver

	archive    *archive.Service
	archiver   *archiver
	retriever  *retriever
	watermark  *watermark
	handovers  handoverRecord
	readLease  readLease
	oldEntries *ledger.OldEntries

	configurationPoll configurationPoll

	safetyWriter *safetyWriter
	rounds       roundTracer
	slowHost     *leadermonitor.Handover

	leader int
	// tickAt is the time of the earliest scheduled call of Tick, or 0.
	tickAt time.Duration
	// leaveEpoch is nil unless this replica leads, and waits for its followers to have the proof of the next epoch.
	leaveEpoch func()
	// replayedLogSize is the log size that the stored blocks gave at the start.
	replayedLogSize uint64
	// detachedBlocks is in ascending order of height.
	detachedBlocks []detachedBlock
	// heldCertificate has the largest checkpoint that the replica has held, or is nil.
	heldCertificate *pb.QuorumCertificate
	// haltCause is set by halt.
	haltCause error
	// hasExecutedLastBlock is the result of HasEpochEnded.
	hasExecutedLastBlock atomic.Bool
	// isDraining is set by Drain.
	isDraining bool
}

// Start restores a replica from its store and begins recovery.
func Start(config Config) (*Replica, error) {
	if config.Recovered.Safety.GetEpoch() > config.Log.GetEpoch() && !config.IsReadOnly { // A read-only replica never replaces that state.
		return nil, statesync.ErrLaterEpoch
	}
	r := &Replica{config: config, leader: config.Log.Leaders[0]}
	r.slowHost = leadermonitor.NewHandover(config.Self, config.Log.Committee.GetSize())
	r.readLease.next.Store(&Confirmation{})
	progress, err := r.restoreState()
	if err != nil {
		return nil, fmt.Errorf("restore the ledger snapshot: %w", err)
	}
	r.environment.IsReceivingBulk = config.IsReceivingBulk
	r.connectParts(progress)
	r.voter.AdoptLedger()
	r.core = consensus.New(consensus.Config{
		Self: config.Self, Committee: config.Log.Committee, Signer: config.Signer, Leaders: config.Log.Leaders, ByzantineCount: config.Log.ByzantineCount,
		BlockInterval: r.environment.GetBlockInterval(), LeaderTimeout: r.environment.GetLeaderTimeout(), HasSingleCore: config.HasSingleCore,
		SnapshotInterval: config.Log.Parameters.GetSnapshotIntervalBlocks(), IsReadOnly: config.IsReadOnly,
		Preverifier: config.Preverifier, Nonce: config.Nonce, Logger: config.Logger,
	}, r.finalized.GetBase())
	r.restoreSafetyFile()
	r.replayBlocks(config.Recovered)
	r.config.Recovered = nil
	r.Tick()
	// The offset keeps validators that share a machine from doing their maintenance at the same moment.
	config.Scheduler.RunAfter(r.environment.GetStaggerDelay(environment.MaintenanceInterval), r.runMaintenance)
	return r, nil
}

// HandleMessage processes a message from an authenticated peer.
func (r *Replica) HandleMessage(peer int, message *pb.PeerMessage) {
	if peer >= r.config.Log.Committee.GetSize() && !isAllowedFromDeparted(message) || r.isDroppedForOverflow(message) {
		return
	}
	r.setConnected(peer, true)
	switch body := message.GetBody().(type) {
	case *pb.PeerMessage_Consensus:
		r.handleConsensusMessage(peer, body.Consensus)
	case *pb.PeerMessage_Evidence:
		r.evidence.HandleMessage(peer, body.Evidence)
	case *pb.PeerMessage_Archive:
		r.archive.HandleMessage(peer, body.Archive)
	case *pb.PeerMessage_Rationale:
		r.handleRationaleMessage(peer, body.Rationale)
	case *pb.PeerMessage_Ballot:
		r.rounds.recordBallot(peer, body.Ballot)
		r.mempool.HandleBallot(peer, body.Ballot)
		r.Tick()
	case *pb.PeerMessage_OverdueBallot:
		r.mempool.HandleOverdueBallot(peer, body.OverdueBallot)
		r.Tick()
	case *pb.PeerMessage_BallotOffer:
		r.mempool.HandleBallotOffer(peer, body.BallotOffer)
		r.Tick()
	case *pb.PeerMessage_BallotRequest:
		r.mempool.HandleBallotRequest(peer, body.BallotRequest)
	case *pb.PeerMessage_Ping:
		r.config.Network.Send(peer, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_PingAnswer{PingAnswer: &pb.Ping{SentAtNs: body.Ping.GetSentAtNs()}}})
	case *pb.PeerMessage_PingAnswer:
		r.mempool.HandlePingAnswer(peer, body.PingAnswer)
	case *pb.PeerMessage_LostTimeReport:
		r.slowHost.RecordReport(peer, body.LostTimeReport)
	case *pb.PeerMessage_HandoverPoll:
		r.handleHandoverPoll(peer, body.HandoverPoll)
	case *pb.PeerMessage_LoadReport:
		r.ingress.HandleLoadReport(peer, body.LoadReport)
	case *pb.PeerMessage_Probe:
		r.prober.handleProbe(peer)
	case *pb.PeerMessage_ProbeAnswer:
		r.prober.handleAnswer(peer, body.ProbeAnswer)
	case *pb.PeerMessage_ConfigurationPoll:
		r.handleConfigurationPoll(peer, body.ConfigurationPoll)
	case *pb.PeerMessage_ConfigurationAnswer:
		r.handleConfigurationAnswer(peer, body.ConfigurationAnswer)
	case *pb.PeerMessage_HandoverReport:
		r.handovers.completed.Add(peer)
	case *pb.PeerMessage_SyncRequest:
		if certificate := body.SyncRequest.GetForkCertificate(); certificate != nil {
			r.forks.HandleCertificate(peer, certificate)
		} else {
			r.transfer.HandleRequest(peer, body.SyncRequest, r.snapshots)
		}
	case *pb.PeerMessage_SyncResponse:
		r.transfer.HandleResponse(peer, body.SyncResponse)
	}
}

// HandleDisconnect reports that the ordering connection to peer was lost.
func (r *Replica) HandleDisconnect(peer int) {
	if r.setConnected(peer, false); r.leaveEpoch != nil {
		r.leaveEpoch()
	}
	r.core.HandleDisconnect(r.environment.GetElapsed(), peer)
	r.Tick()
}

func (r *Replica) setConnected(peer int, isConnected bool) {
	switch {
	case peer < 0 || peer >= r.config.Log.Committee.GetSize(): // Not a member of the committee.
	case isConnected:
		r.transfer.AddPeer(peer)
	default:
		r.transfer.RemovePeer(peer)
		r.archive.HandleDisconnect(peer)
		r.prober.handleDisconnect(peer)
	}
}

func (r *Replica) runMaintenance() {
	r.rationales.runMaintenance()
	r.voter.Reconcile()
	r.ingress.Reconcile()
	r.actions.Reconcile()
	r.claims.Reconcile()
	r.prober.runTick()
	isWideningDue := r.speculative.IsWideningDueAfter((r.finalized.GetStallDuration() + environment.MaintenanceInterval).Milliseconds())
	if (isWideningDue || r.speculative.IsConfirmationDueSoon()) && !r.HasUnfinalizedContent() { // Otherwise the timer would wait for two idle blocks.
		r.outbox.RequestHeartbeat()
	}
	r.mempool.RunMaintenance()
	r.syncer.FlushDerivedData()
	r.syncer.LimitUnsyncedBytes()
	if r.IsParticipating() {
		r.executor.DropPrefetched()
	}
	r.replayDetachedBlocks()
	r.history.RunMaintenance()
	r.shardRepair.RunMaintenance(r.archiver.getSealedSize())
	r.archiver.runMaintenance(r.getMissingEntries())
	r.reportHandover()
	r.checkLostTime()
	r.announceFork()
	r.Tick()
	r.config.Scheduler.RunAfter(environment.MaintenanceInterval, r.runMaintenance)
}
