package domains_test

import (
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
)

func TestNoPolicySupportsAnAmbiguousName(t *testing.T) {
	for _, suffix := range []string{"/a", "/a..b/.c", "/..", "/../a", "/./a", "/..;/a", "/%2E%2e/a", `\..\a`, "/a\u0085b", "/a\u2028b", "/a\nb", "/${aws:username}"} {
		name, isPlain := "r"+suffix, strings.HasPrefix(suffix, "/a") && !strings.ContainsAny(suffix, "\u0085\u2028\n")
		quoted := formatJSON(name)
		for description, p := range map[string]proposal{
			"statement": {action: "access.grant", content: strings.Replace(grantContent, `["r"]`, "["+quoted+"]", 1)},
			"grant":     {action: "access.grant", resource: name, content: strings.Replace(grantContent, `["r"]`, "["+quoted+"]", 1)},
			"firewall":  {action: "firewall.add_rule", resource: name, content: formatRule("10.0.0.0/8", 22, 22)},
			"tool call": {action: "tool.call", resource: name, content: `{"server":"files","tool":"write_file","arguments":{}}`},
			"deletion":  proposeDeletion(name, "vault"),
			"backup":    proposeDeletion("orders", name),
		} {
			if description != "statement" && strings.ContainsFunc(name, unicode.IsControl) { // No attestation can name it.
				continue
			}
			if unmet := p.listUnmet(); (unmet == supported) != isPlain {
				t.Errorf("%s with the name %q: the result is %q", description, name, unmet)
			}
		}
	}
}

func proposeDeletion(resource, location string) proposal {
	return proposal{action: "data.delete", resource: resource, content: deletionContent, records: map[string]string{
		domains.KindBackup:     strings.Replace(formatBackup(formatJSON(location)), `"r"`, formatJSON(resource), 1),
		domains.KindHoldStatus: fmt.Sprintf(`{"resource":%s,"holds":[]}`, formatJSON(resource)),
	}}
}

func TestEmptySegmentHidesNoBackupInsideTheDeletedResource(t *testing.T) {
	proposeDeletion("bucket/orders//", "bucket/orders/copy").assertUnmet(t, "backup_verified")
	proposeDeletion("bucket/orders", "bucket//orders/copy").assertUnmet(t, "backup_verified")
	proposeDeletion("bucket/orders/", "s3://vault/orders").assertUnmet(t, supported)
	proposeDeletion("bucket/orders", "file:///vault/orders").assertUnmet(t, supported)
}

func TestRoleWithAnUnlistedReadEscalatesIfTheChangeStatesIt(t *testing.T) {
	const listed, unlisted, forbidden = "storage.objects.get", "compute.networks.list", "storage.buckets.setIamPolicy"
	for _, test := range []struct{ stated, attested, expected string }{
		{unlisted, unlisted, noDomain},
		{listed, listed, supported},
		{listed, unlisted, "role_permissions"},
		{listed, "storage.objects.list", "role_permissions"},
		{forbidden, forbidden, "least_privilege role_permissions"},
	} {
		p := proposeRole("projects/shop/roles/networkReader", test.attested)
		p.content = strings.Replace(p.content, `"reason"`, fmt.Sprintf(`"permissions":[%q],"reason"`, test.stated), 1)
		p.assertUnmet(t, test.expected)
	}
	proposal{action: "access.grant", content: strings.Replace(grantContent, `"reason"`, `"permissions":[],"reason"`, 1)}.assertUnmet(t, noDomain)
}

func TestReadThatCanReturnACredentialNeedsOperators(t *testing.T) {
	for _, action := range []string{
		"container.secrets.list", "container.secrets.get", "secretsmanager:GetSecretValue", "secretsmanager:BatchGetSecretValue", "ssm:GetParameter",
		"lambda:GetFunctionConfiguration", "lambda:ListFunctions", "ec2:DescribeInstanceAttribute", "ec2:DescribeVpnConnections", "glue:GetConnection",
		"cloudtrail:LookupEvents", "compute.instances.get", "cloudsql.instances.connect", "s3:GetDataAccess", "ecr:GetAuthorizationToken", "newservice:ListThings",
		"storage:ListKeys",
	} {
		proposal{action: "access.grant", content: strings.Replace(grantContent, "s3:GetObject", action, 1)}.assertUnmet(t, noDomain)
		proposeRole("roles/browser", action).assertUnmet(t, "role_permissions")
	}
	for _, action := range []string{"s3:ListBucket", "dynamodb:Query", "logs:FilterLogEvents", "ec2:DescribeInstances", "rds-db:connect", "bigquery.tables.getData"} {
		proposal{action: "access.grant", content: strings.Replace(grantContent, "s3:GetObject", action, 1)}.assertUnmet(t, supported)
		proposeRole("roles/browser", action).assertUnmet(t, supported)
	}
}

func TestKubernetesObjectMustBeTheNamedOne(t *testing.T) {
	binding := proposeBinding("team", "reader", `{"kind":"User","name":"bob"}`, `{"apiGroups":[""],"resources":["pods"],"verbs":["get"]}`)
	networkPolicy := proposeKubernetesChange("create", "NetworkPolicy", "team", "networkpolicies.networking.k8s.io", `,"object":{"spec":{}}`)
	for kind, p := range map[string]proposal{"RoleBinding": binding, "NetworkPolicy": networkPolicy} {
		for members, expected := range map[string]string{
			`"kind":"KIND","metadata":{"name":"a","namespace":"team"}`:               supported,
			`"kind":"ClusterRoleBinding","metadata":{"name":"a","namespace":"team"}`: noDomain,
			`"kind":"KIND","metadata":{"name":"a","namespace":"kube-system"}`:        noDomain,
			`"kind":"KIND","metadata":{"name":"system:a","namespace":"team"}`:        noDomain,
			`"kind":"KIND","metadata":{"name":"a"}`:                                  noDomain,
		} {
			edited := p
			edited.content = strings.Replace(p.content, `"object":{`, `"object":{`+strings.Replace(members, "KIND", kind, 1)+",", 1)
			edited.assertUnmet(t, expected)
		}
	}
}

func TestPublicRuleInAnotherFormCannotEscalatePastItsRuleSet(t *testing.T) {
	for cidr, expected := range map[string]string{"198.18.1.0/24": "no_public_exposure", "10.0.0.0/8": noDomain} {
		for _, edit := range [][2]string{{"tcp", "TCP"}, {"tcp", "6"}, {"ingress", "Ingress"}, {`"reason"`, `"priority":1,"reason"`}, {`,"reason":""`, ""}} {
			rule := strings.Replace(formatRule(cidr, 8080, 8080), edit[0], edit[1], 1)
			if actual := proposeRule(rule, formatRule("198.18.0.0/24", 8080, 8080)).listUnmet(); !strings.Contains(actual, expected) {
				t.Errorf("%s: the result is %q, expected %q", rule, actual, expected)
			}
		}
	}
}

func TestReadOnlyRoleOfAnUnlistedServiceEscalates(t *testing.T) {
	proposeRole("roles/monitoring.viewer", "monitoring.dashboards.list").assertUnmet(t, noDomain)
	proposeRole("roles/compute.networkViewer", "compute.instances.get").assertUnmet(t, noDomain)
	proposeRole("roles/storage.objectViewer", "storage.objects.get").assertUnmet(t, supported)
}
