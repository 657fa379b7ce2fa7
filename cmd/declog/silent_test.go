package main

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// A paused validator accepts a TCP connection, but never answers.
func TestStatusDoesNotWaitForItsTimeoutWithAPausedValidator(t *testing.T) {
	c := startStatusCluster(t, 4, scenario.Archive{})
	require.NoError(t, c.Pause(3))
	defer func() { require.NoError(t, c.Resume(3)) }()
	c.waitForStatus(0, `(?s)unreachable: no answer within.*lineage-3 +down`)
	startedAt := time.Now()
	if c.runCommand(0, "status --timeout 1m"); time.Since(startedAt) >= time.Minute {
		t.Error("status waited for its timeout")
	}
}
