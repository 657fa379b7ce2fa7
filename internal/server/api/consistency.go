package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s *service) ProveConsistency(ctx context.Context, request *pb.ProveConsistencyRequest) (*pb.ProveConsistencyResponse, error) {
	if err := read.ValidateConsistencyRequest(request); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	backend, _, err := s.requireEntry(ctx, request.GetSecondSize()-1)
	if err != nil {
		return nil, err
	}
	response, err := readHistory(ctx, backend, func(r *archive.Reader) (*pb.ProveConsistencyResponse, error) {
		return r.AnswerConsistencyRequest(request)
	})
	if err != nil { // Clients take not_found for a rollback, so a deleted or missing hash must not have that code.
		code := connect.CodeUnavailable
		if errors.Is(err, archive.ErrPruned) {
			code = connect.CodeOutOfRange
		}
		return nil, newError(code, "prove consistency from size %d: %s", request.GetFirstSize(), err.Error())
	}
	return response, nil
}
