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
	return collectAccounts(ctx, c, "its judge", func(ctx context.Context, target *endpoint) (*pb.GetJudgeReportResponse, error) {
		return target.getService().GetJudgeReport(ctx, request)
	})
}

// CollectDecisionTimings is CollectJudgeReports for the validators' accounts of the time of the decision at index.
func (c *Client) CollectDecisionTimings(
	ctx context.Context, index uint64,
) (map[string]*pb.GetDecisionTimingResponse, error) {
	return collectAccounts(ctx, c, "the timing of the decision",
		func(ctx context.Context, target *endpoint) (*pb.GetDecisionTimingResponse, error) {
			return target.getService().GetDecisionTiming(ctx, &pb.GetDecisionTimingRequest{Index: index})
		})
}

func collectAccounts[Response any](
	ctx context.Context, c *Client, subject string, send func(context.Context, *endpoint) (Response, error),
) (map[string]Response, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	endpoints := c.pool.listEndpoints()
	type answer struct {
		key      serverKey
		response Response
	}
	results := survey.CollectResults(ctx, len(endpoints), survey.MinGracePeriod, func(ctx context.Context, index int) (answer, error) {
		ctx, tracked := trackResponder(ctx)
		response, err := send(ctx, endpoints[index])
		return answer{tracked.getKey(), response}, describeFailure(endpoints[index], err)
	})
	epoch, reports := c.GetLatestEpoch(), map[string]Response{}
	var errs []error
	for _, result := range results {
		if result.Err != nil {
			errs = append(errs, result.Err)
		} else if index, isFound := epoch.FindValidatorByKey([]byte(result.Value.key)); isFound {
			reports[epoch.Validators[index].GetName()] = result.Value.response
		}
	}
	if len(reports) == 0 {
		return nil, errors.Join(slices.Insert(errs, 0, errors.New("no validator reports on "+subject))...)
	}
	return reports, nil
}
