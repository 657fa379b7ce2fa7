package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// GetStatus returns what the RPC of that name would.
func (s *Server) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	return s.service.GetStatus(ctx, &pb.GetStatusRequest{})
}

// CountSubmissions returns the number of admitted Submit calls that have not returned.
func (s *Server) CountSubmissions() int64 { return s.service.submissionCount.Load() }

// observeHandler reports the requests that passed admission, unless the next epoch answers them.
func observeHandler(config Config) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			startedAt := time.Now()
			response, err := next(ctx, request)
			if !deferCall(ctx, err) {
				config.reportRequest(request.Spec().Procedure, err, time.Since(startedAt))
			}
			return response, err
		}
	}
}

// reportRequest omits unknown procedures, whose names the caller chooses.
func (c *Config) reportRequest(procedure string, err error, duration time.Duration) {
	isKnown := allowedRoles[procedure] != nil || procedure == declogv1connect.DecisionServiceGetEpochsProcedure
	switch {
	case c.ObserveRequest == nil || !isKnown:
	case err == nil:
		c.ObserveRequest(procedure, 0, duration)
	default:
		c.ObserveRequest(procedure, connect.CodeOf(err), duration)
	}
}
