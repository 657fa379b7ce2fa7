// Package chaos puts load on a cluster while validators fail, and records a history for package checker.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/verify"
)

// Options describes a run.
type Options struct {
	// ConfigPath is a client.toml from dev or init.
	ConfigPath string
	// Cluster is nil if somebody else runs the validators.
	Cluster *devnet.Cluster
	// Plan lists the faults to inject. If it is empty, a Cluster receives seeded faults.
	Plan []PlannedFault
	// Script, if set, runs in place of the faults. The load continues until it returns, and its error ends the run.
	Script func(context.Context) error
	// Replacement is the validator that joins if Cluster is nil. Its node is already running.
	Replacement *pb.Member
	// Byzantine lists the validators that the run makes Byzantine.
	Byzantine []int
	// Behaviors is what they do. If it is empty, each draws new behaviors every few seconds.
	Behaviors []string
	Rate      float64
	Duration  time.Duration
	Shape     workload.Shape
	Seed      uint64
	// GeneratorCount processes with the same options divide the clients among them, from StartTime on.
	// Only the first injects faults and reads the log.
	GeneratorIndex, GeneratorCount int
	StartTime                      time.Time
	// JudgeTime is the time that judges normally need at most, by which clients postpone their retries.
	JudgeTime time.Duration
	// Timeout is the time after which a client cancels a submission.
	Timeout            time.Duration
	EvidenceSampleSize int
	Logger             *slog.Logger
}

// recorder holds the state of one run.
type recorder struct {
	Options
	writer     *history.Writer
	log        *genesis.Log
	client     *client.Client
	keys       *devnet.LoadKeys
	canary     devnet.NamedKey
	deployment *devnet.Deployment
	honest     []int
	injector   *injector

	// recordedCheckpoints maps the block ID of each recorded checkpoint to its log size.
	recordedCheckpoints sync.Map
	// confirmedSize is a log size that a receipt has proved.
	confirmedSize              atomic.Uint64
	lastCommit, lastEscalation atomic.Pointer[verify.Decision]
	// lastCanarySentMs is the send time of a decided canary.
	lastCanarySentMs atomic.Int64
	// flippedLineage is nil unless a lineage endorses every harmful case.
	flippedLineage atomic.Pointer[string]
	// processes holds each validator's index in the Cluster, which a replacement changes.
	processes    []atomic.Int64
	processCount atomic.Int64
}

// Record runs the load and the faults, reads the final state, and writes everything to a new file at historyPath.
func Record(ctx context.Context, options Options, historyPath string) (err error) {
	r, err := newRecorder(options)
	if err != nil {
		return err
	}
	defer r.client.Close()
	if r.writer, err = history.Create(historyPath); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.writer.Close()) }()

	if !clock.Sleep(ctx, time.Until(r.StartTime)) {
		return ctx.Err()
	}
	if r.GeneratorIndex > 0 {
		return r.recordLoad(ctx, r.StartTime, func() bool { return false })
	}
	var monitors sync.WaitGroup
	monitorContext, stopMonitors := context.WithCancel(ctx)
	for validator := range r.log.Validators {
		monitors.Go(func() { r.monitorValidator(monitorContext, validator) })
	}
	if err = r.runLoadAndFaults(ctx); err == nil {
		err = r.auditCluster(ctx)
	}
	stopMonitors()
	monitors.Wait()
	if r.Cluster == nil {
		if err := r.injector.clearFaults(context.WithoutCancel(ctx), r.Byzantine); err != nil {
			r.Logger.Warn("a validator is still Byzantine", "error", err)
		}
	}
	return err
}

func newRecorder(options Options) (*recorder, error) {
	config, err := client.ReadConfig(options.ConfigPath)
	if err != nil {
		return nil, err
	}
	r := &recorder{Options: options}
	if r.client, err = client.Open(config); err != nil {
		return nil, err
	}
	r.log = r.client.GetLog()
	if endpointCount := len(r.client.GetEndpoints()); endpointCount != len(r.log.Validators) {
		return nil, fmt.Errorf("%s lists %d endpoints, expected one for each of the %d validators", options.ConfigPath, endpointCount, len(r.log.Validators))
	}
	r.processes = make([]atomic.Int64, len(r.log.Validators))
	for validator := range r.log.Validators {
		r.processes[validator].Store(r.processCount.Add(1) - 1)
		if !slices.Contains(r.Byzantine, validator) {
			r.honest = append(r.honest, validator)
		}
	}
	if len(r.Byzantine) > r.log.ByzantineCount || len(r.honest)+len(r.Byzantine) != len(r.log.Validators) {
		return nil, fmt.Errorf("the Byzantine validators are %v, expected at most %d distinct indexes below %d", r.Byzantine, r.log.ByzantineCount, len(r.log.Validators))
	}
	r.injector = newInjector(r.client)
	directory := filepath.Dir(options.ConfigPath)
	r.deployment = &devnet.Deployment{Directory: directory, ClientDirectory: directory, Log: r.log}
	if r.canary, err = r.deployment.ReadCanaryKey(); err != nil {
		return nil, err
	}
	if r.keys, err = devnet.ReadLoadKeys(options.ConfigPath, r.log); err != nil {
		return nil, err
	}
	return r, r.checkPlan()
}

// getService reaches the validator with the given index in the latest epoch, without the client library's verification and failover.
func (r *recorder) getService(validator int) declogv1connect.DecisionServiceClient {
	return r.client.ListServices()[validator]
}

// runLoadAndFaults extends the load beyond Duration until commits have resumed after the last fault.
func (r *recorder) runLoadAndFaults(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	loadContext, endLoad := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	r.startReaders(loadContext, &background)
	background.Go(func() { r.driveByzantine(loadContext) })
	start := time.Now()
	var isInjecting atomic.Bool
	isInjecting.Store(true)
	injectFaults := r.runPlan
	if r.Cluster != nil {
		group.Go(func() error { return r.Cluster.StartJoiningNodes(loadContext) })
		if len(r.Plan) == 0 {
			injectFaults = r.runSchedule
		}
	}
	group.Go(func() error {
		defer isInjecting.Store(false)
		if r.Script != nil {
			return r.Script(ctx)
		}
		if err := injectFaults(ctx, start); err != nil && ctx.Err() == nil {
			r.Logger.Error("a fault did not complete; the run continues, and its check will fail", "error", err)
		}
		return ctx.Err()
	})
	group.Go(func() error {
		defer endLoad()
		return r.recordLoad(ctx, start, isInjecting.Load)
	})
	return group.Wait()
}

func (r *recorder) recordLoad(ctx context.Context, start time.Time, shouldExtend func() bool) error {
	duration, err := r.driveLoad(ctx, start, shouldExtend)
	if err == nil {
		r.writer.WriteRecord(history.Record{Run: &history.Run{
			Genesis: checker.EncodeMessage(r.log.Genesis), Seed: r.Seed, GeneratorCount: r.GeneratorCount, Byzantine: r.Byzantine,
			StartMs: start.UnixMilli(), EndMs: start.Add(duration).UnixMilli(), EvidenceSampleSize: r.EvidenceSampleSize,
		}})
	}
	return err
}

// recordCheckpoint records each checkpoint once, and returns its block ID.
func (r *recorder) recordCheckpoint(certificate *pb.QuorumCertificate) history.Digest {
	blockID := checker.HashBlock(certificate)
	if _, isRecorded := r.recordedCheckpoints.LoadOrStore(blockID, certificate.GetHeader().GetCheckpoint().GetLogSize()); !isRecorded {
		r.writer.WriteRecord(history.Record{Checkpoint: &history.Checkpoint{Certificate: checker.EncodeMessage(certificate)}})
	}
	return blockID
}

func (r *recorder) findMaxCheckpointSize() (maxSize uint64) {
	for _, size := range r.recordedCheckpoints.Range {
		maxSize = max(maxSize, size.(uint64))
	}
	return maxSize
}

func (r *recorder) recordCertificate(certificate *pb.Certificate, index uint64) history.Receipt {
	return history.Receipt{
		Index: index, LeafHash: checker.HashLeaf(checker.EncodeMessage(certificate.GetEntry())),
		BlockID: r.recordCheckpoint(certificate.GetCheckpoint()),
	}
}

const retryInterval = 100 * time.Millisecond

// retryCall repeats call until it succeeds or timeout passes, and returns its last error.
func retryCall(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for lastErr := error(nil); ; {
		err := call(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if !clock.Sleep(ctx, retryInterval) {
			return lastErr
		}
	}
}
