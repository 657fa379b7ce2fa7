package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"
	admissionv1 "k8s.io/api/admission/v1"

	"github.com/pilgrim-cloud/declog/emergency"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const networkPolicyCall = "POST /migrations/peers"

var requestPathPattern = regexp.MustCompile(`emergency request (\S+)`)

// mapToNetworkPolicy gives a tool a change that an emergency authorization can cover, and that escalates.
func mapToNetworkPolicy(config *Config) {
	tool := config.HTTP["api"].Tools["migrate"]
	tool.Action, tool.Content = "kubernetes.update", `{"api_version": "networking.k8s.io/v1", "kind": "NetworkPolicy"}`
	config.HTTP["api"].Tools["migrate"] = tool
}

// authorizeRequest places an authorization for the request that answer names.
func (f *fixture) authorizeRequest(answer string) {
	f.t.Helper()
	requireText(f.t, answer, "emergency request")
	path := requestPathPattern.FindStringSubmatch(answer)[1]
	log := require.Value(f.admin.GetGovernance(f.t.Context())).Log
	draft := require.Value(emergency.Draft(log, require.Value(emergency.ReadRequest(path)), "incident", time.Hour))
	for _, keyPath := range f.deployment.ListOperatorKeyPaths(log) {
		require.NoError(f.t, draft.Sign(require.Value(signing.ReadKeyFile(keyPath))))
	}
	require.NoError(f.t, draft.WriteFile(filepath.Join(path, "../../authorizations", filepath.Base(path))))
}

// waitForEmergencyResult returns the outcome of the result of the fixture's one emergency entry.
func (f *fixture) waitForEmergencyResult(pattern string) (result pb.Outcome) {
	f.waitUntil(func() bool {
		query := &pb.SearchQuery{Resource: pattern, Outcome: pb.Outcome_OUTCOME_EMERGENCY}
		for entry, err := range f.admin.Search(f.t.Context(), query, 0) {
			require.NoError(f.t, err)
			result = f.waitForResult(entry.Index).Outcome
		}
		return result != pb.Outcome_OUTCOME_UNSPECIFIED
	})
	return result
}

func TestEmergencyCallIsForwardedOnceByAllInstances(t *testing.T) {
	f := newFixture(t)
	first := f.startFaultyInstance(&faultyCluster{emergencyPath: t.TempDir()}, mapToNetworkPolicy)
	second := f.startFaultyInstance(&faultyCluster{}, mapToNetworkPolicy)
	pending := first.requireStatus(statusPending, networkPolicyCall)
	f.authorizeRequest(pending.body)
	second.requireStatus(statusPending, networkPolicyCall)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			received := require.Value(first.sendRequest(t.Context(), networkPolicyCall))
			if isMarked := received.header.Get(
				emergencyHeader,
			) != ""; isMarked != (received.status == statusForwarded) {
				t.Errorf("status is %q and the headers are %v", received.status, received.header)
			}
		})
	}
	group.Wait()
	requireEqual(t, f.waitForEmergencyResult(f.prefix+"/*"), pb.Outcome_OUTCOME_APPLIED)
	f.resolveEscalation(pending.entry, true)
	first.requireStatus(statusCompleted, networkPolicyCall)
	second.requireStatus(statusCompleted, networkPolicyCall)
	f.requireCounts(1, 1)
}

func TestEmergencyCallWithoutAResultIsUnknownAtOtherInstances(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusBadGateway) }
	first := f.startFaultyInstance(&faultyCluster{emergencyPath: t.TempDir()}, mapToNetworkPolicy)
	f.authorizeRequest(first.requireStatus(statusPending, networkPolicyCall).body)
	claimID := gjson.Get(first.requireStatus(statusUnknown, networkPolicyCall).body, "claim_id").Str
	first.requireStatus(statusUnknown, networkPolicyCall)
	f.waitUntil(func() bool {
		_, err := first.gateway.pipeline.emergency.AppendRecords(t.Context(), f.admin)
		return err == nil
	})
	second := f.startFaultyInstance(&faultyCluster{}, mapToNetworkPolicy)
	second.requireStatusAfterWait(statusUnknown, claimID, networkPolicyCall)
	require.Value(f.admin.RecordExclusiveResult(t.Context(), claimID, true, "checked"))
	second.requireStatus(statusCompleted, networkPolicyCall)
	f.requireCounts(1, 1)
}

func TestEmergencyAuthorizationDoesNotRepeatAnExecutedCall(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{emergencyPath: t.TempDir()}, mapToNetworkPolicy)
	pending := gateway.requireStatus(statusPending, networkPolicyCall)
	approvalIndex := f.resolveEscalation(pending.entry, true)
	gateway.requireStatus(statusForwarded, networkPolicyCall)
	f.waitForResult(approvalIndex)
	f.authorizeRequest(pending.body)
	gateway.requireStatus(statusCompleted, networkPolicyCall)
	f.requireCounts(1, 1)
}

// The log answers no exclusive claim, which an ordinary MCP write needs also for its cancellation.
func TestEmergencyPassesAToolCallAndAnAdmissionWithoutClaims(t *testing.T) {
	f := &mcpFixture{fixture: newFixture(t)}
	f.restartServer()
	remote := httptest.NewServer(f.handler.Load())
	t.Cleanup(remote.Close)
	cluster := &faultyCluster{emergencyPath: t.TempDir()}
	cluster.injectFault = func(pb.ClaimKind, bool) error { return context.DeadlineExceeded }
	clusterName := filepath.Base(f.prefix)
	gateway := f.startFaultyInstance(cluster, func(config *Config) {
		tool := ToolConfig{
			Action:   "access.revoke",
			Resource: fmt.Sprintf(`"%s/" + arguments.name`, f.prefix),
			Content:  "{}",
		}
		config.MCP = map[string]ServerConfig{"files": {URL: remote.URL, Tools: map[string]ToolConfig{"write": tool}}}
		config.Kubernetes = map[string]KubernetesConfig{clusterName: {APIServer: "ann", RequestTimeoutSeconds: 0.01}}
	})
	agent := require.Value(newUpstreamClient(&gateway.gateway.config,
		ServerConfig{URL: gateway.baseURL + "/mcp/files", TokenFile: "ann.token"}))
	transport := &mcp.StreamableClientTransport{Endpoint: agent.origin, HTTPClient: agent.Client}
	f.session = require.Value(
		mcp.NewClient(&mcp.Implementation{Name: "agent"}, nil).Connect(t.Context(), transport, nil),
	)
	t.Cleanup(func() { f.session.Close() })
	f.authorizeRequest(f.requireToolStatus(statusUnavailable, "write", "role", nil))
	f.requireToolStatus(statusForwarded, "write", "role", nil)
	f.requireToolStatus(statusCompleted, "write", "role", nil)
	requireEqual(t, f.waitForEmergencyResult(f.prefix+"/*"), pb.Outcome_OUTCOME_APPLIED)
	f.requireCounts(0, 1)

	sendReview := func(target, current, requested string) gjson.Result {
		review := admissionv1.AdmissionReview{Request: buildAdmissionRequest(target, current, requested)}
		review.APIVersion, review.Request.UserInfo.Username = "admission.k8s.io/v1", "ann"
		review.Request.Kind.Group, review.Request.Kind.Version, review.Request.Kind.Kind = "networking.k8s.io", "v1", "NetworkPolicy"
		body := strings.NewReader(string(require.Value(json.Marshal(review))))
		request, recorder := httptest.NewRequest(
			http.MethodPost,
			"/kubernetes/"+clusterName,
			body,
		), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+annToken)
		gateway.gateway.routes.ServeHTTP(recorder, request)
		return gjson.Get(recorder.Body.String(), "response")
	}
	const object, update = "team/networkpolicies.networking.k8s.io/peers", `{"spec":{"ingress":[{}]}}`
	f.authorizeRequest(sendReview("UPDATE "+object, "{}", update).Get("status.message").Str)
	requireEqual(t, sendReview("UPDATE "+object, "{}", update).Get("allowed").Bool(), true)
	requireText(t, sendReview("UPDATE "+object, "{}", update).Get("status.message").Str, "has already passed")
	requireEqual(t, f.waitForEmergencyResult("kubernetes/"+clusterName+"/*"), pb.Outcome_OUTCOME_UNCONFIRMED)
	deletion := sendReview("DELETE "+object, "{}", "null")
	requireEqual(t, deletion.Get("allowed").Bool() || requestPathPattern.MatchString(deletion.Raw), false)
}

// The mark stands for a request that passed the call while this one was waiting for the log.
func TestGrantAfterAnEmergencyPassForwardsNothing(t *testing.T) {
	f := newFixture(t)
	cluster := &faultyCluster{emergencyPath: t.TempDir()}
	gateway := f.startFaultyInstance(cluster, mapToNetworkPolicy)
	pending := gateway.requireStatus(statusPending, networkPolicyCall)
	request := require.Value(emergency.ReadRequest(requestPathPattern.FindStringSubmatch(pending.body)[1]))
	cluster.afterClaim = func() {
		action := &pb.Action{Body: &pb.Action_Emergency{Emergency: request}}
		require.NoError(t, gateway.gateway.pipeline.emergency.MarkCall(action))
	}
	f.resolveEscalation(pending.entry, true)
	gateway.requireStatus(statusUnknown, networkPolicyCall)
	f.requireCounts(1, 0)
}
