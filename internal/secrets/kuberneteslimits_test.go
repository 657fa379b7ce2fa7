package secrets

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const (
	encodedPassword = "b3JhbmdlLXRyYWluLTQ3MTE="
	customTypeItem  = `{"data": {"dsn": "` + encodedPassword + `"}, "type": "example.org/v1"}`
	secretTemplate  = "kind: Secret\nstringData:\n  password: ${PASSWORD}\n  username: postgres\n"
)

func TestKubernetesSecretIsFoundInOtherSpellings(t *testing.T) {
	for _, note := range []string{"", strings.Repeat("a note ", 100)} {
		secret := `{"kind": "Secret", "metadata": {"note": "` + note + `"}, "data": {"a": "", "dsn": "` + encodedPassword + `"}}`
		checkFindings(t, true, secret, strings.ReplaceAll(secret, ": ", " : "), strings.ReplaceAll(secret, ": ", ":  "), strings.ReplaceAll(secret, `"`, "'"))
	}
	checkFindings(t, true, "kind: Secret\ndata:\n# one\n# two\n  dsn: "+encodedPassword,
		"items:\n- data:\n    dsn: "+encodedPassword+"\n  type: Opaque\n", `{"kind": "SecretList", "items": [`+customTypeItem+`]}`)
}

func TestNamesAndLogicalIDsAreNoFinding(t *testing.T) {
	checkFindings(t, false, secretTemplate, "kind: Secret\nstringData:\n  url: https://charts.example.org\n  name: prometheus\n  type: helm\n",
		"auth: {secret: prod-postgres-k8s-v2-7f9c6d}", `["BackupServiceUploadUserAccessKey7F3B29C4", "SecretAccessKey"]`,
		`{"arn": "arn:aws:iam::111122223333:user/ci/GithubActionsDeployEC2WithS3KMS1", "accessKeyId": ""}`)
}

func TestAllowedValueHidesNoSecret(t *testing.T) {
	password := generateToken("", alphanumerics, 24)
	checkFindings(t, true, secretTemplate+"  name: prometheus\n  db: "+password, secretTemplate+"  db: postgres", secretTemplate+"  user: "+password,
		"kind: Secret\nstringData:\n  tls: disabled\n  db: "+password, "kind: Secret\nstringData: {username: postgres, db: "+password+"}",
		`{"kind":"Secret","stringData":{"username":"postgres","db":"`+password+`"}}`, "auth: {secret: "+password+"}",
		`{"SecretString": "{\"status\": \"active\", \"db\": \"`+password+`\"}"}`)
}

func TestListItemOfACustomTypeIsFoundFarFromTheKind(t *testing.T) {
	items := `"items": [` + strings.Repeat(`{"metadata": {"name": "production"}}, `, 100)
	yamlItems := "items:\n" + strings.Repeat("- metadata:\n    name: production\n", 100)
	const yamlItem = "- data:\n    dsn: " + encodedPassword + "\n  type: example.org/v1\n"
	list := `{"kind": "SecretList", ` + items + customTypeItem + `]}`
	checkFindings(t, true, list, strings.ReplaceAll(list, `"`, "'"), strings.ReplaceAll(list, ": ", " : "),
		"kind: SecretList\n"+yamlItems+yamlItem, strings.Replace(yamlItems, "\n", "\n"+yamlItem, 1)+"kind: SecretList")
	checkFindings(t, false, `[{"kind": "SecretList", `+items+`{}]}, `+customTypeItem+`]`, "kind: SecretList\n"+yamlItems+"---\nitems:\n"+yamlItem)
}

func TestKubernetesTemplateWithACommonSettingIsNoFinding(t *testing.T) {
	checkFindings(t, false, secretTemplate+"  environment: production", secretTemplate+"  NODE_ENV: development\n  DB_USER: postgres")
	checkFindings(t, true, secretTemplate+"  environment: production\n  db: supersecret", secretTemplate+"  env: "+encodedPassword, secretTemplate+"  env_key: supersecret")
}

// A weak password has the same bytes, so no scan can accept this setting and refuse that password.
func TestWordUnderAnUncommonKeyOfAKubernetesSecretIsRefused(t *testing.T) {
	require.ErrorContains(t, ScanContent([]byte(secretTemplate+"  audience: customers\n")), "holds a credential (rule kubernetes-secret)")
}

func TestSettingInAKubernetesSecretIsAllowedOnlyAsAWholeValue(t *testing.T) {
	const manifest = "apiVersion: v1\nkind: Secret\nmetadata:\n  name: app\nstringData:\n  "
	password := generateToken("k7Z", alphanumerics, 9)
	for _, separator := range []string{":", ";uid=sa;", ",", " ", ".", "@", "!"} {
		checkFindings(t, true, manifest+"AUTH_USER: administrator"+separator+password+"\n", manifest+`DATABASE: "sqlserver`+separator+password+`"`)
	}
	for _, setting := range []string{"AUTH_USER: administrator # the default", "DB_HOST: postgres.default.svc:5432", `user: "postmaster@example.com"`} {
		checkFindings(t, false, manifest+setting+"\n")
		checkFindings(t, true, manifest+setting+"\n  other: "+password+"\n")
	}
}

func TestKubernetesTemplateWithAPlaceholderInAHostIsNoFinding(t *testing.T) {
	password := generateToken("k7Z", alphanumerics, 9)
	for _, setting := range []string{
		"host: postgres.${NAMESPACE}.svc.cluster.local", "host: postgres.{{ .Release.Namespace }}.svc", "host: postgres-$(STAGE)", "host: postgres:5432/orders",
		"user: postgres@server01", "database: production.sqlite3", "AUTH_USER: administrator:${PASSWORD}",
	} {
		checkFindings(t, false, secretTemplate+"  "+setting+"\n")
		checkFindings(t, true, secretTemplate+"  "+setting+":"+password+"\n", secretTemplate+"  "+setting+"\n  other: "+password+"\n")
	}
}

func TestPasswordAfterAShortWordInAKubernetesSecretIsFound(t *testing.T) {
	password := generateToken("k7Z", alphanumerics, 9)
	for _, member := range []string{"AUTH_USER: admin:" + password, `auth: "ann@example.com:` + password + `"`, "db-password: correct horse battery staple"} {
		checkFindings(t, true, secretTemplate+"  "+member+"\n", "kind: Secret\nstringData: {"+member+"}", secretTemplate+"  scope: read:packages\n  "+member)
	}
	for _, member := range []string{
		"AUTH_USER: admin:${PASSWORD}", "AUTH_USER: admin:$ADMIN_PASSWORD", "AUTH_USER: admin:REDACTED", "cache: redis:6379/sessions", "brokers: kafka:9092,kafka2:9092",
		"url: jdbc:postgresql://db/orders", "key: vault:secret/data/app#key", "contact: mailto:operations@example.com", "image: nginx:stable-alpine", "scope: read:packages",
	} {
		checkFindings(t, false, secretTemplate+"  "+member+"\n")
	}
}

func TestNoteOrReferenceInPlaceOfAKubernetesPasswordIsNoFinding(t *testing.T) {
	checkFindings(t, false, secretTemplate+"  owner: team:platform\n")
	for _, value := range []string{"set by the pipeline", `"to be replaced"`, "xxx xxx xxx", "see the team vault", "env:DB_PASSWORD"} {
		checkFindings(t, false, secretTemplate+"  db-password: "+value+"\n")
		checkFindings(t, true, secretTemplate+"  db-password: "+value+"\n  other: "+generateToken("k7Z", alphanumerics, 9)+"\n")
	}
}
