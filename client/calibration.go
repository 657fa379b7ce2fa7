package client

import (
	"context"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// JudgeCase returns the unsigned vote of one validator's judge on a calibration case. It requires the operator role,
// authorizes nothing and does not retry.
func (c *Client) JudgeCase(ctx context.Context, endpointIndex int, request *pb.JudgeCaseRequest) (*pb.JudgeCaseResponse, error) {
	target, err := c.pool.getEndpoint(endpointIndex)
	if err != nil {
		return nil, err
	}
	response, err := target.getService().JudgeCase(ctx, request)
	return response, describeFailure(target, err)
}
