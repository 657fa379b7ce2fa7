package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// startEarlierValidator returns the service of a validator before protocol version 3, whose GetDecision returns the result of getDecisionError.
func startEarlierValidator(t *testing.T, logSize *atomic.Uint64, getDecisionError func() error) declogv1connect.DecisionServiceClient {
	validator := &mockValidator{log: newMockLog(), omitsVersion: true, behavior: func(_ context.Context, request any, _ func() (any, error)) (any, error) {
		switch request.(type) {
		case *pb.GetDecisionRequest:
			return nil, getDecisionError()
		case *pb.SearchRequest:
			return &pb.SearchResponse{EndIndex: logSize.Load()}, nil
		default:
			return &pb.ReadLogResponse{}, nil
		}
	}}
	return startValidators(t, validator).ListServices()[0]
}

func TestStaleValidatorOfVersion2AnswersOnlyRequestsWithoutReadBarrier(t *testing.T) {
	t.Parallel()
	ctx, service := newContext(t, testTimeout), startEarlierValidator(t, &atomic.Uint64{}, func() error { return newMockError(connect.CodeUnavailable) })
	for requiresCurrent, endIndex := range map[bool]uint64{true: 0, false: 1} {
		for procedure, err := range map[string]error{
			"Search":           getError(service.Search(ctx, &pb.SearchRequest{EndIndex: endIndex})),
			"ReadLog":          getError(service.ReadLog(ctx, &pb.ReadLogRequest{RequireCurrent: requiresCurrent})),
			"GetConfiguration": getError(service.GetConfiguration(ctx, &pb.GetConfigurationRequest{RequireCurrent: requiresCurrent})),
		} {
			if requiresCurrent && connect.CodeOf(err) != connect.CodeUnavailable || !requiresCurrent && err != nil {
				t.Errorf("%s with requiresCurrent %t has the error %v", procedure, requiresCurrent, err)
			}
		}
	}
}

func TestValidatorOfVersion2IsAskedAgainAfterItsReadBarrier(t *testing.T) {
	t.Parallel()
	for _, code := range []connect.Code{connect.CodeNotFound, connect.CodePermissionDenied} {
		var logSize atomic.Uint64
		service := startEarlierValidator(t, &logSize, func() error {
			logSize.Store(1)
			return newMockError(code)
		})
		if endIndex := require.Value(service.Search(newContext(t, testTimeout), &pb.SearchRequest{})).GetEndIndex(); endIndex != 1 {
			t.Errorf("end_index after %v is %d, expected 1", code, endIndex)
		}
	}
}

func TestStaleValidatorOfVersion1AnswersNoSearch(t *testing.T) {
	t.Parallel()
	service := startEarlierValidator(t, &atomic.Uint64{}, func() error { return newMockError(connect.CodeNotFound) })
	var violation error
	if getError(service.Search(newContext(t, testTimeout), &pb.SearchRequest{})) == nil {
		violation = errors.New("the client accepted the end_index of a validator without a read barrier")
	}
	knownbug.ExpectFailure(t, "OD6", violation)
}

// A read-only validator of version 2 fails its read barrier as a stale one does.
func TestReadOnlyValidatorOfVersion2AnswersASearch(t *testing.T) {
	t.Parallel()
	service := startEarlierValidator(t, &atomic.Uint64{}, func() error { return newMockError(connect.CodeUnavailable) })
	knownbug.ExpectFailure(t, "RA3", getError(service.Search(newContext(t, testTimeout), &pb.SearchRequest{})))
}
