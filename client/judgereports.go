package client

import (
	"context"
	"errors"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/survey"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CollectJudgeReports returns the validators' unverified statements about their judges, by the name of the validator whose key the
// server has proven. It does not wait for a silent third of them, and fails only if none answers.
func (c *Client) CollectJudgeReports(ctx context.Context, request *pb.GetJudgeReportRequest) (map[string]*pb.GetJudgeReportResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	endpoints := c.pool.listEndpoints()
	type answer struct {
		key      serverKey
		response *pb.GetJudgeReportResponse
	}
	results := survey.CollectResults(ctx, len(endpoints), survey.MinGracePeriod, func(ctx context.Context, index int) (answer, error) {
		ctx, tracked := trackResponder(ctx)
		response, err := endpoints[index].getService().GetJudgeReport(ctx, request)
		return answer{tracked.getKey(), response}, describeFailure(endpoints[index], err)
	})
	epoch, reports := c.GetLatestEpoch(), map[string]*pb.GetJudgeReportResponse{}
	var errs []error
	for _, result := range results {
		if result.Err != nil {
			errs = append(errs, result.Err)
		} else if index, isFound := epoch.FindValidatorByKey([]byte(result.Value.key)); isFound {
			reports[epoch.Validators[index].GetName()] = result.Value.response
		}
	}
	if len(reports) == 0 {
		return nil, errors.Join(slices.Insert(errs, 0, errors.New("no validator reports on its judge"))...)
	}
	return reports, nil
}
