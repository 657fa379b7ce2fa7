package readcmd

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestAuditOfNoEntryPassesOnlyIfAllHaveExpired(t *testing.T) {
	t.Parallel()
	progress := &audit.Progress{FirstIndex: 513, NextIndex: 513}
	require.NoError(t, checkAuditResult(progress, 513, 0))
	require.ErrorContains(t, checkAuditResult(progress, 0, 0), "no entry with index 513")
	require.ErrorContains(t, checkAuditResult(progress, 513, 514), "no entry with index 513")
}
