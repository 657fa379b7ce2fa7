package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
)

// ReadProposalFile is ReadProposalFileWithLimit with the limit in force.
func (c *Client) ReadProposalFile(ctx context.Context, path string) (Request, error) {
	return retryWithCurrentLimit(ctx, c, func() (Request, error) {
		return ReadProposalFileWithLimit(path, c.GetLatestEpoch().Parameters.GetMaxBundleBytes())
	})
}

// retryWithCurrentLimit repeats a call that found a bundle too large, after learning of any epoch that has raised the limit.
func retryWithCurrentLimit[T any](ctx context.Context, c *Client, call func() (T, error)) (T, error) {
	result, err := call()
	if !errors.Is(err, bundle.ErrTooLarge) {
		return result, err
	}
	if _, fetchErr := c.GetGovernance(ctx); fetchErr != nil {
		return result, fmt.Errorf("%s in epoch %d; fetch the limit in force: %w", err.Error(), c.GetLatestEpoch().GetEpoch(), fetchErr)
	}
	return call()
}
