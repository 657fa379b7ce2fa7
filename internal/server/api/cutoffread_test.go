package api_test

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestCutOffValidatorServesNoEntryToARevokedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.waitForEntryEverywhere(t, require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid))).Index)
	reader := connectWithoutRetries(t, "reader", c.endpoints[staleIndex])
	require.NoError(t, callUntilNoStall(c.ctx, func() error { return getError(reader.GetDecision(c.ctx, selectIndex(0))) }))
	c.cutOffValidator(t)
	c.applyOperations(newRegistration("reader", "other-key", pb.Role_ROLE_READER))
	var violation error
	if _, err := reader.GetDecision(c.ctx, selectIndex(0)); err == nil {
		violation = errors.New("the revoked key has read entry 0")
	}
	knownbug.ExpectFailure(t, "P12", violation, "has read entry 0")
}
