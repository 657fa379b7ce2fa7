package main

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// TestRollingUpgrade builds the executable. This test reports an outdated patch without that delay.
func TestPatchesApply(t *testing.T) {
	t.Parallel()
	_, err := applyPatches("../../..")
	require.NoError(t, err)
}
