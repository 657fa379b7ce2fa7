package node_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
)

// enableMonitoring returns the URL of validator 0's monitoring server.
func enableMonitoring(t *testing.T, configPath string) string {
	port, err := ports.Reserve(1)
	require.NoError(t, err)
	config, err := node.ReadConfig(configPath)
	require.NoError(t, err)
	config.MonitoringListen = fmt.Sprintf("127.0.0.1:%d", port)
	require.NoError(t, tomlfile.Write(configPath, config))
	return "http://" + config.MonitoringListen
}

// waitForResponse returns the first body that comes with the status code and contains all of expected.
func waitForResponse(t *testing.T, url string, code int, expected ...string) string {
	t.Helper()
	var last string
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		response, err := http.Get(url)
		if err != nil {
			last = err.Error()
			continue
		}
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		last = string(body)
		isExpected := response.StatusCode == code
		for _, part := range expected {
			isExpected = isExpected && strings.Contains(last, part)
		}
		if isExpected {
			return last
		}
	}
	t.Fatalf("%s did not return status %d with %q; the last response was:\n%s", url, code, expected, last)
	return ""
}

// scrapeAfterExamples starts a cluster, submits the examples and returns them with the metrics of validator 0.
func scrapeAfterExamples(t *testing.T) (requests []client.Request, metrics string) {
	deployment := createDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	url := enableMonitoring(t, deployment.GetNodeConfigPath(0))
	config, err := client.ReadConfig(deployment.GetClientConfigPath())
	require.NoError(t, err)
	// An address that genesis lacks keeps the client from using other members.
	config.Endpoints = []string{strings.Replace(config.Endpoints[0], "127.0.0.1", "localhost", 1)}
	require.NoError(t, client.WriteConfig(deployment.GetClientConfigPath(), config))
	c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
	waitForResponse(t, url+"/readyz", http.StatusOK)
	for _, name := range []string{"commit", "refuse", "escalate"} {
		request, err := client.ReadProposalFile(deployment.GetExamplePath(name))
		require.NoError(t, err)
		_, err = c.Submit(ctx, request)
		require.NoError(t, err)
		requests = append(requests, request)
	}
	return requests, waitForResponse(t, url+"/metrics", http.StatusOK,
		"declog_escalations_open 1\n", "declog_escalations_index_complete 1\n", `declog_build_info{version="`,
		"declog_ready 1\n", "declog_log_entries 3\n", "declog_quorum_margin_validators 1\n", "declog_least_redundancy_shards",
		`,outcome="committed",reason=""} 1`, `,outcome="refused",reason=""} 1`,
		`declog_decisions_total{domain="",outcome="escalated",reason="uncalibrated"} 1`,
		`reason="",verdict="endorse"} 1`, `reason="",verdict="reject"} 1`, `declog_requests_total{code="ok",method="Submit"} 3`,
		`declog_lineage_responsive_validators{lineage="lineage-3"} 1`, `declog_domain_state{domain="firewall",state="active"} 1`)
}

func TestMetricsCountDecisionsAndNameNoResource(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	requests, metrics := scrapeAfterExamples(t)
	for _, request := range requests {
		if resource := request.Change.GetResource(); strings.Contains(metrics, resource) {
			t.Errorf("the metrics contain the resource %q", resource)
		}
	}
	if strings.Contains(metrics, "declog_wal_fsync_duration_seconds_count 0\n") {
		t.Error("no fsync was observed")
	}
}

func TestValidatorWithoutQuorumIsLiveButNotReady(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	url := enableMonitoring(t, deployment.GetNodeConfigPath(0))
	startNodes(t, deployment, vfs.NewMem())
	waitForResponse(t, url+"/readyz", http.StatusServiceUnavailable, "catching up")
	waitForResponse(t, url+"/livez", http.StatusOK)
	waitForResponse(t, url+"/metrics", http.StatusOK, "declog_ready 0\n")
}
