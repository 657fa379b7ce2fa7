package client

import (
	"context"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckHistory verifies a saved certificate, and the proofs of more validators than may lie that the log extends the certificate's checkpoint.
// It fails if the log was rolled back or begun anew, or if no validator proves otherwise before ctx ends.
func (c *Client) CheckHistory(ctx context.Context, saved *pb.Certificate) error {
	if _, err := c.verifier.VerifyCertificate(saved); err != nil {
		return fmt.Errorf("the certificate is invalid: %w", err)
	}
	checkpoint := saved.GetCheckpoint().GetHeader().GetCheckpoint()
	// Lying validators could replay a checkpoint of a history that the others have lost.
	if _, err := c.findLogSize(ctx, pageRequest{position: logPosition{checkpoint: checkpoint}}); err != nil {
		return fmt.Errorf("the log is not shown to continue the %d entries that the certificate covers: %w", checkpoint.GetLogSize(), err)
	}
	return nil
}
