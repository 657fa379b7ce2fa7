//go:build linux

package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// readDurableRationales waits until each rationale of the entry is readable and durable.
func (c *savedCluster) readDurableRationales(index int) []audit.Rationale {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		var output struct{ Rationales []audit.Rationale }
		printed, err := c.buildCommand(c.t.Context(), fmt.Sprint("rationale --json ", index, clientFlags, " --timeout 20s")).Output()
		require.NoError(c.t, json.Unmarshal(printed, &output))
		if hasError := slices.ContainsFunc(output.Rationales, func(r audit.Rationale) bool { return r.Error != "" }); hasError != (err != nil) {
			c.t.Fatalf("the command has the error %v with the rationales %+v", err, output.Rationales)
		}
		if !slices.ContainsFunc(output.Rationales, func(r audit.Rationale) bool { return r.Text == "" || r.AwaitsDispersal }) {
			return output.Rationales
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("entry %d has the rationales %+v, expected durable texts", index, output.Rationales)
		}
	}
}

func (c *savedCluster) waitForConversion() {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		status, _ := c.buildCommand(c.t.Context(), "status --json"+clientFlags).Output() // An unreachable validator sets the exit code.
		if strings.Contains(string(status), `"unconverted_entries":0`) && !strings.Contains(string(status), "unconverted_validators") {
			break
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("status is %s, expected no unconverted validator", status)
		}
	}
}

// listReadableRefusals omits those that the release has redacted.
func (c *savedCluster) listReadableRefusals() (indexes []int) {
	for _, entry := range c.readLog() {
		if entry.Outcome == "refused" && c.buildCommand(c.t.Context(), fmt.Sprint("evidence ", entry.Index, clientFlags)).Run() == nil {
			indexes = append(indexes, entry.Index)
		}
	}
	return indexes
}

// In the end, the voters of some texts are stopped, and no validator has an object that the release wrote for rationales.
func TestRationalesOfEachReleaseAreConvertedAndStayRedactable(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	for _, path := range require.Value(filepath.Glob("testdata/version[1-3]")) { // Later releases wrote bundles.
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := unpackCluster(t, executable, filepath.Base(path), "sigkill")
			switch filepath.Base(path) {
			case "version1":
				c.formatNodes("observed/certificates/genesis-commit-receipt.json")
			case "version2":
				c.formatNodes("observed/last-receipt.json")
			}
			stopNode := map[string]func(){}
			for _, directory := range require.Value(filepath.Glob(filepath.Join(c.directory, "cluster/nodes/*"))) {
				stopNode[filepath.Base(directory)] = c.startNodes(filepath.Base(directory))
			}
			c.waitForStoredProposals()
			indexes, converted := c.listReadableRefusals(), map[int][]audit.Rationale{}
			for _, index := range indexes {
				converted[index] = c.readDurableRationales(index)
			}
			oldObjects := require.Value(filepath.Glob(filepath.Join(c.directory, "cluster/nodes/*/data/archive/*/*/*-rationales-*")))
			if t.Logf("%d refusals, %d objects with rationales", len(indexes), len(oldObjects)); len(indexes) < 2 || len(converted[indexes[0]]) == 0 || len(oldObjects) == 0 {
				t.Fatal("expected at least two refusals, and archived rationales")
			}

			c.waitForConversion()
			for _, object := range oldObjects {
				require.NoError(t, os.Remove(object))
			}
			stopNode[converted[indexes[0]][0].Validator]()
			for _, index := range indexes {
				if actual := c.readDurableRationales(index); !slices.Equal(actual, converted[index]) {
					t.Errorf("entry %d has the rationales %+v, expected %+v", index, actual, converted[index])
				}
			}
			redacted := indexes[len(indexes)-1]
			if filepath.Base(path) == "version1" {
				c.runCommand("governance apply --upgrade" + operatorFlags)
			}
			c.runCommand(fmt.Sprintf("redact %d --all-items --from %[1]d --to %[1]d%s", redacted, operatorFlags))
			c.requireFailure(fmt.Sprint("rationale ", redacted, clientFlags), "redacted")
		})
	}
}

func TestValidatorIsRemovedOnlyAfterItHasConvertedItsRationales(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	c := unpackCluster(t, executable, "version3", "sigkill")
	var names []string
	for _, entry := range require.Value(os.ReadDir(filepath.Join(c.directory, "cluster/nodes"))) {
		names = append(names, entry.Name())
	}
	const removedName = "validator-01"
	otherNames := slices.DeleteFunc(names, func(name string) bool { return name == removedName })
	removal := "governance apply --allow-uncalibrated --remove-member " + removedName + operatorFlags + " --timeout 40s"
	c.startNodes(otherNames...)
	c.waitForFailure(removal, "the removal of "+removedName+" could lose rationales")
	redaction := fmt.Sprintf("redact %d --all-items --from %[1]d --to %[1]d%s", c.listReadableRefusals()[0], operatorFlags)
	for _, command := range []string{removal + " --force", redaction} {
		c.requireFailure(command, "the action could lose rationales")
	}
	c.runCommand(redaction + " --abandon-rationales")

	stopRemoved := c.startNodes(removedName)
	c.waitForConversion()
	stopRemoved()
	c.runCommand(removal)
}

// removeUnconvertedValidator upgrades a cluster of release 0.3 without that validator. Unless keepsPages, only its disk has its rationales.
func removeUnconvertedValidator(t *testing.T, removedName string, keepsPages bool) *savedCluster {
	require.SkipIfShort(t)
	executable := buildExecutable(t)
	lockClusterAddresses(t)
	c := unpackCluster(t, executable, "version3", "sigterm")
	if !keepsPages {
		for _, page := range require.Value(filepath.Glob(filepath.Join(c.directory, "cluster/nodes/*/data/archive/*/*/*-rationales-page-*"))) {
			require.NoError(t, os.Remove(page))
		}
	}
	for _, entry := range require.Value(os.ReadDir(filepath.Join(c.directory, "cluster/nodes"))) {
		if entry.Name() != removedName {
			c.startNodes(entry.Name())
		}
	}
	c.waitForStoredProposals()
	c.runCommand("governance apply --allow-uncalibrated --force --abandon-rationales --remove-member " + removedName + operatorFlags)
	return c
}

func TestChangeNeedsNoDepartedValidatorWhoseEarlierRationalesAreDurable(t *testing.T) {
	t.Parallel()
	c := removeUnconvertedValidator(t, "validator-01", true)
	c.runCommand("governance apply --parameter cooldown_ms=50m" + operatorFlags)
	for _, index := range c.listReadableRefusals() {
		c.readDurableRationales(index)
	}
}

func TestHandoverWaitsForTheEarlierRationalesOfADepartedValidator(t *testing.T) {
	t.Parallel()
	const removedName = "validator-01"
	c := removeUnconvertedValidator(t, removedName, false)
	c.waitForFailure("governance apply --parameter cooldown_ms=50m"+operatorFlags+" --timeout 30s", "the next epoch would end the previous handover")
	if output := c.runCommand("member handover --abandon-rationales" + clientFlags); strings.Contains(output, "can be shut down") {
		t.Errorf("handover prints\n%s\nexpected that the rationales are abandoned", output)
	}
	c.waitForFailure("member handover"+clientFlags+" --timeout 10s", "has not handed over its rationales")

	stopRemoved := c.startNodes(removedName)
	if output := c.runCommand("member handover" + clientFlags); !strings.Contains(output, removedName+" can be shut down") {
		t.Errorf("handover prints\n%s\nexpected that %s can be shut down", output, removedName)
	}
	stopRemoved()
	for _, index := range c.listReadableRefusals() {
		c.readDurableRationales(index)
	}
}
