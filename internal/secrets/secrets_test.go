package secrets

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"html"
	"math/rand/v2"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// generateToken keeps strings that look like credentials out of the source.
func generateToken(prefix, alphabet string, length int) string {
	random := rand.New(rand.NewPCG(1, uint64(length)))
	for range length {
		prefix += string(alphabet[random.IntN(len(alphabet))])
	}
	return prefix
}

func generateBytes(length int) []byte {
	content := make([]byte, length)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	return content
}

func compressText(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	require.Value(writer.Write([]byte(text)))
	require.Value(0, writer.Close())
	return buffer.String()
}

func compressWithZlib(text string) string {
	var buffer bytes.Buffer
	writer := zlib.NewWriter(&buffer)
	require.Value(writer.Write([]byte(strings.Repeat(text, 3))))
	require.Value(0, writer.Close())
	return buffer.String()
}

func encodeBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func wrapLines(text string, width int, separator string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk([]byte(text), width)), []byte(separator)))
}

func createZip(name, text string) string {
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	require.Value(require.Value(writer.Create(name)).Write([]byte(text)))
	require.Value(0, writer.Close())
	return buffer.String()
}

func createTar(text string) string {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	require.Value(0, writer.WriteHeader(&tar.Header{Name: "output.txt", Size: int64(len(text))}))
	require.Value(writer.Write([]byte(text)))
	require.Value(0, writer.Close())
	return buffer.String()
}

func escapeText(text string) string {
	return string(require.Value(json.Marshal(map[string]string{"output": text})))
}

// encodings lists ways to save a file, with the line on which its third line is then reported.
var encodings = map[string]struct {
	encode func(string) string
	line   int
}{
	"plain":        {func(text string) string { return text }, 3},
	"BOM and CRLF": {func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }, 3},
	"UTF-16": {func(text string) string {
		return require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
	}, 3},
	"UTF-16 without BOM": {func(text string) string {
		return require.Value(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String(text))
	}, 3},
	"gzip":        {compressText, 3},
	"zip":         {func(text string) string { return createZip("output.txt", text) }, 3},
	"tar.gz":      {func(text string) string { return compressText(createTar(text)) }, 3},
	"gzip in tar": {func(text string) string { return createTar(compressText(strings.Repeat(text, 3))) }, 3},
	"HTML":        {html.EscapeString, 3},
	"URL":         {url.PathEscape, 1},
	"indented base64": {func(text string) string {
		return "data: " + regexp.MustCompile(".{36}").ReplaceAllString(base64.StdEncoding.EncodeToString([]byte(text)), "$0\n  ")
	}, 1},
	"zlib in a PDF": {func(text string) string {
		return "%PDF-1.7\nstream\n" + compressWithZlib("a") + compressWithZlib(text) + "\nendstream"
	}, 3},
	"gzip after text": {func(text string) string { return "HTTP/1.1 200 OK\r\n\r\n" + compressText(strings.Repeat(text, 3)) }, 3},
	"zip after text":  {func(text string) string { return "#!/bin/sh\n" + createZip("output.txt", strings.Repeat(text, 3)) }, 3},
	"hex":             {func(text string) string { return fmt.Sprintf("%#X", text) }, 1},
	"hex dump":        {func(text string) string { return "$ hexdump -C file\n" + hex.Dump([]byte(text)) }, 2},
	"hex escapes":     {func(text string) string { return `\x` + wrapLines(hex.EncodeToString([]byte(text)), 2, `\x`) }, 1},
	"decimal bytes":   {func(text string) string { return fmt.Sprintf("%d", []byte(text)) }, 1},
	"form value":      {url.QueryEscape, 1},
	"base32":          {func(text string) string { return base32.StdEncoding.EncodeToString([]byte(text)) }, 1},
	"base64 in XML": {func(text string) string {
		return "<a>b</a><c>" + encodeBase64(alphanumerics) + "</c><d>" + encodeBase64(text) + "</d>"
	}, 1},
	"base64 in a path":            {func(text string) string { return "https://example.com/blob/" + encodeBase64(text) }, 1},
	"base64 with a binary header": {func(text string) string { return encodeBase64("\x80\x04\x95" + text) }, 1},
	"base64 in a CI log": {func(text string) string {
		return wrapLines(encodeBase64(compressWithZlib(text)), 76, "\r\n2026-03-01T10:00:00Z ")
	}, 1},
	"wrapped base64 in JSON": {func(text string) string {
		return `{"a":"` + wrapLines(encodeBase64(text), 64, `\n`) + `","other_member":1}`
	}, 1},
	"soft line breaks": {func(text string) string {
		return wrapLines(strings.ReplaceAll(fmt.Sprintf(" % X", text), " ", "="), 75, "=\r\n")
	}, 1},
	"JSON string":        {escapeText, 1},
	"nested JSON string": {func(text string) string { return escapeText(escapeText(text)) }, 1},
	"base64":             {func(text string) string { return "data: " + base64.StdEncoding.EncodeToString([]byte(text)) }, 1},
}

func TestSecretsAreFoundInEveryEncoding(t *testing.T) {
	privateKey := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: generateBytes(48)}))
	encryptedKey := string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}, Bytes: generateBytes(1200)}))
	password := generateToken("a1", alphanumerics, 41)
	for _, text := range []string{
		privateKey, privateKey[:80], encryptedKey, strings.ReplaceAll(encryptedKey, "\n", "\n[12:00:01] "),
		strings.ReplaceAll(encryptedKey, "RSA PRIVATE KEY", "PGP PRIVATE KEY BLOCK"), "Private-Lines: 1\n" + password,
		`{"kty":"EC","d":"` + password + `"}`, `{"auths":{"example.com":{"auth":"` + password + `"}}}`, "https://example.com/?sv=2022-11-02&sig=" + password,
		"machine example.com login ci password " + password, "mysql --password " + password, "Uid=sa;Pwd=" + password, "<password>" + password + "</password>",
		"- name: DB_PASSWORD\n  value: " + password, `{"Type":"SecureString","Value":"` + password + `"}`, `{"SecretString": "` + password + `"}`,
		`{"kind":"Secret","data":{"url":"` + password + `"}}`, "data:\n  url: " + password + "\nkind: Secret", "token: " + password, "AUTH_TOKEN=" + password,
		`1,"{""password"":""` + password + `""}"`, `{'version': 4, 'terraform_version': '1.11.4', 'serial': 3`,
		"mysql -u root -p" + password, "sshpass -p " + password, "CREATE USER app WITH PASSWORD '" + password + "';", "app:" + password + "@tcp(db)/orders",
		"DB_PASS=" + password, "MYSQL_PWD=" + password, "CI_JOB_TOKEN=" + password, "ENCRYPTION_KEY=" + password, "Cookie: a=b; sessionid=" + password,
		"root:$6$salt$" + password, `<add key="DbPassword" value="` + password + `"/>`, "'password' => '" + password + "'", "password: Xy$" + password,
		generateToken("?X-Amz-Signature=", digits+"abcdef", 64), generateToken("ya29.", alphanumerics, 100),
		"# module.a[\"b c\"].aws_vpc.d will be created\n+ resource \"aws_vpc\" \"d\" {",
		generateToken("key AKIA", alphanumerics[:26], 16),
		generateToken("aws_secret_access_key = ", alphanumerics+"/+", 40),
		generateToken(`{"SecretAccessKey": "`, alphanumerics+"/+", 40) + `"}`,
		generateToken("ghp_", alphanumerics, 36),
		generateToken("glpat-", alphanumerics, 20),
		generateToken("AIza", alphanumerics, 35),
		generateToken("sk_live_", alphanumerics, 24),
		generateToken("xoxb-1234567890-1234567890123-", alphanumerics, 24),
		generateToken("eyJ", alphanumerics, 30) + generateToken(".eyJ", alphanumerics[:26], 2000) + generateToken(".", alphanumerics, 43),
		generateToken("AccountName=logs;AccountKey=", alphanumerics, 86) + "==;",
		generateToken("Authorization: Bearer ", alphanumerics, 32),
		generateToken("postgres://orders:", alphanumerics, 12) + "@db.example.com/orders",
		`{"password":"EXAMPLE-PASSWORD"}`, `{"db_password":{"value":"EXAMPLE-PASSWORD"}}`, "DB_PASSWORD=example-value", "password: example2",
		`{"format_version":"1.2","resource_changes":[{"address":"a.b"`,
		`{'after': {'value': 'x'}, 'after_sensitive': {'value': True}}`,
		`{"actions": ["delete", "create"], "before": {}}`,
		`{"url": {"sensitive": true, "type": "string", "value": "x"}}`,
		`{"version": 4, "terraform_version": "1.11.4", "serial": 3`,
		"resource_changes:\n- address: a.b",
		"\x1b[1m  # aws_instance.web\x1b[0m will be created\n  \x1b[32m+\x1b[0m resource \"aws_instance\" \"web\" {",
		"# aws_instance.web:\nresource \"aws_instance\" \"web\" {",
	} {
		for name, encoding := range encodings {
			err := ScanContent([]byte(encoding.encode("first line\nsecond line\n" + text + "\n")))
			if finding, isFound := errors.AsType[*Finding](err); !isFound || finding.Line != encoding.line {
				t.Errorf("%.60q as %s: result is %v, expected a finding on line %d", text, name, err, encoding.line)
			}
		}
	}
}

func TestPlansStatesAndExcerptsAreFound(t *testing.T) {
	plan := string(require.Value(os.ReadFile("../../examples/terraform/plan.json")))
	state := string(require.Value(os.ReadFile("../../examples/terraform/terraform.tfstate")))
	texts := []string{plan, plan[:len(plan)/2], plan[len(plan)/2:], state, createZip("tfplan", ""), base64.StdEncoding.EncodeToString([]byte(createZip("tfplan", "")))}
	texts = append(texts, base64.URLEncoding.EncodeToString([]byte(createZip("output.json", plan))))
	for _, excerpt := range append(
		gjson.GetMany(plan, "resource_changes", "resource_changes.1.change", "planned_values", "planned_values.root_module.resources.0", "prior_state", "configuration.provider_config"),
		gjson.GetMany(state, "resources", "resources.0.instances.0")...) {
		texts = append(texts, excerpt.Raw)
	}
	for _, text := range texts {
		if err := ScanContent([]byte(text)); err == nil || !strings.Contains(err.Error(), planDescription) {
			t.Errorf("result for %.80q is %v, expected %s", text, err, planDescription)
		}
	}
}

func TestOrdinaryEvidenceHasNoFinding(t *testing.T) {
	require.SkipIfShort(t)
	digest, signature := fmt.Sprintf("%x", generateBytes(32)), base64.StdEncoding.EncodeToString(generateBytes(64))
	for _, text := range []string{
		"", string(generateBytes(1 << 16)),
		fmt.Sprintf(`{"access":"sha256:%s","idempotency_key":"%.32[1]s","key":"%[1]s","commit":"%.40[1]s"}`, digest),
		fmt.Sprintf(`{"signature":%q,"public_key":%[1]q,"nextToken":%[1]q,"next_token":%[1]q}`, signature),
		string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: generateBytes(900)})),
		generateToken(`{"userIdentity":{"accessKeyId":"ASIA`, alphanumerics[:26], 16) + `"},"masterUserPassword":"HIDDEN_DUE_TO_SECURITY_REASONS"}`,
		`{"password":"********","db_password":"${var.password}","has_password":true,"admin_password":"<redacted>","old_password":"(sensitive)"}`,
		`{"secret":"production/orders/database-v2","password":"enabled"}`,
		"Reset the password: see the ticket.\nhttps://example.com:8443/a@b ssh://git@example.com postgres://orders:****@db PASSWORD=$PASSWORD",
		fmt.Sprintf(`docker://nginx:1.27@sha256:%s {"/etc/passwd":"%[1]s"} /v1?page-token=%[1]s`, digest),
		"PWD=/home/runner1 tests_pass=123456 mysql -u root -p orders -P3306", `{"encryption_key":"1234abcd-12ab-34cd-56ef-1234567890ab"}`, "signingkey = " + digest[:40],
		"secret: orders-db-credentials-7f9c6b5d4", `{"password":"compliant","last_password":"2026-03-01T00:00:00Z"}`,
		`[{"name":"DB_PASSWORD","valueFrom":"orders-database"}] <input type="password" value=""> {"a":[{"password":""}]}]},"b"`,
		`{"tool":"scanner","terraform_version":"1.11.4","resource_changes":3,"actions":["create"]}`,
		"# aws_instance.web will be created\nPlan: 1 to add, 0 to change, 0 to destroy.",
		"+resource \"aws_instance\" \"web\" {\n+  password = var.password\n+}",
	} {
		for name, encoding := range encodings {
			if err := ScanContent([]byte(encoding.encode(text))); err != nil {
				t.Errorf("%.60q as %s: %v", text, name, err)
			}
		}
	}
}

func TestSecretAcrossChunksIsFound(t *testing.T) {
	for lineCount := chunkBytes - 24; lineCount <= chunkBytes; lineCount += 4 {
		err := ScanContent([]byte(strings.Repeat("\n", lineCount) + escapeText(`"password":"EXAMPLE-PASSWORD"`)))
		if finding, isFound := errors.AsType[*Finding](err); !isFound || finding.Line != lineCount+1 {
			t.Errorf("result is %v, expected a finding on line %d", err, lineCount+1)
		}
	}
}

func TestBinaryPrivateKeyIsFound(t *testing.T) {
	key := string(require.Value(x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(generateBytes(ed25519.SeedSize)))))
	for _, text := range []string{key, "key: " + encodeBase64(key), compressText(key)} {
		if ScanContent([]byte(text)) == nil {
			t.Errorf("%q has no finding", text)
		}
	}
}

func TestSecretAtTheEndOfALargeOrDeepArchiveIsRefused(t *testing.T) {
	token := generateToken(" ghp_", alphanumerics, 36)
	nested := token
	for range maxEncodingDepth + 1 {
		nested = compressWithZlib(nested)
	}
	for name, text := range map[string]string{"large": encodeBase64(createZip("a", hex.EncodeToString(generateBytes(chunkBytes))+token)), "deep": nested, "appended": createZip("a", "") + token} {
		if ScanContent([]byte(text)) == nil {
			t.Errorf("the %s archive is accepted", name)
		}
	}
}

func TestCredentialPrefixInRandomDataIsNoFinding(t *testing.T) {
	data, urlData := encodeBase64(string(generateBytes(570))), base64.URLEncoding.EncodeToString(generateBytes(570))
	keyID, token, squareToken := generateToken("AKIA", upperCaseLetters, 16), generateToken("ghp_", alphanumerics, 36), generateToken("EAAA", alphanumerics, 60)
	for text, isSecret := range map[string]bool{
		"://\xf7:\x93\x05\xc1@a":                                  false,
		data + "/" + keyID + "+" + data:                           false,
		urlData + token + urlData:                                 false,
		wrapLines(data+"Ab0Cd1Ef2Gh/"+squareToken+data, 76, "\n"): false,
		wrapLines(data[:640]+squareToken+data, 64, "\r\n  "):      false,
		escapeText(wrapLines(data+keyID+"/"+data, 76, "\n")):      false,

		data + " " + keyID + " " + data:  true,
		data + "password=" + squareToken: true,
		data[:40] + "/" + keyID:          true,
		wrapLines(data, 76, "\n") + "\n" + keyID + "\n" + wrapLines(data, 76, "\n"):      true,
		strings.Repeat(squareToken+"\n", 5):                                              true,
		"/accounts/Production/users/DeploymentPipeline/credentials/" + keyID + "/status": true,
	} {
		if err := ScanContent([]byte(text)); (err != nil) != isSecret {
			t.Errorf("result for %q is %v, expected a finding: %t", text, err, isSecret)
		}
	}
}

func TestOversizedArchiveIsRefused(t *testing.T) {
	require.ErrorIs(t, newUnlimitedScanner().scanFile([]byte(compressText(strings.Repeat("!", maxDecompressedBytes+1))), 0), errLargeExpansion)
}

func TestEveryPatternCompiles(t *testing.T) {
	rules := map[string]bool{}
	for _, r := range slices.Concat(loadRuleSet().rulesByKeyword...) {
		rules[r.Regex.load().String()] = true
		for _, list := range r.Allowlists {
			for _, pattern := range list.Regexes {
				pattern.load()
			}
		}
	}
	if len(rules) < 200 {
		t.Errorf("%d rules are loaded, expected at least 200", len(rules))
	}
}

func BenchmarkScanContent(b *testing.B) {
	const size = 16 << 20
	record := `{"time":"2026-03-02T09:14:07Z","event":"object.read","key":"reports/2026.csv","url":"https://example.com/a","actor":"user/alice"}` + "\n"
	for name, content := range map[string][]byte{
		"audit log": bytes.Repeat([]byte(record), size/len(record)),
		"keywords":  bytes.Repeat([]byte(`{"secretId":"orders","message":"token refreshed","url":"a://b"}`+"\n"), size/64),
		"binary":    generateBytes(size),
		"base64":    base64.StdEncoding.AppendEncode(nil, generateBytes(size/4*3)),
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				require.NoError(b, newUnlimitedScanner().scanFile(content, 0))
			}
		})
	}
}

func FuzzScanContent(f *testing.F) {
	for _, encoding := range encodings {
		f.Add([]byte(encoding.encode("first line\npassword=example-value\n" + alphanumerics)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		original := slices.Clone(content)
		if err := ScanContent(content); errors.Is(err, errPanic) {
			t.Error(err)
		}
		if !bytes.Equal(content, original) {
			t.Error("the scan has changed content")
		}
	})
}
