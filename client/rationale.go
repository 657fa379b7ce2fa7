package client

import (
	"context"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// RationaleReference names the free text behind one vote.
type RationaleReference = verify.RationaleReference

// ListRationales returns the rationale digests that validators signed with their votes on a decision.
// It fetches the full certificate.
func (c *Client) ListRationales(ctx context.Context, decision *verify.Decision) ([]RationaleReference, error) {
	decision, err := c.GetFullCertificate(ctx, decision)
	if err != nil {
		return nil, err
	}
	return verify.ListRationales(decision.Certificate)
}

// Rationale is the free text behind one vote.
type Rationale struct {
	// Text is verified against the digest that the voter signed.
	Text []byte
	// AwaitsDispersal is the answering validator's statement that the text is not yet durable.
	AwaitsDispersal bool
}

// ReadRationale asks the voter first if the endpoints are in the order of genesis. Every validator serves a durable text.
func (c *Client) ReadRationale(ctx context.Context, reference RationaleReference) (Rationale, error) {
	send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (Rationale, error) {
		response, err := target.getService().GetRationale(ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &reference.Index})
		if err == nil && !reference.MatchesText(response.GetText(), response.GetLeaves()) {
			return Rationale{}, newVerificationError("rationale does not have digest %s", reference.Digest)
		}
		return Rationale{response.GetText(), response.GetAwaitsDispersal()}, c.confirmRedaction(ctx, err, &pb.GetEvidenceRequest{Index: reference.Index})
	}
	first, _ := c.pool.getEndpoint(reference.Validator) // Without such an endpoint, there is no preference.
	return execute(ctx, c.pool, operation[Rationale]{send: send, hedgeDelay: baseHedgeDelay, first: first, agreementCount: c.pool.countValidators()})
}

// GetRationale returns the text of ReadRationale.
func (c *Client) GetRationale(ctx context.Context, reference RationaleReference) ([]byte, error) {
	rationale, err := c.ReadRationale(ctx, reference)
	return rationale.Text, err
}

// FindRationale returns the rationale of one of voters, or ErrNotFound if none has signed one.
func (c *Client) FindRationale(ctx context.Context, decision *verify.Decision, voters validatorset.Set) (string, error) {
	references, err := c.ListRationales(ctx, decision)
	if err != nil {
		return "", err
	}
	err = fmt.Errorf("%w: no such vote of entry %d has a rationale", ErrNotFound, decision.Index)
	var text []byte
	for _, reference := range references {
		if err != nil && voters.Contains(reference.Validator) {
			text, err = c.GetRationale(ctx, reference)
		}
	}
	return string(text), err
}
