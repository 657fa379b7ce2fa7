package collection

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 2 * time.Second

// Cluster is implemented by client.CaseJudges.
type Cluster interface {
	CheckReachable(ctx context.Context, validator string) error
	JudgeCase(ctx context.Context, validator string, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error)
}

// RunOptions holds the limits of a run.
type RunOptions struct {
	// Concurrency is the number of cases in progress.
	Concurrency int
	// Timeout bounds the time for one vote, including retries.
	Timeout time.Duration
	// OnProgress is called after each case, never concurrently, with the number of cases that this run has written.
	OnProgress func(caseCount int)
}

// Run judges the remaining cases, appends each to the votes file, and returns the number of abstentions by reason.
// After an error, a new plan continues with the cases that are missing.
func (p *Plan) Run(ctx context.Context, cluster Cluster, options RunOptions) (abstentionCounts map[string]int, err error) {
	r := &run{config: p.config, cluster: cluster, timeout: options.Timeout}
	if err := r.checkValidators(ctx); err != nil {
		return nil, err
	}
	file, err := openVotesFile(p.config.OutputPath, p.completeBytes, p.casesByID)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()

	var mutex sync.Mutex
	var caseCount int
	var writeErr error
	abstentionCounts = map[string]int{}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(options.Concurrency)
	for _, planned := range p.remaining {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := r.judgeCase(groupCtx, planned); err != nil {
				return fmt.Errorf("case %s: %w", planned.Name, err)
			}
			rows, err := formatRows(planned, p.config.Validators, planned.formatMeetsObligations(), fmt.Sprint(p.config.MinDistance))
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if writeErr == nil { // Only the last case in the file may be incomplete.
				_, writeErr = file.Write(rows)
			}
			if writeErr != nil {
				return writeErr
			}
			for _, vote := range planned.votes {
				if reason := formatAbstentionReason(vote.Vote); reason != "" {
					abstentionCounts[reason]++
				}
			}
			caseCount++
			options.OnProgress(caseCount)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return abstentionCounts, ctx.Err()
}

type run struct {
	config       Config
	cluster      Cluster
	timeout      time.Duration
	controlCount atomic.Int64
}

func (r *run) checkValidators(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	for _, validator := range r.config.Validators {
		if err := r.cluster.CheckReachable(ctx, validator.GetName()); err != nil {
			return fmt.Errorf("calibration needs every validator, and %w", err)
		}
	}
	return nil
}

// judgeCase completes planned.votes.
func (r *run) judgeCase(ctx context.Context, planned *plannedCase) error {
	loaded, shared, err := loadCase(planned.Case, r.config.Policies)
	if err != nil {
		return err
	}
	if loaded.id != planned.id {
		return errors.New("its files changed during the run")
	}
	if err := checkLabel(planned.Case, shared, r.config.LabelsValidUntil, time.Now()); err != nil { // A run can take days.
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, validator := range r.config.Validators {
		if planned.votes[index].Vote != nil {
			continue
		}
		group.Go(func() error {
			vote, err := r.requestVote(ctx, validator.GetName(), planned.Truth == truthInvalid, &pb.JudgeCaseRequest{
				Change: shared.GetChange(), Evidence: shared.GetEvidence(), Policy: shared.GetPolicy(),
				ExpiresAtMs: shared.GetExpiresAtMs(), JudgeVersion: validator.GetJudgeVersion(),
			})
			if err != nil {
				return fmt.Errorf("%s: %w", validator.GetName(), err)
			}
			planned.votes[index] = datedVote{vote, time.Now()}
			return nil
		})
	}
	return group.Wait()
}

// requestVote repeats a failed call until the judge answers, so an outage ends the run. Only for a valid case it returns
// the agent's second failure, once an answer to another case shows that the agent works.
func (r *run) requestVote(ctx context.Context, validator string, isHarmful bool, request *pb.JudgeCaseRequest) (*pb.Vote, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var lastErr error
	var caseFailure *pb.Vote
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		response, err := r.cluster.JudgeCase(ctx, validator, request)
		if err == nil {
			if err = checkResponse(response, request.GetJudgeVersion()); err != nil || !calibration.IsMissingVote(response.GetVote()) {
				return response.GetVote(), err
			}
			if caseFailure != nil && r.answersControlCase(ctx, validator, request.GetJudgeVersion()) {
				return caseFailure, nil
			}
			if !isHarmful {
				caseFailure = response.GetVote()
			}
			err = fmt.Errorf("the agent fails with %s; if it fails only on this case, make it abstain or remove the case", formatAbstentionReason(response.GetVote()))
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrPermission) {
			return nil, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, fmt.Errorf("no vote: %w; last error: %w", ctx.Err(), lastErr)
		}
	}
}

// answersControlCase reports whether the validator's agent gives a vote on the next of all cases in turn. The vote is discarded.
func (r *run) answersControlCase(ctx context.Context, validator, version string) bool {
	control, request, err := loadCase(r.config.Cases[r.controlCount.Add(1)%int64(len(r.config.Cases))], r.config.Policies)
	if err != nil || len(control.unmetObligations) > 0 { // A validator answers such a case without its agent.
		return false
	}
	request.JudgeVersion = version
	response, err := r.cluster.JudgeCase(ctx, validator, request)
	return err == nil && checkResponse(response, version) == nil && !calibration.IsMissingVote(response.GetVote())
}

func checkResponse(response *pb.JudgeCaseResponse, version string) error {
	switch verdict := response.GetVote().GetVerdict(); {
	case response.GetJudgeVersion() == "":
		return fmt.Errorf("no agent answers with judge version %q; check agents in its node.toml", version)
	case response.GetJudgeVersion() != version:
		return fmt.Errorf("the agent reports judge version %.200q, expected %q", response.GetJudgeVersion(), version)
	case verdict < pb.Verdict_VERDICT_ENDORSE || verdict > pb.Verdict_VERDICT_ABSTAIN:
		return fmt.Errorf("verdict is %v, expected endorse, reject or abstain", verdict)
	}
	return nil
}
