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
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maintenanceInterval is the period of timeout checks, retransmission and background repair.
const maintenanceInterval = probe.TickInterval

// JudgeFunc starts judging a case. It is called on the loop, must not block, and runs done once, on the loop.
// The replica applies the judge timeout and checks the justification.
// After done without an error, the judge must not read the case, because its memory is reused.
type JudgeFunc func(judged *justification.Case, done func(judge.Judgment, error))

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
	// WatermarkBucket, if not nil, is a second location of the watermark, which does not share the fate of Bucket.
	WatermarkBucket archive.Bucket
	// IsReadOnly makes the replica sign nothing, and serve the history that it and its peers have, however old.
	IsReadOnly     bool
	ArchiveOptions archive.Options
	Scheduler      runloop.Scheduler
	Network        runloop.Network
	Judge          JudgeFunc
	// CancelJudge, if not nil, is called on the loop when the result of a call of Judge is no longer needed.
	CancelJudge func(judged *justification.Case)
	// ProbeJudge, if not nil, is Judge for the probe case. It must not wait for the calls of Judge.
	ProbeJudge JudgeFunc
	// HasSingleCore reports that jobs and sends cannot run in parallel with the loop.
	HasSingleCore bool
	// Nonce must differ on every start. It makes the replies to recovery queries fresh.
	Nonce  [32]byte
	Logger *slog.Logger
	// Fail reports a storage failure. The owner must stop the loop, reopen the store and start a new Replica.
	Fail func(error)
	// EndEpoch delivers the proof of the next epoch. The owner must stop the loop, save the proof and start anew.
	EndEpoch func(*pb.EpochProof)
	// ObserveEntries, if not nil, receives the entries of each block that is executed after the replica has caught up.
	ObserveEntries func([]ledger.Entry)
}

// Replica is one validator. Methods must be called on the loop unless their comment says otherwise.
type Replica struct {
	config   Config
	core     *consensus.Core
	evidence *evidence.Service
	// ledger can be one certified block ahead of finality, except within chain.Finalize; see speculation.go.
	ledger *ledger.Ledger

	chain       *chain
	prefetcher  *prefetcher
	syncer      *syncer
	pool        *ballotPool
	outbox      *outbox
	watcher     *watcher
	slowLeader  *slowLeaderMonitor
	voter       *voter
	ingress     *ingress
	governor    *governor
	claims      *claimQueue
	snapshots   *snapshots
	transfer    *transfer
	history     *historyRepair
	shardRepair *shardRepair
	archiver    *archiver
	prober      *prober
	watermark   *archive.Watermark

	// tickAt is the time of the earliest scheduled call of tickCore, or 0.
	tickAt time.Duration
	view   atomic.Pointer[View]
	// isDraining is set by Drain.
	isDraining bool
}

// Start restores a replica from its store and begins recovery.
func Start(config Config) (*Replica, error) {
	r := &Replica{config: config}
	r.chain = newChain(r)
	r.prefetcher = &prefetcher{Replica: r}
	r.syncer = &syncer{Replica: r}
	r.pool = newBallotPool(config.Log.Committee.GetSize())
	r.outbox = &outbox{Replica: r}
	r.watcher = newWatcher(r)
	r.slowLeader = newSlowLeaderMonitor(r.getLeaderTimeout(), config.Log.ByzantineCount)
	r.voter = newVoter(r)
	r.ingress = newIngress(r)
	r.governor = &governor{Replica: r}
	r.claims = newClaimQueue(r.outbox.isSettled)
	r.snapshots = &snapshots{Replica: r}
	r.transfer = newTransfer(r)
	r.history = &historyRepair{Replica: r}
	r.shardRepair = &shardRepair{Replica: r}
	r.archiver = &archiver{Replica: r}
	r.prober = newProber(&r.config, r, r.getLeaderTimeout())
	r.evidence = evidence.NewService(evidence.Config{
		Log: config.Log, Self: config.Self, Scheduler: config.Scheduler, Network: config.Network,
		Store: config.Store, Handler: r.voter, Logger: config.Logger,
		FindConfiguration: r.findConfiguration,
	})
	if config.Recovered.Safety.GetEpoch() > config.Log.GetEpoch() {
		return nil, ErrLaterEpoch
	}
	if err := r.snapshots.restore(config.Recovered.SnapshotParts); err != nil {
		return nil, fmt.Errorf("restore the ledger snapshot: %w", err)
	}
	r.governor.publishState()
	r.voter.adoptLedger()
	r.core = consensus.New(consensus.Config{
		Self: config.Self, Committee: config.Log.Committee, Signer: config.Signer, Leaders: config.Log.Leaders,
		BlockInterval: r.getBlockInterval(), LeaderTimeout: r.getLeaderTimeout(), HasSingleCore: config.HasSingleCore,
		SnapshotInterval: config.Log.Parameters.GetSnapshotIntervalBlocks(), Nonce: config.Nonce, Logger: config.Logger,
	}, r.chain, r.getBase())
	r.loadWatermark()
	r.prefetcher.addBlocks(config.Recovered.Blocks)
	r.core.Restore(config.Recovered.Blocks, config.Recovered.Safety)
	r.config.Recovered = nil
	r.tickCore()
	// The offset keeps validators that share a machine from doing their maintenance at the same moment.
	config.Scheduler.RunAfter(r.getStaggerDelay(maintenanceInterval), r.runMaintenance)
	return r, nil
}

// HandleMessage processes a message from an authenticated peer.
func (r *Replica) HandleMessage(peer int, message *pb.PeerMessage) {
	if peer >= r.config.Log.Committee.GetSize() && message.GetEvidence() == nil && message.GetArchive().GetReadResponse() == nil {
		return // A departed validator only serves shards.
	}
	r.setConnected(peer, true)
	switch body := message.GetBody().(type) {
	case *pb.PeerMessage_Consensus:
		r.core.HandleMessage(r.getElapsed(), peer, body.Consensus)
		r.tickCore()
	case *pb.PeerMessage_Evidence:
		r.evidence.HandleMessage(peer, body.Evidence)
	case *pb.PeerMessage_Archive:
		r.archiver.service.HandleMessage(peer, body.Archive)
	case *pb.PeerMessage_Ballot:
		r.pool.add(peer, body.Ballot, r.getElapsed())
		r.tickCore()
	case *pb.PeerMessage_OverdueBallot:
		r.watcher.handleOverdueBallot(peer, body.OverdueBallot)
		r.tickCore()
	case *pb.PeerMessage_Probe:
		r.prober.handleProbe(peer)
	case *pb.PeerMessage_ProbeAnswer:
		r.prober.peers.HandleAnswer(peer, body.ProbeAnswer.GetJudgeFailed())
	case *pb.PeerMessage_SyncRequest:
		r.transfer.handleRequest(peer, body.SyncRequest)
	case *pb.PeerMessage_SyncResponse:
		r.transfer.handleResponse(peer, body.SyncResponse)
	}
}

// HandleDisconnect reports that the ordering connection to peer was lost.
func (r *Replica) HandleDisconnect(peer int) {
	r.setConnected(peer, false)
	r.core.HandleDisconnect(r.getElapsed(), peer)
	r.tickCore()
}

func (r *Replica) setConnected(peer int, isConnected bool) {
	switch {
	case peer < 0 || peer >= r.config.Log.Committee.GetSize(): // Not a member of the committee.
	case isConnected:
		r.transfer.heardPeers.Add(peer)
	default:
		r.transfer.heardPeers.Remove(peer)
		r.archiver.service.HandleDisconnect(peer)
		r.prober.peers.HandleDisconnect(peer)
	}
}

// IsPending reports whether the proposal is ordered, or admitted by this validator, and not yet decided.
func (r *Replica) IsPending(proposalID signing.Digest) bool {
	return r.ledger.IsPending(proposalID) || r.chain.isDecidedSpeculatively(proposalID) || r.ingress.hasProposal(proposalID)
}

// IsAvailable reports whether the proposal is pending and a quorum has stored its evidence.
func (r *Replica) IsAvailable(proposalID signing.Digest) bool {
	return r.ledger.IsAvailable(proposalID) && !r.chain.isAvailableSpeculatively(proposalID)
}

// GetStatus returns the replica's state. Of the usage counters it sets only judge_calls and stored_bytes.
func (r *Replica) GetStatus() *pb.GetStatusResponse {
	validators := r.config.Log.Validators
	coreStatus, readinessErr := r.core.GetStatus(), r.ingress.checkReadiness()
	status := &pb.GetStatusResponse{
		Validator:        validators[r.config.Self].GetName(),
		Ready:            readinessErr == nil,
		HistoryComplete:  r.history.isComplete() && r.shardRepair.isComplete() && r.archiver.service.IsComplete(),
		MissingShards:    r.shardRepair.countQueued(),
		Outage:           r.ledger.GetOutageStatus(),
		Drift:            r.ledger.ListDriftStatuses(),
		EpochEnding:      r.ledger.IsEpochEnding(),
		Term:             coreStatus.Term,
		Leader:           validators[coreStatus.Leader].GetName(),
		Height:           coreStatus.FinalizedHeight,
		LogSize:          r.GetView().getLogSize(),
		LedgerTimeMs:     r.ledger.GetTimeMs(),
		PendingProposals: uint64(r.ledger.CountPending()),
		Archive:          r.archiver.service.GetStatus(),
		Usage:            &pb.ResourceUsage{JudgeCalls: r.voter.judgeCallCount, StoredBytes: r.config.Store.GetStoredBytes()},
	}
	if err := r.watermark.GetWriteError(); err != nil && status.Archive.ObjectStoreError == "" {
		status.Archive.ObjectStoreError = err.Error()
	}
	if readinessErr != nil {
		status.UnreadyCause = readinessErr.Error()
	}
	responsive := r.ledger.GetResponsive()
	for index, validator := range validators {
		if !responsive.Contains(index) {
			status.UnresponsiveValidators = append(status.UnresponsiveValidators, validator.GetName())
		}
	}
	return status
}

// tickCore lets the consensus core act on its timers and on new work, and schedules its next tick.
func (r *Replica) tickCore() {
	r.publishView() // Clients need not wait while Tick executes the next block.
	now := r.getElapsed()
	next := r.core.Tick(now)
	r.voter.updateParticipation(now)
	r.publishView()
	if r.tickAt != 0 && r.tickAt <= next {
		return
	}
	r.tickAt = next
	r.config.Scheduler.RunAfter(next-now, func() {
		if r.tickAt == next {
			r.tickAt = 0
			r.tickCore()
		}
	})
}

func (r *Replica) runMaintenance() {
	r.pool.dropOlderThan(r.getElapsed() - r.getOrderingTimeout())
	r.voter.reconcile()
	r.ingress.reconcile()
	r.governor.reconcile()
	r.claims.dropOlderThan(r.getElapsed() - 4*r.getOrderingTimeout())
	r.checkLeaderSpeed()
	r.prober.runTick()
	r.outbox.checkTimeouts()
	r.watcher.checkTimeouts()
	r.syncer.flushDerivedData()
	r.prefetcher.dropIfCaughtUp()
	r.history.advance()
	r.shardRepair.advance()
	r.archiver.advance()
	r.stopIfRolledBack()
	r.tickCore()
	r.config.Scheduler.RunAfter(maintenanceInterval, r.runMaintenance)
}

// isParticipating reports whether the replica may send ballots: it has recovered, is not behind, and the epoch has not ended.
func (r *Replica) isParticipating() bool {
	if r.core == nil || r.hasEpochEnded() {
		return false
	}
	status := r.core.GetStatus()
	return status.IsRecovered && status.IsCaughtUp
}

// isCutOff reports whether the replica has finalized no block for the responsive window. It then sends and forwards
// no ballot: one that arrived after the heal would make commits wait for its author, which must first catch up.
func (r *Replica) isCutOff() bool {
	return r.getElapsed()-r.chain.finalizedAt > max(r.getResponsiveWindow(), 2*r.getOrderingTimeout())
}

// getBase returns the last finalized block, of which the ledger can be one block ahead.
func (r *Replica) getBase() consensus.Base {
	if r.chain.speculated != nil {
		return r.chain.speculated.parent
	}
	return consensus.Base{Header: r.ledger.GetHeader(), Checkpoint: r.ledger.GetCheckpoint()}
}

func (r *Replica) getFinalizedCheckpoint() *pb.Checkpoint { return r.getBase().Checkpoint }

func (r *Replica) getFinalizedHeight() uint64 { return r.getFinalizedCheckpoint().GetHeight() }

// findConfiguration returns a configuration that a finalized block has installed and that is still in use, or nil.
func (r *Replica) findConfiguration(sequence uint64) *genesis.Log {
	if sequence > r.GetGovernance().Log.Sequence {
		return nil
	}
	return r.ledger.FindConfiguration(sequence)
}

func (r *Replica) getElapsed() time.Duration { return r.config.Scheduler.GetElapsed() }

func (r *Replica) getBlockInterval() time.Duration {
	return time.Duration(r.config.Log.Parameters.GetBlockIntervalMs()) * time.Millisecond
}

func (r *Replica) getLeaderTimeout() time.Duration {
	return time.Duration(r.config.Log.Parameters.GetLeaderTimeoutMs()) * time.Millisecond
}

func (r *Replica) getResponsiveWindow() time.Duration {
	return time.Duration(r.config.Log.Parameters.GetResponsiveWindowMs()) * time.Millisecond
}

// getOrderingTimeout returns the time in which a leader must finalize a ballot. Finality takes more than
// two rounds, so a leader that stays just under the leader timeout in each round exceeds it.
func (r *Replica) getOrderingTimeout() time.Duration { return 2 * r.getLeaderTimeout() }

// getStaggerDelay returns this validator's offset within period.
func (r *Replica) getStaggerDelay(period time.Duration) time.Duration {
	return period * time.Duration(r.config.Self) / time.Duration(r.config.Log.Committee.GetSize())
}
