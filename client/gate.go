package client

import (
	"context"
	"errors"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// AuthorizeChange fetches the decision on a proposal, or the resolution of its escalation, and passes it to ClaimChanges.
// Apply change only if the error is nil. The decision is not nil if it concerns change, even if it authorizes nothing.
func (c *Client) AuthorizeChange(ctx context.Context, proposalID signing.Digest, change *pb.Change, options verify.GateOptions) (*verify.Decision, error) {
	decision, err := c.GetByID(ctx, proposalID)
	if err == nil {
		decision, err = c.FollowEscalation(ctx, decision)
	}
	if err == nil {
		err = decision.CheckChange(change)
	}
	if err != nil {
		return nil, err
	}
	_, err = c.ClaimChanges(ctx, options, decision)
	return decision, err
}

// FollowEscalation returns the resolution of decision if it is a resolved escalation, and otherwise decision.
func (c *Client) FollowEscalation(ctx context.Context, decision *verify.Decision) (*verify.Decision, error) {
	if decision.Outcome != pb.Outcome_OUTCOME_ESCALATED {
		return decision, nil
	}
	resolution, err := c.GetResolution(ctx, decision.Index)
	if errors.Is(err, ErrNotFound) {
		return decision, nil
	}
	return resolution, err
}

// ReadProposalChange returns the change of a proposal file, and reads none of its evidence files.
func ReadProposalChange(path string) (*pb.Change, error) {
	file, err := readProposalFile(path)
	if err != nil {
		return nil, err
	}
	return file.getChange(), nil
}
