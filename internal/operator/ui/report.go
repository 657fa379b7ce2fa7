package ui

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

type reportPage struct {
	Period   string                 `json:"period"`
	Sections []*judgereport.Section `json:"sections"`
}

func (s *Server) getReport(ctx context.Context, _ *http.Request) (any, error) {
	options := judgereport.NewDefaultOptions()
	if s.options.Report != nil {
		options = *s.options.Report
	}
	if err := s.checkReportAvailability(ctx); err != nil {
		return nil, err
	}
	report, err := judgereport.FetchReport(ctx, s.cluster, options)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, cmp.Or(s.checkReportAvailability(ctx), fmt.Errorf("the validators did not serve the report within %v: %w", s.options.Timeout, err))
	} else if err != nil {
		return nil, err
	}
	return reportPage{Period: report.Period.DescribeRange(), Sections: report.ListSections()}, nil
}

// checkReportAvailability asks the validators again before it fails, because the last health report can precede their start.
func (s *Server) checkReportAvailability(ctx context.Context) error {
	if s.health.Load().Reference == nil && health.CollectCluster(context.WithoutCancel(ctx), s.cluster, healthTimeout).Reference == nil {
		return errors.New("no validator answers, so the report cannot be computed")
	}
	return nil
}
