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

func TestOtherSpellingOfAURLHidesNoBackupInsideTheDeletedResource(t *testing.T) {
	for plain, spellings := range map[string][]string{
		"file:///data/orders":     {"file:////data/orders", "file:/data/orders", "FILE:/data/orders", "file://localhost/data/orders", "file:///data/%6frders", "file:///data/orders#"},
		"s3://data/orders":        {"s3:///data/orders", "s3:/data/orders", "S3:///data/orders", "s3a://data/orders", "s3a:///data/orders", "s3:data/orders", "arn:aws:s3:::data/orders"},
		"dbfs:/mnt/events":        {"dbfs:///mnt/events", "dbfs://mnt/events", "/dbfs/mnt/events"},
		"/data.v1/orders":         {"//data.v1/orders", "file:///data.v1/orders", "hdfs:///data.v1/orders", " //data.v1/orders"},
		"other://node/orders":     {"other://node:99/orders", "other:/node/orders", "other://ann@node/orders", "other://node./orders", "other://node/%6frders", "OTHER:///node/orders"},
		"hdfs://node:8020/orders": {"hdfs://node:08020/orders", "hdfs://node.:8020/orders", "webhdfs://node:9870/orders"},
		"hdfs://node/orders":      {"hdfs://etl@node/orders", "hdfs://node:8020/orders", "hdfs:///orders"},
		"hdfs:///data/orders":     {"hdfs:/data/orders", "hdfs:////data/orders"},
		"https://host/data/orders": {
			"https://host/data/%6frders", "https://host:443/data/orders", "https://user@host/data/orders", "https://host./data/orders", "https://host:/data/orders",
			"https://host/data/orders?snapshot=1", "https:/host/data/orders", "https:///host/data/orders", "http://host/data/orders",
		},
		"/data/orders": {"//data/orders", "///data/orders"},
	} {
		for _, spelling := range spellings {
			proposeDeletion(plain, spelling+"/copy").assertUnmet(t, "backup_verified")
			proposeDeletion(spelling, plain+"/copy").assertUnmet(t, "backup_verified")
		}
		proposeDeletion(plain, plain+" copy/").assertUnmet(t, supported)
	}
	for _, name := range []string{
		"arn:aws:logs:eu-west-1:1:log-group:/app/orders", "arn:aws:s3:::events", "//bigquery.googleapis.com/projects/a/datasets/b", "hdfs:///backups", "host:/srv/backups",
		"dbfs:/mnt/a", "https://host/a%20b", "s3://data/a%20b@c", "file:/vault/a",
	} {
		proposeDeletion(name, "s3://vault/orders").assertUnmet(t, supported)
		proposeDeletion("bucket/orders", name).assertUnmet(t, supported)
	}
	proposeDeletion("https://host:8443/orders", "https://vault:8443/orders").assertUnmet(t, supported)
	for _, suffix := range []string{`\copy`, "@snapshot", "?version=1", "#copy"} {
		proposeDeletion("tank/orders", "tank/orders"+suffix).assertUnmet(t, "backup_verified")
	}
	for resource, location := range map[string]string{
		"postgres://host:5432/orders": "file:///vault/orders", "postgres://host/orders": "/vault/orders", "hdfs://node/orders": "file:///vault/orders",
		"/data/50%": "/vault/50%", "s3a://data/orders": "s3a://vault/orders", "gs://data/orders": "s3://vault/orders", "host:/data": "vault:/data",
		"abfss://data@a.dfs.core.windows.net/orders": "abfss://vault@b.dfs.core.windows.net/orders", "//host/data": "//vault/data", "s3://data": "s3://vault",
	} {
		proposeDeletion(resource, location).assertUnmet(t, supported)
	}
	proposeDeletion("https://host/"+strings.Repeat("a", 900), "https://host/"+strings.Repeat("b", 1000)).assertUnmet(t, supported)
	proposeDeletion("file-server/orders", "file-vault/orders").assertUnmet(t, supported)
	proposeDeletion("bucket/"+strings.Repeat("a", 900), "https://host/"+strings.Repeat("b", 1000)).assertUnmet(t, supported)
}

func TestOtherNotationOfAStoreHidesNoBackupInsideTheDeletedResource(t *testing.T) {
	for _, names := range [][]string{
		{
			"s3://orders", "s3:/orders", "s3:///orders", "s3a://orders", "s3n://key:secret@orders", "arn:aws:s3:::orders", "arn:aws-us-gov:s3:::orders", "arn:aws-cn:s3:::orders", "bucket/orders",
			"https://orders.s3.amazonaws.com", "https://orders.s3.eu-west-1.amazonaws.com", "orders",
		},
		{"s3://orders", "https://s3.eu-west-1.amazonaws.com/orders"},
		{"bucket/orders", "minio://orders"},
		{"gs://orders", "bucket/orders", "https://storage.googleapis.com/orders", "projects/_/buckets/orders", "//storage.googleapis.com/projects/_/buckets/orders"},
		{"az://data/orders", "abfss://data@shop.dfs.core.windows.net/orders", "wasbs://data@shop.blob.core.windows.net/orders", "https://shop.blob.core.windows.net/data/orders"},
		{"https://files/orders", "//files/orders", "sftp://ann@files:22/orders", "files/orders"},
		{"files:/orders", "sftp://files/orders"},
		{"postgres://db:5432/orders", "postgresql://app@db/orders"},
	} {
		for _, resource := range names {
			for _, location := range names {
				proposeDeletion(resource, location+"/copy").assertUnmet(t, "backup_verified")
				proposeDeletion(resource, strings.Replace(location, "orders", "vault", 1)+"/orders").assertUnmet(t, supported)
			}
		}
	}
}

func TestBackupInAnotherStoreSupportsADeletion(t *testing.T) {
	for _, pair := range [][2]string{
		{"postgres://db:5432/orders", "abfss://vault@account.dfs.core.windows.net/orders"}, {"postgres://db:5432/orders", "az://vault/orders"},
		{"mysql://db:3306/users", "sftp://backup.example.com/users"}, {"postgres://app@db/events", "b2://vault/events"},
		{"postgres://db/orders", "s3://db/orders"}, {"postgres://db:5432/orders", "postgres://db:5433/orders"}, {"cassandra://db/orders", "s3://orders/copy"},
		{"s3://orders", "gs://orders"}, {"dataset/orders", "https://vault/dataset/orders"}, {"/data", "vault:/data"}, {"/data", "sftp://vault/data"}, {"hdfs://node:8020/orders", "hdfs://vault/orders"},
		{"abfss://data@shop.dfs.core.windows.net/orders", "abfss://vault@shop.dfs.core.windows.net/orders"},
	} {
		proposeDeletion(pair[0], pair[1]).assertUnmet(t, supported)
		proposeDeletion(pair[1], pair[0]).assertUnmet(t, supported)
	}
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
