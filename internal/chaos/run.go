// Package chaos puts load on a cluster while validators fail, and records a history for package checker.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/devnet"
	"github.com/pilgrim-cloud/declog/internal/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// Options describes a run.
type Options struct {
	// ConfigPath is a client.toml from dev or init.
	ConfigPath string
	// Cluster receives the seeded faults. If it is nil, somebody else injects faults.
	Cluster *devnet.Cluster
	// Byzantine lists the validators that the run makes Byzantine.
	Byzantine []int
	// Behaviors is what they do. If it is empty, each draws new behaviors every few seconds.
	Behaviors []string
	Rate      float64
	Duration  time.Duration
	Shape     workload.Shape
	Seed      uint64
	// Timeout is the time after which a client gives up a submission.
	Timeout            time.Duration
	EvidenceSampleSize int
	Logger             *slog.Logger
}

// recorder holds the state of one run.
type recorder struct {
	Options
	writer *history.Writer
	log    *genesis.Log
	client *client.Client
	keys   *devnet.LoadKeys
	// services reach one validator each, without the client library's verification and failover.
	services []declogv1connect.DecisionServiceClient
	honest   []int
	injector *injector

	// recordedCheckpoints holds the block ID of each recorded checkpoint.
	recordedCheckpoints sync.Map
	// confirmedSize is a log size that a receipt has proved, and lastCommitMs the ledger time of a received commit.
	confirmedSize atomic.Uint64
	lastCommitMs  atomic.Int64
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

	var monitors sync.WaitGroup
	monitorContext, stopMonitors := context.WithCancel(ctx)
	for validator := range r.services {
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
	r.log, r.services = r.client.GetLog(), r.client.ListServices()
	if len(r.services) != len(r.log.Validators) {
		return nil, fmt.Errorf("%s lists %d endpoints, expected one for each of the %d validators", options.ConfigPath, len(r.services), len(r.log.Validators))
	}
	for validator := range r.services {
		if !slices.Contains(r.Byzantine, validator) {
			r.honest = append(r.honest, validator)
		}
	}
	if len(r.Byzantine) > r.log.ByzantineCount || len(r.honest)+len(r.Byzantine) != len(r.services) {
		return nil, fmt.Errorf("the Byzantine validators are %v, expected at most %d distinct indexes below %d", r.Byzantine, r.log.ByzantineCount, len(r.services))
	}
	r.injector = newInjector(r.services)
	r.keys, err = devnet.ReadLoadKeys(options.ConfigPath, r.log)
	return r, err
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
	if r.Cluster != nil {
		isInjecting.Store(true)
		group.Go(func() error {
			defer isInjecting.Store(false)
			return r.runSchedule(ctx, start.Add(r.Duration))
		})
	}
	group.Go(func() error {
		defer endLoad()
		duration, err := r.driveLoad(ctx, start, isInjecting.Load)
		if err == nil {
			r.writer.WriteRecord(history.Record{Run: &history.Run{
				Genesis: checker.EncodeMessage(r.log.Genesis), Seed: r.Seed, Byzantine: r.Byzantine,
				StartMs: start.UnixMilli(), EndMs: start.Add(duration).UnixMilli(), EvidenceSampleSize: r.EvidenceSampleSize,
			}})
		}
		return err
	})
	return group.Wait()
}

// recordCheckpoint records each checkpoint once, and returns its block ID.
func (r *recorder) recordCheckpoint(certificate *pb.QuorumCertificate) history.Digest {
	blockID := checker.HashBlock(certificate)
	if _, isRecorded := r.recordedCheckpoints.LoadOrStore(blockID, true); !isRecorded {
		r.writer.WriteRecord(history.Record{Checkpoint: &history.Checkpoint{Certificate: checker.EncodeMessage(certificate)}})
	}
	return blockID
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
