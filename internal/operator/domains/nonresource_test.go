package domains_test

import "testing"

func TestClusterRoleBindingGrantsOnlyListedNonResourceURLs(t *testing.T) {
	for urls, expected := range map[string]string{
		`"*"`: "role_permissions", `"/*"`: "role_permissions", `"/logs/*"`: "role_permissions", `"/metrics","/debug/pprof"`: "role_permissions", `"/a*"`: "role_permissions",
		`"/metrics","/metrics/slis"`: supported, `"/healthz","/apis/*","/version/"`: supported, `"/.well-known/openid-configuration","/openid/v1/jwks/"`: supported,
	} {
		rule := `{"nonResourceURLs":[` + urls + `],"verbs":["get"]}`
		if actual := proposeBinding("_", "reader", `{"kind":"User","name":"bob"}`, rule).listUnmet(); actual != expected {
			t.Errorf("the binding of %s misses %q, expected %q", urls, actual, expected)
		}
		if actual := proposeBinding("team", "reader", `{"kind":"User","name":"bob"}`, rule).listUnmet(); actual != supported {
			t.Errorf("a RoleBinding, which cannot grant %s, misses %q", urls, actual)
		}
	}
}
