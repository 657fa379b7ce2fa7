package client

import (
	"context"
	"fmt"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// GetLabel returns the entry in which operators labelled decision as harmful or valid, or ErrNotFound.
// It needs the reader role.
func (c *Client) GetLabel(ctx context.Context, decision *verify.Decision) (*verify.Decision, error) {
	endTimeMs := decision.Entry.GetLedgerTimeMs() + governance.ResolutionWindowMs
	for label, err := range c.Search(ctx, &pb.SearchQuery{LabelOf: &decision.Index, EndTimeMs: endTimeMs}, decision.Index) {
		return label, err
	}
	if err := c.requireReaderRole(ctx, "labels"); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: entry %d has no label", ErrNotFound, decision.Index)
}
