package client

import (
	"cmp"
	"context"
	"crypto/rand"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ClaimExemptions logs that the client relies on exemptions, and returns that new entry. Pass its certificate to
// verify.Verifier.AuthorizeExemptions, which checks that a list is the one in force. An empty claimID becomes a random one.
func (c *Client) ClaimExemptions(ctx context.Context, claimID, note string) (*verify.Decision, error) {
	claim, err := c.buildClaim(pb.ClaimKind_CLAIM_KIND_EXEMPT, cmp.Or(claimID, rand.Text()), note, nil)
	if err != nil {
		return nil, err
	}
	return c.submitClaim(ctx, claim)
}
