package terraform_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// The shipped policy refuses an access.grant without an expiry, and operators cannot approve a refusal.
func TestNarrowingToAnotherConditionOperatorIsNoNewGrant(t *testing.T) {
	const condition = `"StringNotEquals":{"aws:RequestedRegion":"us-east-1"}`
	require.NoError(t, checkNarrowing(t, condition, `"StringNotEquals":{"aws:RequestedRegion":["us-east-1","us-east-2"]}`))
	knownbug.ExpectFailure(t, "V5-351", checkNarrowing(t, condition, `"StringEquals":{"aws:RequestedRegion":"eu-west-1"}`), "maps to access.grant")
}
