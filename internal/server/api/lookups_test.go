package api_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRestrictedSearchProvesNoAbsence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	proposer := c.newClient(t, "proposer", c.endpoints...)
	decision := require.Value(proposer.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	require.ErrorIs(t, getError(proposer.ListExecution(c.ctx, decision)), client.ErrPermission)
	require.ErrorIs(t, getError(proposer.GetLabel(c.ctx, decision)), client.ErrPermission)
	require.ErrorIs(t, getError(proposer.GetByID(c.ctx, [32]byte{1})), client.ErrPermission)
	require.ErrorIs(t, getError(c.client.GetByID(c.ctx, [32]byte{1})), client.ErrNotFound)
	require.ErrorIs(t, getError(c.client.GetLabel(c.ctx, decision)), client.ErrNotFound)
	if execution := require.Value(c.client.ListExecution(c.ctx, decision)); len(execution) != 0 {
		t.Errorf("the execution has %d entries, expected 0", len(execution))
	}
}

func TestLookupOfAResolutionWaits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.waitForEntryEverywhere(t, require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Uncalibrated))).Index)
	request, startedAt := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ResolutionOf{}, WaitMs: 1000, AllowStale: true}, time.Now()
	requireCode(t, "open escalation", getError(connectAs(t, "reader", c.endpoints[0]).GetDecision(c.ctx, request)), connect.CodeNotFound)
	if elapsed := time.Since(startedAt); elapsed < time.Second {
		t.Errorf("the lookup ended after %v, expected wait_ms", elapsed)
	}
}

func TestNewClientSubmitsABundleWithinARaisedLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	parameters := proto.CloneOf(c.Log.Parameters)
	parameters.MaxBundleBytes *= 2
	c.applyOperations(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: parameters}})
	require.NoError(t, c.client.WaitForEpoch(c.ctx, 2))
	request := c.newRequest(0, workload.Uncalibrated)
	request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "large", Kind: "note", Content: make([]byte, maxBundleBytes+1)}}))
	require.NoError(t, getError(c.newClient(t, "proposer", c.endpoints...).Submit(c.ctx, request)))
}

func TestReadCurrentLogDoesNotEndWithAStaleValidatorsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.cutOffValidator(t)
	require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Uncalibrated)))
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	var lastErr error
	for _, err := range c.newClient(t, "reader", c.endpoints[staleIndex]).ReadCurrentLog(ctx, 0) {
		lastErr = err
	}
	require.ErrorIs(t, lastErr, context.DeadlineExceeded)
}
