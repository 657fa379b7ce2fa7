//go:build linux

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// writeVotes writes votes.csv with error-free votes of the current validators. The saved clusters lack their own.
func (c *savedCluster) writeVotes(domain string) {
	c.t.Helper()
	cluster := require.Value(client.Open(require.Value(client.ReadConfig(filepath.Join(c.directory, "cluster/client.toml")))))
	defer cluster.Close()
	validators := require.Value(cluster.GetGovernance(c.t.Context())).Log.Validators
	text := []byte("item_id,domain,truth,validator,lineage,verdict,meets_obligations\n")
	for number := range 6000 {
		truth, verdict := []string{"valid", "invalid"}[number%2], []string{"endorse", "reject"}[number%2]
		for _, validator := range validators {
			text = fmt.Appendf(text, "%d,%s,%s,%s,%s,%s,true\n", number, domain, truth, validator.GetName(), validator.GetLineage(), verdict)
		}
	}
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, "votes.csv"), text, 0o600))
}

// replaceOutdatedProfile requires that the firewall profile of a release before 0.5 commits nothing, and replaces it.
func (c *savedCluster) replaceOutdatedProfile() {
	c.t.Helper()
	const cause = "a failed call of a judge may have lowered its threshold"
	c.requireFailure("submit cluster/examples/commit.json --idempotency-key outdated-profile"+clientFlags, cause)
	c.requireOutput("governance status"+clientFlags, cause)
	c.writeVotes("firewall")
	c.runCommand("governance apply --votes votes.csv" + operatorFlags)
}

func TestUpgradedLogCommitsNoDeletionUntilItsPolicyIsReplaced(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	c := unpackCluster(t, executable, "version5", "sigterm")
	for index := range 8 {
		c.startNodes(fmt.Sprint("validator-0", index))
	}
	c.waitForStoredProposals()

	// Revision 5 takes this location for one outside the resource.
	const resource, content = "dataset/shop.orders", `{"created_before":"2020-01-01T00:00:00Z","reason":"retention"}`
	const change = `"action":"data.delete","resource":"` + resource + `","content":` + content
	writeProposal := func(stores string) {
		var items []string
		for kind, record := range map[string]string{
			"approval":    `{"approver":"user/ann","role":"owner","decision":"approved",` + change + "}",
			"hold-status": `{"resource":"` + resource + `","holds":[]}`,
			"backup": `{"resource":"` + resource + `","status":"verified","snapshot_at":"2024-01-01T00:00:00Z",` +
				stores + `"location":"` + resource + `.backup_2024"}`,
		} {
			require.NoError(t, os.WriteFile(filepath.Join(c.directory, kind+".json"), []byte(record), 0o600))
			c.runCommand("attest " + kind + ".json --current --kind " + kind + " --resource " + resource +
				" --config cluster/client.toml")
			items = append(items, fmt.Sprintf(`{"kind":%q,"file":"%[1]s.json"}`, kind))
		}
		proposal := `{"change":{` + change + `},"evidence":[` + strings.Join(items, ",") + "]}"
		require.NoError(t, os.WriteFile(filepath.Join(c.directory, "delete.json"), []byte(proposal), 0o600))
	}
	const cause = "compares the names of a resource and its backup"
	writeProposal("")
	c.requireFailure("submit delete.json"+clientFlags, cause)
	c.requireFailure("status"+clientFlags, cause)

	c.writeVotes("deletion")
	c.runCommand("governance apply --shipped-policies --votes votes.csv" + operatorFlags)
	c.requireFailure("submit delete.json --idempotency-key without-stores"+clientFlags, "no such key: source_store")
	writeProposal(`"source_store":"shop","backup_store":"shop",`)
	c.requireFailure("submit delete.json"+clientFlags, "value.source_store != value.backup_store")
	writeProposal(`"source_store":"shop","backup_store":"vault",`)
	c.runCommand("submit delete.json --full" + clientFlags)
}
