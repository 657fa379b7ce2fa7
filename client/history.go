package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckHistory verifies a saved certificate, and a validator's proof that the log extends the certificate's checkpoint.
// It fails if the log was rolled back or begun anew, or if no validator proves otherwise before ctx ends.
func (c *Client) CheckHistory(ctx context.Context, saved *pb.Certificate) error {
	if _, err := c.verifier.VerifyCertificate(saved); err != nil {
		return fmt.Errorf("the certificate is invalid: %w", err)
	}
	checkpoint := saved.GetCheckpoint().GetHeader().GetCheckpoint()
	request := pageRequest{position: logPosition{nextIndex: checkpoint.GetLogSize(), checkpoint: checkpoint}, maxCount: 1}
	// Lying validators could replay a checkpoint of a history that the others have lost.
	for len(request.avoided) < c.pool.getClaimQuorum() {
		page, err := c.fetchPage(ctx, request)
		if err == nil && slices.Contains(request.avoided, page.source) {
			if clock.Sleep(ctx, minPollInterval) {
				continue
			}
			err = fmt.Errorf("only %d validators prove it, expected %d", len(request.avoided), c.pool.getClaimQuorum())
		}
		if err != nil {
			return fmt.Errorf("the log is not shown to continue the %d entries that the certificate covers: %w", checkpoint.GetLogSize(), err)
		}
		request.avoided = append(request.avoided, page.source)
	}
	return nil
}
