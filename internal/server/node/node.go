// Package node runs one validator process: it connects storage, the replica, the peer transport, the judge and
// the client API, and replaces the replica after a storage failure or a membership change.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/connlimit"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/server/api"
	"github.com/pilgrim-cloud/declog/internal/server/escalations"
	"github.com/pilgrim-cloud/declog/internal/server/health"
	"github.com/pilgrim-cloud/declog/internal/server/judgeusage"
	"github.com/pilgrim-cloud/declog/internal/server/monitoring"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/shadow"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/internal/version"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// shutdownTimeout is short because it delays a restart and the rotation of a key. Clients retry an abandoned request.
const shutdownTimeout = 100 * time.Millisecond

// closeTimeout ends a process whose disk hangs. Every acknowledged write is already durable.
const closeTimeout = 20 * time.Second

// node holds what outlives a session, for one epoch.
//
// Invariant: no field refers to the replica, the loop or the transport of a session that has ended. Judge calls and API
// calls keep a node reachable after its epoch, and a replica's backlog would count against the next one's memory budget.
type node struct {
	config     Config
	fileSystem vfs.FS
	logger     *slog.Logger
	// probeBaseline, recoveries and forks outlast the epoch.
	probeBaseline *probe.Baseline
	recoveries    *health.RecoveryTracker
	forks         *forkRecord
	// log is the start of the epoch.
	log *genesis.Log
	// record is the result of selectKey.
	record *pb.Validator
	// self is an index in log.ListPeers, or -1.
	self  int
	key   signing.PrivateKey
	peers []transport.Peer
	// simulation is nil outside a simulation log.
	simulation Simulation
	// agents and judgeUsage are nil if the validator uses the simulated judge.
	agents     *remote.Router
	judgeUsage *judgeusage.Tracker
	// shadow and candidateAgents are nil without a shadow judge.
	shadow          *shadow.Runner
	candidateAgents *remote.Router
	// agentCalls outlives the epoch.
	agentCalls *agentCalls
	server     *api.Server
	// apiPort outlives the epoch.
	apiPort *apiPort
	// observers has nil fields while monitoring is off.
	observers   monitoring.Observers
	results     health.ResultTracker
	latency     *latencyMeter
	escalations *escalations.Index
	// memoryBudgetBytes is 0 unless the validator owns the process.
	memoryBudgetBytes int64
	// maxBundleBytes is that of the running session.
	maxBundleBytes atomic.Int64
	// nextEpochs receives a later epoch from the replica or from a peer.
	nextEpochs      chan *genesis.Log
	knowsLaterEpoch atomic.Bool
	// watermarkMemory and watermarkQueue, which runs all operations on watermark_directory, outlive the epoch.
	watermarkMemory *replica.WatermarkMemory
	watermarkQueue  *diskQueue
	// abandonedArchiveWrites outlives the epoch too.
	abandonedArchiveWrites *abandonedWrites
	// While superviseSessions runs, nothing else accesses earlierSessions.
	earlierSessions sessionHistory

	// backend is nil while storage is down.
	backend atomic.Pointer[api.Backend]
	// sentBytes counts what the process has sent to peers and clients.
	sentBytes *atomic.Uint64
	// peerVersions is that of the running session, or nil.
	peerVersions atomic.Pointer[transport.VersionMonitor]
}

// Run runs a validator until ctx ends, then drains it and returns nil. The data directory is on fileSystem.
func Run(ctx context.Context, config Config, fileSystem vfs.FS, logger *slog.Logger) error {
	log, err := loadEpochs(config, fileSystem, logger)
	if err != nil {
		return err
	}
	if err := config.cacheKeys(ctx); err != nil {
		return err
	}
	monitor, stopMonitor, err := startMonitor(config.MonitoringListen, logger)
	if err != nil {
		return err
	}
	defer stopMonitor()
	if monitor != nil && config.CountDroppedLogRecords != nil {
		monitor.RegisterDroppedLogRecords(config.CountDroppedLogRecords)
	}
	watermarkMemory, watermarkQueue, abandonedArchiveWrites := &replica.WatermarkMemory{}, &diskQueue{}, &abandonedWrites{}
	probeBaseline, waitForBaselineWrites := loadProbeBaseline(config, fileSystem, logger)
	defer waitForBaselineWrites()
	agentCalls := newAgentCalls()
	defer agentCalls.closeRouters()
	var earlierSessions sessionHistory
	recoveries, forks := health.NewRecoveryTracker(), loadForkRecord(config, fileSystem, logger)
	defer forks.writes.Wait()
	port, sentBytes := &apiPort{}, new(atomic.Uint64)
	defer port.close()
	for err == nil && ctx.Err() == nil {
		var n *node
		if n, err = newNode(config, log, fileSystem, monitor, logger); err == nil {
			n.watermarkMemory, n.watermarkQueue, n.probeBaseline = watermarkMemory, watermarkQueue, probeBaseline
			n.abandonedArchiveWrites, n.earlierSessions, n.recoveries = abandonedArchiveWrites, earlierSessions, recoveries
			n.agentCalls, n.forks, n.apiPort, n.sentBytes = agentCalls, forks, port, sentBytes
			// SetSource shares n with the monitor's goroutines, so it follows all assignments.
			if monitor != nil {
				monitor.SetSource(n.takeSample)
			}
			if log, err = n.runEpoch(ctx); err == nil {
				earlierSessions = n.earlierSessions
			}
		} else if awaitSigner(ctx, err, logger) {
			err = nil
		}
	}
	return err
}

// runEpoch returns the start of a later epoch once its proof is saved, or nil when ctx ends.
func (n *node) runEpoch(ctx context.Context) (*genesis.Log, error) {
	if n.agents != nil {
		defer n.agentCalls.retireRouter(n.agents, n.getCallTimeout())
	} else if n.simulation == nil {
		return nil, fmt.Errorf("agents is empty: %w", errNoSimulation)
	}
	if !n.isPeer() && n.config.Archive.S3 != nil { // The source of the credentials may be unavailable when the node joins.
		if _, err := n.openBucket(ctx); err != nil {
			n.logger.Warn("the node cannot join until its object store can be opened", "error", err)
		}
	}
	if err := n.apiPort.serveEpoch(n.config.APIListen, n.key, n.server, n.sentBytes); err != nil {
		return nil, fmt.Errorf("api_listen: %w", err)
	}
	n.logger.Info("starting", "version", version.Get(), "log_id", n.log.ID.String(), "epoch", n.log.GetEpoch(), "role", n.describeRole(),
		"peer_listen", n.config.PeerListen, "api_listen", n.config.APIListen, "memory_bytes", n.memoryBudgetBytes)

	// The servers outlive ctx by the time that the drain takes.
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serveCtx := errgroup.WithContext(serveCtx)
	group.Go(func() error { return n.apiPort.waitForFailure(serveCtx) })
	group.Go(func() error { return n.runShadowJudge(serveCtx) })
	if !n.config.IsReadOnly {
		group.Go(func() error {
			if err := n.watermarkQueue.runOperation(serveCtx, n.saveEpochCopy); err != nil {
				n.logger.Warn("watermark_directory has no copy of the epochs", "error", err)
			}
			return nil
		})
	}
	group.Go(func() error {
		if err := n.checkMembersAreKnown(); err != nil && n.isAwaitingMembership() {
			n.logger.Warn("the node will exit after it has joined, unless each name in peers is a validator by then", "error", err)
		} else if err != nil && clock.Sleep(serveCtx, unknownMemberTimeout) {
			return fmt.Errorf("no later epoch arrived within %v: %w", unknownMemberTimeout, err)
		}
		return nil
	})
	if !n.isPeer() {
		group.Go(func() error { return n.receiveEpochs(serveCtx) })
	} else {
		group.Go(func() error { return n.superviseSessions(serveCtx) })
		group.Go(func() error {
			n.escalations.Run(serveCtx, n.server)
			return nil
		})
	}
	if n.config.OwnsProcess {
		runtime.MemProfileRate = heapSampleBytes
		go n.tuneGarbageCollector(serveCtx)
	}
	if n.config.PprofListen != "" {
		group.Go(func() error { return serveProfiles(serveCtx, n.config.PprofListen) })
	}
	waitCtx, stopWaiting := context.WithCancel(serveCtx)
	defer stopWaiting()
	defer context.AfterFunc(ctx, stopWaiting)()
	next := n.waitForNextEpoch(waitCtx)
	if ctx.Err() != nil {
		n.drain(serveCtx)
		n.apiPort.close() // The clients fail over while the store closes.
	}
	stopServing()
	stopped := make(chan error, 1)
	go func() { stopped <- group.Wait() }()
	select {
	case err := <-stopped:
		return next, err
	case <-time.After(closeTimeout):
		return nil, fmt.Errorf("data_directory %s did not close within %s", n.config.DataDirectory, closeTimeout)
	}
}

func newNode(config Config, log *genesis.Log, fileSystem vfs.FS, monitor *monitoring.Monitor, logger *slog.Logger) (*node, error) {
	if err := log.CheckValidatorVersion(); err != nil {
		return nil, err
	}
	n := &node{config: config, fileSystem: fileSystem, log: log, nextEpochs: make(chan *genesis.Log, 1)}
	n.sentBytes = new(atomic.Uint64)
	record, err := n.selectKey()
	if err != nil {
		return nil, err
	}
	if n.isPeer() {
		if n.peers, err = config.listPeers(log, n.self); err != nil {
			return nil, err
		}
	}
	var latestLog *genesis.Log
	if config.IsReadOnly {
		if latestLog, err = n.loadLatestEpoch(); err != nil {
			return nil, fmt.Errorf("read the epochs after the backup: %w", err)
		}
		adopted, err := n.adoptLaterKeys(latestLog)
		if err != nil {
			return nil, err
		}
		record = cmp.Or(adopted, record)
	}
	n.record, n.logger = record, logger.With("validator", record.GetName())
	if config.OwnsProcess {
		if n.memoryBudgetBytes, err = n.selectMemoryBudget(); err != nil {
			return nil, err
		}
	}
	if err := n.connectAgents(); err != nil {
		return nil, err
	}
	n.latency = newLatencyMeter(log, n.self)
	if monitor != nil {
		n.observers = monitor.NewObservers(log)
	}
	n.escalations = escalations.Open(escalations.Config{
		LogID: log.ID, Directory: storage.NewObjectDirectory(fileSystem, config.DataDirectory), IsReadOnly: config.IsReadOnly, Logger: n.logger,
	})
	descriptorLimit, err := connlimit.GetDescriptorLimit()
	if err != nil {
		return nil, err
	}
	server := api.Config{
		MaxConnections: getMaxAPIConnections(descriptorLimit, n.memoryBudgetBytes),
		EntryLease:     time.Duration(config.EntryLeaseSeconds) * time.Second,
		Log:            log, LatestLog: latestLog, Name: record.GetName(), Key: n.key, Logger: n.logger,
		MemoryBytes: n.memoryBudgetBytes,
		GetBackend:  n.backend.Load, CheckStorage: n.checkWatermarkDisk, GetUsage: n.getUsage, JudgeShadow: n.judgeShadow,
		ObserveRequest: n.observeRequest, ListFailingDomains: n.results.ListFailingDomains, Escalations: n.escalations,
		JudgeUsage: n.judgeUsage, Shadow: n.shadow, GetSecondHistory: func() string { return n.forks.getDescription() },
		DescribeVersionMismatch: n.describeVersionMismatch, HasEpochEnded: n.hasEpochEnded,
		GetLatency: n.latency.getStatus,
		HasRecovered: func(now time.Time, lineage string) bool {
			return n.recoveries.HasRecovered(now, lineage, n.listDomains())
		},
	}
	if err := n.startSimulation(record, &server); err != nil {
		return nil, err
	}
	n.server = api.NewServer(server)
	return n, nil
}

type httpServer interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

// serveHTTP serves until ctx ends. Requests that outlast shutdownTimeout are abandoned.
func serveHTTP(ctx context.Context, server httpServer, listener net.Listener) error {
	defer listener.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

func serveProfiles(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("pprof_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux}
	return serveHTTP(ctx, server, limitAuxiliaryServer(server, listener))
}
