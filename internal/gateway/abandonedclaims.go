package gateway

import (
	"context"
	"strings"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// The grant of a call with an effectTimeout states it in its note. If its instance dies, the next request that it blocks records its result.

const effectTimeoutPrefix = "takes effect within "

func (c *call) getGrantNote() string {
	if c.effectTimeout == 0 {
		return ""
	}
	return effectTimeoutPrefix + c.effectTimeout.String()
}

// closeIfAbandoned reports no error, because the caller's next claim or query shows its effect.
func (e *exchange) closeIfAbandoned(ctx context.Context, grant *verify.Decision) {
	text, hasTimeout := strings.CutPrefix(grant.GetClaim().GetNote(), effectTimeoutPrefix)
	timeout, err := time.ParseDuration(text)
	if hasTimeout && err == nil && grant.Outcome == pb.Outcome_OUTCOME_CLAIMED && e.getAge(grant) > timeout+e.ledgerTimeMargin {
		_, _ = e.cluster.SubmitExclusiveClaim(ctx, buildResult(grant, outcome{kind: pb.ClaimKind_CLAIM_KIND_ENDED, note: "its holder has recorded no result"}))
	}
}

// closeAbandonedClaim is closeIfAbandoned for the last grant of an authorization.
func (e *exchange) closeAbandonedClaim(ctx context.Context, authorizationIndex uint64) {
	var last *verify.Decision
	for entry, err := range e.cluster.Search(ctx, &pb.SearchQuery{ClaimOf: &authorizationIndex}, authorizationIndex) {
		if last = entry; err != nil {
			return
		}
	}
	if last != nil {
		e.closeIfAbandoned(ctx, last)
	}
}
