package api

import (
	"context"

	"github.com/pilgrim-cloud/declog/internal/server/escalations"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func (s *service) ListEscalations(ctx context.Context, request *pb.ListEscalationsRequest) (*pb.ListEscalationsResponse, error) {
	if err := s.barrier.requireCurrent(ctx, "list of escalations"); err != nil {
		return nil, err
	}
	bounds, err := getLogBounds(s.config)
	if err != nil {
		return nil, err
	}
	scanCtx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	s.config.Escalations.WaitForScanner(scanCtx, bounds)
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceListEscalationsProcedure)
	if err != nil {
		return nil, err
	}
	defer release()
	if client := getCaller(ctx).client; client.IsReviewer() {
		return s.config.Escalations.ListInScope(bounds, request.GetEndIndex(), client.ReviewsResource), nil
	}
	return s.config.Escalations.ListEscalations(bounds, request.GetEndIndex()), nil
}

func getLogBounds(config Config) (escalations.LogBounds, error) {
	backend, view, err := getView(config)
	if err != nil {
		return escalations.LogBounds{}, err
	}
	return escalations.LogBounds{
		FirstRetainedIndex: backend.Replica.GetArchive().NewReader().GetFirstRetainedIndex(), LogSize: getLogSize(view), LedgerTimeMs: backend.Replica.GetLedgerTimeMs(),
	}, nil
}

// GetLogBounds implements escalations.Log.
func (s *Server) GetLogBounds() (escalations.LogBounds, error) { return getLogBounds(s.config) }

// ReadEntries implements escalations.Log.
func (s *Server) ReadEntries(ctx context.Context, firstIndex, maxCount uint64) ([][]byte, error) {
	backend, _, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	return readHistory(ctx, backend, func(r *archive.Reader) ([][]byte, error) { return r.GetEntries(firstIndex, maxCount, maxRangeBytes) })
}
