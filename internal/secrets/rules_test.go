package secrets

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// checkFindings scans each text in several encodings.
func checkFindings(t *testing.T, isSecret bool, texts ...string) {
	t.Helper()
	for _, text := range texts {
		for _, name := range []string{"plain", "BOM and CRLF", "JSON string", "nested JSON string", "HTML", "base64", "gzip"} {
			err := ScanContent([]byte(encodings[name].encode("the first line of the output\n" + text + "\n")))
			if _, isFound := errors.AsType[*Finding](err); isFound != isSecret || !isSecret && err != nil {
				t.Errorf("%.200q as %s: result is %v, expected a finding: %t", text, name, err, isSecret)
				break
			}
		}
	}
}

func TestReferenceToASecretIsNoFinding(t *testing.T) {
	const arn = "arn:aws:secretsmanager:eu-west-1:123456789012:secret:prod/orders/database-Xk9fQ2"
	const path = "projects/shop-prod-4f7k2x/secrets/ordersDbPassword_v2/versions/latest"
	password := generateToken("a1", alphanumerics, 22)
	checkFindings(t, false, arn, `{"valueFrom":"`+arn+`:password::"}`, `{"secret":"`+arn+`"}`, "arn:aws-cn:secretsmanager:*:*:secret:OrdersDatabase-Xk9fQ2",
		"arn:aws:secretsmanager:${AWS::Region}:${AWS::AccountId}:secret:prod/orders/database-Xk9fQ2", `{"secret":"`+path+`"}`, `password = "`+path+`"`)
	checkFindings(t, true, "secret:"+password, "123456789012:secret:"+password, arn+",secret:"+password, arn+":secret:"+password,
		"arn:aws:secretsmanager:eu-west-1:123456789012:api_key="+password, `{"ARN":"`+arn+`","SecretString":"`+password+`"}`,
		`{"secret":"projects/`+password+`"}`, `{"name":"`+path+`","payload":{"data":"`+encodeBase64(password)+`"}}`)
}

func TestPasswordMetadataIsNoFinding(t *testing.T) {
	checkFindings(t, false, `"passwordLastChanged": "2026-11-02"`, `"password_login": "disabled"`, `"password_policy": "corporate-v2"`,
		`"passwordHashAlgorithm": "argon2id"`, "[\n \"password\",\n \"webauthn\"\n]", `"password_updated_at": "1793577600"`)
	checkFindings(t, true, `password_wo = "supersecret"`, `"password_reset_token": "k7zq2lm9xc4v"`, `"passwordValue": "k7zq2lm9xc4v"`,
		"[\n \"--password\",\n \"supersecret\"\n]", `"password","supersecret"`, `"password_last": "k7zq2lm9xc4v"`, `"password_login": "k7zq2lm9xc4v"`)
}

func TestAccessKeyIDIsAllowedOnlyWithoutItsSecretKey(t *testing.T) {
	keyID, secretKey := generateToken("ASIA", upperCaseLetters, 16), generateToken("", alphanumerics+"+/", 40)
	checkFindings(t, false, `{"AccessKeyId": "`+keyID+`"}`, "- AccessKeyId: "+keyID, fmt.Sprintf(`{"AccessKeyId":%q,"commit":"%x"}`, keyID, generateBytes(20)),
		"{\"ResourceType\": \"AWS::IAM::AccessKey\",\n                    \"ResourceName\": \""+keyID+`"}`)
	for _, name := range []string{"SecretAccessKey", "Key"} {
		checkFindings(t, true, fmt.Sprintf(`{"AccessKeyId":%q,%q:%q}`, keyID, name, secretKey), fmt.Sprintf("%s: %s\nAccessKeyId: %s", name, secretKey, keyID))
	}
	checkFindings(t, true, "aws_access_key_id = "+keyID, `{"ResourceName": "`+keyID+`"}`)
}

func TestOrdinarySpellingsOfACredentialAreFound(t *testing.T) {
	password := generateToken("k7", alphanumerics, 20)
	checkFindings(t, true, "password: "+password+" # rotated monthly", "password: "+password+"  ", "password: Xq."+password, "password: @"+password,
		`{"password":"(`+password+`"}`, `{"password":"<`+password+`"}`, `{"password":"[`+password+`"}`,
		`{"SecretString": "{\"user\": \"app\", \"pass\": \"`+password+`\"}"}`, "aws rds create-db-instance --master-user-password "+password,
		generateToken("aws configure set aws_secret_access_key ", alphanumerics, 40), "SECRET_KEY = 'x7!"+password+"'",
		"GITLAB_TOKEN="+password, "gitlab_token: "+password, `DB_PASSWORD="correct horse battery staple"`, `{"passphrase": "correct horse battery staple"}`)
	checkFindings(t, false, "password = random_password.db1.result", "password: self.password2", "password: required # since v2",
		"password=(sensitive value)", `{"password":"<db-password-1>"}`, "psql --no-password orders1", "tool reset-password alice1",
		"NEXT_TOKEN="+password, "creation_token: "+password, `"secret_key": "vault:kv/orders/production#key2"`, `DB_PASSWORD="$(cat password file)"`,
		`{"SecretString": "{\"password\": \"${Password}\"}"}`, `{"password": "must have 12 characters"}`, `{"passphrase": "Enter your passphrase"}`)
}

func TestKubernetesSecretIsFoundAtAnyDistanceFromItsKind(t *testing.T) {
	certificate, value := encodeBase64(string(generateBytes(9000))), encodeBase64(generateToken("", alphanumerics, 12))
	data := "data:\n  ca.crt: " + certificate + "\n  elastic: " + value + "\n"
	metadata := "metadata:\n  annotations:\n" + strings.Repeat("    example.com/owner: the search team\n", 30)
	formatListItem := func(object string) string {
		return "- " + strings.ReplaceAll(strings.TrimSpace(object), "\n", "\n  ") + "\n"
	}
	secret := map[string]any{"data": map[string]string{"a": "", "ca.crt": certificate, "elastic": value}, "kind": "Secret"}
	configMap := map[string]any{"data": secret["data"], "kind": "ConfigMap", "source": map[string]string{"kind": "Secret"}}
	checkFindings(t, true, data+"kind: Secret", "kind: Secret\n"+metadata+data, "items:\n"+formatListItem(data+"kind: Secret"),
		strings.ReplaceAll("\n"+data+"kind: Secret", "\n", "\n2026-03-01T10:00:00Z "),
		string(require.Value(json.Marshal(secret))), string(require.Value(json.MarshalIndent(secret, "", "    "))))
	checkFindings(t, false, data+"---\nkind: Secret\n"+metadata, data+"source:\n  kind: Secret",
		formatListItem("kind: Secret\n"+metadata)+formatListItem(data+"kind: ConfigMap"), string(require.Value(json.Marshal(configMap))))
}

func TestSecretKeyIsFoundBetweenAnyDelimiters(t *testing.T) {
	keyID, secretKey := generateToken("AKIA", upperCaseLetters, 16), generateToken("k7", alphanumerics, 38)
	for _, delimiter := range "})]<>;.:|&*!?`([{»" {
		checkFindings(t, true, fmt.Sprintf("AccessKeyId: %s, key %c%s%[2]c", keyID, delimiter, secretKey))
	}
	checkFindings(t, true, "AccessKeyId: "+keyID+strings.Repeat("\nanother line", 100)+"\nSecret access key: "+secretKey+".",
		fmt.Sprintf(`{"ResourceType":"AWS::IAM::AccessKey","ResourceName":%q,"Key":%q}`, keyID, secretKey))
	for _, format := range []string{"{api_key: %s}", "Client(token=%s)", "|secret: %s|", "`GITLAB_TOKEN=%s`", "[encryption_key=%s]"} {
		checkFindings(t, true, fmt.Sprintf(format, secretKey))
		checkFindings(t, false, fmt.Sprintf(format, "config.defaultBillingKey"))
	}
}

func TestKubernetesSecretIsFoundAfterCommentsAndOtherMembers(t *testing.T) {
	password := generateToken("k7", alphanumerics, 13)
	member := "  db: " + encodeBase64(password)
	checkFindings(t, true, "kind: Secret # database\ndata:\n"+member, "kind: 'Secret'\ndata:\n"+member, "kind: Secret\ndata: # all\n  # base64\n"+member,
		"kind: Secret\nstringData:\n  host: db.example.org\n  user: \"{{ .user }}\"\n  db: "+password, "kind: Secret\nstringData:\n  db: P@"+password,
		`{"kind":"SecretList","items":[{"metadata":{"name":"db"},"data":{"db":"`+encodeBase64(password)+`"},"type":"Opaque"}]}`)
	checkFindings(t, false, "- kind: Secret\n  stringData:\n    host: db.example.org\n    db: ${PASSWORD}\n  type: kubernetes.io/basic-auth",
		"kind: Secret\nstringData:\n  host: db.example.org\nmetadata:\n  name: production",
		`[{"metadata":{"name":"db"},"type":"Opaque"},{"data":{"stage":"production"}}]`)
}

func TestAuditRecordsNeedLittleWork(t *testing.T) {
	records := strings.Repeat(fmt.Sprintf(`{"accessKeyId":%q,"eventSource":"s3.amazonaws.com","message":%q}`+"\n",
		generateToken("ASIA", upperCaseLetters, 16), strings.Repeat("no error ", 50)), 100)
	scanText := func(text string) error {
		return NewScanner(t.Context(), 4*int64(len(text)), 1).scanText([]byte(text), maxEncodingDepth, false)
	}
	require.NoError(t, scanText(records))
	for _, token := range []string{generateToken("s.7", alphanumerics, 23), strings.Repeat(generateToken("eyJ", alphanumerics, 30)+".", 2), generateToken("", alphanumerics, 40)} {
		if _, isFound := errors.AsType[*Finding](ScanContent([]byte(records + `{"accessKeyId":"","x":"` + token + `"}` + records))); !isFound {
			t.Errorf("%q between audit records is no finding", token)
		}
	}
}

func TestPathsUserNamesAndDigestsAreNoFinding(t *testing.T) {
	const eventFormat, secretFormat = `{"accessKeyId":"","key":%q}`, `{"SecretString": "{\"username\": \"appuser\", \"port\": 5432, \"password\": \"REDACTED\", \"db\": \"%s\"}"}`
	for name, text := range map[string]string{
		"path":       fmt.Sprintf(eventFormat, "AWSLogs/111122223333/CloudTrail/Digest/x"),
		"user name":  fmt.Sprintf(secretFormat, ""),
		"token path": "SLACK_TOKEN=vault/kv/teamAlpha/slackBot",
		"expression": "GITHUB_TOKEN=steps.buildWithDocker.outputs.registryKey",
		"digest":     `{"sha256":"28b52ffdc6b965febfc5661ec0e12bb45ed14924ab3d9e9d955bcbe0c6ab085e"}`,
	} {
		t.Run(name, func(t *testing.T) { checkFindings(t, false, text) })
	}
	checkFindings(t, true, fmt.Sprintf(eventFormat, generateToken("ab/12/", alphanumerics, 34)), fmt.Sprintf(secretFormat, "k7Zq2Lm9Xc"))
}

func TestPropertyNameAllowsNoPassword(t *testing.T) {
	checkFindings(t, true, `password_update="supersecret1"`, `password_type = "k7zq2lm9xc4v"`, `"password_unused": "k7zq2lm9xc4v"`)
	checkFindings(t, false, `password_date = "20261102"`, `"passwordSetDate": "20261102T100000Z"`, `password_update = "required"`, `password_algorithm = "pbkdf2_sha256"`)
}

func TestCommentInTerraformSourceIsNoPlan(t *testing.T) {
	const block = "\nresource \"aws_vpc\" \"a\" {\n"
	checkFindings(t, false, "# The database must be reachable from reporting."+block, "# This VPC will be created first."+block, "# example.com must be reachable."+block)
	checkFindings(t, true, "# aws_vpc.a must be replaced"+block, "# aws_vpc.a (deposed object 1a2b3c4d) will be destroyed"+block, "# aws_vpc.a[0] has changed"+block)
}

func TestStackParametersAndFrameworkKeysAreFound(t *testing.T) {
	password := generateToken("k7", alphanumerics, 20)
	formatParameters := func(key, value string) []string {
		return []string{
			fmt.Sprintf("{\"ParameterKey\": %q,\n \"ParameterValue\": %q}", key, value), fmt.Sprintf(`{"ParameterValue":%q,"ParameterKey":%q}`, value, key),
			"ParameterKey=" + key + ",ParameterValue=" + value, "- ParameterKey: " + key + "\n  ParameterValue: " + value,
		}
	}
	checkFindings(t, true, formatParameters("DBPassword", password)...)
	for key, value := range map[string]string{"DBName": password, "DBPassword": "****", "AdminPassword": "/prod/db/password", "Password": "${PASSWORD}", "PasswordPolicy": password} {
		checkFindings(t, false, formatParameters(key, value)...)
	}
	const endpoint = "Endpoint=sb://a.servicebus.windows.net/;SharedAccessKeyName=RootManageSharedAccessKey;SharedAccessKey="
	checkFindings(t, true, generateToken(endpoint, alphanumerics, 43)+"=", fmt.Sprintf("SECRET_KEY_BASE=%x", generateBytes(64)), fmt.Sprintf("secret_key_base: %x", generateBytes(64)),
		`{"name": "SECRET_KEY_BASE", "value": "`+password+`"}`)
	checkFindings(t, false, endpoint+"<key>", `secret_key_base: <%= ENV["SECRET_KEY_BASE"] %>`)
}

func TestListOfGrantTypesIsNoFinding(t *testing.T) {
	for _, grantType := range []string{"refresh_token", "client_credentials", "authorization_code", "implicit", "device_code"} {
		checkFindings(t, false, `{"grant_types_supported": ["password", "`+grantType+"\"\n]}")
	}
}

func TestReferenceToAStackPasswordIsNoFinding(t *testing.T) {
	const prefix = "ParameterKey=DBPassword,ParameterValue="
	for _, value := range []string{"$env:DB_PASSWORD", "$DB_PASSWORD;", "args.password", "CHANGE_ME", "__DB_PASSWORD__", "/orders-db-password"} {
		checkFindings(t, false, prefix+value)
	}
	checkFindings(t, false, `{'ParameterKey': 'DBPassword', 'ParameterValue': os.environ['DB_PASSWORD']}`, `{ ParameterKey: "DBPassword", ParameterValue: process.env.DB_PASSWORD }`,
		`dict(ParameterKey="DBPassword", ParameterValue=os.getenv("A"))`, `{"ParameterKey": "SecretNameForDBPassword", "ParameterValue": "prod/orders/db"}`, "sharedAccessKey: config.sharedAccessKey,")
	checkFindings(t, true, prefix+"my.Password17", prefix+"$ummer2026;", prefix+"/k7Qx9-w2", prefix+"correct/horse", `ParameterKey="DBPassword",ParameterValue=hunter22`,
		"- ParameterKey: 'DBPassword'\n  ParameterValue: swordfish", `{ParameterKey: "DBPassword", ParameterValue: hunter22}`, "ParameterKey=SecretNameForDBPassword,ParameterValue=k7Qx9w2Lp")
}

func TestOnlyAnUnquotedStackPasswordIsAnExpression(t *testing.T) {
	for value, isSecret := range map[string]bool{
		`"Acme.SuperSecret"`: true, `"Winter.Compass"`: true, `"get_secret(name)"`: true, `"$UMMER2026"`: true, `"YOUR_PASSWORD_k7Qx9"`: true,
		`config.db_password`: false, `get_password()`: false, `get_secret(name)`: false, `sys.argv[1]`: false, `"YOUR_PASSWORD_HERE"`: false,
		`"REPLACE_WITH_PASSWORD"`: false, `"#{DbPassword}#"`: false, `"$DB_PASSWORD_V2"`: false, `"__DB2_PASSWORD__"`: false,
	} {
		checkFindings(t, isSecret, `{"ParameterKey": "DBPassword", "ParameterValue": `+value+`}`)
	}
	checkFindings(t, false, `{"ParameterKey": "SecretNameForDBPassword", "ParameterValue": "orders-db-password"}`)
}

func TestEachTerraformObjectPassesItsPrefilter(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		`"terraform_version": "1.11.4", "serial"`, `"actions": ["read"], "before":`, `"actions": ["read"], "after":`,
		`"schema_version": 0, "values": {`, `"provider": "provider["`, `"sensitive": true, "value":`,
		`"type": "string", "sensitive": true`,
	} {
		for _, r := range slices.Concat(loadRuleSet().rulesByKeyword...) {
			if r.ID == "terraform-object" && (!r.Regex.load().MatchString(text) || !r.Prefilter.mayMatch([]byte(text))) {
				t.Errorf("%q does not match both the rule and its prefilter", text)
			}
		}
		checkFindings(t, true, text)
	}
}
