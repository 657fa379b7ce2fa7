package gateway

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// The grant of a call with an effectTimeout states it in its note. If its instance dies, the next request that it blocks records its result.

const (
	effectTimeoutPrefix  = "takes effect within "
	maxConcurrentResults = 16
)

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

// openAdmissions has the grants with an effectTimeout whose results the cursor has not reached.
type openAdmissions struct {
	cursor logCursor

	mutex  sync.Mutex
	grants map[string]*verify.Decision
}

// closeAbandonedClaims is closeIfAbandoned for all open grants of this client. The ledger names no blocking entry if there are several.
func (e *exchange) closeAbandonedClaims(ctx context.Context) {
	if e.advanceCursor(ctx, &e.admissions.cursor) != nil {
		return
	}
	e.admissions.mutex.Lock()
	grants := slices.Collect(maps.Values(e.admissions.grants))
	e.admissions.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(maxConcurrentResults)
	for _, grant := range grants {
		group.Go(func() error {
			e.closeIfAbandoned(ctx, grant)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// indexAdmissions omits old grants, because a claim without a result blocks for at most two execution windows.
func (p *pipeline) indexAdmissions(ctx context.Context, firstIndex uint64) error {
	current, err := p.cluster.GetRecentConfiguration(ctx)
	if err != nil {
		return err
	}
	maxAge := 2*time.Duration(current.Parameters.GetExecutionWindowMs())*time.Millisecond + p.ledgerTimeMargin
	for entry, err := range p.searchRecent(ctx, &pb.SearchQuery{Client: p.clientName}, firstIndex, maxAge) {
		if err != nil {
			return err
		} else if claim := entry.GetClaim(); claim.GetIsExclusive() && entry.CheckAccepted() == nil {
			p.admissions.applyEntry(entry)
		}
	}
	return nil
}

func (a *openAdmissions) applyEntry(entry *verify.Decision) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if claim := entry.GetClaim(); entry.Outcome == pb.Outcome_OUTCOME_CLAIMED && strings.HasPrefix(claim.GetNote(), effectTimeoutPrefix) {
		a.grants[claim.GetClaimId()] = entry
	} else {
		delete(a.grants, claim.GetClaimId())
	}
}
