// Package bench puts open-loop load on a cluster, verifies every certificate and reports latency, safety and cost.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/adversary"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/devnet"
	"github.com/pilgrim-cloud/declog/internal/scenario"
	"github.com/pilgrim-cloud/declog/verify"
)

// Options describes a run.
type Options struct {
	// Client needs every role, and its endpoints in validator order.
	Client *client.Client
	Keys   *devnet.LoadKeys
	// Processes is nil if the cluster runs elsewhere.
	Processes scenario.Processes
	Scenario  *scenario.Scenario
	Arrivals  iter.Seq[Arrival]
	// StartTime, if set, is the common start of several generators.
	StartTime time.Time
	// IsSecondary leaves the scenario's steps and the validators' counters to another generator.
	IsSecondary bool
	// Duration is the span over which the scenario's steps are spread.
	Duration time.Duration
	// Timeout is the time from its scheduled send after which a submission counts as undecided.
	Timeout                    time.Duration
	FollowerCount, ReaderCount int
	// OnProgress is called once per ProgressInterval.
	OnProgress       func(Progress)
	ProgressInterval time.Duration
	Logger           *slog.Logger
}

// Run applies the load and the scenario's steps, and returns when every submission has ended.
func Run(ctx context.Context, options Options) (*Record, error) {
	log := options.Client.GetLog()
	target := scenario.Target{Log: log, Client: options.Client, Processes: options.Processes}
	if err := options.Scenario.CheckTarget(target); err != nil {
		return nil, err
	}
	if !clock.Sleep(ctx, time.Until(options.StartTime.Add(-statusTimeout))) {
		return nil, ctx.Err()
	}
	monitor, stopMonitor := startUsageMonitor(ctx, options.Client)
	if stopMonitor = sync.OnceFunc(stopMonitor); options.IsSecondary {
		stopMonitor()
	}
	var reads readLoad
	reads.logSize.Store(monitor.firstLogSize)
	stopReads := reads.start(ctx, options)
	judgeTimer := newJudgeTimer(log, options.Scenario.Judge)
	results := &recorder{log: log, start: cmp.Or(options.StartTime, time.Now().Add(buildLeadTime))}
	callers := &Callers{Template: options.Client, JudgeTime: time.Duration(options.Scenario.Judge.MaxLatencyMs) * time.Millisecond}
	var conflictCount atomic.Uint64

	lastStep := time.Duration(-1)
	group, groupContext := errgroup.WithContext(ctx)
	if len(options.Scenario.Steps) > 0 && !options.IsSecondary {
		group.Go(func() error {
			clock.Sleep(groupContext, time.Until(results.start.Add(-buildLeadTime)))
			if err := options.Scenario.Run(groupContext, target, options.Duration, options.Logger); err != nil {
				return fmt.Errorf("scenario %s: %w", options.Scenario.Name, err)
			}
			lastStep = time.Since(results.start)
			return nil
		})
	}
	progressContext, stopProgress := context.WithCancel(groupContext)
	group.Go(func() error {
		for next := results.start.Add(options.ProgressInterval); clock.Sleep(progressContext, time.Until(next)); next = next.Add(options.ProgressInterval) {
			options.OnProgress(results.takeProgress())
		}
		return nil
	})
	group.Go(func() error {
		defer stopProgress()
		return Drive(groupContext, results.start, options.Arrivals, func(ctx context.Context, arrival Arrival, proposal Proposal) {
			ctx, cancel := context.WithDeadline(ctx, results.start.Add(arrival.Offset+options.Timeout))
			defer cancel()
			lag := time.Since(results.start) - arrival.Offset
			var once sync.Once
			var first *verify.Decision
			callers.Call(arrival, func(sender *client.Client) {
				decision, err := sender.Submit(ctx, proposal.Request)
				once.Do(func() {
					first = decision
					results.addResult(arrival, lag, proposal.Expected, decision, err, func() time.Duration { return judgeTimer.measure(proposal, decision) })
				})
				if err != nil {
					return
				}
				if reads.logSize.Store(decision.Index + 1); first != nil && first.Index != decision.Index {
					conflictCount.Add(1)
				}
			})
		})
	})
	err := group.Wait()
	stopReads()
	stopMonitor()
	if err != nil {
		return nil, err
	}

	record := &results.record
	record.Timeout, record.LastStep, record.HasLyingServer = options.Timeout, lastStep, options.Scenario.HasBehavior(adversary.LyingServer)
	report := &record.Totals
	monitor.fillReport(report)
	reads.fillReport(report)
	counters := callers.Close()
	report.VerificationFailures, report.Retries, report.OverloadErrors = counters.VerificationFailures, counters.Retries, counters.OverloadErrors
	report.ConflictingDecisions = conflictCount.Load()
	return record, nil
}
