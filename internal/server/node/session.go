package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/blockstream"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/api"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const reopenInterval = time.Second

// sessionHistory is what the sessions of a process pass on to later ones, also across epochs.
type sessionHistory struct {
	hasStarted bool
	// bucket has the loaded credentials, whose source may be unavailable later.
	bucket archive.Bucket
	// The remaining fields belong to the loop of the current session.
	droppedPanels voting.DroppedPanels
}

// superviseSessions runs one session after another until ctx ends. A session is one opening of the store with
// its own loop, replica and peer connections. To its peers, a new session is a restarted validator.
func (n *node) superviseSessions(ctx context.Context) error {
	for {
		err := n.runSession(ctx)
		if ctx.Err() != nil {
			return nil
		}
		isPermanent := errors.Is(err, consensus.ErrDiverged) || errors.Is(err, consensus.ErrForked)
		// Before the first start, any error but a disk failure is a mistake in the configuration.
		if isPermanent || !n.earlierSessions.hasStarted && !isDiskFailure(err) && !errors.Is(err, statesync.ErrLaterEpoch) {
			return err
		}
		n.logger.Error("replica stopped", "error", err, "retry_in", reopenInterval)
		if isDiskFull(err) {
			if err := storage.ReleaseReserve(n.getStoreOptions()); err != nil {
				n.logger.Error("deleting the reserve file failed", "error", err)
			}
		}
		select {
		case <-time.After(reopenInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isDiskFailure(err error) bool { return isDiskFull(err) || storage.IsReadFault(err) }

// runSession returns the reason for the session's end, after it has released all its resources.
func (n *node) runSession(ctx context.Context) error {
	ctx, endSession := context.WithCancelCause(ctx)
	defer endSession(nil)
	bucket, err := n.openBucket(ctx)
	if err != nil {
		return err
	}
	bucket = cancelableBucket{ctx, bucket, n.abandonedArchiveWrites}
	store, recovered, err := n.openStore()
	if err != nil {
		return err
	}
	loop := runloop.Start()
	defer func() {
		n.backend.Store(nil)
		endSession(nil) // Ends the requests to the object store, for which the loop waits.
		loop.Stop()
		loop.Wait()
		if err := store.Close(); err != nil {
			n.logger.Error("closing the store failed", "error", err)
		}
	}()
	safetyFile, err := n.openQueuedSafetyFile(ctx, recovered.Safety)
	if err != nil {
		return err
	}
	preverifier := consensus.NewPreverifier(n.log.Committee)
	var relay *blockstream.Relay
	peerTransport, err := n.createTransport(loop, func(peer int, message *pb.PeerMessage) (int, *pb.PeerMessage) {
		author, received := relay.ReceiveMessage(peer, message)
		preverifier.VerifyCertificate(author, blockstream.FindCertificate(received))
		return author, received
	})
	if err != nil {
		return err
	}
	relay = blockstream.NewRelay(blockstream.RelayConfig{
		Committee: n.log.Committee, Self: n.self, Signer: n.key, Scheduler: loop, Network: peerTransport,
		GetRoundTrip: peerTransport.GetRoundTrip, SendsDirectly: runloop.GetCoreCount() == 1,
		SetBroadcastOrder: peerTransport.SetBroadcastOrder,
	})

	var lostTime lostTimeMeter
	go lostTime.measureLostTime(ctx)
	var workTime workTimeMeter
	if runloop.GetCoreCount() > 1 { // A validator with one core shares its machine with the others.
		go workTime.measureWorkTime(ctx)
	}

	config := replica.Config{
		Log: n.log, Self: n.self, Signer: n.key, Store: store, Recovered: recovered, Logger: n.logger,
		Bucket: bucket, ArchiveOptions: n.config.Archive.getOptions(),
		SafetyFile: safetyFile, WatermarkMemory: n.watermarkMemory, IsReadOnly: n.config.IsReadOnly,
		Scheduler: loop, Network: relay, CoreCount: runloop.GetCoreCount(), HasSingleCore: runloop.GetCoreCount() == 1,
		Preverifier: preverifier, GetLostShare: lostTime.getLostShare, GetWorkTime: workTime.getWorkTime,
		InlinesSmallCuts: true,
		GetRoundTrip:     peerTransport.GetRoundTrip, IsReceivingBulk: peerTransport.IsReceivingBulk,
		Fail: func(err error) {
			loop.Stop()
			endSession(err)
		},
		DroppedPanels: &n.earlierSessions.droppedPanels,
		EndEpoch:      n.handleEpochProof, ReportFork: n.forks.addProof, ForkCertificate: n.forks.certificate.Load(), ObserveEntries: n.observeEntries,
	}
	var handler transport.Handler
	if n.peers[n.self].HasDeparted {
		runOnLoop(loop, func() { handler = replica.StartDeparted(config) })
	} else if handler, err = n.startReplica(ctx, loop, config); err != nil {
		return err
	}
	// During the replay, peers would begin handshakes that time out, and that this validator would answer afterwards.
	listener, err := net.Listen("tcp", n.config.PeerListen)
	if err != nil {
		return fmt.Errorf("peer_listen: %w", err)
	}
	defer listener.Close()
	n.earlierSessions.hasStarted = true
	var delivery sync.WaitGroup
	defer delivery.Wait()
	delivery.Go(func() { n.deliverEpochs(ctx, peerTransport.IsConnected) })
	peerVersions := transport.NewVersionMonitor(peerTransport)
	n.peerVersions.Store(peerVersions)
	defer n.peerVersions.Store(nil)
	delivery.Go(func() { peerVersions.Run(ctx) })
	peerTransport.Run(ctx, listener.(*net.TCPListener), blockstream.WrapHandler(handler, len(n.peers)))
	return context.Cause(ctx)
}

func (n *node) getStoreOptions() storage.Options {
	return storage.Options{
		FS: n.fileSystem, Directory: n.config.DataDirectory, LogID: n.log.ID, Validator: n.log.GetMemberNumber(n.record.GetName()), Logger: n.logger,
		HotBytes: n.config.Archive.HotWindowBytes, ObserveSync: n.observeSync,
		ProtocolVersion: n.log.Committee.GetVersion(),
	}
}

func (n *node) openStore() (*storage.Store, *storage.Recovered, error) {
	store, recovered, err := storage.Open(n.getStoreOptions())
	if err == nil {
		if err = store.KeepEpochs(n.log.ListEpochProofs()); err != nil {
			err = errors.Join(err, store.Close())
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open data_directory %s: %w", n.config.DataDirectory, err)
	}
	return store, recovered, nil
}

// createTransport takes a nil loop for a node outside the committee.
func (n *node) createTransport(loop *runloop.Loop, inspect transport.MessageInspector) (*transport.Transport, error) {
	receiver, err := discovery.NewReceiver(n.key, n.log, n.handleEpochDelivery, n.handleEpochFork)
	if err != nil {
		return nil, err
	}
	return transport.New(transport.Config{
		Scope: n.log.Committee.Scope, Peers: n.peers, Self: n.self, Key: n.key, EpochServer: receiver,
		MaxBundleBytes: int(n.log.Parameters.GetMaxBundleBytes()), Loop: loop, SentBytes: n.sentBytes, Logger: n.logger,
		MaxUnfinishedBytes: n.memoryBudgetBytes / 8, SpoolDirectory: n.config.DataDirectory,
		InspectMessage: inspect,
	})
}

// startReplica starts a replica with a fresh nonce on loop, and makes it the API's backend.
func (n *node) startReplica(ctx context.Context, loop *runloop.Loop, config replica.Config) (transport.Handler, error) {
	_, _ = rand.Read(config.Nonce[:]) // crypto/rand.Read never returns an error.
	if n.agents != nil {
		config.Judge, config.CancelJudge = n.selectJudge(ctx, loop)
		config.ProbeJudge, config.GetJudgeConcurrency = n.selectProbeJudge(ctx, loop), n.agents.GetMaxConcurrency
		config.ProbeBaseline, config.ListJudgeFaults = n.probeBaseline, n.agents.ListFaults
		config.HasDependentJudgeCalls, config.IdleProbeInterval = n.hasDependentJudgeCalls(), n.getIdleProbeInterval()
	}
	if n.config.OwnsProcess {
		n.maxBundleBytes.Store(int64(n.log.Parameters.GetMaxBundleBytes()))
		config.MemoryBytes, config.GetFreeMemoryBytes = n.memoryBudgetBytes, n.getFreeMemoryBytes
	}
	wrapHandler, err := n.wrapReplica(&config)
	if err != nil {
		return nil, err
	}
	n.latency.wrapConfig(&config)
	var started *replica.Replica
	if runOnLoop(loop, func() { started, err = replica.Start(config) }); err != nil {
		return nil, err
	}
	n.backend.Store(&api.Backend{
		Log: n.log, Replica: started, Store: config.Store, Stopped: loop.GetStopped(), ListPeerRedactions: started.GetArchive().ListPeerRedactions,
		Post:       func(callback func()) { loop.Post(runloop.LaneBulk, callback) },
		PostUrgent: func(callback func()) { loop.Post(runloop.LaneOrdering, callback) },
	})
	return wrapHandler(n.latency.startProber(loop, config.Network, started)), nil
}

// runOnLoop waits for callback. The loop must not stop before it runs.
func runOnLoop(loop *runloop.Loop, callback func()) {
	done := make(chan struct{})
	loop.Post(runloop.LaneOrdering, func() {
		defer close(done)
		callback()
	})
	<-done
}
