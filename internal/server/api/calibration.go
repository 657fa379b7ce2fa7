package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// JudgeCase never reaches the replica, so it signs, orders and stores nothing.
func (s *service) JudgeCase(ctx context.Context, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	if _, _, err := getView(s.config); err != nil { // Admission may have applied genesis, which lacks revocations.
		return nil, err
	}
	if request.GetJudgeVersion() == "" {
		return nil, newError(connect.CodeInvalidArgument, "judge_version is empty")
	}
	if err := s.calibrationSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.calibrationSlot.Release(1)
	judged, err := s.caseOpener.OpenCase(request.GetChange(), request.GetEvidence(), request.GetPolicy(), request.GetExpiresAtMs())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	judged.JudgeVersion = request.GetJudgeVersion()
	judgment, err := judge.JudgeCase(ctx, judged, s.callJudgeWithoutSlot)
	if err != nil {
		return nil, err
	}
	return &pb.JudgeCaseResponse{Vote: judgment.Vote, JudgeVersion: judgment.Version}, nil
}

// callJudgeWithoutSlot requires calibrationSlot, and releases it during the call, because it bounds only this validator's computation.
func (s *service) callJudgeWithoutSlot(ctx context.Context, judged *justification.Case) (judge.Judgment, error) {
	s.calibrationSlot.Release(1)
	defer func() { _ = s.calibrationSlot.Acquire(context.WithoutCancel(ctx), 1) }() // It fails only by cancellation.
	return s.config.JudgeShadow(ctx, judged)
}
