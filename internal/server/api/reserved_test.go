package api

import (
	"context"
	"testing"

	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func TestEachReservedProcedureOvertakesBulkWorkWithinItsLimit(t *testing.T) {
	var bulk, urgent []func()
	backend := &Backend{Post: func(callback func()) { bulk = append(bulk, callback) }, PostUrgent: func(callback func()) { urgent = append(urgent, callback) }}
	requireCounts := func(procedure string, requestCount, expectedUrgentCount, expectedBulkCount int) {
		t.Helper()
		ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callerKey{}, caller{procedure: procedure}))
		cancel()
		for range requestCount {
			_, _ = callOnLoop(ctx, backend, func(func(any, error)) {}) // It returns the error of ctx.
		}
		if len(urgent) != expectedUrgentCount || len(bulk) != expectedBulkCount {
			t.Fatalf("after %s, %d callbacks are urgent and %d are not, expected %d and %d", procedure, len(urgent), len(bulk), expectedUrgentCount, expectedBulkCount)
		}
	}
	requireCounts(declogv1connect.DecisionServiceSubmitProcedure, 10, 0, 10)
	requireCounts(declogv1connect.DecisionServiceGetStatusProcedure, reservedCallbackCount+5, reservedCallbackCount, 15)
	requireCounts(declogv1connect.DecisionServiceSubmitActionProcedure, 1, reservedCallbackCount+1, 15)
	requireCounts(declogv1connect.DecisionServiceSubmitClaimProcedure, 1, reservedCallbackCount+2, 15)
	for _, callback := range append(urgent, bulk...) {
		callback()
	}
	bulk, urgent = nil, nil
	requireCounts(declogv1connect.DecisionServiceGetStatusProcedure, 1, 1, 0)
}
