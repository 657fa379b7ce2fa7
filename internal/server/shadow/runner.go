package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	saveInterval = 10 * time.Second
	// retrievalInterval bounds the work that a fast candidate causes at this validator and at the holders of shards.
	retrievalInterval = 20 * time.Millisecond
	// failureDelay follows a retrieval or a call that has failed, so that a short fault does not empty the queue.
	failureDelay = time.Second
)

// ErrInForce means that the candidate has become the validator's judge.
var ErrInForce = errors.New("the candidate is the judge version in force")

var errBacklog = errors.New("the sample arrives faster than the candidate judges it; lower shadow.sample_rate or raise shadow.max_concurrency")

// Options holds the dependencies of a Runner.
type Options struct {
	Config
	// ReadCase restores the case of a finalized entry. It fails if the validator has no spare capacity.
	ReadCase func(ctx context.Context, index uint64, judgeVersion string) (*justification.Case, error)
	// CheckRedactions fails unless the validator knows all redactions that have a receipt, and none covers an item of the entry.
	CheckRedactions func(ctx context.Context, index uint64, manifest *pb.Manifest) error
	Candidate       Candidate
	// MaxEvidenceBytes bounds the evidence of the calls in progress.
	MaxEvidenceBytes int64
	Directory        Directory
	Logger           *slog.Logger
}

// Runner is a validator's shadow judge. It is safe for concurrent use.
type Runner struct {
	options       Options
	results       resultStore
	evidenceBytes *semaphore.Weighted
	hasSamples    chan struct{}

	mutex sync.Mutex
	queue sampleQueue
	// nextIndex excludes the entries that a new session of the replica executes again.
	nextIndex uint64
}

// NewRunner continues from the saved results, or without them if they are unreadable.
func NewRunner(options Options) *Runner {
	r := &Runner{options: options, evidenceBytes: semaphore.NewWeighted(options.MaxEvidenceBytes), hasSamples: make(chan struct{}, 1)}
	r.results.current = &pb.ShadowResults{JudgeVersion: options.JudgeVersion}
	if err := r.results.loadFile(options.Directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("the shadow judge starts without its earlier results", "file", resultsFileName, "error", err)
	}
	return r
}

// GetResults returns nil for a nil Runner.
func (r *Runner) GetResults() *pb.ShadowResults {
	if r == nil {
		return nil
	}
	return r.results.copyResults()
}

// isEligible reports whether judges have voted on the entry, and it is no canary.
func isEligible(entry *pb.Entry) bool {
	votes := entry.GetDecision().GetVotes()
	return len(votes.GetEndorsedBy())+len(votes.GetRejectedBy())+len(votes.GetAbstentions()) > 0 && entry.GetDecision().GetOutcome() != pb.Outcome_OUTCOME_CANARY
}

// SampleEntry takes the finalized entries in order. It does not block.
func (r *Runner) SampleEntry(proposalID signing.Digest, entry *pb.Entry) {
	if !isEligible(entry) {
		return
	}
	added := newSample(proposalID, entry)
	if added.rank >= r.options.SampleRate || added.isExpired(time.Now()) || r.results.hasResult(added.index) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if added.index < r.nextIndex {
		return
	}
	r.nextIndex = added.index + 1
	r.results.addSkipped(r.queue.pushSample(added), errBacklog)
	select {
	case r.hasSamples <- struct{}{}:
	default:
	}
}

// Run judges the sample until ctx ends, and then saves the results.
func (r *Runner) Run(ctx context.Context) {
	var workers sync.WaitGroup
	retrievalSlot := make(chan struct{}, 1)
	for range cmp.Or(r.options.MaxConcurrency, defaultMaxConcurrency) {
		workers.Go(func() {
			for ctx.Err() == nil {
				retrievalSlot <- struct{}{} // A bundle's size is unknown until it is restored, so only one is outside evidenceBytes.
				next, c, err := r.retrieveNextCase(ctx)
				<-retrievalSlot
				if err == nil {
					err = r.judgeSample(ctx, next, c)
				}
				if err != nil && !errors.Is(err, ErrInForce) && ctx.Err() == nil {
					r.results.addSkipped(1, err)
					clock.Sleep(ctx, max(judge.GetRetryDelay(err), failureDelay))
				}
			}
		})
	}
	for clock.Sleep(ctx, saveInterval) {
		r.saveResults()
	}
	workers.Wait()
	r.saveResults()
}

func (r *Runner) saveResults() {
	if err := r.results.saveFile(r.options.Directory); err != nil {
		r.options.Logger.Warn("the shadow judge's results are not saved", "file", resultsFileName, "error", err)
	}
}

func (r *Runner) waitForSample(ctx context.Context) (sample, error) {
	for clock.Sleep(ctx, retrievalInterval) {
		r.mutex.Lock()
		r.results.addSkipped(r.queue.dropExpired(time.Now()), errBacklog)
		next, isFound := r.queue.popSample()
		r.mutex.Unlock()
		if isFound {
			return next, nil
		}
		select {
		case <-r.hasSamples:
		case <-ctx.Done():
		}
	}
	return sample{}, ctx.Err()
}

// retrieveNextCase charges the case to evidenceBytes, and judgeSample releases that charge.
func (r *Runner) retrieveNextCase(ctx context.Context) (next sample, c *justification.Case, err error) {
	if next, err = r.waitForSample(ctx); err != nil {
		return next, nil, err
	}
	if c, err = r.options.ReadCase(ctx, next.index, r.options.JudgeVersion); err != nil {
		return next, nil, err
	}
	if c.ProposalID = next.proposalID; !r.evidenceBytes.TryAcquire(int64(c.Bundle.GetSize())) {
		return next, nil, fmt.Errorf("the %d bytes of evidence of entry %d do not fit into the shadow judge's %d bytes", c.Bundle.GetSize(), next.index, r.options.MaxEvidenceBytes)
	}
	return next, c, nil
}

func (r *Runner) judgeSample(ctx context.Context, next sample, c *justification.Case) error {
	defer r.evidenceBytes.Release(int64(c.Bundle.GetSize()))
	result := &pb.ShadowResult{Index: next.index}
	judgment, err := judge.JudgeCase(ctx, c, func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		delivery := &delivery{options: &r.options, sample: next}
		defer func() { result.LatencyUs = uint64(max(delivery.latency.Microseconds(), 1)) }()
		return delivery.callUntilAnswered(ctx, c)
	})
	if err = cmp.Or(err, ctx.Err()); err != nil || result.GetLatencyUs() == 0 { // A case that needs no call shows nothing about the candidate.
		return err
	}
	if judgment.Vote.GetAbstentionReason() == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH {
		return fmt.Errorf("the agent reports judge version %.80q, expected %q", judgment.Version, r.options.JudgeVersion)
	}
	result.Verdict, result.InputTokens, result.OutputTokens = judgment.Vote.GetVerdict(), judgment.Usage.InputTokens, judgment.Usage.OutputTokens
	r.results.addResult(result)
	return nil
}
