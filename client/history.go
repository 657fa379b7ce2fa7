package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckHistory verifies a saved certificate, and the proofs of more validators than may lie that the log extends the certificate's checkpoint.
// It returns ErrForked if the log was rolled back or begun anew, and another error if too few validators answer before ctx ends.
func (c *Client) CheckHistory(ctx context.Context, saved *pb.Certificate) error {
	if _, err := c.verifier.VerifyCertificate(saved); errors.Is(err, genesis.ErrConflictingEpochEnds) {
		return fmt.Errorf("%w: %w", ErrForked, err)
	} else if err != nil {
		return fmt.Errorf("the certificate is invalid: %w", err)
	}
	checkpoint := saved.GetCheckpoint().GetHeader().GetCheckpoint()
	requestProof := func(ctx context.Context, target *endpoint) (logPage, error) {
		page, err := c.requestPage(ctx, target, pageRequest{position: logPosition{nextIndex: math.MaxInt64, checkpoint: checkpoint}})
		if err != nil { // The error of ReadLog does not distinguish a lagging validator from one with a second history.
			if proofErr := checkConsistency(ctx, target.getService(), checkpoint, checkpoint, "the certificate"); errors.Is(proofErr, ErrForked) {
				err = proofErr
			}
		}
		return page, err
	}
	// Lying validators could replay a checkpoint of a history that the others have lost.
	if err := collectAnswers(ctx, c.pool, &answerSet[logPage]{}, c.pool.getAgreementCount, pageHedgeDelay, requestProof); err != nil {
		return fmt.Errorf("the log is not shown to continue the %d entries that the certificate covers: %w", checkpoint.GetLogSize(), err)
	}
	return nil
}
