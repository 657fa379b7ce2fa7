package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// useReusableApprovals installs policies that an earlier release has accepted.
func (s *testServer) useReusableApprovals() {
	s.log.Store(buildLog(func(configuration *pb.Configuration) {
		for _, policy := range configuration.GetPolicies() {
			for _, obligation := range policy.GetObligations() {
				obligation.SingleUse = false
			}
		}
	}))
}

func TestApprovalRulesDoNotDependOnThePolicy(t *testing.T) {
	approvedAt := time.Now().Add(-365 * 24 * time.Hour).Truncate(time.Second)
	record := fmt.Sprintf(`echo '{"approver":"user/eve","approved_at":%q}'`, approvedAt.Format(time.RFC3339))
	s := startServer(t, formatCommand("approval", record)+formatCommand("identity", record))
	s.useReusableApprovals()
	items := require.Value(s.collector.CollectEvidence(t.Context(), s.log.Load(), grant, "")).ListItems()
	if len(items) != 2 {
		t.Fatalf("the evidence has %d items, expected 2", len(items))
	}
	for _, item := range items {
		if !item.Attestation.GetSingleUse() || item.Attestation.GetIssuedAtMs() != approvedAt.UnixMilli() {
			t.Errorf("kind %s has the attestation {%v}, expected single_use and the time %d", item.Kind, item.Attestation, approvedAt.UnixMilli())
		}
	}
	s = startServer(t, identityCommand+standingApproval)
	s.requireUnmet(grant, "")
	s.useReusableApprovals()
	// These policies change the log's ID. Under the default one, the other attestor's signature would fail too.
	_, err := s.collector.CollectEvidence(t.Context(), s.log.Load(), grant, "")
	require.ErrorContains(t, err, `obligation "owner_approval" lacks single_use`)
}

func TestNobodyApprovesTheirOwnChange(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("approval", "cat approval.json")+standingApproval)
	writeApproval := func(decision, members string) {
		s.writeFile("approval.json", fmt.Sprintf(`{"decision":%q,"approved_at":%q,"role":"owner","action":"access.grant","resource":%q,"content":%s,%s}`,
			decision, formatTime(-time.Hour), grant.GetResource(), grant.GetContent(), members))
	}
	for _, members := range []string{`"approver":"oidc:eve"`, `"approver":"User/Eve"`, `"approver":"eve"`, `"approver":"client"`, `"approver":"arn:aws:iam::111122223333:user/eve"`,
		`"approver":"u17","approver_identities":["oidc:eve"]`} {
		writeApproval("approved", members)
		_, err := s.collectEvidence(grant, "oidc:eve")
		require.ErrorContains(t, err, "matches the client")
	}
	writeApproval("approved", `"approver":"arn:aws:iam::111122223333:user/steve"`)
	s.requireUnmet(grant, "oidc:eve")
	writeApproval("approved", `"approver":"user/evelyn"`)
	s.requireUnmet(grant, "oidc:eve")
	writeApproval("approved", `"approver":"u17","approver_identities":["github:repo:eve/tools:ref:main"]`)
	s.requireUnmet(grant, "github:repo:example/payments:ref:main")
	writeApproval("denied", `"approver":"oidc:eve"`)
	s.requireUnmet(grant, "oidc:eve", "owner_approval")

	s.writeFile("approval.json", "[]")
	s.requireUnmet(grant, "anna")
	if item := require.Value(s.collectEvidence(grant, "ann")).ListItems()[0]; item.Kind == "approval" {
		t.Errorf("the standing approval of user/ann covers the caller ann: %s", item.Content)
	}
	_, _, err := openServer(t, withoutIdentities)
	require.ErrorContains(t, err, "approver_identities or callers is required")
}

func TestEmptyListIsRefused(t *testing.T) {
	for key, table := range map[string]string{
		"clients": standingApproval, "callers": standingApproval, "approver_identities": withoutIdentities, "actions": identityCommand, "resources": identityCommand,
		"hold_keys": "[[kubernetes]]\ncluster = 'a'\nurl = 'http://127.0.0.1'\n",
	} {
		_, _, err := openServer(t, table+key+" = []")
		require.ErrorContains(t, err, key+" is an empty list")
	}
}

// V5-273.
func TestNobodyApprovesAGrantToThemselves(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("approval", "cat approval.json")+standingApproval)
	buildGrantTo := func(principal string) *pb.Change { return buildGrant(grant.GetResource(), principal, 1) }
	s.writeFile("approval.json", "[]")
	for principal, isApproved := range map[string]bool{"arn:aws:iam::111122223333:user/ann": false, "oidc:ann": false, "user/anna": true} {
		if items := require.Value(s.collectEvidence(buildGrantTo(principal), "eve")).ListItems(); (items[0].Kind == "approval") != isApproved {
			t.Errorf("the standing approval of user/ann covers a grant to %s: %t", principal, !isApproved)
		}
	}
	s.writeFile("approval.json", fmt.Sprintf(`{"decision":"approved","approved_at":%q,"approver":"arn:aws:iam::111122223333:user/carl"}`, formatTime(-time.Hour)))
	_, err := s.collectEvidence(buildGrantTo("user/carl"), "eve")
	require.ErrorContains(t, err, "to which the change grants access")
	require.Value(s.collectEvidence(buildGrantTo("user/carla"), "eve"))

	const content = `{"object":{"subjects":[{"kind":"ServiceAccount","name":"bob"},{"kind":"User","name":"oidc:ann"}]}}`
	binding := source.Query{Change: require.Value(justification.ParseChange(&pb.Change{Action: "kubernetes.create", Resource: "a", Content: content}))}
	if !binding.IsGrantee("user/ann") || binding.IsGrantee("user/bob") {
		t.Error("the grantees of a binding are not exactly its users and groups")
	}
}

// V5-319.
func TestDenialBesideAnApprovalIsAlsoAttestedAtTheCurrentTime(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("approval", "cat approval.json"))
	formatRecord := func(decision, resource string) string {
		return fmt.Sprintf(`{"decision":%q,"approver":"user/%[1]s","approved_at":%q,"role":"owner","action":"access.grant","resource":%q,"content":%s}`,
			decision, formatTime(-time.Hour), resource, grant.GetContent())
	}
	for deniedResource, expected := range map[string]string{grant.GetResource(): "[old:2 current:1]", "bucket/other": "[old:2]"} {
		s.writeFile("approval.json", "["+formatRecord("approved", grant.GetResource())+","+formatRecord("denied", deniedResource)+"]")
		var descriptions []string
		start := time.Now().UnixMilli()
		for _, item := range require.Value(s.collectEvidence(grant, "")).ListItems() {
			if age := map[bool]string{false: "old", true: "current"}[item.Attestation.GetIssuedAtMs() >= start]; item.Kind == "approval" {
				descriptions = append(descriptions, fmt.Sprint(age, ":", gjson.GetBytes(item.Content, "#")))
			}
		}
		if actual := fmt.Sprint(descriptions); actual != expected {
			t.Errorf("with a denial for %s, the ages and record counts are %s, expected %s", deniedResource, actual, expected)
		}
	}
}

// formatDecision returns a record about grant.
func formatDecision(approver, role, decision string, age time.Duration) string {
	return fmt.Sprintf(`{"decision":%q,"approver":%q,"approved_at":%q,"role":%q,"action":"access.grant","resource":%q,"content":%s}`,
		decision, approver, formatTime(-age), role, grant.GetResource(), grant.GetContent())
}

// collectApprovals returns the approval items for grant while the source has the given records.
func (s *testServer) collectApprovals(records ...string) []bundle.Item {
	s.writeFile("approval.json", "["+strings.Join(records, ",")+"]")
	return slices.DeleteFunc(require.Value(s.collectEvidence(grant, "")).ListItems(), func(item bundle.Item) bool { return item.Kind != "approval" })
}

// V5-402.
func TestRevokedApprovalIsAlsoAttestedAtTheCurrentTime(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("approval", "cat approval.json"))
	for decision, expected := range map[string]string{"revoked": `["revoked"]`, "expired": `["expired"]`, "pending": "", "approved": ""} {
		var actual string
		startMs := time.Now().UnixMilli()
		for _, item := range s.collectApprovals(formatDecision("user/ann", "owner", decision, time.Hour), formatDecision("user/carl", "reviewer", "approved", time.Hour)) {
			if item.Attestation.GetIssuedAtMs() >= startMs {
				actual += gjson.GetBytes(item.Content, "#.decision").Raw
			}
		}
		if actual != expected {
			t.Errorf("with the decision %s, the items of the current time have the decisions %q, expected %q", decision, actual, expected)
		}
	}
}

// V5-404. The ledger escalates a change whose approval item is not newer than the one for which it was refused.
func TestApprovalAfterADenialSupersedesTheRefusedItem(t *testing.T) {
	s := startServer(t, identityCommand+formatCommand("approval", "cat approval.json"))
	approval := formatDecision("user/ann", "owner", "approved", time.Hour)
	refused := s.collectApprovals(approval, formatDecision("user/carl", "owner", "denied", time.Minute))[0]
	approved := s.collectApprovals(approval, formatDecision("user/carl", "owner", "approved", time.Second))[0]
	var err error
	if issuedAtMs := approved.Attestation.GetIssuedAtMs(); issuedAtMs <= refused.Attestation.GetIssuedAtMs() {
		err = fmt.Errorf("the item with both approvals has issued_at_ms %d, expected more than the refused item's %d", issuedAtMs, refused.Attestation.GetIssuedAtMs())
	}
	knownbug.ExpectFailure(t, "V5-404", err, "the item with both approvals")
}
