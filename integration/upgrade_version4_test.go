//go:build linux

package integration

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// TestUpgradeFromVersion4 continues the cluster of testdata/version4/save-cluster.sh with the current source.
func TestUpgradeFromVersion4(t *testing.T) { checkUpgradeWithClaims(t, "version4") }

// TestUpgradeFromVersion5 continues the cluster that the same script saved with release 0.5.
func TestUpgradeFromVersion5(t *testing.T) { checkUpgradeWithClaims(t, "version5") }

func checkUpgradeWithClaims(t *testing.T, version string) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	for _, stop := range []string{"sigterm", "sigkill"} {
		t.Run(stop, func(t *testing.T) {
			c := unpackCluster(t, executable, version, stop)
			c.continueSavedLog(version == "version4")
			c.checkRedactionsOfRationales()

			c.requireOutput("restrictions list"+clientFlags, "firewall/frozen*")
			if entries := c.readLog(); !slices.ContainsFunc(entries, func(entry entrySummary) bool { return cmp.Or(entry.EscalationReason, entry.Outcome) == "observed" }) {
				t.Errorf("log has the entries %v, expected an observation of the release", entries)
			}
			// The claims of the release still accept their results.
			for _, name := range []string{"open", "failed"} {
				certificatePath := "observed/certificates/" + name + ".json"
				c.runCommand("record " + certificatePath + " --applied --claim-id run" + clientFlags)
				index := c.parseEntries(c.runCommand("verify --json --genesis cluster/genesis.json " + certificatePath))[0].Index
				c.requireOutput("explain "+strconv.Itoa(index)+clientFlags, "applied")
			}
			c.requireCommit("after-results")
		})
	}
}

func (c *savedCluster) requireOutput(arguments, expectedText string) {
	c.t.Helper()
	if output := c.runCommand(arguments); !strings.Contains(output, expectedText) {
		c.t.Errorf("declog %s prints\n%s\nexpected %q", arguments, output, expectedText)
	}
}
