package terraform_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// V5-300: an attestor can depend on the absence of the object, whose ARN the plan has as unknown.
func TestCreationOfAnObjectAffectsItsARN(t *testing.T) {
	checkType := func(resourceType, suffix string) error {
		if affects := getDescription(mapLastChange(formatCreation(resourceType, `"name":"alerts"`, `"arn":true`)), "affects"); !strings.Contains(affects, suffix) {
			return errors.New("the change affects only " + affects)
		}
		return nil
	}
	require.NoError(t, checkType("aws_sns_topic", ":alerts"))
	knownbug.ExpectFailure(t, "V5-300", checkType("aws_ecs_cluster", ":cluster/alerts"), "affects only")
}

// The shipped policy refuses an access.grant without an expiry, and operators cannot approve a refusal.
func TestNarrowingToAnotherConditionOperatorIsNoNewGrant(t *testing.T) {
	const condition = `"StringNotEquals":{"aws:RequestedRegion":"us-east-1"}`
	require.NoError(t, checkNarrowing(t, condition, `"StringNotEquals":{"aws:RequestedRegion":["us-east-1","us-east-2"]}`))
	knownbug.ExpectFailure(t, "V5-351", checkNarrowing(t, condition, `"StringEquals":{"aws:RequestedRegion":"eu-west-1"}`), "maps to access.grant")
}
