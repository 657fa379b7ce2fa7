// Package bench puts open-loop load on a cluster, verifies every certificate and reports latency, safety and cost.
package bench

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Options describes a run.
type Options struct {
	// Load gives the scenario, and the Duration over which its steps are spread.
	Load
	// Client needs every role, and its endpoints in validator order.
	Client *client.Client
	Keys   *devnet.LoadKeys
	// Processes is nil if the cluster runs elsewhere.
	Processes scenario.Processes
	EndEpoch  func(context.Context) error
	Arrivals  iter.Seq[Arrival]
	// StartTime, if set, is the common start of several generators.
	StartTime time.Time
	// Timeout is the time from its scheduled send after which a submission counts as undecided.
	Timeout time.Duration
	// FollowerCount and ReaderCount are totals over all generators.
	FollowerCount, ReaderCount int
	// HasGates lets the proposer of each commit claim it.
	HasGates bool
	// OnProgress is called once per ProgressInterval.
	OnProgress       func(Progress)
	ProgressInterval time.Duration
	Logger           *slog.Logger

	// rowLength is the time at which a row of the table ends all submissions and steps. It is 0 in any other run.
	rowLength time.Duration
}

// run is the state that the submissions of Run share.
type run struct {
	Options
	results       *recorder
	callers       *Callers
	judgeTimer    judgeTimer
	reads         readLoad
	floods        floodLimiter
	conflictCount atomic.Uint64
}

// Run applies the load and the scenario's steps, and returns when every submission has ended.
func Run(ctx context.Context, options Options) (*Record, error) {
	log := options.Client.GetLog()
	r := &run{
		Options: options, results: &recorder{log: log, record: Record{Timeout: options.Timeout}}, judgeTimer: newJudgeTimer(log, options.Scenario.Judge),
		callers: &Callers{Template: options.Client, JudgeTime: options.Scenario.Judge.GetLatencyQuantile(0.99)},
	}
	record := &r.results.record
	report := &record.Totals
	steps, err := r.prepareScenario(ctx)
	if err != nil {
		return nil, err
	}
	defer warmHeap(options.StartTime.Add(-statusTimeout))()
	if !clock.Sleep(ctx, time.Until(options.StartTime.Add(-statusTimeout))) {
		return nil, ctx.Err()
	}
	monitor, stopMonitor := startUsageMonitor(ctx, options.Client)
	if stopMonitor = sync.OnceFunc(stopMonitor); options.GeneratorIndex > 0 {
		stopMonitor()
	}
	r.reads.logSize.Store(monitor.firstLogSize)
	stopReads := r.reads.start(ctx, options)
	r.results.start = cmp.Or(options.StartTime, time.Now().Add(buildLeadTime))
	getUsage := measureProcess()
	err = r.applyLoad(ctx, steps)
	if record.Usage = getUsage(); steps != nil {
		record.Faults = steps.ListFaults()
	}
	stopReads()
	stopMonitor()
	if err != nil {
		return nil, err
	}

	record.Timeline, record.HasLyingServer = options.buildTimeline(), options.Scenario.HasBehavior(adversary.LyingServer)
	record.Seed, record.GeneratorIndex, record.GeneratorCount = options.Seed, options.GeneratorIndex, max(options.GeneratorCount, 1)
	record.StartTime, record.ReadEntries = r.results.start, r.reads.entries
	record.LogGrowth = monitor.lastLogSize - monitor.firstLogSize
	monitor.fillReport(report)
	r.reads.fillReport(report)
	counters := r.callers.Close()
	report.VerificationFailures, report.Retries, report.OverloadErrors = counters.VerificationFailures, counters.Retries, counters.OverloadErrors
	report.Hedges, report.ConflictingDecisions, report.FloodSkipped = counters.Hedges, r.conflictCount.Load(), r.floods.skippedCount
	if options.rowLength > 0 {
		report.Row = options.Scenario.Name
	}
	return record, nil
}

// prepareScenario returns nil in all generators but the first.
func (r *run) prepareScenario(ctx context.Context) (*scenario.Runner, error) {
	if r.GeneratorIndex > 0 {
		return nil, nil
	}
	if !r.StartTime.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, r.StartTime.Add(-time.Second))
		defer cancel()
	}
	steps, err := r.Scenario.Prepare(ctx, scenario.Target{Log: r.results.log, Client: r.Client, Processes: r.Processes, EndEpoch: r.EndEpoch}, r.rowLength > 0)
	return steps, r.handleScenarioError(err)
}

// handleScenarioError lets a row of the table or one of several generators continue, with the error in its report,
// because the other generators continue too.
func (r *run) handleScenarioError(err error) error {
	if err == nil || r.rowLength == 0 && r.GeneratorCount <= 1 {
		return err
	}
	report := &r.results.record.Totals
	report.ScenarioError = cmp.Or(report.ScenarioError, err.Error())
	return nil
}

// limitContext ends ctx at offset from the start, or at the end of the row if that is earlier.
func (r *run) limitContext(ctx context.Context, offset time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, r.results.start.Add(min(offset, cmp.Or(r.rowLength, offset))))
}

func (r *run) applyLoad(ctx context.Context, steps *scenario.Runner) error {
	start := r.results.start
	group, ctx := errgroup.WithContext(ctx)
	if steps != nil {
		group.Go(func() error {
			ctx, cancel := r.limitContext(ctx, r.Duration+max(r.Timeout, time.Minute))
			defer cancel()
			return r.handleScenarioError(steps.Run(ctx, start, r.Duration, r.Logger))
		})
	}
	progressContext, stopProgress := context.WithCancel(ctx)
	group.Go(func() error {
		for next := start.Add(r.ProgressInterval); clock.Sleep(progressContext, time.Until(next)); next = next.Add(r.ProgressInterval) {
			r.OnProgress(r.results.takeProgress())
		}
		return nil
	})
	group.Go(func() error {
		defer stopProgress()
		return Drive(ctx, start, r.floods.filterArrivals(r.Arrivals), r.submitProposal)
	})
	if r.HasController && r.GeneratorIndex == 0 || r.isReadingGenerator() { // It must cover the load of the others.
		clock.Sleep(ctx, time.Until(start.Add(cmp.Or(r.rowLength, r.Duration))))
	}
	return group.Wait()
}

// submitProposal records the first of a caller's calls to return.
func (r *run) submitProposal(ctx context.Context, arrival Arrival, proposal Proposal) {
	defer r.floods.endArrival(arrival)
	submitContext, cancel := r.limitContext(ctx, cmp.Or(arrival.floodEnd, arrival.Offset+r.Timeout))
	defer cancel()
	result := sample{
		Scheduled: arrival.Offset, Lag: time.Since(r.results.start) - arrival.Offset, Expected: proposal.Expected,
		IsQuiet: arrival.isQuiet, IsFlood: arrival.isFlood(), IsBusiest: arrival.isBusiest,
		GroupSize: arrival.groupSize, BundleBytes: proposal.Bundle.GetSize(), IsShortLived: arrival.process != nil,
	}
	submitContext, getUploadTime := measureUpload(submitContext, r.results.start.Add(arrival.Offset))
	submitContext, getRefusalDelay := measureRefusal(submitContext, r.results.start.Add(arrival.Offset))
	var once sync.Once
	var first *verify.Decision
	var isClaiming atomic.Bool
	r.callers.Call(arrival, func(sender *client.Client) {
		if isClaiming.Load() { // The caller has its decision, so it does not retry.
			return
		}
		decision, err := sender.Submit(submitContext, proposal.Request)
		once.Do(func() {
			first, result.Upload, result.Refusal = decision, getUploadTime(), getRefusalDelay()
			r.results.addResult(result, decision, err, func() time.Duration { return r.judgeTimer.measure(proposal, decision) })
		})
		if err != nil {
			return
		}
		if r.reads.logSize.Store(decision.Index + 1); first != nil && first.Index != decision.Index {
			r.conflictCount.Add(1)
		}
		if r.HasGates && decision.Outcome == pb.Outcome_OUTCOME_COMMITTED && !isClaiming.Swap(true) {
			r.claimCommit(ctx, sender, decision, claimSample{Scheduled: arrival.Offset})
		}
	})
}
