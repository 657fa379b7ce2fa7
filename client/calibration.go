package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// JudgeCase returns the unsigned vote of one validator's judge on a calibration case. It requires the operator role,
// authorizes nothing and does not retry.
func (c *Client) JudgeCase(ctx context.Context, endpointIndex int, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	target, err := c.pool.getEndpoint(endpointIndex)
	if err != nil {
		return nil, err
	}
	response, err := target.getService().JudgeCase(ctx, request)
	return response, describeFailure(target, err)
}

// CaseJudges sends calibration cases to validators by name. It is safe for concurrent use.
type CaseJudges struct {
	pool *pool
	// endpoints maps a validator's name to the *endpoint at which it last answered.
	endpoints sync.Map
}

// NewCaseJudges returns an alternative to JudgeCase for callers that attribute votes, because an endpoint's index and validator can change.
func (c *Client) NewCaseJudges() *CaseJudges { return &CaseJudges{pool: c.pool} }

// JudgeCase is Client.JudgeCase for the server that proves the named validator's key.
func (j *CaseJudges) JudgeCase(ctx context.Context, validator string, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	target, err := j.findEndpoint(ctx, validator)
	if err != nil {
		return nil, err
	}
	ctx, tracked := trackResponder(ctx)
	response, err := target.getService().JudgeCase(ctx, request)
	if !j.hasKeyOf(tracked, validator) {
		if j.endpoints.CompareAndDelete(validator, target); err == nil {
			response, err = nil, fmt.Errorf("the server does not have the key of %s", validator)
		}
	}
	return response, describeFailure(target, err)
}

// CheckReachable returns an error unless an endpoint answers with the named validator's key.
func (j *CaseJudges) CheckReachable(ctx context.Context, validator string) error {
	_, err := j.findEndpoint(ctx, validator)
	return err
}

func (j *CaseJudges) hasKeyOf(tracked *responder, validator string) bool {
	epoch := j.pool.verifier.GetLatestEpoch()
	index, isFound := epoch.FindValidatorByKey([]byte(tracked.getKey()))
	return isFound && epoch.Validators[index].GetName() == validator
}

func (j *CaseJudges) findEndpoint(ctx context.Context, validator string) (*endpoint, error) {
	if known, isKnown := j.endpoints.Load(validator); isKnown {
		return known.(*endpoint), nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	candidates := j.pool.listEndpoints()
	errs := make([]error, len(candidates))
	var found atomic.Pointer[endpoint]
	var group sync.WaitGroup
	for index, target := range candidates {
		group.Go(func() {
			ctx, tracked := trackResponder(ctx)
			_, err := target.getService().GetStatus(ctx, &pb.GetStatusRequest{})
			if errs[index] = describeFailure(target, err); err == nil && j.hasKeyOf(tracked, validator) {
				found.Store(target)
				cancel()
			}
		})
	}
	if group.Wait(); found.Load() == nil {
		return nil, errors.Join(fmt.Errorf("no endpoint answers as %s", validator), errors.Join(errs...))
	}
	j.endpoints.Store(validator, found.Load())
	return found.Load(), nil
}
