package domains_test

import (
	"fmt"
	"strings"
	"testing"
)

// proposeKubernetesChange takes further members of the content.
func proposeKubernetesChange(verb, kind, namespace, objectType, members string) proposal {
	return proposal{
		action: "kubernetes." + verb, resource: fmt.Sprintf("kubernetes/prod/%s/%s/a", namespace, objectType), records: map[string]string{},
		content: fmt.Sprintf(`{"kind":%q,"namespace":%q,"name":"a","uid":"1"%s}`, kind, strings.Trim(namespace, "_"), members),
	}
}

func TestToolCallNeedsAnApprovalAndAPlainResource(t *testing.T) {
	const content = `{"server":"files","tool":"write_file","arguments":{},"call_digest":"00"}`
	for resource, expected := range map[string]string{
		"file/srv/.env": supported, "file/srv/a..b": supported,
		"file/srv/../etc": "plain_resource", "file/./srv": "plain_resource", "file/srv/%2E%2e/etc": "plain_resource", "file/srv/*": "plain_resource",
	} {
		proposal{action: "tool.call", resource: resource, content: content}.assertUnmet(t, expected)
	}
	proposal{action: "tool.call", content: content, approver: `"approver":"ann","requester":"ann"`}.assertUnmet(t, "owner_approval")
	proposal{action: "tool.call", content: `{"tool":"write_file"}`}.assertUnmet(t, noDomain)
}

func proposeBinding(namespace, role, subject, rule string) proposal {
	kind := "RoleBinding"
	if namespace == "_" {
		kind = "ClusterRoleBinding"
	}
	p := proposeKubernetesChange("create", kind, namespace, strings.ToLower(kind)+"s.rbac.authorization.k8s.io",
		fmt.Sprintf(`,"object":{"roleRef":{"kind":"ClusterRole","name":%q},"subjects":[%s]}`, role, subject))
	p.records["role-rules"] = fmt.Sprintf(`{"resource":%q,"kind":"ClusterRole","name":"reader","path":"p","exists":true,"rules":[%s]}`, p.resource, rule)
	return p
}

func TestRoleBindingIsJudgedByItsRulesAndSubjects(t *testing.T) {
	const bob, refused = `{"kind":"User","name":"bob"}`, "role_permissions"
	for _, test := range []struct{ group, resource, verb, inNamespace, inCluster string }{
		{"", "pods", "list", supported, supported},
		{"apps", "deployments", "patch", supported, refused},
		{"", "secrets", "get", supported, refused},
		{"", "nodes/proxy", "get", supported, refused},
		{"", "serviceaccounts", "impersonate", supported, refused},
		{"", "users", "impersonate", refused, refused},
		{"", "namespaces", "patch", refused, refused},
		{"", "namespaces/status", "patch", refused, refused},
		{"", "*", "get", refused, refused},
		{"", "pods", "*", refused, refused},
		{"*", "rolebindings", "create", refused, refused},
		{"rbac.authorization.k8s.io", "roles", "bind", refused, refused},
		{"rbac.authorization.k8s.io", "roles", "update", refused, refused},
	} {
		rule := fmt.Sprintf(`{"apiGroups":[%q],"resources":[%q],"verbs":[%q]}`, test.group, test.resource, test.verb)
		proposeBinding("team", "reader", bob, rule).assertUnmet(t, test.inNamespace)
		proposeBinding("_", "reader", bob, rule).assertUnmet(t, test.inCluster)
	}
	proposeBinding("team", "other", bob, "").assertUnmet(t, refused)
	proposeBinding("team", "admin", bob, "").assertUnmet(t, noDomain)
	proposeBinding("kube-system", "reader", bob, "").assertUnmet(t, noDomain)
	proposeBinding("team", "reader", `{"kind":"User","name":"Ann"}`, "").assertUnmet(t, "owner_approval")
	proposeBinding("_", "cluster-admin", `{"kind":"User","name":"system:anonymous"}`, "").assertUnmet(t, "role_permissions named_subjects")
	for identities, expected := range map[string]string{"": "owner_approval", `,"approver_identities":["group/ops"]`: "owner_approval", `,"approver_identities":[]`: supported} {
		group := proposeBinding("team", "reader", `{"kind":"Group","name":"ops"}`, "")
		group.approver = `"approver":"user/ann"` + identities
		group.assertUnmet(t, expected)
	}
}

func TestNetworkPolicyKeepsPodsIsolatedAndPrivate(t *testing.T) {
	proposePolicy := func(verb, spec, soleTypes string) proposal {
		p := proposeKubernetesChange(verb, "NetworkPolicy", "team", "networkpolicies.networking.k8s.io", `,"object":{"spec":`+spec+"}")
		p.records["pod-isolation"] = fmt.Sprintf(`{"resource":%q,"uid":"1","path":"p","pod_selector":{"matchLabels":{"app":"db"}},"sole_policy_types":[%s]}`, p.resource, soleTypes)
		return p
	}
	for rule, expected := range map[string]string{
		`{"from":[{"podSelector":{}},{"ipBlock":{"cidr":"10.1.0.0/16"}}]}`: supported,
		`{"ports":[{"port":443,"protocol":"TCP"}]}`:                        supported,
		`{}`:                     "no_public_exposure",
		`{"from":[],"ports":[]}`: "no_public_exposure",
		`{"ports":[{"port":443,"endPort":9000}]}`:                              "no_public_exposure",
		`{"ports":[{"port":"ssh"}]}`:                                           "no_public_exposure",
		`{"from":[{"ipBlock":{"cidr":"10.0.0.0/7"}}],"ports":[{"port":5432}]}`: "no_public_exposure",
	} {
		proposePolicy("create", `{"ingress":[`+rule+"]}", "").assertUnmet(t, expected)
	}
	for spec, expected := range map[string]string{
		`{"podSelector":{"matchLabels":{"app":"db"}},"policyTypes":["Ingress"]}`:    supported,
		`{"podSelector":{},"policyTypes":["Ingress","Egress"]}`:                     supported,
		`{"podSelector":{"matchLabels":{"app":"other"}},"policyTypes":["Ingress"]}`: "isolation_kept",
		`{"podSelector":{},"policyTypes":["Egress"]}`:                               "isolation_kept",
	} {
		proposePolicy("update", spec, `"Ingress"`).assertUnmet(t, expected)
		proposePolicy("delete", spec, `"Ingress"`).assertUnmet(t, "isolation_kept")
		proposePolicy("delete", spec, "").assertUnmet(t, supported)
	}
}

func TestVolumeDeletionNeedsFactsAboutTheSameObject(t *testing.T) {
	for _, test := range []struct{ uid, status, holds, expected string }{
		{"1", "verified", "", supported}, {"1", "unbound", "", supported}, {"1", "outdated", "", "backup_verified"},
		{"1", "verified", `"label"`, "no_hold holds_checked"}, {"2", "verified", "", "backup_verified holds_checked"},
	} {
		p := proposeKubernetesChange("delete", "PersistentVolumeClaim", "team", "persistentvolumeclaims", "")
		record := fmt.Sprintf(`{"resource":%q,"uid":%q,"path":"p","status":%q,"holds":[%s]}`, p.resource, test.uid, test.status, test.holds)
		p.records["volume-backup"], p.records["volume-holds"] = record, record
		p.assertUnmet(t, test.expected)
		p.content = strings.Replace(p.content, `"name":"a"`, `"name":"b"`, 1)
		p.assertUnmet(t, noDomain)
	}
}

func TestAbbreviatedKubernetesObjectEscalates(t *testing.T) {
	const members = `,"abbreviated_object":{"spec":{"bytes":20000,"sha256":"00"}}`
	for _, verb := range []string{"create", "update"} {
		proposeKubernetesChange(verb, "NetworkPolicy", "team", "networkpolicies.networking.k8s.io", members).assertUnmet(t, noDomain)
		proposeKubernetesChange(verb, "RoleBinding", "team", "rolebindings.rbac.authorization.k8s.io", members).assertUnmet(t, noDomain)
	}
}

func TestDeletionStepNeedsAnApprovalAndCarriesNoObject(t *testing.T) {
	for members, expected := range map[string]string{
		`,"step":"remove_finalizers"`: supported, `,"step":"other"`: noDomain, "": noDomain, `,"step":"edit_owners","object":{}`: noDomain,
	} {
		proposeKubernetesChange("finalize", "RoleBinding", "team", "rolebindings.rbac.authorization.k8s.io", members).assertUnmet(t, expected)
	}
	p := proposeKubernetesChange("finalize", "PersistentVolume", "_", "persistentvolumes", `,"step":"delete_volume"`)
	p.approver = `"approver":"ann","requester":"ann"`
	p.assertUnmet(t, "owner_approval")
}
