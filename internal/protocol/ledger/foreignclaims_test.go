package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// V5-491: a gateway forwards a call under observation with a claim that names no authorization.
func TestGrantWithoutAnAuthorizationDeniesForeignClaims(t *testing.T) {
	h := newExecutionHarness(t)
	grant := h.requireExclusive(accepted, acquireKind, nil)
	h.requireClaim(executionIDUsed, "executor", h.commitExecution("call"))
	h.requireExclusive(accepted, pb.ClaimKind_CLAIM_KIND_STARTED, grant)
	h.requireClaim(executionIDUsed, "executor", h.commitExecution("call"))
}

// V5-491.
func TestNoResultOrExpiryOfAForeignGrantFreesTheExecutionID(t *testing.T) {
	for _, kind := range []pb.ClaimKind{resultApplied, resultFailed, pb.ClaimKind_CLAIM_KIND_ABORTED} {
		t.Run(kind.String(), func(t *testing.T) {
			h := newExecutionHarness(t)
			first, second := h.commitExecution("call"), h.commitExecution("call")
			h.requireClaim(accepted, "executor", first)
			h.requireAnswer(accepted, kind, "executor", first)
			h.requireClaim(executionIDUsed, "executor", second)
			h.requireClaim(executionIDUsed, proposerName, second)
			h.runFor(3 * executionWindowMs)
			later := h.commitExecution("call")
			h.requireClaim(executionIDUsed, "executor", later)
			h.requireExclusive(keyClosed, acquireKind, nil, later)
		})
	}
}

// V5-491.
func TestOneOfTwoClaimsOfAnExecutionIDInOneBlockIsGranted(t *testing.T) {
	for name, isExclusiveFirst := range map[string]bool{"exclusive first": true, "foreign first": false} {
		t.Run(name, func(t *testing.T) {
			h := newExecutionHarness(t)
			first, second := h.commitExecution("call"), h.commitExecution("call")
			exclusive := h.signExclusiveClaim(acquireKind, proposerName, nil, first)
			if foreign := h.signClaim(acquireKind, "executor", second); isExclusiveFirst {
				h.queueClaims(2, exclusive, foreign)
			} else {
				h.queueClaims(2, foreign, exclusive)
			}
			entries, grantCount := h.executeBlock(0).Entries, 0
			for _, entry := range entries {
				if entry.Entry.GetClaim().GetDenial() == accepted {
					grantCount++
				}
			}
			requireEqual(t, "answers", len(entries), 2)
			requireEqual(t, "grants", grantCount, 1)
		})
	}
}
