//go:build linux

package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestUpgradedLogNeedsAFlagForAnUnprovenWaiver(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	c := unpackCluster(t, executable, "version4", "sigkill")
	for index := range 8 {
		c.startNodes(fmt.Sprint("validator-0", index))
	}
	const waivedCommitIndex = "296"
	c.runCommand("get " + waivedCommitIndex + " --certificate waived.json" + clientFlags)
	const verifyArguments = "verify --genesis cluster/genesis.json "
	for arguments, expectedCode := range map[string]int{
		"waived.json":        11,
		"waived.json --json": 11,
		"waived.json --accept-unproven-waiver=false": 11,
		"waived.json --accept-unproven-waiver":       0,
		// This refusal names the waived lineage too.
		"observed/certificates/sigkill-rationales.json":                          3,
		"observed/certificates/sigkill-rationales.json --accept-unproven-waiver": 3,
	} {
		command := c.buildCommand(t.Context(), verifyArguments+arguments)
		output, _ := command.CombinedOutput() // The exit code has the error.
		namesFlag := strings.Contains(string(output), "--accept-unproven-waiver")
		if code := command.ProcessState.ExitCode(); code != expectedCode || namesFlag != (code == 11) {
			t.Errorf("verify %s exits with %d, expected %d:\n%s", arguments, code, expectedCode, output)
		}
	}
}
