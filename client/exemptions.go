package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ClaimExemptions logs that the client relies on exemptions, and returns that new entry, which is at most 20 s old. Pass its certificate to
// verify.Verifier.AuthorizeExemptions, which checks that a list is the one in force. An empty claimID becomes a random one.
func (c *Client) ClaimExemptions(ctx context.Context, claimID, note string) (*verify.Decision, error) {
	claimID = cmp.Or(claimID, rand.Text())
	return repeatWhileLate(ctx, func() (*verify.Decision, time.Time, error) {
		sentAt := time.Now()
		claim, err := c.buildClaim(pb.ClaimKind_CLAIM_KIND_EXEMPT, claimID, note, nil)
		if err != nil {
			return nil, sentAt, err
		}
		answer, err := c.submitClaim(ctx, claim)
		return answer, sentAt, err
	})
}
