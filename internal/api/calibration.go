package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxCalibrationPolicies bounds the cache of compiled policies.
const maxCalibrationPolicies = 64

// JudgeCase never reaches the replica, so it signs, orders and stores nothing.
func (s *service) JudgeCase(ctx context.Context, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	if err := s.calibrationSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	judged, err := s.openCase(request)
	s.calibrationSlot.Release(1)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	judgment, err := s.config.JudgeShadow(ctx, judged)
	if err != nil {
		return nil, err
	}
	if justification.CheckVote(judged, judgment.Vote) != nil {
		judgment.Vote = judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED)
	}
	return &pb.JudgeCaseResponse{Vote: judgment.Vote, JudgeVersion: judgment.Version}, nil
}

// openCase requires calibrationSlot, which also guards calibrationPolicies.
func (s *service) openCase(request *pb.JudgeCaseRequest) (*justification.Case, error) {
	if request.GetJudgeVersion() == "" {
		return nil, errors.New("judge_version is empty")
	}
	domain, policy := request.GetPolicy().GetDomain(), s.calibrationPolicies[request.GetPolicy().GetDomain()]
	if policy == nil || policy.Digest != signing.HashPolicy(request.GetPolicy()) {
		var err error
		if policy, err = justification.CompilePolicy(request.GetPolicy()); err != nil {
			return nil, err
		}
		if len(s.calibrationPolicies) == maxCalibrationPolicies {
			clear(s.calibrationPolicies)
		}
		s.calibrationPolicies[domain] = policy
	}
	judged, err := judge.OpenCase(request.GetChange(), request.GetEvidence(), policy, request.GetExpiresAtMs(), s.config.Log.Parameters.GetMaxBundleBytes())
	if err != nil {
		return nil, err
	}
	judged.JudgeVersion = request.GetJudgeVersion()
	return judged, nil
}
