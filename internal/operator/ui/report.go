package ui

import (
	"context"
	"net/http"

	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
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
	report, err := judgereport.FetchReport(ctx, s.cluster, options)
	if err != nil {
		return nil, err
	}
	return reportPage{Period: report.Period.DescribeRange(), Sections: report.ListSections()}, nil
}
