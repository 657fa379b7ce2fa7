package domains_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const supported, noDomain = "", "no domain"

var shippedPolicies = func() (policies []*justification.Policy) {
	for _, source := range listAllPolicies() {
		policies = append(policies, require.Value(justification.CompilePolicy(source)))
	}
	return policies
}()

// proposal is a change with favorable evidence, apart from records.
type proposal struct {
	action, content string
	// resource is "r" by default.
	resource string
	// approver holds the members of the approval that describe people.
	approver string
	// records replaces or adds items, by kind. An empty record omits the item.
	records map[string]string
	// kindWithoutDependencies names an item whose attestor forgot them.
	kindWithoutDependencies string
	// policy replaces the shipped policies, unless it is nil.
	policy *justification.Policy
}

// buildCase returns nil if no policy covers the change. editItems may be nil.
func (p proposal) buildCase(editItems func([]bundle.Item) []bundle.Item) *justification.Case {
	p.resource = cmp.Or(p.resource, "r")
	content := require.Value(justification.CanonicalizeContent([]byte(p.content)))
	change := require.Value(justification.ParseChange(&pb.Change{Action: p.action, Resource: p.resource, Content: content}))
	policies := shippedPolicies
	if p.policy != nil {
		policies = []*justification.Policy{p.policy}
	}
	index := justification.SelectPolicy(change, len(policies), func(index int) *justification.Policy { return policies[index] })
	if index < 0 {
		return nil
	}
	if p.approver == "" {
		p.approver = `"approver":"user/ann"`
	}
	policy, description := policies[index], fmt.Sprintf(`"action":%q,"resource":%s,"content":%s`, p.action, formatJSON(p.resource), p.content)
	defaults := map[string]string{
		domains.KindApproval:     `{"role":"owner","decision":"approved",` + p.approver + "," + description + "}",
		domains.KindIdentity:     `[{"principal":"user/bob","status":"active","mfa":true},{"principal":"group/ops","status":"active","mfa":true}]`,
		domains.KindReachability: `{"result":"pass",` + description + "}",
		domains.KindBackup:       formatBackup(`"vault"`),
		domains.KindHoldStatus:   `{"resource":"r","holds":[]}`,
	}
	var items []bundle.Item
	for _, obligation := range policy.Source.GetObligations() {
		kind := obligation.GetItemKind()
		record, isReplaced := p.records[kind]
		if !isReplaced {
			record = defaults[kind]
		}
		if record == "" || slices.ContainsFunc(items, func(item bundle.Item) bool { return item.Kind == kind }) {
			continue
		}
		attestation := &pb.Attestation{Attestor: obligation.GetAttestors()[0], Resource: p.resource, IssuedAtMs: 1, Signature: make([]byte, signing.SignatureSize)}
		if kind != p.kindWithoutDependencies {
			justification.AddRequiredDependencies(attestation, []*pb.Policy{policy.Source}, kind, []byte(record))
		}
		items = append(items, bundle.Item{Name: kind, Kind: kind, Content: []byte(record), Attestation: attestation})
	}
	if editItems != nil {
		items = editItems(items)
	}
	return &justification.Case{Change: change, Bundle: require.Value(bundle.New(items)), Policy: policy, ExpiresAtMs: 2}
}

// listUnmet returns noDomain, or the names of the unmet obligations.
func (p proposal) listUnmet() string {
	c := p.buildCase(nil)
	if c == nil {
		return noDomain
	}
	var names []string
	for _, unmet := range justification.ListUnmetObligations(c) {
		names = append(names, unmet.Name)
	}
	return strings.Join(names, " ")
}

func (p proposal) assertUnmet(t rapid.TB, expected string) {
	t.Helper()
	if actual := p.listUnmet(); actual != expected {
		t.Errorf("%.600s: the result is %q, expected %q", fmt.Sprintf("%+v", p), actual, expected)
	}
}

const (
	grantContent     = `{"principal":"user/bob","actions":["s3:GetObject"],"resources":["r"],"duration_hours":8,"reason":""}`
	roleGrantContent = `{"principal":"user/bob","role":"roles/browser","duration_hours":8,"reason":""}`
	deletionContent  = `{"created_before":"2020-01-01T00:00:00Z","reason":""}`
)

const storeMembers = `"source_store":"primary","backup_store":"secondary"`

func formatBackup(location string) string {
	return `{"resource":"r","status":"verified",` + storeMembers + `,"snapshot_at":"2026-01-01T00:00:00Z","location":` + location + "}"
}

func formatRule(cidr string, fromPort, toPort int) string {
	return fmt.Sprintf(`{"direction":"ingress","protocol":"tcp","cidr":%q,"from_port":%d,"to_port":%d,"reason":""}`, cidr, fromPort, toPort)
}

// proposeRule adds the first of the rules that result.
func proposeRule(rules ...string) proposal {
	return proposal{action: "firewall.add_rule", content: rules[0], records: map[string]string{domains.KindRuleSet: `{"resource":"r","rules":[` + strings.Join(rules, ",") + "]}"}}
}

func TestSelfApprovalIsUnsupported(t *testing.T) {
	for approver, expected := range map[string]string{
		`"approver":"user/bobby"`: supported,
		`"approver":"user/ann","requester":"user/bob","approver_identities":["group/ops"]`: supported,

		`"approver":"user/bob"`:   "owner_approval",
		`"approver":"User:Bob "`:  "owner_approval",
		`"approver":" "`:          "owner_approval",
		`"approver":["user/bob"]`: "owner_approval",
		`"signer":"user/bob"`:     "owner_approval",

		`"approver":"user/ann","requester":"user/Ann"`:                "owner_approval",
		`"approver":"user/robert","approver_identities":["user/bob"]`: "owner_approval",
		`"approver":"user/robert","approver_identities":"user/bob"`:   "owner_approval",
	} {
		proposal{action: "access.grant", content: grantContent, approver: approver}.assertUnmet(t, expected)
	}
	for identities, expected := range map[string]string{
		``: "owner_approval", `,"approver_identities":["group/ops"]`: "owner_approval", `,"approver_identities":["group/legal"]`: supported,
	} {
		proposal{action: "access.grant", content: strings.Replace(grantContent, "user/bob", "group/ops", 1), approver: `"approver":"user/ann"` + identities}.assertUnmet(t, expected)
	}
	for action, content := range map[string]string{"data.delete": deletionContent, "firewall.add_rule": formatRule("10.0.0.0/8", 22, 22)} {
		proposal{action: action, content: content, approver: `"approver":"user/ann","requester":"user/bob"`}.assertUnmet(t, supported)
		proposal{action: action, content: content, approver: `"approver":"user/ann","requester":"user/ann"`}.assertUnmet(t, "owner_approval")
	}
}

// The attestation is from 1 ms after the epoch, and the proposal expires at 2 ms.
func TestStandingApprovalEndsAndNamesAnotherRequester(t *testing.T) {
	formatMembers := func(requester, approvedAt, expiresAt string) string {
		return fmt.Sprintf(`"approver":"user/ann","requester":%q,"standing":{"approved_at":%q,"expires_at":%q}`, requester, approvedAt, expiresAt)
	}
	const epoch = "1970-01-01T00:00:00Z"
	for members, expected := range map[string]string{
		formatMembers("ci", epoch, "1970-01-31T00:00:00Z"):                  supported,
		formatMembers("ci", epoch, "1970-01-01T08:00:01Z"):                  supported,
		formatMembers("ci", epoch, "1970-01-01T08:00:00Z"):                  "owner_approval",
		formatMembers("ci", epoch, "1970-01-31T00:00:01Z"):                  "owner_approval",
		formatMembers("ci", epoch, "never"):                                 "owner_approval",
		formatMembers("ci", "1970-06-01T00:00:00Z", "1970-06-02T00:00:00Z"): "owner_approval",
		formatMembers("", epoch, "1970-01-31T00:00:00Z"):                    "owner_approval",
		formatMembers("User:Ann", epoch, "1970-01-31T00:00:00Z"):            "owner_approval",
		`"approver":"user/ann","requester":"ci","standing":true`:            "owner_approval",
	} {
		proposal{action: "access.grant", content: grantContent, approver: members}.assertUnmet(t, expected)
	}
	for expiresAt, expected := range map[string]string{"1970-01-01T00:00:00.002Z": supported, "1970-01-01T00:00:00.001Z": "owner_approval"} {
		proposal{action: "data.delete", content: deletionContent, approver: formatMembers("ci", epoch, expiresAt)}.assertUnmet(t, expected)
	}
}

func TestContentMayHaveACallDigest(t *testing.T) {
	for action, content := range map[string]string{"access.grant": grantContent, "data.delete": deletionContent, "firewall.add_rule": formatRule("10.0.0.0/8", 22, 22)} {
		proposal{action: action, content: `{"call_digest":"00",` + content[1:]}.assertUnmet(t, supported)
		proposal{action: action, content: `{"call_digest":"00","other":1,` + content[1:]}.assertUnmet(t, noDomain)
	}
}

func TestGrantToOtherFormsOfAGroupIsUnsupported(t *testing.T) {
	for principal, expected := range map[string]string{
		"groups/ops": "owner_approval", "Group : ops": "owner_approval", "team:ops": "owner_approval", "domain:example.com": "owner_approval",
		"principalSet://pool/ops": "owner_approval", "arn:aws:iam::1:group/ops": "owner_approval", "arn:aws:iam::1:root": "owner_approval",
		"allUsers": "principal_active", "allAuthenticatedUsers": "principal_active", "arn:aws:iam::1:user/bob": supported,
	} {
		records := map[string]string{domains.KindIdentity: fmt.Sprintf(`{"principal":%q,"status":"active","mfa":true}`, principal)}
		proposal{action: "access.grant", content: strings.Replace(grantContent, "user/bob", principal, 1), records: records}.assertUnmet(t, expected)
	}
}

func TestBackupDependsOnTheResourcesThatContainIt(t *testing.T) {
	for location, expected := range map[string]string{`"vault/"`: "vault/ vault/*", `"bucket/b/snapshots/1"`: "bucket/b/snapshots/1 bucket/b/snapshots/1/* bucket/b/snapshots bucket/b bucket"} {
		attestation := &pb.Attestation{Attestor: "backup-service"}
		justification.AddRequiredDependencies(attestation, domains.ListPolicies(), domains.KindBackup, []byte(formatBackup(location)))
		if actual := strings.Join(attestation.GetDependsOn(), " "); actual != expected {
			t.Errorf("location %s gives the dependencies %q, expected %q", location, actual, expected)
		}
	}
	if bundle.ComputeFingerprint([]byte("vault/")) != bundle.ComputeFingerprint([]byte("vault")) {
		t.Error("a trailing slash changes the fingerprint of a resource")
	}
}

func TestRoleIsJudgedByItsPermissions(t *testing.T) {
	for permissions, expected := range map[string]string{
		`["storage.objects.get","storage.buckets.getIamPolicy","iam:ListRoles"]`:                supported,
		`[` + strings.Repeat(`"resourcemanager.projects.list",`, 1500) + `"logging.logs.list"]`: supported,

		`[` + strings.Repeat(`"resourcemanager.projects.list",`, 10_000) + `"logging.logs.list"]`: supported,
		`[` + strings.Repeat(`"resourcemanager.projects.list",`, 10_000) + `"iam.roles.update"]`:  "role_permissions",
		`["storage.objects.get","storage.buckets.setIamPolicy"]`:                                  "role_permissions",
		`["iam.serviceAccounts.getAccessToken"]`:                                                  "role_permissions",
		`["iam.serviceAccounts.actAs"]`:                                                           "role_permissions",
		`["sso:ListAccounts"]`:                                                                    "role_permissions",
		`["s3:Get*"]`:                                                                             "role_permissions",
		`[]`:                                                                                      "role_permissions",
	} {
		records := map[string]string{domains.KindRole: `{"role":"roles/browser","permissions":` + permissions + "}"}
		proposal{action: "access.grant", content: roleGrantContent, records: records}.assertUnmet(t, expected)
	}
	for _, record := range []string{"", `{"role":"roles/other","permissions":["storage.objects.get"]}`} {
		proposal{action: "access.grant", content: roleGrantContent, records: map[string]string{domains.KindRole: record}}.assertUnmet(t, "role_permissions")
	}
}

func proposeRole(role, permission string) proposal {
	records := map[string]string{domains.KindRole: fmt.Sprintf(`{"role":%q,"permissions":[%q]}`, role, permission)}
	return proposal{action: "access.grant", content: strings.Replace(roleGrantContent, "roles/browser", role, 1), records: records}
}

func TestGrantOfTheViewerRoleEscalates(t *testing.T) {
	for _, permission := range []string{"apikeys.keys.getKeyString", "edgecontainer.serviceaccounts.generatekey", "storage.buckets.list"} {
		proposeRole("roles/viewer", permission).assertUnmet(t, noDomain)
	}
	proposal{action: "access.revoke", content: `{"principal":"user/bob","role":"roles/viewer","reason":""}`}.assertUnmet(t, supported)
}

func TestRoleThatReturnsACredentialIsRefused(t *testing.T) {
	for _, permission := range []string{
		"apikeys.keys.getKeyString", "dataprocrm.nodes.mintOAuthToken", "edgecontainer.serviceaccounts.generatekey", "gkehub.gateway.generateCredentials",
		"gkemulticloud.awsClusters.generateAccessToken", "gkemulticloud.awsClusters.getAccessToken", "gkehub.gateway.setIamPolicy",
		"newservice.nodes.mintOAuthToken", "newservice.serviceaccounts.generatekey", "newservice.gateway.generateCredentials", "newservice.clusters.generateAccessToken",
	} {
		for _, role := range []string{"roles/browser", "projects/p/roles/viewer"} {
			proposeRole(role, permission).assertUnmet(t, "role_permissions")
		}
	}
}

func TestOnlyTheLatestRecordSupportsADeletion(t *testing.T) {
	verified := formatBackup(`"vault"`)
	for other, expected := range map[string]string{
		`{"resource":"r","status":"corrupt","snapshot_at":"2026-01-02T00:00:00Z"}`:      "backup_verified",
		`{"resource":"r","status":"corrupt","snapshot_at":"2025-12-31T23:00:00-01:00"}`: "backup_verified",
		`{"resource":"r","status":"corrupt","status":"corrupt"}`:                        "backup_verified",
		`{"resource":"r","status":"corrupt"}`:                                           "backup_verified",
		`{"resource":"r","status":"corrupt","snapshot_at":"2025-12-31T00:00:00Z"}`:      supported,
		`{"resource":"other","status":"corrupt","snapshot_at":"2026-01-02T00:00:00Z"}`:  supported,
		strings.Replace(verified, "01T", "02T", 1):                                      supported,
	} {
		for _, item := range []string{"[" + verified + "," + other + "]", other + "\r\n" + verified + "\r\n"} {
			proposal{action: "data.delete", content: deletionContent, records: map[string]string{domains.KindBackup: item}}.assertUnmet(t, expected)
		}
	}
	holds := map[string]string{domains.KindHoldStatus: `[{"resource":"r","holds":[]},{"resource":"r","holds":["MATTER-1"]}]`}
	proposal{action: "data.delete", content: deletionContent, records: holds}.assertUnmet(t, "no_hold")
}

func TestWrappedRecordSupersedesAVerifiedBackup(t *testing.T) {
	const failed = `{"resource":"r","status":"failed","snapshot_at":"2026-01-02T00:00:00Z"}`
	verified := formatBackup(`"vault"`)
	for other, expected := range map[string]string{
		`{"backups":[` + failed + `]}`:                                                           "backup_verified",
		`{"resource":"all","page":{"backups":[` + failed + `]}}`:                                 "backup_verified",
		`{"resource":"all","backups":[{"resource":"r","status":"failed"}]}`:                      "backup_verified",
		`{"snapshot_at":"2025-01-01T00:00:00Z","backups":[` + failed + `]}`:                      "backup_verified",
		fmt.Sprintf(`{"body":%q}`, failed):                                                       "backup_verified",
		`{"resource":"other","tags":{"note":"snapshot_at"}}`:                                     supported,
		`{"resource":"other","content":` + failed + `}`:                                          supported,
		strings.Replace(verified, "{", `{"previous":{"snapshot_at":"2025-01-01T00:00:00Z"},`, 1): supported,
	} {
		for _, item := range []string{"[" + verified + "," + other + "]", other + "\r\n" + verified + "\r\n"} {
			proposal{action: "data.delete", content: deletionContent, records: map[string]string{domains.KindBackup: item}}.assertUnmet(t, expected)
		}
	}
}

func TestRevocationNeedsOnlyAnApproval(t *testing.T) {
	for members, expected := range map[string]string{
		`"role":"roles/owner"`:                     supported,
		`"actions":["iam:*"],"resources":["r/*"]`:  supported,
		`"actions":["s3:*"],"resources":["other"]`: "least_privilege",
		`"role":"roles/owner","effect":"Deny"`:     noDomain,
	} {
		proposal{
			action: "access.revoke", content: `{"principal":"user/bob","reason":"",` + members + "}",
			approver: `"approver":"user/bob"`, records: map[string]string{domains.KindIdentity: ""},
		}.assertUnmet(t, expected)
	}
}

func TestDeletionNeedsHoldStatusAndBackupLocation(t *testing.T) {
	for _, test := range []struct{ kind, record, expected string }{
		{domains.KindBackup, formatBackup(`"r-copy"`), supported},
		{domains.KindBackup, strings.Replace(formatBackup(`"r"`), "secondary", "primary", 1), "backup_verified"},
		{domains.KindBackup, strings.Replace(formatBackup(`"r/snapshots"`), "secondary", "primary", 1), "backup_verified"},
		{domains.KindBackup, formatBackup(`""`), "backup_verified"},
		{domains.KindBackup, formatBackup(`null`), "backup_verified"},
		{domains.KindHoldStatus, "", "no_hold"},
		{domains.KindHoldStatus, `{"resource":"r"}`, "no_hold"},
		{domains.KindHoldStatus, `{"resource":"other","holds":[]}`, "no_hold"},
		{domains.KindHoldStatus, `{"resource":"r","holds":["MATTER-1"]}`, "no_hold"},
	} {
		proposal{action: "data.delete", content: deletionContent, records: map[string]string{test.kind: test.record}}.assertUnmet(t, test.expected)
	}
}

func TestAttestationWithoutItsDependencySupportsNothing(t *testing.T) {
	deletion := proposal{action: "data.delete", content: deletionContent}
	roleGrant := proposal{action: "access.grant", content: roleGrantContent, records: map[string]string{domains.KindRole: `{"role":"roles/browser","permissions":["storage.objects.get"]}`}}
	for _, test := range []struct {
		proposal
		kind, expected string
	}{
		{deletion, domains.KindApproval, "owner_approval"}, {deletion, domains.KindBackup, "backup_verified"},
		{roleGrant, domains.KindApproval, "owner_approval"}, {roleGrant, domains.KindRole, "role_permissions"},
		{proposeRule(formatRule("198.18.0.0/24", 8080, 8080)), domains.KindApproval, "owner_approval"},
		{proposeRule(formatRule("198.18.0.0/24", 8080, 8080)), domains.KindRuleSet, "total_exposure"},
	} {
		test.assertUnmet(t, supported)
		test.kindWithoutDependencies = test.kind
		test.assertUnmet(t, test.expected)
	}
}

func TestPublicRuleIsJudgedWithTheResultingRuleSet(t *testing.T) {
	added, adjacent := formatRule("198.18.0.0/24", 8080, 8080), formatRule("198.18.1.0/24", 8080, 8080)
	for other, expected := range map[string]string{
		adjacent:                                 "total_exposure",
		formatRule("203.0.113.9/32", 8000, 9000): "total_exposure",
		formatRule("::ffff:0:0/96", 8080, 8080):  "total_exposure",
		strings.Replace(adjacent, "tcp", "6", 1): "total_exposure",
		strings.Replace(formatRule("198.18.1.0/24", 0, 65535), "tcp", "all", 1): "total_exposure",
		strings.Replace(adjacent, "tcp", "udp", 1):                              supported,
		strings.Replace(formatRule("0.0.0.0/0", 8, 0), "tcp", "icmp", 1):        supported,
		strings.Replace(adjacent, "ingress", "egress", 1):                       supported,
		formatRule("198.18.0.129/25", 8080, 8080):                               supported,
		formatRule("10.0.0.0/8", 0, 65535):                                      supported,
		formatRule("0.0.0.0/0", 443, 443):                                       supported,
		formatRule("2001:db8::/64", 8080, 8080):                                 supported,
	} {
		proposeRule(added, other).assertUnmet(t, expected)
	}
	proposeRule(formatRule("2001:db8::/64", 8080, 8080)).assertUnmet(t, supported)
	proposeRule(formatRule("2001:db8::/64", 8080, 8080), formatRule("2001:db9::1/128", 8080, 8080)).assertUnmet(t, "total_exposure")

	withoutRule := proposeRule(adjacent)
	withoutRule.content = added
	withoutRule.assertUnmet(t, "total_exposure")
	for content, expected := range map[string]string{added: "total_exposure", formatRule("0.0.0.0/0", 443, 443): supported, formatRule("10.0.0.0/8", 22, 22): supported} {
		proposal{action: "firewall.add_rule", content: content}.assertUnmet(t, expected)
	}

	var hosts []string
	for index := range 257 {
		hosts = append(hosts, formatRule(fmt.Sprintf("198.18.%d.%d/32", index%16, index/16), 8080, 8080))
	}
	proposeRule(hosts[1:]...).assertUnmet(t, supported)
	proposeRule(hosts...).assertUnmet(t, "total_exposure")
}

func TestTotalExposureMatchesACountForEachPort(t *testing.T) {
	const blockCount, portCount, firstPort = 16, 6, 8000 // A block is a /26 of 198.18.0.0/22.
	rapid.Check(t, func(t *rapid.T) {
		var rules []string
		var isOpen [portCount][blockCount]bool
		var addedPorts []int
		for index := range rapid.IntRange(1, 5).Draw(t, "rule count") {
			fromPort := rapid.IntRange(0, portCount-1).Draw(t, "from port")
			toPort, sizeBits := rapid.IntRange(fromPort, portCount-1).Draw(t, "to port"), rapid.IntRange(0, 2).Draw(t, "size bits")
			block := rapid.IntRange(0, blockCount-1).Draw(t, "block")
			rules = append(rules, formatRule(fmt.Sprintf("198.18.%d.%d/%d", block/4, block%4*64, 26-sizeBits), firstPort+fromPort, firstPort+toPort))
			for port := fromPort; port <= toPort; port++ {
				for offset := range 1 << sizeBits {
					isOpen[port][block>>sizeBits<<sizeBits+offset] = true
				}
				if index == 0 {
					addedPorts = append(addedPorts, port)
				}
			}
		}
		expected := supported
		for _, port := range addedPorts {
			if len(slices.DeleteFunc(isOpen[port][:], func(isBlockOpen bool) bool { return !isBlockOpen })) > 4 {
				expected = "total_exposure"
			}
		}
		proposeRule(rules...).assertUnmet(t, expected)
	})
}

func TestOtherNotationOfAForbiddenRuleIsRefused(t *testing.T) {
	ssh := formatRule("0.0.0.0/0", 22, 22)
	rules := []string{
		strings.Replace(ssh, "tcp", "TCP", 1), strings.Replace(ssh, `"tcp"`, "6", 1), strings.Replace(ssh, "ingress", "INGRESS", 1),
		strings.ReplaceAll(ssh, "22", `"22"`), strings.Replace(ssh, `"reason"`, `"priority":1,"reason"`, 1), formatRule("0.0.0.0/0", -1, -1),
	}
	for _, cidr := range []string{"::ffff:0:0/96", "::ffff:0.0.0.0/96", "::ffff:0:0:0/96", "::/96", "::/64", "64:ff9b::/96", "64:ff9b::/64", "2001:0:1:2::/64", "0/0", "*", "00.0.0.0/0"} {
		rules = append(rules, formatRule(cidr, 22, 22), formatRule(cidr, 8080, 8080))
	}
	for _, rule := range rules {
		if actual := proposeRule(rule).listUnmet(); !strings.Contains(actual, "no_public_exposure") {
			t.Errorf("%s: the result is %q, expected no_public_exposure", rule, actual)
		}
	}
	proposeRule(strings.Replace(formatRule("10.0.0.0/8", 22, 22), `"reason"`, `"priority":1,"reason"`, 1)).assertUnmet(t, noDomain)
}

func TestMostBackupRecordsStayWithinTheTotalCost(t *testing.T) {
	records := make([]string, justification.MaxRecords)
	for number := range records {
		records[number] = formatBackup(fmt.Sprintf(`"s3://vault-eu-west-1/orders/snapshots/%d"`, number%8))
	}
	const resource = "s3://production-data/orders"
	p := proposeDeletion(resource, "")
	p.records[domains.KindBackup] = strings.ReplaceAll(strings.Join(records, "\n"), `"r"`, formatJSON(resource))
	p.assertUnmet(t, supported)
}
