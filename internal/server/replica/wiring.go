package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/mempool"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// restoreState builds the parts that hold the ledger and its snapshots, and returns the archive's saved progress.
func (r *Replica) restoreState() (*pb.ArchiveProgress, error) {
	config := &r.config
	r.environment = &environment.Environment{
		Log: config.Log, Self: config.Self, Signer: config.Signer, Store: config.Store, Scheduler: config.Scheduler,
		Network: config.Network, Nonce: config.Nonce, NewSalt: config.NewSalt, Logger: config.Logger,
		Fail: func(err error) {
			r.executor.ClearView()
			config.Fail(err)
		},
	}
	if loop, isLoop := config.Scheduler.(*runloop.Loop); isLoop {
		loop.SetObserver(r.environment.Trace.RecordInterval)
	}
	r.syncer = environment.NewSyncer(r.environment)
	r.executor = execution.New(r.environment)
	r.speculative, r.finalized = r.executor.GetSpeculative(), r.executor.GetFinalized()

	syncConfig := statesync.Config{
		Environment: r.environment, Finalized: r.finalized, Syncer: r.syncer, IsParticipating: r.IsParticipating,
		RepairShard: r.repairShard, InstallLedger: r.installLedger, Halt: r.halt, ReportFork: r.reportFork,
		ListTrustedCheckpoints: func() []*pb.Checkpoint { return r.core.ListTrustedCheckpoints() },
		GetArchive:             r.GetArchive,
		AwaitsEvidence:         func() bool { return r.voter.AwaitsEvidence() },
		GetInboundDelay:        func() time.Duration { return r.evidence.EstimateInboundDelay() },
		VerifyStoredShard:      func(entry *pb.Entry, done func(bool)) { r.evidence.VerifyStoredShard(entry, done) },
	}
	r.transfer, r.shardRepair = statesync.NewTransfer(syncConfig), statesync.NewShardRepair(syncConfig)
	r.history = statesync.NewHistoryRepair(syncConfig, r.transfer, r.shardRepair)
	r.forks = statesync.NewForkProver(syncConfig, r.transfer, config.ForkCertificate)
	r.snapshots = statesync.NewSnapshots(syncConfig, r.transfer, r.shardRepair)
	restored, progress, err := r.snapshots.Restore(config.Recovered.SnapshotParts)
	if err != nil {
		return nil, err
	}
	r.executor.SetLedger(restored)
	return progress, nil
}

// connectParts builds the parts that read the restored ledger.
func (r *Replica) connectParts(progress *pb.ArchiveProgress) {
	// The outbox and the sources of its content refer to each other, so content is filled last.
	content := &ballotContent{}
	r.mempool = mempool.New(mempool.Config{
		Environment: r.environment, Speculative: r.speculative, Finalized: r.finalized, Syncer: r.syncer, Consensus: r, Content: content,
		HasSingleCore: r.config.HasSingleCore,
	})
	r.outbox = r.mempool.GetOutbox()

	r.connectRationales()

	keys := ingress.NewKeyIndex(r.environment, r.finalized)
	r.prober = newProber(&r.config, r, r.environment.GetLeaderTimeout())
	r.voter, r.evidence = voting.New(voting.Config{
		Environment: r.environment, Speculative: r.speculative, Finalized: r.finalized, Syncer: r.syncer, Outbox: r.outbox,
		MemoryBytes: r.config.MemoryBytes, GetFreeMemoryBytes: r.config.GetFreeMemoryBytes, CoreCount: r.config.CoreCount,
		IsParticipating: r.IsParticipating, IsKeyUnused: keys.IsKeyUnused, RepairShard: r.shardRepair.AddDecision,
		ConfirmUndecided: func(attempt *pb.Attempt, proposalID signing.Digest, attestedAtMs int64, done func(bool)) {
			r.ingress.ConfirmUndecided(attempt, proposalID, attestedAtMs, done)
		},
		ConfirmShardKept: func(attemptID, root signing.Digest, done func(bool)) {
			r.archiver.confirmShardKept(attemptID, root, done)
		},
		Judge: r.config.Judge, CancelJudge: r.config.CancelJudge, ObserveJudgment: r.prober.observeJudgment, GetJudgeConcurrency: r.getJudgeConcurrency,
		HasDependentJudgeCalls: r.config.HasDependentJudgeCalls, Author: r.rationales.author,
	})
	r.panels = voting.NewPanelChooser(r.environment, r.speculative, r.evidence, r.config.DroppedPanels)

	archiveConfig := newArchiveConfig(r.config)
	archiveConfig.RepairShard, archiveConfig.RepairRationaleShard, archiveConfig.QueueOldRationales = r.repairShard, r.evidence.RepairRationaleShard, r.queueOldRationales
	archiveConfig.HasDurableRationale = r.hasDurableRationale
	r.archive = archive.NewService(archiveConfig, progress)
	r.archiver = newArchiver(archiverConfig{
		Environment: r.environment, Speculative: r.speculative, Finalized: r.finalized, Outbox: r.outbox, IsParticipating: r.IsParticipating,
		Rationales: r.newDurableRationales(),
	}, r.archive)
	r.retriever = &retriever{
		environment: r.environment, finalized: r.finalized, evidence: r.evidence, archive: r.archive, getSealedSize: r.archiver.getSealedSize,
	}

	ingressConfig := ingress.Config{
		Environment: r.environment, Speculative: r.speculative, Finalized: r.finalized, Keys: keys, Evidence: r.evidence,
		Archive: r.archive, Outbox: r.outbox, Panels: r.panels, Voter: r.voter, IsRestart: r.config.Recovered.Safety != nil, CheckReadiness: r.checkReadiness,
		GetUnusablePeers: r.prober.getReport, GetRoundTrip: r.config.GetRoundTrip, BlockSpace: load.NewBlockSpaceQuota(),
		MemoryBytes: r.config.MemoryBytes, CoreCount: r.config.CoreCount,
		CheckSingleHistory: r.checkSingleHistory,
	}
	r.ingress, r.actions, r.claims = ingress.New(ingressConfig), ingress.NewActionSubmitter(ingressConfig), ingress.NewClaimSubmitter(ingressConfig)
	*content = ballotContent{
		actions: r.actions, claims: r.claims, ingress: r.ingress, voter: r.voter, archive: r.archive, archiver: r.archiver, prober: r.prober, rationales: &r.rationales,
		startConfirmation: r.startConfirmation,
	}
}

func (r *Replica) repairShard(entry *pb.Entry, done func(error)) {
	r.evidence.RepairShard(entry, done)
}

func (r *Replica) getJudgeConcurrency() int {
	if r.config.GetJudgeConcurrency == nil {
		return 0
	}
	return r.config.GetJudgeConcurrency(r.getJudgeVersion())
}
